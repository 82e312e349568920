"""Finds the controllers that accept no new connection, as behind a stateful firewall or without a free descriptor.

Their established connections keep working, so no other call shows that a process which starts cannot reach them.
"""

import asyncio

from expunge.config import ProcessSettings
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import Ping
from expunge.transport.secrets_file import create_internal_pool

PROBE_INTERVAL_SECONDS = 2
PROBE_TIMEOUT_SECONDS = 3


class ConnectionProbe:
    def __init__(self, settings: ProcessSettings) -> None:
        self._settings = settings
        # The other members whose controllers accepted a connection in the last round.
        self._accepting_names: set[str] = set()

    def is_refused_only_by(self, node_name: str) -> bool:
        """If no other member accepts a connection either, the fault may be here, and an election would not help."""
        return bool(self._accepting_names) and node_name not in self._accepting_names

    async def run_probes(self) -> None:
        settings, view = self._settings, open_quorum_view(self._settings)
        pool = create_internal_pool(settings)
        while True:
            peers = [node for node in view.get_quorum().list_nodes() if node.name != settings.node.name]
            async with pool:  # The exit closes the connections, so the next round opens new ones.
                replies = await pool.call_nodes(peers, "controller", Ping(), PROBE_TIMEOUT_SECONDS)
            self._accepting_names = {node.name for node in replies}
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
