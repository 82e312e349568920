"""An erasure list is neither a file of records nor followed by a total, and arguments get the checks of a file."""

import pytest

from expunge.cli.user_lists import UserFileOptions, read_user_list
from expunge.errors import InvalidInputError

TICKETS = "ticket;user id;date\n" + "".join(f"R{index};{810 + 7 * index};2024-03-0{index}\n" for index in range(1, 7))
MESSAGES = "".join(f"{index % 9},message number {index},{index % 2}\n" for index in range(40))


@pytest.fixture
def read_ids(tmp_path):
    def read_ids(text, name="list.csv", **options):
        (tmp_path / name).write_text(text)
        users = read_user_list([], [tmp_path / name], UserFileOptions(**options))
        if users.ambiguity and "count" not in options:
            raise InvalidInputError(users.ambiguity)
        return users.chunks[0].user_ids

    return read_ids


@pytest.mark.parametrize("verbatim_ids", [False, True])
@pytest.mark.parametrize(
    "row", ["Total;6;", "合計;999;2024-03-09", "Samtals;6;", "Cyfanswm;500;", ";6;", "R7;5007;2024"]
)
def test_total_row_is_refused_in_any_language(read_ids, row, verbatim_ids):
    with pytest.raises(InvalidInputError, match=r"line 8|labelled total"):
        read_ids(TICKETS + row, verbatim_ids=verbatim_ids)


@pytest.mark.parametrize(
    "text",
    [
        TICKETS.replace("date\n", "date\nSamtals;6;\n"),
        TICKETS.replace("R4", "Samtals;3;\nR4"),
        "name,user_id\nAnn,8101\nBo,8107\nJumla,2\n",
        "user_id\n8101\n8107\n8109\n3\n",
        "user_id\n8101\n8107\n(2 rows)\n",
    ],
)
def test_subtotal_leading_total_and_bare_count_are_refused(read_ids, text):
    with pytest.raises(InvalidInputError, match=r"could|differs"):
        read_ids(text)


@pytest.mark.parametrize("row", ["R7;999;", "phone;999;2024-03-07", "R7;42;2024-03-07", "R7;6;2024-03-07"])
def test_unusual_last_request_is_accepted(read_ids, row):
    assert len(read_ids(TICKETS + row, **{} if row.startswith("R7") else {"count": 7})) == 7


@pytest.mark.parametrize(
    "numbers", [range(1, 4), range(11), range(1, 1001), range(1001), range(1000, -1, -1), (3, 10, 20, 30)]
)
def test_sorted_ids_need_only_their_count(read_ids, numbers):
    user_ids = list(map(str, numbers))
    assert read_ids("\n".join(user_ids), "list.txt", count=len(user_ids)) == user_ids


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("user_id,text,label\n81,hello,1\n", {"verbatim_ids": True}),
        ("user_id,record_id\n81,5\n", {}),
        ("author,tweet,class\n81,hello,2\n", {"user_id_column": "author"}),
        ("user_id,Nachricht,Klasse\n" + MESSAGES, {}),
        (MESSAGES, {"no_header": True, "user_id_column": "1"}),
    ],
)
def test_file_of_records_is_refused(read_ids, text, options):
    with pytest.raises(InvalidInputError, match="file of records"):
        read_ids(text, **options)


def test_requests_may_have_a_comment_and_a_category(read_ids):
    assert read_ids("user_id,comment,category\n81,by phone,GDPR\n85,by mail,CCPA\n", count=2) == ["81", "85"]


@pytest.mark.parametrize("name", ["list.jsonl", "list.txt"])
def test_json_lines_are_no_ids(read_ids, name):
    with pytest.raises(InvalidInputError, match="JSON"):
        read_ids('{"user_id":"81"}\n{"user_id":"82"}\n', name)


def test_trim_ids_removes_invisible_characters_from_the_ends_only(read_ids):
    assert read_ids("user_id\n\u202a81\u202c\n82\u2060\n", trim_ids=True) == ["81", "82"]
    with pytest.raises(InvalidInputError, match="line 2: the id holds an invisible character"):
        read_ids("user_id\n8\u200b1\n", trim_ids=True)


@pytest.mark.parametrize("argument", ["sam ", "81,82", "81 82", "81\n82", "81.0", "requests.csv", "requests", "-"])
def test_argument_gets_the_checks_of_a_file(argument, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "requests").touch()
    with pytest.raises(InvalidInputError, match=r"user id 2\b.*--verbatim-ids"):
        read_user_list(["7", argument], [], UserFileOptions())
    assert read_user_list([argument], [], UserFileOptions(verbatim_ids=True)).chunks[0].user_ids == [argument]
