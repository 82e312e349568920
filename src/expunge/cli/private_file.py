"""Output files that hold records."""

import errno
import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from secrets import token_hex

from expunge.errors import InvalidInputError
from expunge.storage.disk.durability import sync_path


@contextmanager
def _remove_on_termination(path: Path) -> Iterator[None]:
    """Remove `path` before SIGTERM or SIGHUP ends the process, which would run no `finally` block."""

    def remove_and_terminate(signal_number: int, frame: object) -> None:
        path.unlink(missing_ok=True)
        signal.signal(signal_number, signal.SIG_DFL)
        signal.raise_signal(signal_number)

    fatal_signals = [number for number in (signal.SIGTERM, signal.SIGHUP) if signal.getsignal(number) == signal.SIG_DFL]
    for signal_number in fatal_signals:
        signal.signal(signal_number, remove_and_terminate)
    try:
        yield
    finally:
        for signal_number in fatal_signals:
            signal.signal(signal_number, signal.SIG_DFL)


def sync_output_directory(directory: Path) -> None:
    """Flush `directory`, unless it is write-only or its file system cannot flush a directory."""
    try:
        sync_path(directory)
    except OSError as error:
        if error.errno not in (errno.EACCES, errno.EINVAL):
            raise


def _open_unnamed_file(directory: Path) -> int | None:
    """Return a file that vanishes with this process, or None where there is no O_TMPFILE, as on macOS and NFS."""
    try:
        return os.open(directory, os.O_TMPFILE | os.O_RDWR, 0o600) if hasattr(os, "O_TMPFILE") else None
    except OSError:
        return None


@contextmanager
def create_private_file(path: Path) -> Iterator[Path]:
    """Yield a temporary file of mode 0600. It durably replaces `path` if the block succeeds, and is removed otherwise.

    No erasure reaches a file that SIGKILL leaves. The file therefore has no name until it is complete or, if the file
    system cannot do that, a visible one. This function sets signal handlers, so it must run on the main thread.
    """
    if path.exists() and not path.is_file():
        raise InvalidInputError(f"{path}: not a regular file")
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    temporary_path = path.with_name(f"{path.name}.{token_hex(4)}.incomplete")
    descriptor = _open_unnamed_file(path.parent)
    try:
        with _remove_on_termination(temporary_path):
            if descriptor is None:
                temporary_path.touch(0o600, exist_ok=False)
                yield temporary_path
            else:
                descriptor_path = Path(f"/proc/self/fd/{descriptor}")
                yield descriptor_path
                # `src_dir_fd` makes Python call linkat, which follows the symbolic link. The absolute path ignores it.
                os.link(descriptor_path, temporary_path, src_dir_fd=descriptor)
            sync_path(temporary_path)
            temporary_path.replace(path)
            sync_output_directory(path.parent)
    finally:
        temporary_path.unlink(missing_ok=True)
        if descriptor is not None:
            os.close(descriptor)
