from collections import Counter
from types import SimpleNamespace

import pytest

from expunge.config import NodeConfig
from expunge.errors import UnavailableError
from expunge.services.store import peer_probes
from expunge.services.store.peer_probes import MAX_PROBES_PER_SECOND, PROBE_TIMEOUT_SECONDS, PeerProbes

PASS_COUNT = 100


@pytest.mark.parametrize("peer_count", [2, MAX_PROBES_PER_SECOND, 200])
async def test_probes_are_bounded_and_find_a_failed_peer_and_its_return(monkeypatch, peer_count):
    now, counts, failed_names = 1, Counter(), {"node-1"}
    monkeypatch.setattr(peer_probes, "time", SimpleNamespace(monotonic=lambda: now))

    async def send_probe(peer):
        counts[peer.name] += 1
        if peer.name in failed_names:
            raise UnavailableError("no answer")

    probes, peers = PeerProbes(send_probe), [NodeConfig(f"node-{index}") for index in range(peer_count)]
    detection_time = 3 + PROBE_TIMEOUT_SECONDS + peer_count / MAX_PROBES_PER_SECOND
    for now in range(1, PASS_COUNT + 1):
        probes.set_peers(peers)
        await probes.probe_due_peers()
        assert now < detection_time or probes.list_unreachable_nodes() == (peers[1],)
    assert len(counts) == peer_count
    assert counts.total() <= PASS_COUNT * (MAX_PROBES_PER_SECOND + 1)
    failed_names.clear()
    await probes.probe_due_peers()
    assert not probes.find_failing_names(0)
