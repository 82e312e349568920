"""A correction is stored only with a date, or with the statement that its record has none."""

import json
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.cli.commands.export import write_user_records
from expunge.config import EnsembleConfig
from expunge.data.records.arrow_records import decode_arrow_records
from expunge.data.records.dates import KEEP_UNDATED_METADATA
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_blocks, read_records
from tests.support.arrow_streams import encode_stream
from tests.support.record_inputs import REQUEST_FORMATS, decode_records

CORRECTION = {"user_id": "u1", "record_id": "m1", "text": "hello", "label": 0, "revision": 1}
MISSING_DATES = [{}, {"created_at": None}, {"created_at": "0001-01-01T00:00:00Z"}]


@pytest.mark.parametrize("entry_point", REQUEST_FORMATS)
def test_request_states_the_date_of_each_correction(entry_point, tmp_path):
    for fields in MISSING_DATES:
        with pytest.raises(InvalidInputError, match="record 1, field created_at: must be a date"):
            decode_records(entry_point, [CORRECTION | fields | {"revision": 0}, CORRECTION | fields], tmp_path)
    records = [CORRECTION | {"created_at": date} for date in ("2024-02-01", "undated")]
    dates = decode_records(entry_point, records, tmp_path)["created_at"].to_pylist()
    assert dates == [datetime(2024, 2, 1, tzinfo=UTC), None]


def test_metadata_of_an_arrow_stream_declares_its_nulls():
    table = pa.Table.from_pylist([CORRECTION], metadata=KEEP_UNDATED_METADATA)
    assert decode_arrow_records(encode_stream(table), EnsembleConfig())["created_at"].to_pylist() == [None]


@pytest.mark.parametrize("has_undated_correction", [False, True])
def test_parquet_export_that_has_lost_its_dates_is_refused(tmp_path, has_undated_correction):
    dates = ["2024-02-01", "undated" if has_undated_correction else "2024-02-02"]
    records = decode_records("json", [CORRECTION | {"created_at": date} for date in dates], tmp_path)
    write_user_records(records, path := tmp_path / "user.parquet", ".parquet")
    table = pq.read_table(path).drop_columns("created_at")
    pq.write_table(table if has_undated_correction else table.append_column("created_at", pa.nulls(2)), path)
    (block,) = read_blocks(path, EnsembleConfig(), RecordMapping(), is_ingest=True)
    assert [row.field for row in block.rejected_rows] == ["created_at"] * 2


def test_only_an_import_needs_the_dates_of_a_file(tmp_path):
    fields = [*MISSING_DATES, {"created_at": "NULL"}, {"created_at": 0}, {"created_at": " Undated"}]
    (path := tmp_path / "records.jsonl").write_text("\n".join(json.dumps(CORRECTION | item) for item in fields))
    (block,) = read_blocks(path, EnsembleConfig(), RecordMapping(), is_ingest=True)
    assert [row[:2] for row in block.rejected_rows] == [(line_number, "created_at") for line_number in range(1, 6)]
    assert block.records["created_at"].to_pylist() == [None]
    # An audit reads what an earlier release has stored.
    assert sum(map(len, read_records(path, EnsembleConfig()))) == len(fields)
