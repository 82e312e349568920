"""Each scheduling rule, as an explicit event sequence on the control state machine."""

import itertools

import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.control import ingest, scheduler
from tests.support.control import TICK_SECONDS, ControlDriver

# More ids than an individual erasure may name.
BULK_ID_COUNT = 20


def erase_in_bulk(driver, *shard_indexes):
    return driver.erase(*shard_indexes * BULK_ID_COUNT)


def list_job_shards(driver, kind="train"):
    return sorted(job.snapshot.shard_index for job in driver.list_jobs() if job.kind == kind)


def get_job(driver, shard_index):
    (job,) = [job for job in driver.list_jobs() if job.snapshot.shard_index == shard_index]
    return job


def finish_job(driver, shard_index):
    driver.run_iteration(driver.create_result(get_job(driver, shard_index)))
    driver.advance_time(TICK_SECONDS)


# Rule 1: the deadline


@pytest.mark.parametrize(("deadline_seconds", "fence_seconds"), [(900, 840), (40, 30)])
def test_deadline_fences_every_shard_whatever_the_floor(deadline_seconds, fence_seconds):
    driver = ControlDriver(deadline_seconds=deadline_seconds)
    erasure_id = erase_in_bulk(driver, *range(8))
    driver.advance_time(fence_seconds - 0.1)
    assert (driver.list_dropped_shards(), driver.get_state(erasure_id)) == ([], "queued")
    driver.advance_time(0.2)
    assert (driver.list_dropped_shards(), driver.get_state(erasure_id)) == (list(range(8)), "acknowledged")


def test_deadline_keeps_the_jobs_that_already_serve_the_erasure():
    driver = ControlDriver(deadline_seconds=40, training_seconds=10)
    erase_in_bulk(driver, *range(8))
    jobs = driver.list_jobs()
    driver.advance_time(20)
    erase_in_bulk(driver, *range(8))
    driver.advance_time(11)
    assert (len(driver.list_dropped_shards()), driver.list_jobs()) == (8, jobs)


def test_deadline_counts_from_the_receipt_across_a_change_of_leader():
    driver = ControlDriver(deadline_seconds=40)
    erasure_id = erase_in_bulk(driver, *range(8))
    driver.advance_time(29)
    driver.replace_leader()
    driver.advance_time(1.1)
    assert driver.get_state(erasure_id) == "acknowledged"


def test_deadline_applies_to_an_erasure_that_was_admitted_after_a_younger_one():
    driver = ControlDriver(shard_count=1, deadline_seconds=40)
    driver.erase(0)
    older_id = driver.erase(0, waited_seconds=25)
    driver.advance_time(5.1)
    assert driver.get_state(older_id) == "acknowledged"


# Rule 2: the floor


@pytest.mark.parametrize("shard_count", [1, 2, 3])
def test_ensemble_too_small_to_drop_a_shard_retrains_first(shard_count):
    driver = ControlDriver(shard_count)
    erasure_id = driver.erase(0)
    assert (driver.list_dropped_shards(), driver.get_state(erasure_id)) == ([], "queued")
    driver.finish_jobs()
    assert (driver.list_dropped_shards(), driver.get_state(erasure_id)) == ([], "retrained")


def test_last_voter_stays_without_a_floor():
    driver = ControlDriver(shard_count=3, min_voting_share=0)
    erasure_ids = [driver.erase(index) for index in range(3)]
    assert driver.list_dropped_shards() == [0, 1]
    assert [driver.get_state(key) for key in erasure_ids] == ["acknowledged", "acknowledged", "queued"]


def test_floor_counts_shards_that_await_their_first_training():
    driver = ControlDriver(shard_count=16, trained_shard_count=8)
    driver.ingest_batch(range(8, 16))
    voter_erasure_id = driver.erase(0)
    assert (driver.machine.shards[0].is_voting, driver.get_state(voter_erasure_id)) == (True, "queued")
    assert driver.get_state(driver.erase(8)) == "acknowledged"


def test_floor_ignores_empty_shards():
    driver = ControlDriver(shard_count=16, trained_shard_count=4)
    assert [driver.get_state(driver.erase(index)) for index in (0, 1, 15)] == ["acknowledged", "queued", "acknowledged"]


