"""A running cluster gains named labels."""

import random
import shutil
import struct

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from expunge.config import EnsembleConfig
from expunge.data.records.schema import validate_records
from expunge.errors import InvalidInputError
from expunge.models.arrow_inputs import get_inputs
from expunge.models.ensemble import create_ensemble
from expunge.models.weights import compute_weights_digest
from expunge.training.audit import train_records
from tests.support.commands import get_json_output
from tests.support.ensembles import build_ensemble
from tests.support.in_memory_shard import create_record
from tests.support.restores import run_backup, run_restore
from tests.support.system import create_config, create_records, remove_users, send_request
from tests.support.waiting import WAIT_SECONDS

NAMES = ["spam", "scam"]
LABEL_KEYS = {"label_names": NAMES, "default_label_name": "spam", "extra_feature_count": 2}
PLUG_IN_CONFIG = {
    "ensemble": LABEL_KEYS | {"shard_count": 3},
    "model": {"name": "tests.support.label_plug_ins:LabelCounts"},
}
DECLARED = replace(EnsembleConfig(), **LABEL_KEYS | {"label_names": tuple(NAMES)})
TEXTS, FEATURES = ["word1 word2 word3", "word4"], [[2, -1], None]


def create_labeled_records(count):
    generator = random.Random(0)
    return [
        create_record(f"u{index % 40}", index % 5, f"n{index}")
        | {
            "label": generator.choice([None, None, 0, 1]),
            "labels": {name: generator.choice([0, 1, None]) for name in NAMES},
            "weight": generator.choice([None, 0.5, 2]),
            "features": generator.choice([None, [index % 3, -1]]),
        }
        for index in range(count)
    ]


def create_table(records):
    return validate_records(pa.Table.from_struct_array(pa.array(records)), DECLARED)


def check_ensemble(client, name, records):
    """Check that the ensemble serves what a new cluster would train from `records`."""
    specification = client.get_ensemble(name).specification
    voters, status = (
        train_records(create_table(records), specification),
        client.wait_until_settled(WAIT_SECONDS, ensemble=name),
    )
    assert [shard.model_digest for shard in status.shards] == [
        compute_weights_digest(item).hex() for item in voters.values()
    ]
    inputs = get_inputs(pa.table({"text": TEXTS, "features": FEATURES}), specification.ensemble.extra_feature_count)
    expected = create_ensemble(specification).replace_voters(voters).compute_scores(inputs)
    for count in (1, 2):
        prediction = client.predict(TEXTS[:count], features=FEATURES[:count], ensemble=name)
        if specification.ensemble.label_names:
            assert list(prediction.outputs) == NAMES
            assert [output.scores for output in prediction.outputs.values()] == expected[:count].T.tolist()
            assert [output.labels for output in prediction.outputs.values()] == (expected[:count] >= 0.5).T.tolist()
            assert (prediction.scores, prediction.labels) == (
                prediction.outputs["spam"].scores,
                prediction.outputs["spam"].labels,
            )
        else:
            assert (prediction.scores, prediction.outputs) == (expected[:count].tolist(), {})
    assert client.audit_shard(0, ensemble=name).is_match


def check_thresholds(client, flags):
    """This promotes the ensemble "next"."""
    assert client.set_thresholds("default", {"label": 0}) == {"label": 0}
    assert client.set_thresholds("next", {"spam": 1, "scam": 1}) == {"spam": 1, "scam": 1}
    assert get_json_output("ensemble", "thresholds", "next", "scam=0", *flags)["thresholds"] == {"spam": 1, "scam": 0}
    with pytest.raises(InvalidInputError, match="only for: spam, scam"):
        client.set_thresholds("next", {"label": 0.5})
    assert client.predict(TEXTS).labels == [1, 1]
    client.promote_ensemble("next")
    assert [output.labels for output in client.predict(TEXTS).outputs.values()] == [[0, 0], [1, 1]]
    assert client.set_thresholds("next", {"spam": None, "scam": None}) == {"spam": 0.5, "scam": 0.5}


def check_open_inference(send, prediction):
    metadata = send("GET", "/v2/models/expunge").body
    assert [tensor["name"] for tensor in metadata["inputs"]] == ["text", "features"]
    assert [tensor["name"] for tensor in metadata["outputs"]][:4] == ["score", "label", "spam.score", "spam.label"]
    inputs = [
        {"name": "features", "datatype": "FP32", "shape": [1, 2], "data": FEATURES[0]},
        {"name": "text", "datatype": "BYTES", "shape": [1], "data": TEXTS[:1]},
    ]
    outputs = send("POST", "/v2/models/expunge/infer", {"inputs": inputs}).body["outputs"]
    assert {tensor["name"]: tensor["data"] for tensor in outputs}["scam.score"] == prediction.outputs["scam"].scores
    body = {"inputs": inputs, "outputs": [{"name": "scam.score", "parameters": {"binary_data": True}}]}
    assert send("POST", "/v2/models/expunge/infer", body).body.endswith(
        struct.pack("<d", *prediction.outputs["scam"].scores)
    )
    assert send("POST", "/v2/models/default/infer", body).status == 400


