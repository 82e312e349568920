"""Finds the columns of a file that hold each record field."""

import re
from collections.abc import Collection, Sequence
from functools import cache

from expunge.config import EnsembleConfig
from expunge.data.records.extra_fields import list_extra_fields
from expunge.data.records.schema import (
    ID_FIELDS,
    describe_undeclared_label,
    get_input_field,
    list_declared_extra_fields,
)
from expunge.data.records.spreadsheet_cells import ESCAPE_COLUMN
from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import LABEL_PREFIX, MARKER_PREFIX
from expunge.files.readers.deletions import may_mark_deletions
from expunge.files.readers.values import is_label_field
from expunge.files.record_mapping import RecordMapping

# These names are only suggested in errors, never applied: a wrong user id column would make erasures miss.
SIMILAR_NAMES = {
    "user_id": ("user", "uid", "author", "authorid", "account", "accountid", "sender", "senderid", "username"),
    "text": ("tweet", "message", "body", "content", "comment", "commenttext", "post", "sms"),
    "features": ("embedding", "embeddings", "vector"),
    "label": ("class", "target", "category", "spam", "isspam", "toxic", "y"),
}
_MAX_LISTED_COLUMNS = 20
ESCAPE_MARKER = MARKER_PREFIX + ESCAPE_COLUMN
# An export repeats `revision` in this column if it has a correction that an import would refuse as a new one.
STORED_REVISION_COLUMN = "stored_revision"
STORED_REVISION_MARKER = MARKER_PREFIX + STORED_REVISION_COLUMN
_EXPORT_MARKERS = (ESCAPE_MARKER, STORED_REVISION_MARKER)


