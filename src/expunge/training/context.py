"""What a job needs besides its snapshot."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError
from dataclasses import dataclass, field

from expunge.config import TrainingSpecification
from expunge.data.tombstones.index import TombstoneIndex
from expunge.formats import ObjectReference, create_object_key, get_shard_group
from expunge.models.base import Model
from expunge.protocol import Job
from expunge.training.audit_tombstones import AuditTombstones
from expunge.training.batch_reader import BatchIndexCache
from expunge.training.objects import ObjectAccess

_LOCK_POLL_SECONDS = 0.05
# Under load, the next job needs about this long to be dispatched and to read its first objects.
_ANNOUNCEMENT_SECONDS = 0.05


@dataclass(frozen=True, kw_only=True)
class JobContext:
    job: Job
    specification: TrainingSpecification
    # May construct a plug-in, which only a train or audit job can do without disturbing another plug-in.
    load_model: Callable[[], Model]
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
    batch_indexes: BatchIndexCache = field(default_factory=BatchIndexCache)
    cancellation: threading.Event = field(default_factory=threading.Event)
    min_slice_seconds: float = 0
    progress_interval_seconds: float = 2

    @property
    def model(self) -> Model:
        return self.load_model()

    def check_cancellation(self, wait_seconds: float = 0) -> None:
        """Raise CancelledError if the job is cancelled now or within `wait_seconds`."""
        if self.cancellation.wait(wait_seconds) if wait_seconds > 0 else self.cancellation.is_set():
            raise CancelledError

    @contextlib.contextmanager
    def hold_training_lock(self) -> Iterator[None]:
        while not self.training_lock.acquire(timeout=_LOCK_POLL_SECONDS):
            self.check_cancellation()
        try:
            yield
        finally:
            self.training_lock.release()

    def report_progress(self, remaining_seconds: float) -> None:
        """Announce the end of the job if the next one needs `remaining_seconds` to become ready to train."""
        if remaining_seconds <= _ANNOUNCEMENT_SECONDS:
            self.announce_end()

    def create_key(self, name: str) -> str:
        """Return the key of an object of this attempt. `name` must be unique within the attempt."""
        return create_object_key(get_shard_group(self.job.snapshot.shard_index), self.job.attempt_id, name)
