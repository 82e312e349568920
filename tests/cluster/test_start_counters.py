"""The counter file of a node that joins the quorum."""

from types import SimpleNamespace

import pytest

from expunge.cluster.start_counters import ExchangeCounter, StartCounters
from expunge.config import FIRST_QUORUM_GENERATION, Quorum
from tests.support.control import NODES


@pytest.mark.parametrize("is_member", [True, False])
async def test_rejoining_node_forgets_the_counters_of_an_etcd_that_a_restore_replaced(tmp_path, is_member):
    node, peer = NODES[:2]
    keeper = SimpleNamespace(quorum=Quorum(FIRST_QUORUM_GENERATION, NODES if is_member else NODES[1:]))
    counters = StartCounters(SimpleNamespace(node=node), tmp_path, keeper)
    await counters.write_counter(150)
    await counters.handle_exchange(ExchangeCounter(peer.name, 38))
    await counters.write_counter(150, has_rejoined=True)
    assert await counters.handle_exchange(ExchangeCounter(peer.name, 0)) == 0
    assert counters.read_counter() == 150
