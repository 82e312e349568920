"""In a wave of short jobs, all trainers end at about the same time, and few jobs are computed twice."""

import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.control.nodes.trainers import UNRESPONSIVE_SECONDS
from expunge.control.scheduling import dispatcher
from expunge.control.scheduling.job_classes import INGEST, RETRAIN
from expunge.errors import AttemptClosedError
from tests.support.control import ControlDriver

SHARD_COUNT, TRAINER_COUNT = 384, 32
STEP_SECONDS = 0.05
# A job takes this many steps, which is far more than the training that the shards have recorded.
JOB_STEP_COUNT = 4


def create_driver():
    return ControlDriver(SHARD_COUNT, TRAINER_COUNT, 0.02, node_count=8, record_count=10**5)


def list_train_jobs(driver, trainer_id):
    return [job for job in driver.machine.trainers.trainers[trainer_id].list_jobs() if job.kind == "train"]


def run_wave(driver, slowdowns):
    """Compute each trainer's first job. Return the steps of the wave, and the attempts that were computed at all.

    `slowdowns` has the factor of each slow trainer's id or node name.
    """
    step_count, computed_steps = 0, {}
    while driver.machine.erasures.untrained_shards:
        step_count += 1
        finished_jobs = {}
        for trainer_id, node_name in driver.node_names.items():
            for job in list_train_jobs(driver, trainer_id)[:1]:
                count = computed_steps[job.attempt_id] = computed_steps.get(job.attempt_id, 0) + 1
                if count >= JOB_STEP_COUNT * slowdowns.get(trainer_id, slowdowns.get(node_name, 1)):
                    finished_jobs[job.snapshot.shard_index] = job
        driver.now += STEP_SECONDS
        driver.run_iteration(*map(driver.create_result, finished_jobs.values()))
    return step_count, len(computed_steps)


@pytest.mark.parametrize(
    ("slowdowns", "capacity"),
    [({}, 32), ({"node-1": 2, "node-2": 2}, 28), ({"trainer-0": 2, "trainer-9": 2, "trainer-18": 2}, 30.5)],
)
def test_wave_ends_within_about_one_job_of_a_perfect_balance(slowdowns, capacity):
    driver = create_driver()
    driver.erase(*range(SHARD_COUNT))
    step_count, attempt_count = run_wave(driver, slowdowns)
    assert step_count <= (SHARD_COUNT / capacity + 1.5) * JOB_STEP_COUNT
    assert attempt_count <= 1.02 * SHARD_COUNT
    assert not driver.machine.trainers.slow_node_names


def stall_first_trainer(driver):
    """Finish only the jobs of the other trainers, until one of the first's has moved. Return its original jobs."""
    jobs = list_train_jobs(driver, "trainer-0")
    for _ in range(round(UNRESPONSIVE_SECONDS / STEP_SECONDS)):
        others = [job for job in driver.list_jobs() if job.kind == "train" and job not in jobs]
        driver.now += STEP_SECONDS
        driver.run_iteration(*map(driver.create_result, others))
        if len(list_train_jobs(driver, "trainer-0")) < len(jobs):
            break
    return jobs


def test_moved_job_keeps_its_snapshot_and_its_first_attempt_is_closed_for_good():
    driver = create_driver()
    driver.erase(*range(SHARD_COUNT))
    jobs = stall_first_trainer(driver)
    kept_jobs = list_train_jobs(driver, "trainer-0")
    assert kept_jobs[0] == jobs[0], "a job that may have started does not move"
    job = next(job for job in jobs if job not in kept_jobs)
    shard, trainers = driver.machine.shards[job.snapshot.shard_index], driver.machine.trainers
    assert (shard.attempt.job.snapshot, shard.speculative_attempt) == (job.snapshot, None)
    assert driver.node_names[shard.attempt.trainer_id] in ("node-0", *trainers.list_segment_nodes(shard))
    assert job.attempt_id not in trainers.list_open_attempt_ids()
    with pytest.raises(AttemptClosedError):
        driver.run_iteration(driver.create_result(job))
    moved_job = shard.attempt.job
    driver.trainer_ids = []
    driver.replace_leader()
    for trainer_id, offered_job in (("trainer-0", job), ("trainer-1", moved_job)):
        driver.run_iteration(protocol.PollJobs(trainer_id, "node-0", [], (protocol.OfferedJob(offered_job),)))
        open_ids = driver.machine.trainers.list_open_attempt_ids()
        assert (offered_job.attempt_id in open_ids) == (offered_job is moved_job)


