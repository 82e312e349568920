"""`GET /v1/erasures` and the SDK's iterator, across a failover, a restart and a restore of a real cluster."""

import signal

from expunge import AsyncClient
from expunge.cluster.credentials import read_secrets
from expunge.formats import ERASURE_STATES
from tests.support.restores import run_backup, run_restore
from tests.support.system import create_config, create_records, send_request
from tests.support.waiting import WAIT_SECONDS


def read_until_purged(client, cursor, erasure_id, changes):
    """Append to `changes`, and return the cursor that a reader would have stored."""
    for erasure, next_cursor in client.iterate_erasures(cursor):
        changes.append(erasure)
        if (erasure.id, erasure.state) == (erasure_id, "purged"):
            return next_cursor
    raise AssertionError("the iterator has ended")


async def test_every_state_arrives_across_a_failover_a_restart_and_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(create_config(min_slice_seconds=0.1), metadata="etcd")
    description, changes = cluster.read_description(), []
    with cluster.create_client() as client:
        client.ingest(create_records())
        client.wait_until_settled(WAIT_SECONDS)
        erasures = [client.erase(["u0"], wait="queued", reference="T-1")]
        cursor = read_until_purged(client, None, erasures[-1].id, changes)
        assert [(item.state, item.matched_records, item.reference) for item in dict.fromkeys(changes)] == [
            ("queued", None, "T-1"),
            ("acknowledged", None, "T-1"),
            ("retrained", 6, "T-1"),
            ("purged", 6, "T-1"),
        ]
        leader_node = client.get_status().leader_node
        run_backup(cluster, tmp_path / "backup")

        def kill_leader():
            cluster.signal_processes(signal.SIGKILL, leader_node, "controller")

        def restore_backup():
            cluster.stop()
            run_restore(cluster, tmp_path / "backup")
            cluster.start()

        for index, interrupt in enumerate([kill_leader, cluster.start, restore_backup], 1):
            erasures.append(client.erase([f"u{index}"], wait="queued"))
            page = client.get_erasure_changes(cursor)
            changes += page.erasures
            interrupt()
            erasures[-1].wait_until("purged", WAIT_SECONDS)
            cursor = page.cursor
            for erasure, cursor in client.iterate_erasures(page.cursor, follow=False):  # noqa: B007
                changes.append(erasure)
        final_infos = [client.get_erasure(erasure.id).info for erasure in erasures]

    expected_changes = [(erasure.id, state) for erasure in erasures for state in ERASURE_STATES]
    assert list(dict.fromkeys((item.id, item.state) for item in changes)) == expected_changes
    async with AsyncClient(description.gateway_urls, description.token) as client:
        history = [erasure async for erasure, _ in client.iterate_erasures(follow=False)]
        assert client.min_version == final_infos[-1].first_clean_version
    assert ([(item.id, item.state) for item in history], history[3::4]) == (expected_changes, final_infos)
    assert set(final_infos) <= set(changes)
    secrets, url = read_secrets(cluster.data_directory / "secrets.json"), description.gateway_urls[0]
    for query, token, expected_status in [
        ("?cursor=", secrets.erase_token, 200),
        ("", secrets.ingest_token, 403),
        ("?cursor=abc", secrets.erase_token, 400),
        ("?since=2026-01-01", secrets.erase_token, 400),
    ]:
        assert send_request(url, "GET", f"/v1/erasures{query}", token).status == expected_status
