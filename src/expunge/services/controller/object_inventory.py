"""Asks the stores and the bucket for the evidence that the objects are as old as the control state."""

import asyncio
import contextlib

from expunge.config import NodeConfig, ProcessSettings
from expunge.control.membership import load_members
from expunge.errors import UnavailableError
from expunge.recovery.evidence import Inventory, OldState
from expunge.storage.object_inventory import InspectObjects, ObjectInventory, create_inventory
from expunge.transport.rpc import RpcPool

STORE_TIMEOUT_SECONDS = 10
RETRY_DELAY_SECONDS = 0.1


async def collect_inventory(settings: ProcessSettings, pool: RpcPool, old_state: OldState) -> Inventory:
    request = InspectObjects(old_state.list_root_keys())
    # A copy of a cluster has the original's addresses in its state, so only those of the configuration are called.
    nodes, member_names = settings.config.cluster.nodes, {record.node.name for record in load_members(old_state.stored)}
    replies = await asyncio.gather(*(_inspect_store(pool, node, request) for node in nodes))
    inventories = [reply for reply in replies if reply is not None]
    if settings.config.cluster.s3 is not None:
        from expunge.storage.object_backends import open_bucket  # Only clusters with a bucket import obstore.

        if bucket := open_bucket(settings):
            inventories.append(create_inventory(request, set(await bucket.list_keys())))
    return Inventory(
        last_attempt_id=max((inventory.last_attempt_id for inventory in inventories), default=0),
        readable_keys={key for inventory in inventories for key in inventory.present_keys},
        absent_names=[
            node.name for node, reply in zip(nodes, replies, strict=True) if reply is None and node.name in member_names
        ],
    )


async def _inspect_store(pool: RpcPool, node: NodeConfig, request: InspectObjects) -> ObjectInventory | None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(STORE_TIMEOUT_SECONDS):
            while True:
                with contextlib.suppress(UnavailableError):
                    return await pool.call(node.host, node.get_port("store"), request, STORE_TIMEOUT_SECONDS)
                await asyncio.sleep(RETRY_DELAY_SECONDS)
    return None
