"""The counter file while the members of the quorum change."""

from types import SimpleNamespace

import pytest

from expunge.cluster.etcd.start_counters import ExchangeCounter, StartCounters, compute_next_counter
from expunge.config import FIRST_QUORUM_GENERATION, NodeConfig, Quorum
from expunge.control.quorum.changes import MAX_MEMBER_COUNT
from tests.support.control import NODES


@pytest.mark.parametrize("is_member", [True, False])
async def test_rejoining_node_forgets_the_counters_of_an_etcd_that_a_restore_replaced(tmp_path, is_member):
    node, peer = NODES[:2]
    synchronizer = SimpleNamespace(quorum=Quorum(FIRST_QUORUM_GENERATION, NODES if is_member else NODES[1:]))
    counters = StartCounters(SimpleNamespace(node=node), tmp_path, synchronizer)
    await counters.write_counter(150)
    await counters.handle_exchange(ExchangeCounter(peer.name, 38))
    await counters.write_counter(150, has_rejoined=True)
    assert await counters.handle_exchange(ExchangeCounter(peer.name, 0)) == 0
    assert counters.read_counter() == 150


async def test_counters_survive_the_removal_of_a_member_from_the_largest_file(tmp_path):
    nodes, counter = (
        [NodeConfig(str(index).rjust(63, "n")) for index in range(MAX_MEMBER_COUNT)],
        compute_next_counter(0),
    )
    synchronizer = SimpleNamespace(quorum=Quorum(FIRST_QUORUM_GENERATION, tuple(nodes)))
    counters = StartCounters(SimpleNamespace(node=nodes[0]), tmp_path, synchronizer)
    await counters.write_counter(counter)
    for peer in nodes[1:]:
        await counters.handle_exchange(ExchangeCounter(peer.name, counter))
    synchronizer.quorum = Quorum(FIRST_QUORUM_GENERATION + 1, tuple(nodes[:-1]))
    await counters.handle_exchange(ExchangeCounter(nodes[1].name, counter + 1))
    assert counters.read_counter() == counter
