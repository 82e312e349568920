"""`expunge export`."""

import functools
import io
import tempfile
from pathlib import Path
from typing import Annotated, BinaryIO

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from cyclopts import Parameter

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client, open_ensemble_client
from expunge.cli.output import create_progress, print_result
from expunge.cli.private_file import create_private_file
from expunge.cli.user_results import write_csv
from expunge.client.sync_client import Client
from expunge.data.kernels.parallel import map_in_threads
from expunge.data.records.dates import (
    DATED_EXPORT_METADATA,
    FIRST_CORRECTION_DAY,
    KEEP_UNDATED_METADATA,
    UNDATED,
    match_dates_before,
)
from expunge.data.records.extra_fields import LABELS_FIELD, add_extra_columns, has_extra_values, list_extra_fields
from expunge.data.records.id_columns import match_placeholders
from expunge.data.records.schema import REVISION_FIELD, add_revision_column, get_record_schema
from expunge.data.records.spreadsheet_cells import APOSTROPHE_ESCAPE, ESCAPE_COLUMN
from expunge.errors import InvalidInputError
from expunge.files.readers.columns import STORED_REVISION_COLUMN
from expunge.files.readers.formats import get_compression, get_file_format, has_known_format

DOWNLOAD_THREAD_COUNT = 3
ROW_GROUP_BYTES = 32 * 1024**2
USER_TEXT_SUFFIXES = (".json", ".jsonl", ".csv")
UNSUPPORTED_SUFFIXES = (".xlsx", ".xls", ".html", ".pdf", ".zip")
STORED_REVISION_FIELD = REVISION_FIELD.with_name(STORED_REVISION_COLUMN)


def download_shard(client: Client, directory: Path, shard_index: int) -> BinaryIO:
    """Return an unnamed file in `directory` with the shard's Arrow stream, so that a retry repeats no output row."""
    file = tempfile.TemporaryFile(dir=directory)  # noqa: SIM115 - the caller closes it
    client.export_shard(shard_index, file)
    file.seek(0)
    return file


class ExtraFieldsError(Exception):
    """A shard has records that the schema of the file cannot hold."""


class StoredRevisionsError(Exception):
    """A shard has a correction that an import accepts only with STORED_REVISION_COLUMN, which the file lacks."""


def write_row_groups(file: BinaryIO, writer: pq.ParquetWriter) -> int:
    """Copy the Arrow stream in `file` to `writer`, and return its row count."""
    row_count = buffered_bytes = 0
    batches = []
    for batch in pa.ipc.open_stream(file):
        table = add_revision_column(pa.table(batch))
        if "labels" in writer.schema.names:
            table = add_extra_columns(table)
        elif has_extra_values(table):
            raise ExtraFieldsError
        if STORED_REVISION_COLUMN in writer.schema.names:
            table = table.append_column(STORED_REVISION_FIELD, table["revision"])
        elif _has_refusable_correction(table):
            raise StoredRevisionsError
        batches += table.select(writer.schema.names).to_batches()
        row_count += len(batch)
        buffered_bytes += batch.nbytes
        if buffered_bytes >= ROW_GROUP_BYTES:
            writer.write_table(pa.Table.from_batches(batches).cast(writer.schema))
            batches, buffered_bytes = [], 0
    if batches:
        writer.write_table(pa.Table.from_batches(batches).cast(writer.schema))
    return row_count


def _has_refusable_correction(table: pa.Table) -> bool:
    """Return whether `table` has a correction with a placeholder id, or with a date before FIRST_CORRECTION_DAY."""
    corrections = table.select(["record_id", "created_at"]).filter(np.asarray(table["revision"]) > 0)
    is_early = match_dates_before(corrections["created_at"], FIRST_CORRECTION_DAY)
    return bool((match_placeholders(corrections["record_id"]) | is_early).any())


