"""An unpromoted ensemble under steady erasures, or with failing training, blocks no other work."""

import contextlib
import math
from array import array

import pytest
from msgspec.structs import replace

from expunge import formats, protocol
from expunge.catalog import MAX_SHARD_COUNT, get_ensemble_id, get_local_index
from expunge.errors import ConflictError, EnsembleBusyError, NotFoundError
from tests.control.test_ensembles import (
    SHARD_COUNT,
    create_copy_result,
    create_ensemble,
    erase_user,
    finish_jobs,
    ingest_into_all_ensembles,
)
from tests.support.control import ControlDriver


def create_driver(**options):
    """The cluster has the built, unpromoted ensemble `second`."""
    driver = ControlDriver(**options)
    create_ensemble(driver)
    for _ in range(100):
        finish_jobs(driver)
    assert driver.machine.shards.catalog.get_ensemble("second").is_ready
    return driver


@pytest.fixture
def driver():
    return create_driver()


def drop_all_voters(driver):
    for local_index in range(SHARD_COUNT):
        erase_user(driver, 0, local_index)


def is_audit_running(shard):
    return shard.attempt is not None and shard.attempt.job.kind == "audit"


def get_promoted_name(driver):
    return driver.machine.shards.catalog.get_ensemble(None).name


def run_erasure_stream(driver, duration_seconds, run_step=lambda: None):
    """Send eight erasures a second. A train job takes 4 s."""
    for _ in range(duration_seconds * 8):
        sequence = driver.machine.header.ledger_head.sequence
        erase_user(driver, sequence % 8, sequence % SHARD_COUNT)
        for shard in list(driver.machine.trainers.open_shards.values()):
            attempt = shard.attempt
            if attempt and not attempt.result and (attempt.job.kind != "train" or driver.now >= attempt.start_time + 4):
                create_result = create_copy_result if attempt.job.kind == "copy" else driver.create_result
                driver.run_iteration(create_result(attempt.job))
        run_step()
        driver.advance_time(1 / 8)


@pytest.mark.parametrize("slot_count", [2, 6, 16])
def test_promotion_succeeds_under_a_steady_stream_of_erasures(slot_count):
    driver = create_driver(trainer_count=slot_count, training_seconds=4)

    def request_promotion():
        with contextlib.suppress(EnsembleBusyError):
            driver.run_iteration(protocol.PromoteEnsemble("second"))

    run_erasure_stream(driver, 6)
    assert not any(shard.is_voting for shard in driver.machine.shards.by_ensemble[1])
    uniform_wave_seconds = 4 * math.ceil(8 / slot_count)
    run_erasure_stream(driver, uniform_wave_seconds + 4, request_promotion)
    assert get_promoted_name(driver) == "second"


@pytest.mark.parametrize("is_repeated", [True, False])
def test_pending_promotion_delays_an_acknowledgment_until_the_deadline_or_its_own_expiry(driver, is_repeated):
    def request_promotion():
        with pytest.raises(EnsembleBusyError, match="only 0 of the 4 shards"):
            driver.run_iteration(protocol.PromoteEnsemble("second"))

    drop_all_voters(driver)
    for _ in range(4):
        request_promotion()
        driver.advance_time(10)
    running_index = next(job.snapshot.shard_index for job in driver.list_jobs() if job.snapshot.shard_index > 8)
    erasure_id = erase_user(driver, 5, get_local_index(running_index))
    driver.advance_time(1)
    assert driver.get_state(erasure_id) == "queued"
    for _ in range(85 if is_repeated else 2):
        if is_repeated:
            with contextlib.suppress(ConflictError):
                driver.run_iteration(protocol.PromoteEnsemble("second"))
        driver.advance_time(10)
    assert driver.get_state(erasure_id) == "acknowledged"


