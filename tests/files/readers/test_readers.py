import csv
import gzip
import io
import json
from datetime import UTC, date, datetime
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, delimited, read_blocks, read_records

TEXT_ENSEMBLE = EnsembleConfig()
VECTOR_ENSEMBLE = EnsembleConfig(feature_count=2)
HEADER = "user_id,text,label\n"
PLAIN_CSV = HEADER + "007,café,1\nNA,bye,0\n"
PLAIN_ROWS = [("007", "café", 1), ("NA", "bye", 0)]


def write_file(path: Path, content: str | bytes) -> Path:
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def write_parquet(path: Path, **columns: Any) -> Path:
    pq.write_table(pa.table(columns), path)
    return path


def read_table(path: Path, ensemble: EnsembleConfig = TEXT_ENSEMBLE, **options: Any) -> pa.Table:
    return pa.concat_tables(read_records(path, ensemble, RecordMapping(**options)))


def read_rows(path: Path, **options: Any) -> list[tuple[str, str, int]]:
    return [(row["user_id"], row["text"], row["label"]) for row in read_table(path, **options).to_pylist()]


def read_error(path: Path, ensemble: EnsembleConfig = TEXT_ENSEMBLE, **options: Any) -> str:
    """Test files mark user data as "secret", which no error may show."""
    with pytest.raises(InvalidInputError) as error:
        read_table(path, ensemble, **options)
    assert str(error.value).startswith(f"{path}: ")
    assert "secret" not in str(error.value)
    return str(error.value)


@pytest.mark.parametrize(
    ("name", "content", "options"),
    [
        ("plain.csv", PLAIN_CSV, {}),
        *[("separator.csv", PLAIN_CSV.replace(",", separator), {}) for separator in ";\t|"],
        ("colon.csv", PLAIN_CSV.replace(",", ":"), {"delimiter": ":"}),
        ("excel.CSV", "\ufeffsep=,\r\n" + PLAIN_CSV.replace("\n", "\r\n"), {}),
        ("mac.csv", PLAIN_CSV.replace("\n", "\r"), {}),
        ("unterminated.csv", PLAIN_CSV.rstrip(), {}),
        ("case.csv", PLAIN_CSV.replace(HEADER, '"User\nID", Text ,LABEL\n'), {}),
        ("empty_rows.csv", "\n" + PLAIN_CSV.replace("\n", '\n\n,,\n  \n"","",""\n'), {}),
        ("wide_title.csv", "Exported by,Support,2024-01-01\n" + PLAIN_CSV, {}),
        ("title.csv", 'Reports "Q1",,\nExported today\n\n' + PLAIN_CSV, {}),
        ("compressed.csv.gz", gzip.compress(PLAIN_CSV.encode(), mtime=0), {}),
        ("windows.csv", PLAIN_CSV.encode("cp1252"), {"encoding": "cp1252"}),
        ("unicode.txt", PLAIN_CSV.replace(",", "\t").encode("utf-16"), {"encoding": "utf-16"}),
        ("marked.txt", PLAIN_CSV.replace(",", "\t").encode("utf-16"), {}),
        ("big_endian.csv.gz", gzip.compress(("\ufeff" + PLAIN_CSV).encode("utf-16-be"), mtime=0), {}),
        ("utf32.csv", PLAIN_CSV.encode("utf-32"), {"encoding": "utf-32"}),
        ("export.dat", PLAIN_CSV, {"format": "csv"}),
        ("labels.csv", HEADER + "007,café, TRUE\nNA,bye,0.0e+00\n", {}),
        (
            "headerless.csv",
            PLAIN_CSV.removeprefix(HEADER),
            {"no_header": True, "user_id_column": "1", "text_column": "2", "label_column": "3"},
        ),
        (
            "mapped.csv",
            ",class,tweet\n007,0,café\nNA,2,bye\n",
            {"user_id_column": "1", "text_column": "tweet", "label_column": "class"}
            | {"positive_labels": "0,1", "negative_labels": "2"},
        ),
        (
            "lines.jsonl",
            '\ufeff{"UserId":"007","text":"café","label":true}\r\n\n{"label":"no","text":"bye","UserId":"NA","x":[]}',
            {},
        ),
    ],
)
def test_saved_forms_give_the_same_records(tmp_path: Path, name: str, content: str | bytes, options: dict) -> None:
    assert read_rows(write_file(tmp_path / name, content), **options) == PLAIN_ROWS


