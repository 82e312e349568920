"""Lists of users to erase, as people and spreadsheets save them."""

import gzip

import pytest

from expunge.errors import InvalidInputError
from expunge.files.lists.user_id_mapping import UserIdMapping
from expunge.files.lists.user_ids import read_user_ids


@pytest.fixture
def read_ids(tmp_path):
    def read_file(name, text, is_counted=False, **options):
        data = text if isinstance(text, bytes) else text.encode(options.get("encoding", "utf-8"))
        (tmp_path / name).write_bytes(gzip.compress(data) if name.endswith(".gz") else data)
        file = read_user_ids(tmp_path / name, UserIdMapping(**options))
        if file.ambiguity and not is_counted:
            raise InvalidInputError(file.ambiguity)
        return list(zip(file.user_ids, file.line_numbers, strict=True))

    return read_file


@pytest.mark.parametrize(
    ("name", "text", "options", "expected_lines"),
    [
        ("a.txt", "007\r\n\r\n1e3", {}, (1, 3)),
        ("a.txt", "User ID\n007\n1e3\n", {}, (2, 3)),
        ("a.txt", "Kunde\n007\n1e3\n", {"user_id_column": "kunde"}, (2, 3)),
        ("a.csv", '\ufeffname;USER_ID\r"A; B";007\r;\r"C\nD";"1e3"\r', {}, (2, 4)),
        ("a.csv", "sep=;\nRequests, March;\n;\nuser_id;name\n007;a,b\n1e3;c\n", {}, (5, 6)),
        ("a.csv", "Requests of March\nuser_id\n007\n1e3\n", {}, (3, 4)),
        ("a.csv", "007\n1e3\n", {"no_header": True}, (1, 2)),
        ("a.csv", "a,007\nb,1e3\n", {"no_header": True, "user_id_column": "2"}, (1, 2)),
        ("a.csv", ",0\n0,007\n1,1e3\n", {"user_id_column": "2"}, (2, 3)),
        ("a.txt", "user_id\tname\n007\tZoë\n1e3\t\n", {"encoding": "utf-16"}, (2, 3)),
        ("a.csv", "name, user_id\na, 007\nb, 1e3\xa0\n", {"trim_ids": True}, (2, 3)),
        ("a.csv", 'name, user_id\n"a, b", 007\nb, "1e3"\n', {}, (2, 3)),
        ("a.tsv.gz", "name\tuser_id\na\t007\nb\t1e3\n", {}, (2, 3)),
    ],
)
def test_ids_and_line_numbers_are_exact(read_ids, name, text, options, expected_lines):
    assert read_ids(name, text, is_counted=True, **options) == list(zip(["007", "1e3"], expected_lines, strict=True))


def test_unusual_ids_are_accepted(read_ids):
    user_ids = [
        "9007199254740993",
        "1234567890123456000",
        "NA",
        "-5",
        "12e45",
        "name",
        "a@example.com",
        "Zoë Ng",
        "1.5",
    ]
    assert [user_id for user_id, _ in read_ids("a.txt", "\n".join(user_ids), is_counted=True)] == user_ids


@pytest.mark.parametrize(
    ("name", "text", "options", "expected_message"),
    [
        ("a.txt", "id\nalice\nbob\n", {}, "line 1 "),
        ("a.txt", "username\nalice\nbob\n", {}, "the ids are words"),
        ("a.txt", "Kundennummer\nu1\nu2\n", {}, "line 1 "),
        ("a.txt", "Requests 2026\nu1\nu2\n", {}, "line 1 "),
        ("a.txt", "Benutzer\nalice\nbob\n", {}, "the ids are words"),
        ("a.csv", "0\n17\n18\n", {}, "no column matches user_id"),
        ("a.csv", "17,a\n18,b\n", {"no_header": True}, "several columns"),
        ("a.csv", "UserId,User Id\n1,2\n", {}, "several columns"),
        ("a.txt", "17\nuser_id\n18\n", {}, "line 1 was skipped"),
        ("a.csv", "user_id\n17\nuser_id\n18\n", {}, "line 3 (looks like|could be) a heading"),
        ("a.csv", "user_id,count\n17,1\nTotal,1\n", {}, "line 3 (looks like|could be) a heading"),
        ("a.csv", "user_id,name\n17,a\n,b\n", {}, "line 3: the user id is empty"),
        ("a.csv", "name,user_id\nNg, Zoe,17\n", {}, "line 2: has 3 fields"),
        ("a.csv", 'user_id,name\n17,"a\n18,b\n', {}, "line 2: check its quotes"),
        ("a.txt", "17,18,19\n", {}, "line 1 "),
        ("a.txt", "123456789012345000\n223456789012345000\n", {}, "only zeros after digit 15"),
        ("a.csv", "user_id\n", {}, "holds no user id"),
        ("a.txt", b"17\nZo\xeb\n", {}, "--encoding"),
        ("a.xlsx", b"PK\x03\x04\xff", {}, "save the sheet as CSV"),
    ],
)
def test_ambiguous_file_is_refused(read_ids, name, text, options, expected_message):
    with pytest.raises(InvalidInputError, match=expected_message):
        read_ids(name, text, **options)


@pytest.mark.parametrize(
    "user_id", ["1.2E+17", "1,23457E+17", "1E+17", "18.0", "1,234,567", "2-Sep", "#N/A", "'007", "18 ", "\xa018"]
)
def test_respelled_id_is_refused_without_being_quoted(read_ids, user_id):
    text = f"user_id;name\n17;a\n{user_id};b\n"
    with pytest.raises(InvalidInputError, match=r"line 3: the id .* --verbatim-ids") as error:
        read_ids("a.csv", text)
    assert user_id not in str(error.value)
    assert read_ids("a.csv", text, is_counted=True, verbatim_ids=True)[1] == (user_id, 3)


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("a.csv", 'user_id,note\n11,"asked twice\n12,by mail\n13,screen of 15"\n14,ok\n'),
        ("a.tsv", 'user_id\tnote\r\n11\t"\r\n12\t"\r\n13\tok\r\n'),
        ("a.csv", 'note;user_id\n"asked;11\nby mail;12\nagain";13\nok;14\n'),
        ("a.csv", 'note,user_id\n"asked, twice,11\nagain, by mail",12\nok,13\n'),
        ("a.csv", 'ticket,user_id,note,date\nT1,a@x.org,"a,May\nT2,b@x.org\n\nT3,c@x.org,b",May\n'),
        ("a.csv", 'user_id,note\nann,"asked\nbo,twice"\ncy,ok\n'),
        ("a.csv", 'user_id,"note\n11,a\n12,b"\n13,c\n'),
    ],
)
def test_stray_quotes_that_join_requests_are_refused(read_ids, name, text):
    for verbatim_ids in (False, True):
        with pytest.raises(InvalidInputError, match=r"could be another request|the ids are words"):
            read_ids(name, text, verbatim_ids=verbatim_ids)


@pytest.mark.parametrize(
    "text",
    [
        'user_id,note\n1101,"Hello,\n\nplease delete it, thanks\nRegards, Ann"\n1102,ok\n',
        'note,user_id\n"Hello,\nplease delete it, thanks",1101\nok,1102\n',
        'user_id,address,date\n1101,"12 Main St, Flat 4, Leeds\n4 Park Row, Leeds, UK\n90210",May\n1102,,May\n',
    ],
)
def test_comment_may_have_line_breaks(read_ids, text):
    assert [user_id for user_id, _ in read_ids("a.csv", text, is_counted=True)] == ["1101", "1102"]