@pytest.mark.parametrize("slot_count", [6, 16])
def test_build_copies_its_records_under_a_steady_stream_of_erasures(slot_count):
    driver = ControlDriver(trainer_count=slot_count, training_seconds=4)
    run_erasure_stream(driver, 2)
    create_ensemble(driver)
    for _ in range(12):
        if driver.machine.shards.pending_copy_counts[1]:
            run_erasure_stream(driver, 5)
    assert driver.machine.shards.pending_copy_counts[1] == 0


def fail_candidate_training(driver, duration_seconds):
    """Every other job succeeds. Return the snapshots of the candidate's rewrite jobs."""
    snapshots = []
    for _ in range(duration_seconds * 2):
        for job in driver.list_jobs():
            is_candidate = get_ensemble_id(job.snapshot.shard_index) == 1
            if job.kind == "copy":
                driver.run_iteration(create_copy_result(job))
            elif is_candidate and job.kind == "train":
                driver.run_iteration(protocol.FailJob(job.attempt_id, "ValueError in train_slice"))
            else:
                snapshots += [job.snapshot] * is_candidate
                driver.run_iteration(driver.create_result(job))
        driver.advance_time(0.5)
    return snapshots


@pytest.mark.parametrize("is_built", [True, False])
def test_candidate_whose_training_fails_delays_no_purge(is_built):
    driver = create_driver() if is_built else ControlDriver()
    create_ensemble(driver)
    fail_candidate_training(driver, 5)
    erasure_id = erase_user(driver, 5, 2)
    snapshots = fail_candidate_training(driver, 15)
    driver.sweep_nodes()
    assert driver.get_state(erasure_id) == "purged"
    assert any(snapshot.ignores_checkpoints and snapshot.erasure_sequence == 1 for snapshot in snapshots)
    assert MAX_SHARD_COUNT + 2 in driver.list_dropped_shards()


def test_outage_of_the_stores_resets_no_shard(driver):
    erasure_id, shard = erase_user(driver, 5, 2), driver.machine.shards.find_shard(MAX_SHARD_COUNT + 2)
    for _ in range(60):
        for job in driver.list_jobs():
            driver.run_iteration(protocol.FailJob(job.attempt_id, "the store is unavailable", is_transient=True))
        driver.advance_time(0.5)
    assert shard.error == "the store is unavailable"
    for _ in range(30):
        finish_jobs(driver)
    assert (driver.get_state(erasure_id), shard.is_voting, shard.record.reset_sequence) == ("retrained", True, 0)


def test_purge_does_not_wait_for_another_failing_shard_that_holds_a_batch():
    driver = create_driver(trainer_count=8)
    ingest_into_all_ensembles(driver)
    fail_candidate_training(driver, 5)
    erasure_id = erase_user(driver, 5, 2)
    fail_candidate_training(driver, 40)
    driver.sweep_nodes()
    assert driver.get_state(erasure_id) == "purged"


def test_candidate_whose_training_fails_cannot_be_promoted_until_it_trains_again(driver):
    ingest_into_all_ensembles(driver)
    fail_candidate_training(driver, 4)
    with pytest.raises(EnsembleBusyError, match="ValueError in train_slice"):
        driver.run_iteration(protocol.PromoteEnsemble("second"))
    fail_candidate_training(driver, 15)
    driver.replace_leader()
    with pytest.raises(ConflictError, match="training of ensemble second fails"):
        driver.run_iteration(protocol.PromoteEnsemble("second"))
    for _ in range(30):
        finish_jobs(driver)
    driver.run_iteration(protocol.PromoteEnsemble("second"))
    assert get_promoted_name(driver) == "second"


def test_failing_training_ends_an_audit_with_an_error(driver):
    erase_user(driver, 5, 2)
    (ticket,) = driver.run_iteration(protocol.RequestAudit(MAX_SHARD_COUNT + 2))
    fail_candidate_training(driver, 15)
    with pytest.raises(ConflictError, match="ValueError in train_slice"):
        driver.run_iteration(protocol.PollAudit(MAX_SHARD_COUNT + 2, ticket))


