"""The search for damaged spellings cannot withhold the reply to a durable erasure."""

import asyncio
from unittest.mock import Mock

import pytest

from expunge.config import EnsembleConfig
from expunge.errors import UnavailableError
from expunge.services.gateway import damaged_ids
from expunge.services.gateway.erasure_requests import ErasureTargets


@pytest.mark.parametrize("error_type", [TimeoutError, UnavailableError])
def test_failed_search_is_logged_and_raises_no_error(monkeypatch, caplog, error_type):
    async def fail_search(*arguments):
        if error_type is TimeoutError:
            await asyncio.Event().wait()
        raise error_type("no store answers")

    async def check_erasure():
        check = damaged_ids.DamagedIdCheck(Mock(ensemble=EnsembleConfig(user_id_type="string")), Mock())
        task = asyncio.create_task(check.queue.process_groups())
        await check.check_erasure("e1", ErasureTargets(["7"], [None], 0))
        task.cancel()

    monkeypatch.setattr(damaged_ids, "find_damaged_ids", fail_search)
    if error_type is TimeoutError:
        monkeypatch.setattr(damaged_ids, "SEARCH_TIMEOUT_SECONDS", 0.01)
    asyncio.run(check_erasure())
    assert [(record.erasure_id, record.error) for record in caplog.records] == [("e1", error_type.__name__)]
