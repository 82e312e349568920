"""The peers that have recently failed or been slow. Every client of one RPC pool shares this table.

A peer is avoided until its avoidance period has passed and it has answered a ping, so a dead one delays only one call.
A ping says nothing about a peer that is slow or answers with errors. The next call is its trial, and each failed trial
doubles the period. Avoidance is only a preference: a caller still uses an avoided peer if the others do not suffice.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from enum import IntEnum

from expunge.config import NodeConfig, Service

MIN_AVOIDANCE_SECONDS = 1
MAX_AVOIDANCE_SECONDS = 16
PING_INTERVAL_SECONDS = 0.25
# Pings stop, and the avoidance period is reset, after this time without a lookup or a failure, respectively.
IDLE_TIMEOUT_SECONDS = 30

Address = tuple[str, int]


class PeerState(IntEnum):
    """In the order of preference."""

    HEALTHY = 0
    # It was slow, or could not read or write an object.
    DEGRADED = 1
    FAILED = 2


@dataclass
class _Peer:
    state: PeerState = PeerState.HEALTHY
    avoidance_seconds: float = MIN_AVOIDANCE_SECONDS
    recovery_time: float = -math.inf
    lookup_time: float = -math.inf


def get_address(node: NodeConfig, service: Service) -> Address:
    return node.host, node.get_port(service)


class PeerTable:
    def __init__(self, send_ping: Callable[[Address], Awaitable[bool]]) -> None:
        """`send_ping` returns whether the peer answered, and otherwise reports it as failed."""
        self._send_ping = send_ping
        self._peers: dict[Address, _Peer] = {}
        self._recoveries: dict[Address, asyncio.Task[None]] = {}

    def close(self) -> None:
        for task in self._recoveries.values():
            task.cancel()

    def get_state(self, node: NodeConfig, service: Service) -> PeerState:
        if (peer := self._peers.get(get_address(node, service))) is None:
            return PeerState.HEALTHY
        peer.lookup_time = time.monotonic()
        return peer.state

    def is_avoided(self, node: NodeConfig, service: Service) -> bool:
        return self.get_state(node, service) is not PeerState.HEALTHY

    def sort_nodes(self, nodes: Iterable[NodeConfig], service: Service) -> list[NodeConfig]:
        """Return `nodes` with the avoided ones last, and otherwise in their order."""
        return sorted(nodes, key=lambda node: self.get_state(node, service))

    def report_degraded(self, node: NodeConfig, service: Service) -> None:
        """The pool reports timeouts and errors. Only a caller can tell that an answer is late or wrong."""
        self.report_state(get_address(node, service), PeerState.DEGRADED)

    def report_state(self, address: Address, state: PeerState) -> None:
        peer = self._peers.setdefault(address, _Peer())
        if peer.state is PeerState.HEALTHY:
            is_failed_trial = time.monotonic() < peer.recovery_time + IDLE_TIMEOUT_SECONDS
            doubled_seconds = min(2 * peer.avoidance_seconds, MAX_AVOIDANCE_SECONDS)
            peer.avoidance_seconds = doubled_seconds if is_failed_trial else MIN_AVOIDANCE_SECONDS
            self._recoveries[address] = asyncio.create_task(self._wait_for_recovery(address, peer))
        peer.state = max(peer.state, state)

    async def _wait_for_recovery(self, address: Address, peer: _Peer) -> None:
        await asyncio.sleep(peer.avoidance_seconds)
        was_unreachable = False
        while time.monotonic() < peer.lookup_time + IDLE_TIMEOUT_SECONDS and not await self._send_ping(address):
            was_unreachable = True
            await asyncio.sleep(PING_INTERVAL_SECONDS)
        # The end of an outage is evidence of a recovery, so the next failure is not a failed trial.
        peer.state, peer.recovery_time = PeerState.HEALTHY, -math.inf if was_unreachable else time.monotonic()
        del self._recoveries[address]
