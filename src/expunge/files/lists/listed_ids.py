"""The checks of the ids that a person lists for an erasure, in a file or as arguments. It imports no Arrow.

They add to `normalize_id` what can go wrong in a list: several ids in one item, a heading, and a rounded column.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import compress, count
from typing import TypeVar

from expunge.data.records.ids import VERBATIM_ADVICE, find_id_error, normalize_id, trim_id
from expunge.data.records.rounded_ids import (
    ROUNDED_COLUMN_REASON,
    SPREADSHEET_DIGIT_COUNT,
    is_double_column,
    is_rounded_column,
)
from expunge.errors import InvalidInputError

_HEADING = re.compile(r"\W*(?:user[ _-]?)?ids?\W*", re.IGNORECASE)
_SEVERAL_IDS = re.compile(r"[,;\t]|\A\d+(?:(?: +|\|)\d+)+\Z")
# `_find_refusal` refuses an id without any of these only if `normalize_id` does.
_SUSPECT_CHARACTER = re.compile("""[,;\t |='"]""")

Item = TypeVar("Item")


def select_indexes(predicate: Callable[[Item], object], items: Iterable[Item]) -> Iterator[int]:
    """Yield the indexes of the `items` that satisfy `predicate`. With a built-in one, no bytecode runs for an item."""
    return compress(count(), map(predicate, items))


def select_character_indexes(character_class: re.Pattern[str], texts: Sequence[str]) -> Iterator[int]:
    """Yield the indexes of the `texts` that have such a character. Most lists have none, which one pass shows."""
    other_bytes = bytes(code for code in range(128) if not character_class.match(chr(code)))
    may_match = "".join(texts).encode(errors="surrogatepass").translate(None, other_bytes)
    return select_indexes(character_class.search, texts if may_match else ())


def check_listed_ids(
    user_ids: Sequence[str],
    positions: Sequence[int],
    position_unit: str,
    *,
    is_table: bool = False,
    starts_with_id: bool = False,
    suspect_indexes: Iterable[int] | None = None,
) -> None:
    """Raise InvalidInputError for the first of `user_ids` that may not be the id that was meant. It quotes no id.

    With `starts_with_id`, the first is known not to be a heading. `suspect_indexes` include all that `normalize_id`
    refuses, and are all indexes by default.
    """
    indexes = set(range(len(user_ids)) if suspect_indexes is None else suspect_indexes)
    indexes.update(select_indexes(_HEADING.fullmatch, user_ids), select_character_indexes(_SUSPECT_CHARACTER, user_ids))
    for index in sorted(indexes):
        user_id, position = user_ids[index], positions[index]
        if _HEADING.fullmatch(user_id) and (index > 0 or not starts_with_id):
            raise InvalidInputError(
                f"{position_unit} {position} looks like a heading; delete it, or give --verbatim-ids if it is an id"
            )
        if reason := _find_refusal(user_id, is_table):
            raise InvalidInputError(f"{position_unit} {position}{reason}")
    has_long_id = max(map(len, user_ids), default=0) > SPREADSHEET_DIGIT_COUNT
    if has_long_id and (is_rounded_column(user_ids) or is_double_column(user_ids)):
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