class ColumnFinder:
    def __init__(
        self,
        ensemble: EnsembleConfig,
        mapping: RecordMapping,
        *,
        has_positions: bool = True,
        partition_names: Sequence[str] = (),
        is_export: bool = False,
        reads_only_inputs: bool = False,
    ) -> None:
        """Without `has_positions`, flags select by name only: the keys of JSON objects may differ in order.

        `partition_names` are the columns in the names of the file's directories. With `is_export`, the extra fields are
        read even if `ensemble` does not declare them.
        """
        self._has_positions = has_positions
        self._mapping = mapping
        self._ensemble = ensemble
        input_field, extra_fields = get_input_field(ensemble), list_declared_extra_fields(ensemble)
        if is_export:
            extra_fields = [field.name for field in list_extra_fields(has_text=not ensemble.feature_count)]
        self.required_fields = ["user_id", input_field, *([] if extra_fields else ["label"])]
        self._fields = ["user_id", input_field, "label", "record_id", "created_at", "revision", *extra_fields]
        # Record field -> the columns that flags name for it.
        self._selectors = _parse_label_columns(mapping, ensemble)
        if mapping.label_columns != "":
            self._fields += [LABEL_PREFIX + name for name in ensemble.label_names]
        if mapping.label_columns is not None and "labels" in self._fields:
            self._fields.remove("labels")
        if mapping.weight_column and "weight" not in self._fields:
            raise InvalidInputError("--weight-column needs an ensemble with label_names")
        if reads_only_inputs:
            self.required_fields, self._selectors = [input_field], {}
            self._fields = [field for field in self._fields if field in (*ID_FIELDS, "text", "features")]
        for field in list(self._fields):
            selector = mapping.feature_columns if field == "features" else getattr(mapping, f"{field}_column", None)
            is_ignored = selector == "" or (
                selector is None and field not in self._selectors and self._is_ignored(field)
            )
            if is_ignored and field not in self.required_fields:
                self._fields.remove(field)
            elif selector is not None:
                self._selectors[field] = selector.split(",") if field == "features" else [selector]
                # It would match an unnamed column, such as the row numbers that pandas writes.
                if not all(map(normalize_name, self._selectors[field])):
                    raise InvalidInputError(f"{_get_flag(field)} has an empty value; give a name, or a position from 1")
        # Record field -> the partition that holds it, unless the file has such a column.
        self.partitions = {
            field: partition_names[index]
            for field in self._fields
            for index in self._match_partitions(partition_names, field)
        }

    def find_columns(
        self, names: Sequence[str], *, is_partial: bool = False, may_be_record: bool = False
    ) -> dict[str, list[int]]:
        """Return record field or marker -> indexes into `names`.

        Unless `is_partial`, a missing required column is an error.
        With `may_be_record`, `names` may be a user's id and text, so the error does not list them.
        """
        if not is_partial and (missing_fields := self.find_missing_fields(names)):
            message = _describe_missing_fields(names, missing_fields, self._has_positions)
            if "user_id" in missing_fields and self._has_positions and not self._mapping.no_header:
                message += _describe_pandas_index(names)
            if may_be_record:
                message += " If the file has no header, add --no-header."
            # The keys of a JSON object may be user ids.
            elif self._has_positions or count_known_names(names):
                message += f" The columns are: {_format_names(names, self._has_positions)}"
            raise InvalidInputError(message)
        columns, numeric_matches = {}, self._match_numeric_selectors(names)
        for field in self._fields:
            matches = self._match_field(names, field)
            for index, selector in enumerate(self._selectors.get(field, ())):
                matches[index] = numeric_matches.get(selector, matches[index])
            if any(len(indexes) > 1 for indexes in matches):
                raise InvalidInputError(f"several columns match {field}; choose one with {_get_flag(field)}")
            if all(matches):
                columns[field] = [indexes[0] for indexes in matches]
        used_indexes = {index for indexes in columns.values() for index in indexes}
        reads_named_labels = any(field.startswith(LABEL_PREFIX) for field in self._fields)
        for index, name in enumerate(names):
            if (
                reads_named_labels
                and not self._mapping.label_columns
                and index not in used_indexes
                and name.startswith(LABEL_PREFIX)
            ):
                label_name = name.removeprefix(LABEL_PREFIX)[:63]
                raise InvalidInputError(f"field labels: {describe_undeclared_label(label_name, self._ensemble)}")
            if index not in used_indexes and self.is_marker(name):
                columns.setdefault(get_marker_key(name), []).append(index)
        return columns

    def is_marker(self, name: str) -> bool:
        if get_marker_key(name) in _EXPORT_MARKERS:
            return True
        is_pandas_index = not (name or self._mapping.no_header)
        is_ignored = self._is_ignored(name)
        return not (self._mapping.keep_deleted_rows or is_pandas_index or is_ignored) and may_mark_deletions(name)

    def find_missing_fields(self, names: Sequence[str]) -> list[str]:
        """Return the fields that are required or named by a flag, and that `names` lack. One label field must exist."""
        absent_fields = [
            field for field in self._fields if field not in self.partitions and not all(self._match_field(names, field))
        ]
        missing_fields = [field for field in absent_fields if field in self.required_fields or field in self._selectors]
        lacks_labels = "user_id" in self.required_fields and set(filter(is_label_field, self._fields)) <= set(
            absent_fields
        )
        return missing_fields + ["labels"] * (lacks_labels and not any(map(is_label_field, missing_fields)))

    def has_named_column(self, columns: Collection[str]) -> bool:
        """Return whether a record field among `columns`, the result of `find_columns`, was matched by its heading."""
        fields = (field for field in self._fields if field in columns)
        return not all(selector.isdecimal() for field in fields for selector in self._selectors.get(field, [field]))

    def _is_ignored(self, name: str) -> bool:
        return any(match_name([name], item) for item in (self._mapping.ignore_columns or "").split(",") if item)

    def _match_partitions(self, names: Sequence[str], field: str) -> list[int]:
        """A partition has no position."""
        if field in self._selectors:
            return match_name(names, ",".join(self._selectors[field]))
        return self._match_field(names, field)[0]

    def _match_numeric_selectors(self, names: Sequence[str]) -> dict[str, list[int]]:
        if not self._has_positions:
            return {}
        selectors = [selector for field in self._fields for selector in self._selectors.get(field, [field])]
        named_indexes = {index for item in selectors if not item.isdecimal() for index in match_name(names, item)}
        return resolve_numeric_selectors(names, list(filter(str.isdecimal, selectors)), named_indexes)

    def _match_field(self, names: Sequence[str], field: str) -> list[list[int]]:
        if field in self._selectors:
            return [match_selector(names, selector, self._has_positions) for selector in self._selectors[field]]
        if not field.startswith(LABEL_PREFIX):
            return [match_name(names, field)]
        # A column with only the label's name counts too, unless that is a record field.
        name, indexes = field.removeprefix(LABEL_PREFIX), match_selector(names, field, has_positions=False)
        if indexes or match_name(self._fields, name):
            return [indexes]
        return [match_selector(names, name, has_positions=False)]


def _parse_label_columns(mapping: RecordMapping, ensemble: EnsembleConfig) -> dict[str, list[str]]:
    selectors: dict[str, list[str]] = {}
    for item in mapping.label_columns.split(",") if mapping.label_columns else ():
        name, _, selector = item.strip().partition("=")
        if name not in ensemble.label_names:
            raise InvalidInputError(f"--label-columns {describe_undeclared_label(name, ensemble)}")
        if LABEL_PREFIX + name in selectors:
            raise InvalidInputError(f"--label-columns has the name {name} more than once")
        selectors[LABEL_PREFIX + name] = [selector or name]
    return selectors


