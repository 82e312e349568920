"""Prepares Numba's cache. Without a usable one, no module with a cached kernel can be imported."""

import contextlib
import os
import stat
import tempfile
from pathlib import Path

import expunge

_CACHE_VARIABLE = "NUMBA_CACHE_DIR"


def select_kernel_cache(data_directory: Path | None = None) -> None:
    """Set NUMBA_CACHE_DIR, for this process and its children, if the installation is read-only.

    Numba's own fallback is the home directory, which a service account or a container often lacks.
    """
    if _CACHE_VARIABLE in os.environ or os.access(Path(expunge.__file__).parent, os.W_OK):
        return
    if data_directory is not None:
        os.environ[_CACHE_VARIABLE] = str(data_directory / "kernel-cache")
        return
    with contextlib.suppress(OSError):  # Most commands need no kernel.
        path = Path(tempfile.gettempdir(), f"expunge-kernel-cache-{os.getuid()}")
        with contextlib.suppress(FileExistsError):
            path.mkdir(mode=0o700)
        # The cache holds code that this process will run, so no other user may be able to write to it.
        status = path.lstat()
        is_private = stat.S_ISDIR(status.st_mode) and status.st_uid == os.getuid() and not status.st_mode & 0o077
        os.environ[_CACHE_VARIABLE] = str(path) if is_private else tempfile.mkdtemp(prefix=f"{path.name}-")
