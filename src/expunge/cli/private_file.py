"""Output files that hold records."""

import os
import signal
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from expunge.errors import InvalidInputError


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


@contextmanager
def create_private_file(path: Path) -> Iterator[Path]:
    """Yield a temporary file of mode 0600. It replaces `path` if the block succeeds, and is removed otherwise.

    It sets signal handlers, so it must run on the main thread.
    """
    if path.exists() and not path.is_file():
        raise InvalidInputError(f"{path}: not a regular file")
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor, name = tempfile.mkstemp(prefix=f".{path.name}.", dir=path.parent)
    os.close(descriptor)
    temporary_path = Path(name)
    try:
        with _remove_on_termination(temporary_path):
            yield temporary_path
            temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
