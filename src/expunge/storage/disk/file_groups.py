"""Writes or deletes several files of one directory, with one fsync of that directory."""

import contextlib
import importlib
import os
import sys
import threading
from collections.abc import Callable, Mapping

from expunge.storage.disk.durability import (
    MAX_STEP_BYTES,
    SYNC_COST_BYTES,
    UNPACED,
    Pacing,
    get_deletion_cost,
    overwrite_extents,
    replace_files,
    sync_path,
)


class FileGroups:
    """Any thread may call the methods, which block."""

    def __init__(self) -> None:
        self._apply_changes: Callable[[str, Mapping[str, bytes | memoryview | None]], None] | None = None
        self.overwrite_extents = overwrite_extents
        self._loader: threading.Thread | None = None

    def start_loading_native_calls(self) -> threading.Thread:
        """Switch to `native_files.py` once it is loaded. That takes a second, and over 100 MB for Numba."""

        def load_module() -> None:
            if sys.platform == "linux":
                module = importlib.import_module("expunge.storage.disk.native_files")
                self._apply_changes, self.overwrite_extents = module.apply_changes, module.overwrite_extents

        if self._loader is None:
            self._loader = threading.Thread(target=load_module, daemon=True)
            self._loader.start()
        return self._loader

    def write_files(self, directory: str, files: Mapping[str, bytes | memoryview], pacing: Pacing = UNPACED) -> None:
        """Write `files`, which are in `directory`, atomically, durably and in order."""
        size = sum(map(len, files.values()))
        if self._apply_changes and size <= pacing.step_bytes:
            with pacing.pace_step(size + SYNC_COST_BYTES * len(files)):
                self._apply_changes(directory, files)
        else:
            replace_files(files, should_sync=True, pacing=pacing)

    def delete_files(self, directory: str, sizes: Mapping[str, int], pacing: Pacing = UNPACED) -> None:
        """Durably delete those files of `directory` that exist. `sizes` has the approximate size of each path."""
        freed_bytes = sum(sizes.values())
        with contextlib.suppress(FileNotFoundError):
            if self._apply_changes and freed_bytes <= MAX_STEP_BYTES:
                with pacing.pace_step(get_deletion_cost(freed_bytes) + SYNC_COST_BYTES):
                    self._apply_changes(directory, dict.fromkeys(sizes))
                return
            for path, size in sizes.items():
                with contextlib.suppress(FileNotFoundError), pacing.pace_step(get_deletion_cost(size)):
                    os.unlink(path)
            with pacing.pace_step(SYNC_COST_BYTES):
                sync_path(directory)
