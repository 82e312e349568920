"""What each release has stored still opens, whole."""

import json
import tarfile
from pathlib import Path

import pytest

from expunge.cluster.temporary import TemporaryCluster
from tests.compatibility.create_fixture import TEXTS
from tests.support.commands import get_json_output
from tests.support.in_memory_shard import create_record
from tests.support.system import MODEL_TABLE, SHARD_COUNT, create_config, get_settled_digests
from tests.support.waiting import WAIT_SECONDS


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("format_version", [1])
def test_stored_cluster_serves_remembers_and_erases(tmp_path, format_version, is_restored):
    with tarfile.open(Path(__file__).with_name(f"format-{format_version}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    expected = json.loads((tmp_path / "expected.json").read_text())
    cluster = TemporaryCluster(tmp_path / "data", create_config().removeprefix(MODEL_TABLE), node_count=1)
    if is_restored:
        # A first start moves the stored cluster to this test's ports.
        cluster.start()
        cluster.stop()
        get_json_output("restore", "--data-directory", cluster.data_directory, "--backup", tmp_path / "backup")
    with cluster, cluster.create_client() as client:
        assert get_settled_digests(client) == expected["digests"]
        assert client.predict(TEXTS).scores == expected["scores"]
        erasure = client.get_erasure(expected["erasure_id"])
        assert (erasure.state, erasure.matched_records) == ("purged", 7)
        assert client.ingest([create_record("u0", 1, "replayed")]).suppressed == 1
        assert client.erase(["u4"]).wait_until("purged", WAIT_SECONDS).matched_records == 2
        # The stored checkpoints were loaded: only the user's last two slices were trained.
        assert (
            min(shard.last_trained_slice_count for shard in client.get_status().shards if shard.erasure_sequence == 2)
            == 2
        )
        assert all(client.audit_shard(index).is_match for index in range(SHARD_COUNT))
