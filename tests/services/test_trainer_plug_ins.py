"""A trainer and the real processes of its plug-ins, against a scripted leader."""

import asyncio
import contextlib
import functools
import gc
import os
import signal
import sys
import threading
from pathlib import Path

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from expunge.catalog import EnsembleDefinition
from expunge.config import ModelConfig
from expunge.errors import InvalidInputError
from expunge.models.fingerprints import compute_file_digests, compute_fingerprint
from expunge.models.logistic import LogisticModel
from expunge.protocol import MAX_ENDING_JOBS, FailJob, FinishShardJob
from expunge.services.trainer import plug_in_runner, server
from expunge.training.jobs import run_job
from faults.memory_search import read_shared_buffers
from tests.services.test_trainer import RECORDS, run_trainer
from tests.support.in_memory_shard import ONE_SHARD, InMemoryShard, compute_expected_digest, create_record
from tests.support.model_plugins import ByteModel
from tests.support.plug_in_faults import HOSTILE_MODEL_NAME, is_running, open_fault_directory
from tests.support.waiting import WAIT_SECONDS, wait_until_async

wait_until = functools.partial(wait_until_async, timeout_seconds=WAIT_SECONDS)

HOSTILE = replace(ONE_SHARD, model=ModelConfig(HOSTILE_MODEL_NAME))
PLUG_IN = replace(ONE_SHARD, model=ModelConfig("tests.support.model_plugins:ByteModel"))
START_STEPS = ("import", "constructor", "warm_up")
JOB_STEPS = ("slice", "export")


@pytest.fixture
def faults(tmp_path, monkeypatch):
    with open_fault_directory(tmp_path, monkeypatch) as directory:
        yield directory


def create_job(cluster, ensemble_id, specification, kind="train", **fields):
    ensemble = cluster.ensembles.setdefault(ensemble_id, EnsembleDefinition(ensemble_id, "next", specification))
    return replace(cluster.shard.create_job(kind), ensemble=ensemble, **fields)


async def check_other_ensembles_train(cluster, *kept_jobs, is_pipelined=False):
    for ensemble_id, specification in ((0, ONE_SHARD), (2, PLUG_IN)):
        await cluster.assign_jobs(
            *kept_jobs, create_job(cluster, ensemble_id, specification, is_pipelined=is_pipelined)
        )
        assert (await cluster.reports.get()).model.weights_digest == compute_expected_digest(RECORDS, specification)


@pytest.mark.parametrize("action", ["hang", "hold_gil"])
@pytest.mark.parametrize("step", START_STEPS)
async def test_other_ensembles_train_while_a_start_hangs_and_that_start_outlasts_its_cancelled_jobs(
    faults, step, action
):
    faults.start_fault(step, action)
    async with run_trainer() as cluster:
        for _ in range(1 + MAX_ENDING_JOBS):
            await cluster.assign_jobs(create_job(cluster, 1, HOSTILE))
            await wait_until(lambda: faults.list_pids("hang"))
        await check_other_ensembles_train(cluster)
        faults.end_fault()
        await cluster.assign_jobs(create_job(cluster, 1, HOSTILE))
        assert isinstance(await cluster.reports.get(), FinishShardJob)
        assert len(faults.list_pids("import")) == 1


@pytest.mark.parametrize(("action", "is_pipelined"), [("hang", False), ("hold_gil", False), ("hold_gil", True)])
@pytest.mark.parametrize("step", JOB_STEPS)
async def test_other_ensembles_train_beside_a_hung_job_and_its_cancellation_kills_it(
    faults, step, action, is_pipelined
):
    faults.start_fault(step, action)
    async with run_trainer() as cluster:
        await cluster.assign_jobs(job := create_job(cluster, 1, HOSTILE, is_pipelined=is_pipelined))
        await wait_until(lambda: faults.list_pids("hang"))
        await check_other_ensembles_train(cluster, job, is_pipelined=is_pipelined)
        await cluster.assign_jobs(job, rewrite := create_job(cluster, 1, HOSTILE, "rewrite"))
        assert (await cluster.reports.get()).attempt_id == rewrite.attempt_id
        pids = [faults.list_pids("import")[0], faults.list_pids("hang")[0]]
        assert all(map(is_running, pids))

        await cluster.assign_jobs(job := create_job(cluster, 1, HOSTILE))
        await wait_until(lambda: not any(map(is_running, pids)))
        faults.end_fault()
        report = await cluster.reports.get()
        assert (report.attempt_id, report.model.weights_digest) == (
            job.attempt_id,
            compute_expected_digest(RECORDS, PLUG_IN),
        )


