"""I6: when no predictor can still answer from a version below a given one.

A predictor renews its lease only while its registration key exists. To stop waiting for one that does not answer, the
leader deletes the key, and forgets the predictor one lease after that commit. A predictor that was only slow finds the
key missing and registers again under the same id, without a pause in its predictions. A wrong suspicion thus costs two
writes, so the leader can afford one after a fraction of a second.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from msgspec import Struct

from expunge.control.write_batch import MAX_REGISTRATION_WRITES, WriteBatch, load_values
from expunge.errors import UnavailableError
from expunge.formats import get_registration_key
from expunge.protocol import PollVersion, RegisterPredictor

# The leader's clock may run this much faster than a predictor's.
MAX_CLOCK_DRIFT = 0.05
# A predictor that has not polled for this share of a lease, and MIN_SILENCE_SECONDS, is removed.
SILENCE_LEASE_SHARE = 0.5
MIN_SILENCE_SECONDS = 2
# A predictor polls again as soon as it has a reply. It is unresponsive if it has not done so after this time.
NEXT_POLL_TIMEOUT_SECONDS = 0.25


class RegistrationRecord(Struct, array_like=True):
    id: str
    node_name: str
    url: str
    lease_seconds: float
    # A removed predictor stays on record, so that a new leader also waits for its lease.
    is_removed: bool = False


@dataclass(slots=True)
class Registration:
    record: RegistrationRecord
    contact_time: float
    confirmed_version: int = 0
    loaded_prefetch_number: int = 0
    loaded_ensemble_ids: tuple[int, ...] = ()
    predictions_per_second: float = 0
    # The predictor's last poll, until it is answered.
    held_poll: PollVersion | None = None
    is_unresponsive: bool = False
    # Not durable unless `record.is_removed`: a new leader assumes that the key exists, and deletes it again.
    is_key_deleted: bool = False
    # When the deletion of the key was committed, or this leader took over.
    removal_time: float = math.inf

    def get_lease_end_time(self, start_time: float) -> float:
        """Return when a lease from a sync that started before `start_time` has expired."""
        return start_time + self.record.lease_seconds * (1 + MAX_CLOCK_DRIFT)


class PredictorRegistry:
    """Every predictor that may hold a lease."""

    def __init__(self, write_batch: WriteBatch, stored: Mapping[str, bytes], lease_seconds: float, now: float) -> None:
        self._write_batch = write_batch
        self._lease_seconds = lease_seconds
        self._uncommitted_removals: list[Registration] = []
        self.registrations: dict[str, Registration] = {}
        for record in load_values(stored, "predictor/", RegistrationRecord):
            self.registrations[record.id] = registration = Registration(record, contact_time=now)
            if record.is_removed:
                registration.is_key_deleted = True
                self._uncommitted_removals.append(registration)

    def is_version_enforced(self, version: int, commit_time: float, now: float) -> bool:
        """Return whether every later prediction is at `version` or above, given that it was committed by then."""
        return all(
            registration.confirmed_version >= version or now >= registration.get_lease_end_time(commit_time)
            for registration in self.registrations.values()
        )

    def get_loaded_prefetch_number(self) -> float:
        """Return the last announcement whose models every responsive predictor has loaded."""
        numbers = (item.loaded_prefetch_number for item in self.list_registered() if not item.is_unresponsive)
        return min(numbers, default=math.inf)

    def list_registered(self) -> list[Registration]:
        return [registration for registration in self.registrations.values() if not registration.record.is_removed]

    def get_prediction_rate(self, now: float) -> float:
        recent = (item for item in self.list_registered() if now - item.contact_time < MIN_SILENCE_SECONDS)
        return round(math.fsum(registration.predictions_per_second for registration in recent), 1)

    def register_predictor(self, request: RegisterPredictor, now: float) -> None:
        """A known id gets its key again. The new Registration replaces the old, and so cancels its removal."""
        self._reserve_write()
        lease_seconds = max(request.lease_seconds, self._lease_seconds)
        record = RegistrationRecord(request.registration_id, request.node_name, request.url, lease_seconds)
        self.registrations[record.id] = Registration(record, now, request.confirmed_version)
        self._write_batch.save(f"predictor/{record.id}", record)
        self._write_batch.publish(get_registration_key(record.id), True)

    def release_predictor(self, registration_id: str) -> None:
        if registration_id in self.registrations:
            self._reserve_write()
            self._write_batch.publish(get_registration_key(registration_id), None)
            self._forget_predictor(registration_id)

    def record_poll(self, request: PollVersion, now: float) -> None:
        if registration := self.registrations.get(request.registration_id):
            registration.contact_time = now
            registration.held_poll, registration.is_unresponsive = request, False
            registration.confirmed_version = max(registration.confirmed_version, request.confirmed_version)
            registration.loaded_prefetch_number = request.loaded_prefetch_number
            registration.loaded_ensemble_ids = request.loaded_ensemble_ids
            registration.predictions_per_second = request.predictions_per_second

    def record_reply(self, request: PollVersion, now: float) -> None:
        if registration := self.registrations.get(request.registration_id):
            # The predictor could not poll again while this poll was held, however long a commit took.
            registration.contact_time = now
            if registration.held_poll is request:
                registration.held_poll = None

    def suspend_unresponsive_predictors(self) -> None:
        """Stop their renewals, so that the wait for their leases overlaps the retrains of the pending erasures."""
        for registration in self.registrations.values():
            is_due = registration.is_unresponsive and not registration.is_key_deleted
            if is_due and self._write_batch.reserve_registration_write():
                self._delete_key(registration)

    def remove_timed_out_predictors(self, now: float) -> None:
        for registration in list(self.registrations.values()):
            record = registration.record
            silence_seconds = max(record.lease_seconds * SILENCE_LEASE_SHARE, MIN_SILENCE_SECONDS)
            idle_seconds = now - registration.contact_time
            registration.is_unresponsive = registration.held_poll is None and idle_seconds > NEXT_POLL_TIMEOUT_SECONDS
            if now >= registration.get_lease_end_time(registration.removal_time):
                self._forget_predictor(record.id)
            elif (
                not record.is_removed
                and idle_seconds > silence_seconds
                and self._write_batch.reserve_registration_write()
            ):
                record.is_removed = True
                self._write_batch.save(f"predictor/{record.id}", record)
                self._delete_key(registration)

    def _delete_key(self, registration: Registration) -> None:
        if not registration.is_key_deleted:
            registration.is_key_deleted = True
            self._uncommitted_removals.append(registration)
            self._write_batch.publish(get_registration_key(registration.record.id), None)

    def handle_commit(self, now: float) -> None:
        for registration in self._uncommitted_removals:
            registration.removal_time = now
        self._uncommitted_removals.clear()

    def _forget_predictor(self, registration_id: str) -> None:
        del self.registrations[registration_id]
        self._write_batch.save(f"predictor/{registration_id}", None)

    def _reserve_write(self) -> None:
        if not self._write_batch.reserve_registration_write():
            raise UnavailableError(
                f"the next commit already has {MAX_REGISTRATION_WRITES} predictor registration writes"
            )
