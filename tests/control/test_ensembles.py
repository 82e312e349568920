"""The leader's decisions about a second ensemble: creation, priority, fences, promotion and deletion."""

from array import array
from collections import Counter

import pytest

from expunge import formats, protocol
from expunge.catalog import MAX_ENSEMBLE_COUNT, MAX_SHARD_COUNT, get_ensemble_id
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.control import ensembles, ingest
from expunge.control.status.summary import create_status
from expunge.data.tombstones.sealing import ResultCipher
from expunge.errors import ConflictError, EnsembleBusyError, InvalidInputError
from tests.support.control import NODES, TICK_SECONDS, ControlDriver, create_reference

SHARD_COUNT = 4
SPECIFICATION = TrainingSpecification(EnsembleConfig(shard_count=SHARD_COUNT, seed=1))
ALL_LOCAL_INDEXES = array("H", range(SHARD_COUNT)).tobytes()


def create_ensemble(driver, name="second", specification=SPECIFICATION):
    driver.run_iteration(protocol.CreateEnsemble(name, specification, "1"))


def create_batch(attempt_id):
    return formats.BatchObject(create_reference(f"batches/{attempt_id}-batch"), 1, b"")


def create_copy_result(job):
    routes = {target.id: ALL_LOCAL_INDEXES for target in job.copy_targets}
    batch = protocol.CopiedBatch(create_batch(job.attempt_id), routes)
    return protocol.FinishCopy(job.attempt_id, job.snapshot.ledger_head, [batch] if routes else [])


def finish_jobs(driver, ensemble_ids=(0, 1)):
    for job in driver.list_jobs():
        if job.kind == "copy":
            driver.run_iteration(create_copy_result(job))
        elif get_ensemble_id(job.snapshot.shard_index) in ensemble_ids:
            driver.run_iteration(driver.create_result(job))
    driver.advance_time(TICK_SECONDS)


@pytest.fixture
def driver():
    """Has the built, unpromoted ensemble `second`."""
    driver = ControlDriver()
    create_ensemble(driver)
    for _ in range(100):
        finish_jobs(driver)
    assert driver.machine.shards.catalog.get_ensemble("second").is_ready
    return driver


def erase_user(driver, default_index, local_index):
    head = driver.machine.header.ledger_head
    indexes = array("H", [default_index]).tobytes()
    erasure = formats.LedgerErasure(f"e{head.sequence}", driver.now, bytes(formats.TOMBSTONE_BYTES), indexes)
    entry = formats.LedgerEntry(1, head.sequence + 1, head.digest, driver.commit_number, b"", [erasure])
    routes = {erasure.id: {1: array("H", [local_index]).tobytes()}}
    driver.machine.admit_entry(entry, formats.LedgerHead(entry.sequence, b"%d" % entry.sequence), routes)
    driver.advance_time(0)
    return erasure.id


def test_creation_is_idempotent_and_refuses_conflicts(driver):
    version = driver.machine.versions.header.version
    create_ensemble(driver)
    assert driver.machine.versions.header.version == version
    with pytest.raises(ConflictError, match="another specification"):
        create_ensemble(driver, specification=TrainingSpecification(EnsembleConfig(shard_count=5)))
    with pytest.raises(InvalidInputError, match="feature_count belongs to the cluster"):
        create_ensemble(driver, "vectors", TrainingSpecification(EnsembleConfig(feature_count=3)))
    for index in range(2, MAX_ENSEMBLE_COUNT):
        create_ensemble(driver, f"ensemble-{index}")
    with pytest.raises(ConflictError, match="delete one first"):
        create_ensemble(driver, "excess")


def test_ensemble_is_not_ready_before_any_predictor_serves_it(driver):
    def get_state():
        return create_status(driver.machine, "node-0", 0).ensembles[1].state

    assert get_state() == "loading"
    driver.poll_version(loaded_ensemble_ids=(0, 1))
    assert get_state() == "ready"


def test_building_ensemble_cannot_be_promoted_and_the_promoted_one_cannot_be_deleted():
    driver = ControlDriver()
    create_ensemble(driver)
    with pytest.raises(ConflictError, match="still being built"):
        driver.run_iteration(protocol.PromoteEnsemble("second"))
    with pytest.raises(ConflictError, match="is promoted"):
        driver.run_iteration(protocol.DeleteEnsemble(0))


def test_wave_takes_every_slot_from_a_build():
    driver = ControlDriver()
    create_ensemble(driver)
    driver.advance_time(TICK_SECONDS)
    assert [job.kind for job in driver.list_jobs()] == ["copy", "copy"]
    driver.erase(*range(8))
    assert [job.kind for job in driver.list_jobs()] == ["train", "train"]


