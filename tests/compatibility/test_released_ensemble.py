"""A cluster of release 0.1.0 moves to the current default model, and keeps its configuration file and its erasures."""

import json
import tarfile
from pathlib import Path

from expunge.cluster.temporary import TemporaryCluster
from tests.compatibility.create_fixture import TEXTS
from tests.support.ensembles import build_ensemble
from tests.support.in_memory_shard import create_record
from tests.support.system import MODEL_TABLE, create_config
from tests.support.waiting import WAIT_SECONDS


def test_released_cluster_moves_to_subword(tmp_path):
    with tarfile.open(Path(__file__).with_name("format-1.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    erasure_id = json.loads((tmp_path / "expected.json").read_text())["erasure_id"]
    cluster = TemporaryCluster(tmp_path / "data", create_config().removeprefix(MODEL_TABLE), node_count=1)
    with cluster, cluster.create_client() as client:
        record_count = client.wait_until_settled(WAIT_SECONDS).record_count
        build_ensemble(client, "next", {"ensemble": {"shard_count": 3}, "model": {"name": "subword"}})
        client.promote_ensemble("next")
        client.delete_ensemble("default")
        cluster.start()
        assert client.wait_until_settled(WAIT_SECONDS).record_count == record_count
        assert (client.get_specification().model.name, client.predict(TEXTS).ensemble) == ("subword", "next")
        assert client.ingest([create_record("u0", 1, "replayed")]).suppressed == 1
        assert client.get_receipt(erasure_id).receipt.erasures[0].matched_records == 7
        assert client.erase(["u4"]).wait_until("purged", WAIT_SECONDS).matched_records == 2
        assert all(client.audit_shard(index).is_match for index in range(3))