def test_deletion_ends_an_audit_without_naming_an_internal_index(driver):
    (ticket,) = driver.run_iteration(protocol.RequestAudit(MAX_SHARD_COUNT + 2))
    driver.run_iteration(protocol.DeleteEnsemble(1))
    with pytest.raises(NotFoundError, match=r"^the shard's ensemble has been deleted$"):
        driver.run_iteration(protocol.PollAudit(MAX_SHARD_COUNT + 2, ticket))


def promote_after_erasure_during_build(driver):
    """Return the id of an erasure that `default` has yet to retrain, and that the promoted `second` cannot count."""
    create_ensemble(driver)
    while driver.machine.shards.pending_copy_counts[1]:
        finish_jobs(driver, ensemble_ids=())
    erasure_id = erase_user(driver, default_index=5, local_index=2)
    for _ in range(100):
        finish_jobs(driver, ensemble_ids=[1])
    driver.run_iteration(protocol.PromoteEnsemble("second"))
    assert get_promoted_name(driver) == "second"
    assert driver.machine.shards.find_shard(5).untrained
    return erasure_id


def request_deletion(driver):
    with contextlib.suppress(EnsembleBusyError):
        driver.run_iteration(protocol.DeleteEnsemble(0))


def test_deletion_waits_for_the_counts_of_an_erasure_that_arrived_during_the_build():
    driver = ControlDriver()
    erasure_id = promote_after_erasure_during_build(driver)
    driver.replace_leader()
    with pytest.raises(EnsembleBusyError, match="ensemble default is still retraining 1 of its shards"):
        driver.run_iteration(protocol.DeleteEnsemble(0))
    driver.advance_time(5)
    (job,) = (job for job in driver.list_jobs() if job.snapshot.shard_index == 5)
    shard_result = formats.ShardResult(erasure_id, 5, 3, array("I", [3]).tobytes(), 0)
    driver.run_iteration(replace(driver.create_result(job), results=[shard_result]))
    erase_user(driver, default_index=5, local_index=2)  # `second` counts this one, so it delays no deletion.
    driver.run_iteration(protocol.DeleteEnsemble(0))
    driver.advance_time(5)
    status = driver.machine.erasures.get_details(erasure_id).status
    assert (status.get_state(), status.matched_records, status.has_partial_counts) == ("retrained", 3, False)


@pytest.mark.parametrize("slot_count", [6, 16])
def test_deletion_succeeds_under_a_steady_stream_of_erasures(slot_count):
    driver = ControlDriver(trainer_count=slot_count, training_seconds=4)
    erasure_id = promote_after_erasure_during_build(driver)
    # The retrain must start again and compete with the stream. One failed job does not permit the deletion.
    (job,) = (job for job in driver.list_jobs() if job.snapshot.shard_index == 5)
    driver.run_iteration(protocol.FailJob(job.attempt_id, "the store is unavailable"))
    run_erasure_stream(driver, 4, lambda: request_deletion(driver))
    assert driver.machine.shards.catalog.find_ensemble(0) is not None
    run_erasure_stream(driver, 6, lambda: request_deletion(driver))
    assert driver.machine.shards.catalog.find_ensemble(0) is None
    assert not driver.machine.erasures.get_details(erasure_id).status.has_partial_counts


def test_ensemble_whose_jobs_fail_is_deleted_without_its_counts():
    driver = ControlDriver()
    erasure_id = promote_after_erasure_during_build(driver)
    for _ in range(30):
        for job in driver.list_jobs():
            driver.run_iteration(protocol.FailJob(job.attempt_id, "ValueError in train_slice"))
        driver.advance_time(0.5)
    driver.run_iteration(protocol.DeleteEnsemble(0))
    assert driver.machine.erasures.get_details(erasure_id).status.has_partial_counts


