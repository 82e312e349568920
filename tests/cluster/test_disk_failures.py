"""Real clusters with damaged, old, removed, new and full disks."""

import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from expunge import Client
from expunge.cluster.processes import RESTART_DELAY_SECONDS
from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import DiskFullError
from tests.support.commands import get_json_output
from tests.support.disks import (
    create_canary,
    find_canary,
    keep_node_down,
    read_files,
    replace_directory,
    wait_until_flushed,
)
from tests.support.in_memory_shard import create_record
from tests.support.system import (
    SHARD_COUNT,
    SLICE_COUNT,
    compute_expected_digests,
    compute_expected_scores,
    create_config,
    create_records,
    get_settled_digests,
    get_shard_index,
    remove_users,
    send_request,
)
from tests.support.tmpfs import fill_disk, run_on_tmpfs
from tests.support.waiting import WAIT_SECONDS, wait_until

TEXTS = ["word1 word2 word3", "word150 word7"]
RECORDS = create_records() + [create_canary(f"u{index}") for index in range(6)]
# One user of each shard whose records start in the fifth slice, so that a retrain loads checkpoints.
LATE_USER_IDS = list({get_shard_index(f"u{index}"): f"u{index}" for index in range(10, 240, 6)}.values())


def load_records(client):
    client.ingest(RECORDS)
    client.wait_until_settled(WAIT_SECONDS)


def check_models(cluster, client, records):
    assert get_settled_digests(client) == compute_expected_digests(records)
    description, expected_scores = cluster.read_description(), compute_expected_scores(records, TEXTS)
    for url in description.predictor_urls:
        with Client(description.gateway_urls, description.token, predictor_urls=[url], min_version=None) as reader:
            assert reader.predict(TEXTS, timeout_seconds=WAIT_SECONDS).scores == expected_scores
    assert all(client.audit_shard(index).is_match for index in range(SHARD_COUNT))


def count_segment_copies(cluster, excluded_node=""):
    """Return the distinct numbers of nodes that hold each version of each segment."""
    copies = Counter(
        (path.parent.name, path.name, data)
        for path, data in read_files(cluster.data_directory, "node-*/objects/*/[0-9]*segment*").items()
        if path.parents[2].name != excluded_node
    )
    return set(copies.values())


