"""A running cluster gains named labels."""

import random
import struct

import pyarrow as pa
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
from tests.support.ensembles import build_ensemble
from tests.support.in_memory_shard import create_record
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

        client.promote_ensemble("next")
        check_open_inference(send, client.predict(TEXTS[:1], features=FEATURES[:1]))
        families = text_string_to_metric_families(send("GET", "/metrics").body.decode())
        samples = [sample for family in families for sample in family.samples if sample.name.endswith("score_count")]
        assert {"spam", "scam"} <= {sample.labels["label"] for sample in samples if sample.value >= 2}
