"""A slow shadow prediction ends at its timeout, and delays no erasure or status."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from expunge.client.version_order import UNRESERVED_ATTEMPT_COUNT, VersionOrder
from expunge.errors import UnavailableError


async def overtake_request(order, min_version):
    await order.get_prediction(AsyncMock(return_value=Mock(version=min_version + 1)))
    return Mock(version=min_version)


async def test_overtaken_shadow_prediction_is_not_repeated_after_its_timeout():
    order, tokens = VersionOrder(1), []

    async def request_shadow(min_version):
        tokens.append(min_version)
        return await overtake_request(order, min_version)

    with pytest.raises(UnavailableError, match="separate client"):
        await order.get_shadow_prediction(request_shadow, timeout_seconds=0)
    assert tokens == [1]


async def test_version_of_an_erasure_is_returned_while_a_shadow_prediction_is_pending():
    order, is_pending, may_answer = VersionOrder(1), asyncio.Event(), asyncio.Event()

    async def request_shadow(min_version):
        if min_version <= UNRESERVED_ATTEMPT_COUNT:
            return await overtake_request(order, min_version)
        is_pending.set()
        await may_answer.wait()
        return Mock(version=min_version)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(order.get_shadow_prediction(request_shadow, timeout_seconds=120))
        await is_pending.wait()
        observation = tasks.create_task(order.observe_version(order.min_version + 1))
        finished_tasks, _ = await asyncio.wait([observation], timeout=1)
        may_answer.set()
    assert finished_tasks


async def test_repetition_of_a_shadow_prediction_ends_at_the_timeout():
    order = VersionOrder(1)

    async def request_shadow(min_version):
        return await (overtake_request(order, min_version) if min_version == 1 else asyncio.Future())

    with pytest.raises(UnavailableError, match="overtook"):
        await asyncio.wait_for(order.get_shadow_prediction(request_shadow, timeout_seconds=0.2), 60)
