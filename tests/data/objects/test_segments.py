import io
import random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.data.kernels import packed_rows
from expunge.data.kernels.columns import create_hash_column, get_hashes
from expunge.data.kernels.row_removal import remove_rows
from expunge.data.objects import segments
from expunge.data.objects.cleared_ranges import clear_ranges, decode_ranges
from expunge.data.records.extra_fields import EXTRA_FEATURES_FIELD, LABELS_FIELD, WEIGHT_FIELD
from expunge.errors import InvariantError
from tests.support.in_memory_shard import create_record, create_table
from tests.support.segment_v1 import encode_segment_v1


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


def add_extra_values(table: pa.Table) -> pa.Table:
    rows = range(table.num_rows)
    labels = pa.array([None if row % 3 else row % 2 for row in rows], pa.int8())
    return (
        table.set_column(table.column_names.index("label"), "label", labels)
        .append_column(
            LABELS_FIELD,
            [pa.array([f'{{"name{row // 2}":1}}' if row % 7 else None for row in rows], LABELS_FIELD.type)],
        )
        .append_column(WEIGHT_FIELD, [pa.array([row / 4 if row % 4 else None for row in rows], pa.float32())])
        .append_column(
            EXTRA_FEATURES_FIELD,
            [pa.array([[row] * (row % 3) if row % 5 else None for row in rows], EXTRA_FEATURES_FIELD.type)],
        )
    )


@pytest.mark.parametrize("encode_segment", [segments.encode_segment, encode_segment_v1])
@pytest.mark.parametrize(("row_count", "feature_count"), [(1, 0), (700, 0), (25_000, 0), (1, 1), (700, 3)])
def test_segment_gives_the_same_records(encode_segment, row_count: int, feature_count: int) -> None:
    table = create_segment_table(row_count + 1, feature_count).slice(1)
    data, user_filter = encode_segment(table)
    assert segments.decode_segment(bytes(data), table.column_names) == table
    filter_data = data[user_filter.offset : user_filter.offset + user_filter.size]
    assert segments.may_contain_users(filter_data, segments.get_filter_keys(get_hashes(table["user_hash"])[-1:]))
    assert not segments.may_contain_users(filter_data, np.array([20], np.uint64))


def test_texts_in_several_pages_of_format_1_are_decoded_from_parquet() -> None:
    table = create_segment_table(5000)
    reader = segments.open_segment(encode_segment_v1(table, max_page_bytes=1000)[0])
    assert reader.read_table(table.column_names) == table
    assert reader.read_texts()[0].tobytes().decode() == "".join(table["text"].to_pylist())


@pytest.mark.parametrize("has_extra_values", [False, True])
@pytest.mark.parametrize("seed", range(5))
def test_cleared_segment_has_the_remaining_records_and_no_value_of_the_others(seed, has_extra_values) -> None:
    def clear_rows(table: pa.Table):
        data, remaining, generator = segments.encode_segment(table)[0], table, np.random.default_rng(seed)
        for rows in ([0, 1, 299], np.sort(generator.choice(297, 60, replace=False))):
            clear_ranges(data, segments.RowSegmentReader(data).list_cleared_ranges(np.array(rows))[0])
            remaining = remaining.filter(~np.isin(np.arange(remaining.num_rows), rows))
            columns = segments.get_segment_schema(EnsembleConfig()).names
            assert segments.decode_segment(data, columns).equals(remaining)
        return data, remaining

    table = create_segment_table(300)
    user_hashes = np.random.default_rng(seed).integers(1, 2**64, (150, 2), np.uint64).repeat(2, axis=0)
    table = table.set_column(table.column_names.index("user_hash"), "user_hash", create_hash_column(user_hashes))
    table = add_extra_values(table) if has_extra_values else table
    data, remaining = clear_rows(table)

    filter_range = segments.encode_segment(table)[1]
    user_filter = data[filter_range.offset :][: filter_range.size]
    for name in ("user_hash", "record_hash"):
        remaining_words = set(get_hashes(remaining[name]).ravel())
        for word in get_hashes(table[name]).ravel():
            assert (word.tobytes() in bytes(data)) == (word in remaining_words)
    for word in user_hashes[:, 0]:
        assert segments.may_contain_users(user_filter, np.array([word])) == (word.tobytes() in bytes(data))
    # Nothing but the header, the dictionaries and the remaining rows is left.
    rows_size = segments.RowSegmentReader(data).count_row_bytes() + packed_rows.PADDING_BYTES
    all_rows = np.arange(remaining.num_rows)
    clear_ranges(data, segments.RowSegmentReader(data).list_cleared_ranges(all_rows)[0])
    assert not any(user_filter) and not any(data[-rows_size:])


