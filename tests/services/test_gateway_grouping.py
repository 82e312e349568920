"""The gateway's group commit."""

import asyncio

import pytest

from expunge.errors import UnavailableError
from expunge.services.gateway.grouping import GroupQueue
from tests.support.waiting import WAIT_SECONDS


async def test_pending_groups_overlap_up_to_the_limit():
    started_groups, release = asyncio.Queue(), asyncio.Event()

    async def process_group(items):
        started_groups.put_nowait(items)
        await release.wait()
        return items

    queue = GroupQueue(process_group, group_size=10, max_queued_size=10, max_group_count=2)
    task, replies = asyncio.create_task(queue.process_groups()), []
    for item in (1, 2):
        replies.append(queue.submit_item(item, 1))
        assert await asyncio.wait_for(started_groups.get(), WAIT_SECONDS) == [item]
    replies.append(queue.submit_item(3, 1))
    await asyncio.sleep(0.1)
    replies.append(queue.submit_item(4, 1))
    release.set()
    assert await asyncio.gather(*replies) == [1, 2, 3, 4]
    assert started_groups.get_nowait() == [3, 4]
    task.cancel()


async def test_delayed_group_starts_once_it_is_full():
    groups = []

    async def process_group(items):
        groups.append(items)
        return items

    queue = GroupQueue(process_group, group_size=3, max_queued_size=10)
    task = asyncio.create_task(queue.process_groups())
    queue.delay_next_group(0.05)
    await queue.submit_item(0, 1)
    queue.delay_next_group(10 * WAIT_SECONDS)
    replies = []
    for item in (1, 2, 3):
        replies.append(queue.submit_item(item, 1))
        await asyncio.sleep(0.01)
    await asyncio.wait_for(asyncio.gather(*replies), WAIT_SECONDS)
    assert groups == [[0], [1, 2, 3]]
    task.cancel()


async def test_exception_of_a_library_fails_only_its_group(caplog):
    async def process_group(items):
        if isinstance(items[0], str):
            raise MemoryError(items[0])
        return items

    queue = GroupQueue(process_group, group_size=1, max_queued_size=10)
    task = asyncio.create_task(queue.process_groups())
    failing_reply = queue.submit_item("private text", 1)
    await asyncio.wait([task, failing_reply], timeout=WAIT_SECONDS, return_when=asyncio.FIRST_COMPLETED)
    assert not task.done()
    with pytest.raises(UnavailableError, match="see the gateway's log"):
        await failing_reply
    assert await queue.submit_item(1, 1) == 1
    assert [record.exception for record in caplog.records] == ["MemoryError"]
    assert "private text" not in repr(vars(caplog.records[0]))
    task.cancel()
