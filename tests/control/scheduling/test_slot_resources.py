"""The train and audit jobs of an ensemble run only in the slots that have its device and threads."""

import pytest

from expunge import protocol
from expunge.catalog import SlotResources
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.control.nodes.trainers import TRAINER_TIMEOUT_SECONDS, SlotKind
from tests.control.test_ensembles import create_ensemble, finish_jobs
from tests.support.control import TICK_SECONDS, ControlDriver

GPU_MODEL = ModelConfig("package:Model", device="cuda")
GPU_SLOTS = {"trainer-2": SlotResources("cuda"), "trainer-5": SlotResources("cuda", 8)}


def list_busy_trainers(driver):
    return {key for key, trainer in driver.machine.trainers.trainers.items() if SlotKind.TRAINING in trainer.slots}


@pytest.mark.parametrize(
    ("model", "expected_ids"),
    [(GPU_MODEL, set(GPU_SLOTS)), (ModelConfig("package:Model", thread_count=4), {"trainer-5"})],
)
def test_wave_keeps_the_suitable_slots_busy_and_uses_no_other(model, expected_ids):
    driver = ControlDriver(trainer_count=6, node_count=3, model=model, resources=GPU_SLOTS)
    erasure_id = driver.erase(*range(8))
    driver.advance_time(1)
    for _ in range(8 // len(expected_ids)):
        assert list_busy_trainers(driver) == expected_ids
        driver.finish_jobs()
    driver.advance_time(1)
    assert driver.get_state(erasure_id) == "retrained"


def test_model_without_requirements_uses_every_slot():
    driver = ControlDriver(trainer_count=6, resources=GPU_SLOTS)
    driver.erase(*range(8))
    driver.advance_time(1)
    assert len(list_busy_trainers(driver)) == 6


def test_late_job_is_not_repeated_in_an_unsuitable_slot():
    resources = {"trainer-2": SlotResources("cuda")}
    driver = ControlDriver(trainer_count=6, node_count=3, training_seconds=0.05, model=GPU_MODEL, resources=resources)
    driver.erase(3)
    driver.advance_time(0.6)
    assert list_busy_trainers(driver) == {"trainer-2"}


def test_audit_waits_for_the_suitable_slot_of_a_node():
    driver = ControlDriver(trainer_count=6, model=GPU_MODEL, resources=GPU_SLOTS)
    driver.trainer_ids.append("worker")
    driver.node_names["worker"], driver.resources = "worker:a", GPU_SLOTS | {"worker": SlotResources("cuda")}
    driver.run_iteration(*map(protocol.RequestAudit, range(4)))
    driver.advance_time(TICK_SECONDS)
    assert list_busy_trainers(driver) == set(GPU_SLOTS)


def test_jobs_go_to_any_slot_to_fail_there_once_no_slot_is_suitable():
    driver = ControlDriver(trainer_count=6, model=GPU_MODEL, resources=GPU_SLOTS)
    driver.erase(*range(8))
    driver.trainer_ids = [key for key in driver.trainer_ids if key not in GPU_SLOTS]
    driver.advance_time(TRAINER_TIMEOUT_SECONDS + 1)
    driver.advance_time(2)
    assert list_busy_trainers(driver) == set(driver.trainer_ids)


def test_build_gets_a_gpu_although_the_erasures_of_the_promoted_ensemble_never_stop():
    driver = ControlDriver(trainer_count=6, training_seconds=0.5, model=GPU_MODEL, resources=GPU_SLOTS)
    create_ensemble(driver, specification=TrainingSpecification(EnsembleConfig(shard_count=4), GPU_MODEL))
    while driver.machine.shards.pending_copy_counts[1]:
        finish_jobs(driver, ensemble_ids=())
    deadline = driver.now + 60
    while not driver.machine.shards.catalog.get_ensemble("second").is_ready:
        assert driver.now < deadline
        if len(driver.machine.erasures.untrained_shards) < 8:
            driver.erase(*range(8))
        assert list_busy_trainers(driver) <= set(GPU_SLOTS)
        for shard in list(driver.machine.trainers.open_shards.values()):
            if (attempt := shard.attempt) and attempt.result is None and driver.now >= attempt.start_time + 0.5:
                driver.run_iteration(driver.create_result(attempt.job))
        driver.advance_time(0.25)


def test_slot_that_differs_from_the_pin_gets_no_job_until_it_withdraws_its_refusal():
    driver = ControlDriver(trainer_count=3)
    driver.resources = {"trainer-1": SlotResources(refused_ensemble_ids=frozenset({0}))}
    driver.erase(*range(8))
    driver.advance_time(1)
    assert list_busy_trainers(driver) == {"trainer-0", "trainer-2"}
    driver.resources = {}
    driver.advance_time(TICK_SECONDS)
    assert list_busy_trainers(driver) == set(driver.trainer_ids)
