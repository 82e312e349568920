"""Restarts the managed members one at a time when the values of `internal_token` change.

etcd reads its trusted authorities only when it starts, and those derive from the token. A member sets its claim before
it reads those of its peers, so of two that try at once, at least one sees the other's claim and withdraws.
"""

import asyncio
import random
import time
from collections.abc import Callable, Sequence

from expunge.config import NodeConfig
from expunge.control.quorum.changes import compute_majority_size
from expunge.errors import UnavailableError
from expunge.services.secrets_state import STATE_TIMEOUT_SECONDS, GetSecretsState
from expunge.storage.metadata.etcd_connection import EtcdConnection, get_managed_url
from expunge.transport.rpc import RpcPool

CHECK_INTERVAL_SECONDS = 0.4
PROBE_TIMEOUT_SECONDS = 1
# A restarted member that has found no quorum by then drops its claim. Its peers' probes of it still fail.
MAX_CATCH_UP_SECONDS = 15


def are_tokens_compatible(tokens: Sequence[str], other_tokens: Sequence[str]) -> bool:
    """Return whether each side trusts the other's certificate, which the first of its tokens signs."""
    return tokens[0] in other_tokens and other_tokens[0] in tokens


def can_spare_member(peer_count: int, healthy_peer_count: int) -> bool:
    """A quorum of one or two members stops during any restart, so that waits only for all peers."""
    return healthy_peer_count >= min(peer_count, compute_majority_size(peer_count + 1))


class RestartCoordinator:
    def __init__(
        self,
        node: NodeConfig,
        list_tokens: Callable[[], Sequence[str]],
        list_peers: Callable[[], Sequence[NodeConfig]],
        pool: RpcPool,
        members: EtcdConnection,
    ) -> None:
        self._node = node
        self._list_tokens = list_tokens
        self._list_peers = list_peers
        self._pool = pool
        self._members = members
        # The tokens with which the member was started. None while it does not run.
        self.running_tokens: Sequence[str] | None = None
        self.has_claim = False

    def is_outdated(self) -> bool:
        return self.has_claim or self.running_tokens not in (None, self._list_tokens())

    async def wait_for_restart(self) -> None:
        """Return when the member, which has just started, must restart and may."""
        running_tokens = self.running_tokens or self._list_tokens()
        deadline = time.monotonic() + MAX_CATCH_UP_SECONDS
        while self.has_claim and time.monotonic() < deadline and not await self._is_healthy(self._node):
            await asyncio.sleep(CHECK_INTERVAL_SECONDS / 4)
        while True:
            self.has_claim = False
            await asyncio.sleep(random.uniform(0.5, 1.5) * CHECK_INTERVAL_SECONDS)
            if (tokens := self._list_tokens()) != running_tokens:
                self.has_claim = True
                # A member that is two steps behind refuses the processes of its own node, so waiting saves nothing.
                if not are_tokens_compatible(tokens, running_tokens) or await self._may_restart():
                    return

    async def _may_restart(self) -> bool:
        peers = self._list_peers()
        states = await self._pool.call_nodes(peers, "supervisor", GetSecretsState(), STATE_TIMEOUT_SECONDS)
        if any(state.claims_etcd_restart for state in states.values()):
            return False
        return can_spare_member(len(peers), sum(await asyncio.gather(*map(self._is_healthy, states))))

    async def _is_healthy(self, node: NodeConfig) -> bool:
        try:
            await self._members.probe_member(get_managed_url(node), PROBE_TIMEOUT_SECONDS)
        except UnavailableError:
            return False
        return True
