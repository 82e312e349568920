"""The directories that Spark and Hive write: part files, marker files, and columns in the names of directories."""

from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote

from expunge.errors import InvalidInputError
from expunge.files.readers.formats import get_file_format, has_known_format

_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_MARKER_PREFIXES = ("_", ".")
# The logs of Delta, Hudi, Iceberg and Paimon, relative to the root of a table.
_TABLE_LOG_PATTERNS = ("_delta_log", ".hoodie", "metadata/[v0-9]*[0-9a-fz].metadata.json*", "manifest/manifest-list-*")
# A copy of a Delta table may lack the log and still have these.
_DELTA_FILE_PATTERNS = ("deletion_vector_*.bin", "_change_data/**/cdc-*.parquet")
# The deleted rows may be those of erased users.
TABLE_REASON = (
    "part of a Delta, Hudi, Iceberg or similar table, whose files also hold deleted rows; export the table as plain"
    " Parquet to another directory first"
)
_UNFINISHED_REASON = "_temporary holds the output of a job that has not finished"


def list_record_files(path: Path) -> list[Path]:
    """Return the record files under the directory `path`, or else `path` unless it is a marker such as _SUCCESS."""
    if path.is_dir():
        _check_not_in_table({path.resolve()}, path)
        if any((path if path.name == "_temporary" else path / "_temporary").rglob("part-*")):
            raise InvalidInputError(f"{path}: {_UNFINISHED_REASON}")
        files, _ = _split_directory(path)
        if name := next(filter(None, (_find_marker_directory(file, path) for file in files)), None):
            raise InvalidInputError(
                f"{path}: the directory {name} has record files, but Spark and Hive ignore a name with a leading _."
                " Move it away or, to read it, rename it"
            )
        if link := next((file for file in files if not file.exists()), None):
            raise InvalidInputError(f"{link}: the target of the symbolic link does not exist")
    else:
        # Spark writes an empty part file for a task without rows.
        is_empty_part = path.name.startswith("part-") and path.stat().st_size == 0
        files = [] if (_is_marker(path) and path.exists()) or is_empty_part else [path]
    # A text file in a table's directory is not part of the table.
    table_files = (file for file in files if not has_known_format(file) or get_file_format(file) == "parquet")
    _check_not_in_table({file.resolve().parent for file in table_files}, path)
    if any("_temporary" in file.absolute().parts for file in files):
        raise InvalidInputError(f"{path}: {_UNFINISHED_REASON}")
    return files


def list_skipped_files(path: Path) -> list[Path]:
    """Return the files that `list_record_files` omits, except empty files, checksums and _SUCCESS."""
    if path.is_dir():
        _, files = _split_directory(path)
    else:
        files = [path] if _is_marker(path) and path.stat().st_size else []
    return [file for file in files if file.name != "_SUCCESS" and file.suffix != ".crc"]


def _list_directory(directory: Path) -> Iterator[Path]:
    """Yield in order the dangling symbolic links under `directory`, and all files that are not empty."""
    for path in sorted(directory.iterdir()):
        if path.is_dir():
            yield from _list_directory(path)
        elif not path.exists() or path.stat().st_size:
            yield path


def _is_marker(file: Path) -> bool:
    return file.name.startswith(_MARKER_PREFIXES) and not has_known_format(file)


def _find_marker_directory(file: Path, directory: Path) -> str | None:
    """Return the first name between `directory` and `file` that starts with an underscore and is no partition."""
    return next((name for name in file.relative_to(directory).parts[:-1] if name[0] == "_" and "=" not in name), None)


def _split_directory(directory: Path) -> tuple[list[Path], list[Path]]:
    """Return the record files and the skipped files under `directory`.

    A leading dot hides editors' copies and unfinished output. An underscore may also start a user's name, but not in
    the output of a job, and only in a file that has the format of the others.
    """
    files = list(_list_directory(directory))
    # A shell expands `job/*` to the job's marker directories too.
    if directory.name.startswith("_") and "=" not in directory.name and any(directory.parent.glob("part-*")):
        return [], files
    skipped_files = {file for file in files if any(name[0] == "." for name in file.relative_to(directory).parts)}
    marked_files = {
        file
        for file in files
        if file.name[0] == "_" or directory.name == "_spark_metadata" or _find_marker_directory(file, directory)
    }
    plain_files = set(files) - skipped_files - marked_files
    formats = {get_file_format(file) for file in plain_files if has_known_format(file)}
    is_job_output = any(file.name.startswith(("part-", "part.", "000000_")) for file in plain_files)
    skipped_files.update(
        file
        for file in marked_files
        if is_job_output or not has_known_format(file) or (formats and get_file_format(file) not in formats)
    )
    return [file for file in files if file not in skipped_files], [file for file in files if file in skipped_files]


def _check_not_in_table(directories: set[Path], argument: Path) -> None:
    """Refuse `directories` at or below the root of a table. Only the table's log says which of its rows exist."""
    for root in sorted(directories.union(*(directory.parents for directory in directories))):
        if any(any(root.glob(pattern)) for pattern in (*_TABLE_LOG_PATTERNS, *_DELTA_FILE_PATTERNS)):
            raise InvalidInputError(f"{argument}: {root} is {TABLE_REASON}")


def read_partition_values(path: Path, root: Path) -> dict[str, str | None]:
    """Return the columns that the `name=value` directories above the file `path` stand for.

    Any other directory ends the search, unless it is below `root`, the argument under which `path` was found.
    The values stay strings. `pyarrow.dataset` would infer their types, and read `user_id=007` as 7.
    """
    values: dict[str, str | None] = {}
    for directory in path.absolute().parents:
        name, separator, value = directory.name.partition("=")
        if separator:
            values.setdefault(unquote(name), None if value == _NULL_PARTITION else unquote(value))
        elif root.absolute() not in directory.parents:
            break
    return values
