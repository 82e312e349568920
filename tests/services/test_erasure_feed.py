import asyncio

import pytest

from expunge.protocol import ErasureChanges, PlacedNode
from expunge.services.gateway.erasure_feed import ErasureFeed


class ScriptedLeader:
    def __init__(self):
        self.calls = asyncio.Queue()

    async def call(self, poll):
        self.calls.put_nowait((poll, reply := asyncio.get_running_loop().create_future()))
        return await reply


def create_changes(cursor):
    return ErasureChanges(1, cursor, [], [], (), None)


async def test_idle_gateway_of_a_large_cluster_pauses_until_it_awaits_an_erasure():
    leader, awaited_ids = ScriptedLeader(), set()
    feed = ErasureFeed(leader, awaited_ids)
    changes = asyncio.create_task(feed.poll_changes())
    (await leader.calls.get())[1].set_result(ErasureChanges(1, 5, [], [PlacedNode("node")] * 200, (), None))
    await changes
    changes = asyncio.create_task(feed.poll_changes())
    await asyncio.sleep(0.01)
    assert leader.calls.empty()
    awaited_ids.add("new")
    feed.report_new_id()
    poll, _ = await asyncio.wait_for(leader.calls.get(), 0.5)
    assert (poll.cursor, poll.ids) == (5, {"new"})
    changes.cancel()


@pytest.mark.parametrize("has_reply_arrived", [False, True])
async def test_poll_that_lacks_a_new_erasure_does_not_advance_the_cursor(has_reply_arrived):
    leader, awaited_ids = ScriptedLeader(), {"old"}
    feed = ErasureFeed(leader, awaited_ids)
    changes = asyncio.create_task(feed.poll_changes())
    poll, reply = await leader.calls.get()
    assert poll.ids == {"old"}
    if has_reply_arrived:
        reply.set_result(create_changes(5))
    awaited_ids.add("new")
    feed.report_new_id()
    poll, reply = await leader.calls.get()
    assert (poll.cursor, poll.ids) == (0, None)
    # No stream of erasures keeps this poll from its reply.
    feed.report_new_id()
    await asyncio.sleep(0.01)
    reply.set_result(create_changes(7))
    assert (await changes).cursor == 7
    for cursor, expected_ids in ((7, None), (8, awaited_ids)):
        changes = asyncio.create_task(feed.poll_changes())
        poll, reply = await leader.calls.get()
        assert (poll.cursor, poll.ids) == (cursor, expected_ids)
        reply.set_result(create_changes(cursor + 1))
        await changes
