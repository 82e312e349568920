"""P4: a wave of slow retrains keeps a voter through its deadline, under faults and beside another ensemble."""

import math

import pytest

from expunge import protocol
from expunge.catalog import SlotResources
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.control.nodes.trainers import TRAINER_TIMEOUT_SECONDS
from expunge.control.scheduling.adoption import ADOPTION_SECONDS
from tests.control.test_ensembles import ALL_LOCAL_INDEXES, create_batch, create_ensemble, finish_jobs
from tests.support.control import TICK_SECONDS, ControlDriver, create_reference

# With the default deadline, A7 allows 420 s, and the deadline fences an erasure after 840 s.
RETRAIN_SECONDS = 400
STEP_SECONDS = 2
GPU_MODEL = ModelConfig("package:Model", device="cuda")


class SlowTrainers:
    """Run the jobs of `driver`. Checkpoints serve only a job with the same records, as if every change hit slice 0."""

    def __init__(self, driver, checkpoint_seconds=20):
        self.driver, self.checkpoint_seconds, self.start_time = driver, checkpoint_seconds, driver.now
        # By shard and records, the committed seconds of training. By attempt id, the seconds so far.
        self.committed_seconds, self.trained_seconds = {}, {}
        self.restart_count = 0

    def run_until(self, seconds):
        while self.driver.now < self.start_time + seconds:
            trainers = self.driver.machine.trainers.trainers
            jobs = [job for key in self.driver.trainer_ids if key in trainers for job in trainers[key].list_jobs()]
            self.driver.now += STEP_SECONDS
            self.driver.run_iteration(*filter(None, map(self._advance_job, jobs)))
            assert self.driver.machine.versions.voter_count, f"no voter at {self.driver.now - self.start_time:.0f} s"

    def _advance_job(self, job):
        snapshot = job.snapshot
        key = (snapshot.shard_index, snapshot.erasure_sequence, snapshot.batch_number)
        seconds = self.trained_seconds.get(job.attempt_id, self.committed_seconds.get(key, 0)) + STEP_SECONDS
        self.trained_seconds[job.attempt_id] = seconds
        if job.kind == "rewrite" or seconds >= RETRAIN_SECONDS:
            return self.driver.create_result(job)
        if seconds < self.committed_seconds.get(key, 0) + self.checkpoint_seconds:
            return None
        self.committed_seconds[key] = seconds
        manifest = create_reference(f"shard-{snapshot.shard_index}/{job.attempt_id}-manifest-{seconds}")
        return protocol.CommitCheckpoints(job.attempt_id, manifest)

    def send_lists(self, *times):
        for seconds in times:
            self.run_until(seconds)
            self.driver.erase(*list(range(len(self.driver.machine.shards.promoted))) * 3)

    def replace_leader(self):
        """The new leader runs an iteration before the first offer."""
        driver = self.driver
        jobs = {key: driver.machine.trainers.trainers[key].list_jobs() for key in driver.trainer_ids}
        driver.trainer_ids = []
        driver.replace_leader()
        driver.advance_time(TICK_SECONDS)
        for key, trainer_jobs in jobs.items():
            driver.run_iteration(protocol.PollJobs(key, "node-0", [], tuple(map(protocol.OfferedJob, trainer_jobs))))
            driver.trainer_ids.append(key)

    def restart_trainer(self, down_seconds, replaces_leader=False):
        self.driver.trainer_ids.pop(0)
        if replaces_leader:
            self.replace_leader()
        self.run_until(self.driver.now - self.start_time + down_seconds)
        self.restart_count += 1
        self.driver.trainer_ids.append(f"restarted-{self.restart_count}")


def list_train_jobs(driver):
    return [job for job in driver.list_jobs() if job.kind == "train"]


def start_wave(checkpoint_seconds=20):
    """The second list restarts the jobs at 380 s, and the third is too late for that. Three shards are dropped."""
    driver = ControlDriver(shard_count=12, trainer_count=3, training_seconds=RETRAIN_SECONDS)
    trainers = SlowTrainers(driver, checkpoint_seconds)
    for shard_index in range(3):
        driver.erase(shard_index)
    trainers.send_lists(0, 380, 440)
    trainers.run_until(600)
    assert [job.snapshot.shard_index for job in list_train_jobs(driver)] == driver.list_dropped_shards() == [0, 1, 2]
    return driver, trainers


@pytest.mark.parametrize("checkpoint_seconds", [20, math.inf])
def test_failovers_keep_the_jobs_of_dropped_shards(checkpoint_seconds):
    driver, trainers = start_wave(checkpoint_seconds)
    jobs = list_train_jobs(driver)
    for seconds in (620, 640):
        trainers.replace_leader()
        trainers.run_until(seconds)
        assert list_train_jobs(driver) == jobs
    trainers.run_until(1400)


@pytest.mark.parametrize("replaces_leader", [False, True])
@pytest.mark.parametrize("down_seconds", [0, 10])
def test_rolling_restart_resumes_each_job_under_live_ingest(down_seconds, replaces_leader):
    """After 0 s, the new trainer polls before the old one has timed out."""
    driver, trainers = start_wave()
    for seconds in (630, 660, 690):
        driver.ingest_batch(range(12))
        trainers.restart_trainer(down_seconds, replaces_leader)
        trainers.run_until(seconds)
    assert {job.snapshot.shard_index for job in list_train_jobs(driver)} == {0, 1, 2}
    trainers.run_until(1400)


def test_job_resumes_after_an_unavailable_store():
    driver, trainers = start_wave()
    driver.run_iteration(*(protocol.FailJob(job.attempt_id, "unavailable", True) for job in list_train_jobs(driver)))
    trainers.run_until(1400)