def test_adopted_jobs_are_balanced_too():
    driver = create_driver()
    driver.erase(*range(SHARD_COUNT))
    polls = [
        protocol.PollJobs(key, name, [], tuple(map(protocol.OfferedJob, list_train_jobs(driver, key))))
        for key, name in driver.node_names.items()
    ]
    trainer_ids, driver.trainer_ids = driver.trainer_ids, []
    driver.replace_leader()
    driver.run_iteration(*polls)
    driver.trainer_ids = trainer_ids
    assert all(shard.attempt.is_adopted for shard in driver.machine.trainers.open_shards.values())
    step_count, attempt_count = run_wave(driver, {"node-1": 2, "node-2": 2})
    assert step_count <= (SHARD_COUNT / 28 + 1.5) * JOB_STEP_COUNT
    assert attempt_count <= 1.02 * SHARD_COUNT


def test_first_jobs_of_a_large_wave_do_not_wait_until_all_its_shards_are_queued(monkeypatch):
    driver = create_driver()
    monkeypatch.setattr(dispatcher, "MAX_EXAMINED_SHARDS", TRAINER_COUNT)
    driver.advance_time(STEP_SECONDS)
    commit_iteration, counts = driver._commit_iteration, []

    def count_shards(**arguments):
        commit_iteration(**arguments)
        scheduling, started_count = driver.machine.dispatcher, len(driver.machine.trainers.open_shards)
        assert started_count + scheduling.conditions.waiting_retrain_count == SHARD_COUNT
        counts.append((started_count >= TRAINER_COUNT, started_count + len(scheduling.get_backlog(RETRAIN))))

    driver._commit_iteration = count_shards
    driver.erase(*range(SHARD_COUNT))
    assert counts == [(True, 2 * TRAINER_COUNT), (True, SHARD_COUNT)]


def test_jobs_that_train_few_slices_leave_their_checkpoints_less_often():
    def count_remote_moves(trained_slice_count):
        driver, moves = create_driver(), []
        create_result, move_job = driver.create_result, driver.machine.transitions.move_job

        def record_move(shard, job, trainer, now):
            moves.append(trainer.node_name != shard.last_node_name)
            return move_job(shard, job, trainer, now)

        driver.machine.transitions.move_job = record_move
        driver.create_result = lambda job: replace(
            create_result(job), slice_count=36, trained_slice_count=trained_slice_count
        )
        driver.erase(*range(SHARD_COUNT))
        run_wave(driver, {"node-1": 2, "node-2": 2})
        return sum(moves)

    assert 0 < count_remote_moves(1) < count_remote_moves(36)


def test_retrained_shard_gets_no_ingest_job_in_the_wave_before_its_interval_has_passed():
    driver = create_driver()
    driver.erase(*range(SHARD_COUNT))
    driver.finish_jobs()
    driver.advance_time(STEP_SECONDS)
    shards = [shard for shard in driver.machine.shards if not shard.untrained]
    driver.ingest_batch([shard.record.index for shard in shards])
    conditions = driver.machine.dispatcher.conditions
    backlog, interval_seconds = (
        driver.machine.dispatcher.get_backlog(INGEST),
        conditions.promoted_schedule.interval_seconds,
    )
    ready_counts = []
    for seconds in (interval_seconds - 4 * STEP_SECONDS, 4 * STEP_SECONDS):
        driver.advance_time(seconds)
        ready_counts.append(sum(shard in backlog or shard.attempt is not None for shard in shards))
    assert conditions.is_wave_running
    assert ready_counts == [0, TRAINER_COUNT]
