"""Reads a record file of any format as blocks of validated records."""

import json
import shlex
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.config import EnsembleConfig
from expunge.data.kernels.columns import is_string_column
from expunge.data.kernels.parallel import map_in_threads
from expunge.data.records.column_types import UuidLayoutError, decode_column
from expunge.data.records.dates import NULL_SPELLINGS
from expunge.data.records.id_columns import DELETED_AUTHOR_REASON, NULL_WORD_REASON, find_deleted_authors
from expunge.data.records.rounded_ids import ROUNDED_INTEGER_REASON
from expunge.data.records.schema import (
    DATE_SPELLING_COLUMN,
    ID_FIELDS,
    REVISION_FIELD,
    InvalidRecordError,
    RecordChecks,
    find_invalid_rows,
    get_record_schema,
    validate_records,
)
from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import (
    MARKER_PREFIX,
    BlockParser,
    ParsedBlock,
    RecordBlock,
    RejectedRow,
    RowCheck,
    RowErrors,
)
from expunge.files.readers.columns import ESCAPE_MARKER, STORED_REVISION_MARKER, ColumnFinder, get_marker_key
from expunge.files.readers.datasets import list_record_files, read_partition_values
from expunge.files.readers.dates import AMBIGUOUS_NUMBER_REASON, convert_dates, has_unix_times
from expunge.files.readers.deletions import find_deleted_row
from expunge.files.readers.escapes import remove_escapes
from expunge.files.readers.exports import (
    has_several_vector_lengths,
    has_stored_revisions,
    is_user_export,
    list_vector_lengths,
    read_export_checks,
)
from expunge.files.readers.extra_columns import convert_extra_columns
from expunge.files.readers.formats import detect_file_format
from expunge.files.readers.id_scans import IdScan, has_exact_integer
from expunge.files.readers.input_checks import FileChecks, InputChecks
from expunge.files.readers.json_lines import split_json_lines_file
from expunge.files.readers.null_words import find_missing_ids
from expunge.files.readers.parquet import split_parquet_file
from expunge.files.readers.rounded_columns import RoundedColumnCheck
from expunge.files.readers.second_headers import check_single_table
from expunge.files.readers.totals import TOTAL_LABEL, TOTAL_REASON, ends_with_total
from expunge.files.readers.values import LabelConverter, convert_features, is_label_field
from expunge.files.record_mapping import RecordMapping


def read_records(path: Path, ensemble: EnsembleConfig, mapping: RecordMapping | None = None) -> Iterator[pa.Table]:
    """Yield the records of the file or directory `path` in order. The first invalid row raises InvalidInputError."""
    paths, mapping = dict.fromkeys(list_record_files(path), path), mapping or RecordMapping()
    input_checks = create_input_checks(paths, ensemble, mapping)
    for file_path in paths:
        for block in read_blocks(file_path, ensemble, mapping, root=path, input_checks=input_checks):
            if block.rejected_rows:
                raise InvalidInputError(f"{file_path}: {block.describe_rejection(block.rejected_rows[0])}")
            if len(block.records):
                yield block.records
    input_checks.check_files()


def create_input_checks(paths: dict[Path, Path], ensemble: EnsembleConfig, mapping: RecordMapping) -> InputChecks:
    """`paths` maps each file of the input to the argument under which it was found."""
    return InputChecks(IdScan(partial(_parse_files, paths, ensemble, mapping)) if len(paths) > 1 else None)


