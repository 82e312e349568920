"""No row or label of a file is dropped, and none supersedes other records by mistake."""

import csv
import re
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.cli.commands.export import write_user_records
from expunge.config import EnsembleConfig
from expunge.data.records.schema import concatenate_records
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_blocks, read_records
from expunge.files.readers.inputs import read_inputs

ENSEMBLE = EnsembleConfig(label_names=("spam", "scam"), default_label_name="spam")
CORRECTION_HEADER = "user_id,record_id,text,label,created_at,revision\n"


def write_file(path, text):
    path.parent.mkdir(exist_ok=True)
    path.write_text(text)
    return path


def read_file(path, **options):
    return concatenate_records(read_records(path, ENSEMBLE, RecordMapping(**options)))


def read_texts(path, **options):
    return pa.concat_tables(read_inputs(path, ENSEMBLE, RecordMapping(**options)))["text"].to_pylist()


def list_rejections(path, **options):
    blocks = read_blocks(path, ENSEMBLE, RecordMapping(**options), is_ingest=True)
    return [row.field for block in blocks for row in block.rejected_rows]


def test_first_row_without_a_label_column_is_not_taken_for_a_header(tmp_path):
    path = write_file(tmp_path / "label=1/part-0.csv", "u1,first\nu2,second\n")
    with pytest.raises(InvalidInputError, match=r"line 1 has no known column name.*--no-header"):
        read_file(tmp_path, user_id_column="1", text_column="2")
    with pytest.raises(InvalidInputError, match=r"line 1 has no known column name.*--no-header"):
        read_texts(path, text_column="2")
    assert len(read_file(tmp_path, user_id_column="1", text_column="2", no_header=True)) == 2
    assert read_texts(path, user_id_column="1", text_column="first") == ["second"]


@pytest.mark.parametrize("row", ["1001,a,,1,0", "1001,a,,,", "Ann Lee,a,,1,"])
def test_record_above_the_header_is_refused(tmp_path, row):
    with pytest.raises(InvalidInputError, match="line 1 is a record, but the header is at line 2"):
        read_file(write_file(tmp_path / "a.csv", f"{row}\nuser_id,text,label,spam,scam\nzoe,b,1,,\n"))


def test_text_above_a_header_of_one_column_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="line 1 is a record"):
        read_texts(write_file(tmp_path / "a.csv", "hello\ntext\nwelcome\n"))


@pytest.mark.parametrize("title", ["Reported messages,2027-01-05,,", "Report,,,"])
def test_title_is_skipped_and_counted(tmp_path, title):
    path = write_file(tmp_path / "a.csv", f"{title}\n,,,\nuser_id,text,spam,scam\nu1,hello,0,0\n")
    assert read_texts(path) == ["hello"]
    (block,) = read_blocks(path, ENSEMBLE, RecordMapping())
    assert (len(block.records), block.title_line_count) == (1, 1)


@pytest.mark.parametrize("partition", ["spam=1", "labels.spam=1"])
def test_partition_gives_a_named_label(tmp_path, partition):
    write_file(tmp_path / partition / "part-0.csv", "user_id,text,scam\nu1,a,0\n")
    assert read_file(tmp_path)["labels"].to_pylist() == ['{"scam":0,"spam":1}']


def test_tsv_file_of_one_column_is_not_read_as_csv(tmp_path):
    assert read_texts(write_file(tmp_path / "a.tsv", "text\nhello, world\n")) == ["hello, world"]
    with pytest.raises(InvalidInputError, match="--no-quoting"):
        read_texts(write_file(tmp_path / "a.tsv", 'text\n"so he says\nfree money\nthe screen is 15"\n'))


def test_text_of_only_quotes_is_a_row(tmp_path):
    texts = ["hello", '"', '" "', "bye"]
    with (path := tmp_path / "a.csv").open("w", newline="") as file:
        csv.writer(file).writerows([text] for text in ["text", *texts])
    assert read_texts(path) == texts


@pytest.mark.parametrize("record_id", ["0", "-1", "-", "?", "Unknown", "(empty)", str(uuid.UUID(int=0))])
def test_correction_with_a_placeholder_id_is_refused(tmp_path, record_id):
    rows = [f"u1,{record_id},a,1,2026-01-01,0", f"u1,{record_id},b,1,2026-01-01,1", "u1,10,c,1,2026-01-01,1"]
    path = write_file(tmp_path / "a.csv", CORRECTION_HEADER + "\n".join(rows))
    assert list_rejections(path) == ["record_id"]
    assert list_rejections(path, verbatim_ids=True) == []


