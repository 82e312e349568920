"""The record schema, and the validation that every path into the cluster shares.

A validated table has the record schema. It also has REVISION_FIELD if it may have a revision above 0, and those extra
fields (`extra_fields.py`) that its source had.
"""

from collections.abc import Iterable, Sequence
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.api import MAX_INGEST_RECORDS, MAX_REVISION, MAX_TEXT_BYTES
from expunge.config import EnsembleConfig, IdType
from expunge.data.kernels.columns import get_contiguous_array, get_microseconds, get_validity, is_string_column
from expunge.data.records.column_types import UuidLayoutError, UuidOrderCheck, decode_column
from expunge.data.records.dates import (
    CORRECTION_DATE_REASON,
    FIRST_CORRECTION_DAY,
    FIRST_REAL_DAY,
    describe_null_marker,
    match_dates_before,
    match_undated_word,
    parse_iso_timestamp,
)
from expunge.data.records.extra_fields import (
    EXTRA_FEATURES_FIELD,
    MAX_RECORD_WEIGHT,
    append_extra_columns,
    concatenate_tables,
    list_extra_columns,
    list_extra_fields,
    reads_single_label,
)
from expunge.data.records.id_columns import (
    NULL_WORD_REVISION_REASON,
    find_rounded_ids,
    match_null_words,
    match_placeholders,
    normalize_id_column,
)
from expunge.data.records.named_labels import encode_labels, format_label_maps, join_label_columns, parse_labels
from expunge.data.records.rounded_ids import ROUNDED_COLUMN_REASON
from expunge.errors import InvalidInputError

TIMESTAMP_TYPE = pa.timestamp("us", "UTC")
ID_FIELDS = ("user_id", "record_id")
REVISION_FIELD = pa.field("revision", pa.int64())
# A reader that parses `created_at` itself passes the unparsed cells in this column.
DATE_SPELLING_COLUMN = "created_at_spelling"
# pandas writes a column of integers with missing values as floats, which are exact only below this.
_MAX_EXACT_FLOAT = 2**53
_REVISION_PATTERN = r"^(\d{1,19}|\d{1,15}\.0+)$"
_FINITE_REASON = "must hold finite float32 values"
_FLAG_TYPES = (pa.bool_(), pa.null())
UNREAD_LABEL_REASON = "is read by no ensemble; send `labels`, or create an ensemble with default_label_name"
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MICROSECOND = timedelta(microseconds=1)
_MIN_MICROSECONDS = (datetime.min.replace(tzinfo=UTC) - _EPOCH) // _MICROSECOND
_MAX_MICROSECONDS = (datetime.max.replace(tzinfo=UTC) - _EPOCH) // _MICROSECOND
_MICROSECONDS_PER_UNIT = {"s": 1_000_000, "ms": 1000, "us": 1}
# Every job retrains the slices after the one that it changes, so a slice in the future is retrained for each new
# record until its date. This covers any time zone or skewed clock, and adds at most two slices of the default length.
MAX_FUTURE_DAYS = 31


class RecordChecks(NamedTuple):
    """The checks that differ between entry points. A stored record stays valid, whatever its date."""

    verbatim_ids: bool = False
    # The records are about to be stored, so no date lies in the future, and each correction states its date.
    is_ingest: bool = False
    # A cluster has accepted these records, so no row is a total, no id is a null word, and no record id is rounded.
    is_export: bool = False
    # The input has KEEP_UNDATED_METADATA.
    keeps_undated: bool = False
    # The input is an export from before and after a change of `extra_feature_count`.
    keeps_vector_lengths: bool = False
    # The input is an export, whose corrections may have an id such as 0, or a date in January 1970.
    keeps_corrections: bool = False

    @property
    def accepts_undeclared_fields(self) -> bool:
        """An export may have fields of an ensemble that has since been deleted."""
        return self.is_export and not self.is_ingest


