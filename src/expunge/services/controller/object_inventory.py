"""Asks the stores and the bucket whether the objects are as old as the control state, and for its open ingests."""

from expunge.config import ProcessSettings
from expunge.control.nodes.membership import load_members
from expunge.recovery.evidence import Inventory, OldState
from expunge.recovery.nodes import call_available_nodes
from expunge.storage.objects.inventory import InspectObjects, RecoverBatches, create_inventory
from expunge.transport.rpc import RpcPool


async def collect_inventory(settings: ProcessSettings, pool: RpcPool, old_state: OldState) -> Inventory:
    request = InspectObjects(old_state.list_root_keys())
    # A copy of a cluster has the original's addresses in its state, so only those of the configuration are called.
    nodes, member_names = settings.config.cluster.nodes, {record.node.name for record in load_members(old_state.stored)}
    replies = await call_available_nodes(pool, nodes, "store", request)
    inventories = list(replies.values())
    if settings.config.cluster.s3 is not None:
        from expunge.storage.objects.backends import open_bucket  # Only clusters with a bucket import obstore.

        if bucket := open_bucket(settings):
            inventories.append(create_inventory(request, set(await bucket.list_keys())))
    recovered = {}
    if attempt_ids := old_state.header.open_ingest_ids:
        recovery_request = RecoverBatches(attempt_ids, old_state.shards.catalog)
        recovered = await call_available_nodes(pool, list(replies), "store", recovery_request)
        replies = {node: replies[node] for node in recovered}
    return Inventory(
        last_attempt_id=max((inventory.last_attempt_id for inventory in inventories), default=0),
        readable_keys={key for inventory in inventories for key in inventory.present_keys},
        absent_names=[node.name for node in nodes if node not in replies and node.name in member_names],
        disk_ids=frozenset(reply.disk_id for reply in replies.values()),
        open_batches={reply.disk_id: reply.records for reply in recovered.values()},
    )
