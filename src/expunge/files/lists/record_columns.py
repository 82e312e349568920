"""Distinguishes a list of requests from a file of records, whose erasure would remove nearly all users.

`erase_token` may not read the cluster's `label_names`, so the column of a named label is recognized by its values.
"""

from collections.abc import Sequence

from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import LABEL_PREFIX
from expunge.files.readers.columns import SIMILAR_NAMES, normalize_name
from expunge.files.readers.values import LabelConverter, is_null_spelling
from expunge.files.record_mapping import RecordMapping

_INPUT_NAMES = ("text", "features")
_SIMILAR_INPUT_NAMES = (*SIMILAR_NAMES["text"], *SIMILAR_NAMES["features"], "review", "reviewtext")
# A ticket's comment often stands beside a status, which has few values too.
_MESSAGE_NAMES = set(_SIMILAR_INPUT_NAMES) - {"comment"}
_MAX_CLASS_COUNT = 5
_MIN_ROWS_PER_CLASS = 3
_RECORD_ID_NAMES = [f"{name}id" for name in ("record", "msg", "text", *SIMILAR_NAMES["text"])]
# A list of requests can have a comment and a category too.
_LABEL_NAMES = {"label", *SIMILAR_NAMES["label"]} - {"category"}


def check_record_columns(columns: Sequence[tuple[str, Sequence[str]]]) -> list[str]:
    """Refuse a file of records, and return the reasons why any other table could be one.

    `columns` are the heading and the cells of each column except that of the user ids.
    """
    names = {normalize_name(heading) for heading, _ in columns}
    has_input_field = not names.isdisjoint(_INPUT_NAMES)
    has_inputs = has_input_field or not names.isdisjoint(_SIMILAR_INPUT_NAMES)
    has_label_field = any(_is_label_field(heading, cells) for heading, cells in columns)
    has_label_values = has_inputs and any(_are_labels(cells) for _, cells in columns)
    has_label_words = not names.isdisjoint(_MESSAGE_NAMES) and any(_are_class_names(cells) for _, cells in columns)
    has_record_ids = any(_is_record_id_field(heading, cells) for heading, cells in columns)
    if has_record_ids or (has_inputs and (has_label_field or not names.isdisjoint(_LABEL_NAMES))):
        raise InvalidInputError(
            "this looks like a file of records, not a list of users to erase: it has a column such as record_id or"
            " message_id, or columns of texts and labels. To erase every user in it, permanently and with all of their"
            " records, save the user id column as a file of its own"
        )
    if not names.isdisjoint(_RECORD_ID_NAMES):
        return ["this could be a file of records, since it has a column of message ids"]
    may_hold_records = has_input_field or has_label_field or has_label_values or has_label_words
    return ["this could be a file of records, since it has a column of texts or labels"] if may_hold_records else []


def _is_record_id_field(heading: str, cells: Sequence[str]) -> bool:
    name = normalize_name(heading)
    # A mailbox's export has the Message-ID of each request, which has an @.
    has_mail_ids = name == "messageid" and any("@" in cell for cell in cells)
    return name in _RECORD_ID_NAMES and not has_mail_ids


def _are_class_names(cells: Sequence[str]) -> bool:
    spellings = [cell for cell in set(cells) if not is_null_spelling(cell)]
    max_count = min(_MAX_CLASS_COUNT, len(cells) // _MIN_ROWS_PER_CLASS)
    return 2 <= len(spellings) <= max_count and all(normalize_name(cell).isalpha() for cell in spellings)


def _is_label_field(heading: str, cells: Sequence[str]) -> bool:
    name = normalize_name(heading)
    # Ticket systems export their tags under the heading Labels.
    has_objects = name == "labels" and any(cell.lstrip().startswith("{") for cell in cells)
    return name == "label" or name.startswith(LABEL_PREFIX) or has_objects


def _are_labels(cells: Sequence[str]) -> bool:
    spellings = [cell for cell in set(cells) if not is_null_spelling(cell)]
    return bool(spellings) and all(map(LabelConverter(RecordMapping()).is_valid_label, spellings))
