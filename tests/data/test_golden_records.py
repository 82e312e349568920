"""Records with one `label` keep the hashes, batches and weights of release 0.7.0, whose segments can be read."""

import numpy as np
import pyarrow as pa
import pytest
from blake3 import blake3

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.data.objects.batches import decode_shard_range, encode_batch, read_batch_version
from expunge.data.objects.segments import decode_segment, get_segment_schema
from expunge.data.records.placement import compute_record_hashes
from expunge.data.records.schema import get_revisions, validate_records
from expunge.data.tombstones.index import TombstoneIndex
from expunge.models.weights import compute_weights_digest
from expunge.training.audit import train_records
from tests.support.segment_v1 import encode_segment_v1, find_footer

KEY = bytes(range(32))
# By the model, the feature count, and whether the records have revisions.
GOLDEN_DIGESTS = {
    ("subword", 0, False): "dbdc1d18a989 20f509824707 07c2ce3af27b 31ec2eb8d7e7 c0f26f046bab",
    ("subword", 0, True): "7b1756f563ee 357a07d16b63 75300c39d6b8 31ec2eb8d7e7 c62d4505793b",
    ("logistic", 3, True): "1cf65fea499a 9b3ef4d4d758 a954095eacba 31ec2eb8d7e7 0176aeeba0be",
}


def create_records(ensemble, has_revisions):
    records = [
        {
            "user_id": f"user-{index % 37}",
            "record_id": f"m{index}" if index % 5 else None,
            "label": int(index % 3 == 0),
            "created_at": f"2024-{1 + index % 4:02}-15T12:00:00Z" if index % 7 else None,
            "revision": index % 4 if has_revisions and index % 5 else 0,
        }
        | (
            {"features": [index % 3, index / 8, -1]}
            if ensemble.feature_count
            else {"text": f"héllo {index % 3} {index}"}
        )
        for index in range(200)
    ]
    return validate_records(pa.Table.from_pylist(records), ensemble)


@pytest.mark.parametrize(("model_name", "feature_count", "has_revisions"), GOLDEN_DIGESTS)
def test_single_label_records_keep_their_bits(model_name, feature_count, has_revisions):
    ensemble = EnsembleConfig(shard_count=1, seed=7, feature_count=feature_count)
    table = create_records(ensemble, has_revisions)
    batch = encode_batch(table, {0: ensemble}, KEY, TombstoneIndex(KEY), 0)
    records = decode_shard_range(batch.data[batch.index_size :], ensemble, read_batch_version(batch.data))
    columns = [*records.columns[:7], pa.array(np.ones(len(records), np.int64)), pa.array(get_revisions(records))]
    segment, user_filter = encode_segment_v1(pa.Table.from_arrays(columns, schema=get_segment_schema(ensemble)))
    assert decode_segment(segment, table.column_names).equals(table)
    # The Parquet footer names the release of pyarrow, so the digest ends before it.
    footer_offset = find_footer(segment)
    model = ModelConfig(model_name, version=2 if model_name == "subword" else 1)
    parts = [
        compute_record_hashes(table, ensemble).tobytes(),
        batch.data,
        segment[:footer_offset],
        user_filter.digest,
        compute_weights_digest(train_records(table, TrainingSpecification(ensemble, model))[0]),
    ]
    actual = " ".join(blake3(part).hexdigest(6) for part in parts)
    assert actual == GOLDEN_DIGESTS[model_name, feature_count, has_revisions]
