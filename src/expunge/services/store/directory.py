"""The object files of one node, and their index in memory. Nothing else creates or deletes these files.

Every key that may have a file or a temporary file is in the index, from before its write starts until its deletion is
durable. Operations on one key run one at a time. The index changes only on the event loop; file I/O runs in threads.
"""

import asyncio
import contextlib
import logging
import os
import shutil
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from expunge.catalog import get_ensemble_id
from expunge.data.object_kinds import COPIED_BATCH_PREFIX
from expunge.errors import DiskFullError, InvalidInputError
from expunge.formats import BATCH_GROUP, ObjectReference, parse_shard_group
from expunge.services.store.references import References, get_group
from expunge.storage.durability import (
    DISK_STEP_BYTES,
    create_directory,
    create_disk_error,
    delete_file_in_steps,
    get_temporary_path,
    replace_files,
    spread_subdirectories,
    sync_path,
)
from expunge.storage.file_groups import FileGroups
from expunge.storage.object_files import KEY_PATTERN, CorruptCopyError, get_object_path, read_file_range
from expunge.storage.object_patches import apply_patch
from expunge.storage.object_protocol import ObjectGroup, ObjectPatch, ObjectRange, get_whole_range
from expunge.storage.objects import check_digest

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

# The size in the index of a file that is being written, or was found corrupt or missing.
INVALID_SIZE = -1
# More threads add no throughput, because they contend for the GIL (journal/ledger-replication.md).
_THREAD_COUNT = 4
# With fewer shards on a node, a wave writes too few files to be worth the memory of native calls.
MIN_NATIVE_GROUP_COUNT = 64
# Batches alone never take the free space below the reserve, so a disk counts as full slightly above it.
_SMALL_BATCH_BYTES = 1024**2


