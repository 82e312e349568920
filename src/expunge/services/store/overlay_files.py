"""Writes purged segments as overlays of their predecessors' files, and clears such a base once it is not shared.

P8: a base holds only bytes of its own object or of the predecessor that its name states. The deletion of that
predecessor ends only when the base is durably cleared and has its object's digest, or is gone. The names alone tell
what a crash left undone, and the overlay is the redo log. An interrupted write leaves each sector old or new, and both
have the same remaining records. `page_log.py` covers a disk that damages the sector instead.
See `storage/objects/overlays.py` for the files, and journal/decisions/purge-in-place.md.

The caller excludes the other calls for a directory, and the deletion of its files.
"""

import contextlib
import errno
import logging
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from expunge.data.objects.cleared_ranges import ObjectPatch, clear_ranges, decode_ranges
from expunge.errors import NotFoundError
from expunge.formats import ObjectReference
from expunge.services.store.page_log import PAGE_LOG_NAME, replay_page_log, write_page_log
from expunge.storage.disk.durability import (
    OPERATION_COST_BYTES,
    SYNC_COST_BYTES,
    Pacing,
    get_deletion_cost,
    replace_files,
    sync_path,
)
from expunge.storage.disk.file_groups import FileGroups
from expunge.storage.disk.file_systems import is_overwritten_in_place
from expunge.storage.objects.files import get_object_path
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.overlays import (
    BASE_SEPARATOR,
    Overlay,
    encode_overlays,
    get_base_path,
    open_descriptor,
    read_bytes,
    read_object_range,
    read_overlays,
)

logger = logging.getLogger(__name__)

_PAGE_BYTES = 4096
# Changed pages that are at most this far apart are written in one operation, with the pages between them.
# The page log doubles the bytes of a gap, which then costs about as much as an operation.
MAX_GAP_BYTES = 16 * 1024


def apply_patch(objects_directory: str, reference: ObjectReference, patch: ObjectPatch) -> memoryview:
    """Return the verified object, or raise NotFoundError if its base is missing or damaged here."""
    try:
        data = read_object_range(get_object_path(objects_directory, patch.base_key))
    except OSError as error:
        raise NotFoundError(f"cannot read {patch.base_key}, the base of {reference.key}") from error
    clear_ranges(data, patch.ranges)
    if len(data) != reference.size or compute_digest(data) != reference.digest:
        raise NotFoundError(f"{patch.base_key}, the base of {reference.key}, is damaged")
    return data


def write_overlays(
    objects_directory: str, patches: Mapping[ObjectReference, ObjectPatch], pacing: Pacing
) -> list[ObjectReference]:
    """Durably write the verified `patches` of one group as overlays. Return the objects that need a whole file."""
    overlays, whole_objects = dict[str, Overlay](), list[ObjectReference]()
    for reference, patch in patches.items():
        directory, name = os.path.split(get_object_path(objects_directory, reference.key))
        predecessor_path = get_object_path(objects_directory, patch.base_key)
        if is_overwritten_in_place(objects_directory) and _link_base(f"{directory}/{name}", predecessor_path):
            overlays[name] = Overlay(reference.size, os.path.basename(predecessor_path), patch.ranges, reference.digest)
        else:
            whole_objects.append(reference)
    if overlays:
        first_path, *other_paths = (f"{directory}/{name}" for name in overlays)
        data = encode_overlays(overlays)
        with pacing.pace_step(len(data) + 4 * SYNC_COST_BYTES):
            sync_path(directory)
            replace_files({first_path: data}, should_sync=True)
            for path in other_paths:
                os.link(first_path, path)
            sync_path(directory)
    return whole_objects


def _link_base(path: str, predecessor_path: str) -> bool:
    directory, predecessor_name = os.path.split(predecessor_path)
    # The predecessor may have been deleted meanwhile, and some file systems have no hard links.
    with contextlib.suppress(OSError):
        # P8: the base of an overlay holds bytes of a still older object.
        if directory == os.path.dirname(path) and not os.path.exists(path) and not read_overlays(predecessor_path):
            os.link(predecessor_path, get_base_path(path, predecessor_name))
            return True
    return False


class UnclearedBasesError(OSError):
    """Bases that could not be cleared stay, with their overlays. A whole file from repair makes each removable."""

    def __init__(self, errors: Mapping[str, OSError]) -> None:
        name, error = next(iter(errors.items()))
        super().__init__(error.errno, f"cannot clear {len(errors)} base(s), such as {name}: {error}")
        self.object_names, _, self.predecessor_names = zip(
            *(name.partition(BASE_SEPARATOR) for name in errors), strict=True
        )


class _Base(NamedTuple):
    path: str
    object_path: str
    overlay: Overlay
    # The start and the end of each write.
    extents: list[list[int]]
    cost_bytes: int


def _create_base(path: str, object_path: str, overlay: Overlay) -> _Base:
    extents = list_extents(overlay.ranges)
    cost_bytes = SYNC_COST_BYTES + sum(max(end - start, OPERATION_COST_BYTES) for start, end in extents)
    return _Base(path, object_path, overlay, extents, cost_bytes)


