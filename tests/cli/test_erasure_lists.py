"""`erase` erases exactly the listed users, or none."""

import bz2
import contextlib
import csv
import gzip
import io
import os
import string
import uuid
from pathlib import Path
from random import Random

import pytest
from hypothesis import HealthCheck, assume, given, note, settings
from hypothesis import strategies as st

from expunge.api import MAX_ERASURE_IDS
from expunge.cli.commands import erase, receipt
from expunge.cli.user_lists import UserFileOptions
from expunge.errors import InvalidInputError

seeded = settings(
    max_examples=int(os.environ.get("EXPUNGE_FUZZ_EXAMPLES", 1000)),
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=list(HealthCheck),
)
NAMES = ["Ann", "Bob", "Cem", "Dan", "Eva", "Fay", "Gus", "Hal", "Ida", "Jon", "Kim", "Lea", "Zoë"]
ID_GENERATORS = [
    lambda random: str(random.randrange(10_000, 100_000)),
    lambda random: f"u{random.randrange(1000)}",
    lambda random: f"{random.choice(NAMES)}{random.choice(['', '.'])}{random.choice(NAMES)}@example.com".lower(),
    lambda random: f"{random.choice(['auth0', 'google-oauth2'])}|{random.getrandbits(48):x}",
    lambda random: str(uuid.UUID(int=random.getrandbits(128))),
    lambda random: "".join(random.choices(NAMES, k=2)).lower(),
    lambda random: " ".join(random.choices(NAMES, k=2)),
]
TITLES = [["Erasure requests"], ["Requests of week 12, 2026"], ["Exported:", "2026-03-31 18:00"], ["GDPR (Art. 17)"]]


def generate_table(random):
    """Return the headings, a dict for each request, and the stored users. `agent` holds the ids of unlisted users."""
    generate_id, row_count, user_ids = random.choice(ID_GENERATORS), random.randint(1, 8), {}
    while len(user_ids) < 2 * row_count:
        user_ids[generate_id(random)] = None
    listed_ids, other_ids = list(user_ids)[:row_count], list(user_ids)[row_count:]
    names = ["user_id", *random.sample(["agent", "name", "note", "date"], random.randint(0, 3))]
    random.shuffle(names)
    requests = [
        {
            "user_id": user_id,
            "agent": other_id,
            "name": random.choice(NAMES),
            "note": random.choice(["", "", "gdpr", "by letter", "asked twice, by phone"]),
            "date": f"2026-03-{random.randint(10, 31)}",
        }
        for user_id, other_id in zip(listed_ids, other_ids, strict=True)
    ]
    stored_ids = [*random.sample(listed_ids, random.randint(0, row_count)), *other_ids, *map(str, range(100)), "2026"]
    return names, requests, stored_ids


def format_rows(random, rows, delimiter):
    output = io.StringIO()
    writer = csv.writer(output, delimiter=delimiter, lineterminator=random.choice(["\n", "\r\n"]))
    column_count = max(map(len, rows)) * random.randint(0, 1)  # A spreadsheet pads every row.
    for row in rows:
        writer.writerows([[""] * column_count] * (random.random() < 0.1))
        writer.writerow(row + [""] * (column_count - len(row)))
    return output.getvalue()


def generate_titles(random, column_count):
    return [title[:column_count] for title in random.sample(TITLES, random.choice([0, 0, 1, 2]))]


@seeded
@given(random=st.randoms(use_true_random=True))
def test_any_list_erases_exactly_its_users_or_none(memory_client, erase_list, random):
    names, requests, stored_ids = generate_table(random)
    id_index = names.index("user_id")
    translations = {"user_id": "Kunde", "agent": "Bearbeiter", "name": "Vorname", "note": "Grund", "date": "Datum"}
    numbers = {name: str(index) for index, name in enumerate(names)}
    header = random.choice([{name: name for name in names}] * 2 + [translations, numbers, None])
    rows = [[request[name] for name in names] for request in requests]
    mistakes = ["", "late header", "second table", "total", "joined files"]
    mistake, split_index = random.choice(mistakes), random.randrange(len(rows))
    if mistake == "second table" and header:
        other_names = random.sample(names, len(names))
        is_translated = split_index and other_names.index("user_id") != id_index and random.random() < 0.5
        second_header = translations if is_translated else header
        rows[split_index:] = [[row[name] for name in other_names] for row in (second_header, *requests[split_index:])]
    if mistake == "total" and len(names) > 1:
        total = dict.fromkeys(names, "") | {"user_id": str(len(rows)), "date": random.choice(["", "2026-04-01"])}
        total[random.choice(names[:id_index] + names[id_index + 1 :])] = random.choice(
            ["Number of requests", "Samtals"]
        )
        rows.append([total[name] for name in names])
    # As the first line, `annUserId` has the form of the heading `appUserId`.
    if mistake == "joined files" and (header or split_index):
        rows[split_index][-1] += random.choice(["user_id", "User ID", "UserId"]) * (len(names) == 1)
    if header:
        header_index = split_index * (mistake == "late header")
        if random.random() < 0.5:
            rows[:header_index] = [[row[id_index]] for row in rows[:header_index]]
        rows.insert(header_index, [header[name] for name in names])
        rows[:0] = generate_titles(random, len(names))
    delimiter = random.choice(",;\t|")
    # Any flag may be absent, but none is false.
    options = {
        "name": random.choice(["list.csv", "list.txt"]) if header and header["user_id"] == "user_id" else "list.csv",
        "user_id_column": random.choice([None, str(id_index + 1), f"0{id_index + 1}", header and header["user_id"]]),
        "no_header": header is None and random.random() < 0.7,
        "delimiter": random.choice([None, delimiter]),
        **{flag: random.random() < 0.2 for flag in ("trim_ids", "verbatim_ids")},
    }
    # The count detects one mistake. A missing --no-header is a second one, which skips a request.
    if (header or options["no_header"] or not mistake) and random.random() < 0.5:
        options["count"] = len(requests)
    text = format_rows(random, rows, delimiter)
    note(f"{text=}, {options=}")
    try:
        assert erase_list(text, stored_ids, **options) == {request["user_id"] for request in requests}
    except InvalidInputError:
        assert memory_client.erased_ids == set()


