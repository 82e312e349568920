"""Which peers the clients of an RPC pool avoid."""

import asyncio
import contextlib

import pytest

from expunge import errors
from expunge.cluster.ports import reserve_ports
from expunge.config import NodeConfig
from expunge.protocol import ReleasePin
from expunge.transport import peer_table
from expunge.transport.peer_table import PeerState, PeerTable, get_address
from expunge.transport.rpc import RpcPool, RpcServer
from tests.support.waiting import wait_until_async

NODES = [NodeConfig(name, name) for name in "abc"]


@contextlib.asynccontextmanager
async def open_peer(error=None):
    """Yield a pool, a node, and its server, which is not started and raises `error` for every call."""

    async def raise_error(request):
        raise error

    with contextlib.ExitStack() as reservations:
        node = NodeConfig("node", base_port=reserve_ports(1, reservations))
        pool, server = RpcPool("token", None), RpcServer("token", None, {ReleasePin: raise_error})
        try:
            yield pool, node, server
        finally:
            await pool.close()
            await server.close()


@pytest.mark.parametrize(
    ("error", "expected_state"),
    [
        (errors.UnavailableError(), PeerState.FAILED),
        (KeyError(), PeerState.FAILED),
        (errors.ObjectUnavailableError(), PeerState.DEGRADED),
        (errors.DiskFullError(), PeerState.DEGRADED),
        (errors.NotFoundError(), PeerState.HEALTHY),
        (errors.AttemptClosedError(), PeerState.HEALTHY),
        (errors.OverloadedError(), PeerState.HEALTHY),
    ],
)
async def test_error_answer_counts_against_a_peer_unless_it_concerns_the_request(error, expected_state):
    async with open_peer(error) as (pool, node, server):
        await server.start(*get_address(node, "store"))
        with pytest.raises(errors.ExpungeError):
            await pool.call(*get_address(node, "store"), ReleasePin(1), 30)
        assert pool.peers.get_state(node, "store") is expected_state
        assert not pool.peers.is_avoided(node, "reducer")


async def test_dead_peer_is_avoided_until_it_answers_a_ping(monkeypatch):
    monkeypatch.setattr(peer_table, "MIN_AVOIDANCE_SECONDS", 0.001)
    monkeypatch.setattr(peer_table, "PING_INTERVAL_SECONDS", 0.001)
    async with open_peer() as (pool, node, server):
        with pytest.raises(errors.UnavailableError):
            await pool.call(*get_address(node, "store"), ReleasePin(1), 30)
        for _ in range(20):
            assert pool.peers.is_avoided(node, "store")
            await asyncio.sleep(0.002)
        await server.start(*get_address(node, "store"))
        await wait_until_async(lambda: not pool.peers.is_avoided(node, "store"))


async def test_avoidance_period_doubles_while_a_peer_answers_pings_and_fails_calls(monkeypatch):
    sleep, periods = asyncio.sleep, []

    async def record_period(seconds):
        periods.append(seconds)

    async def answer_ping(address):
        return True

    table = PeerTable(answer_ping)
    monkeypatch.setattr(asyncio, "sleep", record_period)
    for _ in range(6):
        for _ in range(3):  # Concurrent calls are one trial.
            table.report_degraded(NODES[0], "store")
        while table.is_avoided(NODES[0], "store"):
            await sleep(0)
    assert periods == [1, 2, 4, 8, 16, 16]


async def test_failed_peers_are_sorted_after_degraded_ones():
    table = PeerTable(None)
    table.report_state(get_address(NODES[0], "store"), PeerState.FAILED)
    for node in NODES[:2]:
        table.report_degraded(node, "store")
    assert table.sort_nodes(NODES, "store") == NODES[::-1]
    table.close()