def test_ids_keep_their_spelling(tmp_path: Path) -> None:
    ids = ["007", "7", "7.0", " 7", "NA", "null", "1e3", str(2**53 + 1), str(2**70)]
    path = write_file(tmp_path / "ids.csv", HEADER + "".join(f"{user_id},,0\n" for user_id in ids))
    assert read_rows(path, verbatim_ids=True) == [(user_id, "", 0) for user_id in ids]
    json_ids = ["007", 7, 2**53 + 1, 2**70]
    lines = [json.dumps({"user_id": user_id, "text": "", "label": 0}) for user_id in json_ids]
    assert read_rows(write_file(tmp_path / "ids.jsonl", "\n".join(lines))) == [(str(id_), "", 0) for id_ in json_ids]


def test_float_ids_are_refused_in_every_format(tmp_path: Path) -> None:
    csv_path = write_file(tmp_path / "ids.csv", HEADER + "7.0,a,1\n9.0072E+15,b,0\n")
    assert "line 2, field user_id" in read_error(csv_path)
    assert read_rows(csv_path, verbatim_ids=True)[0][0] == "7.0"
    json_path = write_file(tmp_path / "ids.jsonl", '{"user_id":7.0,"text":"a","label":1}')
    assert "line 1, field user_id" in read_error(json_path)
    parquet_path = write_parquet(tmp_path / "ids.parquet", user_id=[7.0], text=["a"], label=[1])
    assert "row 1, field user_id" in read_error(parquet_path)


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (HEADER + 'a,"two\nlines",1\n\nsecret,secret,secret\n', "line 5, field label"),
        (HEADER + "a,b,1\n,secret,1\n", "line 3, field user_id"),
        (HEADER + "a,b,1\nsecret,secret,secret,1\n", "line 3: has 4 fields, expected 3"),
        (HEADER + f"secret,{'secret' * 11_000},1\n", "line 2, field text"),
        ('user_id,label,text\na,1,"secret\nb,0,secret\n', "line 2: a quoted field is not closed"),
        ('user_id,label,text\na,1,"secret\nb,0,"secret"\n', "line 2: a quoted field is not closed"),
        (HEADER.encode() + b"a,b,1\nsecret,caf\xe9,1\n", "line 3: the text is not UTF-8"),
        (PLAIN_CSV.encode("utf-16-le"), "--encoding utf-16"),
        ("secret,secret,spam\n", "--no-header"),
        ("secret,message,1\n", "--no-header"),
        ("secret,secret,0\nsecret,text,1\n", "--no-header"),
        ("Report\nsecret,secret,1\n" + PLAIN_CSV, "line 2 is a record, but the header is at line 3"),
        ('secret;"a\nb";No\nuser_id;text;label\n', "line 1 is a record, but the header is at line 3"),
        (",class,tweet\n1,0,secret\n", "--user-id-column COLUMN --text-column tweet --label-column class"),
        ("user_id,text,Label,label\na,b,1,0\n", "several columns match label"),
        ("", "empty"),
    ],
    ids=lambda value: repr(value[:40]),
)
def test_csv_errors_name_the_location_and_no_data(tmp_path: Path, content: str | bytes, expected: str) -> None:
    assert expected in read_error(write_file(tmp_path / "bad.csv", content))