# Rule 3: restart or finish


def test_wave_restarts_a_job_only_within_one_retrain():
    driver = ControlDriver(training_seconds=10)
    erase_in_bulk(driver, 3)
    driver.advance_time(9)
    early_id = erase_in_bulk(driver, 3)
    assert (driver.list_jobs(), driver.get_state(early_id)) == ([], "acknowledged")
    driver.advance_time(2)
    job = get_job(driver, 3)
    late_id = erase_in_bulk(driver, 3)
    assert (driver.list_jobs(), job.snapshot.erasure_sequence, driver.get_state(late_id)) == ([job], 2, "queued")


def test_individual_erasures_restart_a_job_only_within_one_retrain():
    driver = ControlDriver()
    driver.erase(3)
    driver.advance_time(29)
    assert driver.get_state(driver.erase(3)) == "acknowledged"
    assert get_job(driver, 3).snapshot.erasure_sequence == 2
    driver.advance_time(2)
    assert driver.get_state(driver.erase(3)) == "queued"
    assert get_job(driver, 3).snapshot.erasure_sequence == 2


def test_shard_that_returns_to_a_backlog_votes_while_it_retrains():
    driver = ControlDriver(training_seconds=10)
    erase_in_bulk(driver, 3)
    driver.advance_time(11)
    late_id = erase_in_bulk(driver, 3)
    finish_job(driver, 3)
    assert (driver.list_dropped_shards(), driver.get_state(late_id)) == ([], "queued")
    finish_job(driver, 3)
    assert driver.get_state(late_id) == "retrained"
    assert driver.get_state(driver.erase(3)) == "acknowledged"


def test_bulk_requests_of_a_fast_model_train_each_shard_once():
    driver = ControlDriver(training_seconds=0.05)
    for _ in range(10):
        erasure_id = erase_in_bulk(driver, *range(8))
        driver.advance_time(0.05)
    while driver.get_state(erasure_id) != "retrained":
        driver.finish_jobs()
    assert [shard.record.training_count for shard in driver.machine.shards] == [2] * 8


# Rule 4: early acknowledgments


def test_wave_keeps_a_fence_in_reserve_for_an_individual_erasure():
    driver = ControlDriver(shard_count=16)
    wave_ids = [erase_in_bulk(driver, index) for index in range(6)]
    assert [driver.get_state(key) for key in wave_ids] == ["acknowledged"] * 3 + ["queued"] * 3
    assert [driver.get_state(driver.erase(index)) for index in (5, 14)] == ["acknowledged", "queued"]
    assert driver.list_dropped_shards() == [0, 1, 2, 5]


def test_waiting_individual_erasure_is_fenced_before_a_waiting_wave():
    driver = ControlDriver(shard_count=16, trainer_count=1)
    for index in range(4):
        driver.erase(index)
    wave_id, individual_id = erase_in_bulk(driver, 4), driver.erase(5)
    finish_job(driver, 0)
    assert (driver.get_state(wave_id), driver.get_state(individual_id)) == ("queued", "acknowledged")


def test_bulk_erasure_is_fenced_only_when_that_completes_its_acknowledgment():
    driver = ControlDriver(shard_count=16, trainer_count=1)
    erasure_id = erase_in_bulk(driver, *range(5))
    finish_job(driver, 0)
    assert (driver.list_dropped_shards(), driver.get_state(erasure_id)) == ([], "queued")
    finish_job(driver, 1)
    assert (driver.list_dropped_shards(), driver.get_state(erasure_id)) == ([2, 3, 4], "acknowledged")


# Rule 5: the order of jobs


def test_oldest_erasure_goes_first_except_for_an_individual_one_in_a_wave():
    driver = ControlDriver(shard_count=32, trainer_count=1)
    for index in (9, 7, 5, 3):
        erase_in_bulk(driver, index)
    driver.erase(1)
    driver.erase(3)
    order = []
    while shard_indexes := list_job_shards(driver):
        order += shard_indexes
        driver.finish_jobs()
    assert order == [9, 3, 7, 5, 1]


def test_free_slot_takes_a_shard_that_its_node_trained_last():
    driver = ControlDriver(trainer_count=1)
    for shard in driver.machine.shards:
        shard.last_node_name = "node-0" if shard.record.index == 5 else "node-1"
    erase_in_bulk(driver, *range(8))
    assert list_job_shards(driver) == [5]


