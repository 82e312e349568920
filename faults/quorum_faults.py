"""The faults that need more than three nodes: changes of the quorum, and a restart of five with one absent."""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from expunge.control.quorum.changes import MAX_MEMBER_COUNT, MIN_MEMBER_COUNT
from expunge.errors import InvalidInputError, UnavailableError
from faults.cluster import Node
from faults.injection import (
    FaultKind,
    FaultMissedError,
    Target,
    create_snapshot,
    discard_unsynced_writes,
    restore_snapshot,
)

_RETRY_DELAY_SECONDS = 0.5


async def change_membership(target: Target, node: Node, is_added: bool) -> None:
    sdk = target.workload.clients.sdk

    async def repeat_request() -> None:
        while True:
            # The leader refuses a change while an overlapping fault keeps a necessary node from answering.
            with contextlib.suppress(InvalidInputError, UnavailableError):
                members = target.cluster.list_quorum_nodes()
                if not is_added and node in members and len(members) <= MIN_MEMBER_COUNT:
                    other_nodes = [other for other in target.cluster.nodes if other not in members]
                    await sdk.add_quorum_member(target.generator.choice(other_nodes).name)
                await (sdk.add_quorum_member if is_added else sdk.remove_quorum_member)(node.name)
                return
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    await target.workload.wait_for(f"the quorum change of {node.name}", repeat_request())


@asynccontextmanager
async def change_quorum(target: Target) -> AsyncIterator[str]:
    """Add the node, or remove it. A member of three is replaced."""
    members = target.cluster.list_quorum_nodes()
    is_added = target.node not in members
    if is_added and len(members) == MAX_MEMBER_COUNT:
        raise FaultMissedError
    yield f"{'joins' if is_added else 'leaves'} {len(members)} members"
    await change_membership(target, target.node, is_added)


@asynccontextmanager
async def resume_without_member(target: Target) -> AsyncIterator[str]:
    """Every node loses power. One of five members stays off, and half of the time the target's disk is rolled back."""
    cluster, generator = target.cluster, target.generator
    while len(members := cluster.list_quorum_nodes()) < 5:
        await change_membership(target, next(node for node in cluster.nodes if node not in members), is_added=True)
    absent_node = generator.choice([node for node in members if node is not target.node])
    if is_rolled_back := generator.random() < 0.5:
        await create_snapshot(target.node)
        await asyncio.sleep(generator.choice([0.2, 4]))  # The start counters reveal only the older copy.
    await asyncio.gather(*(node.kill() for node in cluster.nodes))
    await discard_unsynced_writes([node for node in cluster.nodes if os.path.ismount(node.disk_directory)])
    if is_rolled_back:
        await restore_snapshot(target.node)
    start_time = time.monotonic()
    cluster.start_nodes([node for node in cluster.nodes if node is not absent_node])

    async def wait_for_prediction() -> None:
        url = cluster.config.cluster.get_url(target.node.config, "predictor")
        while (await target.workload.clients.predict_records(url, [0])).status != 200:
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    await target.workload.wait_for(f"a prediction without {absent_node.name}", wait_for_prediction())
    yield (
        "rolled back, " * is_rolled_back
        + f"served without {absent_node.name} after {time.monotonic() - start_time:.0f} s"
    )
    cluster.start_nodes([absent_node])


QUORUM_KINDS = {
    "change_quorum": FaultKind(change_quorum, 15, (0, 1), min_node_count=4, reports_impairment=True),
    "resume_without_member": FaultKind(
        resume_without_member, 3, is_disk_fault=True, is_exclusive=True, min_node_count=5
    ),
}
