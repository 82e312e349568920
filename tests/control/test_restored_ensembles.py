"""After a restore, the leader copies records to an ensemble with a lost shard."""

import pytest
from msgspec import msgpack

from expunge.catalog import MAX_SHARD_COUNT
from expunge.control.state.entities import get_result_key
from expunge.data.tombstones.sealing import ResultCipher
from expunge.errors import EnsembleBusyError
from expunge.formats import ShardResult
from expunge.protocol import DeleteEnsemble, PinShard
from tests.control.test_ensembles import create_ensemble, finish_jobs
from tests.support.control import TICK_SECONDS, ControlDriver


def create_driver():
    driver = ControlDriver()
    create_ensemble(driver)
    for _ in range(100):
        finish_jobs(driver)
    return driver


def test_copies_into_the_promoted_ensemble_keep_a_slot_during_a_wave():
    driver = create_driver()
    for shard in driver.machine.shards.by_ensemble[1]:
        driver.machine.transitions.add_copy_target(shard, 0)
    driver.advance_time(TICK_SECONDS)
    driver.replace_leader()
    driver.advance_time(TICK_SECONDS)
    with pytest.raises(EnsembleBusyError):
        driver.run_iteration(PinShard(0, needs_all_records=True))
    assert driver.machine.erasures.get_details(driver.erase(*range(8))).status.has_partial_counts
    assert sorted(job.kind for job in driver.list_jobs()) == ["copy", "train"]


def add_restored_result(driver, cipher):
    erasure_id = driver.erase(0)
    result = cipher.seal_result(ShardResult(erasure_id, MAX_SHARD_COUNT, 1, (1).to_bytes(4, "little"), 0), bytes(8))
    driver.stored[get_result_key(result)] = msgpack.encode(result)
    driver.replace_leader()
    return erasure_id


def test_deletion_drops_a_restored_result_that_has_no_digest_yet():
    driver = create_driver()
    erasure_id = add_restored_result(driver, ResultCipher(b""))
    driver.run_iteration(DeleteEnsemble(1))
    driver.replace_leader()
    assert driver.machine.erasures.get_details(erasure_id).results == []


def test_sealed_result_of_a_restore_gets_the_digest_of_the_first_clean_model():
    driver, cipher = create_driver(), ResultCipher(b"")
    erasure_id = add_restored_result(driver, cipher)
    for _ in range(100):
        finish_jobs(driver)
    driver.replace_leader()
    (result,) = (item for item in driver.machine.erasures.get_details(erasure_id).results if item.sealed_fields)
    expected_digest = driver.machine.shards.by_ensemble[1][0].record.model.weights_digest
    assert (result.matched_records, cipher.open_result(result).weights_digest) == (1, expected_digest)
