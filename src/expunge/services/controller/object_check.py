"""Checks that the objects were rolled back together with the control state.

A bucket, or a disk that was left out of the rollback, holds later objects. A leader with the old state would sweep
those as garbage, and with them the only copies of acknowledged records.
"""

import asyncio
import contextlib
from collections.abc import Mapping

from expunge.config import NodeConfig, ProcessSettings
from expunge.control.membership import load_members
from expunge.control.rollback import list_root_keys, load_header
from expunge.errors import UnavailableError
from expunge.storage.object_inventory import InspectObjects, ObjectInventory, create_inventory
from expunge.transport.rpc import RpcPool

STORE_TIMEOUT_SECONDS = 10
RETRY_DELAY_SECONDS = 0.1


async def find_object_mismatch(settings: ProcessSettings, pool: RpcPool, stored: Mapping[str, bytes]) -> str | None:
    """Return why the objects do not belong to the control state `stored`, or None if they do."""
    request = InspectObjects(list_root_keys(stored))
    # A copy of a cluster has the original's addresses in its state, so only those of the configuration are called.
    member_names = {record.node.name for record in load_members(stored)}
    nodes = settings.config.cluster.nodes
    replies = await asyncio.gather(*(_inspect_store(pool, node, request) for node in nodes))
    inventories = {node.name: reply for node, reply in zip(nodes, replies, strict=True) if reply is not None}
    if absent_names := [node.name for node in nodes if node.name in member_names - inventories.keys()]:
        return f"the stores of {absent_names} do not answer, and may hold later objects; start them if you can"
    if settings.config.cluster.s3 is not None:
        from expunge.storage.object_backends import open_bucket  # Only clusters with a bucket import obstore.

        if bucket := open_bucket(settings):
            inventories["the bucket"] = create_inventory(request, set(await bucket.list_keys()))
    reserved_attempt_id = load_header(stored).reserved_attempt_id
    if names := [name for name, inventory in inventories.items() if inventory.last_attempt_id > reserved_attempt_id]:
        return f"{', '.join(names)} kept later objects"
    if missing_keys := set(request.keys).difference(*(inventory.present_keys for inventory in inventories.values())):
        return f"{len(missing_keys)} objects of that time are gone, such as {min(missing_keys)}"
    return None


async def _inspect_store(pool: RpcPool, node: NodeConfig, request: InspectObjects) -> ObjectInventory | None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(STORE_TIMEOUT_SECONDS):
            while True:
                with contextlib.suppress(UnavailableError):
                    return await pool.call(node.host, node.get_port("store"), request, STORE_TIMEOUT_SECONDS)
                await asyncio.sleep(RETRY_DELAY_SECONDS)
    return None