@pytest.mark.parametrize("slot_count", [6, 16])
def test_purge_finishes_under_a_steady_stream_of_erasures(slot_count):
    driver = create_driver(trainer_count=slot_count, training_seconds=4)
    erasure_id = erase_user(driver, 5, 2)
    for _ in range(60):
        if driver.get_state(erasure_id) != "purged":
            run_erasure_stream(driver, 2)
            driver.sweep_nodes()
    assert driver.get_state(erasure_id) == "purged"


def run_periodic_erasures(driver, duration_seconds, period_seconds, retrain_seconds, candidate_seconds):
    """Each erasure names every promoted shard. A train job announces its end 1 s before its result."""
    for step_index in range(duration_seconds * 2):
        if step_index % (period_seconds * 2) == 0:
            for index in range(len(driver.machine.shards.promoted)):
                erase_user(driver, index, index % SHARD_COUNT)
        for shard in list(driver.machine.trainers.open_shards.values()):
            if (attempt := shard.attempt) is None or attempt.result:
                continue
            job, train_seconds = attempt.job, retrain_seconds if shard.is_promoted else candidate_seconds
            if job.kind == "audit":
                if driver.now >= attempt.start_time + train_seconds:
                    outcome = protocol.AuditOutcome(b"digest", b"digest", 1, job.snapshot.model.erasure_sequence)
                    driver.run_iteration(protocol.FinishAudit(job.attempt_id, job.snapshot.ledger_head, outcome))
            elif job.kind != "train" or driver.now >= attempt.start_time + train_seconds:
                driver.run_iteration((create_copy_result if job.kind == "copy" else driver.create_result)(job))
            elif not shard.is_promoted and driver.now >= attempt.start_time + train_seconds - 1:
                driver.run_iteration(protocol.AnnounceJobEnd(job.attempt_id))
        driver.advance_time(0.5)


PERIODIC_ERASURE_CASES = pytest.mark.parametrize(
    ("slot_count", "period_seconds", "retrain_seconds", "candidate_seconds"),
    [(1, 5, 0, 7), (2, 5, 0, 7), (3, 5, 0, 7), (8, 5, 0, 7), (3, 20, 4, 30), (3, 30, 8, 20)],
)


@PERIODIC_ERASURE_CASES
def test_build_finishes_under_periodic_erasures(slot_count, period_seconds, retrain_seconds, candidate_seconds):
    driver = ControlDriver(trainer_count=slot_count, training_seconds=max(0.1, retrain_seconds))
    create_ensemble(driver)
    for _ in range(10):
        if not driver.machine.shards.catalog.get_ensemble("second").is_ready:
            run_periodic_erasures(driver, 60, period_seconds, retrain_seconds, candidate_seconds)
    assert driver.machine.shards.catalog.get_ensemble("second").is_ready


@PERIODIC_ERASURE_CASES
def test_purge_finishes_under_periodic_erasures(slot_count, period_seconds, retrain_seconds, candidate_seconds):
    driver = create_driver(trainer_count=slot_count, training_seconds=max(0.1, retrain_seconds))
    erasure_id = erase_user(driver, 5, 2)
    for _ in range(10):
        if driver.get_state(erasure_id) != "purged":
            run_periodic_erasures(driver, 60, period_seconds, retrain_seconds, candidate_seconds)
            driver.sweep_nodes()
    assert driver.get_state(erasure_id) == "purged"


def test_wave_takes_every_slot_again_after_the_unpromoted_ensemble_was_idle():
    driver = create_driver(trainer_count=3, training_seconds=0.1)
    run_periodic_erasures(driver, 30, 5, 0, 7)
    for _ in range(60):
        finish_jobs(driver)
        driver.advance_time(1)
    erase_user(driver, 0, 0)
    finish_jobs(driver, ensemble_ids=[0])
    assert any(get_ensemble_id(job.snapshot.shard_index) == 1 and job.kind == "train" for job in driver.list_jobs())
    for index in range(8):
        erase_user(driver, index, 1)
    assert [get_ensemble_id(job.snapshot.shard_index) for job in driver.list_jobs() if job.kind == "train"] == [0] * 3


