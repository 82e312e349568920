"""Lists and arguments that `erase` must refuse before it erases anything."""

from contextlib import nullcontext

import pytest

from expunge.cli.commands import erase
from expunge.cli.main import run_command
from tests.cli.test_erasure_lists import InMemoryClient


@pytest.fixture
def run_erase(monkeypatch, tmp_path):
    """Return a function that runs the command, with `lines` as its file, and returns the erased ids."""
    client = InMemoryClient()
    monkeypatch.setattr(erase, "open_client", lambda connection: nullcontext(client))
    monkeypatch.setattr(erase, "describe_target", lambda connection: "the cluster")

    def run_erase(stored_ids, *arguments, lines=()):
        client.stored_ids = set(stored_ids)
        (path := tmp_path / "list.csv").write_text("\n".join(lines), encoding="utf-8")
        run_command(["erase", "--yes", *arguments, *(["--file", str(path)] if lines else [])])
        return client.erased_ids

    return run_erase


@pytest.mark.parametrize("heading", ["Email", "email"])
def test_address_with_a_joined_heading_is_refused(run_erase, heading):
    user_ids = ["ann@example.com", "bob@example.com", "cy@example.com"]
    lines = [heading, user_ids[0], user_ids[1] + heading, user_ids[2]]
    assert run_erase(user_ids, "--user-id-column", heading, lines=lines) == set()


@pytest.mark.parametrize("flag", ["\N{EM DASH}dry-run", "\N{EN DASH}record-id m1"])
def test_flag_with_a_typographic_dash_erases_no_user(run_erase, flag):
    assert run_erase(["16"], "16", *flag.split()) == set()
