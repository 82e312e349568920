"""The jobs of a node whose store has yet to fetch its copies."""

import pytest

from expunge import protocol
from tests.support.control import NODES, ControlDriver


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/store-trainers-delay-catch-up.md")
def test_ingest_is_trained_on_the_nodes_that_have_their_copies():
    driver = ControlDriver(trainer_count=3, node_count=3)
    driver.run_iteration(protocol.PollSweep(NODES[0], NODES[0].name, missing_copy_count=66))
    driver.ingest_batch(range(8))
    for _ in range(120):
        driver.advance_time(1)
        if len(driver.list_jobs()) > 1:
            break
    attempts = [shard.attempt for shard in driver.machine.shards.promoted if shard.attempt]
    assert {driver.node_names[attempt.trainer_id] for attempt in attempts} == {"node-1", "node-2"}
