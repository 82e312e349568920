"""What a job needs besides its snapshot."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError
from dataclasses import dataclass, field

from expunge.config import TrainingSpecification
from expunge.data.tombstones.index import TombstoneIndex
from expunge.errors import InvariantError
from expunge.formats import ObjectReference, create_object_key, get_shard_group
from expunge.protocol import Job
from expunge.training.audit_tombstones import AuditTombstones
from expunge.training.batch_reader import BatchIndexCache
from expunge.training.objects import ObjectAccess
from expunge.training.training_state import TrainingState

CANCELLATION_POLL_SECONDS = 0.05
# Under load, the next job needs about this long to be dispatched and to read its first objects.
_ANNOUNCEMENT_SECONDS = 0.05


@contextlib.contextmanager
def hold_lock(lock: threading.Lock, cancellation: threading.Event) -> Iterator[None]:
    """Raise CancelledError if `cancellation` is set during the wait for `lock`."""
    while not lock.acquire(timeout=CANCELLATION_POLL_SECONDS):
        if cancellation.is_set():
            raise CancelledError
    try:
        yield
    finally:
        lock.release()


def _refuse_state() -> contextlib.AbstractContextManager[TrainingState]:
    raise InvariantError("only a train or audit job has a training state")


@dataclass(frozen=True, kw_only=True)
class JobContext:
    job: Job
    specification: TrainingSpecification
    # For a plug-in, this waits until its process has started and no other job uses it.
    open_state: Callable[[], contextlib.AbstractContextManager[TrainingState]] = _refuse_state
    objects: ObjectAccess
    # These end with the snapshot's `ledger_head`. An audit has only the second, and every other job only the first.
    tombstones: TombstoneIndex
    audit_tombstones: AuditTombstones = field(default_factory=AuditTombstones)
    # Sends CommitCheckpoints with the given manifest and waits for the reply. May raise ExpungeError.
    commit_checkpoints: Callable[[ObjectReference], None]
    # Sends AnnounceJobEnd without waiting. Only the first call has an effect.
    announce_end: Callable[[], None] = lambda: None
    # Shared by the jobs of one trainer, of which only one may train at a time.
    training_lock: threading.Lock = field(default_factory=threading.Lock)
    # Waits while earlier pipelined jobs compute.
    yield_to_earlier_jobs: Callable[[], None] = lambda: None
    batch_indexes: BatchIndexCache = field(default_factory=BatchIndexCache)
    cancellation: threading.Event = field(default_factory=threading.Event)
    min_slice_seconds: float = 0
    progress_interval_seconds: float = 2
    # Receives the job's estimated remaining duration after each slice.
    record_remaining_seconds: Callable[[float], None] = lambda seconds: None

    def check_cancellation(self, wait_seconds: float = 0) -> None:
        """Raise CancelledError if the job is cancelled now or within `wait_seconds`. Earlier jobs may run first."""
        self.yield_to_earlier_jobs()
        if self.cancellation.wait(wait_seconds) if wait_seconds > 0 else self.cancellation.is_set():
            raise CancelledError

    def hold_training_lock(self) -> contextlib.AbstractContextManager[None]:
        return hold_lock(self.training_lock, self.cancellation)

    def report_progress(self, remaining_seconds: float) -> None:
        """Announce the end of the job if the next one needs `remaining_seconds` to become ready to train."""
        self.record_remaining_seconds(remaining_seconds)
        if remaining_seconds <= _ANNOUNCEMENT_SECONDS:
            self.announce_end()

    def create_key(self, name: str) -> str:
        """Return the key of an object of this attempt. `name` must be unique within the attempt."""
        return create_object_key(get_shard_group(self.job.snapshot.shard_index), self.job.attempt_id, name)
