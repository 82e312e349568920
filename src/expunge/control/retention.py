"""Retention: advances the cluster's cutoff, and gives it to a few shards at a time. Days count from 1970 in UTC.

1. The cutoff is the last multiple of `step_days` that is at least `max_age_days` old. Every ensemble applies that same
   day, so all have the same records. The step is accepted with the setting, so a promotion does not move the cutoff.
2. It takes effect once the ledger and its archive have its entry, and never falls, so no restore or rollback undoes it.
3. It follows only an accepted setting and an accepted time. A new or lower `max_age_days` needs a confirmation. The
   accepted time advances with a leader's monotonic clock, and follows its wall clock only within
   MAX_CLOCK_STEP_SECONDS. A longer downtime cannot be told from a wrong clock, so both need a confirmation.
4. A shard applies it in an ordinary train job, and is never fenced for it.
"""

from collections import deque
from datetime import date, timedelta

from msgspec import Struct

from expunge.api import RetentionStatus
from expunge.config import Config
from expunge.control.erasure.archive_progress import ArchiveProgress
from expunge.control.loading import LoadedState
from expunge.control.nodes.trainers import TrainerPool
from expunge.control.shards import ShardTransitions
from expunge.control.state.entities import HEADER_KEY, Shard
from expunge.control.state.write_batch import load_values
from expunge.errors import ConflictError, StateChangedError, UnavailableError
from expunge.formats import LedgerEntry

RETENTION_KEY = "retention"
SECONDS_PER_DAY = 86_400
MAX_CLOCK_STEP_SECONDS = 3600
# To the next leader, the time since the last save is part of a step of the clock.
TIME_SAVE_INTERVAL_SECONDS = 600
# Each expiry retrains a shard from nothing, and an erasure does not preempt the job of another shard.
EXPIRY_SLOT_SHARE = 1 / 8
# While erasures use every slot, one expiry still starts after this long.
MAX_EXPIRY_DELAY_SECONDS = 60


class AcceptedRetention(Struct, frozen=True, array_like=True):
    max_age_days: int
    # The day of `unix_time`.
    day: int
    # 0 if release 0.2.0 stored this. It used the promoted ensemble's `slice_days`.
    step_days: int = 0
    # The accepted time. None if release 0.3.0 or an earlier one stored this.
    unix_time: float | None = None


def _convert_day(day: int) -> date | None:
    return date(1970, 1, 1) + timedelta(day) if day > 0 else None


