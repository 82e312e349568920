"""Entry point of `expunge` and of `python -m expunge`."""

import os
import signal


def main() -> None:
    # The kernel discards a signal to PID 1 unless it has a handler, so this precedes the slow imports.
    if os.getpid() == 1:
        signal.signal(signal.SIGTERM, lambda signal_number, _: os._exit(128 + signal_number))
    from expunge.cli.main import main as run_cli

    run_cli()


if __name__ == "__main__":
    main()
