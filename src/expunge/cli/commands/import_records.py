"""`expunge import`. It reads every file twice: nothing is sent until the first pass has validated all rows."""

import stat
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from rich.progress import Progress

from expunge.cli.bulk_ingest import send_tables
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.file_options import FileOptions
from expunge.cli.import_source import ImportSource
from expunge.cli.output import create_progress, print_result
from expunge.cli.private_file import create_private_file
from expunge.cli.rejects_file import RejectsWriter
from expunge.client.sync_client import Client
from expunge.config import EnsembleConfig
from expunge.data.records.arrow_records import VECTOR_LENGTHS_METADATA, VERBATIM_METADATA
from expunge.data.records.dates import KEEP_UNDATED_METADATA
from expunge.data.records.extra_fields import reads_single_label
from expunge.data.records.named_labels import get_label_matrix
from expunge.data.records.schema import concatenate_records
from expunge.errors import ExpungeError, ForbiddenError, InvalidInputError, UnavailableError
from expunge.files.readers.datasets import list_record_files, list_skipped_files

MAX_IGNORED_COLUMNS = 100
MAX_PRINTED_FILES = 10
# A larger import is not read again to see whether it holds only one user.
MAX_USER_FILE_RECORDS = 10_000


class ImportResult(Struct):
    # Valid rows, duplicates included, and those of them with label 1, with empty text and without a date.
    record_count: int = 0
    positive_count: int = 0
    empty_text_count: int = 0
    undated: int = 0
    rejected: int = 0
    # The gateways' counts. They stay 0 in a dry run.
    accepted: int = 0
    suppressed: int = 0
    expired: int = 0
    batch_number: int = 0
    is_dry_run: bool = False
    is_trained: bool = False
    # The columns that hold no record field, up to MAX_IGNORED_COLUMNS.
    ignored_columns: tuple[str, ...] = ()
    # The hidden and marker files among the arguments, and under them.
    skipped_files: tuple[str, ...] = ()
    # Only for the file of one user: its record ids that now have several records of one revision.
    conflict_count: int = 0
    # By each of the cluster's `label_names`: the rows whose `labels` have 0 for it, and those that have 1.
    label_counts: dict[str, tuple[int, int]] = {}
    # The rows with the field `label`.
    single_label_count: int = 0
    # The lines with content above the headers of delimited files.
    title_line_count: int = 0