def test_cluster_gains_labels_and_keeps_its_ledger(start_cluster):
    cluster = start_cluster(create_config())
    description, old_records, new_records = cluster.read_description(), create_records(40), create_labeled_records(200)

    def send(method, path, body=None):
        return send_request(description.predictor_urls[0], method, path, description.token, body)

    flags = ["--data-directory", cluster.data_directory]
    with cluster.create_client() as client:
        client.ingest(old_records)
        client.erase(["u0"])
        with pytest.raises(InvalidInputError, match="create an ensemble with"):
            client.ingest(new_records)
        with pytest.raises(InvalidInputError, match="no ensemble has extra_feature_count"):
            client.predict(TEXTS, features=FEATURES)
        build_ensemble(client, "next", PLUG_IN_CONFIG)
        assert client.ingest(new_records).suppressed == 5
        with pytest.raises(InvalidInputError, match=r"record 0, field labels: has the name sapm, .* \(spam, scam\)"):
            client.ingest([new_records[1] | {"labels": {"sapm": 1}}])
        client.erase(["u1"], wait="purged")
        records = remove_users(old_records + new_records, ["u0", "u1"])
        for name in ("default", "next"):
            check_ensemble(client, name, records)

        check_thresholds(client, flags)
        check_open_inference(send, client.predict(TEXTS[:1], features=FEATURES[:1]))
        families = text_string_to_metric_families(send("GET", "/metrics").body.decode())
        samples = [sample for family in families for sample in family.samples if sample.name.endswith("score_count")]
        assert {"spam", "scam"} <= {sample.labels["label"] for sample in samples if sample.value >= 2}


def test_files_and_backups_keep_every_field(start_cluster, tmp_path):
    config_text = '[ensemble]\nshard_count = 2\nlabel_names = ["spam", "scam"]\nextra_feature_count = 2\n'
    cluster = start_cluster(config_text, node_count=1)
    flags, paths = (
        ["--data-directory", cluster.data_directory],
        {name: tmp_path / name for name in ("train.csv", "export.parquet", "scores.parquet", "backup")},
    )
    get_json_output("generate", "--scale", 1e-5, "--label-names", "spam,scam", "--output", paths["train.csv"])
    imported = get_json_output("import", paths["train.csv"], *flags)
    assert imported["accepted"] == 3000 and all(sum(counts) < 2900 for counts in imported["label_counts"].values())
    record = {
        "user_id": "u",
        "record_id": "r",
        "text": "a",
        "created_at": "2024-01-01T00:00:00Z",
        "labels": {"spam": 1},
    }
    with cluster.create_client() as client:
        client.ingest([record, record | {"revision": 1, "labels": {"scam": 1}, "weight": 2, "features": [1, 2]}])
        client.set_thresholds("default", {"scam": 0.25})
        # This ensemble reads none of the extra fields, and is the source of the export.
        build_ensemble(client, "single", {"ensemble": {"label_names": [], "shard_count": 3}})
        digests = [shard.model_digest for shard in client.wait_until_settled(WAIT_SECONDS).shards]
        expected = client.predict(TEXTS)
    get_json_output("export", "--ensemble", "single", "--output", paths["export.parquet"], *flags)
    rows = pq.read_table(paths["export.parquet"], filters=[("user_id", "=", "u")]).to_pylist()
    assert [(row["labels"], row["weight"], row["features"]) for row in rows] == [('{"scam":1}', 2, [1, 2])]
    assert get_json_output("audit", "--records", paths["export.parquet"], *flags)["is_match"]
    results = get_json_output("evaluate", paths["export.parquet"], *flags)["ensembles"]
    assert [(item["label"], item["auc"] > 0.9) for item in results] == [("spam", True), ("scam", True)]
    options = ["--label", "scam", "--unsharded", "--learning-rate", 0.35, "--shard-dropout"]
    result = get_json_output("evaluate", paths["export.parquet"], *options, *flags)
    assert result["shard_dropout"]["results"][0]["recall_at_1_percent_fpr"] == results[1]["recall_at_1_percent_fpr"]
    assert result["unsharded"]["metrics"]["auc"] > 0.9
    flagged_counts = get_json_output("score", paths["train.csv"], "--output", paths["scores.parquet"], *flags)[
        "flagged_counts"
    ]
    scores = pq.read_table(paths["scores.parquet"])
    assert scores["line"].to_pylist() == list(range(2, 3002))
    assert 0 < flagged_counts["scam"] == sum(score >= 0.25 for score in scores["scam.score"].to_pylist())

    run_backup(cluster, paths["backup"])
    cluster.stop()
    shutil.rmtree(cluster.data_directory / "node-0" / "objects")
    run_restore(cluster, paths["backup"])
    cluster.start()
    with cluster.create_client() as client:
        assert [shard.model_digest for shard in client.wait_until_settled(WAIT_SECONDS).shards] == digests
        assert client.predict(TEXTS).outputs == expected.outputs
        assert client.get_ensemble("default").thresholds == {"spam": 0.5, "scam": 0.25}
        assert client.audit_shard(0).is_match
