"""Finds the members whose stores do not answer this one.

A store probes a fixed number of healthy peers a second, in turn, so that the cluster's probes do not grow with
the square of its nodes. A peer that has failed is probed in every pass until it answers.
"""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable, Iterable

from expunge.config import NodeConfig
from expunge.errors import ExpungeError

PROBE_TIMEOUT_SECONDS = 3
# With up to this many peers, each is probed in every pass. With 200, a failure is noticed within 25 s.
MAX_PROBES_PER_SECOND = 8


class PeerProbes:
    def __init__(self, send_probe: Callable[[NodeConfig], Awaitable[object]]) -> None:
        """`send_probe` raises ExpungeError if the peer does not answer within PROBE_TIMEOUT_SECONDS."""
        self._send_probe = send_probe
        self.peers: dict[str, NodeConfig] = {}
        # By name: when a peer's turn comes, and when the first probe since its last answer started, if that has failed.
        self._due_times: dict[str, float] = {}
        self._failure_times: dict[str, float] = {}

    def set_peers(self, peers: Iterable[NodeConfig]) -> None:
        self.peers = {peer.name: peer for peer in peers}
        now, cycle_seconds = time.monotonic(), self._get_cycle_seconds()
        self._due_times = {
            name: self._due_times.get(name) or now + random.random() * cycle_seconds for name in self.peers
        }
        self._failure_times = {name: since for name, since in self._failure_times.items() if name in self.peers}

    def find_failing_names(self, min_seconds: float) -> set[str]:
        """Return the peers that have failed every probe for more than `min_seconds`."""
        return {name for name, since in self._failure_times.items() if time.monotonic() - since > min_seconds}

    def list_unreachable_nodes(self) -> tuple[NodeConfig, ...]:
        return tuple(self.peers[name] for name in sorted(self.find_failing_names(PROBE_TIMEOUT_SECONDS)))

    async def probe_due_peers(self) -> None:
        now = time.monotonic()
        names = [name for name, due_time in self._due_times.items() if due_time <= now or name in self._failure_times]
        self._due_times |= dict.fromkeys(names, now + self._get_cycle_seconds())
        await asyncio.gather(*(self._probe_peer(self.peers[name], now) for name in names))

    async def _probe_peer(self, peer: NodeConfig, start_time: float) -> None:
        try:
            await self._send_probe(peer)
        except ExpungeError:
            if peer.name in self.peers:
                self._failure_times.setdefault(peer.name, start_time)
        else:
            self._failure_times.pop(peer.name, None)

    def _get_cycle_seconds(self) -> float:
        return len(self.peers) / MAX_PROBES_PER_SECOND if len(self.peers) > MAX_PROBES_PER_SECOND else 0
