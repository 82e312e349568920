"""A model call that does not return, or that holds the GIL, against a scripted leader."""

import asyncio
import contextlib
import ctypes
import signal
import threading
import time
from concurrent.futures import Future

import pytest
from msgspec.structs import replace

from expunge.catalog import EnsembleDefinition
from expunge.cluster.credentials import generate_secrets
from expunge.config import Config, ModelConfig, NodeConfig, ProcessSettings
from expunge.protocol import FailJob, FinishShardJob, PollJobs
from expunge.services.tombstone_follower import TombstoneFollower
from expunge.services.trainer import server, watchdog
from expunge.services.trainer.audit_ledger import AuditLedger
from expunge.training.jobs import run_job
from tests.services.test_trainer import ScriptedCluster, run_trainer
from tests.support.in_memory_shard import ONE_SHARD
from tests.support.waiting import WAIT_SECONDS

PLUG_IN = replace(ONE_SHARD, model=ModelConfig("tests.support.model_plugins:ByteModel"))


def create_job(cluster, ensemble_id, specification=PLUG_IN):
    return replace(cluster.shard.create_job("train"), ensemble=EnsembleDefinition(ensemble_id, "next", specification))


@contextlib.asynccontextmanager
async def run_blocked_trainer(monkeypatch, specification=PLUG_IN, block_thread=None):
    """Yield the cluster and the trainer's task, once a job of ensemble 1 is in a model call that blocks."""
    has_started, may_return = threading.Event(), threading.Event()

    def run_blocking_job(context):
        if has_started.is_set():
            return run_job(context)
        with context.hold_training_lock():
            has_started.set()
            (block_thread or may_return.wait)()
        return FailJob(context.job.attempt_id, "unblocked")

    monkeypatch.setattr(server, "run_job", run_blocking_job)
    cluster, stop, config = ScriptedCluster(), asyncio.Event(), Config(ensemble=ONE_SHARD.ensemble)
    settings = ProcessSettings(
        role="trainer", node=NodeConfig("node-0"), node_directory="", config=config, secrets=generate_secrets()
    )
    follower = TombstoneFollower(cluster, cluster.shard.key, None)
    trainer = server.Trainer(settings, cluster, cluster, follower, AuditLedger(cluster))
    task = asyncio.create_task(trainer.run_until_stopped(stop))
    try:
        await cluster.assign_jobs(create_job(cluster, 1, specification))
        assert await asyncio.to_thread(has_started.wait, WAIT_SECONDS)
        yield cluster, task
    finally:
        may_return.set()
        stop.set()
        await task


async def is_finished_in_time(awaitable):
    finished, _ = await asyncio.wait([asyncio.ensure_future(awaitable)], timeout=WAIT_SECONDS)
    return bool(finished)


@pytest.mark.parametrize("specification", [PLUG_IN, ONE_SHARD])
async def test_built_in_model_trains_beside_the_cancelled_job_of_another_ensemble(monkeypatch, specification):
    monkeypatch.setattr(watchdog, "CANCELLATION_TIMEOUT_SECONDS", 3600)
    async with run_blocked_trainer(monkeypatch, specification) as (cluster, _):
        await cluster.assign_jobs(cluster.shard.create_job("train"))
        assert await is_finished_in_time(report := asyncio.create_task(cluster.reports.get()))
        assert isinstance(report.result(), FinishShardJob)


async def test_trainer_ends_only_if_a_stuck_job_is_cancelled(monkeypatch):
    monkeypatch.setattr(watchdog, "CANCELLATION_TIMEOUT_SECONDS", 0.25)
    async with run_blocked_trainer(monkeypatch) as (cluster, task):
        await asyncio.sleep(1)
        assert not task.done()
        cluster.jobs = []
        assert await is_finished_in_time(task)


async def test_trainer_ends_instead_of_training_two_plug_ins_at_once(monkeypatch):
    monkeypatch.setattr(watchdog, "CANCELLATION_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(watchdog, "PREEMPTION_TIMEOUT_SECONDS", 1)
    async with run_blocked_trainer(monkeypatch) as (cluster, task):
        cluster.jobs = [create_job(cluster, 2)]
        assert await is_finished_in_time(task)
        assert cluster.reports.empty()


@pytest.mark.parametrize(
    ("specification", "is_paused", "expected_ids"), [(PLUG_IN, False, [1]), (PLUG_IN, True, []), (ONE_SHARD, False, [])]
)
async def test_poll_reports_only_a_plug_in_that_holds_the_gil(monkeypatch, specification, is_paused, expected_ids):
    def hold_gil():
        # A call through PyDLL holds the GIL, so the signal's handler runs afterwards, as it does after a pause.
        ctypes.PyDLL(None).system(f"sleep 4; kill -{int(signal.SIGCONT) * is_paused} $PPID".encode())

    monkeypatch.setattr(watchdog, "MIN_REPORTED_DELAY_SECONDS", 3.5)
    async with run_blocked_trainer(monkeypatch, specification, hold_gil) as (cluster, _):
        await cluster.reports.get()
        polls, call_leader = asyncio.Queue(), cluster.call

        async def record_poll(request, *arguments):
            if isinstance(request, PollJobs):
                polls.put_nowait(request)
            return await call_leader(request, *arguments)

        cluster.call = record_poll
        assert list((await polls.get()).poll_delays) == expected_ids


async def test_first_pipelined_jobs_of_a_plug_in_wait_for_one_warm_up(monkeypatch):
    events = []

    def record_warm_up(specification):
        events.append("warm-up started")
        time.sleep(1)
        events.append("warm-up ended")

    def record_job(context):
        events.append("job started")
        return run_job(context)

    monkeypatch.setattr(server, "compile_kernels", record_warm_up)
    monkeypatch.setattr(server, "run_job", record_job)
    async with run_trainer() as cluster:
        jobs = [replace(create_job(cluster, 1), is_pipelined=True) for _ in range(2)]
        await cluster.assign_jobs(*jobs)
        assert [type(await cluster.reports.get()) for _ in jobs] == [FinishShardJob] * 2
    assert events == ["warm-up started", "warm-up ended", "job started", "job started"]


@pytest.mark.parametrize("is_timed_out", [False, True])
async def test_warm_up_defers_the_restart_for_a_cancelled_job_until_its_timeout(monkeypatch, is_timed_out):
    monkeypatch.setattr(watchdog, "CANCELLATION_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(watchdog, "WARM_UP_TIMEOUT_SECONDS", 0 if is_timed_out else 3600)
    cluster, job_watchdog = ScriptedCluster(), watchdog.JobWatchdog("trainer")
    context = cluster.shard.create_context(create_job(cluster, 1))
    context.cancellation.set()
    job_watchdog.add_thread(Future(), context.job.ensemble, context)
    with job_watchdog.protect_warm_up(1):
        task = asyncio.create_task(job_watchdog.stop_on_stuck_thread(asyncio.Event()))
        await asyncio.wait([task], timeout=WAIT_SECONDS if is_timed_out else 1)
        assert task.done() == is_timed_out
    assert await is_finished_in_time(task)
