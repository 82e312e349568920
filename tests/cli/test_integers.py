"""A fraction is not rounded to an integer argument."""

import pytest
from cyclopts import CycloptsError

from expunge.cli.main import create_app


@pytest.mark.parametrize("arguments", [["confirm-retention"], ["receipt", "--user-id", "u1", "--check-version"]])
def test_fraction_is_refused(arguments):
    assert 36 in create_app(arguments).parse_args([*arguments, "36"])[1].arguments.values()
    with pytest.raises(CycloptsError, match="must be an integer"):
        create_app(arguments).parse_args([*arguments, "36.5"])


@pytest.mark.parametrize(
    "arguments",
    [["generate", "--output", "records.parquet", "--seed"], ["audit", "--shard", "1", "--shard"], ["up", "--nodes"]],
)
def test_fraction_is_refused_for_any_integer_flag(arguments):
    with pytest.raises(CycloptsError, match=f"{arguments[-1]}.*must be an integer"):
        create_app(arguments).parse_args([*arguments, "2.6"])


def test_integer_in_scientific_notation_is_accepted():
    arguments = ["generate", "--output", "records.parquet", "--seed", "1.5e6"]
    assert create_app(arguments).parse_args(arguments)[1].arguments["seed"] == 1_500_000


@pytest.mark.parametrize("spelling", ["null", "None"])
@pytest.mark.parametrize(
    "arguments",
    [
        ["erase", "u1", "--count"],
        ["receipt", "--user-id", "u1", "--check-version"],
        ["evaluate", "a.csv", "--threshold"],
        ["import", "a.csv", "--date-order"],
    ],
)
def test_null_does_not_stand_for_an_absent_flag(arguments, spelling):
    with pytest.raises(CycloptsError, match=f"{arguments[-1]}.*must not be null"):
        create_app(arguments).parse_args([*arguments, spelling])


def test_null_is_a_valid_text_or_choice():
    arguments = ["import", "a.csv", "--escapes", "none", "--negative-labels", "null"]
    options = create_app(arguments).parse_args(arguments)[1].arguments["file_options"]
    assert (options.escapes, options.negative_labels) == ("none", "null")
