"""How a supervisor tells its first stop signal from its second."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest

from expunge.cluster import supervisor
from expunge.errors import UnavailableError
from expunge.storage.bucket import s3_client


async def fail_request():
    raise OSError("503")


@pytest.mark.parametrize(("signal_count", "expected_kill_count"), [(1, 0), (2, 1)])
async def test_only_a_second_signal_kills_after_a_handled_failure(monkeypatch, signal_count, expected_kill_count):
    async def send_signals(on_ready):
        with contextlib.suppress(ExceptionGroup):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(fail_request())
        for _ in range(signal_count):
            add_signal_handler.call_args.args[1]()

    processes = Mock(run_processes=contextlib.nullcontext, maintain_description=send_signals)
    monkeypatch.setattr(supervisor, "Supervisor", lambda *arguments: processes)
    monkeypatch.setattr(supervisor, "check_promoted_model", AsyncMock())
    monkeypatch.setattr(supervisor, "_find_inherited_deployment", AsyncMock(return_value=None))
    monkeypatch.setattr(asyncio.get_running_loop(), "add_signal_handler", add_signal_handler := Mock())
    assert await supervisor._supervise_until_signal(Mock(), Mock(), Mock()) is None
    assert processes.kill_processes.call_count == expected_kill_count


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/sigterm-restarts-node-after-failed-delete.md"
)
async def test_cancellation_survives_a_simultaneous_failure_of_a_deletion(monkeypatch):
    async def cancel_and_fail(store, key):
        task.cancel()
        raise UnavailableError("503")

    monkeypatch.setattr(s3_client.obstore, "delete_async", cancel_and_fail)
    task = asyncio.create_task(s3_client.delete_keys(Mock(), ["key"]))
    [error] = await asyncio.gather(task, return_exceptions=True)
    assert isinstance(error, asyncio.CancelledError)