@pytest.mark.parametrize(
    ("action", "expected_text"), [("crash", "ended with status -11"), ("exit", "raised SystemExit")]
)
@pytest.mark.parametrize("step", ["import", "slice"])
async def test_crash_fails_only_its_own_job(faults, monkeypatch, step, action, expected_text):
    monkeypatch.setattr(plug_in_runner, "START_RETRY_SECONDS", 0)
    faults.start_fault(step, action)
    async with run_trainer() as cluster:
        await cluster.assign_jobs(create_job(cluster, 1, HOSTILE))
        assert f"{expected_text} in the train job" in (await cluster.reports.get()).message
        await check_other_ensembles_train(cluster)
        faults.end_fault()
        await cluster.assign_jobs(create_job(cluster, 1, HOSTILE))
        assert isinstance(await cluster.reports.get(), FinishShardJob)


async def test_start_that_exceeds_its_timeout_is_killed_and_repeated_with_more_time(faults, monkeypatch):
    monkeypatch.setattr(plug_in_runner, "START_RETRY_SECONDS", 0)
    monkeypatch.setattr(plug_in_runner, "START_TIMEOUT_SECONDS", 0.01)
    async with run_trainer() as cluster:
        messages = []
        while True:
            await cluster.assign_jobs(create_job(cluster, 1, HOSTILE))
            if not isinstance(report := await cluster.reports.get(), FailJob):
                break
            messages.append(report.message)
    # The first start precedes the first job's wait, and may time out unseen.
    expected_messages = [
        f"the plug-in did not load within {0.01 * 2**index:g} s in the train job" for index in range(20)
    ]
    assert len(messages) >= 2
    assert messages in (expected_messages[: len(messages)], expected_messages[1 : len(messages) + 1])


async def test_process_ends_with_its_ensemble_and_with_the_trainer(faults):
    faults.start_fault("constructor", "hold_gil")
    async with run_trainer() as cluster:
        await cluster.assign_jobs(create_job(cluster, 1, HOSTILE))
        await wait_until(lambda: faults.list_pids("hang"))
        del cluster.ensembles[1]
        await cluster.assign_jobs(create_job(cluster, 2, HOSTILE))
        await wait_until(lambda: [*map(is_running, faults.list_pids("import"))] == [False, True])
    await wait_until(lambda: not any(map(is_running, faults.list_pids("import") + faults.list_pids("hang"))))


async def test_first_pipelined_jobs_of_a_plug_in_wait_for_one_warm_up(faults, tmp_path):
    async with run_trainer() as cluster:
        jobs = [create_job(cluster, 1, HOSTILE, is_pipelined=True) for _ in range(2)]
        await cluster.assign_jobs(*jobs)
        assert [type(await cluster.reports.get()) for _ in jobs] == [FinishShardJob] * 2
    steps = [line.split()[0] for line in (tmp_path / "steps").read_text().splitlines()]
    assert steps == ["import", "constructor", "warm_up", "warm_up", *["slice", "slice", "slice", "export"] * 2]


@contextlib.asynccontextmanager
async def block_built_in_job(cluster, monkeypatch):
    """Block the thread of a job of ensemble 1, as a stalled disk does."""
    has_started, may_return = threading.Event(), threading.Event()

    def run_blocking_job(context):
        if has_started.is_set():
            return run_job(context)
        with context.hold_training_lock():
            has_started.set()
            may_return.wait()
        return FailJob(context.job.attempt_id, "unblocked")

    monkeypatch.setattr(server, "run_job", run_blocking_job)
    try:
        await cluster.assign_jobs(create_job(cluster, 1, ONE_SHARD))
        await wait_until(has_started.is_set)
        yield
    finally:
        may_return.set()


async def test_other_ensembles_train_beside_the_cancelled_job_of_a_built_in_model(monkeypatch):
    monkeypatch.setattr(server, "CANCELLATION_TIMEOUT_SECONDS", 3600)
    async with run_trainer() as cluster, block_built_in_job(cluster, monkeypatch):
        await check_other_ensembles_train(cluster)


async def test_trainer_ends_only_if_a_stuck_job_is_cancelled(monkeypatch):
    monkeypatch.setattr(server, "CANCELLATION_TIMEOUT_SECONDS", 0.25)
    async with run_trainer() as cluster, block_built_in_job(cluster, monkeypatch):
        await asyncio.sleep(1)
        assert not cluster.trainer_task.done()
        cluster.jobs = []
        await wait_until(cluster.trainer_task.done)


