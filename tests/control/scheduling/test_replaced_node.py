"""The jobs of a node whose store has yet to fetch its copies."""

import pytest

from expunge import protocol
from expunge.catalog import SlotResources
from expunge.config import ModelConfig
from tests.support.control import NODES, ControlDriver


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


def report_missing_copies(driver, nodes, copy_count=66, **fields):
    driver.run_iteration(
        *(protocol.PollSweep(node, node.name, missing_copy_count=copy_count, **fields) for node in nodes)
    )


def list_busy_nodes(driver):
    driver.advance_time(2)
    return {trainer.node_name for trainer in driver.machine.trainers.trainers.values() if trainer.slots}


def test_node_gets_jobs_once_it_has_its_copies():
    driver = ControlDriver(trainer_count=3, node_count=3)
    report_missing_copies(driver, NODES[:1])
    driver.ingest_batch(range(8))
    assert list_busy_nodes(driver) == {"node-1", "node-2"}
    report_missing_copies(driver, NODES[:1], copy_count=0)
    assert len(list_busy_nodes(driver)) == 3


def test_node_that_lacks_copies_gets_a_retrain_that_no_other_slot_can_start():
    driver = ControlDriver(trainer_count=3, node_count=3)
    report_missing_copies(driver, NODES[:1])
    driver.erase(0)
    driver.erase(1)
    assert list_busy_nodes(driver) == {"node-1", "node-2"}
    driver.erase(2)
    assert len(list_busy_nodes(driver)) == 3


@pytest.mark.parametrize(
    ("nodes", "fields"),
    [(NODES[:2], {}), (NODES[:1], {"is_disk_full": True}), (NODES[:1], {"lost_keys": ("shard-0/1-segment",)})],
    ids=["most nodes", "full disk", "lost object"],
)
def test_nodes_keep_their_jobs_if_idle_trainers_would_not_help(nodes, fields):
    driver = ControlDriver(trainer_count=3, node_count=3)
    report_missing_copies(driver, nodes, **fields)
    driver.ingest_batch(range(8))
    assert len(list_busy_nodes(driver)) == 3


def test_node_with_the_only_device_keeps_its_jobs():
    model, resources = ModelConfig("package:Model", device="cuda"), {"trainer-0": SlotResources("cuda")}
    driver = ControlDriver(trainer_count=3, node_count=3, model=model, resources=resources)
    report_missing_copies(driver, NODES[:1])
    driver.ingest_batch(range(8))
    assert list_busy_nodes(driver) == {"node-0"}
