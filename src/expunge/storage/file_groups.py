"""Writes or deletes several files of one directory, with one fsync of that directory."""

import contextlib
import importlib
import os
import sys
import threading
from collections.abc import Callable, Mapping, Sequence

from expunge.storage.durability import DISK_STEP_BYTES, replace_files, sync_path


class FileGroups:
    """Any thread may call the methods, which block."""

    def __init__(self) -> None:
        self._apply_changes: Callable[[str, Mapping[str, bytes | memoryview | None]], None] | None = None
        self._loader: threading.Thread | None = None

    def start_loading_native_calls(self) -> threading.Thread:
        """Switch to `native_files.py` once it is loaded. That takes a second, and over 100 MB for Numba."""

        def load_module() -> None:
            if sys.platform == "linux":
                self._apply_changes = importlib.import_module("expunge.storage.native_files").apply_changes

        if self._loader is None:
            self._loader = threading.Thread(target=load_module, daemon=True)
            self._loader.start()
        return self._loader

    def write_files(self, directory: str, files: Mapping[str, bytes | memoryview]) -> None:
        """Write `files`, which are in `directory`, atomically, durably and in order."""
        if self._apply_changes and max(map(len, files.values())) <= DISK_STEP_BYTES:
            self._apply_changes(directory, files)
        else:
            replace_files(files, should_sync=True)

    def delete_files(self, directory: str, paths: Sequence[str]) -> None:
        """Durably delete those of `paths` in `directory` that exist."""
        with contextlib.suppress(FileNotFoundError):
            if self._apply_changes:
                self._apply_changes(directory, dict.fromkeys(paths))
                return
            for path in paths:
                with contextlib.suppress(FileNotFoundError):
                    os.unlink(path)
            sync_path(directory)
