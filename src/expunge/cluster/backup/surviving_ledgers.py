"""The ledgers that a restore reads: that of every disk whose records it reads.

The quorum's members answer through their ledger nodes. Any other disk may be that of a former member, with erasures
that only it has. Its ledger node cannot catch up without its peers, so its store reads the file.
"""

from collections.abc import Sequence

from expunge.config import NodeConfig
from expunge.control.quorum.changes import compute_majority_size
from expunge.errors import InvalidInputError
from expunge.recovery.evidence import LedgerContents
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.recovery.nodes import NODE_TIMEOUT_SECONDS, call_available_nodes
from expunge.storage.ledger.client import WATERMARK_KEY
from expunge.storage.ledger.protocol import LedgerItem, ReadDiskLedger, ReadItems
from expunge.transport.rpc import RpcPool


async def find_ledger_nodes(pool: RpcPool, members: Sequence[NodeConfig]) -> list[NodeConfig]:
    """Return the `members` whose ledger nodes answer. Raise InvalidInputError unless they are a majority."""
    nodes = list(await call_available_nodes(pool, members, "ledger", ReadItems([WATERMARK_KEY])))
    if len(nodes) < compute_majority_size(len(members)):
        absent_names = [node.name for node in members if node not in nodes]
        raise InvalidInputError(f"the ledger does not answer on {absent_names}: start `expunge node --restore` there")
    return nodes


async def read_disk_ledgers(pool: RpcPool, nodes: Sequence[NodeConfig], copies: LedgerCopies) -> list[LedgerContents]:
    """Return the ledger on the disk of each of `nodes`. Raise UnavailableError if a store fails."""
    return [await read_merged_disk_ledger(pool, [node], copies) for node in nodes]


async def read_merged_disk_ledger(
    pool: RpcPool, nodes: Sequence[NodeConfig], copies: LedgerCopies, *, are_members: bool = False
) -> LedgerContents:
    """Return the ledger that `nodes` would serve as one quorum. With `are_members`, extend `copies.node_keys`."""
    items: dict[str, LedgerItem] = {}
    for node in nodes:
        after_key = ""
        while True:
            page = await pool.call(node.host, node.get_port("store"), ReadDiskLedger(after_key), NODE_TIMEOUT_SECONDS)
            for item in page.items:
                items[item.key] = max(item, items.get(item.key, item), key=LedgerItem.get_precedence)
            if not page.is_truncated:
                break
            after_key = page.items[-1].key
    ledger = LedgerContents()
    (copies.add_node_items if are_members else copies.add_items)(ledger, [items[key] for key in sorted(items)])
    return ledger
