"""A plug-in whose constructor does not return, against a scripted leader."""

import asyncio
import threading

import pytest

from expunge.protocol import MAX_ENDING_JOBS, FinishShardJob
from expunge.services.trainer.watchdog import JobWatchdog
from tests.services.test_trainer import run_trainer
from tests.services.test_trainer_watchdog import create_job
from tests.support.model_plugins import ByteModel
from tests.support.waiting import WAIT_SECONDS

KNOWN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/jobs-hung-constructor.md")


# The expected failure lasts for its whole `timeout_seconds`.
@pytest.mark.parametrize(
    ("cancelled_job_count", "timeout_seconds"),
    [(1, WAIT_SECONDS), pytest.param(1 + MAX_ENDING_JOBS, 15, marks=KNOWN_BUG)],
)
async def test_built_in_model_trains_while_a_constructor_hangs(monkeypatch, cancelled_job_count, timeout_seconds):
    may_return, submitted_jobs, add_thread = threading.Event(), asyncio.Queue(), JobWatchdog.add_thread

    def record_submission(watchdog, future, ensemble, context):
        add_thread(watchdog, future, ensemble, context)
        submitted_jobs.put_nowait(future)

    monkeypatch.setattr(JobWatchdog, "add_thread", record_submission)
    monkeypatch.setattr(ByteModel, "__init__", lambda self, specification: may_return.wait() and None)
    async with run_trainer() as cluster:
        try:
            for _ in range(cancelled_job_count):
                await cluster.assign_jobs(create_job(cluster, 1))
                future = await submitted_jobs.get()
                while not future.running():
                    await asyncio.sleep(0.01)
            await cluster.assign_jobs(cluster.shard.create_job("train"))
            reports, _ = await asyncio.wait([asyncio.create_task(cluster.reports.get())], timeout=timeout_seconds)
        finally:
            may_return.set()
    assert [type(report.result()) for report in reports] == [FinishShardJob]
