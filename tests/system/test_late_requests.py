"""A request that arrives after its caller has abandoned it does not undo a later one."""

import signal

import pytest

from expunge.client.session import HttpSession
from expunge.errors import NotFoundError
from tests.support.ensembles import SECOND_CONFIG, build_ensemble
from tests.support.system import create_config, create_records, send_request, start_request
from tests.support.waiting import wait_until


@pytest.fixture
def sent_changes(monkeypatch):
    """The requests other than GET that the SDK has sent."""
    requests, send = [], HttpSession.send

    async def record_request(session, request, base_url):
        if request.method != "GET":
            requests.append(request)
        return await send(session, request, base_url)

    monkeypatch.setattr(HttpSession, "send", record_request)
    return requests


def replay_request(cluster, request):
    description = cluster.read_description()
    return send_request(description.gateway_urls[0], request.method, request.path, description.token, request.body)


def get_states(client):
    return {ensemble.name: ensemble.state for ensemble in client.list_ensembles()}


def test_replayed_change_of_the_ensembles_succeeds_only_until_the_next_one(start_cluster, sent_changes):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records(24))
        build_ensemble(client, "next")
        client.promote_ensemble("next")
        creation, promotion = sent_changes[-2:]
        assert [replay_request(cluster, request).status for request in (creation, promotion)] == [200, 200]
        client.promote_ensemble("default")
        reply = replay_request(cluster, promotion)
        assert get_states(client)["default"] == "promoted"
        assert (reply.status, reply.body["code"]) == (409, "state_changed")

        client.delete_ensemble("next")
        deletion = sent_changes[-1]
        assert [replay_request(cluster, request).status for request in (deletion, creation)] == [200, 409]
        with pytest.raises(NotFoundError):
            client.delete_ensemble("next")
        client.create_ensemble("next", SECOND_CONFIG)
        assert replay_request(cluster, deletion).status == 409
        assert list(get_states(client)) == ["default", "next"]


def test_paused_gateway_drops_the_change_of_a_client_that_has_disconnected(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    description = cluster.read_description()
    url, token = description.gateway_urls[0], description.token
    with cluster.create_client() as client:
        build_ensemble(client, "next")
        cluster.signal_processes(signal.SIGSTOP, role="gateway")
        try:
            start_request(url, "POST", "/v1/ensembles/next/promotion", token).close()
        finally:
            cluster.signal_processes(signal.SIGCONT, role="gateway")
        wait_until(lambda: b"/promotion" in send_request(url, "GET", "/metrics", token).body)
        assert get_states(client)["default"] == "promoted"


def test_replayed_change_of_the_nodes_does_not_undo_a_later_one(start_cluster, sent_changes):
    cluster = start_cluster(create_config(extra="[serving]\nlease_seconds = 1\n"), node_count=4)
    with cluster.create_client() as client:
        client.remove_quorum_member("node-3")
        removal = sent_changes[-1]
        client.add_quorum_member("node-3")
        assert replay_request(cluster, removal).status == 409
        status = client.get_status()
        assert "node-3" in status.quorum.members and status.quorum.change is None
        client.remove_node("node-3")
        assert status.nodes[3].disk_id and sent_changes[-1].path.endswith(f"?disk_id={status.nodes[3].disk_id}")
        assert replay_request(cluster, sent_changes[-1]).status == 200
        assert replay_request(cluster, sent_changes[-1]._replace(path="/v1/nodes/node-2?disk_id=old")).status == 409
