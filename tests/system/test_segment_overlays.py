"""P5, P7 and P8 with segments that are large enough for a purge to clear them in place."""

from faults.disk_search import list_files
from tests.support.commands import get_json_output
from tests.support.in_memory_shard import create_record
from tests.support.system import compute_expected_digests, create_config, get_settled_digests, remove_users
from tests.support.waiting import WAIT_SECONDS


def test_cleared_segments_are_purged_trained_on_and_restored_from_the_disks(start_cluster):
    cluster = start_cluster(create_config())
    records = [create_record(f"u{index}", 0) for index in range(16_000)]
    records = [record | {"text": f"{record['text']} {record['text']} <{record['user_id']}>"} for record in records]

    def erase_and_check(client, user_ids):
        client.erase(user_ids).wait_until("purged", WAIT_SECONDS)
        records[:] = remove_users(records, user_ids)
        paths = [path for path in list_files(cluster.data_directory) if "-segment" in path.name]
        data = b"".join(path.read_bytes() for path in paths)
        assert b"<u100>" in data and not any(f"<{user_id}>".encode() in data for user_id in user_ids)
        assert get_settled_digests(client) == compute_expected_digests(records)
        return sum(path.stat().st_size for path in paths)

    with cluster.create_client() as client:
        client.ingest(records)
        get_settled_digests(client)
        size = erase_and_check(client, [f"u{index}" for index in range(8)])
        assert erase_and_check(client, [f"u{index}" for index in range(8, 16)]) == size
    cluster.stop()
    get_json_output("restore", "--from-disks", "--data-directory", cluster.data_directory)
    cluster.start()
    with cluster.create_client() as client:
        erase_and_check(client, ["u16"])