@seeded
@given(random=st.randoms(use_true_random=True))
def test_ordinary_list_needs_at_most_its_count(erase_list, random):
    names, requests, stored_ids = generate_table(random)
    rows = [*generate_titles(random, len(names)), names, *([request[name] for name in names] for request in requests)]
    note(repr(text := format_rows(random, rows, random.choice(",;\t|"))))
    assert erase_list(text, stored_ids, count=len(requests)) == {request["user_id"] for request in requests}


UNAMBIGUOUS_ID_GENERATORS = [
    *(ID_GENERATORS[index] for index in (1, 2, 4)),
    lambda random: str(random.randrange(10**8, 10**10)),
    lambda random: str(random.randrange(10**17, 10**19)),
    lambda random: f"+49170{random.randrange(10**6, 10**8)}",
    lambda random: f"auth0|{random.getrandbits(96):024x}",
    lambda random: f"@{random.choice(NAMES).lower()}{random.randrange(99)}:chat.example",
    lambda random: "".join(random.choices(string.ascii_letters + string.digits, k=28)),
]


@seeded
@given(random=st.randoms(use_true_random=True))
def test_list_of_one_form_needs_no_flag(erase_list, random):
    generate_id = random.choice(UNAMBIGUOUS_ID_GENERATORS)
    user_ids = sorted({generate_id(random) for _ in range(random.randint(2, 8))})
    assume(len(user_ids) > 1)
    names = random.sample(["user_id", "name", "note"], 3)
    requests = [
        {"user_id": user_id, "name": random.choice([*NAMES, "王伟", "ed fox"]), "note": random.choice(["", *NOTES])}
        for user_id in user_ids
    ]
    titles = random.sample([["Erasure requests, March 2026"], ["Exported:", "2026-03-31 18:00"]], random.randint(0, 2))
    rows = [*titles, names, *([request[name] for name in names] for request in requests)]
    note(repr(text := format_rows(random, rows, random.choice(",;\t|"))))
    assert erase_list(text, SEQUENTIAL_IDS[:2000]) == set(user_ids)


USER_NAME_FORMATS = ["{lower}", "{lower}{number}", "{name}{number}", "{name}", "{lower}_ng"]
NOTES = ["gdpr", "account closed", "urgent", "web form", "app"]


def generate_user_names(random, count):
    names = random.sample([first + last for first in NAMES for last in NAMES], count)
    return [
        random.choice(USER_NAME_FORMATS).format(name=name, lower=name.lower(), number=random.randrange(100))
        for name in names
    ]


@seeded
@given(random=st.randoms(use_true_random=True))
def test_ordinary_list_with_varied_id_forms_needs_at_most_its_count(erase_list, random):
    row_count = random.randint(2, 8)
    numbers = random.sample(range(10**7, 10**8), row_count)
    user_ids = random.choice(
        [
            generate_user_names(random, row_count),
            [f"{number // 100}{random.choice(['af', '3c', '71'])}" for number in numbers],
            [random.choice(["+44 77 {}", "+1 2 5 {}"]).format(number) for number in numbers],
            list(map(str, numbers)),
        ]
    )
    titles = random.choice([[], [["Erasures"]], [["CONFIDENTIAL"]], [["Year", "2026"]], [["1. Requests"]]])
    requests = [["Open", random.choice(["", *NOTES]), user_id] for user_id in user_ids]
    note(repr(text := format_rows(random, [*titles, ["status", "note", "user_id"], *requests], ",")))
    stored_ids = ["1", "2026", *random.sample(user_ids, random.randint(0, row_count))]
    assert erase_list(text, stored_ids, count=row_count) == set(user_ids)


