"""Tells a wave, which ends, from steady erasures, which do not.

Other work yields to a wave, and a wave may use the whole margin above the vote floor. If steady erasures were treated
alike, purges would wait and that margin would be out of the vote for as long as they continue. So among steady
erasures, only a backlog above the capacity of the slots is a wave (journal/decisions/steady-erasures.md).
"""

import math
from collections.abc import Collection
from dataclasses import dataclass

from expunge.control import scheduler
from expunge.control.erasure.tracker import ErasureTracker
from expunge.control.nodes.trainers import TrainerPool
from expunge.control.scheduling.job_classes import ClusterConditions
from expunge.control.state.entities import Erasure, Shard


@dataclass(slots=True)
class _Period:
    """The latest events that have followed each other within `max_gap_seconds`."""

    max_gap_seconds: float
    first_time: float = -math.inf
    last_time: float = -math.inf

    def record_event(self, now: float) -> None:
        self.first_time, self.last_time = self.first_time if self._is_open(now) else now, now

    def has_lasted(self, seconds: float, now: float) -> bool:
        return self._is_open(now) and self.last_time >= self.first_time + seconds

    def _is_open(self, now: float) -> bool:
        return now <= self.last_time + self.max_gap_seconds


class ErasureLoad:
    def __init__(self, conditions: ClusterConditions, erasures: ErasureTracker, trainers: TrainerPool) -> None:
        self._conditions = conditions
        self._erasures = erasures
        self._trainers = trainers
        self._arrivals = _Period(2 * scheduler.BURST_GAP_SECONDS)
        # Near the capacity a backlog comes and goes. If each were a new wave, it would keep stopping the rewrites.
        self._wave_period = _Period(scheduler.MAX_YIELD_SECONDS)
        # The last erasure that belongs to a wave. `wave_shards` are the promoted ones that have yet to apply one.
        self._wave_sequence = 0
        self._wave_admission_time = self._last_training_time = -math.inf

    def update_conditions(self, admitted_erasures: list[Erasure], shards: Collection[Shard]) -> None:
        """`shards` are those whose pending erasures may have changed."""
        conditions, now, slot_count = self._conditions, self._conditions.now, len(self._trainers.trainers)
        sequence = max((erasure.sequence for erasure in admitted_erasures if not erasure.is_individual), default=0)
        if sequence and self._are_retrains_short():
            self._arrivals.record_event(now)
        conditions.are_erasures_steady = self._arrivals.has_lasted(scheduler.MAX_SHORT_JOB_SECONDS, now)
        job_count = len(self._erasures.untrained_shards)
        if conditions.are_erasures_steady:
            # More jobs wait than the slots can take in their next round.
            has_backlog = job_count - self._trainers.attempts.count_results() > 2 * slot_count
        else:
            has_backlog = job_count > slot_count
        if sequence > self._wave_sequence and (has_backlog or not conditions.are_erasures_steady):
            self._wave_sequence, self._wave_admission_time = sequence, now
        conditions.wave_shards.difference_update(shards)
        conditions.wave_shards.update(
            shard
            for shard in shards
            if shard.is_promoted and shard.is_in_wave and shard.untrained[0].sequence <= self._wave_sequence
        )
        if is_training := has_backlog or bool(conditions.wave_shards):
            self._last_training_time = now
        conditions.is_wave_ending = conditions.is_wave_running and not is_training and self._awaits_report()
        conditions.is_wave_running = is_training or conditions.is_wave_ending
        if conditions.is_wave_running:
            self._wave_period.record_event(now)
        conditions.is_wave_long = self._wave_period.has_lasted(scheduler.MAX_YIELD_SECONDS, now)

    def _awaits_report(self) -> bool:
        """The purge would compete with the wave's last sum and with the writes that report it as `retrained`."""
        now, unretrained = self._conditions.now, self._erasures.unretrained
        is_recent = now < self._last_training_time + scheduler.MAX_SHORT_JOB_SECONDS
        return (
            is_recent and bool(unretrained) and unretrained.get_oldest_seconds(now) >= now - self._wave_admission_time
        )

    def should_hold_retrains(self, queued_id_count: int, shard_count: int, deadline_seconds: float) -> bool:
        """Return whether the ids that wait for their admission would make most short retrains start again.

        The age of the oldest erasure ends the hold, and only a retrain of all its shards allows the next one (P7).
        """
        age_seconds = self._erasures.unretrained.get_oldest_seconds(self._conditions.now)
        return (
            queued_id_count >= shard_count
            and bool(self._conditions.wave_shards)
            and self._are_retrains_short()
            and scheduler.is_swap_imminent(age_seconds, 0)
            and age_seconds < scheduler.get_margin_seconds(deadline_seconds) / 2
        )

    def _are_retrains_short(self) -> bool:
        """One shard with a pending erasure is taken as typical."""
        shard = next(iter(self._erasures.untrained_shards.values()), None)
        return shard is not None and shard.full_training_seconds <= scheduler.MAX_SHORT_JOB_SECONDS