DEFAULT_CHECKS = RecordChecks()


class InvalidRecordError(InvalidInputError):
    """One field of one record is invalid."""

    def __init__(self, row_index: int, field: str, reason: str) -> None:
        super().__init__(f"record {row_index}, field {field}: {reason}")
        self.row_index = row_index
        self.field = field
        self.reason = reason


class UndeclaredFieldError(InvalidRecordError):
    """No ensemble reads the field. A gateway then checks whether one has been created."""


class PartitionedRecords(NamedTuple):
    """The validated table of an input's valid records, and the first error of each other one by its index."""

    table: pa.Table
    errors: dict[int, InvalidRecordError]


def check_record_count(record_count: int) -> None:
    if record_count > MAX_INGEST_RECORDS:
        raise InvalidInputError(f"a request may have at most {MAX_INGEST_RECORDS} records, not {record_count}")


def get_input_field(ensemble: EnsembleConfig) -> str:
    """Return the name of the column that the model reads."""
    return "features" if ensemble.feature_count else "text"


def list_declared_extra_fields(ensemble: EnsembleConfig) -> list[str]:
    """Return the names of the extra fields that `ensemble` reads."""
    return [field.name for field in list_extra_fields(ensemble.extra_feature_count > 0)] if ensemble.label_names else []


def list_undeclared_fields(ensemble: EnsembleConfig) -> list[str]:
    """Return the record fields for which `ensemble` accepts only null."""
    declared_names = [get_input_field(ensemble), *list_declared_extra_fields(ensemble)]
    return [name for name in ("text", "features", "labels", "weight") if name not in declared_names]


def create_undeclared_field_error(row_index: int, field: str, ensemble: EnsembleConfig) -> UndeclaredFieldError:
    reason = f"would be lost, because this ensemble stores only `{get_input_field(ensemble)}`; leave it out"
    if field == "features":
        reason += ", or create an ensemble with extra_feature_count"
    elif field != "text":
        reason = "is read by no ensemble; leave it out, or create an ensemble with label_names"
    return UndeclaredFieldError(row_index, field, reason)


def _describe_vector_length(feature_count: int) -> str:
    return f"must have {feature_count} values"


def describe_undeclared_label(name: str, ensemble: EnsembleConfig) -> str:
    return f"has the name {name}, which is in no ensemble's label_names ({', '.join(ensemble.label_names) or 'none'})"


def get_record_schema(ensemble: EnsembleConfig) -> pa.Schema:
    """Return the schema of validated records. `record_id`, `created_at` and `label` may hold nulls."""
    input_type = pa.list_(pa.float32(), ensemble.feature_count) if ensemble.feature_count else pa.large_string()
    return pa.schema(
        {
            "user_id": pa.large_string(),
            "record_id": pa.large_string(),
            get_input_field(ensemble): input_type,
            "label": pa.int8(),
            "created_at": TIMESTAMP_TYPE,
        }
    )


def get_revisions(table: pa.Table | pa.RecordBatch) -> np.ndarray:
    """Return the revision (int64) of each row. It is 0 where `table` has none."""
    if "revision" not in table.schema.names:
        return np.zeros(table.num_rows, np.int64)
    column = table["revision"]
    return np.asarray(column.fill_null(0) if column.null_count else column)


def add_revision_column(table: pa.Table | pa.RecordBatch) -> pa.Table:
    has_column = "revision" in table.schema.names
    return table if has_column else table.append_column(REVISION_FIELD, pa.array(get_revisions(table)))


def select_record_columns(table: pa.Table, ensemble: EnsembleConfig) -> pa.Table:
    """Return stored rows as a validated table."""
    schema = get_record_schema(ensemble)
    return append_extra_columns(_append_revisions(table.select(schema.names).cast(schema), get_revisions(table)), table)


def _append_revisions(records: pa.Table, revisions: np.ndarray) -> pa.Table:
    return records.append_column(REVISION_FIELD, pa.array(revisions)) if revisions.any() else records