@seeded
@given(random=st.randoms(use_true_random=True))
def test_joined_tables_of_stored_user_names_are_refused(memory_client, erase_list, random):
    user_ids = generate_user_names(random, random.randint(2, 8))
    split_index = random.randrange(1, len(user_ids))
    rows = [["user_id", "channel"], *([user_id, random.choice(NOTES)] for user_id in user_ids[:split_index])]
    rows += [["Kanal", "Kunde"], *([random.choice(NOTES), user_id] for user_id in user_ids[split_index:])]
    stored_ids = [*user_ids, *random.sample(["app", "urgent"], random.randint(0, 2))]
    note(f"{rows=}, {stored_ids=}")
    for count in (None, len(user_ids)):
        with pytest.raises(InvalidInputError, match=r"line \d+ |the ids are words|--count is"):
            erase_list(format_rows(random, rows, ","), stored_ids, count=count)
    assert memory_client.erased_ids == set()


@seeded
@given(random=st.randoms(use_true_random=True))
def test_stored_id_with_punctuation_above_the_header_is_refused(erase_list, random):
    generate_id = random.choice(ID_GENERATORS[:5])
    skipped_id, listed_id = generate_id(random), generate_id(random)
    assume(skipped_id != listed_id)
    line_formats = ["#{}", "[{}]", "#{} gdpr", "{}.0" if skipped_id.isdecimal() else "Please also erase {}."]
    note(repr(text := f"{random.choice(line_formats).format(skipped_id)}\nuser_id\n{listed_id}\n"))
    with pytest.raises(InvalidInputError, match="line 1 was skipped"):
        erase_list(text, [skipped_id])


@pytest.mark.parametrize(
    ("template", "stored_ids", "ordinary_cells", "faulty_cells"),
    [
        ("user_id,note\ndora,\n{},{}\nfinn,\n", ["dora", "finn"], ("eva77", "urgent"), ("art17", "bob")),
        ("user_id,agent\nann,kim\n{},{}\ncem,lea\n", ["ann", "cem", "kim", "lea"], ("Gus", "Ivo"), ("Agent", "Kunde")),
    ],
)
def test_row_with_two_readings_is_refused_and_the_count_decides_it(
    memory_client, erase_list, template, stored_ids, ordinary_cells, faulty_cells
):
    for cells, count in ((faulty_cells, None), (ordinary_cells, None), (faulty_cells, 2)):
        with pytest.raises(InvalidInputError, match=r"--count|line 3 looks like a heading"):
            erase_list(template.format(*cells), [*stored_ids, "urgent", "bob"], count=count)
        assert memory_client.erased_ids == set()
    assert erase_list(template.format(*ordinary_cells), count=3) == {ordinary_cells[0], *stored_ids[:2]}


NAMED_REQUESTS = "Ann,31\nBob,7\nCem,105\nDan,58\n"
POSITION = {"user_id_column": "1"}
NO_HEADER = POSITION | {"no_header": True}