@pytest.mark.parametrize(("checkpoint_node_name", "expected_node_name"), [("node-2", "node-2"), ("", "node-0")])
def test_shard_prefers_the_node_with_its_next_checkpoint(checkpoint_node_name, expected_node_name):
    driver = ControlDriver()
    driver.machine.shards[3].last_node_name = "node-1"
    driver.erase(3)
    result = driver.create_result(get_job(driver, 3))
    driver.run_iteration(replace(result, checkpoint_node_name=checkpoint_node_name))
    assert driver.machine.shards[3].last_node_name == expected_node_name


def test_dropped_checkpoints_are_restored_one_shard_at_a_time():
    driver = ControlDriver()
    for shard_index in (2, 3):
        driver.erase(shard_index)
        driver.run_iteration(replace(driver.create_result(get_job(driver, shard_index)), has_dropped_checkpoints=True))
    restored_indexes = []
    for _ in range(40):
        driver.advance_time(0.1)
        attempts = [shard.attempt for shard in driver.machine.shards if shard.attempt and not shard.attempt.result]
        jobs = [attempt.job for attempt in attempts if attempt.job.kind == "train"]
        assert len(jobs) <= 1 and all(job.snapshot.ignores_checkpoints for job in jobs)
        restored_indexes += [job.snapshot.shard_index for job in jobs]
        driver.finish_jobs()
    assert sorted(restored_indexes) == [2, 3]


def test_shard_keeps_its_vote_when_the_job_that_restores_its_checkpoints_fails():
    driver = ControlDriver()
    driver.erase(3)
    driver.run_iteration(replace(driver.create_result(get_job(driver, 3)), has_dropped_checkpoints=True))
    shard = driver.machine.shards[3]
    while not (shard.attempt and shard.attempt.job.snapshot.ignores_checkpoints):
        driver.finish_jobs()
        driver.advance_time(0.1)
    driver.run_iteration(protocol.FailJob(shard.attempt.job.attempt_id, "the store has restarted"))
    assert shard.is_voting


def test_erasure_replaces_a_job_for_new_records():
    driver = ControlDriver()
    driver.ingest_batch([3])
    driver.advance_time(TICK_SECONDS)
    assert get_job(driver, 3).snapshot.erasure_sequence == 0
    assert driver.get_state(driver.erase(3)) == "acknowledged"
    snapshot = get_job(driver, 3).snapshot
    assert (snapshot.erasure_sequence, len(snapshot.batches)) == (1, 1)


@pytest.mark.parametrize("is_ingest_job", [True, False])
def test_individual_erasure_during_a_publication_is_not_a_backlog(is_ingest_job):
    driver = ControlDriver()
    driver.ingest_batch([3]) if is_ingest_job else driver.erase(3)
    driver.advance_time(TICK_SECONDS)
    driver.poll_version()
    driver.run_iteration(driver.create_result(get_job(driver, 3)))
    driver.erase(3)
    driver.advance_time(TICK_SECONDS)
    assert driver.list_dropped_shards() == [3]


def test_erasure_takes_the_slot_of_an_audit():
    driver = ControlDriver(trainer_count=1)
    driver.run_iteration(protocol.RequestAudit(5))
    driver.advance_time(TICK_SECONDS)
    assert list_job_shards(driver, "audit") == [5]
    driver.erase(3)
    assert [job.kind for job in driver.list_jobs()] == ["train"]
    driver.finish_jobs()
    assert list_job_shards(driver, "audit") == [5]


def test_background_audits_run_one_at_a_time():
    driver = ControlDriver()
    driver.advance_time(driver.config.training.audit_interval_seconds)
    driver.advance_time(TICK_SECONDS)
    assert len(list_job_shards(driver, "audit")) == 1


def test_erasure_cancels_a_rewrite_unless_it_is_overdue():
    driver = ControlDriver()
    driver.erase(3)
    driver.finish_jobs()
    assert get_job(driver, 3).kind == "rewrite"
    driver.erase(3)
    assert get_job(driver, 3).kind == "train"
    driver.advance_time(scheduler.MAX_YIELD_SECONDS)
    driver.finish_jobs()
    assert driver.get_state(driver.erase(3)) == "acknowledged"
    assert get_job(driver, 3).kind == "rewrite"
    driver.finish_jobs()
    assert get_job(driver, 3).kind == "train"


