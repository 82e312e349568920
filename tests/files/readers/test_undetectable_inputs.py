"""Open bugs: inputs that are misread because they are also valid under another reading."""

import contextlib

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers import read_records
from tests.support.record_inputs import decode_records

RECORD = {"user_id": "u1", "text": "hello", "label": 0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/import-copied-delta-file.md")
def test_data_file_is_refused_outside_its_delta_table_too(tmp_path):
    (tmp_path / "table/_delta_log").mkdir(parents=True)
    path = tmp_path / "table/part-00000-8eba6a34-b517-4591-8a75-7c035f97e3d8-c000.snappy.parquet"
    pq.write_table(pa.Table.from_pylist([RECORD]), path)
    with pytest.raises(InvalidInputError, match="Delta"):
        list(read_records(path, EnsembleConfig()))
    with contextlib.suppress(InvalidInputError):
        assert list(read_records(path.rename(tmp_path / path.name), EnsembleConfig())) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/ingest-accepts-few-rounded-ids.md")
def test_request_with_one_rounded_id_string_is_refused(tmp_path):
    records = [RECORD | {"user_id": "1234567890123450000"}]
    with contextlib.suppress(InvalidInputError):
        assert len(decode_records("json", records, tmp_path)) == 0
