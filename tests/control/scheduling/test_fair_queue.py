"""What holds for every row of the table of job classes."""

import math
import random
from collections import Counter

import pytest

from expunge import protocol
from expunge.control.scheduling import job_classes
from expunge.control.scheduling.job_classes import JOB_CLASSES, JobClass
from tests.control.scheduling.test_unpromoted_ensembles import create_driver
from tests.control.test_ensembles import (
    SHARD_COUNT,
    create_copy_result,
    create_ensemble,
    erase_user,
    ingest_into_all_ensembles,
)
from tests.support.control import TICK_SECONDS, ControlDriver


def create_report(driver, job):
    if job.kind == "audit":
        outcome = protocol.AuditOutcome(b"digest", b"digest", 1, job.snapshot.erasure_sequence)
        return protocol.FinishAudit(job.attempt_id, job.snapshot.ledger_head, outcome)
    return create_copy_result(job) if job.kind == "copy" else driver.create_result(job)


def finish_old_jobs(driver, job_seconds):
    attempts = [shard.attempt for shard in driver.machine.trainers.open_shards.values()]
    jobs = [item.job for item in attempts if not item.result and driver.now >= item.start_time + job_seconds]
    driver.run_iteration(*(create_report(driver, job) for job in jobs))


def get_flow(driver, job_class):
    return driver.machine.dispatcher.class_queues[job_class].flows[job_class]


@pytest.mark.parametrize("slot_count", [1, 3, 8])
@pytest.mark.parametrize("job_class", [job_classes.AUDIT, job_classes.IMPORT], ids=lambda item: item.name)
def test_class_gets_its_weight_of_the_time_while_retrains_could_fill_every_slot(job_class, slot_count):
    driver = ControlDriver(shard_count=24, trainer_count=slot_count, training_seconds=1)
    slot_seconds, step_count = Counter(), round(8 / job_class.weight / slot_count) + 60
    for step_index in range(step_count):
        if len(get_flow(driver, job_classes.RETRAIN).waiting) <= slot_count:
            driver.erase(*range(20))
        for shard in driver.machine.shards.promoted[20:]:
            if job_class is job_classes.AUDIT:
                driver.run_iteration(protocol.RequestAudit(shard.record.index))
            else:
                driver.machine.transitions.record_lost_model(shard)
        finish_old_jobs(driver, 1)
        if step_index >= 20:
            slot_seconds.update(item for item in JOB_CLASSES for _ in get_flow(driver, item).running)
        driver.advance_time(1)
    assert slot_seconds[job_class] / (step_count - 20) / slot_count == pytest.approx(job_class.weight, rel=0.25)


def test_periodic_audit_and_checkpoint_restore_finish_in_a_wave_that_never_ends():
    driver = ControlDriver(shard_count=6, training_seconds=5)
    audited_shard, restored_shard = driver.machine.shards.promoted[4:]
    audited_shard.record.audited_at -= driver.config.training.audit_interval_seconds
    restored_shard.lacks_checkpoints = True
    driver.erase(*[0, 1, 2, 3] * 20)
    driver.machine.transitions.changed_shards.update(dict.fromkeys([audited_shard, restored_shard]))
    for _ in range(70):
        driver.erase(*[0, 1, 2, 3] * 20)
        finish_old_jobs(driver, 5)
        driver.advance_time(5)
    assert audited_shard.audit_outcome is not None
    assert not restored_shard.lacks_checkpoints


def test_checkpoint_restore_finishes_while_ingest_could_fill_the_only_slot():
    driver = ControlDriver(shard_count=4, trainer_count=1, training_seconds=5)
    shard = driver.machine.shards[3]
    driver.ingest_batch(range(3))
    shard.lacks_checkpoints = True
    driver.machine.transitions.changed_shards[shard] = None
    for _ in range(70):
        driver.ingest_batch(range(3))
        driver.advance_time(5)
        finish_old_jobs(driver, 5)
    assert not shard.lacks_checkpoints


def test_idle_iterations_examine_no_shard_and_an_erasure_only_its_own(monkeypatch):
    driver, examined_indexes = ControlDriver(shard_count=256, trainer_count=64), set()
    compute_start_time = JobClass.compute_start_time

    def record_examination(job_class, shard, conditions):
        examined_indexes.add(shard.record.index)
        return compute_start_time(job_class, shard, conditions)

    monkeypatch.setattr(JobClass, "compute_start_time", record_examination)
    for _ in range(10):
        driver.advance_time(1)
    assert examined_indexes == set()
    erasure_id = driver.erase(200)
    for _ in range(3):
        driver.finish_jobs()
    assert (driver.get_state(erasure_id), examined_indexes) == ("retrained", {200})


@pytest.mark.parametrize("seed", range(10))
def test_no_event_leaves_a_shard_without_a_queue_entry_or_a_timer(seed):
    generator = random.Random(seed)
    driver = create_driver(trainer_count=generator.choice([1, 2, 6]), training_seconds=2)
    events = [
        lambda: erase_user(driver, generator.randrange(8), generator.randrange(SHARD_COUNT)),
        lambda: driver.erase(*list(range(8)) * 3),
        lambda: ingest_into_all_ensembles(driver),
        lambda: driver.ingest_batch([generator.randrange(8)], is_bulk=generator.random() < 0.3),
        lambda: driver.run_iteration(protocol.RequestAudit(generator.randrange(8))),
        lambda: driver.run_iteration(*(protocol.FailJob(job.attempt_id, "failed") for job in driver.list_jobs()[:1])),
        lambda: create_ensemble(driver, "third") if generator.random() < 0.2 else None,
        lambda: driver.replace_leader() if generator.random() < 0.2 else None,
        *[lambda: finish_old_jobs(driver, 1)] * 8,
    ]
    for _ in range(150):
        generator.choice(events)()
        driver.advance_time(generator.choice([TICK_SECONDS, 1, 8]))
        dispatcher = driver.machine.dispatcher
        for shard in driver.machine.shards:
            if shard.attempt is not None or shard in driver.machine.transitions.changed_shards:
                continue
            for job_class in JOB_CLASSES:
                start_time = job_class.compute_start_time(shard, dispatcher.conditions)
                is_queued = shard in get_flow(driver, job_class).backlog
                has_own_timer = (shard.record.index, job_class.name) in dispatcher.timers.expiry_times
                assert start_time == math.inf or is_queued or has_own_timer, (job_class.name, shard.record.index)