def write_user_records(table: pa.Table, path: Path, suffix: str) -> None:
    """Write `table` to `path`, in the format that `suffix` names."""
    table = add_revision_column(table)
    if table["label"].null_count and "labels" not in table.column_names:
        table = table.append_column(LABELS_FIELD, pa.nulls(len(table), LABELS_FIELD.type))
    if _has_refusable_correction(table):
        table = table.append_column(STORED_REVISION_FIELD, table["revision"])
    rows = table.to_pylist()
    undated_corrections = [row for row in rows if row["revision"] and row["created_at"] is None]
    if suffix not in USER_TEXT_SUFFIXES:
        metadata = KEEP_UNDATED_METADATA if undated_corrections else DATED_EXPORT_METADATA
        pq.write_table(table.replace_schema_metadata(metadata), path, write_page_checksum=True)
        return
    # A person edits a CSV file, and may turn any record with an id into a correction.
    correctable_rows = [row for row in rows if row["record_id"] and row["created_at"] is None]
    for row in correctable_rows if suffix == ".csv" else undated_corrections:
        row["created_at"] = UNDATED
    for row in rows if suffix != ".csv" and "labels" in table.column_names else ():
        row["labels"] = msgspec.json.decode(row["labels"] or "{}")
    if suffix == ".json":
        path.write_bytes(msgspec.json.format(msgspec.json.encode(rows)) + b"\n")
    elif suffix == ".jsonl":
        path.write_bytes(msgspec.json.Encoder().encode_lines(rows))
    else:
        names = table.column_names
        write_csv(path, [*names, ESCAPE_COLUMN], ([*map(row.get, names), APOSTROPHE_ESCAPE] for row in rows))


def export_shards(client: Client, path: Path, temporary_directory: Path) -> int:
    """Write the records of all shards to `path`, and return their number."""
    ensemble = client.get_specification().ensemble
    fields = [*get_record_schema(ensemble), REVISION_FIELD]
    extra_fields = list_extra_fields(has_text=not ensemble.feature_count)
    fields += extra_fields if ensemble.label_names else []
    while True:
        try:
            return write_shards(client, path, temporary_directory, ensemble.shard_count, fields)
        except ExtraFieldsError:  # The records have the fields of other ensembles, even of deleted ones.
            fields += extra_fields
        except StoredRevisionsError:
            fields.append(STORED_REVISION_FIELD)


def write_shards(
    client: Client, path: Path, temporary_directory: Path, shard_count: int, fields: list[pa.Field]
) -> int:
    download = functools.partial(download_shard, client, temporary_directory)
    shard_files = map_in_threads(download, range(shard_count), DOWNLOAD_THREAD_COUNT)
    schema, record_count = pa.schema(fields, KEEP_UNDATED_METADATA), 0
    # One thread encodes the file, so compression nearly doubles the export time
    # (journal/decisions/backup-and-restore.md).
    writer = pq.ParquetWriter(
        path,
        schema,
        use_dictionary=["label", "labels"],
        compression="none",
        write_statistics=False,
        write_page_checksum=True,
    )
    with writer, create_progress() as progress:
        for shard_file in progress.track(shard_files, shard_count, description="Exporting"):
            with shard_file:
                record_count += write_row_groups(shard_file, writer)
    return record_count


def run_export(
    *,
    output: Path,
    user_id: Annotated[str | None, Parameter(allow_leading_hyphen=True)] = None,
    verbatim_ids: bool = False,
    ensemble: str | None = None,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Write the remaining records as uncompressed Parquet. Later erasures do not reach the file.

    Parameters
    ----------
    output
        The file to create or replace. It appears only when it is complete, with mode 0600.
    user_id
        Write only this user's records, for which export_token is enough. --output may then be .json, .jsonl or .csv.
    verbatim_ids
        Accept a --user-id that looks damaged, such as 7.0.
    ensemble
        Read the shards of this ensemble instead of the promoted one. All have the same records.
    json
        Print the result as JSON.
    """
    suffix = output.suffix.lower()
    is_text_name = get_compression(output) or (has_known_format(output) and get_file_format(output) != "parquet")
    if suffix in UNSUPPORTED_SUFFIXES or (is_text_name and (user_id is None or suffix not in USER_TEXT_SUFFIXES)):
        raise InvalidInputError(
            f"cannot write {suffix}: --output must end in .parquet or, with --user-id, {', '.join(USER_TEXT_SUFFIXES)}"
        )
    client = open_ensemble_client(connection, ensemble) if user_id is None else open_client(connection)
    with client, create_private_file(output) as path:
        if user_id is None:
            record_count = export_shards(client, path, output.parent)
        else:
            stream = io.BytesIO()
            client.export_user(user_id, stream, verbatim_ids=verbatim_ids)
            table = pa.ipc.open_stream(stream.getvalue()).read_all()
            write_user_records(table, path, suffix)
            record_count = len(table)
    print_result({"output": output, "record_count": record_count}, f"Wrote {record_count:,} records to {output}.", json)
