"""No flag, conversion or flipped bit stores a record under an id that its user's erasure would miss."""

import json
from decimal import Decimal
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.cli.commands.export import write_user_records
from expunge.config import EnsembleConfig
from expunge.data.records.json_records import decode_json_bodies
from expunge.data.records.schema import concatenate_records
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_records
from expunge.files.writers import write_tables

ENSEMBLE = EnsembleConfig()
EXACT_IDS = [Random(index).randrange(10**18, 2 * 10**18) for index in range(60)]
ROUNDED_IDS = {
    "exact_value": [int(float(value)) for value in EXACT_IDS],
    "shortest_digits": [int(Decimal(repr(float(value)))) for value in EXACT_IDS],
    "negative": [-int(float(value)) for value in EXACT_IDS],
}


def read_file(path, **options):
    return concatenate_records(read_records(path, ENSEMBLE, RecordMapping(**options)))


def create_rows(user_ids):
    return [{"user_id": str(user_id), "text": "a", "label": 1} for user_id in user_ids]


def write_users(path, user_ids):
    write_tables([pa.Table.from_pylist(create_rows(user_ids))], path, path.suffix[1:], None)
    return path


@pytest.mark.parametrize("suffix", ["csv", "jsonl"])
def test_legacy_encoding_does_not_apply_to_utf8(tmp_path, suffix):
    text = write_users(path := tmp_path / f"a.{suffix}", ["ann", "josé"]).read_text()
    for encoding in ("cp1252", "utf-8-sig"):
        path.write_text(text, encoding)
        assert read_file(path, encoding="cp1252")["user_id"].to_pylist() == ["ann", "josé"]
    path.write_text(text, "utf-8")
    with pytest.raises(InvalidInputError, match="valid UTF-8, which --encoding cp1252 would read"):
        read_file(path, encoding="cp1252")
    assert len(read_file(write_users(path, ["ann"]), encoding="cp1252")) == 1


@pytest.mark.parametrize("suffix", ["csv", "parquet", "jsonl"])
@pytest.mark.parametrize("spelling", ROUNDED_IDS)
def test_column_that_was_rounded_to_doubles_is_refused(tmp_path, suffix, spelling):
    path = write_users(tmp_path / f"a.{suffix}", ROUNDED_IDS[spelling])
    with pytest.raises(InvalidInputError, match=r"field user_id: .*spelled like a double"):
        read_file(path)
    assert len(read_file(path, verbatim_ids=True)) == len(EXACT_IDS)


def test_doubles_are_found_across_the_files_of_an_input(tmp_path):
    for user_id in ROUNDED_IDS["exact_value"]:
        write_users(tmp_path / f"{user_id}.parquet", [user_id])
    with pytest.raises(InvalidInputError, match=r"and the other files: field user_id: .*spelled like a double"):
        read_file(tmp_path)


def test_exact_ids_of_another_request_do_not_hide_doubles():
    bodies = [json.dumps({"records": create_rows(ids)}).encode() for ids in (EXACT_IDS, ROUNDED_IDS["exact_value"])]
    with pytest.raises(InvalidInputError, match="spelled like a double"):
        decode_json_bodies(bodies, ENSEMBLE)


@pytest.mark.parametrize(
    "user_ids",
    [
        EXACT_IDS,
        [value >> 12 << 12 for value in EXACT_IDS],
        [value // 10**6 * 10**6 for value in EXACT_IDS],
        [value * 2 for value in EXACT_IDS],
        ROUNDED_IDS["exact_value"][:2],
        [10**400 + 2 * index for index in range(12)],
        [*(value >> 12 << 12 for value in EXACT_IDS), 1537266328424349700],
        [value >> 25 << 24 | 384 for value in EXACT_IDS],
        [value >> 25 << 24 | index << 8 | 128 for index, value in enumerate(EXACT_IDS)],
        [value for value in ROUNDED_IDS["shortest_digits"] if value % 1000][:8],
    ],
    ids=[
        "random",
        "snowflake",
        "milliseconds",
        "even",
        "too_few",
        "beyond_doubles",
        "one_sequence_number",
        "sonyflake",
        "sonyflake_subnets",
        "clock_ticks",
    ],
)
def test_exact_ids_are_accepted(tmp_path, user_ids):
    assert len(read_file(write_users(tmp_path / "a.parquet", user_ids))) == len(user_ids)


def test_empty_column_flag_does_not_select_an_unnamed_column(tmp_path):
    (path := tmp_path / "a.csv").write_text(",user_id,record_id,text,label\n0,u1,m1,a,1\n")
    for flag in ("user_id_column", "text_column", "label_column"):
        with pytest.raises(InvalidInputError, match="-column has an empty value"):
            read_file(path, **{flag: ""})
    assert read_file(path, record_id_column="")["record_id"].to_pylist() == [None]


@pytest.mark.parametrize("writer", ["user_export", "tables"])
def test_parquet_file_with_a_flipped_bit_is_refused(tmp_path, writer):
    records = read_file(write_users(path := tmp_path / "a.parquet", ["70214836"]))
    if writer == "user_export":
        write_user_records(records, path, ".parquet")
    path.write_bytes(path.read_bytes().replace(b"70214836", b"70214837"))
    assert pq.read_table(path)["user_id"].to_pylist() == ["70214837"]
    with pytest.raises(InvalidInputError, match="checksum"):
        read_file(path)
