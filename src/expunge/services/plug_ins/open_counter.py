"""Detects the opens of files with inotify, which also reports those of native libraries and of other processes."""

import contextlib
import ctypes
import errno
import os
import sys
import threading
import weakref
from pathlib import Path

_IN_OPEN = 0x20


class OpenCounter:
    """Several threads may use it at once. It detects nothing before `watch_files`, or outside Linux."""

    def __init__(self) -> None:
        self._descriptor = -1
        self._is_complete = True
        self._count = 0
        self._lock = threading.Lock()

    def watch_files(self, paths: list[Path]) -> None:
        """A watch follows an inode, so call this again after one of `paths` is replaced."""
        if sys.platform != "linux":
            return
        libc = ctypes.CDLL(None, use_errno=True)
        with self._lock:
            if self._descriptor < 0:
                self._descriptor = libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
                if self._descriptor >= 0:
                    weakref.finalize(self, os.close, self._descriptor)
            self._is_complete = self._descriptor >= 0 and all(
                libc.inotify_add_watch(self._descriptor, os.fsencode(path), _IN_OPEN) >= 0
                or ctypes.get_errno() == errno.ENOENT
                for path in paths
            )

    def read_count(self) -> int:
        """Two results differ if a file was opened between them, or if the kernel has refused a watch."""
        with self._lock:
            self._count += not self._is_complete
            with contextlib.suppress(BlockingIOError):
                while self._descriptor >= 0 and os.read(self._descriptor, 4096):
                    self._count += 1
            return self._count
