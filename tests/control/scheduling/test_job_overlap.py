"""A trainer takes its next job while the previous ones finish their writes."""

import pytest

from expunge import protocol
from expunge.control.leader.polls import answer_poll
from expunge.control.nodes.trainers import TRAINER_TIMEOUT_SECONDS
from expunge.control.scheduling import dispatcher
from tests.support.control import TICK_SECONDS, ControlDriver


def list_assigned_ids(driver):
    return answer_poll(driver.machine, protocol.PollJobs("trainer-0", "node-0", []), True, driver.now).attempt_ids


def announce_job(driver):
    (job,) = driver.list_jobs()
    driver.run_iteration(*[protocol.AnnounceJobEnd(job.attempt_id)] * 2)
    return job


def test_announced_jobs_stay_assigned_and_their_number_is_bounded():
    driver = ControlDriver(shard_count=12, trainer_count=1)
    driver.erase(*range(12))
    jobs = [announce_job(driver) for _ in range(protocol.MAX_ENDING_JOBS + 1)]
    assert list_assigned_ids(driver) == [job.attempt_id for job in jobs]
    driver.run_iteration(driver.create_result(jobs[0]))
    assert list_assigned_ids(driver) == [job.attempt_id for job in jobs[1:]]
    driver.advance_time(TICK_SECONDS)
    assert driver.machine.shards[jobs[0].snapshot.shard_index].record.trained_sequence == 1


def test_announced_job_of_a_timed_out_trainer_is_closed():
    driver = ControlDriver(trainer_count=1)
    driver.erase(0)
    job = announce_job(driver)
    driver.trainer_ids = ["trainer-1"]
    driver.advance_time(TRAINER_TIMEOUT_SECONDS + 1)
    assert job.attempt_id not in driver.machine.trainers.open_shards
    assert [job.snapshot.shard_index for job in driver.list_jobs()] == [0]


def test_announced_audit_has_no_slot_for_an_erasure_to_take():
    driver = ControlDriver(trainer_count=1)
    driver.run_iteration(protocol.RequestAudit(7))
    driver.advance_time(TICK_SECONDS)
    audit_job = announce_job(driver)
    driver.erase(0, 1)
    assert audit_job.attempt_id in list_assigned_ids(driver)
    assert len(driver.list_jobs()) == 1


@pytest.mark.parametrize(
    ("record_count", "training_seconds", "expected_count"),
    [(300, 0.001, 8), (300, 1, 1), (10**5, 0.2, 2), (10**5, 0.05, 4)],
)
def test_wave_gives_a_trainer_all_tiny_jobs_at_once_and_enough_short_ones_to_hide_the_latency(
    record_count, training_seconds, expected_count
):
    driver = ControlDriver(trainer_count=1, record_count=record_count, training_seconds=training_seconds)
    driver.erase(*list(range(8)) * 8)
    assert len(list_assigned_ids(driver)) == expected_count


def test_trainer_holds_fewer_jobs_as_the_queue_shortens():
    driver = ControlDriver(shard_count=32, trainer_count=2, record_count=10**5, training_seconds=0.025)
    erasure_id, job_counts = driver.erase(*range(32)), []
    while jobs := [job for job in driver.list_jobs() if job.kind == "train"]:
        job_counts.append(len(list_assigned_ids(driver)))
        driver.now += 0.025
        driver.run_iteration(*map(driver.create_result, jobs))
    assert job_counts == sorted(job_counts, reverse=True)
    assert (job_counts[0], job_counts[-1], len(job_counts)) == (6, 1, 16), "no trainer is idle before the last round"
    driver.advance_time(TICK_SECONDS)
    assert driver.get_state(erasure_id) == "retrained"


def test_pipelines_of_a_large_wave_fill_over_several_iterations(monkeypatch):
    monkeypatch.setattr(dispatcher, "MAX_EXAMINED_SHARDS", 6)
    driver = ControlDriver(shard_count=64, trainer_count=4, record_count=300, training_seconds=0.001)
    driver.advance_time(TICK_SECONDS)
    run_iteration, job_counts = driver.run_iteration, []

    def count_jobs(**arguments):
        run_iteration(**arguments)
        job_counts.append([len(trainer.list_jobs()) for trainer in driver.machine.trainers.trainers.values()])

    driver.run_iteration = count_jobs
    driver.erase(*range(64))
    driver.advance_time(0)
    assert min(job_counts[0]) == 1, "every trainer starts in the first iteration"
    assert list(map(sum, job_counts)) == [6, 18, 32, 32]


def test_job_for_live_records_needs_only_its_assignment_and_its_report():
    driver = ControlDriver(trainer_count=1)
    driver.ingest_batch([0])
    driver.advance_time(TICK_SECONDS)
    (job,) = driver.list_jobs()
    assert not job.should_announce_end
    poll = protocol.PollJobs("trainer-0", "node-0", [job.attempt_id])
    driver.finish_jobs()
    assert answer_poll(driver.machine, poll, False, driver.now) is None
    driver.erase(1)
    assignment = answer_poll(driver.machine, poll, False, driver.now)
    assert job.attempt_id not in assignment.attempt_ids
    assert [new_job.should_announce_end for new_job in assignment.new_jobs] == [True]
