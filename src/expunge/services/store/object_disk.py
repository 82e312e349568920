"""The file operations of a store, which `directory.py` orders. Each runs in a thread, paced by the I/O scheduler."""

import asyncio
import contextlib
import logging
import os
import threading
from collections import defaultdict
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from expunge.data.objects.cleared_ranges import ObjectPatch
from expunge.data.objects.object_kinds import ObjectKind, get_object_kind
from expunge.formats import BATCH_GROUP, ObjectReference
from expunge.services.store.io_scheduler import THREAD_COUNT, IoScheduler
from expunge.services.store.overlay_files import (
    UnclearedBasesError,
    apply_patch,
    clear_bases,
    list_shared_names,
    write_overlays,
)
from expunge.storage.disk.durability import (
    MAX_STEP_BYTES,
    SYNC_COST_BYTES,
    UNPACED,
    Pacing,
    create_directory,
    delete_file_in_steps,
    get_temporary_path,
    replace_files,
    spread_subdirectories,
    sync_path,
)
from expunge.storage.disk.file_groups import FileGroups
from expunge.storage.objects.files import (
    GROUP_PATTERN,
    INLINE_READ_BYTES,
    KEY_PATTERN,
    get_object_path,
    is_intact_on_device,
    read_cached_range,
    read_file_range,
)
from expunge.storage.objects.interface import check_digest
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.overlays import BASE_SEPARATOR, read_overlays
from expunge.storage.objects.protocol import ObjectGroup, ObjectRange

logger = logging.getLogger(__name__)

# The size in the index of an object that is being written, or was found corrupt or missing.
INVALID_SIZE = -1
# A write of records up to this size is not bulk I/O. It is one of the small synced writes that pacing protects.
_MAX_UNPACED_BYTES = 256 * 1024
# With fewer shards on a node, a wave writes too few files to be worth the memory of native calls.
MIN_NATIVE_GROUP_COUNT = 64
_PROBE_FILE_NAME = "latency_probe"


