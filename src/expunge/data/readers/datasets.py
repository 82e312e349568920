"""The directories that Spark and Hive write: part files, marker files, and columns in the names of directories."""

from pathlib import Path
from urllib.parse import unquote

from expunge.data.readers.formats import has_known_format
from expunge.errors import InvalidInputError

_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_MARKER_PREFIXES = ("_", ".")


def list_record_files(path: Path) -> list[Path]:
    """Return the record files under the directory `path`, or else `path` unless it is a marker such as _SUCCESS."""
    if not path.is_dir():
        is_marker = path.name.startswith(_MARKER_PREFIXES) and not has_known_format(path)
        # Spark writes an empty part file for a task without rows.
        is_empty_part = path.name.startswith("part-") and path.stat().st_size == 0
        return [] if (is_marker and path.exists()) or is_empty_part else [path]
    import pyarrow.dataset  # It takes about 0.1 s to import.

    files = sorted(map(Path, pyarrow.dataset.dataset(path, schema=pyarrow.schema([])).files))
    is_table = any((path / name).exists() for name in ("_delta_log", ".hoodie")) or path.name == "_delta_log"
    if is_table or any(file.name.endswith(".metadata.json") for file in files):
        # Such a table keeps the files of deleted rows, which may be those of erased users.
        raise InvalidInputError(
            f"{path}: a Delta, Hudi or Iceberg table also holds deleted rows; export it as plain Parquet first"
        )
    if path.name == "_temporary" or any((path / "_temporary").rglob("part-*")):
        raise InvalidInputError(f"{path}: _temporary holds the output of a job that has not finished")
    return [] if path.name == "_spark_metadata" else [file for file in files if file.stat().st_size]


def read_partition_values(path: Path) -> dict[str, str | None]:
    """Return the columns that the `name=value` directories directly above the file `path` stand for.

    The values stay strings. `pyarrow.dataset` would infer their types, and read `user_id=007` as 7.
    """
    values: dict[str, str | None] = {}
    for directory in path.absolute().parents:
        name, separator, value = directory.name.partition("=")
        if not separator:
            break
        values.setdefault(unquote(name), None if value == _NULL_PARTITION else unquote(value))
    return values