@pytest.mark.parametrize(
    ("text", "stored_ids", "options", "expected_message"),
    [
        ("user_id,ticket\n2811,7501\nticket,user_id\n7502,2907\n", [], {}, "line 3 "),
        ("user_id,ticket\n2811,7501\nVorgang,Kunde\n7502,2907\n", [], {}, "line 3 "),
        ("user_id,note\n2811,gdpr\nby letter,2907\n", ["2907"], {}, "line 3 "),
        ("user_id,agent\nann,bob\nhandler,username\nbob,kim\n", ["kim"], {}, "the ids are words"),
        (f"name,user_id\n{NAMED_REQUESTS}Number of requests,4\n", [], {}, "line 6 "),
        (f"name,user_id\n{NAMED_REQUESTS}Samtals,4\n", [], {}, "line 6 "),
        (f"name,user_id\n{NAMED_REQUESTS}Requests in May,4\nEva,9\n", [], {}, "line 3 "),
        (f"name,user_id\n{NAMED_REQUESTS}Rows,5\n", [], {}, "line 6 "),
        (f"name,user_id\n{NAMED_REQUESTS}Open requests,2\n", [], {}, "line 6 "),
        ("name,user_id\nAnn,311\nBob,207\nCem,105\nSamtals,623\n", [], {}, "line 5 "),
        (f"name,user_id\n{NAMED_REQUESTS}Samtals,4\nVecka,12\n", [], {}, "line 3 could be a count"),
        ("user_id,note\nann,\nart17,bob\ncem,\n", ["ann", "bob", "cem"], {}, "line 2 "),
        ("28.0\nuser_id\n311\n", [], {}, "line 1 was skipped"),
        ("user_id\n+44 7700 900123 +1 202 555 0143\n", [], {}, "line 2 "),
        ("name,user_id\nAnn,u31\nBob,u7\nAll requests,500\n", [], {}, "line 4 "),
        ("user_id,name\n3,in all\n31,Ann\n7,Bob\n44,Cem\n", [], {}, "line 2 "),
        ("user_id,ticket\n28,501\nSecond list,\nNr,Konto\n502,29\n", [], {}, "line 2 "),
        ("user_id,ticket\n28,501\nticket_2,user_2\n502,29\n", [], {}, "line 2 "),
        ("28 29 30\nuser_id\n311\n", ["29"], {}, "line 1 was skipped"),
        ("28 gdpr\nuser_id\n311\n", ["28"], {}, "line 1 was skipped"),
        ("u1\nuser_id,reason\nu4,gdpr\n", [], {}, "line 1 was skipped"),
        ("Ann Lee\nuser_id\nCy Ng\n", [], {}, "the ids are words"),
        ("ann,\nuser_id,reason\n2907,gdpr\n", ["ann"], {}, "line 1 was skipped"),
        ("2811 by letter\nuser_id,reason\n2907,gdpr\n", ["2811"], {}, "line 1 was skipped"),
        ("gdpr;2811\nuser_id,reason\n2907,gdpr\n", ["2811"], {}, "line 1 was skipped"),
        ("Erasure requests\nKunde|Name\n2811|Ann\n2907|Bob\n", [], POSITION, "line 1 "),
        ("agent,name,user_id\nu1,Ann,u2\nVorname,Kunde,Bearbeiter\nCem,u3,u4\n", [], {}, "line 3 "),
        ("Our requests\nuser_id\tagent\nann\tbob\n", [], POSITION | {"verbatim_ids": True}, "line 1 "),
        ("ann,by letter,2026-03-22\n1,Samtals,\n", [], POSITION, "line 2 "),
        ("Our requests\n0|1\nann|bob\ncem|dan\n", [], POSITION | {"verbatim_ids": True}, "line 1 "),
        ("bobUserId\nann\ncem\n", ["bob"], POSITION, "line 1 "),
        ("Also erase bob\nann\ncem\n", ["bob"], POSITION, "line 1 "),
        ("ann,gdpr\n2907,gdpr\n", ["ann"], POSITION, "line 1 "),
        ('user_id,note\n11,"asked\n12, by mail\n13, screen of 15"\n', [], {}, "could be another request"),
        ("user_id\nauth0|1\nauth0|2\n2811 gdpr\n", ["auth0|1", "auth0|2", "2811"], {}, "line 4 "),
        ("user_id\n2811\n2907;3054\n", [], {}, "line 3 "),
    ],
)
def test_ambiguous_list_erases_nobody(memory_client, erase_list, text, stored_ids, options, expected_message):
    with pytest.raises(InvalidInputError, match=expected_message):
        erase_list(text, stored_ids, **options)
    assert memory_client.erased_ids == set()


@pytest.mark.parametrize(
    ("text", "options", "expected_advice", "advised_options", "expected_ids"),
    [
        ("2811 gdpr\n2907 gdpr\n", POSITION | {"delimiter": " "}, "--no-header", NO_HEADER, {"2811", "2907"}),
        ("0,1\n2811,501\n", POSITION, "as in 01 or 02", {"user_id_column": "01"}, {"2811"}),
        ("0,1\n2811,501\n", POSITION, "as in 01 or 02", {"user_id_column": "02"}, {"501"}),
        ("Our requests\nKunde\n2811\n", POSITION, "the heading's text", {"user_id_column": "Kunde"}, {"2811"}),
        ("auth0|5f\nokta|61\n", NO_HEADER, "--delimiter", {"delimiter": ","}, {"auth0|5f", "okta|61"}),
        ("2811|gdpr\n2907|gdpr\n", NO_HEADER, "--delimiter", {"delimiter": "|"}, {"2811", "2907"}),
        ("2811;Lee, Ann\n2907;Ng, Cy\n", NO_HEADER, "--delimiter", {"delimiter": ";"}, {"2811", "2907"}),
        (
            'user_id,note\n147,"Reply:\n12, High Street"\n',
            {},
            "--count",
            {},
            {"147"},
        ),
    ],
)
def test_advice_of_a_refusal_erases_the_list(erase_list, text, options, expected_advice, advised_options, expected_ids):
    with pytest.raises(InvalidInputError, match=expected_advice):
        erase_list(text, **options)
    assert erase_list(text, **options | advised_options, count=len(expected_ids)) == expected_ids


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ('user_id,note\n31,"Reply by post:\n12, High Street\nLeeds"\n47,by phone\n', {}),
        ("Requests of March 3, 2026\nNumber of requests,2\nuser_id,note\n31,\n47,gdpr\n", {}),
        ("Requests\nWeek:,12\nuser_id,note\n31,\n47,gdpr\n", {}),
        ("Erasure requests\n12 March 2026\nuser_id\n31\n47\n", {}),
        ("31|gdpr\n47|gdpr\n", NO_HEADER | {"delimiter": "|"}),
        ("Kunde|Grund\n31|gdpr\n47|gdpr\n", POSITION),
        ("0,1\n31,5\n47,6\n", {"user_id_column": "0"}),
    ],
)
@pytest.mark.parametrize("id_type", ["auto", "integer"])
def test_list_of_short_numbers_is_erased_with_its_count(memory_client, erase_list, text, options, id_type):
    memory_client.id_type = id_type
    assert erase_list(text, map(str, range(3000)), count=2, **options) == {"31", "47"}


