"""A JSON record that repeats a key is stored under none of its values."""

import pytest

from expunge.config import EnsembleConfig
from expunge.data.records.json_records import decode_json_records
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_blocks

VALID_RECORD = r'{"user_id":"cy","text":"\"user_id\": 7, \"user_id\": 8","label":0}'
REPETITIONS = [
    ("user_id", '{"user_id":"ann","text":"hi","label":0,"user_id":"bob"}'),
    ("user_id", r'{"user_id" : "ann", "user\u005fid" : "bob", "text": "hi", "label": 0}'),
    ("label", '{"user_id":"ann","text":"hi","label":0,"label":1}'),
]


@pytest.mark.parametrize(("field", "record"), REPETITIONS)
def test_request_is_refused(field, record):
    with pytest.raises(InvalidInputError, match=f"record 1, field {field}: occurs more than once"):
        decode_json_records(f'{{"records":[{VALID_RECORD},{record}]}}'.encode(), EnsembleConfig())


def test_request_with_two_lists_of_records_is_refused():
    with pytest.raises(InvalidInputError, match="the key records occurs more than once"):
        decode_json_records(f'{{"records":[{VALID_RECORD}],"records":[]}}'.encode(), EnsembleConfig())


@pytest.mark.parametrize("template", ["{}\n{}", "[{},{}]"], ids=["lines", "array"])
@pytest.mark.parametrize(("field", "record"), REPETITIONS)
def test_row_of_a_file_is_rejected_with_both_values(tmp_path, template, field, record):
    (path := tmp_path / "records.json").write_text(template.format(VALID_RECORD, record))
    (block,) = read_blocks(path, EnsembleConfig(), RecordMapping())
    (row,) = block.rejected_rows
    assert (block.records["user_id"].to_pylist(), row.position, row.field) == (["cy"], 2, field)
    assert row.content.replace(" ", "") == record.replace(" ", "")


def test_ignored_and_nested_keys_of_a_file_may_repeat(tmp_path):
    path = tmp_path / "records.jsonl"
    path.write_text('{"user_id":"ann","text":"hi","label":0,"tag":1,"tag":2,"parent":{"user_id":1,"user_id":2}}')
    (block,) = read_blocks(path, EnsembleConfig(), RecordMapping())
    assert block.records["user_id"].to_pylist() == ["ann"]