@pytest.mark.parametrize("slot_count", [1, 2, 3])
def test_pending_promotion_leaves_slots_to_the_retrains_of_the_promoted_ensemble(slot_count):
    driver = create_driver(trainer_count=slot_count)
    drop_all_voters(driver)
    with pytest.raises(EnsembleBusyError, match="only 0 of the 4 shards"):
        driver.run_iteration(protocol.PromoteEnsemble("second"))
    for _ in range(10):
        finish_jobs(driver, ensemble_ids=[0])
    assert [get_ensemble_id(job.snapshot.shard_index) for job in driver.list_jobs()] == [1] * slot_count
    for index in range(8):
        erase_user(driver, index, 3)
    for _ in range(30):
        finish_jobs(driver, ensemble_ids=[0])
    assert all(shard.is_promotion_pending for shard in driver.machine.shards.by_ensemble[1])
    assert all(shard.is_voting and not shard.untrained for shard in driver.machine.shards.promoted)


def fail_promoted_training(driver, failing_count):
    """For 120 s, each job ends after 0.5 s. The train jobs of the first `failing_count` shards fail."""
    for _ in range(240):
        for job in driver.list_jobs():
            if job.kind == "train" and job.snapshot.shard_index < failing_count:
                driver.run_iteration(protocol.FailJob(job.attempt_id, "ValueError in train_slice"))
            else:
                driver.run_iteration((create_copy_result if job.kind == "copy" else driver.create_result)(job))
        driver.advance_time(0.5)


def test_build_copies_a_promoted_shard_whose_retrains_keep_failing():
    driver = ControlDriver()
    driver.erase(0)
    create_ensemble(driver)
    fail_promoted_training(driver, 1)
    assert driver.machine.shards.catalog.get_ensemble("second").is_ready


def test_shard_is_retrained_although_the_retries_of_others_could_fill_every_slot():
    driver = ControlDriver(trainer_count=2)
    driver.erase(*range(7))
    fail_promoted_training(driver, 7)
    driver.erase(7)
    fail_promoted_training(driver, 7)
    assert not driver.machine.shards.find_shard(7).untrained
    fail_promoted_training(driver, 6)
    assert not driver.machine.shards.find_shard(6).untrained


def test_audit_of_an_unpromoted_shard_starts_under_a_steady_stream_of_erasures():
    driver = create_driver(trainer_count=16, training_seconds=4)
    run_erasure_stream(driver, 2)
    (ticket,) = driver.run_iteration(protocol.RequestAudit(MAX_SHARD_COUNT))
    for _ in range(60):
        driver.run_iteration(protocol.PollAudit(MAX_SHARD_COUNT, ticket))
        run_erasure_stream(driver, 1)
    shard = driver.machine.shards.find_shard(MAX_SHARD_COUNT)
    assert shard.audited_attempt_id >= ticket or is_audit_running(shard)