def read_blocks(
    path: Path,
    ensemble: EnsembleConfig,
    mapping: RecordMapping,
    *,
    root: Path | None = None,
    is_ingest: bool = False,
    check_rows: RowCheck = lambda records: {},
    input_checks: InputChecks | None = None,
) -> Iterator[RecordBlock]:
    """Yield the valid and the invalid rows of `path`. Only a fault of the whole file raises InvalidInputError.

    A caller that reads several files passes one `input_checks`, and calls its `check_files` after the last one.
    """
    labels, own_checks = LabelConverter(mapping), InputChecks()
    file_checks = (input_checks or own_checks).add_file(path, root or path)
    with translate_file_errors(path, mapping):
        file_format = mapping.format or detect_file_format(path)
        checks = RecordChecks(mapping.verbatim_ids, is_ingest)
        if file_format == "parquet":
            checks = read_export_checks(path, checks)
        finder, partition_values = _create_finder(
            path, root or path, file_format, ensemble, mapping, checks.accepts_undeclared_fields
        )
        is_delimited = file_format not in ("parquet", "jsonl")
        column_checks = list(map(RoundedColumnCheck, ID_FIELDS)) if is_delimited and not mapping.verbatim_ids else []
        scans = [IdScan(partial(_parse_files, {path: root or path}, ensemble, mapping))]
        if input_checks and input_checks.id_scan:
            scans.append(input_checks.id_scan)
        if not path.is_file():  # A pipe can be read only once, so its blocks decide alone.
            scans = []

        def read_block(parse: BlockParser) -> RecordBlock:
            block = parse()
            for column_check in column_checks:
                column_check.add_block(block)
            block = _add_partitions(block, finder, partition_values)
            return _validate_block(block, ensemble, mapping, labels, checks, check_rows, file_checks, scans)

        blocks = map_in_threads(read_block, split_file(path, file_format, finder, mapping))
        yield from check_single_table(blocks)
        for column_check in column_checks:
            column_check.check_column()
        file_checks.check_columns()
    if input_checks:
        input_checks.total.add_evidence(file_checks)
    own_checks.check_files()


@contextmanager
def translate_file_errors(path: Path, mapping: RecordMapping) -> Iterator[None]:
    try:
        yield
    except UnicodeError:
        raise InvalidInputError(f"{path}: the text is not in --encoding {mapping.encoding}") from None
    except (InvalidInputError, OSError, pa.ArrowException) as error:
        raise InvalidInputError(f"{path}: {error}") from error


def _create_finder(
    path: Path, root: Path, file_format: str, ensemble: EnsembleConfig, mapping: RecordMapping, is_export: bool = False
) -> tuple[ColumnFinder, dict[str, str | None]]:
    """Return the ColumnFinder and the partition values of `path`."""
    values = read_partition_values(path, root)
    return ColumnFinder(
        ensemble, mapping, has_positions=file_format != "jsonl", partition_names=list(values), is_export=is_export
    ), values


def _parse_files(paths: dict[Path, Path], ensemble: EnsembleConfig, mapping: RecordMapping) -> Iterator[ParsedBlock]:
    """Yield the blocks of `paths` without validation. A pipe is skipped, because it can be read only once."""
    for path in filter(Path.is_file, paths):
        # `read_blocks` reports the fault, with the name of its file.
        with suppress(UnicodeError, InvalidInputError, OSError, pa.ArrowException):
            file_format = mapping.format or detect_file_format(path)
            finder, partition_values = _create_finder(path, paths[path], file_format, ensemble, mapping)
            for parse in split_file(path, file_format, finder, mapping):
                yield _add_partitions(parse(), finder, partition_values)


def split_file(path: Path, file_format: str, finder: ColumnFinder, mapping: RecordMapping) -> Iterator[BlockParser]:
    if file_format == "parquet":
        return split_parquet_file(path, finder)
    if file_format == "jsonl":
        return split_json_lines_file(path, finder, mapping)
    # Only this parser needs Numba, whose import would slow down every user of this package.
    from expunge.files.readers.delimited import split_delimited_file

    return split_delimited_file(path, finder, mapping, is_tsv=file_format == "tsv")


def _add_partitions(block: ParsedBlock, finder: ColumnFinder, values: dict[str, str | None]) -> ParsedBlock:
    """Add a constant column for each partition that is a marker, or a record field that the file lacks."""
    used_names = {field: name for field, name in finder.partitions.items() if field not in block.columns}
    markers = {get_marker_key(name): name for name in values.keys() - used_names.values() if finder.is_marker(name)}
    for field, name in (used_names | markers).items():
        block.columns[field] = [pa.repeat(pa.scalar(values[name], pa.large_string()), len(block.positions))]
    block.has_partition_fields = bool(used_names)
    block.ignored_columns = [*block.ignored_columns, *(name for name in values if name not in used_names.values())]
    return block


