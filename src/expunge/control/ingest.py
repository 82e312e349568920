"""Ingest attempts, and the batches that some shard has not yet folded."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from itertools import islice

from expunge.control.journal import Journal, load_values
from expunge.control.state import BatchRecord, Shard, UnfoldedBatch, decode_shard_indexes
from expunge.errors import AttemptClosedError, OverloadedError
from expunge.formats import Batch, BatchObject
from expunge.protocol import CommitBatch

MAX_UNFOLDED_BATCHES = 4096
MAX_OPEN_ATTEMPTS = 1024
ATTEMPT_TIMEOUT_SECONDS = 30
# An importer that sends at least this fast never appears to have paused.
BULK_BYTES_PER_SECOND = 40e6


@dataclass(frozen=True, slots=True)
class OpenIngestAttempt:
    filtered_sequence: int
    expiry_time: float


class IngestTracker:
    def __init__(self, journal: Journal, stored: Mapping[str, bytes], shards: list[Shard], now: float) -> None:
        self._journal = journal
        self._shards = shards
        self.attempts: dict[int, OpenIngestAttempt] = {}
        self.batches: dict[int, UnfoldedBatch] = {}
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
        self, batch_number: int, batch_object: BatchObject, request: CommitBatch, filtered_sequence: int, now: float
    ) -> list[Shard]:
        """Return the shards that have records in the batch."""
        record = BatchRecord(
            Batch(batch_number, batch_object), filtered_sequence, request.shard_indexes, request.is_bulk
        )
        self._journal.save(f"batch/{batch_number}", record)
        return self._track_batch(record, now)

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
