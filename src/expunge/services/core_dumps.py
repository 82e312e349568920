"""A core dump would put records and secrets on a disk where no purge reaches them."""

import contextlib
import resource
from pathlib import Path


def disable_core_dumps() -> None:
    """Disable dumps of this process and of the programs that it starts.

    For a handler behind a pipe, such as systemd-coredump or apport, Linux ignores every size limit except 1 byte. A
    hard limit of 0 cannot be raised to that, and then the filter leaves all memory out of the dump.
    """
    limit = 0 if resource.getrlimit(resource.RLIMIT_CORE)[1] == 0 else 1
    resource.setrlimit(resource.RLIMIT_CORE, (limit, limit))
    with contextlib.suppress(OSError):  # macOS has no filter.
        Path("/proc/self/coredump_filter").write_text("0")
