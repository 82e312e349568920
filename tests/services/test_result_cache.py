import asyncio

import pytest

from expunge.errors import OverloadedError
from expunge.services.sums.result_cache import ResultCache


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