def test_correction_with_seconds_read_as_milliseconds_is_refused(tmp_path):
    path = write_file(tmp_path / "a.csv", f"{CORRECTION_HEADER}u1,m1,a,1,1970-01-21T10:00:00Z,1\n")
    assert list_rejections(path) == ["created_at"]


@pytest.mark.parametrize("suffix", [".parquet", ".csv", ".jsonl", ".json"])
@pytest.mark.parametrize("row", ["u1,0,a,1,2026-01-01,1", "u1,m1,a,1,1970-01-21,1", "[deleted],m1,a,1,2026-01-01,0"])
def test_export_of_records_that_an_earlier_release_stored_is_imported(tmp_path, suffix, row):
    records = read_file(write_file(tmp_path / "a.csv", f"{CORRECTION_HEADER}{row}\n"), verbatim_ids=True)
    write_user_records(records, path := tmp_path / f"export{suffix}", suffix)
    blocks = read_blocks(path, ENSEMBLE, RecordMapping(), is_ingest=True)
    assert [(len(block.records), block.rejected_rows) for block in blocks] == [(1, [])]


@pytest.mark.parametrize("suffix", [".csv", ".jsonl"])
def test_export_that_was_edited_to_correct_one_of_several_placeholders_is_refused(tmp_path, suffix):
    text = f"{CORRECTION_HEADER}u1,0,a,1,2026-01-01,0\nu1,0,b,1,2026-01-01,0\n"
    write_user_records(read_file(write_file(tmp_path / "a.csv", text)), path := tmp_path / f"export{suffix}", suffix)
    path.write_text(re.sub(r'("revision":|,"?)0(?=[",}].*\s*\Z)', r"\g<1>1", path.read_text()))
    assert list_rejections(path) == ["record_id"]


@pytest.mark.parametrize("suffix", [".csv", ".jsonl", ".json"])
@pytest.mark.parametrize("stored_revision", [0, 70])
@pytest.mark.parametrize(
    ("row", "field"), [("u1,unknown,a,1,2026-01-01", "record_id"), ("u1,m1,a,1,1970-01-21", "created_at")]
)
def test_single_row_of_an_export_with_a_new_revision_is_checked(tmp_path, suffix, stored_revision, row, field):
    source_path = write_file(tmp_path / "a.csv", f"{CORRECTION_HEADER}{row},{stored_revision}\n")
    write_user_records(read_file(source_path, verbatim_ids=True), path := tmp_path / f"export{suffix}", suffix)
    assert list_rejections(path) == list_rejections(path, verbatim_ids=True) == []
    text, count = re.subn(rf'("revision": ?|,"?){stored_revision}\b', r"\g<1>71", path.read_text(), count=1)
    assert count == 1
    assert list_rejections(write_file(path, text)) == [field]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/ingest-refuses-correction-of-record-0.md")
def test_correction_of_a_record_that_is_numbered_0_is_accepted(tmp_path):
    path = write_file(tmp_path / "a.csv", f"{CORRECTION_HEADER}u1,0,a,1,2026-01-01,1\nu2,1,b,1,2026-01-01,1\n")
    assert list_rejections(path) == []


def test_ignored_revision_supersedes_nothing(tmp_path):
    path = write_file(tmp_path / "a.csv", f"{CORRECTION_HEADER}u1,m1,a,1,2026-01-01,3\n")
    assert "revision" not in read_file(path, ignore_columns="revision").column_names


def test_export_whose_cells_are_column_names_is_no_second_header(tmp_path):
    text = "user_id,text,label\nauthor,message,1\nauthor,hello,1\n"
    records = read_file(write_file(tmp_path / "a.csv", text), single_table=True)
    write_user_records(records, tmp_path / "b.csv", ".csv")
    assert read_file(tmp_path / "b.csv")["text"].to_pylist() == ["message", "hello"]


def test_parquet_json_and_binary_uuids_are_read(tmp_path):
    user_id = uuid.UUID("0f8fad5b-d9cb-469f-a165-70867728950e")
    columns = {"user_id": pa.array([user_id.bytes], pa.binary(16)), "labels": pa.array(['{"spam":1}'], pa.json_())}
    pq.write_table(pa.table(columns | {"text": ["a"]}), path := tmp_path / "a.parquet")
    assert read_file(path)["labels"].to_pylist() == ['{"spam":1}']
    assert next(read_inputs(path, ENSEMBLE, RecordMapping()))["user_id"].to_pylist() == [str(user_id)]
