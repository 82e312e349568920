"""The digest of a file or a directory. Specifications and pins store it, so the definition is fixed."""

import hashlib
import os
from collections.abc import Mapping
from pathlib import Path


def list_files(path: Path) -> list[Path]:
    """Return `path`, or the files below it. Hidden entries and bytecode are left out, since tools keep caches there."""
    if not path.is_dir():
        return [path] if path.is_file() else []
    entries = (entry for entry in path.iterdir() if not entry.name.startswith(".") and entry.name != "__pycache__")
    return [file_path for entry in sorted(entries) for file_path in list_files(entry)]


def compute_path_digest(path: Path, contents: Mapping[Path, bytes] | None = None) -> bytes:
    """The digest of a file is that of `sha256sum`. That of a directory covers the relative paths of its files too.

    A file in `contents` is not read again.
    """
    if contents and path in contents:
        return hashlib.sha256(contents[path]).digest()
    if not path.is_dir():
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").digest()
    entries = (
        os.fsencode(item.relative_to(path)) + b"\0" + compute_path_digest(item, contents) for item in list_files(path)
    )
    return hashlib.sha256(b"".join(entries)).digest()