class RetentionManager:
    def __init__(
        self,
        config: Config,
        state: LoadedState,
        trainers: TrainerPool,
        transitions: ShardTransitions,
        archive: ArchiveProgress,
        now: float,
    ) -> None:
        self._max_age_days = config.retention.max_age_days
        self._initial_slice_days = config.ensemble.slice_days
        self._state = state
        self._header = state.header
        self._trainers = trainers
        self._transitions = transitions
        self._archive = archive
        # The shards that are expiring or have an unarchived expiry. Each has the version of that expiry, or else 0.
        self._expiry_versions = {
            shard.record.index: 0 for shard in state.shards if shard.is_expiring or shard.record.has_unarchived_expiry
        }
        self._accepted = next(load_values(state.other_values, RETENTION_KEY, AcceptedRetention), None)
        # The accepted Unix time at the monotonic time `_reconcile_time`.
        self._accepted_time = self._accepted.unix_time if self._accepted else None
        self._reconcile_time = now
        # The cutoff and the catalog revision for which the next two were listed.
        self._listed_for = (0, 0)
        self._waiting_shards: deque[Shard] = deque()
        self._expiring_shards: list[Shard] = []
        self._progress_time = now

    def compute_due_cutoff(self, unix_time: float) -> int:
        """Return the cutoff that the ledger should have. It is above the header's until it is in effect."""
        if self._is_limit_accepted():
            unix_time = min(unix_time, self._get_accepted_time(unix_time))
            return max(self._get_recorded_cutoff(), self._compute_configured_cutoff(unix_time))
        return self._get_recorded_cutoff()

    def find_unrecorded_cutoff(self, unix_time: float) -> int:
        """Return the cutoff for the next ledger entry, or 0.

        A cluster without records writes none, so a wrong setting there is not permanent, and cannot reach a backup that
        is restored into it.
        """
        cutoff_day = self.compute_due_cutoff(unix_time)
        return cutoff_day if cutoff_day > self._get_recorded_cutoff() and self._header.last_batch_number else 0

    def admit_entry(self, entry: LedgerEntry) -> None:
        if entry.cutoff_day > self._header.unarchived_cutoff_day:
            self._header.unarchived_cutoff_day = entry.cutoff_day
            self._header.unarchived_cutoff_sequence = entry.sequence
            self._apply_archived_cutoff()

    def is_cutoff_pending(self, unix_time: float) -> bool:
        return self._compute_next_cutoff(unix_time) > self._header.cutoff_day

    def check_cutoff_in_effect(self, unix_time: float) -> None:
        if self.is_cutoff_pending(unix_time):
            raise UnavailableError(
                "the new retention cutoff takes effect once the ledger and its archive have it; see `expunge status`"
            )

    def confirm_setting(self, max_age_days: int, unix_time: float, seen_cutoff: date | None) -> None:
        if max_age_days != self._max_age_days:
            raise ConflictError(
                f"the leader's [retention] max_age_days is {self._max_age_days or 'not set'}, not {max_age_days}: set"
                " it on every node and restart them first"
            )
        status = self.create_status(unix_time)
        if seen_cutoff and status and status.unconfirmed_cutoff and status.unconfirmed_cutoff > seen_cutoff:
            raise StateChangedError(
                f"the cutoff has advanced to {status.unconfirmed_cutoff} since this request was sent: check the"
                " leader's clock, and confirm again"
            )
        self._accepted_time = unix_time
        self._save_acceptance(max_age_days, self._get_step_days(), unix_time)

    def reconcile_retention(self, now: float, unix_time: float) -> None:
        if self._accepted_time is not None:
            self._accepted_time += now - self._reconcile_time
        self._accepted_time, self._reconcile_time = self._get_accepted_time(unix_time), now
        self._update_acceptance(self._accepted_time)
        self._apply_archived_cutoff()
        if self._header.cutoff_day:
            self._start_expiries(now)

    def record_archived_expiries(self, version: int) -> None:
        """Call this at the end of each iteration. `version` includes its changes."""
        for index, expiry_version in list(self._expiry_versions.items()):
            shard = self._state.shards.find_shard(index)
            if shard and shard.is_expiring:
                continue
            if shard and shard.record.has_unarchived_expiry:
                self._expiry_versions[index] = expiry_version or version
                if self._archive.delays_acknowledgment(0, self._expiry_versions[index]):
                    continue
                self._transitions.mark_expiry_archived(shard)
            del self._expiry_versions[index]

    def create_status(self, unix_time: float) -> RetentionStatus | None:
        cutoff_day = self.compute_due_cutoff(unix_time)
        if self._max_age_days is None and not cutoff_day:
            return None
        configured_day = self._compute_configured_cutoff(unix_time)
        return RetentionStatus(
            self._max_age_days,
            cutoff=_convert_day(self._header.cutoff_day if self.is_cutoff_pending(unix_time) else cutoff_day),
            pending_shards=self.count_pending_shards(list(self._state.shards), unix_time),
            unconfirmed_cutoff=_convert_day(configured_day) if configured_day > cutoff_day else None,
        )

    def count_pending_shards(self, shards: list[Shard], unix_time: float) -> int:
        if not (cutoff_day := self._compute_next_cutoff(unix_time)):
            return 0
        return sum(item.record.trained_cutoff_day < cutoff_day or item.record.has_unarchived_expiry for item in shards)

    def _get_recorded_cutoff(self) -> int:
        return max(self._header.cutoff_day, self._header.unarchived_cutoff_day)

    def _compute_next_cutoff(self, unix_time: float) -> int:
        return self.find_unrecorded_cutoff(unix_time) or self._get_recorded_cutoff()

    def _apply_archived_cutoff(self) -> None:
        header = self._header
        is_archived = not self._archive.delays_acknowledgment(header.unarchived_cutoff_sequence, 0)
        if header.unarchived_cutoff_day > header.cutoff_day and is_archived:
            header.cutoff_day = header.unarchived_cutoff_day
            self._state.write_batch.save(HEADER_KEY, header)

    def _advance_shard_cutoff(self, shard: Shard) -> None:
        self._transitions.advance_cutoff(shard, self._header.cutoff_day)
        self._expiry_versions[shard.record.index] = 0

    def _compute_configured_cutoff(self, unix_time: float) -> int:
        if self._max_age_days is None:
            return 0
        step_days = self._get_step_days()
        return max(0, int(unix_time // SECONDS_PER_DAY) - self._max_age_days) // step_days * step_days

    def _get_step_days(self) -> int:
        """Return the accepted step. A new or lower setting needs a confirmation, so it may take another."""
        promoted_days = self._state.shards.catalog.get_ensemble(None).specification.ensemble.slice_days
        if self._accepted is None or (self._max_age_days or 0) < self._accepted.max_age_days:
            return min(self._initial_slice_days, promoted_days)
        return self._accepted.step_days or promoted_days

    def _is_limit_accepted(self) -> bool:
        if self._max_age_days is None:
            return False
        is_confirmed = self._accepted is not None and self._max_age_days >= self._accepted.max_age_days
        return is_confirmed or self._header.last_batch_number == 0

    def _get_accepted_time(self, unix_time: float) -> float:
        if self._accepted is None or self._header.last_batch_number == 0:
            return unix_time
        if self._accepted_time is None:
            day_start = self._accepted.day * SECONDS_PER_DAY
            expected_time = min(max(unix_time, day_start), day_start + SECONDS_PER_DAY - 1)
        else:
            expected_time = self._accepted_time
        return unix_time if abs(unix_time - expected_time) <= MAX_CLOCK_STEP_SECONDS else expected_time

    def _update_acceptance(self, accepted_time: float) -> None:
        accepted = self._accepted
        if self._max_age_days is None:
            if accepted is not None:  # The next limit is a new one.
                self._accepted = None
                self._state.write_batch.save(RETENTION_KEY, None)
            return
        limit = self._max_age_days, self._get_step_days()
        if self._is_limit_accepted() and (accepted is None or limit != (accepted.max_age_days, accepted.step_days)):
            self._save_acceptance(*limit, accepted_time)
        elif accepted and abs(accepted_time - (accepted.unix_time or 0)) >= TIME_SAVE_INTERVAL_SECONDS:
            self._save_acceptance(accepted.max_age_days, accepted.step_days, accepted_time)

    def _save_acceptance(self, max_age_days: int, step_days: int, unix_time: float) -> None:
        self._accepted = AcceptedRetention(max_age_days, int(unix_time // SECONDS_PER_DAY), step_days, unix_time)
        self._state.write_batch.save(RETENTION_KEY, self._accepted)

    def _start_expiries(self, now: float) -> None:
        shards, cutoff_day = self._state.shards, self._header.cutoff_day
        if self._listed_for != (cutoff_day, shards.catalog.revision):
            self._listed_for, self._progress_time = (cutoff_day, shards.catalog.revision), now
            for shard in shards:
                if shard.record.manifest is None:  # It has no checkpoint to lose.
                    self._advance_shard_cutoff(shard)
            self._expiring_shards = [shard for shard in shards if shard.is_expiring]
            self._waiting_shards = deque(shard for shard in shards if shard.record.cutoff_day < cutoff_day)
        # A shard whose jobs fail, or which waits for its build, must not delay the others.
        self._expiring_shards = [
            shard for shard in self._expiring_shards if shard.is_expiring and shard.is_built and shard.error is None
        ]
        if self._expiring_shards:
            self._progress_time = now
        erasures, slot_count = self._state.erasures, self._trainers.count_slots("train")
        if erasures.wave.unretrained_erasure_count or len(erasures.untrained_shards) >= slot_count:
            max_count = int(now >= self._progress_time + MAX_EXPIRY_DELAY_SECONDS)
        else:
            max_count = max(1, int(slot_count * EXPIRY_SLOT_SHARE))
        while self._waiting_shards and len(self._expiring_shards) < max_count:
            self._expiring_shards.append(self._waiting_shards.popleft())
            self._advance_shard_cutoff(self._expiring_shards[-1])