class LargeModel(ByteModel):
    """Its checkpoints and its model pass through shared memory. It keeps its inputs, which the contract forbids."""

    def __init__(self, specification):
        self.kept_inputs = []

    def create_state(self):
        return super().create_state() | {"history": np.zeros(100_000)}

    def train_slice(self, state, inputs, labels):
        self.kept_inputs.append(inputs)
        super().train_slice(state, inputs, labels)
        state["history"] += state["weights"].sum() + np.arange(100_000)

    def export_weights(self, state):
        return {name: state[name].copy() for name in ("weights", "history")}


class RandomHeadModel(ByteModel):
    """Its initial state is the same within an instance, and differs between processes."""

    def __init__(self, specification):
        self.head = np.random.default_rng().random(256)

    def create_state(self):
        return super().create_state() | {"weights": self.head.copy()}


async def test_plug_in_whose_processes_all_differ_trains_once_its_checks_have_failed(monkeypatch):
    monkeypatch.setattr(plug_in_runner, "START_RETRY_SECONDS", 0)
    specification = replace(ONE_SHARD, model=ModelConfig(f"{__name__}:RandomHeadModel"))
    async with run_trainer() as cluster:
        pin = compute_fingerprint(specification, RandomHeadModel(specification), "training")
        ensemble = cluster.ensembles[1] = EnsembleDefinition(1, "next", specification, training_pin=pin)
        await cluster.assign_jobs(create_job(cluster, 1, specification))
        assert "differs from the pin" in (await cluster.reports.get()).message
        cluster.unchecked_ensemble = ensemble
        check_error = (await cluster.reports.get()).error
        assert "(repeated_run)" in check_error
        cluster.unchecked_ensemble, cluster.ensembles[1] = None, replace(ensemble, check_error=check_error)
        await cluster.assign_jobs(create_job(cluster, 1, specification))
        assert isinstance(await cluster.reports.get(), FinishShardJob)


class OnceKilledModel(ByteModel):
    """Its first process in the checks is killed, as by the OOM killer."""

    def __init__(self, specification):
        self.options = specification.model.options

    def train_slice(self, state, inputs, labels):
        marker_path = Path(self.options["marker_path"])
        if len(labels) == 150 and sys.argv[0].endswith(self.options["program"]) and not marker_path.exists():
            marker_path.touch()
            signal.raise_signal(signal.SIGKILL)
        super().train_slice(state, inputs, labels)


@pytest.mark.parametrize("program", ["child.py", "conformance.py"])
async def test_killed_check_is_repeated(tmp_path, program):
    options = {"marker_path": str(tmp_path / "killed"), "program": program}
    specification = replace(ONE_SHARD, model=ModelConfig(f"{__name__}:OnceKilledModel", options))
    async with run_trainer() as cluster:
        cluster.unchecked_ensemble = cluster.ensembles[1] = EnsembleDefinition(1, "next", specification)
        await cluster.assign_jobs()
        assert ((await cluster.reports.get()).error, (tmp_path / "killed").exists()) == ("", True)


class SelfChangingModel(ByteModel):
    """Once `trigger_path` exists, a slice changes a constant, or writes the declared file and restores it."""

    def __init__(self, specification):
        self.options, self.has_changed = specification.model.options, False
        self.model_files = {"table": Path(self.options["trigger_path"]).with_name("table")}

    def train_slice(self, state, inputs, labels):
        with contextlib.suppress(FileNotFoundError):
            Path(self.options["trigger_path"]).unlink()
            self.has_changed = self.options["change"] == "constant"
            for text in () if self.has_changed else ("other", "original"):
                self.model_files["table"].write_text(text)
        super().train_slice(state, inputs, labels)

    def check_constants(self):
        if self.has_changed:
            raise InvalidInputError("a constant has changed")


@pytest.mark.parametrize(("change", "expected_text"), [("constant", "a constant has"), ("file", "files or probe")])
async def test_job_that_changes_the_plug_in_publishes_nothing_and_ends_its_process(tmp_path, change, expected_text):
    options = {"trigger_path": str(tmp_path / "trigger"), "change": change}
    specification = replace(ONE_SHARD, model=ModelConfig(f"{__name__}:SelfChangingModel", options))
    (tmp_path / "table").write_text("original")

    async def run_train_job():
        await cluster.assign_jobs(create_job(cluster, 1, specification))
        return await cluster.reports.get()

    async with run_trainer() as cluster:
        assert isinstance(await run_train_job(), FinishShardJob)
        (tmp_path / "table").write_text("original")  # A write between two jobs is compared by its digest.
        assert isinstance(await run_train_job(), FinishShardJob)
        (tmp_path / "trigger").touch()
        await asyncio.sleep(0.02)  # Two writes within one tick of the clock have one time.
        assert expected_text in getattr(await run_train_job(), "message", "")
        assert isinstance(await run_train_job(), FinishShardJob)


