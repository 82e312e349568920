"""Ingest attempts, and the batches that some shard has not yet folded.

A batch is *filtered through* a sequence if it holds no record that was erased through it, and it delays the purge of
later erasures (P8). The gateway filters it through the ledger's head at the time. The leader then advances that past
each entry that names none of the batch's users, which it knows by prefixes of their keyed hashes. The prefixes stay in
memory: without them, as after a change of leader, a batch may hold any user.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import islice

from expunge.control.journal import Journal, load_values
from expunge.control.state import BatchRecord, Shard, UnfoldedBatch, decode_shard_indexes
from expunge.errors import AttemptClosedError, OverloadedError
from expunge.formats import TOMBSTONE_BYTES, Batch, BatchObject, LedgerEntry
from expunge.protocol import CommitBatch

MAX_UNFOLDED_BATCHES = 4096
MAX_OPEN_ATTEMPTS = 1024
ATTEMPT_TIMEOUT_SECONDS = 30
# An importer that sends at least this fast never appears to have paused.
BULK_BYTES_PER_SECOND = 40e6
USER_PREFIX_BYTES = 4
# The limits of the prefixes of one batch and of all batches. Each takes about 70 bytes in a set.
MAX_BATCH_USER_COUNT = 20_000
MAX_TRACKED_USER_COUNT = 400_000


@dataclass(frozen=True, slots=True)
class OpenIngestAttempt:
    filtered_sequence: int
    expiry_time: float
    # The user prefixes of each entry that was admitted after `filtered_sequence`, in order.
    erased_prefixes: list[frozenset[int]] = field(default_factory=list)


def _decode_prefixes(data: bytes, item_size: int) -> frozenset[int]:
    """Return the first USER_PREFIX_BYTES of each item of `data`."""
    return frozenset(memoryview(data).cast("I")[:: item_size // USER_PREFIX_BYTES].tolist())


class IngestTracker:
    def __init__(self, journal: Journal, stored: Mapping[str, bytes], shards: list[Shard], now: float) -> None:
        self._journal = journal
        self._shards = shards
        self.attempts: dict[int, OpenIngestAttempt] = {}
        self.batches: dict[int, UnfoldedBatch] = {}
        # The user prefixes of the batches that are filtered through the ledger's head, and their total count.
        self._batch_prefixes: dict[UnfoldedBatch, frozenset[int]] = {}
        self._prefix_count = 0
        # Until then, another batch of the current bulk import is to be expected.
        self.bulk_end_time = -math.inf
        for record in sorted(load_values(stored, "batch/", BatchRecord), key=lambda record: record.batch.number):
            self._track_batch(record, now)

    def check_capacity(self) -> None:
        if len(self.batches) >= MAX_UNFOLDED_BATCHES or len(self.attempts) >= MAX_OPEN_ATTEMPTS:
            raise OverloadedError(f"{len(self.batches)} batches await the trainers, and {len(self.attempts)} are open")

    def open_attempt(self, attempt_id: int, filtered_sequence: int, now: float) -> None:
        self.attempts[attempt_id] = OpenIngestAttempt(filtered_sequence, now + ATTEMPT_TIMEOUT_SECONDS)

    def close_attempt(self, attempt_id: int) -> OpenIngestAttempt:
        if attempt_id not in self.attempts:
            raise AttemptClosedError(f"the ingest attempt is closed: {attempt_id=}")
        return self.attempts.pop(attempt_id)

    def add_batch(
        self, batch_number: int, batch_object: BatchObject, request: CommitBatch, attempt: OpenIngestAttempt, now: float
    ) -> list[Shard]:
        """Return the shards that have records in the batch."""
        record = BatchRecord(
            Batch(batch_number, batch_object), attempt.filtered_sequence, request.shard_indexes, request.is_bulk
        )
        self._journal.save(f"batch/{batch_number}", record)
        shards = self._track_batch(record, now)
        if request.user_prefixes is not None and self._prefix_count < MAX_TRACKED_USER_COUNT:
            batch = self.batches[batch_number]
            self._batch_prefixes[batch] = _decode_prefixes(request.user_prefixes, USER_PREFIX_BYTES)
            self._prefix_count += len(self._batch_prefixes[batch])
            for erased_prefixes in attempt.erased_prefixes:
                self._advance_filtered_sequence(batch, erased_prefixes)
        return shards

    def admit_entry(self, entry: LedgerEntry) -> None:
        """Call this for every entry, in order."""
        if not self.attempts and not self._batch_prefixes:
            return
        erased_prefixes = _decode_prefixes(b"".join(item.tombstones for item in entry.erasures), TOMBSTONE_BYTES)
        for attempt in self.attempts.values():
            attempt.erased_prefixes.append(erased_prefixes)
        for batch in list(self._batch_prefixes):
            self._advance_filtered_sequence(batch, erased_prefixes)

    def _advance_filtered_sequence(self, batch: UnfoldedBatch, erased_prefixes: frozenset[int]) -> None:
        """`erased_prefixes` are those of the entry after the batch's `filtered_sequence`."""
        if batch in self._batch_prefixes and self._batch_prefixes[batch].isdisjoint(erased_prefixes):
            batch.record.filtered_sequence += 1
        else:
            self._forget_prefixes(batch)

    def _forget_prefixes(self, batch: UnfoldedBatch) -> None:
        self._prefix_count -= len(self._batch_prefixes.pop(batch, ()))

    def _track_batch(self, record: BatchRecord, now: float) -> list[Shard]:
        batch = self.batches[record.batch.number] = UnfoldedBatch(record, now)
        if record.is_bulk:
            upload_seconds = record.batch.object.reference.size / BULK_BYTES_PER_SECOND
            self.bulk_end_time = max(self.bulk_end_time, now + upload_seconds)
        shards = [self._shards[shard_index] for shard_index in decode_shard_indexes(record.shard_indexes)]
        shards = [shard for shard in shards if shard.record.folded_batch_number < record.batch.number]
        for shard in shards:
            shard.batches.append(batch)
        batch.unfolded_count = len(shards)
        return shards

    def advance_shard(self, shard: Shard) -> None:
        """Release the batches that `shard.record.folded_batch_number` has reached."""
        while shard.batches and shard.batches[0].record.batch.number <= shard.record.folded_batch_number:
            batch = shard.batches.popleft()
            batch.unfolded_count -= 1
            if batch.unfolded_count == 0:
                del self.batches[batch.record.batch.number]
                self._forget_prefixes(batch)
                self._journal.save(f"batch/{batch.record.batch.number}", None)

    def close_expired_attempts(self, now: float) -> None:
        self.attempts = {key: attempt for key, attempt in self.attempts.items() if now < attempt.expiry_time}

    def get_excess_batch_number(self) -> int:
        """Return the batch number through which to fold, so that ingest stays far from MAX_UNFOLDED_BATCHES."""
        if len(self.batches) < MAX_UNFOLDED_BATCHES // 4:
            return 0
        return next(islice(self.batches, len(self.batches) // 2, None))

    def get_filtered_sequence(self) -> float:
        """Return a sequence through which every batch, written or not, is filtered."""
        sequences = [attempt.filtered_sequence for attempt in self.attempts.values()]
        sequences += [batch.record.filtered_sequence for batch in self.batches.values()]
        return min(sequences, default=math.inf)