def _apply_markers(block: ParsedBlock, mapping: RecordMapping) -> None:
    """Remove the marker columns and the escapes from `block`. A deleted row is a fault of the whole file."""
    declared_escapes = None
    for key in [key for key in block.columns if key.startswith(MARKER_PREFIX)]:
        name = key.removeprefix(MARKER_PREFIX)
        for column in block.columns.pop(key):
            if key == ESCAPE_MARKER:
                declared_escapes = column.cast(pa.large_string())
            elif (row_index := find_deleted_row(name, column)) is not None:
                flag = f"--ignore-columns {shlex.quote(name)}" if name else "--keep-deleted-rows"
                # Leaving out only this row would keep the earlier rows of its record.
                raise InvalidInputError(
                    f"{block.position_unit} {block.positions[row_index]}: column {name or '(unnamed)'} may mark a"
                    " deleted row, which would be stored as a record. If the column has another meaning, such as a"
                    f" moderator's verdict, give {flag}. If its source has deleted the row, import only the rows that"
                    " still exist, and erase the deleted records that are already stored; or give --keep-deleted-rows"
                )
    remove_escapes(block, declared_escapes, mapping.escapes)


def _validate_block(
    block: ParsedBlock,
    ensemble: EnsembleConfig,
    mapping: RecordMapping,
    labels: LabelConverter,
    checks: RecordChecks,
    check_rows: RowCheck,
    file_checks: FileChecks,
    scans: list[IdScan],
) -> RecordBlock:
    stored_revisions = block.columns.pop(STORED_REVISION_MARKER, [None])[0]
    _apply_markers(block, mapping)
    errors: RowErrors = {}
    if ensemble.label_names and not any(map(is_label_field, block.columns)):
        # These JSON rows omit every label, unlike others of their file.
        block.columns["labels"] = [pa.nulls(len(block.positions), pa.large_string())]
    table = _convert_columns(block, get_record_schema(ensemble), mapping, labels, file_checks, scans, errors)
    checked_fields = [] if mapping.verbatim_ids or checks.is_export else list(ID_FIELDS)
    if not checks.is_export and is_user_export(block, table):
        # Any input can have a file or block of one user, so its user id is still compared with the others.
        checks, checked_fields = checks._replace(is_export=True), [] if mapping.verbatim_ids else ["user_id"]
    elif checked_fields and checks.is_ingest and is_string_column(table["user_id"]):
        errors |= dict.fromkeys(find_deleted_authors(table["user_id"]), ("user_id", DELETED_AUTHOR_REASON))
    checks = checks._replace(keeps_corrections=checks.is_export and has_stored_revisions(stored_revisions, table))
    has_vectors = checks.is_export and ensemble.extra_feature_count and "features" in table.column_names
    if has_vectors and list_vector_lengths(table["features"]) - {ensemble.extra_feature_count}:
        # No cluster declares two lengths, so such an export could not be imported otherwise.
        keeps_lengths = any(scan.evaluate_blocks(has_several_vector_lengths, "features") for scan in scans[:1])
        checks = checks._replace(keeps_vector_lengths=keeps_lengths)
    if not (mapping.verbatim_ids or checks.is_export or ensemble.feature_count) and ends_with_total(table):
        errors[len(table) - 1] = ("user_id", TOTAL_REASON)
    for field in checked_fields:
        errors |= dict.fromkeys(find_missing_ids(table[field], field, scans), (field, NULL_WORD_REASON))
    for field, row_indexes in () if mapping.verbatim_ids else block.rounded_rows.items():
        if row_indexes and not any(scan.evaluate_blocks(has_exact_integer, field) for scan in scans):
            errors |= dict.fromkeys(row_indexes, (field, ROUNDED_INTEGER_REASON))
    records, valid_indexes = None, np.arange(len(table))
    if not errors:
        # find_invalid_rows reports this row along with all others.
        with suppress(InvalidRecordError):
            records = validate_records(table, ensemble, checks=checks)
    if records is None:
        try:
            errors = find_invalid_rows(table, ensemble, checks) | errors
        except InvalidRecordError as error:
            raise InvalidInputError(f"row {block.positions[0]}, field {error.field}: {error.reason}") from None
        valid_indexes = np.delete(valid_indexes, list(errors))
        # These ids have passed as part of the whole block.
        records = validate_records(table.take(valid_indexes), ensemble, checks=checks._replace(verbatim_ids=True))
    file_checks.add_ids(records.select(checked_fields))
    if refusals := check_rows(records):
        errors |= {int(valid_indexes[index]): error for index, error in refusals.items()}
        records = records.take(np.delete(np.arange(len(records)), list(refusals)))
    rejected_rows = [
        _create_rejected_row(int(block.positions[index]), *error, cells)
        for (index, error), cells in zip(errors.items(), _get_source_cells(block, list(errors)), strict=True)
    ]
    rejected_rows = sorted(block.malformed_rows + rejected_rows)
    return RecordBlock(
        records,
        rejected_rows,
        block.position_unit,
        block.ignored_columns,
        block.header_position,
        block.last_position,
        block.title_line_count,
    )


