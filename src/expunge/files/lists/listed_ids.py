"""The checks of the ids that a person lists for an erasure, in a file or as arguments. It imports no Arrow.

They add to `normalize_id` what can go wrong in a list: several ids in one item, a heading, and a rounded column.
"""

import re
from collections.abc import Sequence
from typing import NamedTuple

from expunge.data.records.ids import VERBATIM_ADVICE, find_id_error, normalize_id, trim_id
from expunge.data.records.rounded_ids import ROUNDED_COLUMN_REASON, is_rounded_column
from expunge.errors import InvalidInputError

_HEADING = re.compile(r"\W*(?:user[ _-]?)?ids?\W*", re.IGNORECASE)
_SEVERAL_IDS = re.compile(r"[,;\t]|\A\d+(?:(?: +|\|)\d+)+\Z")


class UserIdEntry(NamedTuple):
    user_id: str
    # For an argument of the command, its position from 1.
    line_number: int


def check_listed_ids(
    entries: Sequence[UserIdEntry], position_unit: str, *, is_table: bool = False, starts_with_id: bool = False
) -> None:
    """Raise InvalidInputError for the first of `entries` that may not be the id that was meant. It quotes no id.

    With `starts_with_id`, the first entry is known not to be a heading.
    """
    for index, (user_id, position) in enumerate(entries):
        if _HEADING.fullmatch(user_id) and (index > 0 or not starts_with_id):
            raise InvalidInputError(
                f"{position_unit} {position} looks like a heading; delete it, or give --verbatim-ids if it is an id"
            )
        if reason := _find_refusal(user_id, is_table):
            raise InvalidInputError(f"{position_unit} {position}{reason}")
    if is_rounded_column(entry.user_id for entry in entries):
        raise InvalidInputError(ROUNDED_COLUMN_REASON)


def _find_refusal(user_id: str, is_table: bool) -> str | None:
    if not is_table and _SEVERAL_IDS.search(user_id) and not find_id_error(user_id.replace("\t", "")):
        return (
            " has several fields. Give one id on each line or in each argument, --user-id-column for a table,"
            " or --verbatim-ids if the separator is part of the id"
        )
    try:
        normalize_id(user_id, "string")
    except InvalidInputError as error:
        return f": {error}" + ". --trim-ids removes such characters from both ends" * (trim_id(user_id) != user_id)
    if user_id.startswith(("=", "'", '"')):
        return f": the id starts with a formula sign or a quote; correct it, or {VERBATIM_ADVICE}"
    return None
