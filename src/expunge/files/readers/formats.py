"""The format and the compression of a file, from its extension."""

from pathlib import Path

from expunge.errors import InvalidInputError
from expunge.files.record_mapping import FileFormat

_PARQUET_MAGIC = b"PAR1"
_COMPRESSIONS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
_FORMATS: dict[str, FileFormat] = {
    ".parquet": "parquet",
    ".pq": "parquet",
    ".csv": "csv",
    ".txt": "csv",
    ".tsv": "tsv",
    ".tab": "tsv",
    ".jsonl": "jsonl",
    ".ndjson": "jsonl",
    ".json": "jsonl",
}


def get_compression(path: Path) -> str | None:
    return _COMPRESSIONS.get(path.suffix.lower())


def get_format_suffix(path: Path) -> str:
    """Return the lowercase extension, ignoring that of a compression: ".csv" for "a.CSV.gz"."""
    return Path(path.stem if get_compression(path) else path).suffix.lower()


def has_known_format(path: Path) -> bool:
    return get_format_suffix(path) in _FORMATS


def get_file_format(path: Path) -> FileFormat:
    suffix = get_format_suffix(path)
    if suffix not in _FORMATS:
        raise InvalidInputError(
            "the extension is not .parquet, .csv, .tsv or .jsonl; rename the file, or give --format"
        )
    return _FORMATS[suffix]


def detect_file_format(path: Path) -> FileFormat:
    """Like `get_file_format`, and also recognize an existing Parquet file by its magic bytes. Hive writes no suffix."""
    if not has_known_format(path) and path.is_file():
        with path.open("rb") as file:
            if file.read(len(_PARQUET_MAGIC)) == _PARQUET_MAGIC:
                return "parquet"
    return get_file_format(path)
