"""The ledger process, which serves a quorum node's copy of the ledger.

It is separate from the store process, where an append waited over 100 ms for the GIL during a wave's object I/O
(journal/decisions/ledger-replication.md).
"""

import asyncio
from pathlib import Path

from expunge.config import ProcessSettings
from expunge.services.ledger.node import LedgerNode
from expunge.services.store.concurrency import run_until_stopped
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.secrets_file import create_internal_pool, create_internal_server


async def run_ledger(settings: ProcessSettings, stop: asyncio.Event) -> None:
    node, pool = settings.node, create_internal_pool(settings)
    directory = Path(settings.node_directory, "ledger")
    view, key = open_quorum_view(settings), bytes.fromhex(settings.secrets.tombstone_key)
    ledger_node = LedgerNode(directory, key, pool, node.name, view, settings.start_id, settings.trusts_disk)
    server = create_internal_server(settings, ledger_node.get_handlers())
    try:
        # The port is bound first, so that a second process of this node fails before it touches a file.
        await server.start(settings.get_listen_host(), node.get_port("ledger"))
        await run_until_stopped(stop, ledger_node.run())
    finally:
        await server.close()
        await pool.close()