class ObjectDirectory:
    def __init__(self, path: str, references: References, reserve_bytes: int) -> None:
        # File sizes by group and key, and the number of changes to each group.
        self.sizes: dict[str, dict[str, int]] = defaultdict(dict)
        self.change_counts: Counter[str] = Counter()
        self.is_indexed = asyncio.Event()
        self._path = path
        self._references = references
        self._reserve_bytes = reserve_bytes
        self._pending_write_bytes = 0
        self._operations: dict[str, asyncio.Future[None]] = {}
        self._file_groups = FileGroups()
        self._created_groups: set[str] = set()
        # Separate threads, so that a read does not wait for an fsync, nor a model for a large batch or a sweep.
        self._executors = [ThreadPoolExecutor(_THREAD_COUNT, "objects") for _ in range(4)]
        self._unsynced_executor, self._synced_executor, self._batch_executor, self._deletion_executor = self._executors
        self._build_executor = ThreadPoolExecutor(_THREAD_COUNT, "build-objects")
        self._executors.append(self._build_executor)

    async def open(self) -> None:
        """Build the index, and delete the temporary files of earlier processes."""
        self.sizes.update(await asyncio.to_thread(self._scan_files))
        self.is_indexed.set()
        self._load_native_calls_if_useful()

    async def close(self) -> None:
        await self.wait_for_operations(lambda key: True)
        for executor in self._executors:
            executor.shutdown(wait=False, cancel_futures=True)

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self._path).free

    def is_full(self) -> bool:
        """Return whether `check_free_space` refuses even a small batch."""
        try:
            self.check_free_space(ObjectReference(f"{BATCH_GROUP}/", _SMALL_BATCH_BYTES, b""))
        except DiskFullError:
            return True
        return False

    def check_key_is_live(self, key: str) -> None:
        self._references.check_key_is_live(key)

    def has_copy(self, reference: ObjectReference) -> bool:
        return self.sizes.get(get_group(reference.key), {}).get(reference.key) == reference.size

    def invalidate_copy(self, key: str) -> None:
        """Make repair verify the copy of `key` against its reference, and replace it if necessary."""
        if self.sizes.get(get_group(key), {}).get(key, INVALID_SIZE) != INVALID_SIZE and key not in self._operations:
            logger.warning("the copy of %s is missing or does not match its digest", key)
            self._set_size(key, INVALID_SIZE)

    def check_free_space(self, reference: ObjectReference) -> None:
        usage = shutil.disk_usage(self._path)
        reserve_bytes = min(self._reserve_bytes, usage.total // 10)
        if get_group(reference.key) != BATCH_GROUP and not reference.node:
            reserve_bytes //= 16
        free_bytes = usage.free - self._pending_write_bytes
        if free_bytes - reference.size < reserve_bytes:
            raise DiskFullError(f"no room for size={reference.size} with {free_bytes=} and {reserve_bytes=}")

    async def read(self, object_range: ObjectRange) -> bytes | None:
        """Return the verified bytes, or None if this node has no valid copy."""
        change_count = self.change_counts[get_group(object_range.key)]
        with contextlib.suppress(CorruptCopyError):
            data = await _run_in(self._unsynced_executor, read_file_range, self._path, object_range)
            if data is not None:
                return data
        if change_count == self.change_counts[get_group(object_range.key)]:  # Otherwise a write may have followed.
            self.invalidate_copy(object_range.key)
        return None

    async def apply_patches(self, references: list[ObjectReference], patches: list[ObjectPatch]) -> ObjectGroup:
        """Return the verified objects without writing them, or raise NotFoundError."""
        objects = (
            (item, apply_patch(self._path, item, patch)) for item, patch in zip(references, patches, strict=True)
        )
        return await _run_in(self._unsynced_executor, list, objects)

    async def confirm_copy(self, reference: ObjectReference) -> bool:
        """Return whether this node has a valid copy, after making it durable."""
        if not self.has_copy(reference) or await self.read(get_whole_range(reference)) is None:
            return False
        path = get_object_path(self._path, reference.key)
        try:
            for synced_path in (path, os.path.dirname(path)):
                await _run_in(self._synced_executor, sync_path, synced_path)
        except OSError:
            return False
        return True

    async def write(self, reference: ObjectReference, data: bytes | memoryview, *, should_sync: bool) -> None:
        await self.write_group([(reference, data)], should_sync=should_sync)

    async def write_group(self, objects: ObjectGroup, *, should_sync: bool) -> None:
        """Store copies in order, unless the current view makes one garbage. Cancellation does not stop the write."""
        sizes = {reference.key: reference.size for reference, _ in objects}
        files = {get_object_path(self._path, reference.key): data for reference, data in objects}
        if len(files) != len(objects) or len(set(map(get_group, sizes))) != 1:
            raise InvalidInputError("the written keys must be distinct, and belong to one group")
        while operations := [self._operations[key] for key in sizes if key in self._operations]:
            await asyncio.wait(operations)
        # No await lies between this check and the registration of the operation, for which a later sweep waits.
        for reference, _ in objects:
            self._references.check_write(reference)
        group, total_size = get_group(reference.key), sum(sizes.values())
        self.check_free_space(replace(reference, size=total_size))
        for key in sizes:
            self._set_size(key, INVALID_SIZE)
        self._pending_write_bytes += total_size
        self._load_native_calls_if_useful()

        def write_files() -> None:
            for reference, data in objects:
                # A recomputable object comes from this node and is verified when it is read.
                if not reference.node:
                    check_digest(reference, data)
            self._write_files(group, files, should_sync)

        def finish_write(is_written: bool) -> None:
            self._pending_write_bytes -= total_size
            for key, size in sizes.items():
                self._set_size(key, size if is_written else INVALID_SIZE)

        executor = self._select_synced_executor(reference.key) if should_sync else self._unsynced_executor
        await self._run_operation(sizes, _run_in(executor, write_files), finish_write)

    async def reserve(self, keys: list[str]) -> None:
        """Create empty files for `keys`, unless the current view makes one garbage. Their size in the index stays 0."""
        paths = [get_object_path(self._path, key) for key in keys]
        if len({get_group(key) for key in keys}) != 1:
            raise InvalidInputError("the reserved keys must belong to one group")
        while operations := [self._operations[key] for key in keys if key in self._operations]:
            await asyncio.wait(operations)
        # As in `write`, no await lies between this check and the registration of the operation.
        for key in keys:
            self._references.check_key_is_live(key)
        self.check_free_space(ObjectReference(keys[0], 0, b"", node="local"))
        for key in keys:
            self._set_size(key, 0)
        creation = _run_in(self._unsynced_executor, _create_files, paths)
        await self._run_operation(set(keys), creation, lambda is_created: None)

    async def delete(self, group: str, keys: Iterable[str]) -> None:
        """Delete the files of `keys`, which belong to `group`, and fsync its directory."""
        keys = set(keys)
        while operations := [self._operations[key] for key in keys if key in self._operations]:
            await asyncio.wait(operations)
        sizes = self.sizes[group]
        paths = [get_object_path(self._path, key) for key in keys]
        paths += [get_temporary_path(f"{self._path}/{key}") for key in keys if sizes.get(key) == INVALID_SIZE]
        # Only batches, because a predictor may still map a model.
        large_keys = [key for key in keys if group == BATCH_GROUP and sizes.get(key, 0) > DISK_STEP_BYTES]
        large_paths = {get_object_path(self._path, key) for key in large_keys}
        for key in keys:
            self._set_size(key, INVALID_SIZE)

        def finish_deletion(is_deleted: bool) -> None:
            if is_deleted:
                for key in keys:
                    del sizes[key]
                self.change_counts[group] += 1

        deletion = _run_in(self._deletion_executor, self._delete_files, f"{self._path}/{group}", paths, large_paths)
        await self._run_operation(keys, deletion, finish_deletion)

    async def wait_for_operations(self, is_selected: Callable[[str], bool]) -> None:
        """Wait for the writes and deletions now in progress whose key is selected."""
        if operations := {operation for key, operation in self._operations.items() if is_selected(key)}:
            await asyncio.wait(operations)

    async def _run_operation(
        self, keys: Iterable[str], operation: asyncio.Future[None], update_index: Callable[[bool], None]
    ) -> None:
        def finish_operation(_: object) -> None:
            for key in keys:
                del self._operations[key]
            update_index(not operation.cancelled() and operation.exception() is None)

        self._operations.update(dict.fromkeys(keys, operation))
        operation.add_done_callback(finish_operation)
        try:
            await asyncio.shield(operation)
        except OSError as error:
            raise create_disk_error(error) from error

    def _select_synced_executor(self, key: str) -> ThreadPoolExecutor:
        """Copy jobs and unpromoted shards have their own threads, so no other write queues behind a build."""
        group, catalog = get_group(key), self._references.view.catalog
        if group == BATCH_GROUP:
            return self._build_executor if COPIED_BATCH_PREFIX in key else self._batch_executor
        if catalog is None or (shard_index := parse_shard_group(group)) is None:
            return self._synced_executor
        return self._synced_executor if get_ensemble_id(shard_index) == catalog.promoted_id else self._build_executor

    def _set_size(self, key: str, size: int) -> None:
        group = get_group(key)
        self.sizes[group][key] = size
        self.change_counts[group] += 1

    def _write_files(self, group: str, files: dict[str, bytes | memoryview], should_sync: bool) -> None:
        if group not in self._created_groups:
            create_directory(Path(self._path, group))
            self._created_groups.add(group)
        try:
            if should_sync and len(files) > 1:
                self._file_groups.write_files(f"{self._path}/{group}", files)
            else:
                replace_files(files, should_sync=should_sync)
        except FileNotFoundError:
            self._created_groups.discard(group)  # The directory was removed; the next write creates it.
            raise

    def _delete_files(self, directory: str, paths: list[str], large_paths: Iterable[str] = ()) -> None:
        for path in large_paths:
            with contextlib.suppress(FileNotFoundError):
                delete_file_in_steps(path)
        self._file_groups.delete_files(directory, paths)

    def _load_native_calls_if_useful(self) -> None:
        if len(self.sizes) >= MIN_NATIVE_GROUP_COUNT:
            self._file_groups.start_loading_native_calls()

    def _scan_files(self) -> dict[str, dict[str, int]]:
        create_directory(Path(self._path))
        spread_subdirectories(self._path)
        sizes: dict[str, dict[str, int]] = defaultdict(dict)
        for directory in filter(Path.is_dir, Path(self._path).iterdir()):
            temporary_paths = []
            with os.scandir(directory) as entries:
                for entry in entries:
                    if KEY_PATTERN.fullmatch(key := f"{directory.name}/{entry.name}"):
                        sizes[directory.name][key] = entry.stat().st_size
                    elif KEY_PATTERN.fullmatch(f"{directory.name}/{entry.name.removeprefix('.')}"):
                        temporary_paths.append(entry.path)
                    else:
                        logger.warning("%s is not an object, so it is never swept", entry.path)
            # This also makes durable the deletions of a process that died before its fsync.
            self._delete_files(str(directory), temporary_paths)
        return sizes


def _create_files(paths: list[str]) -> None:
    if not os.path.isdir(os.path.dirname(paths[0])):
        create_directory(Path(paths[0]).parent)
    for path in paths:
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600))


def _run_in(
    executor: ThreadPoolExecutor, function: Callable[..., Result], *arguments: object
) -> asyncio.Future[Result]:
    return asyncio.get_running_loop().run_in_executor(executor, function, *arguments)
