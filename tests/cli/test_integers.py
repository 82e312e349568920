"""A fraction is not rounded to a retention limit or to a version."""

import pytest
from cyclopts import CycloptsError

from expunge.cli.main import create_app


@pytest.mark.parametrize("arguments", [["confirm-retention"], ["receipt", "--user-id", "u1", "--check-version"]])
def test_fraction_is_refused(arguments):
    assert 36 in create_app(arguments).parse_args([*arguments, "36"])[1].arguments.values()
    with pytest.raises(CycloptsError, match="must be an integer"):
        create_app(arguments).parse_args([*arguments, "36.5"])
