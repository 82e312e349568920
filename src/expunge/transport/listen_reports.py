"""A supervised process tells its supervisor each port that it listens on, as one line.

A connection to the port would not do, because another program may have taken it.
"""

import os
from contextlib import suppress

_descriptor: int | None = None


def enable_listen_reports(descriptor: int) -> None:
    global _descriptor
    _descriptor = descriptor


def report_listening(port: int) -> None:
    if _descriptor is not None:
        with suppress(OSError):  # The supervisor has ended, and this process is about to.
            os.write(_descriptor, b"%d\n" % port)
