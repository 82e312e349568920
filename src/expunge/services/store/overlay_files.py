"""Writes a rewritten segment as an overlay of its predecessor's file, and trims that base once it is not shared.

P8: a base holds only bytes of its own object or, until it is trimmed, of the predecessor that its name states. The
deletion of that predecessor ends only when the base is durably trimmed. The names alone tell what a crash left undone.
See `storage/objects/overlays.py` for the files, and journal/decisions/purge-cost.md.

The caller excludes the other calls for a directory, and the deletion of its files.
"""

import contextlib
import ctypes
import os
import sys
from bisect import bisect_left, bisect_right
from collections.abc import Iterator

from expunge.storage.disk.durability import (
    SYNC_COST_BYTES,
    Pacing,
    get_deletion_cost,
    replace_files,
    sync_path,
)
from expunge.storage.objects.overlays import (
    BASE_SEPARATOR,
    MAX_RUN_COUNT,
    Run,
    encode_overlay,
    get_base_path,
    open_descriptor,
    read_layout,
)
from expunge.storage.objects.protocol import ObjectPatch

# A hole of whole pages writes no data.
_PAGE_BYTES = 4096
# Each purge writes the earlier literals again. Beyond this share, a whole file makes the later purges cheaper.
MAX_LITERAL_SHARE = 1 / 3
# FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
_PUNCH_HOLE_MODE = 3
_libc = ctypes.CDLL(None)


def _select_runs(copies: list[Run], base_runs: list[Run]) -> list[Run]:
    """Return the whole pages of a base within `copies` of the predecessor, which has `base_runs` in that base."""
    runs, position, base_ends = list[Run](), 0, [run.offset + run.size for run in base_runs]
    for offset, source, size in copies:
        for base_run in base_runs[bisect_right(base_ends, source) : bisect_left(base_ends, source + size) + 1]:
            shift = base_run.file_offset - base_run.offset
            start = max(source, base_run.offset) + shift
            end = min(source + size, base_run.offset + base_run.size) + shift
            start, end = max(position, start + -start % _PAGE_BYTES), end - end % _PAGE_BYTES
            if start < end:
                runs.append(Run(offset + start - shift - source, start, end - start))
                position = end
    return runs[:MAX_RUN_COUNT]


def link_base(path: str, data: bytes | memoryview, patch: ObjectPatch) -> bytes | None:
    """Link the base for the new object `data`, and return the overlay to write at `path`, or None to write `data`.

    `patch` has produced `data`. The caller must sync the directory before it writes the overlay.
    """
    directory, patch_offset = os.path.dirname(path), 0
    if sys.platform != "linux" or os.path.exists(path):
        return None
    # The predecessor may have been deleted meanwhile, and some file systems have no hard links.
    with contextlib.suppress(OSError):
        for name in map(os.path.basename, patch.base_keys):
            size, overlay = read_layout(f"{directory}/{name}")
            copies = [Run(offset, source - patch_offset, count) for offset, source, count in patch.copies]
            runs = _select_runs(copies, overlay.runs if overlay else [Run(0, 0, size)])
            if sum(run.size for run in runs) > (1 - MAX_LITERAL_SHARE) * len(data):
                # P8: this fails for a base that is not trimmed, which holds bytes of a still older object.
                os.link(
                    get_base_path(f"{directory}/{name}") if overlay else f"{directory}/{name}",
                    get_base_path(path, name),
                )
                return encode_overlay(data, name, runs)
            patch_offset += size
    return None


def trim_bases(directory: str, pacing: Pacing) -> None:
    """Durably delete the bases that have no overlay, and trim those that have no predecessor."""
    names, has_changed, punched_paths = set(os.listdir(directory)), False, dict[str, str]()
    bases = [name.partition(BASE_SEPARATOR)[::2] for name in names if BASE_SEPARATOR in name]
    # The deletions come first, because they can leave another base with a single link.
    for name, predecessor_name in sorted(bases, key=lambda base: base[0] in names):
        path = f"{directory}/{name}"
        if name in names and (not predecessor_name or predecessor_name in names):
            continue
        base_path, has_changed = get_base_path(path, predecessor_name), True
        overlay = read_layout(path)[1] if name in names else None
        if overlay is None or overlay.predecessor_name != predecessor_name:
            with pacing.pace_step(get_deletion_cost(os.stat(base_path).st_size)):
                os.unlink(base_path)
        elif _punch_holes(base_path, overlay.runs, pacing):
            punched_paths[base_path] = get_base_path(path)
        else:
            replace_files({get_base_path(path): _copy_runs(base_path, overlay.runs)}, should_sync=True, pacing=pacing)
            os.unlink(base_path)
    # With a journal, the first of these syncs commits all the holes.
    for base_path in punched_paths:
        with pacing.pace_step(0):
            sync_path(base_path)
    for base_path, trimmed_path in punched_paths.items():
        os.replace(base_path, trimmed_path)
    if has_changed:
        with pacing.pace_step(SYNC_COST_BYTES):
            sync_path(directory)


def _iterate_gaps(runs: list[Run], file_size: int) -> Iterator[tuple[int, int]]:
    """Yield the offset and the size of each range of whole pages that no run covers."""
    start = 0
    for _, end, size in (*runs, Run(0, file_size + -file_size % _PAGE_BYTES, 0)):
        if start < end:
            yield start, end - start
        start = end + size


def _punch_holes(base_path: str, runs: list[Run], pacing: Pacing) -> bool:
    """Free all of a base except `runs`. Return False if it has another link, or the file system cannot."""
    with open_descriptor(base_path, os.O_WRONLY) as descriptor:
        status = os.fstat(descriptor)
        if status.st_nlink != 1:
            return False
        with pacing.pace_step(get_deletion_cost(status.st_size) + SYNC_COST_BYTES):
            return all(punch_hole(descriptor, *gap) for gap in _iterate_gaps(runs, status.st_size))


def punch_hole(descriptor: int, offset: int, size: int) -> bool:
    """Return whether the range now reads as zeros."""
    return sys.platform == "linux" and not _libc.fallocate(
        descriptor, _PUNCH_HOLE_MODE, *map(ctypes.c_int64, (offset, size))
    )


def _copy_runs(base_path: str, runs: list[Run]) -> memoryview:
    """Return the base with zeros outside `runs`."""
    with open(base_path, "rb") as file:
        data = memoryview(bytearray(file.read()))
    for offset, size in _iterate_gaps(runs, len(data)):
        data[offset : offset + size] = bytes(len(data[offset : offset + size]))
    return data