def test_skipped_user_is_found_among_texts_that_the_id_type_refuses(memory_client, erase_list):
    memory_client.id_type = "integer"
    with pytest.raises(InvalidInputError, match="line 2 was skipped"):
        erase_list("Erasure requests\n31 urgent\nuser_id\n47\n", ["31"])


def test_unreadable_records_decide_no_separator(memory_client, erase_list):
    memory_client.is_readable = False
    with pytest.raises(InvalidInputError, match="--delimiter"):
        erase_list("auth0|5f\n", **NO_HEADER)
    assert memory_client.erased_ids == set()
    with pytest.raises(InvalidInputError, match="line 1 was skipped, but could name a user"):
        erase_list("Erasure requests\nuser_id\n47\n")
    assert erase_list("Erasure requests\nuser_id\n47\n", count=1) == erase_list("user_id\n47\n") == {"47"}


def test_two_spellings_of_one_user_have_one_result(memory_client, tmp_path):
    memory_client.stored_ids, path = {"ann@x.com", "bob"}, tmp_path / "results.csv"
    assert erase.run_erase("ann@x.com", "Ann@X.com", "bob", "Bob", dry_run=True, results=path) == 0
    rows = csv.DictReader(path.read_text("utf-8-sig").splitlines())
    assert [(row["user_id"], row["matched_records"]) for row in rows] == [
        ("ann@x.com", "1"),
        ("bob", "1"),
        ("Bob", "0"),
    ]


def test_receipts_of_a_list_skip_no_known_user(memory_client, tmp_path):
    memory_client.erased_ids = {"ann", "2907"}
    (tmp_path / "list.csv").write_text("ann,\nuser_id,reason\n2907,gdpr\n")
    with pytest.raises(InvalidInputError, match="line 1 was skipped"):
        receipt.run_receipt(file=[tmp_path / "list.csv"], output=[tmp_path / "receipts"])


@pytest.mark.parametrize(
    ("argument", "stored_ids"), [("ann@example.com bob@example.com", []), ("u1 u2", []), ("ann bob cem dan", ["cem"])]
)
def test_argument_with_several_ids_is_refused(memory_client, argument, stored_ids):
    memory_client.stored_ids = {"Ann Lee", *stored_ids}
    with pytest.raises(InvalidInputError, match=r"user id 2 (has|could have) several fields"):
        erase.run_erase("Ann Lee", argument, yes=True)
    assert memory_client.erased_ids == set()
    assert erase.run_erase(argument, yes=True, file_options=UserFileOptions(verbatim_ids=True)) == 0
    assert memory_client.erased_ids == {argument}


@pytest.mark.parametrize(("id_type", "id_format"), [("integer", "{}"), ("uuid", "a{:031x}")])
def test_invalid_id_in_a_later_chunk_erases_nobody(memory_client, erase_list, id_type, id_format):
    memory_client.id_type = id_type
    lines = [*map(id_format.format, range(MAX_ERASURE_IDS + 1)), "12x4"]
    with pytest.raises(InvalidInputError, match=f"line {len(lines)}: an id of type {id_type}"):
        erase_list("\n".join(lines), name="list.txt")
    assert len(memory_client.erased_ids) == 0


@pytest.mark.parametrize("stored_notes", [[], ["phone"], ["app"]])
def test_joined_tables_whose_cells_all_have_one_form_are_refused(memory_client, erase_list, stored_notes):
    text = "user_id,channel\nannlee,app\nbenfox,app\nsource,login\nphone,doraroy\nletter,emilcruz\nphone,finndiaz\n"
    with pytest.raises(InvalidInputError, match="the ids are words"):
        erase_list(text, ["annlee", "benfox", "doraroy", "emilcruz", "finndiaz", *stored_notes])
    assert memory_client.erased_ids == set()


@pytest.mark.parametrize(
    "rows", ["a@x.org,2811\n2907,b@x.org\n3054,c@x.org", "2907,ann7\n3054,Bo\ncy_ng,2811", "DE,2811\n2907,FR\n3054,FR"]
)
def test_single_swapped_row_of_a_stored_user_is_refused(erase_list, rows):
    with pytest.raises(InvalidInputError, match=r"line [2-4] "):
        erase_list(f"user_id,contact\n{rows}\n", ["2811", "2907"])


