"""The commands against a real cluster."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from expunge.cluster.temporary import TemporaryCluster
from expunge.files.synthetic import SyntheticData
from tests.support.commands import get_json_output, run_expunge

SHARD_COUNT = 4
SORT_KEYS = [("user_id", "ascending"), ("record_id", "ascending")]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[TemporaryCluster]:
    config_text = f"[ensemble]\nshard_count = {SHARD_COUNT}\n[training]\nslots_per_node = 1\n"
    with TemporaryCluster(tmp_path / "cluster", config_text) as cluster:
        yield cluster


def run_on_cluster(cluster: TemporaryCluster, *arguments: object, expected_status: int = 0) -> Any:
    return get_json_output(*arguments, "--data-directory", cluster.data_directory, expected_status=expected_status)


def write_table(path: Path, table: pa.Table) -> Path:
    pq.write_table(table, path)
    return path


def test_import_erase_export_audit_and_evaluate(cluster: TemporaryCluster, tmp_path: Path) -> None:
    data = SyntheticData(1e-4, seed=3)
    records = data.generate_chunk(0)
    records_path = write_table(tmp_path / "records.parquet", records)
    run_on_cluster(cluster, "import", records_path, "--wait")
    status = run_on_cluster(cluster, "status")
    assert (status["record_count"], status["voting_shards"]) == (len(records), SHARD_COUNT)
    assert run_on_cluster(cluster, "audit", "--records", records_path)["is_match"]

    remaining = records.filter(pc.field("user_id") != "7")
    erasure = run_on_cluster(cluster, "erase", "7", "007")
    assert (erasure["matched_records"], erasure["unmatched_count"]) == (len(records) - len(remaining), 1)
    prediction = run_on_cluster(cluster, "predict", "free money", "hello")
    assert prediction["version"] >= erasure["first_clean_version"]
    assert len(prediction["scores"]) == 2

    export_path = tmp_path / "export.parquet"
    assert run_on_cluster(cluster, "export", "--output", export_path)["record_count"] == len(remaining)
    expected_columns = remaining.sort_by(SORT_KEYS).to_pydict() | {"revision": [0] * len(remaining)}
    assert pq.read_table(export_path).sort_by(SORT_KEYS).to_pydict() == expected_columns
    assert export_path.stat().st_mode & 0o777 == 0o600

    assert run_on_cluster(cluster, "audit")["is_match"]
    assert run_on_cluster(cluster, "audit", "--records", export_path)["is_match"]
    stale_audit = run_on_cluster(cluster, "audit", "--records", records_path, expected_status=1)
    assert sum(not shard["is_match"] for shard in stale_audit["shards"]) == 1

    metrics = run_on_cluster(cluster, "evaluate", write_table(tmp_path / "test.parquet", data.generate_held_out(5000)))
    assert metrics["record_count"] == 5000
    assert metrics["auc"] > 0.65

    description = cluster.read_description()
    environment = {
        "EXPUNGE_GATEWAY_URLS": ",".join(description.gateway_urls),
        "EXPUNGE_TOKEN": description.predict_token,
    }
    assert "4 of 4 shards voting" in run_expunge("predict", "hello", environment=environment).stdout
    assert run_expunge("status", environment=environment).returncode == 1


def test_empty_shards_and_invalid_arguments(cluster: TemporaryCluster, tmp_path: Path) -> None:
    assert run_on_cluster(cluster, "predict", "hello", expected_status=1)["code"] == "no_clean_model"
    assert run_on_cluster(cluster, "export", "--output", tmp_path / "empty.parquet")["record_count"] == 0
    assert run_on_cluster(cluster, "audit")["is_match"]
    assert run_on_cluster(cluster, "audit", "--shard", SHARD_COUNT, expected_status=1)["code"] == "invalid_input"
    assert "error" in run_on_cluster(cluster, "remove-node", "unknown", expected_status=1)

    path = tmp_path / "one.csv"
    path.write_text("author,text,label\nu1,hello,1\n")
    audit = run_on_cluster(cluster, "audit", "--records", path, "--user-id-column", "author", expected_status=1)
    assert [shard["served_digest"] for shard in audit["shards"] if not shard["is_match"]] == [None]
    run_on_cluster(cluster, "import", path, "--user-id-column", "author", "--wait")
    audit = run_on_cluster(cluster, "audit", "--records", tmp_path / "empty.parquet", expected_status=1)
    assert [shard["computed_digest"] for shard in audit["shards"] if not shard["is_match"]] == [None]
