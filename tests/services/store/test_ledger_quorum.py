"""The ledger's clients across a change of the quorum, and across a disk loss in the middle of a write."""

import asyncio

import msgspec

from expunge.config import Quorum
from expunge.errors import UnavailableError
from expunge.storage.ledger.client import MIN_RECOVERY_SECONDS, Ledger
from expunge.storage.ledger.protocol import GetQuorum, create_item
from expunge.storage.quorum_view import QUORUM_FILE_NAME, QuorumFile, QuorumView
from tests.support.store_cluster import StoreCluster

ITEM = create_item("key", 0, b"value")


async def test_client_with_outdated_members_adopts_the_current_ones(cluster: StoreCluster) -> None:
    current = Quorum(7, tuple(cluster.nodes))
    (cluster.get_directory(0).parent / QUORUM_FILE_NAME).write_bytes(msgspec.json.encode(QuorumFile(1, current)))
    node = cluster.nodes[0]
    while await cluster.pool.call(node.host, node.get_port("ledger"), GetQuorum(), 30) != current:
        await asyncio.sleep(0.05)
    view = QuorumView(Quorum(1, (node,)))
    await Ledger(cluster.pool, view).merge_items([ITEM])
    assert view.get_quorum() == current


async def test_confirmation_from_a_disk_that_was_lost_since_does_not_count(cluster: StoreCluster) -> None:
    first_port, second_port, third_port = (node.get_port("ledger") for node in cluster.nodes)
    holder_ports = set()

    class ScriptedPool:
        async def call(self, host, port, request, timeout_seconds):
            if port == third_port:
                raise UnavailableError("the node is cut off")
            if port == second_port and port not in holder_ports:
                await asyncio.sleep(MIN_RECOVERY_SECONDS + 0.01)
                holder_ports.remove(first_port)  # It has caught up with an empty disk, before any peer had the item.
            holder_ports.add(port)

    await Ledger(ScriptedPool(), cluster.nodes).merge_items([ITEM])
    assert holder_ports == {first_port, second_port}