def concatenate_records(tables: Iterable[pa.Table]) -> pa.Table:
    """Concatenate one or more validated tables, of which only some may have each optional column."""
    tables = list(tables)
    has_revisions = any("revision" in table.schema.names for table in tables)
    return concatenate_tables(list(map(add_revision_column, tables)) if has_revisions else tables)


def _parse_timestamp(text: str) -> int:
    try:
        value = parse_iso_timestamp(text.upper())
    except ValueError:
        raise InvalidInputError(describe_null_marker(text) or "must be an RFC 3339 timestamp") from None
    return ((value if value.tzinfo else value.replace(tzinfo=UTC)) - _EPOCH) // _MICROSECOND


def decode_field(column: pa.ChunkedArray, field: str, first_row: int = 0) -> pa.ChunkedArray:
    """Apply `decode_column` to the well-formed `column`, or raise InvalidRecordError for the index `first_row`."""
    uuid_check = UuidOrderCheck()
    try:
        chunks = [decode_column(chunk, uuid_check if field in ID_FIELDS else None) for chunk in column.chunks]
        uuid_check.check_order()
    except UuidLayoutError as error:
        raise InvalidRecordError(first_row, field, str(error)) from None
    except pa.ArrowInvalid:
        reason = f"holds a fraction or invalid UTF-8, in a column of type {column.type}"
        raise InvalidRecordError(first_row, field, reason) from None
    return pa.chunked_array(chunks) if chunks else column


