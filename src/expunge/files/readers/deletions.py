"""Recognizes a column that marks deleted rows, in a change log, a history table or a table with soft deletes.

Such a row would be stored as a record, although its source has deleted it (journal/decisions/deleted-rows.md).
"""

import re

import pyarrow as pa
import pyarrow.compute as pc

# Each pattern matches the lower-case words of a column's name, joined by spaces.
_FLAG_NAME = re.compile(
    r"(?!.*\b(?:not|can|may|allow|num|n|count|total|times|until)\b)"  # A negation, a permission or a quantity.
    r"(?:.* )?(?:(?:is|has|was|soft)?(?:deleted?|tombstoned?|removed|erased|purged|discarded|destroyed|trashed)"
    r"|deletion|removal|erasure|del(?= ?fl))"
    r"(?: ?(?:at|on|date|datetime|time|timestamp|ts|dt|utc|flag|flg|ind|indicator|marker|yn))*"
    r"|dbt valid to|airbyte end at"
)
# A history table keeps every version of a row, and this flag is false in the deleted and the replaced ones.
_CURRENT_FLAG_NAME = re.compile(
    r"fivetran active|airbyte active row|(?:dw |scd |row )?(?:is ?current|current (?:flag|flg|ind|indicator))"
)
_FALSE_VALUE = re.compile(r"0(?:\.0+)?(?:e-\d+)?|\x00|f|false|n|no")
_OPERATION_NAME = re.compile(r"(?:.*\b(?:op|oper|operation|action|change|cdc|dml|iud|crud|rowkind|row kind).*)?")
_STATE_NAME = re.compile(r".*\b(?:event|type|kind|status|state).*")
# A false flag, also as a decimal or as a byte, a missing value, or a date that stands for "never".
_UNSET_VALUE = re.compile(
    rf"|{_FALSE_VALUE.pattern}|null|none|na[nt]?|n/a|\\n"
    r"|-?infinity|(?:000[01]|1753|1900|1970|2999|9999)-.*"
)
_DELETE_WORD = r".*(?:delet|remove).*"
_WRITE_WORD = r".*(?:insert|updat|upsert|creat|read|snapshot|refresh|load|replace|modif|add|edit|new|put|active).*|"
# Pairs of the values that mean a deletion, and the other values of such a column.
_WORDS = re.compile(_DELETE_WORD), re.compile(_WRITE_WORD)
_CODES = re.compile(rf"-?d|dl|del|{_DELETE_WORD}"), re.compile(rf"[+-]?[iucramblt]|u[bnop]|ins|upd|{_WRITE_WORD}")
_SQL_SERVER_CODES = re.compile("1"), re.compile("[2-5]")
# A column of operations has few distinct values.
_MAX_OPERATION_COUNT = 32


def _split_words(name: str) -> str:
    return " ".join(re.findall(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])|\w", name.replace("_", " "))).lower()


def may_mark_deletions(name: str) -> bool:
    return any(
        pattern.fullmatch(_split_words(name))
        for pattern in (_FLAG_NAME, _CURRENT_FLAG_NAME, _OPERATION_NAME, _STATE_NAME)
    )


def find_deleted_row(name: str, column: pa.Array) -> int | None:
    """Return the index of the first row that `column` marks as deleted."""
    if pa.types.is_struct(column.type) and _FLAG_NAME.fullmatch(_split_words(name)):
        # A nullable value of Go or Avro, such as {"Time": ..., "Valid": true}.
        row_indexes = (find_deleted_row(name, child) for child in column.flatten())
        return min((index for index in row_indexes if index is not None), default=None)
    try:
        values, words = column.unique().cast(pa.large_string()).drop_null(), _split_words(name)
    except (pa.ArrowNotImplementedError, pa.ArrowInvalid):
        return None  # Any other nested or binary column is no marker.
    if _FLAG_NAME.fullmatch(words):
        deleted_values = (value for value in values if not _UNSET_VALUE.fullmatch(value.as_py().strip().lower()))
    elif _CURRENT_FLAG_NAME.fullmatch(words):
        deleted_values = (value for value in values if _FALSE_VALUE.fullmatch(value.as_py().strip().lower()))
    elif len(values) <= _MAX_OPERATION_COUNT:
        patterns = _CODES if _OPERATION_NAME.fullmatch(words) else _WORDS
        delete_pattern, other_pattern = _SQL_SERVER_CODES if name == "__$operation" else patterns
        spellings = [value.strip().lower() for value in values.to_pylist()]
        # Any other value shows another meaning, such as a moderator's action of "keep" or "delete".
        if not all(delete_pattern.fullmatch(text) or other_pattern.fullmatch(text) for text in spellings):
            return None
        deleted_values = (
            value for value, text in zip(values, spellings, strict=True) if delete_pattern.fullmatch(text)
        )
    else:
        return None
    value = next(deleted_values, None)
    return None if value is None else int(pc.index(column.cast(pa.large_string()), value).as_py())