@pytest.mark.parametrize("slot_count", [1, 6])
def test_build_gets_an_eighth_of_a_small_cluster_whose_erasures_never_stop(slot_count):
    driver = ControlDriver(trainer_count=slot_count, training_seconds=0.5)
    create_ensemble(driver)
    while driver.machine.shards.pending_copy_counts[1]:
        finish_jobs(driver, ensemble_ids=())
    busy_ticks = Counter()
    while not driver.machine.shards.catalog.get_ensemble("second").is_ready:
        assert busy_ticks[True] < 400 * slot_count
        if len(driver.machine.erasures.untrained_shards) < 8:
            driver.erase(*range(8))
        for shard in list(driver.machine.trainers.open_shards.values()):
            if (attempt := shard.attempt) and attempt.result is None:
                busy_ticks[shard.is_promoted] += attempt.job.kind == "train"
                if driver.now >= attempt.start_time + 0.5:
                    driver.run_iteration(driver.create_result(attempt.job))
        driver.advance_time(0.25)
    assert busy_ticks[False] < busy_ticks[True] / 6


def test_promotion_and_rollback_are_one_version_each_and_survive_a_failover(driver):
    for name in ("second", "default"):
        version = driver.machine.versions.header.version
        driver.run_iteration(protocol.PromoteEnsemble(name))
        driver.replace_leader()
        header = driver.machine.versions.header
        assert (header.version, header.catalog.get_ensemble(None).name) == (version + 1, name)


def test_unpromoted_shard_is_fenced_at_once_and_delays_only_the_later_states(driver):
    erasure_id = erase_user(driver, default_index=5, local_index=2)
    assert MAX_SHARD_COUNT + 2 in driver.list_dropped_shards()
    for _ in range(5):
        finish_jobs(driver, ensemble_ids=[0])
    driver.sweep_nodes()
    assert driver.list_dropped_shards() == [MAX_SHARD_COUNT + 2]
    assert driver.get_state(erasure_id) == "acknowledged"
    finish_jobs(driver)
    assert driver.get_state(erasure_id) == "retrained"


def test_ensemble_below_the_vote_floor_cannot_be_promoted(driver):
    for local_index in range(SHARD_COUNT):
        erase_user(driver, 0, local_index)
    with pytest.raises(EnsembleBusyError, match="only 0 of the 4 shards"):
        driver.run_iteration(protocol.PromoteEnsemble("second"))


def ingest_into_all_ensembles(driver):
    attempt = driver.run_iteration(protocol.OpenIngest())[0]
    routes = {0: bytes(2)} | {ensemble.id: ALL_LOCAL_INDEXES for ensemble in attempt.catalog.ensembles[1:]}
    batch = create_batch(attempt.attempt_id)
    driver.run_iteration(protocol.CommitBatch(attempt.attempt_id, batch, routes, is_bulk=False))


def test_routes_are_stored_encrypted_and_survive_a_failover(driver):
    ingest_into_all_ensembles(driver)
    assert not any(ALL_LOCAL_INDEXES in value for value in driver.stored.values())
    driver.replace_leader()
    assert all(shard.first_batch for shard in driver.machine.shards.by_ensemble[1])


def test_ensemble_whose_jobs_never_finish_is_rebuilt_and_never_blocks_ingest(driver, monkeypatch):
    monkeypatch.setattr(ingest, "MAX_UNCOMPACTED_BATCHES", 40)
    monkeypatch.setattr(ensembles, "MAX_LAGGING_BATCHES", 80)
    for _ in range(85):
        ingest_into_all_ensembles(driver)
        driver.advance_time(2)
        finish_jobs(driver, ensemble_ids=[0])
    assert driver.machine.shards.catalog.get_ensemble("second").id == 2
    assert len(driver.machine.ingest.batches) < 40


def test_lagging_ensemble_is_kept_while_a_promoted_shard_is_unreadable(driver, monkeypatch):
    """The train jobs of shard 3 succeed, because they read only its newest slice."""
    monkeypatch.setattr(ingest, "MAX_UNCOMPACTED_BATCHES", 40)
    monkeypatch.setattr(ensembles, "MAX_LAGGING_BATCHES", 80)
    for _ in range(100):
        ingest_into_all_ensembles(driver)
        driver.advance_time(2)
        for job in driver.list_jobs():
            if job.kind == "copy" and job.snapshot.shard_index == 3:
                driver.run_iteration(protocol.FailJob(job.attempt_id, "unreadable", True))
            elif get_ensemble_id(job.snapshot.shard_index) == 0:
                driver.run_iteration(create_copy_result(job) if job.kind == "copy" else driver.create_result(job))
    assert driver.machine.shards.catalog.get_ensemble("second").id == 1
    assert len(driver.machine.ingest.batches) >= 100


@pytest.mark.parametrize("lost_keys", [(), ("shard-3/1-segment",)])
def test_reported_loss_voids_the_read_checks_of_a_lagging_ensemble(driver, monkeypatch, lost_keys):
    monkeypatch.setattr(ingest, "MAX_UNCOMPACTED_BATCHES", 40)
    monkeypatch.setattr(ensembles, "MAX_LAGGING_BATCHES", 160)
    read_indexes = set()
    for _ in range(170):
        ingest_into_all_ensembles(driver)
        driver.advance_time(2)
        for job in driver.list_jobs():
            if job.kind == "copy" and not job.copy_targets:
                read_indexes.add(job.snapshot.shard_index)
            if get_ensemble_id(job.snapshot.shard_index) == 0:
                driver.run_iteration(create_copy_result(job) if job.kind == "copy" else driver.create_result(job))
        if len(read_indexes) == len(driver.machine.shards.promoted):
            driver.run_iteration(protocol.PollSweep(NODES[0], NODES[0].name, lost_keys=lost_keys))
    assert len(read_indexes) == len(driver.machine.shards.promoted)
    assert (driver.machine.shards.catalog.get_ensemble("second").id == 1) == bool(lost_keys)


