"""The directories that Spark and Hive write: part files, marker files, and columns in the names of directories."""

from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote

from expunge.data.readers.formats import get_file_format, has_known_format
from expunge.errors import InvalidInputError

_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_MARKER_PREFIXES = ("_", ".")
# The logs of Delta, Hudi, Iceberg and Paimon, relative to the root of a table.
_TABLE_LOG_PATTERNS = ("_delta_log", ".hoodie", "metadata/[v0-9]*[0-9a-fz].metadata.json*", "manifest/manifest-list-*")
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
        if any((path / "_temporary").rglob("part-*")):
            raise InvalidInputError(f"{path}: {_UNFINISHED_REASON}")
        files = [file for file in _list_directory(path) if not _is_skipped(file, path)]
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
        files = [file for file in _list_directory(path) if _is_skipped(file, path)]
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


def _is_skipped(file: Path, directory: Path) -> bool:
    """A leading dot hides editors' copies and unfinished output. An underscore may also start a user's name."""
    prefixes = {part[0] for part in file.absolute().parts[len(directory.absolute().parts) :]}
    return "." in prefixes or (("_" in prefixes or directory.name == "_spark_metadata") and not has_known_format(file))


def _check_not_in_table(directories: set[Path], argument: Path) -> None:
    """Refuse `directories` at or below the root of a table. Only the table's log says which of its rows exist."""
    for root in sorted(directories.union(*(directory.parents for directory in directories))):
        if any(any(root.glob(pattern)) for pattern in _TABLE_LOG_PATTERNS):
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