def clear_unless_values_remain(table: pa.Table, rows: np.ndarray) -> bytes | None:
    data = segments.encode_segment(table)[0]
    if (reader := segments.RowSegmentReader(data)).retains_values(rows):
        return None
    clear_ranges(data, reader.list_cleared_ranges(rows)[0])
    return bytes(data)


def decode_fields(data: bytes) -> dict:
    """Return the width, the minimum and the values, also under nulls, of each field that is no position or size."""
    reader = segments.RowSegmentReader(data)
    names = reader._header.fields.keys() - {"user_hash", *reader._header.string_names}
    fields = {name: (reader._header.fields[name][1:], reader._read_field(name).tolist()) for name in names}
    return fields | {"label values": reader._read_label_values().to_pylist(), "columns": reader._header.extra_columns}


FIELD_VALUES = {
    "created_at": [1_700_000_000_123_457, 1_700_000_000_123_458, 1_700_086_400_000_000, 1_600_000_000_000_001, None],
    "weight": [0.3719, 0.372, 1.0, 25.0, None],
    "label": [0, 1, None],
    "labels": ['{"a":1}', '{"b":1}', '{"c":0}', None],
    "batch_number": [1, 2, 3, 77],
    "revision": [0, 1, 1_700_000_000],
    "record_id": ["id", "longer id", None],
}


@pytest.mark.parametrize("name", FIELD_VALUES)
def test_cleared_segment_has_the_fields_of_one_that_never_had_the_rows(name: str) -> None:
    table, generator, cleared_count = create_segment_table(6), random.Random(name), 0
    for _ in range(300):
        values = generator.choices(generator.sample(FIELD_VALUES[name], generator.randint(1, 3)), k=table.num_rows)
        if name in table.column_names:
            column = pa.array(values, table[name].type)
            original = table.set_column(table.column_names.index(name), name, column)
        else:
            field = WEIGHT_FIELD if name == "weight" else LABELS_FIELD
            original = table.append_column(field, [pa.array(values, field.type)])
        rows = np.sort(generator.sample(range(4), generator.randint(1, 2)))
        if (data := clear_unless_values_remain(original, rows)) is not None:
            expected_data = bytes(segments.encode_segment(remove_rows(original, rows))[0])
            assert decode_fields(data) == decode_fields(expected_data), f"{values=}, {rows=}"
            cleared_count += 1
    assert 30 < cleared_count < 300


def test_rows_that_a_disk_has_lost_are_not_taken_for_cleared_ones() -> None:
    data = segments.encode_segment(create_segment_table(50))[0]
    for end in range(len(data) - packed_rows.PADDING_BYTES):
        with pytest.raises(InvariantError):
            segments.open_segment(data[: end + packed_rows.PADDING_BYTES - 1])
    *_, (start, end) = decode_ranges(segments.RowSegmentReader(data).list_cleared_ranges(np.array([7]))[0])
    data[start:end] = bytes(end - start)
    with pytest.raises(InvariantError, match="49 rows, expected 50"):
        segments.open_segment(data)


def test_header_has_no_date_of_a_single_record() -> None:
    microseconds = np.array([1_700_000_000_123_457, 1_700_086_400_000_000])
    (_, width, minimum), *_ = packed_rows.create_fields([microseconds]).tolist()
    assert minimum % 2**36 == 0 and minimum <= microseconds[0] and microseconds[1] < minimum + 2**width


def test_parquet_file_without_an_index_is_refused() -> None:
    file = io.BytesIO()
    pq.write_table(create_segment_table(3), file)
    with pytest.raises(InvariantError):
        segments.decode_segment(file.getvalue(), ["text"])


@pytest.mark.parametrize("width", [0, 1, 7, 8, 13, 56, 57, 63])
def test_fields_keep_their_values(width: int) -> None:
    columns = np.random.default_rng(width).integers(0, 2**width, (3, 333)) - (5 if width < 57 else 0)
    fields, data, starts = packed_rows.create_fields(columns), np.zeros(33 * 334, np.uint8), 33 * np.arange(333)
    packed_rows.write_fields(data, starts, fields, columns)
    assert [packed_rows.read_field(data, starts, fields, index).tolist() for index in range(3)] == columns.tolist()


@pytest.mark.parametrize("feature_count", [0, 3])
@pytest.mark.parametrize("rows", [[], [0], [39], [0, 1, 7, 8, 38, 39], list(range(40))])
def test_row_removal_equals_a_filter(feature_count: int, rows: list[int]) -> None:
    table = create_segment_table(45, feature_count).slice(3, 40)
    assert remove_rows(table, np.array(rows, np.int64)) == table.filter(~np.isin(np.arange(40), rows))