def test_result_of_a_building_ensemble_is_ignored_once_the_counts_are_final():
    driver = ControlDriver()
    erasure_id = driver.erase(0)
    driver.finish_jobs()
    assert driver.get_state(erasure_id) == "retrained"
    driver.machine.erasures.add_results([formats.ShardResult(erasure_id, -1, 1, 0, bytes(4), ensemble_id=1)], b"")
    assert driver.machine.erasures.unfinished[erasure_id].results == []


def test_later_ensemble_does_not_change_the_counts_of_an_earlier_erasure():
    driver = ControlDriver()
    erasure_id = driver.erase(5)
    create_ensemble(driver)
    # A shard that matches a user reports on every erasure that names one of the user's records, however old.
    unmatched_result = formats.ShardResult(erasure_id, MAX_SHARD_COUNT, 0, array("I", [0]).tobytes(), 1)
    matched_result = formats.ShardResult(erasure_id, 5, 1, array("I", [1]).tobytes(), 0)
    driver.machine.erasures.add_results([ResultCipher(b"").seal_result(unmatched_result, b""), matched_result], b"")
    for _ in range(5):
        finish_jobs(driver)
    status = driver.machine.erasures.unfinished[erasure_id].record.status
    assert (status.get_state(), status.matched_records, status.unmatched_count) == ("retrained", 1, 0)


def count_jobs(driver, kind):
    return sum(job.kind == kind for job in driver.list_jobs())


def test_wave_cancels_the_build_jobs_that_have_left_their_slot_and_still_write():
    driver = ControlDriver()
    create_ensemble(driver)
    while not count_jobs(driver, "train"):
        finish_jobs(driver, ensemble_ids=())
    attempt_id = driver.list_jobs()[0].attempt_id
    driver.run_iteration(protocol.AnnounceJobEnd(attempt_id))
    erase_user(driver, default_index=0, local_index=3)
    assert attempt_id in driver.machine.trainers.open_shards
    for index in range(1, 8):
        erase_user(driver, default_index=index, local_index=3)
    assert attempt_id not in driver.machine.trainers.open_shards


def test_build_keeps_an_eighth_of_the_slots_until_the_rewrites_of_a_wave_have_started():
    driver = ControlDriver(shard_count=32, trainer_count=8)
    driver.erase(*list(range(32)) * 100)
    driver.advance_time(1)
    while count_jobs(driver, "train"):
        finish_jobs(driver)
    create_ensemble(driver)
    for _ in range(3):
        finish_jobs(driver)
    assert (count_jobs(driver, "rewrite"), count_jobs(driver, "copy")) == (2, 1)
    while rewrites := [job for job in driver.list_jobs() if job.kind == "rewrite"]:
        driver.run_iteration(driver.create_result(rewrites[0]))
    assert count_jobs(driver, "copy") == 8


def test_build_regains_preempted_slots_as_its_jobs_finish():
    driver = ControlDriver(shard_count=32, trainer_count=4)
    create_ensemble(driver)
    driver.advance_time(TICK_SECONDS)
    driver.ingest_batch(range(28, 32))
    for _ in range(4):
        driver.advance_time(0.5)
    assert count_jobs(driver, "copy") == 1
    for _ in range(8):
        finish_jobs(driver)
    assert count_jobs(driver, "copy") == 4


def acknowledge_before_a_creation_and_a_failover(driver):
    erasure_id = driver.erase(0)
    driver.advance_time(driver.config.erasure.deadline_seconds)
    assert driver.get_state(erasure_id) == "acknowledged"
    create_ensemble(driver)
    driver.replace_leader()
    return erasure_id


def test_failover_does_not_change_a_status_that_the_ledger_has():
    driver = ControlDriver()
    erasure_id = acknowledge_before_a_creation_and_a_failover(driver)
    assert driver.machine.erasures.get_details(erasure_id).status == driver.copied_records[erasure_id].status


def test_erasure_of_the_founding_catalog_counts_the_records_of_a_restored_ensemble():
    driver = ControlDriver()
    erasure_id = acknowledge_before_a_creation_and_a_failover(driver)
    result = formats.ShardResult(erasure_id, 0, 3, array("I", [3]).tobytes(), 0, ensemble_id=1, sealed_fields=b"sealed")
    driver.machine.erasures.add_results([result], b"")
    for _ in range(100):
        finish_jobs(driver)
    status = driver.copied_records[erasure_id].status
    assert (status.get_state(), status.matched_records, dict(status.ensembles)[1]) == ("retrained", 3, "second")