def get_marker_key(name: str) -> str:
    return ESCAPE_MARKER if match_name([name], ESCAPE_COLUMN) else MARKER_PREFIX + name


def list_ignored_columns(names: Sequence[str], columns: dict[str, list[int]]) -> list[str]:
    """Return the `names` that the result `columns` of `find_columns` does not use."""
    fields = (field for field in columns if field in _EXPORT_MARKERS or MARKER_PREFIX not in field)
    used_indexes = {index for field in fields for index in columns[field]}
    return [name or f"column {index + 1}" for index, name in enumerate(names) if index not in used_indexes]


def count_known_names(names: Sequence[str]) -> int:
    """Return how many of `names` are usual column names. A row without any may be data."""
    return len(list_known_names().intersection(map(normalize_name, names)))


@cache
def list_known_names() -> frozenset[str]:
    """Return the usual column names, normalized."""
    names = frozenset(normalize_name(name) for field, similar in SIMILAR_NAMES.items() for name in (field, *similar))
    # These are label values too.
    return names - {"spam", "toxic", "y"}


def normalize_name(name: str) -> str:
    return re.sub(r"[\s_\-\ufeff]", "", name.casefold())


def match_name(names: Sequence[str], expected_name: str) -> list[int]:
    return [index for index, name in enumerate(names) if normalize_name(name) == normalize_name(expected_name)]


def match_selector(names: Sequence[str], selector: str, has_positions: bool = True) -> list[int]:
    """Match by exact name, then by name without case and separators, then by position."""
    if selector in names:
        return [index for index, name in enumerate(names) if name == selector]
    indexes = match_name(names, selector)
    if has_positions and not indexes and selector.isdecimal() and 1 <= int(selector) <= len(names):
        return [int(selector) - 1]
    return indexes


def resolve_numeric_selectors(
    names: Sequence[str], selectors: Sequence[str], used_indexes: Collection[int] = ()
) -> dict[str, list[int]]:
    """Return the columns that match each of the decimal `selectors`, which are all headings or all positions.

    A position is not one of `used_indexes`. If only a mixture fits, each selector must have one reading.
    """
    by_name = {item: indexes for item in selectors if (indexes := match_selector(names, item, has_positions=False))}
    free_indexes = set(range(len(names))).difference(used_indexes)
    by_position = {item: [int(item) - 1] for item in selectors if int(item) - 1 in free_indexes}
    complete_readings = [reading for reading in (by_name, by_position) if reading.keys() == set(selectors)]
    if len(complete_readings) == 1:
        return complete_readings[0]
    for selector, indexes in by_name.items():
        if by_position.get(selector, indexes) != indexes:
            raise InvalidInputError(
                f"{selector} is both a position and the heading of column {indexes[0] + 1}. Give each position with a"
                f" leading zero, as in 0{selector} or 0{indexes[0] + 1}, or add --no-header if the file has no header"
            )
    return by_position | by_name


def _get_flag(field: str) -> str:
    if field != "label" and is_label_field(field):
        return "--label-columns"
    return "--feature-columns" if field == "features" else f"--{field.replace('_', '-')}-column"


def _describe_missing_fields(names: Sequence[str], missing_fields: list[str], has_positions: bool) -> str:
    flags = []
    for field in missing_fields:
        similar_names = [name for name in names if normalize_name(name) in SIMILAR_NAMES.get(field, ())]
        placeholder = "NAME=COLUMN" if field != "label" and is_label_field(field) else "COLUMN"
        flags.append(
            f"{_get_flag(field)} {similar_names[0] if similar_names and count_known_names(names) else placeholder}"
        )
    selector_kinds = "a name, or a position from 1" if has_positions else "a name"
    message = f"no column for {', '.join(missing_fields)}. Give {' '.join(flags)} ({selector_kinds})."
    if "label" in missing_fields:
        message += " For labels other than 0 and 1, add --positive-labels A,B --negative-labels C."
    return message


def _describe_pandas_index(names: Sequence[str]) -> str:
    for position, name in enumerate(names, 1):
        if name in ("__index_level_0__", "Unnamed: 0") or (position == 1 and not name):
            return f" If the pandas index in column {position} holds the user ids, give --user-id-column {position}."
    return ""


def _format_names(names: Sequence[str], has_positions: bool) -> str:
    listed_names = [name or "(unnamed)" for name in names[:_MAX_LISTED_COLUMNS]]
    if has_positions:
        listed_names = [f"{position} {name}" for position, name in enumerate(listed_names, 1)]
    return ", ".join(listed_names) + ", ..." * (len(names) > _MAX_LISTED_COLUMNS)
