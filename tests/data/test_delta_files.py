"""A data file that `deltalake` wrote is recognized outside its table."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.data.readers import read_records
from expunge.errors import InvalidInputError


def test_file_whose_footer_names_delta_rs_is_refused(tmp_path):
    path = tmp_path / "records.parquet"
    pq.write_table(pa.Table.from_pylist([{"user_id": "u1", "text": "hello", "label": 0}]), path)
    # Arrow cannot set the writer's name. A replacement of the same length keeps the footer valid.
    writer_name = pq.read_metadata(path).created_by.encode()
    path.write_bytes(path.read_bytes().replace(writer_name, b"delta-rs version py-1.8.0".ljust(len(writer_name))))
    with pytest.raises(InvalidInputError, match="Delta"):
        list(read_records(path, EnsembleConfig()))
