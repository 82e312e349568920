"""The check for missing values does not depend on how the rows are split into files."""

from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.data.readers.files import read_records
from expunge.errors import InvalidInputError


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-import-null-word-in-a-file-of-its-own.md")
def test_null_word_is_compared_with_the_ids_of_all_files(tmp_path):
    for index, user_ids in enumerate([["1", "2"], ["None", "None"]]):
        table = pa.table({"user_id": user_ids, "text": ["hi", "bye"], "label": [0, 1]})
        pq.write_table(table, tmp_path / f"part-{index}.parquet")
    with suppress(InvalidInputError):
        assert "None" not in pa.concat_tables(read_records(tmp_path, EnsembleConfig()))["user_id"].to_pylist()