@pytest.mark.parametrize(("is_wave", "expected_shards"), [(False, [0]), (True, [])])
def test_rewrite_yields_to_a_wave_but_not_to_an_individual_erasure(is_wave, expected_shards):
    driver = ControlDriver()
    driver.erase(0)
    erase_in_bulk(driver, 1) if is_wave else driver.erase(1)
    finish_job(driver, 0)
    assert list_job_shards(driver, "rewrite") == expected_shards
    driver.advance_time(scheduler.MAX_YIELD_SECONDS)
    assert list_job_shards(driver, "rewrite") == [0]


def test_rewrites_of_a_wave_take_a_share_of_the_slots_and_an_individual_erasure_does_not_wait_for_them():
    driver = ControlDriver(trainer_count=8)
    erase_in_bulk(driver, *range(8))
    driver.advance_time(1)
    driver.finish_jobs()
    driver.advance_time(TICK_SECONDS)
    assert list_job_shards(driver, "rewrite") == [0, 1]
    driver.erase(7)
    finish_job(driver, 7)
    assert list_job_shards(driver, "rewrite") == [0, 1, 7]
    finish_job(driver, 0)
    assert list_job_shards(driver, "rewrite") == [1, 2, 7]


def test_steady_ingest_starts_ingest_jobs_evenly_and_once_per_interval():
    shard_count = 128
    driver = ControlDriver(shard_count=shard_count, trainer_count=shard_count)
    interval_seconds = scheduler.get_ingest_interval_seconds(shard_count)
    end_time, started_indexes = driver.now + 5 * interval_seconds, []
    while driver.now < end_time:
        driver.ingest_batch(range(shard_count))
        started_indexes.append(list_job_shards(driver))
        driver.finish_jobs()
    steady_indexes = started_indexes[-round(3 * interval_seconds / TICK_SECONDS) :]
    assert max(map(len, steady_indexes)) <= 2 * scheduler.INGEST_JOBS_PER_SECOND * TICK_SECONDS
    assert sum(map(len, steady_indexes)) == pytest.approx(3 * shard_count, rel=0.05)


def test_ingest_jobs_of_a_large_fused_ensemble_leave_time_for_a_vote_within_10_seconds():
    # The job, its publication and the predictors' load, at the 99th percentile (journal/bugs/jobs-ingest-to-vote.md).
    publication_seconds, shard_count = 3.8, 400
    driver = ControlDriver(shard_count=shard_count, trainer_count=shard_count, training_seconds=0.1)
    driver.checksum = 1
    steady_time, start_times = driver.now + 10, []
    while driver.now < steady_time + 20:
        driver.ingest_batch(range(shard_count))
        if driver.now > steady_time and 0 in list_job_shards(driver):
            start_times.append(driver.now)
        driver.finish_jobs()
    assert max(end - start for start, end in itertools.pairwise(start_times)) + publication_seconds <= 10


def test_wave_retrains_the_least_recently_trained_shard_first():
    driver = ControlDriver(trainer_count=1)
    driver.ingest_batch([0])
    driver.advance_time(TICK_SECONDS)
    driver.finish_jobs()
    erase_in_bulk(driver, 0, 1, 2)
    assert list_job_shards(driver) == [1]


def test_new_records_get_a_slot_in_a_wave_that_follows_a_busy_day():
    driver = ControlDriver(shard_count=32)
    driver.erase(30)
    driver.ingest_batch([31])
    for _ in range(100):
        driver.advance_time(60)
    driver.finish_jobs()
    erase_in_bulk(driver, *range(30))
    driver.ingest_batch([31])
    driver.advance_time(TICK_SECONDS)
    assert list_job_shards(driver) == [0, 1]
    driver.advance_time(30)
    driver.finish_jobs()
    assert list_job_shards(driver) == [2, 31]
    driver.ingest_batch([30])
    driver.advance_time(TICK_SECONDS)
    finish_job(driver, 31)
    assert list_job_shards(driver) == [2, 3]


