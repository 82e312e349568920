"""Ingest attempts, and the batches that some shard has not yet compacted.

A batch is *filtered through* a sequence if it holds no record that was erased through it, and it delays the purge of
later erasures (P8). The gateway filters it through the ledger's head at the time. The leader then advances that past
each entry that names none of the batch's users, which it knows by prefixes of their keyed hashes. The prefixes stay in
memory: without them, as after a change of leader, a batch may hold any user.
"""

import math
from bisect import bisect_right
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from itertools import compress, filterfalse, islice
from operator import attrgetter

import numpy as np
from numpy.typing import NDArray

from expunge.catalog import Routes
from expunge.control.state.batch_matrix import BatchMatrix
from expunge.control.state.entities import (
    BATCH_PREFIX,
    BatchRecord,
    Shard,
    UncompactedBatch,
    decode_index_array,
    get_batch_key,
)
from expunge.control.state.shard_table import ShardTable
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.data.tombstones.sealing import RouteCipher
from expunge.errors import AttemptClosedError, OverloadedError
from expunge.formats import TOMBSTONE_BYTES, Batch, BatchObject, LedgerEntry
from expunge.migrations.old_control_states import add_unsealed_route
from expunge.protocol import CommitBatch, PollSweep

# The limit of the batches that the promoted ensemble has yet to compact, and that of all batches.
MAX_UNCOMPACTED_BATCHES = 4096
MAX_TOTAL_BATCHES = 4 * MAX_UNCOMPACTED_BATCHES
# A shard with this many batches gets a rewrite job.
MAX_SHARD_BATCHES = 512
# After a compaction for space, the stores have this long to delete its batches before another one starts.
BATCH_DELETION_SECONDS = 10
# A refused import asks again within this time, so it has not paused.
BULK_RETRY_SECONDS = 3
MAX_OPEN_ATTEMPTS = 1024
ATTEMPT_TIMEOUT_SECONDS = 30
# An importer that sends at least this fast never appears to have paused.
BULK_BYTES_PER_SECOND = 40e6
# From this many uncompacted batches on, the gateways share one rate of batches, and none pauses for longer than the
# maximum. Each batch costs a commit, and a read for each of its shards (journal/decisions/small-ingests.md).
MIN_PACED_BATCH_COUNT = 128
BATCHES_PER_SECOND = 40
MAX_PAUSE_SECONDS = 2
USER_PREFIX_BYTES = 4
# The limits of the prefixes of one batch and of all batches. Each takes about 70 bytes in a set.
MAX_BATCH_USER_COUNT = 20_000
MAX_TRACKED_USER_COUNT = 400_000
_get_filtered_sequence = attrgetter("record.filtered_sequence")


@dataclass(frozen=True, slots=True)
class OpenIngestAttempt:
    filtered_sequence: int
    expiry_time: float
    is_bulk: bool = False
    cutoff_day: int = 0
    # The user prefixes of each entry that was admitted after `filtered_sequence`, in order. None stands for all.
    erased_prefixes: list[frozenset[int] | None] = field(default_factory=list)