def clear_bases(directory: str, files: FileGroups, pacing: Pacing) -> None:
    """Durably delete the bases that have no overlay, and make each that has no predecessor the file of its object.

    Raises UnclearedBasesError after it has finished all other bases.
    """
    with os.scandir(directory) as entries:
        names = {entry.name: entry.inode() for entry in entries}
    if PAGE_LOG_NAME in names:  # It is then deleted below, like a base without an overlay.
        replay_page_log(directory, pacing)
    # The overlays of one write share a file. It is read once for each inode.
    has_changed, bases, overlay_files = False, list[_Base](), dict[int, dict[str, Overlay]]()
    errors: dict[str, OSError] = {}
    name_pairs = [name.partition(BASE_SEPARATOR)[::2] for name in names if BASE_SEPARATOR in name]
    # The deletions come first, because they can leave another base with a single link.
    for name, predecessor_name in sorted(name_pairs, key=lambda pair: pair[0] in names):
        if name in names and predecessor_name in names:
            continue
        path = f"{directory}/{name}"
        base_path, has_changed = get_base_path(path, predecessor_name), True
        with _record_error(errors, base_path):
            if name in names and name not in overlay_files.get(names[name], ()):
                overlay_files[names[name]] = read_overlays(path)
            overlay, status = overlay_files[names[name]].get(name) if name in names else None, os.stat(base_path)
            if overlay and overlay.predecessor_name == predecessor_name:
                if status.st_nlink == 1 and is_overwritten_in_place(os.path.dirname(directory)):
                    bases.append(_create_base(base_path, path, overlay))
                    continue
                _verify_object(data := read_object_range(path), overlay)
                replace_files({path: data}, should_sync=True, pacing=pacing)
            with pacing.pace_step(get_deletion_cost(status.st_size)):
                os.unlink(base_path)
    if bases:
        _log_pages(directory, bases, pacing)
        sync_path(directory)  # A power loss must not remove the log, or bring back another link to a cleared base.
    for step in _split_steps(bases, pacing.step_bytes):
        with pacing.pace_step(sum(base.cost_bytes for base in step)):
            for base in step:
                with _record_error(errors, base.path):
                    _clear_base(base, files)
    for base in bases:
        if os.path.basename(base.path) not in errors:
            with _record_error(errors, base.path):
                os.replace(base.path, base.object_path)
    if bases:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(f"{directory}/{PAGE_LOG_NAME}")
    if has_changed:
        with pacing.pace_step(SYNC_COST_BYTES):
            sync_path(directory)
    if errors:
        raise UnclearedBasesError(errors)


@contextlib.contextmanager
def _record_error(errors: dict[str, OSError], base_path: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        errors[os.path.basename(base_path)] = error


def _verify_object(data: memoryview, overlay: Overlay) -> None:
    if len(data) != overlay.size or (overlay.digest and compute_digest(data) != overlay.digest):
        raise OSError(errno.EIO, f"its {len(data)} bytes do not produce the object, with size={overlay.size}")


def list_extents(ranges: bytes) -> list[list[int]]:
    """Return the start and the end of each run of pages that is written to clear `ranges`."""
    extents: list[list[int]] = []
    for start, end in decode_ranges(ranges):
        start, end = start - start % _PAGE_BYTES, end + -end % _PAGE_BYTES
        if extents and start <= extents[-1][1] + MAX_GAP_BYTES:
            extents[-1][1] = max(extents[-1][1], end)
        else:
            extents.append([start, end])
    return extents


def _split_steps(bases: Iterable[_Base], step_bytes: int) -> Iterator[list[_Base]]:
    step, cost_bytes = list[_Base](), 0
    for base in bases:
        if step and cost_bytes + base.cost_bytes > step_bytes:
            yield step
            step, cost_bytes = [], 0
        step.append(base)
        cost_bytes += base.cost_bytes
    if step:
        yield step


def _read_cleared_base(descriptor: int, base: _Base) -> memoryview:
    data = read_bytes(descriptor, 0, os.fstat(descriptor).st_size)
    clear_ranges(data, base.overlay.ranges)
    return data


def _log_pages(directory: str, bases: Iterable[_Base], pacing: Pacing) -> None:
    pages = {}
    for base in bases:
        # `_clear_base` reports an unreadable base.
        with contextlib.suppress(OSError), open_descriptor(base.path) as descriptor:
            data = _read_cleared_base(descriptor, base)
            pages[os.path.basename(base.path)] = [(start, bytes(data[start:end])) for start, end in base.extents]
    try:
        write_page_log(directory, pages, pacing)
    except OSError as error:  # P8: a full disk must not stop the purge.
        logger.warning("clearing the bases of %s without a page log: %s", directory, error)


def _clear_base(base: _Base, files: FileGroups) -> None:
    with open_descriptor(base.path, os.O_RDWR) as descriptor:
        data = _read_cleared_base(descriptor, base)
        files.overwrite_extents(descriptor, data, base.extents)
    _verify_object(data, base.overlay)


def list_shared_names(directory: str) -> set[str]:
    """Return the names of the predecessors, whose deletion frees no blocks."""
    return {name.partition(BASE_SEPARATOR)[2] for name in os.listdir(directory) if BASE_SEPARATOR in name}
