"""A worker's choice of relay."""

import asyncio

import pytest

from expunge.config import NodeConfig
from expunge.errors import AttemptClosedError, UnauthorizedError, UnavailableError
from expunge.protocol import GetLedgerHead
from expunge.services.worker.clients import RelayClient
from expunge.transport.peer_table import PeerState, get_address
from expunge.transport.rpc import RpcPool

NODES = [NodeConfig(name, name) for name in "abc"]


class ScriptedPool(RpcPool):
    """Each call takes the next outcome: a reply, an error, or None for a frozen relay."""

    def __init__(self, *outcomes):
        super().__init__("token", None)
        self._outcomes = iter(outcomes)
        self.hosts = []

    async def _send_request(self, host, port, request, timeout_seconds):
        self.hosts.append(host)
        if isinstance(outcome := next(self._outcomes), Exception):
            raise outcome
        return outcome or await asyncio.Future()


@pytest.mark.parametrize("failure", [None, UnavailableError("down"), UnauthorizedError("older secrets")])
async def test_failed_relay_is_replaced_and_then_avoided(failure):
    pool = ScriptedPool(failure, 7, 8)
    client = RelayClient(pool, NODES)
    assert await client.call(GetLedgerHead(), hedge_seconds=0.2) == 7
    assert await client.call(GetLedgerHead()) == 8
    assert pool.hosts[0] not in pool.hosts[1:]


@pytest.mark.parametrize(
    ("errors", "expected_type"),
    [
        ([AttemptClosedError()], AttemptClosedError),
        ([UnauthorizedError()] * 3, UnauthorizedError),
        ([UnauthorizedError(), UnavailableError(), UnauthorizedError()], UnauthorizedError),
        ([UnauthorizedError(), UnauthorizedError(), None], UnauthorizedError),
        ([UnavailableError(), UnauthorizedError(), UnavailableError()], UnavailableError),
    ],
)
async def test_only_a_final_error_is_not_reported_as_unavailability(errors, expected_type):
    with pytest.raises(expected_type):
        await RelayClient(ScriptedPool(*errors), NODES).call(GetLedgerHead())


@pytest.mark.parametrize("live_host", "abcdef")
async def test_only_live_relay_is_found_and_kept_although_it_counts_as_failed(live_host):
    class OneRelayPool(RpcPool):
        async def _send_request(self, host, port, request, timeout_seconds):
            if host != live_host:
                raise UnavailableError("down")
            return 7

    nodes, pool = [NodeConfig(name, name) for name in "abcdef"], OneRelayPool("token", None)
    for node in nodes:
        pool.peers.report_state(get_address(node, "store"), PeerState.FAILED)
    client, replies = RelayClient(pool, nodes), []
    for _ in range(12):
        replies += await asyncio.gather(client.call(GetLedgerHead(), group="shard-0"), return_exceptions=True)
    assert replies[3:] == [7] * 9
