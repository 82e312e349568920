"""Named labels, weights and features beside text, in each file format and request body."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from expunge.cli.commands.export import write_user_records
from expunge.config import EnsembleConfig
from expunge.data.records.arrow_records import decode_arrow_records, encode_arrow_records
from expunge.data.records.extra_fields import add_extra_columns
from expunge.data.records.json_records import decode_json_records
from expunge.data.records.schema import UndeclaredFieldError, concatenate_records, validate_records
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_records
from expunge.files.readers.inputs import read_inputs

ENSEMBLE = EnsembleConfig(label_names=("spam", "scam"), extra_feature_count=2)
RECORDS = [
    {"user_id": "u1", "text": "a", "labels": {"spam": 1, "scam": 0}, "weight": 2.5, "features": [1, -2]},
    {"user_id": "u1", "text": "b", "labels": {"spam": None, "scam": 1}, "weight": 1, "features": None},
    {"user_id": "u1", "text": "c", "labels": {}, "weight": None, "features": None},
]
EXPECTED = [
    {"label": None, "labels": '{"scam":0,"spam":1}', "weight": 2.5, "features": [1, -2]},
    {"label": None, "labels": '{"scam":1}', "weight": None, "features": None},
    {"label": None, "labels": None, "weight": None, "features": None},
]
STRUCT_TABLE = pa.Table.from_pylist(RECORDS)
MAP_TYPE = pa.map_(pa.string(), pa.int8())
MAP_TABLE = STRUCT_TABLE.set_column(2, "labels", pa.array([record["labels"] for record in RECORDS], MAP_TYPE))
TEXT_TABLE = STRUCT_TABLE.set_column(2, "labels", pa.array([json.dumps(record["labels"]) for record in RECORDS]))


def list_extra_fields(table):
    return add_extra_columns(table).select(list(EXPECTED[0])).to_pylist()


def read_file(path, content, ensemble=ENSEMBLE, **options):
    pq.write_table(content, path) if isinstance(content, pa.Table) else path.write_text(content)
    return concatenate_records(read_records(path, ensemble, RecordMapping(**options)))


def decode_json(*records, ensemble=ENSEMBLE):
    return decode_json_records(json.dumps({"records": records}).encode(), ensemble)


@pytest.mark.parametrize("table", [STRUCT_TABLE, MAP_TABLE, TEXT_TABLE], ids=["struct", "map", "text"])
def test_every_arrow_type_of_labels_gives_the_records_of_json(tmp_path, table):
    assert list_extra_fields(records := decode_json(*RECORDS)) == EXPECTED
    assert decode_arrow_records(bytes(encode_arrow_records(table)), ENSEMBLE).equals(records)
    assert decode_arrow_records(bytes(encode_arrow_records(records)), ENSEMBLE).equals(records)
    assert list_extra_fields(read_file(tmp_path / "a.parquet", table)) == EXPECTED


@pytest.mark.parametrize(
    ("name", "content", "options"),
    [
        ("a.jsonl", "\n".join(map(json.dumps, RECORDS)), {}),
        ("a.json", json.dumps(RECORDS), {}),
        (
            "a.jsonl",
            '{"user_id":"u1","text":"a","spam":true,"scam":0,"weight":2.5,"features":[1,-2]}\n'
            '{"user_id":"u1","text":"b","scam":1}\n{"user_id":"u1","text":"c"}',
            {},
        ),
        (
            "a.csv",
            'user_id,text,Spam,labels.scam,weight,features\nu1,a,1.0,no,2.5,"[1, -2]"\nu1,b,,yes,1,\nu1,c,NA,,,\n',
            {},
        ),
        (
            "a.csv",
            'user_id,text,labels,weight,features\nu1,a,"{""spam"": 1, ""scam"": false}",2.5,1 -2\n'
            'u1,b,"{""scam"": 1}",,\nu1,c,,NULL,\n',
            {},
        ),
        (
            "a.tsv",
            "user_id\ttext\tx\ty\tw\tf\tg\tlabel\nu1\ta\tbad\tok\t2.5\t1\t-2\t?\nu1\tb\t\tbad\t\t\t\t?\nu1\tc\t\t\t\t\t\t?\n",
            {
                "label_columns": "spam=x,scam=4",
                "label_column": "",
                "weight_column": "w",
                "feature_columns": "f,g",
                "positive_labels": "bad",
                "negative_labels": "ok",
            },
        ),
        ("a.parquet", STRUCT_TABLE.flatten().set_column(4, "weight", pa.array([2.5, float("nan"), None])), {}),
        ("a.parquet", STRUCT_TABLE.flatten().set_column(2, "spam", pa.array([1.0, float("nan"), None])), {}),
    ],
)
def test_every_file_layout_gives_the_same_records(tmp_path, name, content, options):
    assert list_extra_fields(read_file(tmp_path / name, content, **options)) == EXPECTED


@pytest.mark.parametrize("suffix", [".csv", ".json", ".jsonl", ".parquet"])
def test_export_of_a_user_reads_back(tmp_path, suffix):
    records = decode_json(*RECORDS, {"user_id": "u1", "text": "=d", "label": 1, "labels": {}})
    write_user_records(records, path := tmp_path / f"user{suffix}", suffix)
    assert concatenate_records(read_records(path, ENSEMBLE)).select(records.column_names).equals(records)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"labels": {"sapm": None}}, r"field labels: has the name sapm, .* \(spam, scam\)"),
        ({"labels": {"spam": 2}}, "field labels: must be an object that maps each name to 0, 1 or null"),
        ({"labels": {"a b": 1}}, "field labels: has a name that is not"),
        ({"labels": ["spam"]}, "field labels: must be an object"),
        ({}, "field labels: is required"),
        ({"label": 1}, "field label: is read by no ensemble"),
        *(({"labels": {}, "weight": value}, "field weight: must be a number above 0") for value in (0, -1, 1e-60, 1e7)),
        ({"labels": {}, "features": [1]}, "field features: must have 2 values"),
        ({"labels": {}, "features": [1, 1e300]}, "field features: must hold finite"),
    ],
)
def test_invalid_field_names_its_record(fields, message):
    with pytest.raises(InvalidInputError, match=f"record 1, {message}"):
        decode_json(RECORDS[0], {"user_id": "u2", "text": "a"} | fields)


def test_maps_are_read_from_a_slice_and_cannot_hide_names():
    maps = pa.array([[('spam":1,"scam', 1)], None, [("scam", 1)]], MAP_TYPE)
    table = MAP_TABLE.set_column(2, "labels", maps)
    assert validate_records(table[1:], ENSEMBLE)["labels"].to_pylist() == [None, '{"scam":1}']
    with pytest.raises(InvalidInputError, match="record 0, field labels: has a name that is not"):
        validate_records(table, ENSEMBLE)


def test_repeated_name_is_refused(tmp_path):
    line = '{"user_id":"u1","text":"a","labels":{"spam":1,"spam":0}}'
    with pytest.raises(InvalidInputError, match="record 1, field spam: occurs more than once"):
        decode_json_records(f'{{"records":[{json.dumps(RECORDS[0])},{line}]}}'.encode(), ENSEMBLE)
    with pytest.raises(InvalidInputError, match="line 1, field labels: occurs more than once"):
        read_file(tmp_path / "a.jsonl", line)
    labels = pa.array([[("spam", 1), ("spam", 0)]], MAP_TYPE)
    with pytest.raises(InvalidInputError, match="has the name spam more than once"):
        read_file(tmp_path / "a.parquet", MAP_TABLE[:1].set_column(2, "labels", labels))


@pytest.mark.parametrize("field", ["labels", "weight", "features"])
def test_single_label_cluster_refuses_the_field_in_a_request_and_ignores_its_column(tmp_path, field):
    record = {"user_id": "u1", "text": "a", "label": 1, field: RECORDS[0][field]}
    with pytest.raises(UndeclaredFieldError, match=f"field {field}: .* create an ensemble with"):
        decode_json(record, ensemble=EnsembleConfig())
    with pytest.raises(UndeclaredFieldError, match=f"field {field}"):
        decode_arrow_records(bytes(encode_arrow_records(pa.Table.from_pylist([record]))), EnsembleConfig())
    assert field not in read_file(tmp_path / "a.jsonl", json.dumps(record), EnsembleConfig()).column_names


@pytest.mark.parametrize(
    ("content", "options", "message"),
    [
        ("user_id,text,labels.sapm,spam\nu1,a,1,1\n", {}, "has the name sapm"),
        ("user_id,text,x\nu1,a,1\n", {}, "no column for labels. Give --label-columns NAME=COLUMN"),
        ("user_id,text,x\nu1,a,1\n", {"label_columns": "sapm=x"}, "--label-columns has the name sapm"),
        ("user_id,text,spam\nu1,a,1\n", {"label_columns": "scam=y"}, "no column for labels.scam"),
        ("user_id,text,spam\nu1,a,1\nu2,b,maybe\n", {}, "line 3, field labels.spam: is not 0 or 1"),
        ("user_id,text,spam,weight\nu1,a,1,heavy\n", {}, "line 2, field weight: must be a number above 0"),
        ("user_id,text,label\nu1,a,1\n", {}, "field label: is read by no ensemble"),
        ("user_id,text,labels,scam\nu1,a,{},1\n", {}, "has both the column labels and a column for scam"),
        ("user_id,text,labels\nu1,a,spam\n", {}, "field labels: must be an object"),
        ("user_id,text,spam,scam\nu1,a,1,0\nwho,what,scam,spam\nu2,b,1,0\n", {}, "header of a second table"),
        (
            "u1,a,,1\nu2,b,1,0\n",
            {"user_id_column": "01", "text_column": "02", "label_columns": "spam=03"},
            "--no-header",
        ),
    ],
)
def test_ambiguous_or_invalid_file_is_refused(tmp_path, content, options, message):
    with pytest.raises(InvalidInputError, match=message):
        read_file(tmp_path / "a.csv", content, **options)


def test_title_is_skipped_but_not_a_record_without_known_labels(tmp_path):
    assert len(read_file(tmp_path / "a.csv", "Reviews,,\nuser_id,text,spam\nu1,a,1\n")) == 1
    with pytest.raises(InvalidInputError, match="line 1 is a record"):
        read_file(tmp_path / "a.csv", "u0,b,\nuser_id,text,spam\nu1,a,1\n")


def test_old_file_is_read_while_an_ensemble_reads_its_label(tmp_path):
    ensemble = replace(ENSEMBLE, default_label_name="spam")
    assert read_file(tmp_path / "a.csv", "user_id,text,label\nu1,a,1\n", ensemble)["label"].to_pylist() == [1]
    with pytest.raises(InvalidInputError, match="field label: is missing"):
        read_file(tmp_path / "a.csv", "user_id,text,label\nu1,a,\n", ensemble)


def test_inputs_need_neither_ids_nor_labels(tmp_path):
    (path := tmp_path / "a.csv").write_text('text\nhello\n""\n"a, b"\n')
    (table,) = read_inputs(path, ENSEMBLE, RecordMapping())
    assert table.to_pydict() == {
        "line": [2, 4],
        "user_id": [None] * 2,
        "record_id": [None] * 2,
        "text": ["hello", "a, b"],
    }
    path.write_text("record_id,text,features,label\n7,hello,1 2,?\n8,bye,1,?\n")
    with pytest.raises(InvalidInputError, match="line 3, field features: must have 2 values"):
        list(read_inputs(path, ENSEMBLE, RecordMapping()))