@pytest.mark.parametrize("seed", range(10))
def test_columns_that_mix_the_same_forms_need_only_the_count(erase_list, seed):
    random = Random(seed)
    logins = [random.choice(["u{}@x.org", "+49170{}"]).format(number) for number in range(10**6, 10**6 + 160)]
    for values in (logins, generate_user_names(random, 160)):
        rows = list(zip(values[:80], values[80:], strict=True))
        assert erase_list(
            format_rows(random, [["user_id", "contact"], *map(list, rows)], ","), values[:80:2], count=80
        ) == set(values[:80])


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("name,user_id\nAnn,281\nBo,297\nSubtotal,2\nCem,315\nDan,441\nEva,512\nSubtotal,3\n", "could|differs"),
        ("name,user_id\nAnn,281\nBo,297\nSamtals,2\nCem,315\nDan,441\nEva,512\nSamtals,3\n", "could|differs"),
        ("name,user_id\nAnn,281\nBo,297\nDE Total,578\nCem,315\nDan,441\nEva,512\n", "line 4 "),
        ("user_id,ticket\n2811,501\n#,Konto\n503,1105\n", "line 3 "),
        ("user_id\n2811\n3907user_id\n2907\n", "line 3 "),
        ("user_id\nann1\nbob2User ID\ncem3\n", "line 3 "),
        ('user_id\nann1\nbob2"Customer ID"\ncem3\n', "line 3 "),
        ("name,user_id\nAnn,48211907\nBob,31177205\nSamtals,500\n", "line 4 "),
        ("user_id,ticket\n48211907,501\n502,31177205\n", "line 3 "),
    ],
)
def test_subtotal_or_header_among_the_requests_is_refused(memory_client, erase_list, text, expected_message):
    with pytest.raises(InvalidInputError, match=expected_message):
        erase_list(text, SEQUENTIAL_IDS)
    assert memory_client.erased_ids == set()


SEQUENTIAL_IDS = list(map(str, range(3000)))


@pytest.mark.parametrize(
    "text",
    [
        "name,user_id\nAnn,28\nBob,311\nRequests this year,500\n",
        "name,user_id\nAnn,281\nBob,311\nBisher:,500\n",
        "name,user_id\nann,281\nbob,311\nOpen since 2025,500\nStill to do,120\n",
        "name,user_id\nCarried forward,500\nAnn,281\nBob,311\n",
        "user_id,name\n281,Ann\n311,Bob\n500,requests so far\n",
        "email,user_id\na@x.org,281\nb@x.org,311\nSamtals,500\n",
        "ticket,user_id\nT1,281\nT2,311\nRequests in 2026,500\n",
        "Kunde,user_id\nAnn Lee,281\nBo Ng,311\nCy Orr,105\nDi Roy,958\nBisher,500\n",
    ],
)
def test_labeled_number_among_the_requests_is_refused(memory_client, erase_list, text):
    with pytest.raises(InvalidInputError, match=r"could|differs"):
        erase_list(text, SEQUENTIAL_IDS)
    assert memory_client.erased_ids == set()


@pytest.mark.parametrize(
    "text",
    [
        "name,user_id\nAnn,281\nBob,311\nJan van Dyk,500\n",
        "name,user_id\nAnn Lee,281\nBob Ng,311\nCem,500\n",
        "name,user_id\nAnn,281\nBob,311\n,500\n",
        "name,date,user_id\nAnn,2026-03-01,281\nBob,2026-03-02,311\nnot given,2026-03-02,500\n",
        "status,user_id\nOpen,281\nClosed,311\nIn progress,500\n",
        "user_id,date\n281,2026-03-01\n311,2026-03-02\n500,not yet\n",
    ],
)
def test_request_with_an_unusual_cell_is_erased(erase_list, text):
    assert erase_list(text, SEQUENTIAL_IDS, count=3) == {"281", "311", "500"}


@pytest.mark.parametrize(
    "line_format",
    ["Urgent: {}", "Urgent,{},", "Urgent:,{}", "Urgent:{} today", "Also erase {} please", "See T1 ({}).", "Ann, {}"],
)
@pytest.mark.parametrize(
    ("skipped_id", "listed_id"),
    [("28", "311"), ("28", "48211907"), ("2811", "2907"), ("bob", "ann7"), ("b@x.org", "a@x.org"), ("auth0|5f", "u1")],
)
def test_stored_user_anywhere_above_the_header_is_refused(
    memory_client, erase_list, line_format, skipped_id, listed_id
):
    with pytest.raises(InvalidInputError, match="line 1 was skipped"):
        erase_list(f"{line_format.format(skipped_id)}\nnote,ticket,user_id\n,T1,{listed_id}\n", [skipped_id])
    assert memory_client.erased_ids == set()


@pytest.mark.parametrize(
    ("text", "stored_ids"),
    [
        ("Ann,\nuser_id,note\nGusBerg,\n", []),
        ("Urgent: Ann Lee\nuser_id\nCy Ng\n", ["Ann Lee"]),
        ("Urgent: 2026\nuser_id\n2811\n", ["2026"]),
        ("2026,gdpr\nuser_id,note\n48211907,\n", ["2026"]),
        ("请同时删除王伟\nuser_id\nu1\n", ["王伟"]),
        ("2026 by letter\nuser_id\n2811\n", ["2026"]),
        ("Requests of March 2026 and 28\nuser_id\n2811\n", ["28"]),
    ],
)
def test_unusual_id_above_the_header_is_refused(erase_list, text, stored_ids):
    with pytest.raises(InvalidInputError, match=r"line 1 was skipped|the ids are words"):
        erase_list(text, stored_ids)