def test_batches_of_waiting_shards_are_compacted_before_ingest_is_refused(monkeypatch):
    monkeypatch.setattr(ingest, "MAX_UNCOMPACTED_BATCHES", 32)
    driver = ControlDriver(trainer_count=1)
    erase_in_bulk(driver, *range(8))
    for index in range(100):
        driver.ingest_batch([1 + index % 7])
        driver.advance_time(TICK_SECONDS)
        driver.run_iteration(*(driver.create_result(job) for job in driver.list_jobs() if job.kind == "rewrite"))
    assert len(driver.machine.ingest.batches) <= 16
    assert list_job_shards(driver) == [0]


def test_failed_job_is_retried_after_a_delay():
    driver = ControlDriver()
    driver.erase(3)
    driver.run_iteration(protocol.FailJob(get_job(driver, 3).attempt_id, "failure"))
    assert driver.list_jobs() == []
    driver.advance_time(1.1)
    assert list_job_shards(driver) == [3]


def test_job_without_progress_moves_to_another_trainer_with_a_doubled_timeout():
    driver = ControlDriver()
    driver.erase(3)
    shard, timeout_seconds = driver.machine.shards[3], scheduler.MAX_DELAY_SECONDS
    first_attempt = shard.attempt
    driver.advance_time(timeout_seconds - 1)
    driver.run_iteration(protocol.CommitCheckpoints(first_attempt.job.attempt_id, shard.record.manifest))
    driver.advance_time(timeout_seconds - 1)
    assert shard.attempt is first_attempt
    driver.advance_time(2)
    driver.advance_time(2)
    second_attempt = shard.attempt
    assert second_attempt.trainer_id != first_attempt.trainer_id
    assert "made no progress" in shard.error
    driver.advance_time(2 * timeout_seconds - 1)
    assert shard.attempt is second_attempt
    driver.finish_jobs()
    assert (shard.is_voting, shard.error) == (True, None)


@pytest.mark.parametrize(("is_bulk", "expected_counts"), [(False, [50, 100]), (True, [200, 200])])
def test_only_live_records_start_ingest_jobs_at_a_limited_rate(is_bulk, expected_counts):
    driver = ControlDriver(shard_count=200, trainer_count=200)
    driver.ingest_batch(range(200), is_bulk=is_bulk)
    job_counts, initial_count = [], len(driver.list_jobs())
    assert initial_count <= 2  # The unused rate of 0.05 s.
    for seconds in (scheduler.BURST_GAP_SECONDS + TICK_SECONDS, 1):
        driver.advance_time(seconds)
        job_counts.append(len(driver.list_jobs()) - initial_count)
    assert job_counts == pytest.approx(expected_counts, abs=1)


def test_training_waits_while_a_slow_batch_of_an_import_is_being_written():
    driver = ControlDriver()
    driver.ingest_batch(range(8), is_bulk=True)
    (attempt,) = driver.run_iteration(protocol.OpenIngest(is_bulk=True))
    for _ in range(20):
        driver.advance_time(0.5)
    assert driver.list_jobs() == []
    driver.ingest_batch(range(8), attempt, is_bulk=True)
    driver.advance_time(1.5)
    assert driver.list_jobs() != []


@pytest.mark.parametrize(
    ("training_seconds", "delay_factor", "expected_kind"), [(1, 2, "train"), (1, 21, "rewrite"), (60, 2, "rewrite")]
)
def test_second_wave_of_short_jobs_goes_before_the_purge_of_the_first_for_a_bounded_time(
    training_seconds, delay_factor, expected_kind, monkeypatch
):
    monkeypatch.setattr(scheduler, "MAX_YIELD_SECONDS", 5)
    monkeypatch.setattr(scheduler, "MAX_DELAY_SECONDS", 100)
    driver = ControlDriver()
    driver.training_seconds = training_seconds
    erase_in_bulk(driver, 3)
    driver.advance_time(1)
    driver.finish_jobs()
    driver.advance_time(delay_factor * scheduler.MAX_YIELD_SECONDS)
    assert get_job(driver, 3).kind == "rewrite"
    erase_in_bulk(driver, 3)
    driver.advance_time(1)
    assert get_job(driver, 3).kind == expected_kind
