import asyncio

import pytest

from expunge.errors import OverloadedError
from expunge.services.sums.result_cache import ByteLimit, ResultCache


async def test_computation_is_shared_and_frees_its_slot_when_its_last_waiter_leaves():
    cache, computations = ResultCache(max_result_count=1, max_running_count=1), []

    async def wait_forever():
        computations.append(asyncio.current_task())
        await asyncio.Future()

    waiters = [asyncio.create_task(cache.get_result("stuck", wait_forever)) for _ in range(2)]
    for waiter in waiters:
        await asyncio.sleep(0.01)
        with pytest.raises(OverloadedError):
            await cache.get_result("other", wait_forever)
        waiter.cancel()
    await asyncio.wait([*waiters, *computations])
    assert [computation.cancelled() for computation in computations] == [True]
    assert await cache.get_result("other", lambda: asyncio.sleep(0, 7)) == 7
    assert await cache.get_result("other", wait_forever) == 7


def test_least_recently_used_results_leave_at_the_byte_limit_except_a_single_large_one():
    cache = ResultCache(max_result_count=10, max_running_count=1, byte_limit=ByteLimit(10, len))
    for key in "abc":
        cache.store_result(key, key * 3)
    cache.find_result("a")
    cache.store_result("d", "dddd")
    assert (list(cache.results), cache.byte_count) == (["c", "a", "d"], 10)
    cache.store_result("e", "e" * 50)
    assert (list(cache.results), cache.byte_count) == (["e"], 50)
    cache.reserve_bytes(1)
    assert (cache.results, cache.byte_count) == ({}, 0)
