"""One seed: a cluster runs under faults, is stopped and damaged, recovers, and runs on. At the end it must settle."""

import contextlib
import itertools
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from expunge import protocol
from expunge.config import EnsembleConfig, RetentionConfig, TrainingSpecification
from expunge.control.retention import SECONDS_PER_DAY
from expunge.errors import ExpungeError, UnavailableError
from expunge.services import tombstone_follower
from expunge.storage.ledger.protocol import create_item
from tests.simulation.checker import ViolationError
from tests.simulation.cluster import Cluster
from tests.simulation.faults import FaultInjector
from tests.simulation.gateway import Gateway
from tests.simulation.kernel import UNIX_START_SECONDS
from tests.simulation.recovery.cluster import RecoveredCluster, TombstoneCache
from tests.simulation.recovery.disasters import Disaster
from tests.simulation.recovery.survivors import FIRST_DAY, SLICE_DAYS, Disks, create_backup, take_snapshot
from tests.simulation.workload import Workload

RUN_SECONDS = 4
# A fault that ended this long ago no longer lets an ingest skip the archive.
ARCHIVE_LAG_SECONDS = 1.5
MAX_SETTLING_SECONDS = 60
# With this limit, no record has expired.
MAX_AGE_DAYS = int(UNIX_START_SECONDS // SECONDS_PER_DAY) - FIRST_DAY


async def _call_directly(function, *arguments):
    return function(*arguments)


def run_recovery_scenario(world, profile):
    event_loop = SimpleNamespace(Lock=contextlib.nullcontext, to_thread=_call_directly)
    # The simulated entries have no key fingerprint.
    with mock.patch.multiple(tombstone_follower, asyncio=event_loop, check_entries=lambda *arguments: None):
        return RecoveryScenario(world, profile).run_generations()


class RecoveryScenario:
    def __init__(self, world, profile):
        self._world, self._random, self._profile = world, world.random, profile
        self._has_ensembles = self._random.random() < profile.ensembles_probability
        self._has_retention = self._random.random() < profile.retention_probability
        # Otherwise each disaster also destroys the archive.
        self._keeps_archive = self._random.random() < profile.archive_probability
        self._snapshots, self._backups, self._serials = [], [], itertools.count()
        # A lost erasure may have removed the records of these users.
        self._erased_users = frozenset()
        template = Cluster(world)
        if self._has_retention:
            template.config = replace(template.config, retention=RetentionConfig(MAX_AGE_DAYS))
        self._stop_processes()
        self._cluster = RecoveredCluster(template, Disks(), None, TombstoneCache(), generation=0)

    def run_generations(self):
        for _ in range(self._random.choice([1, 1, 2])):
            # Replacing an ensemble takes a build.
            self._run_workload(RUN_SECONDS * (1 + (self._has_ensembles and self._cluster.generation == 0)))
            self._recover_cluster()
        self._run_workload(RUN_SECONDS / 2)
        cluster, end_time = self._cluster, self._world.time + MAX_SETTLING_SECONDS
        self._workload.is_alive, cluster.failing_job_kind = False, None
        self._injector.end_faults()
        while description := cluster.find_unfinished_work():
            if self._world.time > end_time:
                raise ViolationError("P7", f"after {self._disaster.kind}, {description}")
            self._world.run_until(self._world.time + 0.5, cluster.checker.check_invariants)
        return cluster

    def _stop_processes(self):
        self._world.drop_events()
        self._world.time += 2

    def _run_workload(self, seconds):
        cluster, world, random = self._cluster, self._world, self._random
        workload = self._workload = Workload(cluster, self._serials)
        injector = self._injector = FaultInjector(cluster, workload)
        # The faults expect a leader and a version.
        while not cluster.list_leaders() or not cluster.checker.version:
            world.run_until(world.time + 0.5, cluster.checker.check_invariants)
        self._snapshots.append(take_snapshot(cluster))
        cluster.max_training_seconds = random.choice([0.1, 0.3, 1.5])
        for function, mean_interval_seconds in [
            (workload.send_prediction, 0.4),
            (workload.ingest_records, 1),
            (workload.erase_users, random.choice([0.5, 1.5])),
            (workload.send_query, 2),
            (injector.inject_fault, random.choice([2, 6, 20])),
            (lambda: self._snapshots.append(take_snapshot(cluster)), 1),
            (lambda: workload.start_operation(self._create_backup), 2),
        ]:
            workload.start_task(workload.repeat_function, function, mean_interval_seconds)
        if self._has_ensembles and random.random() < self._profile.replacement_probability:
            workload.start_operation(self._replace_ensemble, delay_seconds=random.random())
        elif self._has_ensembles:
            workload.start_task(workload.repeat_function, lambda: workload.change_ensembles(lambda: None), 1.5)
        if self._has_retention:
            world.schedule_event(random.random() * seconds, workload, self._shorten_retention)
        world.run_until(world.time + seconds - ARCHIVE_LAG_SECONDS, cluster.checker.check_invariants)
        start_time = world.time
        world.run_until(world.time + ARCHIVE_LAG_SECONDS, cluster.checker.check_invariants)
        has_outage = max(cluster.archive.recovery_time, cluster.checker.control_recovery_time) > start_time
        self._archived_records = set() if has_outage else set(cluster.checker.accepted_records)

    async def _create_backup(self, gateway):
        marker_key = f"backup/{gateway.create_id()}"
        with contextlib.suppress(UnavailableError):
            await gateway.write_ledger_items([create_item(marker_key, 0, b"")])
            self._backups.append(create_backup(self._cluster, marker_key, gateway.read_unix_time()))

    async def _replace_ensemble(self, gateway):
        """The new ensemble usually has an empty shard, and the backup lacks it."""
        await self._create_backup(gateway)
        old_id, name = gateway.checker.ensembles.promoted_id, f"generation-{self._cluster.generation}"
        shard_count = self._random.randint(self._profile.min_shard_count, 6)
        specification = TrainingSpecification(EnsembleConfig(shard_count=shard_count, seed=self._profile.layout_seed))
        requests = protocol.CreateEnsemble(name, specification, "1"), protocol.PromoteEnsemble(name)
        for request in (*requests, protocol.DeleteEnsemble(old_id)):
            for _ in range(20):
                if not isinstance(await gateway.call_leader(request), ExpungeError):
                    break
                await gateway.sleep(0.3)

    def _shorten_retention(self):
        """The leader is not restarted for the new setting, which would take most of a short run."""
        cluster = self._cluster
        max_age_days = cluster.config.retention.max_age_days - SLICE_DAYS
        cluster.config = replace(cluster.config, retention=RetentionConfig(max_age_days))
        for leader in cluster.list_leaders():
            leader.term.leader.machine.retention._max_age_days = max_age_days
        self._workload.start_operation(Gateway.call_leader, protocol.ConfirmRetention(max_age_days))

    def _recover_cluster(self):
        old_cluster, world = self._cluster, self._world
        old_checker, config = old_cluster.checker, old_cluster.config
        archive = old_cluster.archive.read_contents() if self._keeps_archive else None
        self._erased_users |= old_cluster.list_removed_users()
        snapshots = take_snapshot(old_cluster), self._snapshots
        disaster = self._disaster = Disaster(
            self._random, self._profile, config, *snapshots, self._backups, archive, old_checker.counters
        )
        # The grantors could outlive the recovery, and so could a predictor that reaches no leader.
        leasable_users = old_checker.serving.list_leasable_users()
        self._stop_processes()
        plan = disaster.recover_cluster(UNIX_START_SECONDS + world.time)

        # This checks that no acknowledged user votes, and that no disk has a purged one.
        cluster = self._cluster = RecoveredCluster(
            old_cluster, disaster.disks, archive, old_cluster.tombstones, old_cluster.generation + 1
        )
        checker, state = cluster.checker, disaster.read_state()
        for erasure_id, status in old_checker.statuses.items():
            new_status = checker.statuses.get(erasure_id, status)
            # A lost erasure that was repeated may return with the status of its first admission.
            is_same_admission = new_status.received_at == status.received_at
            is_newly_acknowledged = is_same_admission and new_status.acknowledged_at and not status.acknowledged_at
            if is_newly_acknowledged and leasable_users & old_checker._erasure_users[erasure_id]:
                raise ViolationError("P2", f"the recovery acknowledges erasure {erasure_id} without the grantors")
        report = state.recovery.report if state.recovery else None
        cluster.reported_ids = disaster.check_erasures(plan, report)
        disaster.check_ensembles(state.shards.catalog, report)
        disaster.check_lost_changes(report, self._archived_records)
        checker.counters = old_checker.counters
        checker.accepted_records = {
            item for item in disaster.list_expected_records() if item[0] not in self._erased_users
        }
        if state.shards.pending_copy_counts[state.shards.catalog.promoted_id]:
            raise ViolationError("ensembles", "the promoted ensemble awaits copies, so new erasures get no counts")
        if plan.replaces_state:
            self._check_new_epoch(plan, old_checker.answered_version)
            checker.answered_version = min(old_checker.answered_version, checker.version)

    def _check_new_epoch(self, plan, answered_version):
        cluster = self._cluster
        if stale_users := cluster.list_voting_users() & cluster.list_removed_users():
            raise ViolationError("P2", f"the recovery serves the erased or expired users {sorted(stale_users)}")
        cluster.checker.counters["recovery with a cutoff"] += plan.cutoff_day > FIRST_DAY
        # A second loss of the ledger and the archive can repeat the epoch of the first (docs/operating/restore.md).
        if plan.first_number <= answered_version and (self._keeps_archive or cluster.generation == 1):
            raise ViolationError("P3", f"the recovery has {plan.first_number=} after {answered_version=}")
