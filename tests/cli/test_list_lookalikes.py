"""Lists with a line that resembles a heading or a total: the requests are erased, and the others refused."""

from contextlib import suppress
from uuid import UUID

import pytest

from expunge.errors import InvalidInputError


@pytest.fixture
def erase_lines(erase_list, memory_client):
    """Return a function that returns the erased ids. A refused list erases none."""

    def erase_lines(lines, stored_ids, **options):
        with suppress(InvalidInputError):
            erase_list("\n".join(lines), stored_ids, **options)
        return memory_client.erased_ids

    return erase_lines


@pytest.mark.parametrize(("heading", "user_id"), [("id", "Zq8LmW2xT7id"), ("ID", "Zq8LmW2xTkID")])
def test_stored_id_that_ends_like_the_heading_is_erased(erase_lines, heading, user_id):
    user_ids = ["a7Kd92LmQx4B", user_id, "Pw3nV8sYc1Hj"]
    lines = [f"{heading},reason", *(f"{item},gdpr" for item in user_ids)]
    assert erase_lines(lines, user_ids, user_id_column=heading, count=len(user_ids)) == set(user_ids)


@pytest.mark.parametrize(
    ("user_ids", "stored_ids"), [(["JSMITH", "MREID", "ALEE"], ["MREID"]), (["a7Kd92Lm", "Zq8LmWID", "Pw3nV8sY"], [])]
)
def test_id_of_one_column_that_ends_like_the_heading_is_erased(erase_lines, user_ids, stored_ids):
    assert erase_lines(["ID", *user_ids], [user_ids[0], *stored_ids], user_id_column="ID", count=len(user_ids)) == set(
        user_ids
    )


@pytest.mark.parametrize("stored_ids", [["JSMITH"], ["JSMITH", "BKING"]])
def test_id_with_a_joined_heading_is_refused(erase_lines, stored_ids):
    assert erase_lines(["ID", "JSMITH", "BKINGID", "ALEE"], stored_ids, user_id_column="ID") == set()


@pytest.mark.parametrize(("label", "number"), [("Average", "62092"), ("件数", "4100")])
def test_footer_below_full_names_is_not_erased(erase_lines, label, number):
    requests = ["Gus Page,47636", "Bob Cruz,95509", "Fay Neil,83091", "Gus Neil,66463", "Kim Rossi,17762"]
    assert number not in erase_lines(["name,user_id", *requests, f"{label},{number}"], [number])


@pytest.mark.parametrize(("other_cell", "delimiter"), [(",reason", ","), (",reason", None), ("", ",")])
def test_heading_with_a_space_is_accepted_above_ids_with_a_vertical_bar(erase_lines, other_cell, delimiter):
    user_ids = ["auth0|b8c277610c9e", "auth0|dc82a73ab851"]
    lines = [f"Login Name{other_cell}", *(user_id + other_cell.replace("reason", "gdpr") for user_id in user_ids)]
    assert erase_lines(lines, user_ids, user_id_column="1", delimiter=delimiter, count=len(user_ids)) == set(user_ids)


def test_stored_id_with_a_joined_lower_case_heading_is_refused(erase_lines):
    lines = ["email", "ann@x.com", "bob@x.comemail", "cy@x.com"]
    assert erase_lines(lines, ["bob@x.com"], user_id_column="email") == set()


@pytest.mark.parametrize("stored_ids", [[], ["dav", "david"], ["david"]])
def test_user_name_that_ends_like_a_lower_case_heading_is_erased(erase_lines, stored_ids):
    assert erase_lines(["id", "ann", "david"], stored_ids, user_id_column="id", count=2) == {"ann", "david"}


@pytest.mark.parametrize(
    "requests",
    [
        {"ann": "user_id", "bob": "user_id"},
        {"a7Kd": "user_id", "b@x.io": "email", "c@x.io": "email", "ZqLm": "user_id"},
    ],
)
def test_column_may_have_the_id_heading_as_a_value(erase_lines, requests):
    assert erase_lines(
        ["user_id,identifier_type", *map(",".join, requests.items())], requests, count=len(requests)
    ) == set(requests)


@pytest.mark.parametrize(
    "lines", [["name,user_id", "Bo,bob"], ["ann,gdpr", "name,user_id", "Bo,bob", "agent,user_id", "Di,cy"]]
)
def test_second_header_with_the_id_heading_in_another_column_is_refused(erase_lines, lines):
    assert erase_lines(["user_id,reason", *lines], []) == set()


