"""Every valid job runs under any load, and one that cannot finish moves to another node or is reported."""

import itertools

import pytest

from expunge import protocol
from expunge.control import scheduler
from tests.control.scheduling.test_job_failures import run_jobs
from tests.control.test_ensembles import create_ensemble, erase_user, finish_jobs, ingest_into_all_ensembles
from tests.support.control import TICK_SECONDS, ControlDriver


def run_timed_jobs(driver, job_seconds, seconds, add_load=lambda: None):
    """A rewrite takes one tick, and any other job `job_seconds`. `add_load` is called in each tick."""
    for _ in range(round(seconds / TICK_SECONDS)):
        add_load()
        reports = []
        for job in driver.list_jobs():
            _, attempt = driver.machine.trainers.get_attempt(job.attempt_id)
            if job.kind == "rewrite" or driver.now >= attempt.start_time + job_seconds:
                outcome = protocol.AuditOutcome(b"same", b"same", 1, job.snapshot.erasure_sequence)
                audit_report = protocol.FinishAudit(job.attempt_id, job.snapshot.ledger_head, outcome)
                reports.append(audit_report if job.kind == "audit" else driver.create_result(job))
        driver.run_iteration(*reports)
        driver.advance_time(TICK_SECONDS)


@pytest.mark.parametrize("job_seconds", [0.5, 2.3, 3.7, 4.05, 6])
def test_wave_is_rewritten_under_live_ingest(job_seconds):
    driver = ControlDriver(shard_count=160, trained_shard_count=2, training_seconds=job_seconds)
    run_timed_jobs(driver, job_seconds, 9, lambda: driver.ingest_batch([0, 1]))
    driver.erase(*[0] * 20)
    # Shard 0 returns to its phase of the ingest interval while the wave continues in shard 1.
    for _ in range(20):
        driver.erase(*[1] * 20)
        run_timed_jobs(driver, job_seconds, 0.5, lambda: driver.ingest_batch([0, 1]))
    run_timed_jobs(driver, job_seconds, 30, lambda: driver.ingest_batch([0, 1]))
    assert not any(shard.unclean for shard in driver.machine.shards)


def test_unpromoted_shard_is_rewritten_and_trained_under_live_ingest():
    driver = ControlDriver(trainer_count=64, training_seconds=2)
    create_ensemble(driver)
    while not driver.machine.shards.catalog.find_ensemble(1).is_ready:
        finish_jobs(driver)
    erase_user(driver, 0, 0)
    run_timed_jobs(driver, 2, 15, lambda: ingest_into_all_ensembles(driver))
    assert not any(shard.unclean for shard in driver.machine.shards)
    assert all(shard.last_training_time > driver.now - 6 for shard in driver.machine.shards if shard.first_batch)


@pytest.mark.parametrize("first_erased_index", [0, 2])
@pytest.mark.parametrize("trainer_count", [1, 2, 4, 8])
def test_requested_audits_finish_while_erasures_occupy_every_slot(trainer_count, first_erased_index):
    driver = ControlDriver(trainer_count=trainer_count, training_seconds=1)
    shard_indexes = itertools.cycle(range(first_erased_index, 8))
    run_timed_jobs(driver, 1, 2, lambda: driver.erase(next(shard_indexes)))
    driver.run_iteration(protocol.RequestAudit(0), protocol.RequestAudit(1))
    run_timed_jobs(driver, 1, 50, lambda: driver.erase(next(shard_indexes)))
    assert all(driver.machine.shards[index].audit_outcome for index in (0, 1))
    assert all(shard.last_training_time > driver.now - 30 for shard in driver.machine.shards if shard.untrained)


@pytest.mark.parametrize("id_count", [1, 20])
def test_later_erasures_leave_a_voter_for_the_deadline_of_a_wave(id_count):
    driver = ControlDriver(shard_count=32, trainer_count=3, training_seconds=18, deadline_seconds=60)
    erasure_ids, erased_indexes = [driver.erase(*range(32))], set()

    def erase_in_retrained_shards():
        assert driver.machine.versions.voter_count
        for shard in driver.machine.shards:
            if shard.record.trained_sequence and shard.record.index not in erased_indexes:
                erased_indexes.add(shard.record.index)
                erasure_ids.append(driver.erase(*[shard.record.index] * id_count))

    run_timed_jobs(driver, 18, 100, erase_in_retrained_shards)
    assert len(erasure_ids) > 7
    assert "queued" not in map(driver.get_state, erasure_ids[:7])


def test_retry_leaves_a_failing_node_with_many_slots():
    driver = ControlDriver(trainer_count=36, node_count=3)
    erasure_id = driver.erase(0)
    node_name = driver.node_names[driver.machine.shards[0].attempt.trainer_id]
    run_jobs(driver, lambda trainer, job: trainer.node_name == node_name, 4)
    assert driver.get_state(erasure_id) == "retrained"
    assert not driver.machine.shards[0].unclean


def test_jobs_avoid_the_node_of_a_hung_job():
    driver = ControlDriver(trainer_count=36, node_count=3)
    driver.erase(0)
    node_name = driver.node_names[driver.machine.shards[0].attempt.trainer_id]
    driver.advance_time(scheduler.MAX_DELAY_SECONDS + 1)
    driver.erase(*range(8))
    driver.advance_time(2)
    assert node_name not in {driver.node_names[shard.attempt.trainer_id] for shard in driver.machine.shards}


def test_job_that_keeps_losing_its_trainer_has_an_error():
    driver = ControlDriver(trainer_count=4)
    erasure_id, shard, errors = driver.erase(0), driver.machine.shards[0], []
    for _ in range(3):
        driver.trainer_ids.remove(shard.attempt.trainer_id)
        driver.advance_time(4)
        errors.append(shard.error)
    assert errors[:2] == [None, None]
    assert "stopped polling during the train job" in str(errors[2])
    run_jobs(driver, lambda trainer, job: False, 3)
    assert (driver.get_state(erasure_id), shard.error) == ("retrained", None)
