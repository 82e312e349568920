"""Stores checkpoints. A job appends those that need no replica to objects of a few MiB, the packs.

A pack is a sequence of blocks, each with its own checksum in the manifest. A block holds one large checkpoint or
several small ones. A durable checkpoint, and every checkpoint in manifest format 1, is an object by itself.

P8: a later job can supersede the end of a pack, whose bytes may then hold erased data. The shard is not clean until the
checkpoints that remain valid have been copied from every such stale pack, which the sweep then deletes.
"""

import itertools
import logging
import math
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from typing import NamedTuple

from expunge.data.objects.checksums import compute_checksum
from expunge.data.objects.shard_manifest import CheckpointEntry, PackRange
from expunge.errors import ExpungeError, OverloadedError, UnavailableError
from expunge.formats import ByteRange, ObjectReference
from expunge.models.weights import Buffer
from expunge.training.context import JobContext
from expunge.training.objects import Data, ObjectAccess, PackWriter, read_ahead
from expunge.training.training_state import EncodedCheckpoint

logger = logging.getLogger(__name__)

# Smaller checkpoints share a block, which takes one hash and one write, and one call to read from another node.
MIN_BLOCK_BYTES = 256 * 1024
# The store copies a pack while the job fills the next one, so a few buffers stay in the CPU cache.
_MAX_PACK_BYTES = 8 * 1024**2
_MAX_PENDING_WRITES = 16
_MAX_PENDING_BYTES = 128 * 1024**2


def find_stale_entries(entries: Sequence[CheckpointEntry]) -> list[CheckpointEntry]:
    """Return the entries whose pack also holds bytes that none of `entries` refers to."""
    referenced_bytes: Counter[str] = Counter()
    for entry in entries:
        referenced_bytes[entry.reference.key] += entry.size
    return [entry for entry in entries if referenced_bytes[entry.reference.key] < entry.reference.size]


def _get_block(entry: CheckpointEntry) -> tuple[ObjectReference, ByteRange]:
    reference = entry.reference
    return reference, entry.pack_range.block if entry.pack_range else ByteRange(0, reference.size, reference.digest)


def read_checkpoints(
    objects: ObjectAccess, entries: Sequence[CheckpointEntry]
) -> Iterator[tuple[CheckpointEntry, Data | None]]:
    """Yield each of `entries` with its verified bytes, or with None if they are unavailable."""
    blocks = [(block, list(items)) for block, items in itertools.groupby(entries, _get_block)]
    reads = read_ahead(objects.start_get_ranges([block]) for block, _ in blocks)
    for ((reference, _), items), read in zip(blocks, reads, strict=True):
        try:
            data = memoryview(read.result()[0])
        except UnavailableError as error:
            logger.warning("continuing without checkpoints of %s: %s", reference.key, error)
            yield from ((entry, None) for entry in items)
            continue
        for entry in items:
            offset = entry.pack_range.offset if entry.pack_range else 0
            yield entry, data[offset : offset + entry.size]


class _WrittenCheckpoint(NamedTuple):
    chain_key: bytes
    is_full: bool
    pack_range: PackRange | None


class _PendingWrite(NamedTuple):
    future: Future[ObjectReference]
    size: int
    checkpoints: list[_WrittenCheckpoint]