@pytest.mark.parametrize(
    "title",
    [
        "2026 erasure requests",
        "Erasures",
        "Erasure requests (2026)",
        "Erasure requests Q1 2026",
        "Löschanfragen vom 3. März 2026",
        "Semaine 12, 2026",
        "Week: 28",
        "Year:,2026",
        "GDPR Art. 17, page 1 of 2",
        "Exported 3/31/2026 18:05",
        "Exported:,2026-03-31T18:05:00+02:00",
        "Received 1 to 15 March",
        "Regulation (EU) 2016/679",
        "List of 2 users",
        "Exported 31.03.2026 18:00 UTC+1",
        "Exported 2026-03-31T18:05:00.123Z",
        "Erasure requests KW12 v1.2",
        "erasures_2026_03.csv",
        "Batch REQ-2026-117",
        "Calendar week,12",
        "2026年3月31日",
    ],
)
@pytest.mark.parametrize("user_ids", [("48211907", "31177205"), ("u2811", "u7"), ("a@x.org", "b@x.org")])
def test_title_needs_no_flag_unless_it_names_a_user(erase_list, title, user_ids):
    text = title + "\nuser_id,note\n{},\n{},\n".format(*user_ids)
    assert erase_list(text, user_ids) == erase_list(text, SEQUENTIAL_IDS, count=2) == set(user_ids)


@pytest.mark.parametrize(
    ("text", "expected_ids"),
    [
        ("name,user_id\nAnn,281\nBob,311\nSamtals,500\n", {"281", "311"}),
        ("user_id,ticket\n281,501\n502,311\n", {"281", "311"}),
        ("Also erase 2026\nuser_id\n311\n", {"2026", "311"}),
        (
            "date,user_id\n2026-01-05,281\n2026-01-05,311\n2026-01-06,958\n2026-01-05,2\n2026-01-06,1\n",
            {"281", "311", "958"},
        ),
        ("user_id\n281\n311958\n612\n", {"281", "311", "958", "612"}),
    ],
)
def test_line_with_the_form_of_another_kind_is_refused(memory_client, erase_list, text, expected_ids):
    with pytest.raises(InvalidInputError, match="--count"):
        erase_list(text, [*SEQUENTIAL_IDS, *expected_ids])
    assert memory_client.erased_ids == set()


def test_title_of_one_word_is_a_request_only_if_it_names_a_user(erase_list):
    assert erase_list("Ann,\nuser_id,note\ngus7,\n") == {"gus7"}
    with pytest.raises(InvalidInputError, match="line 1 was skipped, but names a user"):
        erase_list("Ann,\nuser_id,note\ngus7,\n", ["Ann"])


@pytest.mark.parametrize("label", ["DE Total", "DE Ergebnis"])
def test_subtotal_that_sums_its_group_is_not_erased(memory_client, erase_list, label):
    with contextlib.suppress(InvalidInputError):
        erase_list(f"country,user_id\nDE,281\nDE,311\n{label},592\nFR,958\nFR,77\nFR,612\n", SEQUENTIAL_IDS)
    assert "592" not in memory_client.erased_ids


@pytest.mark.parametrize("line", ["Also erase user#2811", "Dringend Nr.2811", "Also 2811+2812", "Jimmy Page,28"])
def test_joined_id_above_the_header_is_not_skipped(erase_list, line):
    with contextlib.suppress(InvalidInputError):
        assert erase_list(f"{line}\nuser_id,name\n281,Ann\n311,Bob\n", SEQUENTIAL_IDS) > {"281", "311"}


@pytest.mark.parametrize("name", ["王伟", "محمد علي", "ed fox"])
def test_last_request_with_an_unusual_name_is_erased(memory_client, erase_list, name):
    erase_list(f"user_id,name\n281,Ann Lee\n311,Bo Ng\n105,Cy Orr\n958,Di Roy\n500,{name}\n", SEQUENTIAL_IDS, count=5)
    assert memory_client.erased_ids == {"281", "311", "105", "958", "500"}


@pytest.mark.parametrize("name", ["王伟", "ed fox", "Cher"])
@pytest.mark.parametrize("columns", [["user_id", "name"], ["name", "user_id"]])
@pytest.mark.parametrize("row_index", [0, 4])
def test_request_with_an_unusual_name_and_a_long_id_is_erased(memory_client, erase_list, name, columns, row_index):
    requests = [("2811704", "Ann Lee"), ("3119052", "Bo Ng"), ("1056277", "Cy Orr"), ("9580319", "Di Roy")]
    requests.insert(row_index, ("5004461", name))
    rows = [columns, *(list(request if columns[0] == "user_id" else request[::-1]) for request in requests)]
    erase_list(format_rows(Random(0), rows, ","))
    assert memory_client.erased_ids == {user_id for user_id, _ in requests}