def damage_files(paths, damage):
    """Change the files in place, as a failing disk would."""
    assert len(paths) > 1
    contents = [path.read_bytes() for path in paths]
    for path, data, other_data in zip(paths, contents, contents[1:] + contents[:1], strict=True):
        if damage == "missing":
            path.unlink()
            continue
        with path.open("r+b") as file:
            if damage == "corrupt":
                file.write(data[: len(data) // 8] + b"\x3f" * (len(data) - len(data) // 8))
            elif damage == "swapped":
                file.write(other_data)
            file.truncate(len(data) // 2 if damage == "truncated" else None)


@pytest.mark.parametrize("damage", ["corrupt", "truncated", "missing", "swapped"])
def test_damaged_objects_are_never_used_and_are_repaired(start_cluster, damage):
    cluster = start_cluster(create_config())
    with cluster.create_client() as client:
        load_records(client)
        check_models(cluster, client, RECORDS)
        wait_until(
            lambda: count_segment_copies(cluster) == {3} and not any(cluster.data_directory.glob("*/*/batches/*"))
        )
        wait_until_flushed(cluster)
        for kind in ("segment", "manifest"):
            damage_files(sorted(cluster.data_directory.glob(f"node-[01]/objects/*/*-{kind}*")), damage)
        for kind in ("checkpoint", "model"):
            damage_files(sorted(cluster.data_directory.glob(f"node-*/objects/*/*-{kind}*")), damage)
        client.erase(LATE_USER_IDS[:1], wait="retrained")
        assert client.get_status().shards[get_shard_index(LATE_USER_IDS[0])].last_trained_slice_count == SLICE_COUNT
        for user_id in LATE_USER_IDS:
            client.erase([user_id], wait="purged")
        check_models(cluster, client, remove_users(RECORDS, LATE_USER_IDS))
        wait_until(lambda: count_segment_copies(cluster) == {3})


@pytest.mark.parametrize("damage", ["corrupt", "missing"])
def test_models_and_checkpoints_without_any_valid_copy_are_recomputed(start_cluster, damage):
    cluster = start_cluster(create_config())
    with cluster.create_client() as client:
        load_records(client)
    cluster.stop()
    for kind in ("checkpoint", "model"):
        damage_files(sorted(cluster.data_directory.glob(f"node-*/objects/*/*-{kind}*")), damage)
    cluster.start()
    with cluster.create_client() as client:
        first = client.predict(TEXTS, timeout_seconds=WAIT_SECONDS)
        # The leader may drop unreadable models down to the vote floor, which is one of the four.
        dropped_indexes = {4: [None], 3: range(4)}[first.voting_shards]
        record_sets = [
            [record for record in RECORDS if get_shard_index(record["user_id"]) != dropped_index]
            for dropped_index in dropped_indexes
        ]
        assert any(first.scores == compute_expected_scores(records, TEXTS) for records in record_sets)
        check_models(cluster, client, RECORDS)
        expected_scores = compute_expected_scores(RECORDS, TEXTS)
        wait_until(lambda: client.predict(TEXTS).scores == expected_scores)


def test_removed_node_stops_blocking_purges_and_rejoins_only_empty(start_cluster):
    cluster = start_cluster(create_config(), node_count=4)
    node_directory = cluster.data_directory / "node-1"

    def list_node_names():
        return [node.name for node in client.get_status().nodes]

    with cluster.create_client() as client:
        load_records(client)
        wait_until(lambda: count_segment_copies(cluster) == {3})
        with keep_node_down(cluster, "node-1"):
            erasure = client.erase(["u0"], wait="retrained")
            wait_until(lambda: client.get_status().purge_blocking_nodes == ["node-1"])
            get_json_output("remove-node", "node-1", "--data-directory", cluster.data_directory)
            erasure.wait_until("purged", WAIT_SECONDS)
            wait_until(lambda: count_segment_copies(cluster, excluded_node="node-1") == {3})
    cluster.start()
    log_path = node_directory / "logs" / "store.log"
    with cluster.create_client() as client:
        wait_until(lambda: "delete the contents" in log_path.read_text())
        processes, old_objects = cluster.read_description().processes, read_files(node_directory, "objects/*/*")
        for user_id in ("u1", "u2"):
            client.erase([user_id], wait="purged")
        time.sleep(3 * RESTART_DELAY_SECONDS)
        assert cluster.read_description().processes == processes
        assert read_files(node_directory, "objects/*/*") == old_objects
        assert "node-1" not in list_node_names()

        shutil.rmtree(node_directory, ignore_errors=True)
        wait_until(lambda: "node-1" in list_node_names())
        check_models(cluster, client, remove_users(RECORDS, ["u0", "u1", "u2"]))
        wait_until(lambda: count_segment_copies(cluster) == {3} and any(node_directory.glob("objects/*/*segment*")))
        wait_until((node_directory / "ledger" / "start-id").exists)  # The ledger has caught up on a new file.
    assert find_canary(cluster.data_directory, "u0") == []


def test_added_nodes_take_copies_and_serve(start_cluster):
    cluster = start_cluster(create_config())
    with cluster.create_client() as client:
        load_records(client)
    cluster.node_count = 5
    cluster.start()
    with cluster.create_client() as client:
        wait_until(lambda: len(client.get_status().nodes) == 5)
        wait_until(lambda: any(cluster.data_directory.glob("node-[34]/objects/*/*segment*")))
        wait_until(lambda: count_segment_copies(cluster) == {3})
        client.erase(["u0"], wait="purged")
        assert find_canary(cluster.data_directory, "u0") == []
        check_models(cluster, client, remove_users(RECORDS, ["u0"]))


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_node_with_an_old_or_empty_disk_catches_up(start_cluster, metadata, disk, tmp_path):
    cluster = start_cluster(create_config(), metadata=metadata)
    node_directory, records = cluster.data_directory / "node-2", [*RECORDS, create_canary("late")]
    with cluster.create_client() as client:
        load_records(client)
        wait_until(lambda: find_canary(node_directory, "u0"))
        with keep_node_down(cluster, "node-2"):
            shutil.copytree(node_directory, tmp_path / "old-disk")
        client.ingest(records)
        erasure = client.erase(["u0"], wait="purged")
        with keep_node_down(cluster, "node-2"):
            replace_directory(node_directory, tmp_path / "old-disk" if disk == "old" else None)
        check_models(cluster, client, remove_users(records, ["u0"]))
        wait_until(lambda: count_segment_copies(cluster) == {3})
        assert find_canary(cluster.data_directory, "u0") == []
        # Now the node must be part of every quorum.
        with keep_node_down(cluster, "node-0"):
            client.erase(["u1"], wait="retrained")
            assert client.erase(["u0"]).info == erasure.info
            assert get_settled_digests(client) == compute_expected_digests(remove_users(records, ["u0", "u1"]))


def run_on_full_disk(directory, metadata):
    """Runs in a mount namespace in which `directory` is a small file system."""
    filler, records = directory / "filler", list(RECORDS)
    with TemporaryCluster(directory / "cluster", create_config(), metadata=metadata) as cluster:
        description = cluster.read_description()

        def ingest_record(user_id):
            record = create_record(user_id, None)
            reply = send_request(
                description.gateway_urls[0], "POST", "/v1/records", description.token, {"records": [record]}
            )
            if reply.status == 200:
                records.append(record)
            return reply

        with cluster.create_client() as client:
            load_records(client)
            wait_until(lambda: count_segment_copies(cluster) == {3})
            # Records are refused first, so that erasures still finish.
            fill_disk(filler, shutil.disk_usage(directory).total // 16)
            reply = ingest_record("refused")
            assert (reply.status, reply.body["code"]) == (503, DiskFullError.code)
            wait_until(lambda: "disk_full" in [problem.code for problem in client.get_status().problems])
            client.erase(["u0"], wait="purged")
            assert find_canary(cluster.data_directory, "u0") == []

            fill_disk(filler, 0)
            assert ingest_record("refused").status == 503
            with ThreadPoolExecutor(1) as executor:
                body = {"user_ids": ["u1"]}
                request = executor.submit(
                    send_request, description.gateway_urls[1], "POST", "/v1/erasures", description.token, body
                )
                for _ in range(100):
                    fill_disk(filler, 0)
                    time.sleep(0.1)
                filler.unlink()
                assert request.result().status in (200, 503)
            wait_until(lambda: ingest_record("accepted").status == 200)
            client.erase(["u1"], wait="purged")
            check_models(cluster, client, remove_users(records, ["u0", "u1"]))


def test_full_disk_refuses_writes_and_recovers(metadata, tmp_path):
    run_on_tmpfs(run_on_full_disk, tmp_path, metadata)