@pytest.mark.parametrize(
    "content",
    [
        HEADER + "a,b,1\nc,d,1\nTotal,,2\n",
        "text,label,user_id\nb,1,a\nd,0,c\nGrand Total,1,\n",
        "record_id,user_id,text,label\n1,a,b,0\n2,c,d,0\nTOTAL:,,,0\n",
    ],
)
def test_invalid_total_row_is_named_as_the_cause(tmp_path: Path, content: str) -> None:
    message = read_error(write_file(tmp_path / "sheet.csv", content))
    assert "line 4" in message
    assert message.endswith("the row looks like a spreadsheet's total; delete it")


def test_user_named_total_is_read_like_any_other(tmp_path: Path) -> None:
    path = write_file(tmp_path / "valid.csv", HEADER + "Total,b,1\nTotal,,1\n")
    assert read_rows(path) == [("Total", "b", 1), ("Total", "", 1)]
    assert "is not 0 or 1" in read_error(write_file(tmp_path / "invalid.csv", HEADER + "Total,secret,2\n"))


def test_unquoted_tsv_keeps_its_quotes(tmp_path: Path) -> None:
    path = write_file(tmp_path / "raw.tsv", 'user_id\ttext\tlabel\na\t"Hi" he said\t1\n')
    assert "--no-quoting" in read_error(path)
    assert read_rows(path, no_quoting=True) == [("a", '"Hi" he said', 1)]


def test_damaged_files_are_refused(tmp_path: Path) -> None:
    read_error(write_file(tmp_path / "truncated.csv.gz", gzip.compress(PLAIN_CSV.encode())[:-9]))
    read_error(write_file(tmp_path / "text.parquet", "secret" * 10))
    assert "--format" in read_error(write_file(tmp_path / "sheet.xlsx", "secret"))
    assert "JSON array" in read_error(write_file(tmp_path / "array.json", '[{"user_id": "secret"}'))


def test_label_flags_must_cover_every_value(tmp_path: Path) -> None:
    path = write_file(tmp_path / "labels.csv", HEADER + "a,b,Spam\nc,d,ham\n")
    assert "line 2, field label" in read_error(path, positive_labels="spma", negative_labels="ham")
    with pytest.raises(InvalidInputError, match="both"):
        read_table(path, positive_labels="spam")


