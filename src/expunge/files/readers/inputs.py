"""Reads the inputs of predictions from a record file, which needs neither ids nor labels."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa

from expunge.config import EnsembleConfig
from expunge.data.records.column_types import UuidLayoutError, UuidOrderCheck, decode_column
from expunge.data.records.schema import ID_FIELDS, InvalidRecordError, validate_inputs
from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import ParsedBlock, RecordBlock, RejectedRow
from expunge.files.readers.columns import ESCAPE_MARKER, ColumnFinder
from expunge.files.readers.escapes import remove_escapes
from expunge.files.readers.extra_columns import convert_extra_columns
from expunge.files.readers.files import split_file, translate_file_errors
from expunge.files.readers.formats import detect_file_format
from expunge.files.readers.values import LabelConverter, convert_features
from expunge.files.record_mapping import RecordMapping


def read_inputs(path: Path, ensemble: EnsembleConfig, mapping: RecordMapping) -> Iterator[pa.Table]:
    """Yield each row's position, its ID_FIELDS as the file spells them or null, and its validated inputs.

    The first column is named `line` or `row`, as in error messages. An invalid row raises InvalidInputError.
    """
    with translate_file_errors(path, mapping):
        file_format = mapping.format or detect_file_format(path)
        finder = ColumnFinder(ensemble, mapping, has_positions=file_format != "jsonl", reads_only_inputs=True)
        uuid_checks = {field: UuidOrderCheck() for field in ID_FIELDS}
        for parse in split_file(path, file_format, finder, mapping):
            block, table = parse(), None
            rejected_rows = list(block.malformed_rows)
            try:
                table = _convert_block(block, ensemble, mapping, uuid_checks) if len(block.positions) else None
            except InvalidRecordError as error:
                rejected_rows.append(RejectedRow(int(block.positions[error.row_index]), error.field, error.reason, ""))
            if rejected_rows:
                raise InvalidInputError(
                    RecordBlock(table, [], block.position_unit).describe_rejection(min(rejected_rows))
                )
            if table is not None:
                yield table
        for field, uuid_check in uuid_checks.items():
            with _translate_uuid_errors(field):
                uuid_check.check_order()


@contextmanager
def _translate_uuid_errors(field: str) -> Iterator[None]:
    try:
        yield
    except UuidLayoutError as error:
        raise InvalidInputError(f"field {field}: {error}") from None


def _convert_block(
    block: ParsedBlock, ensemble: EnsembleConfig, mapping: RecordMapping, uuid_checks: dict[str, UuidOrderCheck]
) -> pa.Table:
    escapes = block.columns.pop(ESCAPE_MARKER, None)
    remove_escapes(block, escapes[0].cast(pa.large_string()) if escapes else None, mapping.escapes)
    nulls = [pa.nulls(len(block.positions), pa.large_string())]
    if ensemble.feature_count:
        columns = {"features": convert_features(block.columns.get("features", nulls))}
    else:
        columns = {"text": block.columns.get("text", nulls)[0]}
        columns |= convert_extra_columns(block, LabelConverter(mapping), True, {})
    ids = {}
    for field, uuid_check in uuid_checks.items():
        with _translate_uuid_errors(field):
            ids[field] = decode_column(block.columns.get(field, nulls)[0], uuid_check).cast(pa.large_string())
    return pa.table({block.position_unit: block.positions} | ids | validate_inputs(pa.table(columns), ensemble))