@pytest.mark.parametrize(
    ("slot_count", "period_seconds", "retrain_seconds", "candidate_seconds"),
    [(2, 5, 0, 7), (3, 5, 0, 7), (16, 1, 4, 4), (3, 20, 4, 30), (3, 30, 8, 20)],
)
def test_repeated_audits_and_a_purge_finish_under_periodic_erasures(
    slot_count, period_seconds, retrain_seconds, candidate_seconds
):
    driver = create_driver(trainer_count=slot_count, training_seconds=max(0.1, retrain_seconds))
    shard, erasure_id = driver.machine.shards.find_shard(MAX_SHARD_COUNT + 2), erase_user(driver, 5, 2)
    tickets = [0]
    for _ in range(600 // period_seconds):
        if len(tickets) > 3 and driver.get_state(erasure_id) == "purged":
            break
        if shard.audited_attempt_id >= tickets[-1]:
            tickets += driver.run_iteration(protocol.RequestAudit(shard.record.index))
        run_periodic_erasures(driver, period_seconds, period_seconds, retrain_seconds, candidate_seconds)
        driver.sweep_nodes()
    assert len(tickets) > 3 and driver.get_state(erasure_id) == "purged"


def start_audit_of_fenced_model(driver):
    erase_user(driver, 5, 2)
    shard = driver.machine.shards.find_shard(MAX_SHARD_COUNT + 2)
    driver.run_iteration(protocol.RequestAudit(shard.record.index))
    for _ in range(60):
        if not is_audit_running(shard):
            run_periodic_erasures(driver, 1, 1, 4, 4)
    assert shard.attempt.job.kind == "audit" and not shard.is_voting
    return shard.attempt.job


def test_audit_of_a_fenced_model_delays_no_acknowledgment_and_retains_the_model_until_it_ends():
    def list_referenced_models():
        driver.advance_time(1)
        driver.sweep_nodes()
        return [references.model for references in driver.machine.purge.view.shards]

    driver = create_driver(trainer_count=16, training_seconds=4)
    job = start_audit_of_fenced_model(driver)
    erasure_id = erase_user(driver, 5, 2)
    for _ in range(10):
        finish_jobs(driver, ensemble_ids=[0])
    assert driver.get_state(erasure_id) == "acknowledged"
    assert job.snapshot.model.reference in list_referenced_models()
    driver.run_iteration(protocol.FailJob(job.attempt_id, "the store is unavailable"))
    assert job.snapshot.model.reference not in list_referenced_models()
    assert driver.machine.shards.find_shard(job.snapshot.shard_index).attempt.job.kind == "train"


def crash_candidate_trainers(driver, duration_seconds, crashing_count=SHARD_COUNT, run_step=lambda: None):
    """A trainer that gets a train job of the candidate's first `crashing_count` shards exits, and another starts.

    Return the times of the crashes.
    """
    crash_times = []
    for _ in range(duration_seconds * 2):
        for index, trainer_id in enumerate(driver.trainer_ids):
            jobs = list(driver.machine.trainers.trainers[trainer_id].slots.values())
            if any(
                job.kind == "train" and 0 <= job.snapshot.shard_index - MAX_SHARD_COUNT < crashing_count for job in jobs
            ):
                crash_times.append(driver.now)
                driver.trainer_ids[index] = f"restarted-{index}-{driver.now}"
            elif jobs:
                driver.run_iteration(driver.create_result(jobs[0]))
        run_step()
        driver.advance_time(0.5)
    return crash_times


def test_candidate_that_crashes_its_trainers_is_not_retried_without_delay(driver):
    drop_all_voters(driver)
    crash_times = crash_candidate_trainers(driver, 300)
    assert 1 <= sum(crash_time > driver.now - 60 for crash_time in crash_times) <= 2


def test_purge_does_not_wait_for_the_retry_of_a_crashing_candidate(driver):
    drop_all_voters(driver)
    crash_candidate_trainers(driver, 60)
    erasure_ids = [erase_user(driver, 5, local_index) for local_index in range(SHARD_COUNT)]
    assert len(crash_candidate_trainers(driver, 20)) <= 1
    driver.sweep_nodes()
    assert {driver.get_state(erasure_id) for erasure_id in erasure_ids} == {"purged"}


@pytest.mark.parametrize("has_erasures", [False, True])
def test_repaired_shards_train_although_another_keeps_crashing(driver, has_erasures):
    drop_all_voters(driver)
    crash_candidate_trainers(driver, 60)
    crash_candidate_trainers(driver, 100, 1, lambda: has_erasures and drop_all_voters(driver))
    shards = driver.machine.shards.by_ensemble[1]
    assert [shard.record.has_failed_training for shard in shards] == [True, False, False, False]
