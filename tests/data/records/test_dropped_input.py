"""No part of a file or a directory is dropped, or read differently because of its neighbors."""

from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.data.records.arrow_records import decode_arrow_records
from expunge.errors import InvalidInputError
from expunge.files.readers import read_records
from tests.support.arrow_streams import encode_stream

ENSEMBLE = EnsembleConfig()
TABLE = pa.table({"user_id": ["ann"], "text": ["hello"], "label": [1]})
UTF8_UUID = UUID("34245d3c-5824-43c3-9521-2c28455d6633")


def read_table(path):
    return pa.concat_tables(read_records(path, ENSEMBLE))


def write_part(directory, table=TABLE):
    directory.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, directory / "part-0.parquet")


def test_partition_applies_to_the_subdirectories_of_an_imported_directory(tmp_path):
    root = tmp_path / "revision=3" / "records"
    write_part(root / "created_at=2024-02-01" / "HIVE_UNION_SUBDIR_1")
    (record,) = read_table(root).to_pylist()
    assert str(record["created_at"]) == "2024-02-01 00:00:00+00:00"
    assert "revision" not in record
    write_part(root / "is_deleted=true" / "HIVE_UNION_SUBDIR_1")
    with pytest.raises(InvalidInputError, match="may mark a deleted row"):
        read_table(root)


def test_dangling_symbolic_link_in_a_directory_is_refused_unless_it_is_hidden(tmp_path):
    write_part(tmp_path / "volume")
    write_part(root := tmp_path / "records")
    (root / "linked").symlink_to(tmp_path / "volume")
    (root / ".#lock.csv").symlink_to(tmp_path / "absent")
    assert len(read_table(root)) == 2
    (tmp_path / "volume").rename(tmp_path / "unmounted")
    with pytest.raises(InvalidInputError, match="linked: the target of the symbolic link"):
        read_table(root)


def test_byte_order_mark_before_a_quote_does_not_merge_rows(tmp_path):
    texts, path = ['\ufeff"first', "second", 'third"'], tmp_path / "records.tsv"
    path.write_bytes(("text\tuser_id\tlabel\n" + "".join(f"{text}\tann\t0\n" for text in texts)).encode())
    assert read_table(path)["text"].to_pylist() == texts


@pytest.mark.parametrize("entry_point", ["parquet", "arrow"])
def test_uuid_whose_bytes_are_valid_utf8_is_not_stored_as_text(entry_point, tmp_path):
    def decode_id(value, id_type):
        table = TABLE.set_column(0, "user_id", pa.array([value], id_type))
        write_part(tmp_path, table)
        records = (
            read_table(tmp_path) if entry_point == "parquet" else decode_arrow_records(encode_stream(table), ENSEMBLE)
        )
        return records["user_id"][0].as_py()

    assert decode_id(UTF8_UUID.bytes, pa.binary(16)) == str(UTF8_UUID)
    assert decode_id(b"user-00000000007", pa.binary(16)) == "user-00000000007"
    with pytest.raises(InvalidInputError, match="both text and UUIDs"):
        decode_id(UTF8_UUID.bytes, pa.binary())


def test_repeated_marker_column_of_a_parquet_file_is_refused(tmp_path):
    write_part(tmp_path, TABLE.append_column("status", [["new"]]).append_column("status", [["deleted"]]))
    with pytest.raises(InvalidInputError, match="several columns are named status"):
        read_table(tmp_path)
