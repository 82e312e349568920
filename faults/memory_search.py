"""Reads the buffers in which a store and a trainer keep checkpoints and models. It needs Linux's /proc."""

import mmap
import os
import re
from pathlib import Path

import numpy as np

from expunge.services.store.buffer_pool import BLOCK_BYTES

# A private, anonymous, writable mapping with the flag of MADV_DONTDUMP.
_POOL_EXPRESSION = re.compile(r"^(\w+)-(\w+) rw-p \w+ 00:00 0 *\n(?:[A-Z]\w+:.*\n)*?VmFlags:.* dd ", re.MULTILINE)
_SHARED_BUFFER_PREFIX = "/memfd:expunge-buffer-"
# The bits of an entry of /proc/PID/pagemap for a page that is present or swapped.
_USED_PAGE_SHIFT = np.uint64(62)
_SCAN_BYTES = 64 * 1024**2


def read_buffer_pool(pid: int) -> bytes:
    """Return the pool up to its last used page, free blocks included. A process that is not a store has none."""
    directory = Path("/proc", str(pid))
    if (match := _POOL_EXPRESSION.search((directory / "smaps").read_text())) is None:
        return b""
    start, end = int(match[1], 16), int(match[2], 16)
    used_size = 0
    with open(directory / "pagemap", "rb", buffering=0) as pagemap:
        # The pool may have many GiB, and uses its blocks from the start.
        for address in range(start, end, _SCAN_BYTES):
            page_count = min(_SCAN_BYTES, end - address) // mmap.PAGESIZE
            entries = np.frombuffer(os.pread(pagemap.fileno(), 8 * page_count, 8 * address // mmap.PAGESIZE), np.uint64)
            if not len(used_pages := np.flatnonzero(entries >> _USED_PAGE_SHIFT)):
                break
            used_size = address - start + (int(used_pages[-1]) + 1) * mmap.PAGESIZE
    with open(directory / "mem", "rb", buffering=0) as memory:
        return os.pread(memory.fileno(), used_size, start)


def read_stable_blocks(pid: int) -> list[bytes]:
    """Return the pool's blocks that two reads found equal, since one read may mix two objects. `pid` may have ended."""
    try:
        first, second = read_buffer_pool(pid), read_buffer_pool(pid)
    except OSError:
        return []
    blocks = (slice(offset, offset + BLOCK_BYTES) for offset in range(0, len(first), BLOCK_BYTES))
    return [first[block] for block in blocks if first[block] == second[block]]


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
