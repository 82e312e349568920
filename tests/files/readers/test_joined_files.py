"""Record files that `cat` has joined."""

import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_records
from tests.data.records.test_dropped_input import read_table

FIRST_TABLE = "user_id,record_id,text,label\nann,m1,hi,0\n"


@pytest.mark.parametrize("delimiter", ",\t|")
@pytest.mark.parametrize("header", ["record_id,user_id,text,label", '\ufeff"id","User ID","Text","Label"\r'])
def test_header_with_another_column_order_is_a_fault_of_the_whole_file(tmp_path, header, delimiter):
    (path := tmp_path / "records.csv").write_text(f"{FIRST_TABLE}{header}\nm2,bob,ho,1\n".replace(",", delimiter))
    with pytest.raises(InvalidInputError, match="line 3 is a header with another column order"):
        read_table(path)


def test_repeated_header_is_an_invalid_row(tmp_path):
    (path := tmp_path / "records.csv").write_text(FIRST_TABLE * 2)
    with pytest.raises(InvalidInputError, match="label"):
        read_table(path)


def test_text_may_quote_the_headings(tmp_path):
    (path := tmp_path / "records.csv").write_text(FIRST_TABLE + 'bob,m2,"label,user_id,text",1\ncy,m3,user_id,1\n')
    assert read_table(path)["user_id"].to_pylist() == ["ann", "bob", "cy"]


@pytest.mark.parametrize("header", ["record_id,user_id,text,label", "\nrecord_id,sender,text,label"])
def test_reordered_header_may_lack_a_line_break_or_a_heading(tmp_path, header):
    (path := tmp_path / "records.csv").write_text(f"{FIRST_TABLE.rstrip()}{header}\nm2,bob,ho,1\n")
    with pytest.raises(InvalidInputError, match="is a header with another column order"):
        read_table(path)


def test_values_of_a_valid_record_may_equal_headings(tmp_path):
    text = "user,text,spam,reported_by,message_type,reason\nann,hi,1,user,text,spam\nbob,ho,true,user,text,spam\n"
    (path := tmp_path / "records.csv").write_text(text)
    mapping = RecordMapping(user_id_column="user", label_column="spam")
    assert sum(map(len, read_records(path, EnsembleConfig(), mapping))) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/import-invalid-row-is-a-header.md")
def test_invalid_record_whose_values_equal_headings_is_an_invalid_row(tmp_path):
    text = "user,text,label,reported_by,message_type\nann,hi,1,bot,image\nbob,ho,pending,user,text\n"
    (path := tmp_path / "records.csv").write_text(text)
    with pytest.raises(InvalidInputError) as error:
        list(read_records(path, EnsembleConfig(), RecordMapping(user_id_column="user")))
    assert "header" not in str(error.value).removeprefix(str(path))
