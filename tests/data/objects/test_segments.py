import io

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.data.kernels.columns import create_hash_column, get_hashes
from expunge.data.kernels.packed_integers import pack_integers, unpack_integers
from expunge.data.kernels.row_removal import remove_rows
from expunge.data.objects import segments
from expunge.errors import InvariantError
from tests.support.in_memory_shard import create_record, create_table


def create_segment_table(row_count: int, feature_count: int = 0) -> pa.Table:
    ensemble, generator = EnsembleConfig(feature_count=feature_count), np.random.default_rng(row_count)
    records = [
        create_record(f"u{row}", None if row % 5 == 4 else 0, str(row) if row % 2 else None)
        | {"text": "é" * (row % 300), "features": generator.normal(size=feature_count).tolist()}
        for row in range(row_count)
    ]
    # The hashes of different users can share their first word.
    user_hashes = generator.integers(0, 20, (row_count, 2), np.uint64)
    record_hashes = generator.integers(0, 2**64, (row_count, 2), np.uint64)
    columns = [create_hash_column(user_hashes), create_hash_column(record_hashes), pa.array(range(row_count))]
    return pa.table(
        [*create_table(records, ensemble).columns, *columns, range(1, len(records) + 1)],
        segments.get_segment_schema(ensemble),
    )


@pytest.mark.parametrize(("row_count", "feature_count"), [(1, 0), (700, 0), (25_000, 0), (1, 1), (700, 3)])
def test_segment_is_a_parquet_file_whose_index_gives_the_same_records(row_count: int, feature_count: int) -> None:
    table = create_segment_table(row_count + 1, feature_count).slice(1)
    data, user_filter = segments.encode_segment(table)
    assert segments.decode_segment(bytes(data), table.column_names) == table
    assert pq.read_table(io.BytesIO(data)).to_pydict() == table.drop_columns(["user_hash", "record_hash"]).to_pydict()
    filter_data = data[user_filter.offset : user_filter.offset + user_filter.size]
    assert segments.may_contain_users(filter_data, segments.get_filter_keys(get_hashes(table["user_hash"])[-1:]))
    assert not segments.may_contain_users(filter_data, np.array([20], np.uint64))


def test_texts_are_decoded_without_a_copy() -> None:
    data = pa.py_buffer(segments.encode_segment(create_segment_table(25_000))[0])
    texts = segments.decode_segment(memoryview(data).cast("B"), ["text"])["text"].chunk(0).buffers()[2]
    assert data.address < texts.address < data.address + data.size


def test_texts_in_several_pages_are_decoded_from_parquet(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(segments, "_MAX_PAGE_BYTES", 1000)
    table = create_segment_table(5000)
    assert segments.decode_segment(segments.encode_segment(table)[0], table.column_names) == table


def test_parquet_file_without_an_index_is_refused() -> None:
    file = io.BytesIO()
    pq.write_table(create_segment_table(3), file)
    with pytest.raises(InvariantError):
        segments.decode_segment(file.getvalue(), ["text"])


@pytest.mark.parametrize("width", [0, 1, 7, 8, 13, 56, 57, 63])
def test_packed_integers_keep_their_values(width: int) -> None:
    values = np.random.default_rng(width).integers(0, 2**width, 333) - 5
    data, minimum, packed_width = pack_integers(values)
    padded = np.concatenate([data, np.full(8, 255, np.uint8)])
    assert unpack_integers(padded, len(values), minimum, packed_width).tolist() == values.tolist()


@pytest.mark.parametrize("feature_count", [0, 3])
@pytest.mark.parametrize("rows", [[], [0], [39], [0, 1, 7, 8, 38, 39], list(range(40))])
def test_row_removal_equals_a_filter(feature_count: int, rows: list[int]) -> None:
    table = create_segment_table(45, feature_count).slice(3, 40)
    assert remove_rows(table, np.array(rows, np.int64)) == table.filter(~np.isin(np.arange(40), rows))