def _create_rejected_row(position: int, field: str, reason: str, cells: dict[str, Any]) -> RejectedRow:
    if TOTAL_LABEL.fullmatch("".join(str(cells.get(name) or "") for name in ("user_id", "record_id", "text"))):
        reason = TOTAL_REASON
    return RejectedRow(position, field, reason, json.dumps(cells, ensure_ascii=False, default=str))


def _get_source_cells(block: ParsedBlock, row_indexes: list[int]) -> list[dict[str, Any]]:
    """Return record field -> source cell for each row. Features are left out."""
    if not row_indexes:
        return []
    table = pa.table({field: arrays[0] for field, arrays in block.columns.items() if field != "features"})
    # Python cannot represent every date that validation refuses.
    schema = pa.schema(
        field.with_type(pa.string()) if pa.types.is_temporal(field.type) else field for field in table.schema
    )
    return list(table.take(row_indexes).cast(schema).to_pylist())


def _convert_columns(
    block: ParsedBlock,
    schema: pa.Schema,
    mapping: RecordMapping,
    labels: LabelConverter,
    file_checks: FileChecks,
    scans: list[IdScan],
    errors: RowErrors,
) -> pa.Table:
    """Return the fields of `schema`, not yet validated, and add the rows with an unknown spelling to `errors`."""
    arrays = {}
    extra_arrays = convert_extra_columns(block, labels, "text" in schema.names, errors)
    if "revision" in block.columns:
        schema = schema.append(REVISION_FIELD)
    for field in schema.names:
        columns = [
            column.dictionary_decode() if pa.types.is_dictionary(column.type) else column
            for column in block.columns.get(field, [pa.nulls(len(block.positions), schema.field(field).type)])
        ]
        array, reasons = columns[0], dict[int, str]()
        try:
            # A decimal label, date or feature may have a fraction. Validation converts a decimal id.
            if not pa.types.is_decimal(array.type):
                array = decode_column(array, file_checks.uuid_checks.get(field))
            if field == "label":
                array, reasons = labels.convert_labels(array, is_required="labels" not in extra_arrays)
            elif field == "created_at":
                if "revision" in block.columns and is_string_column(array):
                    arrays[DATE_SPELLING_COLUMN] = array
                # The file decides alone, since another one may have another format.
                scan = scans[0] if scans else IdScan(lambda: iter([block]))
                array, reasons = convert_dates(array, mapping, partial(scan.evaluate_blocks, has_unix_times, field))
            elif field == "features":
                array = convert_features(columns)
            elif field == "revision" and is_string_column(array):
                array = _replace_with_null(
                    array, pc.is_in(pc.ascii_lower(array.cast(pa.large_string())), pa.array(NULL_SPELLINGS))
                )
        except UuidLayoutError as error:
            raise InvalidInputError(f"field {field}: {error}") from None
        except (pa.ArrowNotImplementedError, pa.ArrowInvalid):
            # Arrow's message may quote a value.
            raise InvalidInputError(
                f"field {field}: cannot convert a column of type {array.type}, or it is not UTF-8"
            ) from None
        arrays[field] = array
        for index, reason in reasons.items():
            if reason == AMBIGUOUS_NUMBER_REASON:
                raise InvalidInputError(f"{block.position_unit} {block.positions[index]}, field {field}: {reason}")
            errors.setdefault(index, (field, reason))
    return pa.table(arrays | extra_arrays)


def _replace_with_null(column: pa.Array, is_null: pa.Array) -> pa.Array:
    return pc.if_else(is_null, None, column.cast(pa.large_string())) if is_null.true_count else column