def test_resumed_model_enforces_only_the_erasures_and_has_only_the_batches_of_its_snapshot():
    driver, trainers = start_wave()
    (snapshot, *_), shard = (job.snapshot for job in list_train_jobs(driver)), driver.machine.shards[0]
    driver.ingest_batch([0])
    trainers.restart_trainer(10)
    trainers.run_until(830)
    assert shard.record.model.erasure_sequence == snapshot.erasure_sequence < driver.machine.header.ledger_head.sequence
    assert shard.record.model.batch_number == snapshot.batch_number == shard.get_untrained_batch_number() - 1
    assert [driver.get_state(item.record.status.id) for item in shard.untrained] == ["queued"]


def interrupt_only_job(checkpoint_seconds, seconds):
    driver = ControlDriver(trainer_count=1, training_seconds=RETRAIN_SECONDS)
    trainers = SlowTrainers(driver, checkpoint_seconds)
    driver.erase(0)
    trainers.run_until(100)
    driver.trainer_ids = []
    trainers.run_until(seconds)
    return driver


def test_deadline_enforces_a_later_erasure_although_the_interrupted_job_lacks_it():
    driver = interrupt_only_job(20, RETRAIN_SECONDS + 10)
    shard = driver.machine.shards[0]
    driver.erase(0)
    assert shard.record.required_sequence == 1
    driver.advance_time(840)
    driver.trainer_ids = ["restarted"]
    driver.advance_time(TICK_SECONDS)
    assert shard.record.required_sequence == shard.attempt.job.snapshot.erasure_sequence == 2


@pytest.mark.parametrize(("checkpoint_seconds", "seconds"), [(20, 110), (math.inf, RETRAIN_SECONDS + 10)])
def test_job_in_its_restart_window_or_without_checkpoints_delays_no_fence(checkpoint_seconds, seconds):
    driver = interrupt_only_job(checkpoint_seconds, seconds)
    driver.erase(0)
    assert driver.machine.shards[0].record.required_sequence == 2


def test_job_without_checkpoints_delays_no_fence_once_no_trainer_has_offered_it():
    driver, _ = start_wave(checkpoint_seconds=math.inf)
    driver.trainer_ids = []
    driver.replace_leader()
    driver.advance_time(ADOPTION_SECONDS + TICK_SECONDS)
    assert driver.machine.shards[0].record.required_sequence == driver.machine.header.ledger_head.sequence


def test_retry_of_a_failed_job_applies_the_later_erasures():
    """One of them may remove the record on which the model raises."""
    driver, trainers = start_wave()
    driver.run_iteration(*(protocol.FailJob(job.attempt_id, "failure") for job in list_train_jobs(driver)))
    trainers.run_until(610)
    assert driver.machine.shards[0].record.required_sequence == driver.machine.header.ledger_head.sequence


def create_gpu_cluster(gpu_count, second_model=GPU_MODEL):
    """Has 16 slots, and two built ensembles."""
    resources = {f"trainer-{index}": SlotResources("cuda") for index in range(gpu_count)}
    driver = ControlDriver(6, 16, RETRAIN_SECONDS, model=GPU_MODEL, resources=resources)
    create_ensemble(driver, specification=TrainingSpecification(EnsembleConfig(shard_count=6, seed=1), second_model))
    while not driver.machine.shards.catalog.get_ensemble("second").is_ready:
        finish_jobs(driver)
    return driver


@pytest.mark.parametrize("gpu_count", [1, 2, 3])
@pytest.mark.parametrize("second_model", [GPU_MODEL, ModelConfig()], ids=["gpu", "cpu"])
def test_second_ensemble_leaves_the_promoted_one_a_suitable_slot(gpu_count, second_model):
    driver = create_gpu_cluster(gpu_count, second_model)
    trainers = SlowTrainers(driver)
    trainers.send_lists(0, 380)
    trainers.run_until(6000)
    assert not driver.machine.erasures.untrained_shards
    assert any(shard.record.trained_sequence for shard in driver.machine.shards.by_ensemble[1])


def start_second_ensemble_jobs(driver):
    attempt = driver.run_iteration(protocol.OpenIngest())[0]
    driver.run_iteration(protocol.CommitBatch(attempt.attempt_id, create_batch(1), {1: ALL_LOCAL_INDEXES}, False))
    driver.advance_time(5)
    assert [job.ensemble.id for job in list_train_jobs(driver)] == [1, 1]


def test_retrains_preempt_the_jobs_of_another_ensemble_in_the_suitable_slots():
    driver = create_gpu_cluster(2)
    start_second_ensemble_jobs(driver)
    driver.erase(*list(range(6)) * 3)
    assert [job.ensemble.id for job in list_train_jobs(driver)] == [0, 0]


def test_retrain_runs_beside_reserved_jobs_that_hold_every_remaining_slot():
    driver = ControlDriver(32, 16, RETRAIN_SECONDS)
    create_ensemble(driver)
    while not driver.machine.shards.catalog.get_ensemble("second").is_ready:
        finish_jobs(driver)
    trainers = SlowTrainers(driver)
    trainers.send_lists(0, 100)
    trainers.run_until(110)
    driver.trainer_ids = [item.attempt.trainer_id for item in driver.machine.shards.by_ensemble[1] if item.attempt]
    assert len(driver.trainer_ids) == 2
    trainers.run_until(130 + TRAINER_TIMEOUT_SECONDS)
    assert [job.ensemble.id for job in list_train_jobs(driver)] == [0, 0]
