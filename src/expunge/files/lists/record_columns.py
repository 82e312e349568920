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
_SIMILAR_INPUT_NAMES = (*SIMILAR_NAMES["text"], *SIMILAR_NAMES["features"])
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
    if (
        not names.isdisjoint(_RECORD_ID_NAMES)
        or (has_inputs and (has_label_field or not names.isdisjoint(_LABEL_NAMES)))
        or (has_input_field and has_label_values)
    ):
        raise InvalidInputError(
            "this looks like a file of records, not a list of users to erase: it has a column such as record_id or"
            " message_id, or columns of texts and labels. To erase every user in it, permanently and with all of their"
            " records, save the user id column as a file of its own"
        )
    may_hold_records = has_input_field or has_label_field or has_label_values
    return ["this could be a file of records, since it has a column of texts or labels"] if may_hold_records else []


def _is_label_field(heading: str, cells: Sequence[str]) -> bool:
    name = normalize_name(heading)
    # Ticket systems export their tags under the heading Labels.
    has_objects = name == "labels" and any(cell.lstrip().startswith("{") for cell in cells)
    return name == "label" or name.startswith(LABEL_PREFIX) or has_objects


def _are_labels(cells: Sequence[str]) -> bool:
    spellings = [cell for cell in set(cells) if not is_null_spelling(cell)]
    return bool(spellings) and all(map(LabelConverter(RecordMapping()).is_valid_label, spellings))
