"""Three predictors of nodes load every version, and four of a worker on a bad link load none."""

import pytest

from expunge import protocol
from tests.support.control import TICK_SECONDS, ControlDriver

WORKER_NAME = f"{protocol.WORKER_NAME_PREFIX}remote"


def create_driver():
    driver = ControlDriver(shard_count=16, trainer_count=16, min_voting_share=0.75)
    version = driver.machine.versions.header.version
    send_polls(driver, version)
    return driver, version


def send_polls(driver, worker_version, unreadable_keys=()):
    for _ in range(3):
        loaded_versions = (driver.machine.versions.header.version,)
        for index in range(4):
            driver.poll_version(worker_version, f"worker-{index}", WORKER_NAME, unreadable_keys=unreadable_keys)
        for index in range(3):
            active_version = max(worker_version, driver.machine.activation.active_version)
            driver.poll_version(active_version, f"p{index}", f"node-{index}", loaded_versions=loaded_versions)
        driver.advance_time(TICK_SECONDS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/serving-workers-outvote-nodes.md")
def test_erasure_is_enforced_once_all_predictors_of_nodes_hold_its_version():
    driver, version = create_driver()
    driver.erase(0)
    for _ in range(30):
        driver.advance_time(1)
        send_polls(driver, version)
    assert driver.machine.activation.active_version > version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/serving-workers-outvote-nodes.md")
def test_shard_that_only_a_worker_cannot_read_keeps_its_vote():
    driver, version = create_driver()
    driver.erase(0)
    send_polls(driver, version, (driver.machine.shards[3].record.model.reference.key,))
    assert driver.list_dropped_shards() == [0]
