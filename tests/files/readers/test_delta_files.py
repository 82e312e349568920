"""A data file that `deltalake` wrote is recognized outside its table."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers import read_records


def test_file_whose_footer_names_delta_rs_is_refused(tmp_path):
    path = tmp_path / "records.parquet"
    pq.write_table(pa.Table.from_pylist([{"user_id": "u1", "text": "hello", "label": 0}]), path)
    # Arrow cannot set the writer's name. A replacement of the same length keeps the footer valid.
    writer_name = pq.read_metadata(path).created_by.encode()
    path.write_bytes(path.read_bytes().replace(writer_name, b"delta-rs version py-1.8.0".ljust(len(writer_name))))
    with pytest.raises(InvalidInputError, match="Delta"):
        list(read_records(path, EnsembleConfig()))


@pytest.mark.parametrize("name", ["deletion_vector_0c6cbaaf.bin", "_change_data/day=1/cdc-00000-924d9ac7.c000.parquet"])
def test_table_that_was_copied_without_its_log_is_refused(tmp_path, name):
    path = tmp_path / "part-00000.parquet"
    pq.write_table(pa.Table.from_pylist([{"user_id": "u1", "text": "hello", "label": 0}]), path)
    (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / name).write_bytes(b"1")
    with pytest.raises(InvalidInputError, match="Delta"):
        list(read_records(path, EnsembleConfig()))
