"""Entry point of `expunge` and of `python -m expunge`."""

import atexit
import contextlib
import gc
import os
import signal
import sys

# With the default of 700, collections take up to a tenth of a command's time, mostly during its imports.
_GC_ALLOCATION_THRESHOLD = 50_000


def main() -> None:
    # The kernel discards a signal to PID 1 unless it has a handler, so this precedes the slow imports.
    if os.getpid() == 1:
        signal.signal(signal.SIGTERM, lambda signal_number, _: os._exit(128 + signal_number))
    gc.set_threshold(_GC_ALLOCATION_THRESHOLD)
    exit_status: int | None = None

    @atexit.register  # The first handler runs last.
    def skip_finalization() -> None:
        """A thread of obstore aborts the process if it takes the GIL during the finalization of the interpreter."""
        if exit_status is not None and "obstore" in sys.modules:
            for stream in filter(None, (sys.stdout, sys.stderr)):
                with contextlib.suppress(OSError, ValueError):
                    stream.flush()
            os._exit(exit_status)

    from expunge.cli.main import main as run_cli

    try:
        exit_status = run_cli() or 0
    except SystemExit as error:  # As from the handler of SIGTERM of a node that waits to start.
        exit_status = error.code if isinstance(error.code, int) else None
        raise
    sys.exit(exit_status)


if __name__ == "__main__":
    main()
