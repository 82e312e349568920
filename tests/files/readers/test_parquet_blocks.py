"""The size of a Parquet file's blocks does not depend on how well its values are encoded."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.files.readers import RecordMapping, read_blocks
from expunge.files.readers.blocks import BLOCK_BYTES

# 120 MB when decoded.
ROW_COUNT = 4000
ROW_BYTES = 30_000


def check_blocks(path, ensemble, expected_rejected_rows):
    user_ids, rejected_rows = [], []
    for block in read_blocks(path, ensemble, RecordMapping()):
        assert block.records.get_total_buffer_size() <= 6 * BLOCK_BYTES
        user_ids += map(int, block.records["user_id"].to_pylist())
        rejected_rows += [row.position for row in block.rejected_rows]
    assert rejected_rows == expected_rejected_rows
    assert user_ids == [index for index in range(ROW_COUNT) if index + 1 not in rejected_rows]


def create_table(**columns):
    return pa.table({"user_id": np.arange(ROW_COUNT), "label": np.zeros(ROW_COUNT, np.int8), **columns})


@pytest.mark.parametrize("encoding", ["dictionary", "categorical", "delta"])
def test_repeated_texts_are_read_in_bounded_blocks(encoding, tmp_path):
    texts = pa.DictionaryArray.from_arrays([None, 0, *[1] * (ROW_COUNT - 3), None], ["short", "x" * ROW_BYTES])
    options = {"store_schema": encoding == "categorical"}
    if encoding == "delta":
        texts = texts.dictionary_decode()
        options = {"use_dictionary": False, "column_encoding": {"text": "DELTA_BYTE_ARRAY"}}
    pq.write_table(create_table(text=texts), tmp_path / "records.parquet", **options)
    check_blocks(tmp_path / "records.parquet", EnsembleConfig(), [1, ROW_COUNT])


def test_repeated_features_are_read_in_bounded_blocks(tmp_path):
    feature_count = 4096
    features = pa.FixedSizeListArray.from_arrays(np.zeros(ROW_COUNT * feature_count, np.float32), feature_count)
    pq.write_table(create_table(features=features), tmp_path / "records.parquet")
    check_blocks(tmp_path / "records.parquet", EnsembleConfig(feature_count=feature_count), [])
