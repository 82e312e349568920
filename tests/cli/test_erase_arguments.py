"""A mistyped flag, or the value of a flag, is no user id."""

import pytest

from expunge.cli.main import run_command


@pytest.mark.parametrize("options", [[], ["--verbatim-ids"], ["--trim-ids"]])
@pytest.mark.parametrize(
    "flag",
    ["\u2014", "\u2014dry-run", "\u2013record-id=m1", "\u2013-preview", "\u2011\u2011dry-run", "\u00a0--dry-run"],
)
def test_flag_with_a_typographic_dash_or_padding_is_refused(memory_client, capsys, flag, options):
    assert run_command(["erase", "--yes", *options, "16", flag]) == 1
    assert "user id 2 looks like a flag" in capsys.readouterr().err
    assert memory_client.erased_ids == set()


@pytest.mark.parametrize(
    "arguments",
    [
        "16 \u2013record-id m1",
        "16 dry-run",
        "16 dryrun",
        "16 -- dry-run",
        "16 -- dry run",
        "16 --dry run",
        "16 - -dry-run",
        "-- -1001 --timeout-seconds 60",
        "16 --json 1",
        "16 --yes true",
        "--file {path} --yes 1",
        "--file {path} 16",
    ],
)
def test_flag_or_its_value_erases_nobody(memory_client, tmp_path, arguments):
    (path := tmp_path / "list.txt").write_text("u1\nu2\n")
    assert run_command(["erase", *arguments.format(path=path).split(" ")]) in (1, 2)
    assert memory_client.erased_ids == set()


@pytest.mark.parametrize(
    ("arguments", "expected_ids"),
    [
        ("jean\u2013luc -7 --yes", {"jean\u2013luc", "-7"}),
        ("--yes 16 -- -x", {"16", "-x"}),
        ("count", {"count"}),
        ("--count 2 2 16", {"2", "16"}),
        ("--verbatim-ids 16 -- --json", {"16", "--json"}),
        ("--file {path} --count 1", {"\u2014ann"}),
    ],
)
def test_unusual_id_is_erased(memory_client, tmp_path, arguments, expected_ids):
    (path := tmp_path / "ids.txt").write_text("\u2014ann\n", encoding="utf-8")
    assert run_command(["erase", *arguments.format(path=path).split(" ")]) == 0
    assert memory_client.erased_ids == expected_ids
