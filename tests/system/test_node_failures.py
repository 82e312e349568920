"""P1, P2 and P7 on real processes that are frozen or killed."""

import shutil
import signal

import pytest
from msgspec.structs import replace

from expunge.services.controller.version_reservation import RESERVED_VERSION_COUNT
from tests.support.disks import declare_disks_destroyed
from tests.support.in_memory_shard import create_record
from tests.support.system import (
    compute_expected_digests,
    create_config,
    create_records,
    get_settled_digests,
    read_reply,
    remove_users,
    send_request,
    start_request,
)
from tests.support.waiting import WAIT_SECONDS, wait_until

BODY = {"texts": ["word1 word2 word3"]}


def test_frozen_predictor_never_answers_from_before_an_acknowledgment(start_cluster, metadata):
    cluster = start_cluster(create_config(), metadata=metadata)
    description = cluster.read_description()
    url, token = description.predictor_urls[1], description.predict_token
    with cluster.create_client() as client:
        client.ingest(create_records())
        client.wait_until_settled(WAIT_SECONDS)
        old_reply = wait_until(
            lambda: (reply := send_request(url, "POST", "/v1/predict", token, BODY)).status == 200 and reply
        )
        cluster.signal_processes(signal.SIGSTOP, "node-1", "predictor")
        erasure = client.erase(["u0"])
    assert old_reply.body["version"] < erasure.first_clean_version
    # The requests are in the socket buffer when the predictor wakes. Token 0 takes the path without a sync.
    headers = [{"Expunge-Min-Version": "0"}, {}] * 10
    connections = [start_request(url, "POST", "/v1/predict", token, BODY, item) for item in headers]
    cluster.signal_processes(signal.SIGCONT, "node-1", "predictor")
    replies = [read_reply(connection) for connection in connections]
    replies.append(
        wait_until(lambda: (reply := send_request(url, "POST", "/v1/predict", token, BODY)).status == 200 and reply)
    )
    assert {reply.status for reply in replies} <= {200, 503}
    assert min(reply.body["version"] for reply in replies if reply.status == 200) >= erasure.first_clean_version


@pytest.mark.parametrize("leader_offset", [0, 1, 2])
def test_losing_any_node_with_its_disk_loses_no_record_or_erasure(start_cluster, leader_offset):
    cluster = start_cluster(create_config(min_slice_seconds=0.1), metadata="etcd")
    records = create_records()
    with cluster.create_client() as client:
        client.ingest(records)
        leader_node = client.wait_until_settled(WAIT_SECONDS).leader_node
        node = f"node-{(int(leader_node.removeprefix('node-')) + leader_offset) % 3}"
        erasure = client.erase(["u0"])
        records.append(create_record("late", 2))
        client.ingest(records[-1:])
        # The frozen supervisor cannot restart the node, so the other two must finish the work.
        cluster.supervisor.send_signal(signal.SIGSTOP)
        try:
            cluster.signal_processes(signal.SIGKILL, node)
            shutil.rmtree(cluster.data_directory / node)
            assert client.predict(BODY["texts"]).version >= erasure.first_clean_version
            second_erasure = client.erase(["u1"], wait="retrained")
            assert client.ingest([create_record("u0", 1, "replayed")]).suppressed == 1
            assert get_settled_digests(client) == compute_expected_digests(remove_users(records, ["u0", "u1"]))
            assert client.get_erasure(erasure.id).acknowledged_at == erasure.acknowledged_at
            wait_until(lambda: client.get_status().purge_blocking_nodes == [node])
            assert client.get_erasure(second_erasure.id).state == "retrained"
        finally:
            cluster.supervisor.send_signal(signal.SIGCONT)
        declare_disks_destroyed(client)
        assert second_erasure.wait_until("purged", WAIT_SECONDS).matched_records == 5
        assert all(client.audit_shard(index).is_match for index in range(4))


def test_resumed_cluster_keeps_models_versions_and_erasures(start_cluster, metadata):
    cluster = start_cluster(create_config(), metadata=metadata)
    with cluster.create_client() as client:
        client.ingest(create_records())
        erasure = client.erase(["u0"], wait="purged")
        digests, prediction = get_settled_digests(client), client.predict(BODY["texts"])
    cluster.stop()
    cluster.start()
    with cluster.create_client() as client:
        assert get_settled_digests(client) == digests
        resumed = client.predict(BODY["texts"])
        assert resumed.version > prediction.version
        assert (resumed.version - prediction.version) % RESERVED_VERSION_COUNT == 0
        assert replace(resumed, version=prediction.version) == prediction
        assert client.erase(["u0"]).info == erasure.info
        assert client.ingest([create_record("u0", 1, "replayed")]).suppressed == 1