def test_second_request_may_have_a_longer_id_and_no_note(erase_list):
    assert erase_list("user_id,note\n3356887,by phone\n36913811,\n") == {"3356887", "36913811"}


@pytest.mark.parametrize(
    "text",
    [
        "user_id,name\n48211907,Ann Lee\n31177205,Bo Ng\n12,Tom Old\n",
        "name,user_id\nAnn Lee,48211907\nBo Ng,31177205\nTom Old,12\n",
        "user_id,name\n48211907,Ann\n31177205,Bo\n12,Tom\n",
        "note,date,user_id\ngdpr,2026-03-01,48211907\ngdpr,2026-03-01,31177205\nBy letter,2026-03-02,12\n",
    ],
)
def test_last_request_may_have_a_far_shorter_id(erase_list, text):
    assert erase_list(text, count=3) == {"48211907", "31177205", "12"}


def test_bzip2_list_is_erased_and_gzip_on_standard_input_is_named(memory_client, tmp_path, monkeypatch):
    (path := tmp_path / "list.csv.bz2").write_bytes(bz2.compress(b"user_id\n2811\n"))
    assert erase.run_erase(file=[path], yes=True) == 0
    assert memory_client.erased_ids == {"2811"}
    monkeypatch.setattr("sys.stdin", io.TextIOWrapper(io.BytesIO(gzip.compress(b"2907\n"))))
    with pytest.raises(InvalidInputError, match="this is gzip"):
        erase.run_erase(file=[Path("-")], yes=True)


def generate_options(random, names, has_header):
    """Return true flags for a table with the columns `names`, and its delimiter."""
    delimiter, position = random.choice(",;\t|"), str(names.index("user_id") + 1)
    return delimiter, {
        "user_id_column": random.choice([None, "user_id", position]) if has_header else position,
        "no_header": not has_header,
        "delimiter": random.choice([None, delimiter]),
        **{flag: random.random() < 0.2 for flag in ("trim_ids", "verbatim_ids")},
    }


@seeded
@given(random=st.randoms(use_true_random=True))
def test_list_with_subtotals_erases_no_unlisted_user(memory_client, erase_list, random):
    names = ["user_id", "group", *random.sample(["name", "date"], random.randint(0, 2))]
    random.shuffle(names)
    numbers = random.sample(range(100, random.choice([3000, 10**8])), 15)
    label_format = random.choice(["{} Total", "{} Ergebnis", "Totaal {}", "Samtals", "小计"])
    aggregate, is_above, rows, listed_ids = random.choice([sum, len]), random.random() < 0.3, [], set()
    for key in ["DE", "FR", "IT"][: random.randint(1, 3)]:
        group = [numbers.pop() for _ in range(random.randint(2, 5))]
        listed_ids.update(map(str, group))
        requests = [
            {"user_id": str(number), "group": key, "name": random.choice(NAMES), "date": "2026-03-02"}
            for number in group
        ]
        # The operator may have deleted some of the subtotals.
        if random.random() < 0.6:
            subtotal = {"user_id": str(aggregate(group)), "group": label_format.format(key)}
            requests.insert(0 if is_above else len(requests), subtotal)
        rows += [[request.get(name, "") for name in names] for request in requests]
    has_header = random.random() < 0.8
    delimiter, options = generate_options(random, names, has_header)
    text = format_rows(random, [*generate_titles(random, len(names)), names] * has_header + rows, delimiter)
    note(f"{text=}, {options=}")
    try:
        assert erase_list(text, SEQUENTIAL_IDS, **options) == listed_ids
    except InvalidInputError:
        assert memory_client.erased_ids == set()


@seeded
@given(random=st.randoms(use_true_random=True))
def test_stored_id_that_is_joined_to_a_word_above_the_header_is_refused(memory_client, erase_list, random):
    names, requests, _ = generate_table(random)
    skipped_id = requests[0]["agent"]
    separators = ["#", ".", "+", "-", "_", ":", "=", "/", "->", "№", "请删除", *[""] * skipped_id.isdecimal()]
    word = random.choice(["user", "Nr", "Kunde"]) + random.choice(separators) + skipped_id
    line = random.choice(["{}", "Also erase {}", "{} by letter", "Dringend ({})."]).format(word)
    rows = [*generate_titles(random, len(names)), names, *([request[name] for name in names] for request in requests)]
    rows.insert(random.randint(0, rows.index(names)), [line])
    delimiter, options = generate_options(random, names, has_header=True)
    note(f"{(text := format_rows(random, rows, delimiter))=}, {options=}")
    with pytest.raises(InvalidInputError):
        erase_list(text, [skipped_id], **options)
    assert memory_client.erased_ids == set()