def _decode_prefixes(data: bytes, item_size: int) -> frozenset[int]:
    """Return the first USER_PREFIX_BYTES of each item of `data`."""
    return frozenset(memoryview(data).cast("I")[:: item_size // USER_PREFIX_BYTES].tolist())


class IngestTracker:
    def __init__(
        self, write_batch: WriteBatch, stored: Mapping[str, bytes], shards: ShardTable, cipher: RouteCipher, now: float
    ) -> None:
        self._write_batch = write_batch
        self._cipher = cipher
        self._shards = shards
        self.attempts: dict[int, OpenIngestAttempt] = {}
        self.batches: dict[int, UncompactedBatch] = {}
        self.matrix = BatchMatrix(shards, MAX_SHARD_BATCHES)
        # The user prefixes of the batches that are filtered through the ledger's head, and their total count.
        self._batch_prefixes: dict[UncompactedBatch, frozenset[int]] = {}
        self._prefix_count = 0
        # Until then, another batch of the current bulk import is to be expected.
        self.bulk_end_time = -math.inf
        self._next_batch_time = -math.inf
        self._bulk_batch_count = 0
        # The batches through this number are compacted to make room. A refusal last found some left at this time.
        self._last_compacting_number = 0
        self._compaction_end_time = -math.inf
        # Every batch that is filtered through less than this sequence has `delays_purge`.
        self._marked_sequence = 0
        compacted_numbers = {
            key: np.array([shard.record.compacted_batch_number for shard in items])
            for key, items in shards.by_ensemble.items()
        }
        for record in sorted(load_values(stored, BATCH_PREFIX, BatchRecord), key=lambda record: record.batch.number):
            local_indexes = {
                key: indexes[compacted_numbers[key][indexes] < record.batch.number]
                for key, indexes in self._decode_indexes(self._open_routes(record)).items()
            }
            self._track_batch(record, local_indexes, now)

    def check_capacity(self) -> None:
        is_full = len(self.batches) >= MAX_UNCOMPACTED_BATCHES and (
            len(self.batches) >= MAX_TOTAL_BATCHES
            or self.count_pending_batches(self._shards.promoted) >= MAX_UNCOMPACTED_BATCHES
        )
        if is_full or len(self.attempts) >= MAX_OPEN_ATTEMPTS:
            raise OverloadedError(f"{len(self.batches)} batches await the trainers, and {len(self.attempts)} are open")

    def check_bulk_capacity(self, reports: Sequence[PollSweep], now: float) -> None:
        """Refuse an import's batch until its earlier ones are compacted, if most `reports` lack room for more.

        Where compaction cannot help, the stores themselves refuse the batch.
        """
        if 2 * sum(report.needs_compaction for report in reports) <= len(reports):
            return
        if not self._is_compacting() and now >= self._compaction_end_time + BATCH_DELETION_SECONDS:
            if not self._bulk_batch_count:
                return
            self._last_compacting_number = next(reversed(self.batches))
        if self._is_compacting():
            self._compaction_end_time = now
        self.bulk_end_time = max(self.bulk_end_time, now + BULK_RETRY_SECONDS)
        raise OverloadedError(f"the disks have room for more records once {len(self.batches)} batches are compacted")

    def _is_compacting(self) -> bool:
        return next(iter(self.batches), math.inf) <= self._last_compacting_number

    def count_pending_batches(self, shards: list[Shard]) -> int:
        """Return the number of batches from the oldest one that any of `shards` has yet to compact."""
        first_number = min(
            (shard.first_batch.record.batch.number for shard in shards if shard.first_batch), default=math.inf
        )
        return sum(number >= first_number for number in self.batches)

    def open_attempt(self, attempt_id: int, filtered_sequence: int, now: float, is_bulk: bool, cutoff_day: int) -> None:
        expiry_time = now + ATTEMPT_TIMEOUT_SECONDS
        self.attempts[attempt_id] = OpenIngestAttempt(filtered_sequence, expiry_time, is_bulk, cutoff_day)

    def reserve_next_batch(self, now: float) -> float:
        """Return how long a gateway that has just opened an attempt for small requests must wait before its next."""
        if len(self.batches) < MIN_PACED_BATCH_COUNT:
            return 0
        self._next_batch_time = min(max(self._next_batch_time, now) + 1 / BATCHES_PER_SECOND, now + MAX_PAUSE_SECONDS)
        return self._next_batch_time - now

    def close_attempt(self, attempt_id: int) -> OpenIngestAttempt:
        if attempt_id not in self.attempts:
            raise AttemptClosedError(f"the ingest attempt is closed: {attempt_id=}")
        return self.attempts.pop(attempt_id)

    def check_routes(self, routes: Routes) -> None:
        """A deposed leader can have opened an attempt with the id that its successor gave to the batch's gateway."""
        for key, indexes in self._decode_indexes(routes).items():
            if indexes[-1] >= len(self._shards.by_ensemble[key]):
                raise AttemptClosedError(f"the batch has the routes of another catalog: ensemble_id={key}")

    def close_all_attempts(self) -> None:
        self.attempts.clear()

    def add_batch(
        self, batch_number: int, batch_object: BatchObject, request: CommitBatch, attempt: OpenIngestAttempt, now: float
    ) -> list[Shard]:
        """Return the shards for which it is the first batch, or which now have MAX_SHARD_BATCHES."""
        new_batch = Batch(batch_number, batch_object, attempt.cutoff_day)
        sealed_routes = self._cipher.seal_routes(request.routes, batch_object.reference.key)
        record = BatchRecord(new_batch, attempt.filtered_sequence, b"", request.is_bulk, sealed_routes)
        self._write_batch.save(get_batch_key(batch_number), record)
        shards = self._track_batch(record, local_indexes := self._decode_indexes(request.routes), now)
        if not local_indexes:  # A copy job wrote the batch for an ensemble that was deleted meanwhile.
            self._release_batch(self.batches[batch_number])
        elif request.user_prefixes is not None and self._prefix_count < MAX_TRACKED_USER_COUNT:
            batch = self.batches[batch_number]
            self._batch_prefixes[batch] = _decode_prefixes(request.user_prefixes, USER_PREFIX_BYTES)
            self._prefix_count += len(self._batch_prefixes[batch])
            for erased_prefixes in attempt.erased_prefixes:
                self._advance_filtered_sequences([batch], erased_prefixes)
        return shards

    def admit_entry(self, entry: LedgerEntry) -> None:
        """Call this for every entry, in order."""
        if not self.attempts and not self._batch_prefixes:
            return
        # A wave's entry is assumed to match. Its retrains compact the batches, so a comparison would only take time.
        erased_prefixes = None
        if sum(len(item.tombstones) for item in entry.erasures) <= MAX_BATCH_USER_COUNT * TOMBSTONE_BYTES:
            erased_prefixes = _decode_prefixes(b"".join(item.tombstones for item in entry.erasures), TOMBSTONE_BYTES)
        for attempt in self.attempts.values():
            attempt.erased_prefixes.append(erased_prefixes)
        self._advance_filtered_sequences(list(self._batch_prefixes), erased_prefixes)

    def _advance_filtered_sequences(
        self, batches: list[UncompactedBatch], erased_prefixes: frozenset[int] | None
    ) -> None:
        """`erased_prefixes` are those of the entry after the `filtered_sequence` of each of `batches`."""
        for batch, prefixes in zip(batches, map(self._batch_prefixes.get, batches), strict=True):
            if prefixes is not None and erased_prefixes is not None and prefixes.isdisjoint(erased_prefixes):
                batch.record.filtered_sequence += 1
            else:
                self._forget_prefixes(batch)

    def _forget_prefixes(self, batch: UncompactedBatch) -> None:
        self._prefix_count -= len(self._batch_prefixes.pop(batch, ()))

    def _open_routes(self, record: BatchRecord) -> Routes:
        routes = self._cipher.open_routes(record.sealed_routes, record.batch.object.reference.key)
        return add_unsealed_route(routes, record.unsealed_route)

    def _decode_indexes(self, routes: Routes) -> dict[int, NDArray[np.intp]]:
        """Return the local indexes of the batch's shards, for each ensemble that still exists and has any."""
        return {key: decode_index_array(routes[key]) for key in self._shards.by_ensemble if routes.get(key)}

    def _track_batch(self, record: BatchRecord, local_indexes: dict[int, NDArray[np.intp]], now: float) -> list[Shard]:
        batch = self.batches[record.batch.number] = UncompactedBatch(record, now)
        self._marked_sequence = min(self._marked_sequence, record.filtered_sequence)
        if record.is_bulk:
            self._bulk_batch_count += 1
            upload_seconds = record.batch.object.reference.size / BULK_BYTES_PER_SECOND
            self.bulk_end_time = max(self.bulk_end_time, now + upload_seconds)
        return self.matrix.add_batch(batch, local_indexes)

    def advance_shard(self, shard: Shard) -> None:
        """Release the batches that `shard.record.compacted_batch_number` has reached."""
        for batch in self.matrix.remove_batches(shard, shard.record.compacted_batch_number):
            self._release_batch(batch)

    def _release_batch(self, batch: UncompactedBatch) -> None:
        del self.batches[batch.record.batch.number]
        self._bulk_batch_count -= batch.record.is_bulk
        self._forget_prefixes(batch)
        self._write_batch.save(get_batch_key(batch.record.batch.number), None)

    def close_expired_attempts(self, now: float) -> None:
        self.attempts = {key: attempt for key, attempt in self.attempts.items() if now < attempt.expiry_time}
        # An import has not paused while a batch is being written, however slow the disks or the links are.
        if any(attempt.is_bulk for attempt in self.attempts.values()):
            self.bulk_end_time = max(self.bulk_end_time, now)

    def mark_urgent_batches(self, purge_sequence: int) -> list[Shard]:
        """Mark the batches that a rewrite job must compact, and return the shards whose first batch is newly marked.

        The older half is compacted before MAX_UNCOMPACTED_BATCHES. One below `purge_sequence` delays a purge. Every
        earlier one is marked with it, because a shard examines only its first batch, whose sequence may be higher.
        """
        count, limit = len(self.batches), MAX_UNCOMPACTED_BATCHES
        # The compaction of an import's batches rewrites most segments, so it starts as late as possible.
        has_excess = count - self._bulk_batch_count >= limit // 4 or count >= limit * 7 // 8
        excess_count = count // 2 + 1 if has_excess else 0
        excess_count = max(excess_count, bisect_right(list(self.batches), self._last_compacting_number))
        excess = list(filterfalse(attrgetter("is_excess"), islice(self.batches.values(), excess_count)))
        unmarked = []
        if purge_sequence > self._marked_sequence:
            self._marked_sequence = purge_sequence
            unmarked = list(filterfalse(attrgetter("delays_purge"), self.batches.values()))
        sequences = map(_get_filtered_sequence, unmarked)
        delaying = unmarked[
            : max(compress(range(1, len(unmarked) + 1), map(purge_sequence.__gt__, sequences)), default=0)
        ]
        for batch in excess:
            batch.is_excess = True
        for batch in delaying:
            batch.delays_purge = True
        return [shard for batch in excess + delaying for shard in batch.first_shards]

    def get_filtered_sequence(self) -> float:
        """Return a sequence through which every batch, written or not, is filtered."""
        sequences = [attempt.filtered_sequence for attempt in self.attempts.values()]
        sequences += map(_get_filtered_sequence, self.batches.values())
        return min(sequences, default=math.inf)