class CheckpointWriter:
    """Checkpoints are recomputable, so one whose write fails is left out of the result."""

    def __init__(self, context: JobContext, *, is_droppable: bool = False) -> None:
        """With `is_droppable`, a pack is also left out if it would have to wait for the disk."""
        self.pack_size = 0
        self.failure_count = 0
        self.has_dropped_pack = False
        self._context = context
        self._is_droppable = is_droppable
        self._object_numbers = itertools.count()
        self._pack: PackWriter | None = None
        self._pack_checkpoints: list[_WrittenCheckpoint] = []
        # The bytes of the unwritten block, and the chain key, `is_full` and the size of each checkpoint in it.
        self._block = bytearray()
        self._block_checkpoints: list[tuple[bytes, bool, int]] = []
        self._pending_writes: deque[_PendingWrite] = deque()
        self._entries: list[CheckpointEntry] = []

    def append(
        self, chain_key: bytes, checkpoint: EncodedCheckpoint, *, is_durable: bool, known_digest: bytes = b""
    ) -> None:
        parts, is_full, is_copy = checkpoint
        size = sum(map(len, parts))
        if is_durable:
            key = self._context.create_key(f"checkpoint-{next(self._object_numbers)}")
            data = memoryview(parts[0]) if is_copy else b"".join(parts)
            future = self._context.objects.start_put(key, data, is_durable=is_durable)
            self._add_write(_PendingWrite(future, size, [_WrittenCheckpoint(chain_key, is_full, None)]))
            return
        if size >= MIN_BLOCK_BYTES:
            self._write_buffered_block()
            self._write_block(parts, [(chain_key, is_full, size)], known_digest)
        else:
            for part in parts:
                self._block += part
            self._block_checkpoints.append((chain_key, is_full, size))
            if len(self._block) >= MIN_BLOCK_BYTES:
                self._write_buffered_block()
        if self.pack_size >= _MAX_PACK_BYTES:
            self.close_pack()

    def copy_checkpoints(self, entries: Sequence[CheckpointEntry]) -> None:
        """Write those of `entries` again that are available."""
        for entry, data in read_checkpoints(self._context.objects, entries):
            if data is not None:
                _, block = _get_block(entry)
                digest = block.digest if block.size == entry.size else b""
                checkpoint = EncodedCheckpoint([data], entry.is_full)
                self.append(entry.chain_key, checkpoint, is_durable=entry.is_durable, known_digest=digest)

    def copy_stale_entries(self, entries: list[CheckpointEntry], max_bytes: float = math.inf) -> list[CheckpointEntry]:
        """Write those of `entries` again that lie in stale packs, unless they exceed `max_bytes`. Return the others."""
        stale_entries = find_stale_entries(entries)
        if sum(entry.size for entry in stale_entries) > max_bytes:
            return entries
        self.copy_checkpoints(stale_entries)
        stale_keys = {entry.reference.key for entry in stale_entries}
        return [entry for entry in entries if entry.reference.key not in stale_keys]

    def migrate_entries(self, entries: list[CheckpointEntry]) -> None:
        """Write the checkpoints of format 1 among `entries` to a pack. The originals remain valid."""
        self.copy_checkpoints([entry for entry in entries if entry.pack_range is None and not entry.is_durable])

    def close_pack(self) -> None:
        """Later checkpoints go to another pack."""
        self._write_buffered_block()
        if self._pack_checkpoints:
            self._add_write(_PendingWrite(self._get_pack().finish(), self.pack_size, self._pack_checkpoints))
            self._pack, self._pack_checkpoints, self.pack_size = None, [], 0

    def wait_for_entries(self) -> list[CheckpointEntry]:
        """Return all checkpoints that were written so far, in no particular order."""
        self.close_pack()
        while self._pending_writes:
            self._finish_oldest_write()
        return self._entries

    def _get_pack(self) -> PackWriter:
        if self._pack is None:
            key = self._context.create_key(f"checkpoints-{next(self._object_numbers)}")
            self._pack = self._context.objects.open_pack(key, self._is_droppable)
        return self._pack

    def _write_buffered_block(self) -> None:
        if self._block_checkpoints:
            self._write_block([self._block], self._block_checkpoints)
            self._block, self._block_checkpoints = bytearray(), []

    def _write_block(
        self, parts: Sequence[Buffer], checkpoints: list[tuple[bytes, bool, int]], known_digest: bytes = b""
    ) -> None:
        block, offset = ByteRange(self.pack_size, sum(map(len, parts)), known_digest or compute_checksum(parts)), 0
        for part in parts:
            self._get_pack().append(memoryview(part))
        self.pack_size += block.size
        for chain_key, is_full, size in checkpoints:
            self._pack_checkpoints.append(_WrittenCheckpoint(chain_key, is_full, PackRange(block, offset, size)))
            offset += size

    def _add_write(self, write: _PendingWrite) -> None:
        writes = self._pending_writes
        while len(writes) >= _MAX_PENDING_WRITES or sum(item.size for item in writes) > _MAX_PENDING_BYTES:
            self._finish_oldest_write()
        writes.append(write)

    def _finish_oldest_write(self) -> None:
        write = self._pending_writes.popleft()
        try:
            reference = write.future.result()
        except ExpungeError as error:
            if not self.has_dropped_pack:
                logger.warning("continuing without %d checkpoints: %s", len(write.checkpoints), error)
            self.has_dropped_pack |= isinstance(error, OverloadedError)
            self.failure_count += 1
            return
        for chain_key, is_full, pack_range in write.checkpoints:
            self._entries.append(CheckpointEntry(chain_key, reference, is_full, pack_range))
