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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-lists-id-that-ends-like-the-heading.md")
@pytest.mark.parametrize(("heading", "user_id"), [("id", "Zq8LmW2xT7id"), ("ID", "Zq8LmW2xTkID")])
def test_stored_id_that_ends_like_the_heading_is_erased(erase_list, heading, user_id):
    user_ids = ["a7Kd92LmQx4B", user_id, "Pw3nV8sYc1Hj"]
    lines = [f"{heading},reason", *(f"{item},gdpr" for item in user_ids)]
    assert erase_list(lines, user_ids, user_id_column=heading) == set(user_ids)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-lists-footer-below-full-names-is-erased.md")
@pytest.mark.parametrize(("label", "number"), [("Average", "62092"), ("件数", "4100")])
def test_footer_below_full_names_is_not_erased(erase_list, label, number):
    requests = ["Gus Page,47636", "Bob Cruz,95509", "Fay Neil,83091", "Gus Neil,66463", "Kim Rossi,17762"]
    assert number not in erase_list(["name,user_id", *requests, f"{label},{number}"], [number])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-lists-heading-with-a-space-above-bar-ids.md")
def test_heading_with_a_space_is_accepted_above_ids_with_a_vertical_bar(erase_list):
    user_ids = ["auth0|b8c277610c9e", "auth0|dc82a73ab851"]
    lines = ["Login Name,reason", *(f"{user_id},gdpr" for user_id in user_ids)]
    assert erase_list(lines, user_ids, user_id_column="1", delimiter=",") == set(user_ids)
