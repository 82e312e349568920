"""The keys that hold the results of erasures, and what a new leader and a recovery read from them."""

import random
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.control.scheduling import publication
from expunge.control.state.entities import Erasure, ErasureRecord, ResultTotal, get_result_key
from expunge.control.state.results import ResultWriter, load_results, update_totals
from expunge.control.state.shard_table import CATALOG_KEY
from expunge.control.state.write_batch import WriteBatch
from expunge.formats import ErasureStatus, ShardResult
from expunge.recovery.evidence import OldState
from tests.control.leader.test_history_size import ReportingDriver

SHARD_COUNT = 8


def list_result_keys(driver):
    return sorted(key for key in driver.stored if key.startswith("result"))


def sort_results(results):
    return sorted(results, key=lambda result: result.shard_index)


def check_stored_results(driver, erasure_id):
    expected = sort_results(driver.machine.erasures.get_details(erasure_id).results)
    assert [result.shard_index for result in expected] == list(range(SHARD_COUNT))
    assert all(result.weights_digest for result in expected)
    recovered = {item.status.id: item for item in OldState(driver.config, driver.stored, 1).ledger.erasures}
    assert sort_results(recovered[erasure_id].results) == expected
    driver.replace_leader()
    assert sort_results(driver.machine.erasures.get_details(erasure_id).results) == expected


def forget_erasures(driver, erasure_ids):
    while driver.machine.erasures.unpurged:
        driver.finish_jobs()
        driver.sweep_nodes()
    driver.machine.erasures.forget_erasures(erasure_ids)
    driver.run_iteration()


def test_results_of_one_commit_are_one_key_for_each_erasure():
    driver = ReportingDriver(shard_count=SHARD_COUNT, trainer_count=SHARD_COUNT)
    erasure_ids = [driver.erase(*range(SHARD_COUNT))]
    driver.finish_jobs()
    assert len(list_result_keys(driver)) == len(erasure_ids)
    check_stored_results(driver, erasure_ids[0])
    forget_erasures(driver, erasure_ids)
    assert list_result_keys(driver) == []


def test_upgrade_during_a_wave_keeps_the_results_of_both_cluster_versions():
    driver = ReportingDriver(shard_count=SHARD_COUNT, trainer_count=SHARD_COUNT // 2)
    driver.stored[CATALOG_KEY] = msgspec.msgpack.encode(replace(driver.machine.shards.catalog, cluster_version=1))
    driver.replace_leader()
    driver.sweep_nodes()
    erasure_id = driver.erase(*range(SHARD_COUNT))
    driver.finish_jobs()
    results = driver.machine.erasures.get_details(erasure_id).results
    assert len(results) == SHARD_COUNT // 2
    assert {key: driver.stored[key] for key in list_result_keys(driver)} == {
        get_result_key(result): msgspec.msgpack.encode(result) for result in results
    }
    (catalog,) = driver.run_iteration(protocol.FinalizeUpgrade())
    assert catalog.cluster_version == 2
    driver.finish_jobs()
    assert len(list_result_keys(driver)) == len(results) + 1
    check_stored_results(driver, erasure_id)
    forget_erasures(driver, [erasure_id])
    assert list_result_keys(driver) == []


@pytest.mark.parametrize("seed", range(20))
def test_stored_results_equal_those_in_memory_after_any_changes(seed):
    generator, write_batch, stored = random.Random(seed), WriteBatch(), {}
    shards = SimpleNamespace(catalog=SimpleNamespace())
    writer = ResultWriter(write_batch, shards)
    erasure = Erasure(ErasureRecord(ErasureStatus("e", 1, 1, 0), b""), [], 0, False)
    for step in range(200):
        shards.catalog.cluster_version = 1 if step < 10 * seed else 2
        action, results = generator.random(), erasure.results
        if action < 0.8 or not results:
            writer.append_result(erasure, ShardResult("e", step - 100, step, bytes(8), 1, ensemble_id=step % 7 // 5))
        elif action < 0.9:
            index = generator.randrange(len(results))
            results[index] = replace(results[index], weights_digest=b"%d" % step)
            writer.save_changed_result(erasure, results[index])
        else:
            writer.delete_result(erasure, results.pop(generator.randrange(len(results))))
        if generator.random() < 0.4:
            writer.finish_iteration()
            changes = write_batch.take_changes().state
            stored = {key: value for key, value in (stored | changes).items() if value is not None}
            assert sort_results(load_results(stored).get("e", [])) == sort_results(erasure.results)
            assert stored.keys() == erasure.result_keys.keys()
            for ensemble_id in (0, 1):
                counts = [result.matched_records for result in erasure.results if result.ensemble_id == ensemble_id]
                expected = ResultTotal(len(counts), sum(counts), 2 * len(counts), len(counts))
                assert update_totals(erasure).get(ensemble_id, ResultTotal()) == expected


@pytest.mark.parametrize(("limit_name", "expected_count"), [("MAX_ITERATION_CHANGES", 2), ("MAX_ITERATION_KEYS", 5)])
def test_iteration_publishes_a_bounded_number_of_results_and_keys(monkeypatch, limit_name, expected_count):
    driver = ReportingDriver(shard_count=SHARD_COUNT, trainer_count=SHARD_COUNT)
    trainer_ids, driver.trainer_ids = driver.trainer_ids, []
    driver.advance_time(60)
    for _ in range(3):
        driver.erase(*range(SHARD_COUNT))
    driver.trainer_ids = trainer_ids
    driver.advance_time(1)
    reports = list(map(driver.create_result, driver.list_jobs()))
    assert [len(report.results) for report in reports] == [3] * SHARD_COUNT
    monkeypatch.setattr(publication, limit_name, 8)
    driver.copies_records = False
    driver.run_iteration(*reports)
    assert SHARD_COUNT - len(driver.machine.erasures.untrained_shards) == expected_count
