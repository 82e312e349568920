"""While no predictor serves, the leader asks the stores which models of the promoted ensemble they have.

A crash of all nodes loses the models that were only in memory, and no predictor starts until their shards are dropped.
A predictor reports a lost model only after a whole sum, in which the search for each has called every store. This takes
one call to each store for all of them (journal/bugs/serving-cold-start-takes-a-minute.md).
"""

import asyncio
import time
from collections.abc import Sequence

from expunge.config import NodeConfig
from expunge.control.machine import ControlMachine
from expunge.storage.objects.inventory import InspectObjects, ObjectInventory
from expunge.transport.quorum import gather_replies
from expunge.transport.rpc import RpcPool

CHECK_INTERVAL_SECONDS = 0.1
INSPECTION_INTERVAL_SECONDS = 1
INSPECTION_TIMEOUT_SECONDS = 3
# For this long from the start of a term, every store must have polled, because most that have not are about to.
DISCOVERY_SECONDS = 1


async def watch_models(machine: ControlMachine, pool: RpcPool) -> None:
    """Run until cancelled. A bucket keeps every model, so a cluster with one needs no inspection."""
    discovery_end_time = time.monotonic() + DISCOVERY_SECONDS
    while machine.config.cluster.s3 is None:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        if not (keys := machine.activation.list_awaited_model_keys()):
            machine.predictors.record_absent_keys(set(), time.monotonic())
            continue
        members = machine.membership.members.values()
        nodes = [member.record.node for member in members if member.report]
        if len(nodes) == len(members) or time.monotonic() >= discovery_end_time:
            absent_keys = await find_absent_keys(pool, nodes, len(members), keys)
            machine.predictors.record_absent_keys(absent_keys, time.monotonic())
            await asyncio.sleep(INSPECTION_INTERVAL_SECONDS)


async def find_absent_keys(pool: RpcPool, nodes: Sequence[NodeConfig], member_count: int, keys: set[str]) -> set[str]:
    """Return those of `keys` that no answering store has, or none unless most of the `member_count` stores answer."""
    request = InspectObjects(list(keys), needs_attempt_id=False)

    async def inspect_store(node: NodeConfig) -> ObjectInventory:
        return await pool.call(node.host, node.get_port("store"), request, INSPECTION_TIMEOUT_SECONDS)

    replies = await gather_replies(inspect_store, nodes)
    if 2 * len(replies) <= member_count:
        return set()
    return keys.difference(*(reply.present_keys for reply in replies.values()))
