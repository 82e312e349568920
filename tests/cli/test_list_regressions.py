"""Lists that release 0.5.0 reads correctly or refuses."""

from contextlib import nullcontext, suppress

import pytest

from expunge.cli.commands import erase
from expunge.cli.user_lists import UserFileOptions
from expunge.errors import InvalidInputError
from tests.cli.test_erasure_lists import InMemoryClient


@pytest.fixture
def erase_list(monkeypatch, tmp_path):
    """Return a function that returns the erased ids. A refused list erases none."""
    client = InMemoryClient()
    monkeypatch.setattr(erase, "open_client", lambda connection: nullcontext(client))
    monkeypatch.setattr(erase, "describe_target", lambda connection: "the cluster")

    def erase_list(lines, stored_ids, **options):
        client.stored_ids = set(stored_ids)
        (path := tmp_path / "list.csv").write_text("\n".join(lines), encoding="utf-8")
        with suppress(InvalidInputError):
            erase.run_erase(file=[path], yes=True, file_options=UserFileOptions(**options))
        return client.erased_ids

    return erase_list


@pytest.mark.parametrize(("heading", "user_id"), [("id", "Zq8LmW2xT7id"), ("ID", "Zq8LmW2xTkID")])
def test_stored_id_that_ends_like_the_heading_is_erased(erase_list, heading, user_id):
    user_ids = ["a7Kd92LmQx4B", user_id, "Pw3nV8sYc1Hj"]
    lines = [f"{heading},reason", *(f"{item},gdpr" for item in user_ids)]
    assert erase_list(lines, user_ids, user_id_column=heading) == set(user_ids)


@pytest.mark.parametrize(
    ("user_ids", "stored_ids"), [(["JSMITH", "MREID", "ALEE"], ["MREID"]), (["a7Kd92Lm", "Zq8LmWID", "Pw3nV8sY"], [])]
)
def test_id_of_one_column_that_ends_like_the_heading_is_erased(erase_list, user_ids, stored_ids):
    assert erase_list(["ID", *user_ids], [user_ids[0], *stored_ids], user_id_column="ID") == set(user_ids)


@pytest.mark.parametrize("stored_ids", [["JSMITH"], ["JSMITH", "BKING"]])
def test_id_with_a_joined_heading_is_refused(erase_list, stored_ids):
    assert erase_list(["ID", "JSMITH", "BKINGID", "ALEE"], stored_ids, user_id_column="ID") == set()


@pytest.mark.parametrize(("label", "number"), [("Average", "62092"), ("件数", "4100")])
def test_footer_below_full_names_is_not_erased(erase_list, label, number):
    requests = ["Gus Page,47636", "Bob Cruz,95509", "Fay Neil,83091", "Gus Neil,66463", "Kim Rossi,17762"]
    assert number not in erase_list(["name,user_id", *requests, f"{label},{number}"], [number])


@pytest.mark.parametrize(("other_cell", "delimiter"), [(",reason", ","), (",reason", None), ("", ",")])
def test_heading_with_a_space_is_accepted_above_ids_with_a_vertical_bar(erase_list, other_cell, delimiter):
    user_ids = ["auth0|b8c277610c9e", "auth0|dc82a73ab851"]
    lines = [f"Login Name{other_cell}", *(user_id + other_cell.replace("reason", "gdpr") for user_id in user_ids)]
    assert erase_list(lines, user_ids, user_id_column="1", delimiter=delimiter) == set(user_ids)


def test_stored_id_with_a_joined_lower_case_heading_is_refused(erase_list):
    lines = ["email", "ann@x.com", "bob@x.comemail", "cy@x.com"]
    assert erase_list(lines, ["bob@x.com"], user_id_column="email") == set()


@pytest.mark.parametrize("stored_ids", [[], ["dav", "david"]])
def test_user_name_that_ends_like_a_lower_case_heading_is_erased(erase_list, stored_ids):
    assert erase_list(["id", "ann", "david"], stored_ids, user_id_column="id") == {"ann", "david"}


@pytest.mark.parametrize(
    "requests",
    [
        {"ann": "user_id", "bob": "user_id"},
        {"a7Kd": "user_id", "b@x.io": "email", "c@x.io": "email", "ZqLm": "user_id"},
    ],
)
def test_column_may_have_the_id_heading_as_a_value(erase_list, requests):
    assert erase_list(["user_id,identifier_type", *map(",".join, requests.items())], requests) == set(requests)


@pytest.mark.parametrize(
    "lines", [["name,user_id", "Bo,bob"], ["ann,gdpr", "name,user_id", "Bo,bob", "agent,user_id", "Di,cy"]]
)
def test_second_header_with_the_id_heading_in_another_column_is_refused(erase_list, lines):
    assert erase_list(["user_id,reason", *lines], []) == set()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/lists-unusual-name-is-refused.md")
def test_last_request_whose_user_name_alone_has_no_digit_is_erased(erase_list):
    requests = {"4711": "ann92", "5120": "bob_7", "6033": "carol"}
    assert erase_list(["user_id,username", *map(",".join, requests.items())], requests) == set(requests)
