"""Record files that `cat` has joined. They are read as with --rejects-file, which stops only for a whole file."""

import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, delimited, read_blocks

FIRST_TABLE = "user_id,record_id,text,label\nann,m1,hi,0\n17,m3,ho,1\n"
HEADERS = [
    "record_id,user_id,text,label",
    "user_id,record_id,text,label",
    '\ufeff"id","User ID","Text","Label"\r',
    "record_id,sender,text,label",
    "message_id,sender,text,label",
    "Nachricht,Absender,Inhalt,Urteil",
    "番号,利用者,本文,判定",
    ",from,what was written,verdict",
    "_c0,_c1,_c2,_c3",
    "0,1,2,3",
    "message_id,sender,text,y",
    "id,from,X,y",
    "msg 2026,user v2,content 1,label 2",
    "id,from,content,verdict,language",
]


def read_file(directory, content, **options):
    """Return the user ids of the valid rows, and the positions of the others."""
    (path := directory / "records.csv").write_text(content)
    blocks = list(read_blocks(path, EnsembleConfig(), RecordMapping(**options)))
    user_ids = [user_id for block in blocks for user_id in block.records["user_id"].to_pylist()]
    return user_ids, [row.position for block in blocks for row in block.rejected_rows]


@pytest.mark.parametrize("delimiter", ",\t|")
@pytest.mark.parametrize("header", HEADERS)
def test_second_header_is_a_fault_of_the_whole_file(tmp_path, header, delimiter):
    with pytest.raises(InvalidInputError, match=r"line 4\b.* may be the header of a second table"):
        read_file(tmp_path, f"{FIRST_TABLE}{header}\nm2,bob,ho,1\n".replace(",", delimiter), escapes="none")


@pytest.mark.parametrize("header", HEADERS)
def test_second_header_may_continue_the_last_row(tmp_path, header):
    with pytest.raises(InvalidInputError, match=r"line 3\b.* may be the header of a second table"):
        read_file(tmp_path, f"{FIRST_TABLE.rstrip()}{header}\nm2,bob,ho,1\n")


@pytest.mark.parametrize("block_bytes", range(1, 40, 3))
def test_second_header_may_end_a_block(tmp_path, monkeypatch, block_bytes):
    monkeypatch.setattr(delimited, "BLOCK_BYTES", block_bytes)
    monkeypatch.setattr(delimited, "_HEADER_SEARCH_BYTES", 30)
    with pytest.raises(InvalidInputError, match=r"line 4\b.* may be the header"):
        read_file(tmp_path, f"{FIRST_TABLE}message_id,sender,text,label\nm2,bob,ho,1\n")


@pytest.mark.parametrize("header", ["0,1,2", "1,2,3"])
def test_column_numbers_may_read_as_a_valid_record(tmp_path, header):
    with pytest.raises(InvalidInputError, match=r"line 3\b.* may be the header"):
        read_file(tmp_path, f"label,user_id,text\n0,17,hi\n{header}\n1,ho,18\n")


def test_labels_may_be_letters_throughout(tmp_path):
    assert read_file(tmp_path, "user_id,text,label\nann,hi,n\nbob,ho,y\ncy,hi,n\n") == (["ann", "bob", "cy"], [])


def test_heading_may_be_a_declared_label(tmp_path):
    with pytest.raises(InvalidInputError, match=r"line 3\b.* may be the header"):
        content = "user_id,text,label\nann,hi,ham\ntext,user_id,spam\nho,bob,ham\n"
        read_file(tmp_path, content, positive_labels="spam", negative_labels="ham")


def test_text_may_quote_the_headings(tmp_path):
    content = FIRST_TABLE + 'bob,m2,"label,user_id,text",1\ncy,m3,user_id,1\ndi,m4,hi,0\n'
    assert read_file(tmp_path, content) == (["ann", "17", "bob", "cy", "di"], [])


def test_values_of_a_valid_record_may_equal_headings(tmp_path):
    content = "user,text,spam,reported_by,message_type,reason\nann,hi,1,user,text,spam\nbob,ho,true,user,text,spam\n"
    assert read_file(tmp_path, content, user_id_column="user", label_column="spam") == (["ann", "bob"], [])


@pytest.mark.parametrize(
    "row",
    [
        *(f"{user_id},ho,pending,user,text" for user_id in ("ann", "u17", "bo@example.org", "20417")),
        "bob,ho,,user,text",
        "bob,ho,NULL,user,text",
        "bob,ho, you,1,user,text",
    ],
)
def test_invalid_record_whose_values_equal_headings_is_an_invalid_row(tmp_path, row):
    content = f"user,text,label,reported_by,message_type\nann,hi,1,bot,image\n{row}\nu2,hi,0,bot,image\n"
    assert read_file(tmp_path, content, user_id_column="user") == (["ann", "u2"], [3])


def test_row_of_only_words_is_a_record_if_it_is_last_or_the_flag_says_so(tmp_path):
    content = "user,text,label,reported_by,message_type\nann,hi,1,bot,image\nbob,ho,pending,user,text\n"
    assert read_file(tmp_path, content, user_id_column="user") == (["ann"], [3])
    content += "cy,hi,0,bot,image\n"
    with pytest.raises(InvalidInputError, match=r"field label: .* --positive-labels .* --single-table"):
        read_file(tmp_path, content, user_id_column="user")
    assert read_file(tmp_path, content, user_id_column="user", single_table=True) == (["ann", "cy"], [3])


def test_file_with_only_unknown_labels_has_no_second_header(tmp_path):
    assert read_file(tmp_path, "user_id,text,label\nann,hi,ham\nbob,ho,spam\n") == ([], [2, 3])
