"""Sends an agent each uncompacted batch's reference once. Its jobs, which have about 100 each, list only their numbers.

The agent states what it has in each poll, and restores the jobs before its trainers get them. So the leader keeps no
session, and no other process knows this encoding (journal/decisions/job-messages.md).
"""

from itertools import takewhile
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from expunge.control.ingest import MAX_TOTAL_BATCHES
from expunge.control.state.entities import UncompactedBatch
from expunge.formats import Batch, Message
from expunge.protocol import Job, JobAssignment

# A cache keeps the compacted batches that follow the oldest uncompacted one. It starts again above this size.
MAX_CACHED_BATCH_COUNT = 4 * MAX_TOTAL_BATCHES
_get_number = attrgetter("number")


class BatchCursor(Message, frozen=True):
    """The agent has every uncompacted batch through `last_number`."""

    # Random for each term, because a rollback repeats the numbers of batches and of terms.
    term_id: bytes = b""
    last_number: int = 0


class BatchDelta(Message, frozen=True):
    cursor: BatchCursor
    # The batches below this number are compacted.
    first_number: int
    # Those that follow the poll's cursor, or all if that is of another term.
    batches: list[Batch]
    # By attempt id, the batches that a job's snapshot omits.
    omitted_numbers: dict[int, list[int]]


def _replace_batches(job: Job, batches: list[Batch]) -> Job:
    return replace(job, snapshot=replace(job.snapshot, batches=batches))


def omit_batches(
    assignments: list[JobAssignment], cursor: BatchCursor, term_id: bytes, batches: dict[int, UncompactedBatch]
) -> tuple[list[JobAssignment], BatchDelta | None]:
    """Return `assignments` without the jobs' batches, and what restores them. `batches` is ordered by number."""
    omitted_numbers: dict[int, list[int]] = {}

    def omit_job_batches(job: Job) -> Job:
        numbers = list(map(_get_number, job.snapshot.batches))
        if not numbers or not all(map(batches.__contains__, numbers)):  # An adopted job may name any batch.
            return job
        omitted_numbers[job.attempt_id] = numbers
        return _replace_batches(job, [])

    assignments = [
        replace(item, new_jobs=list(map(omit_job_batches, item.new_jobs))) if item.new_jobs else item
        for item in assignments
    ]
    if not omitted_numbers:
        return assignments, None
    known_number = cursor.last_number if cursor.term_id == term_id else 0
    new_numbers = list(takewhile(known_number.__lt__, reversed(batches)))
    new_batches = [batches[number].record.batch for number in new_numbers]
    cursor = BatchCursor(term_id, new_numbers[0] if new_numbers else known_number)
    return assignments, BatchDelta(cursor, next(iter(batches)), new_batches, omitted_numbers)


class BatchCache(NamedTuple):
    """What an agent has. Polls overlap, and a reply refers to its own poll's cache, so no `batches` ever shrinks."""

    cursor: BatchCursor
    batches: dict[int, Batch]

    def apply_delta(self, delta: BatchDelta) -> "BatchCache":
        batches = self.batches if delta.cursor.term_id == self.cursor.term_id else {}
        if len(batches) > 2 * (delta.cursor.last_number - delta.first_number + 1):
            batches = {number: batch for number, batch in batches.items() if number >= delta.first_number}
        batches.update(zip(map(_get_number, delta.batches), delta.batches, strict=True))
        return BatchCache(delta.cursor, batches)

    def restore_batches(self, assignment: JobAssignment, delta: BatchDelta) -> JobAssignment:
        """`delta` has been applied to this cache."""
        jobs = [
            _replace_batches(job, list(map(self.batches.__getitem__, numbers)))
            if (numbers := delta.omitted_numbers.get(job.attempt_id))
            else job
            for job in assignment.new_jobs
        ]
        return replace(assignment, new_jobs=jobs)