def test_last_request_whose_user_name_alone_has_no_digit_is_erased(erase_lines):
    requests = {"4711": "ann92", "5120": "bob_7", "6033": "carol"}
    assert erase_lines(["user_id,username", *map(",".join, requests.items())], requests, count=len(requests)) == set(
        requests
    )


@pytest.mark.parametrize(
    "user_ids",
    [
        [f"{name}@example.com" for name in ("ann", "bo", "cyril", "dee")],
        [str(UUID(int=0xABC << 116 | index)) for index in range(4)],
    ],
)
def test_joined_ids_are_refused_unless_the_count_confirms_them(erase_lines, user_ids):
    lines = ["user_id", user_ids[0], user_ids[1] + user_ids[2], user_ids[3]]
    assert erase_lines(lines, user_ids) == set()
    assert erase_lines(lines, user_ids, count=4) == set()
    assert erase_lines(lines, lines[1:], count=3) == set(lines[1:])


def test_joined_heading_in_another_case_is_refused(erase_lines):
    lines = ["email", "ann@example.com", "bo@example.comEmail", "cy@example.com"]
    assert erase_lines(lines, ["ann@example.com", "bo@example.com"], user_id_column="email") == set()


USER_IDS = ["1012", "1033", "1068", "2008", "2017"]
LINES = ["date,user_id", *(f"2026-01-1{index},{user_id}" for index, user_id in enumerate(USER_IDS))]


@pytest.mark.parametrize(
    "heading",
    [["Month,Count"], [",", ",Summary", "Month,Requests received"], ["date,ticket"], ["Month,Q1"], ["Month,2026"], []],
)
@pytest.mark.parametrize("labels", [("2026-01", "2026-02"), ("Jan-26", "Feb-26"), ("Q1", "Q2")])
def test_summary_below_numeric_ids_is_refused(erase_lines, heading, labels):
    summary = [f"{label},{count}" for label, count in zip(labels, "32", strict=True)]
    for count in (None, len(USER_IDS)):
        assert erase_lines([*LINES, *heading, *summary], [*USER_IDS, "2", "3"], count=count) == set()


def test_stored_user_name_among_numeric_ids_is_erased(erase_lines):
    assert erase_lines([*LINES[:3], "2026-01-11,ann", *LINES[3:]], ["ann"], count=6) == {"ann", *USER_IDS}


@pytest.mark.parametrize(
    "lines", [["No,name,user_id", "1,2,3", "1,Ann Lee,1511", "2,Bob Kim,2817"], ["No,user_id", "1,2", "1,15", "2,28"]]
)
@pytest.mark.parametrize("template", ["{}", "{},", ",{}"])
def test_row_of_column_numbers_is_refused(erase_lines, lines, template):
    assert erase_lines(map(template.format, lines), ["2", "3"]) == set()


def test_first_request_may_have_the_number_of_its_column(erase_lines):
    assert erase_lines(["No,user_id", "1,2", "2,28", "3,17"], ["2"], count=3) == {"2", "28", "17"}


@pytest.mark.parametrize("stored_ids", [[], ["Count", "7"]])
def test_stored_users_confirm_no_heading(erase_lines, stored_ids):
    assert erase_lines([*LINES, "Month,Count", "2026-01,7"], stored_ids, verbatim_ids=True) == set()


@pytest.mark.parametrize("heading", ["email", "Email"])
def test_address_with_a_joined_heading_is_refused(erase_lines, heading):
    user_ids = ["ann@example.com", "bob@example.com", "cy@example.com"]
    lines = [heading, user_ids[0], user_ids[1] + heading, user_ids[2]]
    assert erase_lines(lines, user_ids, user_id_column=heading) == set()


def test_request_form_is_no_list(erase_lines):
    lines = ["Field,Value", "user_id,48211907", "ticket,31177205", "name,Ann Lee"]
    assert erase_lines(lines, ["48211907"]) == set()


@pytest.mark.parametrize(
    ("user_ids", "line"),
    [
        *((["a@x.org", "b@x.org", "c@x.org"], line) for line in ("{}email", "Bo <{}>", "<{}>", "{}.")),
        *((["48213907", "48213955", "48213909"], line) for line in ("{} gdpr", "{}*", "{}.", "４８２１３９５５")),
    ],
)
def test_count_does_not_excuse_a_line_that_hides_a_user(erase_lines, user_ids, line):
    lines = ["email", user_ids[0], line.format(user_ids[1]), user_ids[2]]
    assert erase_lines(lines, user_ids, user_id_column="email", count=3) == set()
    assert erase_lines(lines, [*user_ids, lines[2]], user_id_column="email", count=3) == set(lines[1:])
