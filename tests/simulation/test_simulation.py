"""The promises hold for thousands of seeds, and the simulation detects each planted bug."""

import gc
import inspect
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from expunge.control import shards
from expunge.control.nodes.trainers import TrainerPool
from expunge.control.scheduling.job_intervals import JobIntervals
from expunge.control.scheduling.pipelines import JobPipelines
from tests.simulation.checker import ViolationError
from tests.simulation.cluster import FIRST_GRANTOR_SEED, LONG_LEASE_SEEDS, PROCESS_RESTART_SEEDS, WORKER_PREDICTOR_SEEDS
from tests.simulation.ensembles import FIRST_ENSEMBLE_SEED
from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.run import measure_seed
from tests.simulation.scenario import run_seed

SEED_COUNT = 2000
SEEDS_PER_TEST = 200
ENSEMBLE_SEED_COUNT = 30
GRANTOR_SEED_COUNT = 100
RESUMPTION_SEED_COUNT = 100
MOVE_SEED_COUNT = 60
MAX_DETECTION_SEEDS = 2000
EXPECTED_PATHS = {
    "acknowledged",
    "adopted job",
    "answer with a token",
    "answer without a token",
    "deadline fence",
    "dropped after an audit",
    "early fence",
    "lease limited by a countdown",
    "lost ledger disk",
    "purged",
    "quorum change",
    "required answer",
    "required answer beside an unreadable model",
    "required answer in a long stall",
    "restore",
    "restore with an uncommitted entry",
    "recovery from the archive",
    "retrained",
    "rollback",
    "speculative attempt",
    "stale predictor",
    "takeover",
    "tick without heartbeats",
    "unloadable version",
    "upgrade",
    "vanished worker",
    "version read from the metadata store",
    "worker job",
}


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
def test_promises_hold_under_faults(first_seed):
    counters = Counter()
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        counters += run_seed(seed).checker.counters
    assert counters.keys() >= EXPECTED_PATHS


def test_promises_hold_while_grantors_restart_and_the_quorum_changes():
    counters = Counter()
    for seed in range(FIRST_GRANTOR_SEED, FIRST_GRANTOR_SEED + GRANTOR_SEED_COUNT):
        counters += run_seed(seed).checker.counters
    assert counters.keys() >= {"quorum change", "takeover", "upgrade"}


def test_promises_hold_while_interrupted_retrains_resume(monkeypatch):
    """Few simulated jobs are slow enough for that, so every retrain counts as slow."""
    monkeypatch.setattr(shards, "MAX_SHORT_JOB_SECONDS", 0)
    counters = Counter()
    for seed in range(RESUMPTION_SEED_COUNT):
        counters += run_seed(seed).checker.counters
    assert counters.keys() >= {"resumed retrain", "adopted job"}


def test_promises_hold_while_queued_jobs_move(monkeypatch):
    """Simulated waves are too small for that, so every train job is queued on one trainer that counts as very slow."""

    def release_slot(pipelines, pipeline, waiting_count):
        pipelines._trainers.release_slot_early(next(reversed(pipeline.shards)))

    move_job, moved_jobs = shards.ShardTransitions.move_job, []
    monkeypatch.setattr(shards.ShardTransitions, "move_job", lambda *items: moved_jobs.append(0) or move_job(*items))
    monkeypatch.setattr(JobPipelines, "should_pipeline_job", lambda _, shard, job, count: job.kind == "train")
    monkeypatch.setattr(JobPipelines, "_release_slot", release_slot)
    monkeypatch.setattr(TrainerPool, "get_preferred_node", lambda *_: "trainer-0")
    monkeypatch.setattr(JobIntervals, "get_node_seconds", lambda _, name: 100 if name == "trainer-0" else 0.01)
    counters = sum((run_seed(seed).checker.counters for seed in range(MOVE_SEED_COUNT)), Counter())
    assert counters.keys() >= {"adopted job", "purged"}
    assert len(moved_jobs) >= MOVE_SEED_COUNT


def test_promises_hold_with_a_long_lease():
    counters = Counter()
    for seed in LONG_LEASE_SEEDS[:40]:
        counters += run_seed(seed).checker.counters
    assert counters.keys() >= {"answer under a long lease", "quorum change", "takeover"}


def test_promises_hold_while_most_predictors_are_workers():
    counters = sum((run_seed(seed).checker.counters for seed in WORKER_PREDICTOR_SEEDS[:40]), Counter())
    assert counters.keys() >= {"required answer", "takeover", "unloadable version"}


def test_promises_hold_while_grantors_resume_from_their_supervisors_memory():
    counters = sum((run_seed(seed).checker.counters for seed in PROCESS_RESTART_SEEDS[:GRANTOR_SEED_COUNT]), Counter())
    assert counters.keys() >= {"grantor resumed from memory", "answer under a long lease", "quorum change", "takeover"}


def test_promises_hold_while_ensembles_are_created_promoted_and_deleted():
    counters = Counter()
    for seed in range(FIRST_ENSEMBLE_SEED, FIRST_ENSEMBLE_SEED + ENSEMBLE_SEED_COUNT):
        counters += run_seed(seed).checker.counters
    changes, operations = ("creation", "promotion", "deletion"), ("an erasure", "an ingest")
    assert counters.keys() >= {f"{change} during {operation}" for change in changes for operation in operations}


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_planted_bug_is_detected_and_its_seed_replays(name):
    first_seed = PLANTED_BUGS[name].first_seed
    with PLANTED_BUGS[name].plant_bug():
        with pytest.raises(ViolationError) as detection:
            for seed in range(first_seed, first_seed + MAX_DETECTION_SEEDS):
                run_seed(seed)
        with pytest.raises(ViolationError) as replay:
            run_seed(seed)
    assert detection.value.property_name in PLANTED_BUGS[name].expected_properties.split()
    assert f"--first-seed {seed}" in detection.value.__notes__[0]
    assert (replay.value.args, replay.value.__notes__) == (detection.value.args, detection.value.__notes__)


@pytest.mark.parametrize(
    ("name", "property_name"),
    [
        ("erasure_answered_before_commit", "P1"),
        ("restore_stops_at_watermark", "I9"),
        ("no_lease_check", "P2"),
        ("tombstones_selected_by_another_layout", "P2"),
        ("grantor_initializes_from_deposed_leader", "P6"),
    ],
)
def test_planted_bug_is_also_detected_by_its_own_check(name, property_name):
    """The first seed that detects one of these may report a consequence of it."""
    seeds = range(PLANTED_BUGS[name].first_seed, PLANTED_BUGS[name].first_seed + MAX_DETECTION_SEEDS)
    assert any(measure_seed(name, seed)[0] == property_name for seed in seeds)


def test_run_leaves_no_suspended_task_to_the_garbage_collector():
    cluster = run_seed(0)
    frames = [item.cr_frame for item in gc.get_objects() if inspect.iscoroutine(item) and item.cr_frame]
    assert not [frame for frame in frames if getattr(frame.f_locals.get("self"), "world", None) is cluster.world]


def test_seeds_replay_in_a_process_with_another_hash_seed():
    program = (
        "from tests.simulation.scenario import run_seed; print([run_seed(n).world.event_count for n in range(10)])"
    )
    output = subprocess.check_output(
        [sys.executable, "-c", program], cwd=Path(__file__).parents[2], env=os.environ | {"PYTHONHASHSEED": "1"}
    )
    assert output.decode().strip() == str([run_seed(seed).world.event_count for seed in range(10)])