class _Converter:
    """Converts the columns of one table to the record schema, and collects the invalid rows."""

    def __init__(self, table: pa.Table, ensemble: EnsembleConfig, first_row: int, checks: RecordChecks) -> None:
        self._checks = checks
        self._table = table
        self._ensemble = ensemble
        self._first_row = first_row
        # Each item holds ascending row indexes, a field and a reason.
        self.violations: list[tuple[np.ndarray, str, str]] = []
        # The reasons of `violations` that another ensemble might not have.
        self._undeclared_reasons = {UNREAD_LABEL_REASON}
        names = list_extra_columns(table) if checks.accepts_undeclared_fields else list_declared_extra_fields(ensemble)
        self._extra_names = [name for name in names if name in table.schema.names]

    def convert_table(self) -> pa.Table:
        schema = get_record_schema(self._ensemble)
        if self._table.num_rows == 0:
            return schema.empty_table()
        columns = [
            self._convert_ids("user_id", self._ensemble.user_id_type, is_required=True),
            self._convert_ids("record_id", self._ensemble.record_id_type, is_required=False),
            self._convert_features() if self._ensemble.feature_count else self._convert_texts(),
            self._convert_single_labels(),
            self._convert_timestamps(),
        ]
        records = pa.Table.from_arrays(columns, schema=schema)
        if "revision" in self._table.schema.names:
            revisions = self._convert_revisions(records["record_id"])
            if self._checks.is_ingest and revisions.any():
                self._check_correction_dates(revisions > 0, records["created_at"])
            records = _append_revisions(records, revisions)
        converters = {
            "labels": self._convert_named_labels,
            "weight": self._convert_weights,
            "features": self._convert_extra_features,
        }
        for name in self._extra_names:
            records = records.append_column(name, converters[name]())
        return records

    def convert_inputs(self) -> dict[str, pa.Array]:
        if self._ensemble.feature_count:
            return {"features": self._convert_features()}
        columns = {"text": self._convert_texts()}
        return columns | ({"features": self._convert_extra_features()} if "features" in self._extra_names else {})

    def raise_first_violation(self) -> None:
        if self.violations:
            rows, field, reason = min(self.violations, key=lambda violation: int(violation[0][0]))
            raise self.create_error(int(rows[0]), field, reason)

    def create_error(self, row: int, field: str, reason: str) -> InvalidRecordError:
        error_type = UndeclaredFieldError if reason in self._undeclared_reasons else InvalidRecordError
        return error_type(self._first_row + row, field, reason)

    def list_invalid_rows(self) -> dict[int, tuple[str, str]]:
        """Return the first invalid field of each invalid row, with the reason."""
        invalid_rows = {
            row: (field, reason) for rows, field, reason in reversed(self.violations) for row in rows.tolist()
        }
        return dict(sorted(invalid_rows.items()))

    def _check_correction_dates(self, is_correction: np.ndarray, dates: pa.ChunkedArray) -> None:
        if self._checks.keeps_undated:
            if self._checks.is_export and not self._checks.keeps_corrections:  # The file may have been edited.
                is_early = match_dates_before(dates, FIRST_CORRECTION_DAY)
                self._reject_rows(is_correction & is_early, "created_at", CORRECTION_DATE_REASON)
            return
        field = DATE_SPELLING_COLUMN if DATE_SPELLING_COLUMN in self._table.schema.names else "created_at"
        is_undated = match_undated_word(self._read_column(field, TIMESTAMP_TYPE, is_required=False))
        first_day = FIRST_REAL_DAY if self._checks.keeps_corrections else FIRST_CORRECTION_DAY
        lacks_date = ~(get_validity(dates) | is_undated) | match_dates_before(dates, first_day)
        self._reject_rows(is_correction & lacks_date, "created_at", CORRECTION_DATE_REASON)

    def _reject_rows(self, is_invalid: pa.Array | np.ndarray, field: str, reason: str) -> None:
        rows = np.flatnonzero(is_invalid.fill_null(False) if isinstance(is_invalid, pa.Array) else is_invalid)
        if len(rows):
            self.violations.append((rows, field, reason))

    def _create_type_error(self, field: str, expected: str, array: pa.Array) -> InvalidRecordError:
        return InvalidRecordError(self._first_row, field, f"must be {expected}, but the column type is {array.type}")

    def _read_column(self, field: str, default_type: pa.DataType, *, is_required: bool) -> pa.Array:
        """Return the column `field`, or nulls of `default_type` if the table has no values for it."""
        indexes = self._table.schema.get_all_field_indices(field)
        if len(indexes) > 1:
            raise InvalidRecordError(self._first_row, field, "occurs in more than one column")
        column = self._table.column(indexes[0]) if indexes else pa.chunked_array([pa.nulls(self._table.num_rows)])
        try:
            # The kernels trust offsets, which may come from the network.
            column.validate(full=True)
        except (pa.ArrowInvalid, pa.ArrowIndexError):
            raise InvalidInputError(f"column {field} holds invalid UTF-8 or malformed Arrow data") from None
        column = decode_field(column, field, self._first_row)
        if is_string_column(column):
            column = column.cast(pa.large_string())
        if column.null_count == len(column):
            column = pa.nulls(len(column), default_type)
        array = get_contiguous_array(column)
        if is_required and array.null_count:
            self._reject_rows(array.is_null(), field, "is required")
        return array

    def _parse_timestamps(self, texts: pa.Array) -> pa.Array:
        """A text that is no timestamp becomes null."""
        values = []
        for row, text in enumerate(pc.if_else(match_undated_word(texts), None, texts).to_pylist()):
            try:
                values.append(None if text is None else _parse_timestamp(text))
            except InvalidInputError as error:
                self.violations.append((np.array([row]), "created_at", str(error)))
                values.append(None)
        return pa.array(values, TIMESTAMP_TYPE)

    def _convert_ids(self, field: str, id_type: IdType, *, is_required: bool) -> pa.Array:
        array = self._read_column(field, pa.large_string(), is_required=is_required)
        if not (is_string_column(array) or pa.types.is_integer(array.type)):
            raise self._create_type_error(field, "a string or an integer", array)
        texts = array.cast(pa.large_string())
        if not is_required and (is_empty := pc.equal(texts, "")).true_count:
            texts = pc.if_else(is_empty, None, texts)
        pattern = self._ensemble.user_id_pattern if field == "user_id" else None
        ids, refused_rows = normalize_id_column(texts, id_type, is_verbatim=self._checks.verbatim_ids, pattern=pattern)
        self.violations += [(rows, field, reason) for reason, rows in refused_rows.items()]
        is_exported_record_id = self._checks.is_export and field == "record_id"
        if not (self._checks.verbatim_ids or is_exported_record_id) and (rounded_rows := find_rounded_ids(texts)):
            self.violations.append((np.array(rounded_rows), field, ROUNDED_COLUMN_REASON))
        return ids

    def _convert_texts(self) -> pa.Array:
        array = self._read_column("text", pa.large_string(), is_required=True)
        if not is_string_column(array):
            raise self._create_type_error("text", "a string", array)
        is_too_long = pc.greater(pc.binary_length(array), MAX_TEXT_BYTES)
        self._reject_rows(is_too_long, "text", f"must have at most {MAX_TEXT_BYTES} bytes")
        return array

    def _read_features(self, *, is_required: bool) -> pa.Array:
        array = self._read_column("features", pa.list_(pa.float32()), is_required=is_required)
        is_list = isinstance(array.type, pa.ListType | pa.LargeListType | pa.FixedSizeListType)
        if not is_list or not (
            pa.types.is_floating(array.type.value_type) or pa.types.is_integer(array.type.value_type)
        ):
            raise self._create_type_error("features", "a list of numbers", array)
        return array

    def _convert_extra_features(self) -> pa.Array:
        array = self._read_features(is_required=False)
        if self._checks.accepts_undeclared_fields:
            return array.cast(EXTRA_FEATURES_FIELD.type)
        if self._checks.keeps_vector_lengths and self._ensemble.extra_feature_count:
            array = array.cast(EXTRA_FEATURES_FIELD.type, safe=False)
            is_finite = np.isfinite(np.asarray(array.flatten()))
            invalid_rows = np.repeat(np.arange(len(array)), pc.list_value_length(array).fill_null(0))[~is_finite]
            self._reject_rows(np.isin(np.arange(len(array)), invalid_rows), "features", _FINITE_REASON)
            return array
        feature_count, has_features = self._ensemble.extra_feature_count, get_validity(array)
        self._undeclared_reasons.add(_describe_vector_length(feature_count))
        values = self._convert_vectors(array, feature_count).filter(has_features).flatten()
        offsets = np.concatenate([[0], np.cumsum(has_features) * feature_count])
        return pa.LargeListArray.from_arrays(offsets, values, mask=pa.array(~has_features))

    def _convert_features(self) -> pa.Array:
        return self._convert_vectors(self._read_features(is_required=True), self._ensemble.feature_count)

    def _convert_vectors(self, array: pa.Array, feature_count: int) -> pa.Array:
        has_length = np.asarray(pc.equal(pc.list_value_length(array), feature_count).fill_null(False))
        self._reject_rows(~has_length & get_validity(array), "features", _describe_vector_length(feature_count))
        values = np.zeros((len(array), feature_count), np.float32)
        flat_values = array.filter(has_length).flatten().cast(pa.float32(), safe=False)
        values[has_length] = np.asarray(flat_values).reshape(-1, feature_count)
        self._reject_rows(~np.isfinite(values).all(axis=1), "features", _FINITE_REASON)
        return pa.FixedSizeListArray.from_arrays(values.reshape(-1), feature_count)

    def _convert_single_labels(self) -> pa.Array:
        has_named_labels = "labels" in self._extra_names
        array = self._read_column("label", pa.int8(), is_required=not has_named_labels)
        if not (has_named_labels or reads_single_label(self._ensemble) or self._checks.accepts_undeclared_fields):
            self._reject_rows(array.is_valid(), "label", UNREAD_LABEL_REASON)
        return self._convert_binary_values(array, "label")

    def _convert_binary_values(self, array: pa.Array, field: str) -> pa.Array:
        if not (pa.types.is_integer(array.type) or pa.types.is_floating(array.type) or array.type in _FLAG_TYPES):
            raise self._create_type_error(field, "0 or 1", array)
        values = np.asarray(array.cast(pa.float64(), safe=False).fill_null(0))
        self._reject_rows((values != 0) & (values != 1), field, "must be 0 or 1")
        return pa.array((values == 1).view(np.int8), mask=~get_validity(array) if array.null_count else None)

    def _convert_named_labels(self) -> pa.Array:
        """The column holds JSON objects, structs or maps."""
        array = self._read_column("labels", pa.large_string(), is_required=False)
        if pa.types.is_struct(array.type):
            names = array.type.names
            if len(set(names)) < len(names):
                raise InvalidRecordError(self._first_row, "labels", "has a name more than once")
            columns = zip(names, array.flatten(), strict=True)
            labels = {name: self._convert_binary_values(column, f"labels.{name:.63}") for name, column in columns}
            array = join_label_columns(labels) if labels else pa.nulls(len(array), pa.large_string())
        elif pa.types.is_map(array.type):
            array = format_label_maps(array)
        elif not is_string_column(array):
            raise self._create_type_error("labels", "a struct, a map or a JSON object", array)
        array = array.dictionary_encode()
        texts, reasons = [], dict[str, list[int]]()
        for index, text in enumerate(array.dictionary.to_pylist()):
            try:
                texts.append(self._encode_labels(parse_labels(text)))
            except InvalidInputError as error:
                reasons.setdefault(str(error), []).append(index)
                texts.append(None)
        for reason, indexes in reasons.items():
            self._reject_rows(pc.is_in(array.indices, pa.array(indexes, array.indices.type)), "labels", reason)
        return pa.array(texts, pa.large_string()).take(array.indices)

    def _encode_labels(self, members: Sequence[tuple[str, object]]) -> str | None:
        text = encode_labels(members)
        for name, _ in () if self._checks.accepts_undeclared_fields else members:
            if name not in self._ensemble.label_names:
                self._undeclared_reasons.add(reason := describe_undeclared_label(name, self._ensemble))
                raise InvalidInputError(reason)
        return text

    def _convert_weights(self) -> pa.Array:
        array = self._read_column("weight", pa.float32(), is_required=False)
        if not (pa.types.is_integer(array.type) or pa.types.is_floating(array.type)):
            raise self._create_type_error("weight", "a number", array)
        values = np.asarray(array.cast(pa.float64(), safe=False).cast(pa.float32()).fill_null(1))
        is_valid = (values > 0) & (values <= MAX_RECORD_WEIGHT)
        self._reject_rows(
            ~is_valid, "weight", f"must be a number above 0, such as 0.5, and at most {MAX_RECORD_WEIGHT:,.0f}"
        )
        return pa.array(values, mask=values == 1)

    def _convert_revisions(self, record_ids: pa.ChunkedArray) -> np.ndarray:
        array = self._read_column("revision", pa.int64(), is_required=False)
        if is_string_column(array):
            texts = pc.replace_substring_regex(pc.utf8_trim_whitespace(array.fill_null("")), "^$", "0")
            texts = pc.if_else(pc.match_substring_regex(texts, _REVISION_PATTERN), texts, str(MAX_REVISION + 1))
            array = pc.replace_substring_regex(texts, r"\.0+$", "").cast(pa.uint64())
        elif not (pa.types.is_integer(array.type) or array.type == pa.float64()):
            raise self._create_type_error("revision", "an integer", array)
        values = np.asarray(array.fill_null(0))
        is_valid = (values >= 0) & (values <= MAX_REVISION)
        if array.type == pa.float64():
            is_valid &= (values < _MAX_EXACT_FLOAT) & (values == np.floor(values))
        self._reject_rows(~is_valid, "revision", f"must be an integer from 0 to {MAX_REVISION}")
        revisions = np.where(is_valid, values, 0).astype(np.int64)
        self._reject_rows((revisions > 0) & ~get_validity(record_ids), "revision", "needs a record_id if it is above 0")
        if not self._checks.verbatim_ids and revisions.any():
            is_new = self._checks.is_ingest and not self._checks.keeps_corrections
            is_missing = match_placeholders(record_ids) if is_new else match_null_words(record_ids)
            self._reject_rows((revisions > 0) & is_missing, "record_id", NULL_WORD_REVISION_REASON)
        return revisions

    def _convert_timestamps(self) -> pa.Array:
        array = self._read_column("created_at", TIMESTAMP_TYPE, is_required=False)
        if is_string_column(array):
            array = self._parse_timestamps(array)
        elif pa.types.is_date(array.type):
            array = array.cast(pa.timestamp("ms"))
        elif not pa.types.is_timestamp(array.type):
            raise self._create_type_error("created_at", "a timestamp", array)
        values, unit = get_microseconds(array), array.type.unit
        if unit == "ns":
            values, unit = values // 1000, "us"
        scale = _MICROSECONDS_PER_UNIT[unit]
        is_out_of_range = (values < _MIN_MICROSECONDS // scale) | (values > _MAX_MICROSECONDS // scale)
        self._reject_rows(is_out_of_range, "created_at", "must lie in the years 1 to 9999")
        if self._checks.is_ingest:
            max_microseconds = (datetime.now(UTC) + timedelta(MAX_FUTURE_DAYS) - _EPOCH) // _MICROSECOND
            reason = f"is more than {MAX_FUTURE_DAYS} days in the future; correct the date, or leave it out"
            self._reject_rows(values > max_microseconds // scale, "created_at", reason)
        return pa.array(values * scale, TIMESTAMP_TYPE, mask=~get_validity(array) if array.null_count else None)


def validate_records(
    table: pa.Table, ensemble: EnsembleConfig, first_row: int = 0, checks: RecordChecks = DEFAULT_CHECKS
) -> pa.Table:
    """Return `table` in the record schema with canonical ids, or raise InvalidRecordError for its first invalid row.

    Other columns are dropped. `first_row` is the index that errors report for row 0.
    """
    converter = _Converter(table, ensemble, first_row, checks)
    records = converter.convert_table()
    converter.raise_first_violation()
    return records


def validate_inputs(table: pa.Table, ensemble: EnsembleConfig) -> dict[str, pa.Array]:
    """Return the columns of a non-empty `table` that a prediction takes, as `validate_records` would."""
    converter = _Converter(table, ensemble, 0, DEFAULT_CHECKS)
    columns = converter.convert_inputs()
    converter.raise_first_violation()
    return columns


def find_invalid_rows(
    table: pa.Table, ensemble: EnsembleConfig, checks: RecordChecks = DEFAULT_CHECKS
) -> dict[int, tuple[str, str]]:
    """Return the first invalid field of each invalid row, with the reason. A column of the wrong type still raises."""
    converter = _Converter(table, ensemble, 0, checks)
    converter.convert_table()
    return converter.list_invalid_rows()


def partition_records(table: pa.Table, ensemble: EnsembleConfig, checks: RecordChecks) -> PartitionedRecords:
    """Like `validate_records`, but only a column of the wrong type raises."""
    converter = _Converter(table, ensemble, 0, checks)
    records = converter.convert_table()
    errors = {row: converter.create_error(row, *violation) for row, violation in converter.list_invalid_rows().items()}
    is_valid = np.ones(len(records), np.bool_)
    is_valid[list(errors)] = False
    return PartitionedRecords(records.filter(is_valid) if errors else records, errors)
