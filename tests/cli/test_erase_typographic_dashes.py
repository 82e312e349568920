"""A flag whose hyphens a word processor has replaced is no user id."""

import pytest

from expunge.cli.user_lists import UserFileOptions, read_user_chunks
from expunge.errors import InvalidInputError


@pytest.mark.parametrize("verbatim_ids", [False, True])
@pytest.mark.parametrize(
    "flag", ["\u2014", "\u2014dry-run", "\u2013record-id=m1", "\u2013-preview", "\u2011\u2011dry-run"]
)
def test_flag_with_a_typographic_dash_is_refused(flag, verbatim_ids):
    with pytest.raises(InvalidInputError, match="user id 2 looks like a flag"):
        read_user_chunks(["16", flag], [], UserFileOptions(verbatim_ids=verbatim_ids))


def test_id_that_starts_with_a_dash_is_accepted_in_a_file(tmp_path):
    (path := tmp_path / "ids.txt").write_text("\u2014ann\n", encoding="utf-8")
    (chunk,) = read_user_chunks(["jean\u2013luc", "-7"], [path], UserFileOptions())
    assert chunk.user_ids == ["jean\u2013luc", "-7", "\u2014ann"]


def test_flag_after_a_non_breaking_space_is_refused():
    with pytest.raises(InvalidInputError, match="user id 2 looks like a flag"):
        read_user_chunks(["16", "\u00a0--dry-run"], [], UserFileOptions(trim_ids=True))
