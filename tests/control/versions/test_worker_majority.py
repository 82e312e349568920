"""Three predictors of nodes load every version, and four of a worker on a bad link load none."""

from unittest import mock

import pytest

from expunge import protocol
from expunge.control.versions.activation import MAX_WORKER_WAIT_SECONDS
from expunge.errors import ObjectUnavailableError, UnavailableError
from expunge.services.worker.clients import RelayedObjectStore
from expunge.transport.quorum import QuorumError
from tests.support.control import TICK_SECONDS, ControlDriver, create_reference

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


def test_erasure_is_enforced_once_all_predictors_of_nodes_hold_its_version():
    driver, version = create_driver()
    driver.erase(0)
    for _ in range(30):
        driver.advance_time(1)
        send_polls(driver, version)
    assert driver.machine.activation.active_version > version


def test_shard_that_only_a_worker_cannot_read_keeps_its_vote():
    driver, version = create_driver()
    driver.erase(0)
    send_polls(driver, version, (driver.machine.shards[3].record.model.reference.key,))
    assert driver.list_dropped_shards() == [0]


def report_loads(driver, version, node_loaded_versions, worker_loaded_versions):
    for index in range(4):
        driver.poll_version(version, f"worker-{index}", WORKER_NAME, loaded_versions=worker_loaded_versions)
    for index in range(3):
        driver.poll_version(version, f"p{index}", f"node-{index}", loaded_versions=node_loaded_versions)
    return driver.machine.activation.active_version


def test_version_that_only_the_workers_hold_stays_inactive():
    driver, version = create_driver()
    driver.erase(0)
    for _ in range(10):
        driver.advance_time(1)
        assert report_loads(driver, version, (), (version + 1,)) == version
    assert report_loads(driver, version, (version + 1,), (version + 1,)) == version + 1


def test_activation_waits_briefly_for_the_workers():
    driver, version = create_driver()
    driver.erase(0)
    assert report_loads(driver, version, (version + 1,), ()) == version
    driver.advance_time(MAX_WORKER_WAIT_SECONDS)
    assert report_loads(driver, version, (version + 1,), ()) == version + 1


def test_new_models_are_published_although_the_workers_load_none():
    driver, version = create_driver()
    old_models = [shard.record.model for shard in driver.machine.shards]
    driver.ingest_batch(range(16))
    for _ in range(10):
        driver.finish_jobs()
        for index in range(4):
            driver.poll_version(version, f"worker-{index}", WORKER_NAME)
        for index in range(3):
            number = driver.machine.publisher.prefetch_number
            driver.poll_version(version, f"p{index}", f"node-{index}", loaded_prefetch_number=number)
        driver.advance_time(1)
    assert all(shard.record.model != model for shard, model in zip(driver.machine.shards, old_models, strict=True))


def test_workers_decide_in_a_cluster_whose_nodes_have_no_predictors():
    driver = ControlDriver(shard_count=16, trainer_count=16, min_voting_share=0.75)
    version, key = driver.machine.versions.header.version, driver.machine.shards[3].record.model.reference.key
    driver.poll_version(version, "worker-0", WORKER_NAME)
    driver.erase(0)
    driver.poll_version(version, "worker-0", WORKER_NAME, unreadable_keys=(key,))
    driver.advance_time(TICK_SECONDS)
    assert driver.list_dropped_shards() == [0, 3]
    committed_version = driver.machine.versions.header.version
    driver.poll_version(version, "worker-0", WORKER_NAME, loaded_versions=(committed_version,))
    assert driver.machine.activation.active_version == committed_version


async def test_timeout_of_a_worker_is_not_reported_as_an_unreadable_model():
    objects = RelayedObjectStore(mock.Mock(call=mock.AsyncMock(side_effect=QuorumError("no relay has answered"))))
    with pytest.raises(UnavailableError) as raised:
        await objects.map(create_reference("shard-0/1-model"))
    assert not isinstance(raised.value, ObjectUnavailableError)
