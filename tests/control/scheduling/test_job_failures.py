"""P7: jobs that keep failing must not keep a shard from being retrained."""

from msgspec.structs import replace

from expunge import protocol
from expunge.control import scheduler
from tests.support.control import TICK_SECONDS, ControlDriver


def run_jobs(driver, should_fail, seconds):
    for _ in range(round(seconds / TICK_SECONDS)):
        reports = [
            protocol.FailJob(job.attempt_id, "failed") if should_fail(trainer, job) else driver.create_result(job)
            for trainer in driver.machine.trainers.trainers.values()
            for job in trainer.slots.values()
        ]
        driver.run_iteration(*reports)
        driver.advance_time(TICK_SECONDS)


def test_result_from_another_chain_of_the_same_length_is_not_published():
    driver = ControlDriver()
    erasure_id = driver.erase(0)
    (job,) = driver.list_jobs()
    driver.run_iteration(replace(driver.create_result(job), ledger_head=replace(job.snapshot.ledger_head, digest=b"x")))
    driver.advance_time(TICK_SECONDS)
    assert driver.list_dropped_shards() == [0]
    assert "the job applied the ledger through 1/78" in driver.machine.shards[0].error
    run_jobs(driver, lambda trainer, job: False, 3)
    assert driver.get_state(erasure_id) == "retrained"


def test_job_moves_from_a_failing_trainer_to_another():
    driver = ControlDriver()
    erasure_id = driver.erase(0)
    failing_trainer_id = driver.machine.shards[0].attempt.trainer_id
    run_jobs(driver, lambda trainer, job: trainer.id == failing_trainer_id, 3)
    assert driver.get_state(erasure_id) == "retrained"


def test_failing_audit_does_not_keep_new_records_from_the_vote():
    driver = ControlDriver()
    driver.run_iteration(protocol.RequestAudit(0))
    driver.advance_time(TICK_SECONDS)
    driver.ingest_batch([0])
    run_jobs(driver, lambda trainer, job: job.kind == "audit", 3)
    assert driver.machine.shards[0].record.model.batch_number == driver.machine.header.last_batch_number


def test_failing_rewrite_does_not_keep_a_dropped_shard_out():
    driver = ControlDriver()
    driver.erase(0)
    run_jobs(driver, lambda trainer, job: job.kind == "rewrite", scheduler.MAX_YIELD_SECONDS + 1)
    erasure_id = driver.erase(0)
    run_jobs(driver, lambda trainer, job: job.kind == "rewrite", 3)
    assert driver.get_state(erasure_id) == "retrained"
