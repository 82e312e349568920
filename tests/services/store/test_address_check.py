"""A store states that its address is confirmed only if a peer has reached its own supervisor there."""

from unittest.mock import AsyncMock

import pytest

from expunge.errors import ConflictError
from expunge.services.store import server
from tests.support.store_cluster import StoreCluster, run_store_cluster
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("other_start_ids", [set(), {"successor"}])
async def test_superseded_store_joins_once_a_peer_reaches_it(tmp_path, monkeypatch, other_start_ids):
    poll_leader, find_start_ids = StoreCluster._poll_leader, AsyncMock(return_value=other_start_ids)
    accepted_polls = []

    async def refuse_unconfirmed_poll(cluster, request):
        view = await poll_leader(cluster, request)
        if request.is_address_unconfirmed:
            raise ConflictError("the disk was superseded")
        accepted_polls.append(request)
        return view

    monkeypatch.setattr(server, "find_start_ids", find_start_ids)
    async with run_store_cluster(tmp_path, 1) as cluster:
        await cluster.stop_nodes(0)
        monkeypatch.setattr(StoreCluster, "_poll_leader", refuse_unconfirmed_poll)
        await cluster.start_nodes(0)
        await wait_until_async(lambda: find_start_ids.await_count >= 3)
        assert not accepted_polls
        find_start_ids.return_value = {cluster.start_id}
        await wait_until_async(lambda: bool(accepted_polls))