class ObjectDisk:
    """The futures raise OSError."""

    def __init__(self, path: str) -> None:
        self.path = path
        self.scheduler = IoScheduler(os.path.join(os.path.dirname(path), _PROBE_FILE_NAME))
        self._file_groups = FileGroups()
        self._created_groups: set[str] = set()
        # The groups that may have overlays. A group's lock orders their writes and the deletions of segments.
        self._overlay_groups: set[str] = set()
        self._overlay_locks: dict[str, threading.Lock] = defaultdict(threading.Lock)
        # By group, the modification times of its directory at the last two calls of `list_changed_groups`.
        self._modification_times: dict[str, tuple[int, int | None]] = {}
        # Separate threads, so that cached reads do not wait for an fsync.
        self._cache_executor = ThreadPoolExecutor(THREAD_COUNT, "cached-objects")

    def close(self) -> None:
        self.scheduler.close()
        self._cache_executor.shutdown(wait=False, cancel_futures=True)

    def scan_files(self) -> dict[str, dict[str, int]]:
        """Return the file sizes by group and key, and delete the temporary files of earlier processes. This blocks."""
        create_directory(Path(self.path))
        spread_subdirectories(self.path)
        sizes: dict[str, dict[str, int]] = defaultdict(dict)
        for directory in map(Path, self._list_group_directories()):
            temporary_paths, overlay_keys = [], set()
            with os.scandir(directory) as entries:
                for entry in entries:
                    if KEY_PATTERN.fullmatch(key := f"{directory.name}/{entry.name}"):
                        sizes[directory.name][key] = entry.stat().st_size
                    elif KEY_PATTERN.fullmatch(overlay_key := key.partition(BASE_SEPARATOR)[0]):
                        overlay_keys.add(overlay_key)
                    elif KEY_PATTERN.fullmatch(overlay_key.replace("/.", "/", 1)):
                        temporary_paths.append(entry.path)
                    else:
                        logger.warning("%s is not an object, so it is never swept", entry.path)
            # This also makes durable the deletions of a process that died before its fsync.
            self._file_groups.delete_files(str(directory), dict.fromkeys(temporary_paths, 0))
            if overlay_keys:
                self._overlay_groups.add(directory.name)
                sizes[directory.name] |= self._finish_overlays(directory, overlay_keys & sizes[directory.name].keys())
            self._add_group(directory.name)
        return sizes

    def _list_group_directories(self) -> list[os.DirEntry[str]]:
        """Any other directory, such as `lost+found`, holds no object, and this user may be unable to list it."""
        with os.scandir(self.path) as entries:
            return [entry for entry in entries if GROUP_PATTERN.fullmatch(entry.name) and entry.is_dir()]

    def _finish_overlays(self, directory: Path, keys: set[str]) -> dict[str, int]:
        """Clear the bases that an earlier process has left. Return the sizes of `keys`, which had a base."""
        sizes, invalid_names = dict.fromkeys(keys, INVALID_SIZE), list[str]()
        try:
            clear_bases(str(directory), self._file_groups, UNPACED)
        except UnclearedBasesError as error:
            logger.error("%s: %s", directory.name, error)
            # P8: with its predecessor in the index, no sweep is complete until the base is cleared or gone.
            invalid_names = [*error.object_names, *error.predecessor_names]
        for key in keys:
            with contextlib.suppress(OSError):
                overlay = read_overlays(path := f"{self.path}/{key}").get(os.path.basename(key))
                sizes[key] = overlay.size if overlay else os.path.getsize(path)
        return sizes | {f"{directory.name}/{name}": INVALID_SIZE for name in invalid_names}

    def list_changed_groups(self) -> dict[str, set[str]]:
        """Return the keys of the files of each group whose directory has recently changed or vanished. This blocks.

        Each change is listed twice, because a second one in the same clock tick leaves the modification time as it is.
        """
        old_times, times = self._modification_times, dict[str, tuple[int, int | None]]()
        keys: dict[str, set[str]] = {group: set() for group in self._created_groups.copy()}
        for entry in self._list_group_directories():
            group, modification_time = entry.name, entry.stat().st_mtime_ns
            times[group] = (modification_time, old_times[group][0] if group in old_times else None)
            if old_times.get(group) == (modification_time, modification_time):
                keys.pop(group, None)
            else:
                paths = (f"{group}/{name}" for name in os.listdir(entry.path))
                keys[group] = set(filter(KEY_PATTERN.fullmatch, paths))
        self._modification_times = times
        return keys

    async def read_range(self, object_range: ObjectRange, io_class: IoClass) -> bytes | memoryview | None:
        """Return the verified bytes, or None if the file does not exist. Raises CorruptCopyError."""
        if object_range.size <= INLINE_READ_BYTES:
            data = read_cached_range(self.path, object_range)
        else:
            loop = asyncio.get_running_loop()
            data = await loop.run_in_executor(self._cache_executor, read_cached_range, self.path, object_range)
        if data is not None:
            return data

        def read_from_disk(pacing: Pacing) -> memoryview | None:
            if not os.path.exists(get_object_path(self.path, object_range.key)):
                return None
            with pacing.pace_step(object_range.size):
                return read_file_range(self.path, object_range)

        return await self.scheduler.run(io_class, read_from_disk)

    def verify_on_device(self, reference: ObjectReference, io_class: IoClass) -> asyncio.Future[bool]:
        def read_and_verify(pacing: Pacing) -> bool:
            # The scheduler would take the throughput of a lone scrub of small files for the disk's capacity.
            is_unpaced = (
                io_class is IoClass.BACKGROUND and reference.size <= MAX_STEP_BYTES and self.scheduler.is_idle()
            )
            with (UNPACED if is_unpaced else pacing).pace_step(reference.size):
                return is_intact_on_device(self.path, reference)

        return self.scheduler.run(io_class, read_and_verify)

    def verify_patches(self, patches: Mapping[ObjectReference, ObjectPatch]) -> asyncio.Future[None]:
        """Raise NotFoundError unless each patch produces its object."""

        def apply_patches() -> None:
            for reference, patch in patches.items():
                apply_patch(self.path, reference, patch)

        return asyncio.get_running_loop().run_in_executor(self._cache_executor, apply_patches)

    def sync_file(self, key: str) -> asyncio.Future[None]:
        def sync_file_and_directory(pacing: Pacing) -> None:
            path = get_object_path(self.path, key)
            with pacing.pace_step(SYNC_COST_BYTES):
                sync_path(path)
                sync_path(os.path.dirname(path))

        return self.scheduler.run(IoClass.REPAIR, sync_file_and_directory)

    def write_group(
        self,
        group: str,
        objects: ObjectGroup,
        io_class: IoClass | None,
        patches: Mapping[ObjectReference, ObjectPatch] | None = None,
    ) -> asyncio.Future[None]:
        """Write the verified `patches`, then verify and write `objects`. Without `io_class`, they are not synced."""
        overlay_lock = self._overlay_locks[group]

        def write_objects(pacing: Pacing) -> None:
            for reference, data in objects:
                if not reference.node:  # An object with one copy is verified when it is read.
                    check_digest(reference, data)
            if patches:
                with overlay_lock:
                    self._overlay_groups.add(group)
                    for item in write_overlays(self.path, patches, pacing):
                        self.write_files(group, {item.key: apply_patch(self.path, item, patches[item])}, pacing)
            if objects:
                self.write_files(group, {item.key: data for item, data in objects}, pacing if io_class else None)

        loop = asyncio.get_running_loop()
        if io_class is None:
            return loop.run_in_executor(self._cache_executor, write_objects, UNPACED)
        if io_class is IoClass.INGEST and not patches and sum(len(data) for _, data in objects) <= _MAX_UNPACED_BYTES:
            return self.scheduler.run_small_write(write_objects)
        return self.scheduler.run(io_class, write_objects)

    def write_files(self, group: str, objects: Mapping[str, bytes | memoryview], pacing: Pacing | None) -> None:
        """Write `objects` by key and in order. Without `pacing`, they are not synced. This blocks."""
        files = {get_object_path(self.path, key): data for key, data in objects.items()}
        if group not in self._created_groups:
            create_directory(Path(self.path, group))
            self._add_group(group)
        try:
            if pacing is None:
                replace_files(files, should_sync=False)
            else:
                self._file_groups.write_files(f"{self.path}/{group}", files, pacing)
        except FileNotFoundError:
            self._created_groups.discard(group)  # The directory was removed; the next write creates it.
            raise

    def delete_files(self, group: str, sizes: Mapping[str, int]) -> asyncio.Future[None]:
        """Durably delete the files of the keys of `sizes`. A key with a negative size may have a temporary file."""
        paths = {get_object_path(self.path, key): max(size, 0) for key, size in sizes.items()}
        paths |= {get_temporary_path(f"{self.path}/{key}"): 0 for key, size in sizes.items() if size < 0}

        def delete_paths(pacing: Pacing) -> None:
            # Only batches are truncated, because a predictor may still map a model.
            for path in [path for path, size in paths.items() if group == BATCH_GROUP and size > MAX_STEP_BYTES]:
                with contextlib.suppress(FileNotFoundError):
                    delete_file_in_steps(path, pacing)
                del paths[path]
            self._file_groups.delete_files(f"{self.path}/{group}", paths, pacing)

        def delete_segments(pacing: Pacing) -> None:
            with overlay_lock:
                directory, has_overlays = f"{self.path}/{group}", False
                if group in self._overlay_groups:
                    with contextlib.suppress(FileNotFoundError):
                        shared_paths = {f"{directory}/{name}" for name in list_shared_names(directory)}
                        paths.update(dict.fromkeys(shared_paths.intersection(paths), 0))
                        has_overlays = True
                delete_paths(pacing)
                if has_overlays:
                    clear_bases(directory, self._file_groups, pacing)

        overlay_lock = self._overlay_locks[group]
        has_segments = ObjectKind.SEGMENT in map(get_object_kind, sizes)
        return self.scheduler.run_deletion(delete_segments if has_segments else delete_paths)

    def _add_group(self, group: str) -> None:
        self._created_groups.add(group)
        if len(self._created_groups) >= MIN_NATIVE_GROUP_COUNT:
            self._file_groups.start_loading_native_calls()
