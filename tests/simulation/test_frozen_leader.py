"""The metadata store is rolled back to the last commit of a leader that has been frozen since."""

import math

from tests.simulation import scenario
from tests.simulation.cluster import Cluster
from tests.simulation.storage import MetadataServer
from tests.simulation.workload import Workload


def roll_back_under_frozen_leader(world, seed):
    cluster = Cluster(world, False, 0)
    workload, checker = Workload(cluster), cluster.checker

    def run_step(function, seconds):
        function()
        world.run_until(world.time + seconds, checker.check_invariants)

    run_step(lambda: None, scenario.WARM_UP_SECONDS)
    run_step(workload.ingest_records, 10)
    (leader,) = cluster.list_leaders()
    leader.resume_time, old_values = world.time + 20, dict(cluster.metadata.values)
    run_step(workload.erase_users, 19)
    assert cluster.ledger.commit_watermark > leader.log.position.commit_number
    cluster.metadata.is_alive = False
    cluster.metadata = MetadataServer(world, checker)
    cluster.metadata.values, checker.is_rolled_back, checker.control_recovery_time = old_values, True, math.inf
    run_step(workload.ingest_records, 10)


def test_leader_that_resumes_commits_nothing_to_the_rolled_back_store(monkeypatch):
    monkeypatch.setattr(scenario, "_run_scenario", roll_back_under_frozen_leader)
    for seed in range(12):
        scenario.run_seed(seed)