class IncrementalModel(LogisticModel):
    pass


LONG_RECORDS = [create_record(f"u{index}", index % 3) | {"text": f"canary {index} " * 900} for index in range(120)]


@pytest.mark.parametrize("class_name", ["LargeModel", "IncrementalModel"])
async def test_plug_in_process_writes_the_bytes_that_a_local_job_writes(class_name):
    specification = replace(ONE_SHARD, model=ModelConfig(f"{__name__}:{class_name}"))
    async with run_trainer() as cluster:
        shard, expected_shard = cluster.shard, _ = InMemoryShard(specification), InMemoryShard(specification)
        for item in (shard, expected_shard):
            item.ingest(LONG_RECORDS)
        for erased_ids, expected_slice_count in (([], 3), (["u2"], 1), (["u1"], 2)):
            for item in (shard, expected_shard) if erased_ids else ():
                item.erase(**{erased_ids[0]: erased_ids})
            await cluster.assign_jobs(create_job(cluster, 1, specification))
            report, expected = await cluster.reports.get(), expected_shard.train()
            shard.manifest, shard.model, shard.batches = report.manifest, report.model, []
            assert (report.model, report.trained_slice_count) == (expected.model, expected_slice_count)
        await cluster.assign_jobs(create_job(cluster, 1, specification, "audit"))
        assert (await cluster.reports.get()).outcome.computed_digest == expected.model.weights_digest


def list_shared_buffers():
    """Return those of this process and of its descendants that are not all zeros."""
    pids = [os.getpid(), *(child.pid for child in psutil.Process().children(recursive=True))]
    return [data for pid in filter(is_running, pids) for data in read_shared_buffers(pid) if data.strip(b"\0")]


@pytest.mark.skipif(sys.platform != "linux", reason="the search reads /proc")
@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_no_shared_buffer_outlasts_its_job(request, is_cancelled):
    specification = replace(ONE_SHARD, model=ModelConfig(f"{__name__}:LargeModel"))
    gc.disable()  # A purge does not wait for a collection.
    request.addfinalizer(gc.enable)
    async with run_trainer() as cluster:
        cluster.shard = InMemoryShard(specification)
        cluster.shard.ingest(LONG_RECORDS)
        may_write, put, written_models = asyncio.Event(), cluster.put, []

        async def put_later(key, data, **options):
            if "model" in key:
                written_models.append(data)
                await may_write.wait()
            return await put(key, bytes(data), **options)

        cluster.put = put_later
        await cluster.assign_jobs(create_job(cluster, 1, specification))
        await wait_until(lambda: written_models)
        assert list_shared_buffers() == [bytes(written_models[0])]
        if is_cancelled:  # `written_models` stands for a traceback that still refers to the buffer.
            await cluster.assign_jobs()
        else:
            written_models.clear()
            may_write.set()
            assert isinstance(await cluster.reports.get(), FinishShardJob)
        assert list_shared_buffers() == []


@pytest.mark.parametrize("new_text", ["1", "2"])
async def test_job_after_an_unpin_pins_the_current_file(tmp_path, new_text):
    (path := tmp_path / "base").write_text("1")
    specification = replace(ONE_SHARD, model=ModelConfig(f"{__name__}:DeclaredFileModel", {"path": str(path)}))
    async with run_trainer() as cluster:
        await cluster.assign_jobs(create_job(cluster, 1, specification))
        assert isinstance(await cluster.reports.get(), FinishShardJob)
        path.write_text(new_text)
        cluster.ensembles[1] = replace(cluster.ensembles[1], training_pin=None)
        await cluster.assign_jobs(create_job(cluster, 1, specification))
        report = await cluster.reports.get()
        assert cluster.ensembles[1].training_pin.file_digests == compute_file_digests(DeclaredFileModel(specification))
        assert isinstance(report, FinishShardJob)
        assert len(set(path.with_name("pids").read_text().split()) - {str(os.getpid())}) == int(new_text)


class DeclaredFileModel(ByteModel):
    def __init__(self, specification):
        self.model_files = {"base": Path(specification.model.options["path"])}
        with self.model_files["base"].with_name("pids").open("a") as file:
            print(os.getpid(), file=file)
