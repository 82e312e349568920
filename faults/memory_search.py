"""Reads the buffers in which a store and a trainer keep checkpoints and models. It needs Linux's /proc."""

import mmap
import os
import re
from pathlib import Path

import numpy as np

# A private, anonymous, writable mapping with the flag of MADV_DONTDUMP.
_POOL_EXPRESSION = re.compile(r"^(\w+)-(\w+) rw-p \w+ 00:00 0 *\n(?:[A-Z]\w+:.*\n)*?VmFlags:.* dd ", re.MULTILINE)
_SHARED_BUFFER_PREFIX = "/memfd:expunge-buffer-"
# The bits of an entry of /proc/PID/pagemap for a page that is present or swapped.
_USED_PAGE_SHIFT = np.uint64(62)


def read_buffer_pool(pid: int) -> bytes:
    """Return the pool up to its last used page, free blocks included. A process that is not a store has none."""
    directory = Path("/proc", str(pid))
    if (match := _POOL_EXPRESSION.search((directory / "smaps").read_text())) is None:
        return b""
    start, end = int(match[1], 16), int(match[2], 16)
    with (
        open(directory / "pagemap", "rb", buffering=0) as pagemap,
        open(directory / "mem", "rb", buffering=0) as memory,
    ):
        entries = os.pread(pagemap.fileno(), (end - start) // mmap.PAGESIZE * 8, start // mmap.PAGESIZE * 8)
        used_pages = np.flatnonzero(np.frombuffer(entries, np.uint64) >> _USED_PAGE_SHIFT)
        return os.pread(memory.fileno(), (used_pages.max(initial=0) + 1) * mmap.PAGESIZE, start)


def read_shared_buffers(pid: int) -> list[bytes]:
    """Return the contents of every shared buffer that a trainer has open, whether in use, free or garbage."""
    contents = {}
    for path in Path("/proc", str(pid), "fd").iterdir():
        try:
            name = os.readlink(path)
            if name.startswith(_SHARED_BUFFER_PREFIX) and name not in contents:
                contents[name] = path.read_bytes()
        except FileNotFoundError:
            continue  # The descriptor was closed meanwhile.
    return list(contents.values())
