"""A cluster of three machines that an earlier release created is stopped and upgraded, as the changelog describes."""

import re

import psutil
import pytest

from expunge.cluster.deployment import ALL_ROLES
from tests.support.commands import get_json_output, run_expunge
from tests.support.machines import NODE_NAMES, REPOSITORY_DIRECTORY, MachineCluster
from tests.support.released import RELEASED_COMMITS, adapt_sdk_to_release, prepare_released_build
from tests.support.system import (
    SHARD_COUNT,
    SLICE_COUNT,
    compute_expected_digests,
    create_records,
    get_settled_digests,
    get_shard_index,
    remove_users,
)
from tests.support.waiting import WAIT_SECONDS

TEXTS = ["word1 word2 word3", "word4"]
# This user has records in the last slice only.
LAST_SLICE_USER_ID = f"u{SLICE_COUNT - 1}"


class SingleTrainerCluster(MachineCluster):
    """Only node a trains, so a job finds the checkpoint files on its own disk.

    A new leader may assign a shard to any node, and a job discards checkpoints that another node is slow to send.
    """

    def list_node_arguments(self, name):
        roles = [role for role in ALL_ROLES if name == "a" or role != "trainer"]
        return [*super().list_node_arguments(name), "--roles", *roles]


def check_worker_is_refused(cluster, build_directory):
    environment = {
        "PYTHONPATH": str(build_directory / "src"),
        "EXPUNGE_GATEWAY_URLS": cluster.get_url("b"),
        "EXPUNGE_TOKEN": cluster.secrets.token,
        "EXPUNGE_CA_FILE": str(cluster.ca_file),
    }
    result = run_expunge("worker", "--slots", 1, environment=environment)
    assert result.returncode == 1 and "install the cluster's release on the worker" in result.stderr, result.stderr


def count_unanswered_checkpoint_reads(cluster, shard_index):
    """Count the reads whose store timed out, or was avoided after a failed call. A missing or invalid file is none."""
    pattern = f"continuing without checkpoints of shard-{shard_index}/.*(did not answer|1 of 0 nodes must succeed)"
    paths = [path for name in NODE_NAMES for path in cluster.get_data_directory(name).glob("*/logs/trainer*.log")]
    assert paths
    return sum(len(re.findall(pattern, path.read_text())) for path in paths)


@pytest.mark.parametrize(
    ("release", "cluster_class"),
    [
        *((release, SingleTrainerCluster) for release in RELEASED_COMMITS),
        *((release, MachineCluster) for release in ("0.1.0", "0.2.0", "0.3.0")),
    ],
)
def test_upgrade_keeps_records_erasures_and_checkpoints(
    tmp_path, tmp_path_factory, monkeypatch, release, cluster_class
):
    adapt_sdk_to_release(monkeypatch, release)
    released_directory = prepare_released_build(release, tmp_path_factory)
    # A file of 0.1.0 names no model, so the upgraded nodes must take it from the stored specification.
    model_table = "" if release == "0.1.0" else '[model]\nname = "logistic"\n'
    with cluster_class(tmp_path, extra_tables=model_table, build_directory=released_directory) as cluster:
        cluster.start_nodes()
        children = psutil.Process(cluster.supervisors["a"].pid).children()
        assert {child.environ()["PYTHONPATH"] for child in children} == {str(released_directory / "src")}
        with cluster.create_client() as client:
            client.ingest(create_records())
            erasure_id = client.erase(["u0"], wait="purged").id
            old_shards = client.wait_until_settled(WAIT_SECONDS).shards
            old_prediction = client.predict(TEXTS)

            if release == "0.1.0":  # That release has no ledger archive, so the upgrade must set one.
                archive_key = f'ledger_archive = "{tmp_path / "archive"}"'
                for path in tmp_path.glob("*/etc/expunge.toml"):
                    path.write_text(path.read_text().replace("[cluster]\n", f"[cluster]\n{archive_key}\n"))
            assert get_json_output(*cluster.list_node_arguments("a"), "--compile-only") == {"is_compiled": True}
            if release != "0.1.0":  # That release has no workers.
                check_worker_is_refused(cluster, REPOSITORY_DIRECTORY)
            cluster.stop_node("a")
            result = run_expunge(*cluster.list_node_arguments("a"))
            assert result.returncode == 1 and "the nodes ['b', 'c'] run a release with another" in result.stderr

            for name in NODE_NAMES[1:]:
                cluster.stop_node(name)
            cluster.build_directory = REPOSITORY_DIRECTORY
            cluster.start_nodes()
            shards = client.wait_until_settled(WAIT_SECONDS).shards
            assert [shard.training_count for shard in shards] == [shard.training_count for shard in old_shards]
            prediction = client.predict(TEXTS)
            assert prediction.scores == old_prediction.scores and prediction.version >= old_prediction.version
            assert client.get_erasure(erasure_id).state == "purged"
            assert client.ingest(create_records(1)).accepted == 0
            if release != "0.1.0":
                check_worker_is_refused(cluster, released_directory)

            shard_index = get_shard_index(LAST_SLICE_USER_ID)
            unanswered_count = count_unanswered_checkpoint_reads(cluster, shard_index)
            assert client.erase([LAST_SLICE_USER_ID], wait="purged").matched_records == 1
            assert client.get_status().shards[shard_index].last_trained_slice_count == 1 or (
                cluster_class is MachineCluster
                and count_unanswered_checkpoint_reads(cluster, shard_index) > unanswered_count
            )
            remaining_records = remove_users(create_records(), ["u0", LAST_SLICE_USER_ID])
            assert get_settled_digests(client) == compute_expected_digests(remaining_records)
            assert all(client.audit_shard(index).is_match for index in range(SHARD_COUNT))

        if release == "0.7.0":
            # It would use another ledger archive, and ignore the claims and the pins.
            cluster.stop_node("a")
            environment = {"PYTHONPATH": str(released_directory / "src")}
            result = run_expunge(*cluster.list_node_arguments("a"), environment=environment)
            assert result.returncode == 1 and "this release reads 1 through 2" in result.stderr, result.stderr