def run_import_records(
    files: list[Path],
    /,
    *,
    wait: bool = False,
    dry_run: bool = False,
    rejects_file: Path | None = None,
    file_options: FileOptions | None = None,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Load records from Parquet, CSV, TSV or JSON Lines files. If any row is invalid, nothing is loaded.

    Parameters
    ----------
    files
        Files or directories with the columns user_id, text and label, and optionally record_id, created_at and
        revision. With label_names, they may also have labels or a column for each name, weight and features.
    wait
        Return only when these records are in the vote.
    dry_run
        Validate and count the records, and send nothing.
    rejects_file
        Write invalid rows to this CSV file, and load the valid ones. Erasures do not reach this file.
    json
        Print the result as JSON.
    """
    mapping = file_options or FileOptions()
    paths = {path: argument for argument in files for path in list_record_files(argument)}
    file_states = {path: get_file_state(path) for path in paths}
    if rejects_file and rejects_file.exists() and any(map(rejects_file.samefile, file_states)):
        raise InvalidInputError(f"--rejects-file {rejects_file} is also an input file")
    skipped_files = tuple(str(path) for argument in files for path in list_skipped_files(argument))
    with open_client(connection) as client, create_progress() as progress:
        source = ImportSource(client, paths, mapping)
        if wait:
            check_status_scope(client)
        result = ImportResult(is_dry_run=dry_run, skipped_files=skipped_files)
        with ExitStack() as stack:
            rejects = None
            if rejects_file:
                path = stack.enter_context(create_private_file(rejects_file))
                rejects = RejectsWriter(stack.enter_context(path.open("w", encoding="utf-8-sig", newline="")))
            validate_files(source, rejects, result, progress)
        if not result.record_count:
            advice = f"; all {result.rejected:,} rows are in {rejects_file}" if result.rejected else ""
            raise InvalidInputError(f"the files hold no valid record{advice}")
        if not dry_run:
            check_files_unchanged(file_states)
            send_records(client, source, file_states, result, progress)
            if result.record_count <= MAX_USER_FILE_RECORDS:
                result.conflict_count = count_conflicts(client, source.read_records())
        if wait and not dry_run:
            task = progress.add_task("Training", total=None)
            client.wait_until_trained(result.batch_number)
            progress.update(task, total=1, completed=1)
            result.is_trained = True
    print_result(result, describe_result(result, rejects_file, source.ensemble, source.rules.has_retention), json)


def check_status_scope(client: Client) -> None:
    """Raise ForbiddenError before anything is sent, if the token cannot observe the training."""
    try:
        client.get_status()
    except ForbiddenError:
        raise ForbiddenError(
            "--wait reads the cluster's status, which ingest_token may not. Nothing was imported. Omit --wait, or use"
            " the admin token"
        ) from None
    except UnavailableError:
        pass  # A gateway checks the token before it waits for a leader, and the import has retries of its own.


def get_file_state(path: Path) -> tuple[int, int]:
    """Return the size and modification time of `path`."""
    status = path.stat()
    if not stat.S_ISREG(status.st_mode):
        raise InvalidInputError(f"{path}: not a regular file or a directory; save a pipe's output to a file first")
    return status.st_size, status.st_mtime_ns


def check_files_unchanged(file_states: dict[Path, tuple[int, int]]) -> None:
    for path, state in file_states.items():
        if get_file_state(path) != state:
            raise InvalidInputError(f"{path}: the file changed during the import")


def validate_files(
    source: ImportSource, rejects: RejectsWriter | None, result: ImportResult, progress: Progress
) -> None:
    """Count the rows of `source` into `result`. Without `rejects`, the first invalid row is an error."""
    task = progress.add_task("Validating", total=None)
    for path in source.paths:
        title_line_count = 0
        for block in source.read_blocks(path):
            title_line_count = max(title_line_count, block.title_line_count)
            if rejects:
                rejects.write_rows(path, block.rejected_rows)
            elif block.rejected_rows:
                raise InvalidInputError(
                    f"{path}: {block.describe_rejection(block.rejected_rows[0])}. Nothing was imported. "
                    "To list all invalid rows and import the others, give --rejects-file FILE."
                )
            result.record_count += len(block.records)
            result.positive_count += pc.sum(block.records["label"], min_count=0).as_py()
            result.single_label_count += len(block.records) - block.records["label"].null_count
            count_named_labels(block.records, source.ensemble.label_names, result.label_counts)
            if not source.ensemble.feature_count:
                result.empty_text_count += pc.sum(pc.equal(block.records["text"], ""), min_count=0).as_py()
            ignored_columns = dict.fromkeys([*result.ignored_columns, *block.ignored_columns])
            result.ignored_columns = tuple(ignored_columns)[:MAX_IGNORED_COLUMNS]
            result.undated += block.records["created_at"].null_count
            result.rejected += len(block.rejected_rows)
            progress.update(task, description=f"Validated {result.record_count:,} records")
        result.title_line_count += title_line_count
    source.input_checks.check_files()
    progress.update(task, total=1, completed=1)


def count_named_labels(records: pa.Table, names: tuple[str, ...], counts: dict[str, tuple[int, int]]) -> None:
    for name, labels in zip(names, get_label_matrix(records, EnsembleConfig(label_names=names)).T, strict=True):
        negative_count, positive_count = counts.get(name, (0, 0))
        counts[name] = negative_count + int((labels == 0).sum()), positive_count + int((labels == 1).sum())


def send_records(
    client: Client,
    source: ImportSource,
    file_states: dict[Path, tuple[int, int]],
    result: ImportResult,
    progress: Progress,
) -> None:
    def read_valid_records() -> Iterator[pa.Table]:
        # The ids and dates are checked. A gateway sees other groups of rows, and no spelling of a date.
        for records in source.read_records():
            yield records.replace_schema_metadata(VERBATIM_METADATA | KEEP_UNDATED_METADATA | VECTOR_LENGTHS_METADATA)
        check_files_unchanged(file_states)

    task = progress.add_task("Sending", total=result.record_count)
    try:
        for reply in send_tables(client, read_valid_records(), ensemble=source.ensemble):
            result.accepted += reply.accepted
            result.suppressed += reply.suppressed
            result.expired += reply.expired
            result.batch_number = max(result.batch_number, reply.batch_number)
            progress.advance(task, reply.accepted + reply.suppressed + reply.expired)
        if (sent_count := result.accepted + result.suppressed + result.expired) != result.record_count:
            raise ExpungeError(f"the gateways have counted {sent_count:,} records")
    except ExpungeError as error:
        raise type(error)(
            f"{error}. At least {result.accepted:,} of {result.record_count:,} records are stored. "
            "Repeating the import is safe, because identical records count once."
        ) from error


def count_conflicts(client: Client, tables: Iterator[pa.Table]) -> int:
    """Count the records that were edited without a higher revision, if `tables` hold one user, as an export does."""
    records = concatenate_records(tables)
    user_ids, record_ids = records["user_id"].unique(), records["record_id"].drop_null().unique()
    if len(user_ids) > 1 or not len(record_ids):
        return 0
    try:
        conflict_ids = client.search_conflicts(user_ids[0].as_py(), verbatim_ids=True)
    except ExpungeError:
        return 0  # The import has succeeded. ingest_token may not search, and no token can while a restore copies.
    return len(set(conflict_ids).intersection(record_ids.to_pylist()))


def describe_result(
    result: ImportResult, rejects_file: Path | None, fields: EnsembleConfig, has_retention: bool
) -> str:
    if result.is_dry_run:
        lines = [f"{result.record_count:,} records are valid. Nothing was sent."]
    else:
        state = "They are in the vote." if result.is_trained else "They are durable, and training follows."
        lines = [f"Imported {result.accepted:,} records. {state}"]
    if result.single_label_count:
        negative_count = result.single_label_count - result.positive_count
        note = "" if reads_single_label(fields) else " No ensemble learns this field `label`; see default_label_name."
        lines.append(f"Labels: {result.positive_count:,} positive, {negative_count:,} negative.{note}")
    for name, (negative_count, positive_count) in result.label_counts.items():
        unknown_count = result.record_count - positive_count - negative_count
        lines.append(
            f"Label {name}: {positive_count:,} positive, {negative_count:,} negative, {unknown_count:,} unknown."
        )
    if result.ignored_columns:
        lines.append(
            f"Ignored columns: {', '.join(map(repr, result.ignored_columns))}. "
            "If one holds the ids or dates of records, give --record-id-column or --created-at-column."
        )
    if result.skipped_files:
        lines.append(
            f"Skipped {len(result.skipped_files):,} hidden or marker files: "
            f"{', '.join(map(repr, result.skipped_files[:MAX_PRINTED_FILES]))}. "
            "--json lists all of them. If one holds records, rename it."
        )
    if result.title_line_count:
        lines.append(f"Skipped {result.title_line_count:,} lines above a header as titles.")
    if result.conflict_count:
        lines.append(
            f"Note: {result.conflict_count:,} record ids now have several records of the same revision, which all "
            "remain. To replace a record, raise its revision and import the file again."
        )
    if result.suppressed:
        lines.append(f"Suppressed {result.suppressed:,} records that an earlier erasure covers.")
    if result.expired:
        lines.append(f"Left out {result.expired:,} records that are older than the retention cutoff.")
    if result.rejected:
        lines.append(f"Left out {result.rejected:,} invalid rows, listed in {rejects_file}.")
    if result.empty_text_count:
        lines.append(
            f"Note: {result.empty_text_count:,} records have an empty text, as a spreadsheet's total row would."
        )
    if result.undated:
        lines.append(
            f"Note: {result.undated:,} records have no created_at. They join the earliest slices, so adding or erasing "
            "one retrains most of its shard. --created-at-column names a column of dates."
        )
    if result.undated and has_retention:
        lines.append("Warning: the cluster has a retention limit, but records without created_at never expire.")
    return "\n".join(lines)
