"""A fraction is not rounded to a retention limit or to a version."""

import pytest
from cyclopts import CycloptsError

from expunge.cli.main import create_app


@pytest.mark.parametrize("arguments", [["confirm-retention"], ["receipt", "--user-id", "u1", "--check-version"]])
def test_fraction_is_refused(arguments):
    assert 36 in create_app(arguments).parse_args([*arguments, "36"])[1].arguments.values()
    with pytest.raises(CycloptsError, match="must be an integer"):
        create_app(arguments).parse_args([*arguments, "36.5"])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bug-cli-other-flags-round.md")
def test_fractional_seed_is_refused():
    arguments = ["generate", "--output", "records.parquet", "--seed", "2.6"]
    with pytest.raises(CycloptsError):
        create_app(arguments).parse_args(arguments)