@settings(derandomize=True, deadline=None, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(
    texts=st.lists(st.text('a,"\r\n é\ufeff', max_size=12), min_size=1, max_size=12),
    block_bytes=st.integers(1, 40),
    line_terminator=st.sampled_from(["\n", "\r\n", "\r"]),
)
def test_block_boundaries_do_not_change_rows(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, texts: list[str], block_bytes: int, line_terminator: str
) -> None:
    monkeypatch.setattr(delimited, "BLOCK_BYTES", block_bytes)
    monkeypatch.setattr(delimited, "_HEADER_SEARCH_BYTES", 30)
    expected = [(f"u{index}", text, index % 2) for index, text in enumerate(texts)]
    output = io.StringIO()
    writer = csv.writer(output, lineterminator=line_terminator, quoting=csv.QUOTE_NONNUMERIC)
    writer.writerows([("user_id", "text", "label"), *expected])
    assert read_rows(write_file(tmp_path / "quoted.csv", output.getvalue())) == expected


@pytest.mark.parametrize("suffix", ["csv", "jsonl", "parquet"])
def test_large_file_streams_in_blocks_and_counts_positions(tmp_path: Path, suffix: str) -> None:
    row_count, text = 2000, "line\n" + "x" * 10_000
    rows = [{"user_id": f"u{index}", "text": f"{text}{index}", "label": 1} for index in range(row_count)]
    rows[-1]["label"] = 2
    path = tmp_path / f"large.{suffix}"
    if suffix == "parquet":
        pq.write_table(pa.Table.from_pylist(rows), path)
    elif suffix == "jsonl":
        write_file(path, "\n".join(map(json.dumps, rows)))
    else:
        write_file(path, HEADER + "".join('{user_id},"{text}",{label}\n'.format(**row) for row in rows))
    blocks = list(read_blocks(path, TEXT_ENSEMBLE, RecordMapping()))
    assert len(blocks) > 1
    assert pa.concat_tables(block.records for block in blocks).select(list(rows[0])).to_pylist() == rows[:-1]
    expected_position = 2 * row_count if suffix == "csv" else row_count
    assert [row[:2] for block in blocks for row in block.rejected_rows] == [(expected_position, "label")]


def test_every_invalid_json_line_is_reported(tmp_path: Path) -> None:
    lines = [
        '{"user_id":"a","text":5,"label":1}',
        "[]",
        '{"user_id":"b","text":"ok","label":1,"record_id":""}',
        '{"user_id":true,"text":"x","label":1}',
        '{"user_id":"c","label":1}',
        '{"user_id":"d","text":"x","label":1,"created_at":"soon"}',
        '{"user_id":',
    ]
    (block,) = read_blocks(write_file(tmp_path / "mixed.jsonl", "\n".join(lines)), TEXT_ENSEMBLE, RecordMapping())
    assert block.records.select(["user_id", "record_id"]).to_pylist() == [{"user_id": "b", "record_id": None}]
    expected = [(1, "text"), (2, ""), (4, "user_id"), (5, "text"), (6, "created_at"), (7, "")]
    assert [row[:2] for row in block.rejected_rows] == expected


@pytest.mark.parametrize(
    "line",
    [
        '{"user_id":1,"text":"a","label":0}{"user_id":2,"text":"b","label":0}',
        '{"user_id":1,"text":"a","label":0} null',
        '{"user_id":1.0,"text":"a","label":0}',
        '{"user_id":1,"text":"a","label":0,"score":NaN}',
        '{"user_id":"\\udc00","text":"a","label":0}',
    ],
)
def test_invalid_json_line_among_uniform_lines_is_reported(tmp_path: Path, line: str) -> None:
    valid_line = '{"user_id":7,"text":"ok","label":1}'
    path = write_file(tmp_path / "uniform.jsonl", "\n".join([valid_line, line, valid_line]))
    (block,) = read_blocks(path, TEXT_ENSEMBLE, RecordMapping())
    assert block.records["user_id"].to_pylist() == ["7", "7"]
    assert [row.position for row in block.rejected_rows] == [2]


def test_json_keys_cannot_be_selected_by_position(tmp_path: Path) -> None:
    path = write_file(
        tmp_path / "keys.jsonl", '{"author":"a","text":"b","label":1}\n{"text":"c","author":"d","label":0}'
    )
    assert "Give --user-id-column author (a name)" in read_error(path, user_id_column="1")


def write_dates(tmp_path: Path, *spellings: str) -> Path:
    rows = "".join(f'a,b,1,"{spelling}"\n' for spelling in spellings)
    return write_file(tmp_path / "dates.csv", "user_id,text,label,created_at\n" + rows)


@pytest.mark.parametrize(
    ("spelling", "options"),
    [
        ("2024-02-01T13:05:00Z", {}),
        ("2024-02-01 14:05:00+01", {}),
        ("2024-02-01t13:05:00.000000999z", {}),
        (" 2024-02-01 13:05 ", {}),
        ("2024-02-01 13:05:00 UTC", {}),
        ("2024-02-01 01:05 PM", {}),
        ("2024/2/1 8:05:00 -0500", {}),
        ("01.02.2024 13:05", {}),
        ("February 1st, 2024 at 1:05 pm", {}),
        ("01-Feb-24 13:05", {}),
        ("Thu, 01 Feb 2024 13:05:00 GMT", {}),
        ("Thu Feb 01 14:05:00 +0100 2024", {}),
        ("Thu Feb 1 14:05:00 2024 +0100", {}),
        ("1706792700", {}),
        ("1706792700000", {}),
        ("1/2/2024 13:05", {"date_order": "day-first"}),
        ("2/1/24 1:05:00 PM", {"date_order": "month-first"}),
        ("13h05 032 2024", {"date_format": "%Hh%M %j %Y"}),
    ],
)
def test_date_spellings_give_the_same_instant(tmp_path: Path, spelling: str, options: dict) -> None:
    expected = datetime(2024, 2, 1, 13, 5, tzinfo=UTC)
    for missing_spelling in ("", "NULL"):  # The second takes ISO dates off the vectorized path.
        path = write_dates(tmp_path, spelling, missing_spelling)
        assert read_table(path, **options)["created_at"].to_pylist() == [expected, None]


@pytest.mark.parametrize(
    ("spelling", "expected"),
    [
        ("01/02/2024", "--date-order"),
        ("01-02-24", "--date-order"),
        ("2024-02-30", "--date-format"),
        ("2024-02-01 13:05 EST", "--date-format"),
        ("Feb 1, 2024 1:05 PM UTC", "--date-format"),
        ("Thu, 01 Feb 2024 01:05:00 PM +0100", "--date-format"),
        ("Thu, 01 Feb 2024 14:05:00 CET +0100", "--date-format"),
        ("202402011305", "--date-format"),
        ("2024020113", "--date-format"),
        ("2024-02-01+01:00", "--date-format"),
        ("2024-02-01-05:00", "--date-format"),
        ("45323", "--date-format"),
        ("secret", "--date-format"),
    ],
)
def test_ambiguous_and_invalid_dates_are_refused_with_the_flag(tmp_path: Path, spelling: str, expected: str) -> None:
    message = read_error(write_dates(tmp_path, "2024-01-01", spelling))
    assert "line 3, field created_at" in message
    assert expected in message


def test_parquet_file_needs_no_extension(tmp_path: Path) -> None:
    path = write_parquet(tmp_path / "000000_0", user_id=["007", "NA"], text=["café", "bye"], label=[1, 0])
    assert read_rows(path) == read_rows(tmp_path) == PLAIN_ROWS


def test_parquet_types_are_converted(tmp_path: Path) -> None:
    path = write_parquet(
        tmp_path / "typed.parquet",
        user_id=pa.array([2**63 + 1], pa.uint64()),
        record_id=pa.nulls(1),
        text=pa.array(["hello"]).dictionary_encode(),
        label=[True],
        created_at=[date(2024, 2, 1)],
        unused=[{"nested": 1}],
    )
    (row,) = read_table(path).to_pylist()
    assert list(row.values()) == [str(2**63 + 1), None, "hello", 1, datetime(2024, 2, 1, tzinfo=UTC)]


def test_feature_vectors_are_read_in_every_form(tmp_path: Path) -> None:
    expected = [pytest.approx([0.1, -2.0])]
    for path, feature_columns in [
        (write_parquet(tmp_path / "list.parquet", user_id=["a"], features=[[0.1, -2]], label=[1]), None),
        (write_parquet(tmp_path / "wide.parquet", user_id=["a"], x=[0.1], y=[-2], label=[1]), "x,y"),
        (write_file(tmp_path / "list.jsonl", '{"user_id":"a","features":[1e-1,-2],"label":1}'), None),
        (write_file(tmp_path / "list.csv", 'user_id,vector,label\na,"[ .1 -2. ]",1\n'), "vector"),
        (write_file(tmp_path / "wide.csv", "user_id,y,x,label\na,-2,0.1,1\n"), "x,y"),
    ]:
        assert read_table(path, VECTOR_ENSEMBLE, feature_columns=feature_columns)["features"].to_pylist() == expected


@pytest.mark.parametrize("cell", ["[1]", "[1, secret]", "[1, 1e99]", ""])
def test_invalid_feature_vectors_are_refused(tmp_path: Path, cell: str) -> None:
    path = write_file(tmp_path / "bad.csv", f'user_id,features,label\na,"[1, 2]",1\na,"{cell}",1\n')
    assert "line 3, field features" in read_error(path, VECTOR_ENSEMBLE)
