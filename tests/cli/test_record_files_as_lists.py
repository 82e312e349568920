"""`erase --file` refuses a table that holds records, two id columns or a hidden request."""

import io
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.errors import InvalidInputError
from expunge.files.lists.user_id_mapping import UserIdMapping
from expunge.files.lists.user_ids import read_user_ids

USER_IDS = {"u1001", "u1002"}


def format_table(headings, cells):
    return f"user_id,{headings}\n" + "".join(f"{user_id},{cells}\n" for user_id in sorted(USER_IDS))


@pytest.mark.parametrize(
    ("headings", "cells"),
    [
        ("text,labels.spam,labels.scam", "hello,1,"),
        ("message,labels.spam", "hello,"),
        ("text,labels", 'hello,"{""spam"":1}"'),
        ("message_id", "m1"),
        ("Post ID", "m1"),
    ],
)
def test_file_of_records_is_refused_despite_a_count(erase_list, memory_client, headings, cells):
    with pytest.raises(InvalidInputError, match="looks like a file of records"):
        erase_list(format_table(headings, cells), USER_IDS, count=2)
    assert not memory_client.erased_ids


@pytest.mark.parametrize(
    ("headings", "cells"),
    [
        ("a,b,label", "0.5,2,1"),
        ("text", "hello"),
        ("message,scam", "a,1"),
        ("review,abuse", "a,1"),
        ("Text,Verified", "hello,TRUE"),
        ("features,scam", "1 2,0.0"),
        ("Message-ID,Subject", "<a1@example.org>,Erase me"),
    ],
)
def test_table_with_some_record_columns_needs_a_count(erase_list, headings, cells):
    with pytest.raises(InvalidInputError, match="could be a file of records"):
        erase_list(format_table(headings, cells), USER_IDS)
    assert erase_list(format_table(headings, cells), USER_IDS, count=2) == USER_IDS


@pytest.mark.parametrize(("headings", "cells"), [("Comment,Labels", "by mail,gdpr"), ("Verified", "yes")])
def test_columns_of_a_ticket_system_need_no_count(erase_list, headings, cells):
    assert erase_list(format_table(headings, cells), USER_IDS) == USER_IDS


@pytest.mark.parametrize("heading", ["review", "body"])
def test_texts_with_word_labels_need_a_count(erase_list, heading):
    user_ids = {f"u10{index}" for index in range(10, 18)}
    rows = "".join(f"{user_id},hello,{['abusive', 'fine'][index % 2]}\n" for index, user_id in enumerate(user_ids))
    with pytest.raises(InvalidInputError, match="could be a file of records"):
        erase_list(f"user_id,{heading},abuse\n{rows}", user_ids)
    assert erase_list(f"user_id,{heading},abuse\n{rows}", user_ids, count=8) == user_ids
    assert erase_list(f"user_id,Comment,Status\n{rows}", user_ids) == user_ids


def test_stored_marker_of_a_deleted_author_is_erased(erase_list):
    assert erase_list("[deleted]\n", {"[deleted]"}, name="list.txt", count=1) == {"[deleted]"}


def test_exact_heading_does_not_decide_between_two_id_columns(erase_list):
    text = "user_id,User ID\nu7001,u1001\nu7002,u1002\n"
    with pytest.raises(InvalidInputError, match="several columns may hold the user ids"):
        erase_list(text, USER_IDS, count=2)
    assert erase_list(text, USER_IDS, user_id_column="User ID") == USER_IDS


@pytest.mark.parametrize(
    "text",
    [
        'Ticket,User ID,Note\nP-1,71042311,"asked\nP-2,281142,by mail"\nP-3,63377190,\n',
        'Ticket,Note,User ID\nP-1,"asked,281142\nP-2,by mail",71042311\nP-3,,63377190\n',
    ],
)
def test_stray_quotes_do_not_hide_a_shorter_id(erase_list, text):
    with pytest.raises(InvalidInputError, match="line 2 has a quoted field of several lines"):
        erase_list(text, {"71042311", "281142", "63377190"})


def test_list_that_was_rounded_to_doubles_is_refused(erase_list):
    user_ids = [str(int(float(1234567890123456789 + index * 987654321))) for index in range(8)]
    with pytest.raises(InvalidInputError, match="spelled like a double"):
        erase_list("\n".join(user_ids), user_ids, name="list.txt", count=8)


def test_trimming_keeps_the_variation_selector_of_an_emoji(erase_list):
    user_ids = {"sam\u2764\ufe0f", "ann", "bo"}
    text = " sam\u2764\ufe0f \u200b\nann\ufe0f\nbo\u200d \n"
    assert erase_list(text, user_ids, name="list.txt", count=3, trim_ids=True) == user_ids


@pytest.mark.parametrize("is_standard_input", [False, True])
def test_legacy_encoding_does_not_apply_to_utf8(tmp_path, monkeypatch, is_standard_input):
    def read_ids(encoding):
        data = "josé@example.org\n".encode(encoding)
        (tmp_path / "list.txt").write_bytes(data)
        monkeypatch.setattr(sys, "stdin", io.TextIOWrapper(io.BytesIO(data)))
        path = Path("-") if is_standard_input else tmp_path / "list.txt"
        return read_user_ids(path, UserIdMapping(encoding="cp1252")).user_ids

    assert read_ids("cp1252") == read_ids("utf-8-sig") == ["josé@example.org"]
    with pytest.raises(InvalidInputError, match="the text is valid UTF-8"):
        read_ids("utf-8")


def test_directory_and_parquet_file_are_named_as_such(tmp_path):
    pq.write_table(pa.table({"user_id": ["u1"]}), path := tmp_path / "list.parquet")
    for argument, message in ((path, "this is Parquet"), (tmp_path, "this is a directory")):
        with pytest.raises(InvalidInputError, match=message):
            read_user_ids(argument, UserIdMapping())
