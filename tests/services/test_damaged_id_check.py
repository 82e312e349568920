"""The search for damaged spellings cannot withhold the reply to a durable erasure."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from expunge.config import EnsembleConfig
from expunge.errors import DamagedIdError, UnavailableError
from expunge.privacy.bodies import DamagedId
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
        task = asyncio.create_task(check.process_searches())
        await check.check_erasure("e1", ErasureTargets(["7"], [None], 0))
        task.cancel()

    monkeypatch.setattr(damaged_ids, "find_damaged_ids", fail_search)
    if error_type is TimeoutError:
        monkeypatch.setattr(damaged_ids, "SEARCH_TIMEOUT_SECONDS", 0.01)
    asyncio.run(check_erasure())
    assert [(record.erasure_id, record.error) for record in caplog.records] == [("e1", error_type.__name__)]


async def check_with_search(monkeypatch, search, *id_lists, id_type="string"):
    """Check `id_lists` concurrently, and return the exception, or None, of the first check that ends."""
    monkeypatch.setattr(damaged_ids, "find_damaged_ids", search)
    check = damaged_ids.DamagedIdCheck(Mock(ensemble=EnsembleConfig(user_id_type=id_type)), Mock())
    tasks = [asyncio.create_task(check.process_searches())]
    for user_ids in id_lists:
        tasks.append(
            asyncio.create_task(check.check_erasure("e1", ErasureTargets(user_ids, [None] * len(user_ids), 0)))
        )
    (task,), _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    return task.exception()


def test_search_of_a_long_list_does_not_delay_a_short_one(monkeypatch):
    async def search_short_lists(user_ids, *arguments):
        if len(user_ids) > 1:
            await asyncio.Event().wait()
        return [DamagedId("7.0", 1)]

    long_list = list(map(str, range(100, 9000)))
    assert isinstance(asyncio.run(check_with_search(monkeypatch, search_short_lists, long_list, ["7"])), DamagedIdError)


def test_last_id_of_a_long_list_is_searched(monkeypatch):
    search, user_ids = AsyncMock(return_value=[DamagedId("'@ann", 1)]), [*map(str, range(20_000)), "@ann"]
    assert isinstance(asyncio.run(check_with_search(monkeypatch, search, user_ids, id_type="auto")), DamagedIdError)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/ids-damaged-spelling-search-is-partial.md")
def test_erasure_does_not_succeed_if_its_search_has_failed(monkeypatch):
    search = AsyncMock(side_effect=UnavailableError("no store answers"))
    assert asyncio.run(check_with_search(monkeypatch, search, ["7"])) is not None
