"""Decides when a shard is dropped from the vote: rules 1, 2 and 4 of `scheduler.py`."""

import heapq
import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator

from msgspec import Struct

from expunge.config import Config
from expunge.control import scheduler
from expunge.control.erasure.tracker import ErasureTracker
from expunge.control.shards import ShardTransitions
from expunge.control.state.entities import Erasure, Shard
from expunge.control.versions.tracker import VersionTracker


class _Deadline(Struct, frozen=True, order=True, gc=False):
    time: float
    erasure_id: str


def _list_fenceable_queues(shards: Iterable[Shard]) -> list[deque[Erasure]]:
    return [shard.unenforced for shard in shards if shard.unenforced and not shard.has_backlog]


class FencePolicy:
    def __init__(
        self,
        config: Config,
        shards: list[Shard],
        versions: VersionTracker,
        erasures: ErasureTracker,
        transitions: ShardTransitions,
        handle_fence: Callable[[Shard], None],
    ) -> None:
        """`handle_fence` is called after each fence, which may have invalidated the shard's job."""
        self._config = config
        self._shards = shards
        self._versions = versions
        self._erasures = erasures
        self._transitions = transitions
        self._handle_fence = handle_fence
        self._now = self._unix_time = 0.0
        # A heap. A deadline stays until it is the first, even if its erasure has been enforced.
        self._deadlines: list[_Deadline] = []
        # A superset of the empty shards. A shard becomes empty only when its attempt closes.
        self._empty_shards = {shard for shard in shards if shard.is_empty}
        # The stored state of an earlier release may have shards that vote after a failed audit.
        self._failed_voters = [shard for shard in shards if shard.awaits_audit_repair]

    def start_iteration(self, admitted_erasures: list[Erasure], now: float, unix_time: float) -> None:
        self._now, self._unix_time = now, unix_time
        for erasure in admitted_erasures:
            if erasure.unenforced_count:
                status = erasure.record.status
                deadline_time = erasure.received_time + scheduler.get_deadline_seconds(self._config, status)
                heapq.heappush(self._deadlines, _Deadline(deadline_time, status.id))
        while self._failed_voters:
            self._drop_failed_voter(self._failed_voters.pop())

    def find_countdown_end(self) -> float:
        """Return when the countdown of the first unenforced erasure ends."""
        if (erasure := self._find_next_due_erasure()) is None:
            return math.inf
        deadline_seconds = scheduler.get_deadline_seconds(self._config, erasure.record.status)
        return erasure.received_time + scheduler.get_countdown_seconds(deadline_seconds)

    def fence_due_erasures(self) -> None:
        while erasure := self._find_next_due_erasure():
            deadline_seconds = scheduler.get_deadline_seconds(self._config, erasure.record.status)
            if erasure.received_time > self._now - scheduler.get_fence_age_seconds(deadline_seconds):
                return
            self._apply_fences(scheduler.select_deadline_fences(erasure))

    def drop_shards(self, shards: list[Shard], ignores_floor: bool) -> None:
        """Drop all of the voting `shards` until they are retrained, or none. Their running jobs stay valid."""
        floor_count, _ = self._compute_minimum_voter_counts()
        if ignores_floor or self._versions.voter_count - len(shards) >= floor_count:
            for shard in shards:
                self._transitions.fence_shard(shard, shard.record.required_sequence, self._unix_time)

    def reconcile_shard(self, shard: Shard) -> None:
        """Drop `shard` if it has failed an audit. If it is out of the vote, enforce its erasures at no cost."""
        if shard.is_promoted and shard.is_empty:
            self._empty_shards.add(shard)
        self._drop_failed_voter(shard)
        if fence := scheduler.select_free_fence(shard):
            self._apply_fences([fence])

    def _drop_failed_voter(self, shard: Shard) -> None:
        """The floor does not apply. Even the last voter is dropped, because its model may hold an erased record."""
        if shard.awaits_audit_repair and shard.is_voting:
            self._transitions.fence_shard(shard, shard.record.required_sequence, self._unix_time)

    def fence_individual_erasures(self, admitted_erasures: list[Erasure], includes_waiting: bool) -> None:
        """With `includes_waiting`, also try each shard's newest erasure if it is an individual one."""
        erasures = admitted_erasures
        if includes_waiting:
            shards = [shard for shard in self._erasures.individual_shards if shard.is_promoted]
            erasures = erasures + [queue[-1] for queue in _list_fenceable_queues(shards)]
        if erasures := [erasure for erasure in erasures if erasure.is_individual]:
            self._apply_early_fences(erasures, self._compute_minimum_voter_counts()[0])

    def fence_admitted_wave(self, erasures: list[Erasure], remaining_seconds: float) -> None:
        """`remaining_seconds` is the expected time until every pending erasure is retrained."""
        _, wave_minimum = self._compute_minimum_voter_counts()
        wave_erasures: Iterator[Erasure] = (erasure for erasure in erasures if not erasure.is_individual)
        # A wave that has more shards than may be dropped is acknowledged by its retrains, with or without fences.
        if len(self._erasures.untrained_shards) > len(self._shards) - wave_minimum:
            wave_erasures = self._exclude_imminent_swaps(wave_erasures, remaining_seconds)
        self._apply_early_fences(wave_erasures, wave_minimum)

    def fence_waiting_wave(self, remaining_seconds: float) -> None:
        _, wave_minimum = self._compute_minimum_voter_counts()
        # If the oldest erasure can wait for its swaps, so can all.
        oldest_seconds = self._erasures.unacknowledged.get_oldest_seconds(self._now)
        if not scheduler.is_swap_imminent(oldest_seconds, remaining_seconds):
            erasures = self._list_oldest_erasures(wave_minimum)
            self._apply_early_fences(self._exclude_imminent_swaps(erasures, remaining_seconds), wave_minimum)

    def fence_steady_erasures(self, has_slot_queue: bool) -> None:
        """Drop no shard that must then wait for a slot. Only a late erasure may use a wave's floor."""

        def is_retrain_next(shard: Shard) -> bool:
            return shard.attempt.job.kind == "train" if shard.attempt else not has_slot_queue

        _, wave_minimum = self._compute_minimum_voter_counts()
        steady_minimum = max(wave_minimum, math.ceil(scheduler.STEADY_VOTING_SHARE * self.count_nonempty_shards()))
        is_any_late = not scheduler.is_swap_imminent(self._erasures.unacknowledged.get_oldest_seconds(self._now), 0)
        erasures = [
            erasure
            for erasure in self._list_oldest_erasures(wave_minimum if is_any_late else steady_minimum)
            if all(map(is_retrain_next, scheduler.list_unenforced_shards(erasure)))
        ]
        self._apply_early_fences(erasures, steady_minimum)
        self._apply_early_fences(self._exclude_imminent_swaps(erasures, 0), wave_minimum)

    def _list_oldest_erasures(self, minimum_voter_count: int) -> list[Erasure]:
        """Return each shard's oldest unenforced erasure, if its fences would leave `minimum_voter_count` voters."""
        max_count = self._versions.voter_count - minimum_voter_count
        if max_count <= 0 or all(item.unenforced_count > max_count for item in self._erasures.unenforced.values()):
            return []
        erasures = dict.fromkeys(queue[0] for queue in _list_fenceable_queues(self._erasures.untrained_shards.values()))
        return [erasure for erasure in erasures if erasure.unenforced_count <= max_count]

    def _exclude_imminent_swaps(self, erasures: Iterable[Erasure], remaining_seconds: float) -> Iterator[Erasure]:
        return (
            item
            for item in erasures
            if not scheduler.is_swap_imminent(self._now - item.received_time, remaining_seconds)
        )

    def _apply_early_fences(self, erasures: Iterable[Erasure], minimum_voter_count: int) -> None:
        for erasure in erasures:
            max_count = self._versions.voter_count - minimum_voter_count
            if max_count <= 0:
                return
            if 0 < erasure.unenforced_count <= max_count:
                fences = scheduler.select_early_fences(erasure, max_count)
                if fences and self._has_lasting_voter({fence.shard for fence in fences}):
                    self._apply_fences(fences)

    def _has_lasting_voter(self, shards: set[Shard]) -> bool:
        """Return whether no deadline drops some other voter before `shards`, or else before a retrain adds a voter.

        P4: the floor does not ensure that, because it also counts the voters that a wave's deadline will drop.
        """
        last_fence_time = max(map(self._get_deadline_fence_time, shards))
        retrain_seconds = max(shard.full_training_seconds for shard in shards)
        return any(
            self._get_deadline_fence_time(shard)
            >= min(last_fence_time, self._now + 2 * max(retrain_seconds, shard.full_training_seconds))
            for shard in self._shards
            if shard.is_voting and shard not in shards
        )

    def _get_deadline_fence_time(self, shard: Shard) -> float:
        if not shard.unenforced:
            return math.inf
        erasure = shard.unenforced[0]
        deadline_seconds = scheduler.get_deadline_seconds(self._config, erasure.record.status)
        return erasure.received_time + scheduler.get_fence_age_seconds(deadline_seconds)

    def _apply_fences(self, fences: Iterable[scheduler.Fence]) -> None:
        for fence in fences:
            self._transitions.fence_shard(fence.shard, fence.sequence, self._unix_time)
            self._handle_fence(fence.shard)

    def _find_next_due_erasure(self) -> Erasure | None:
        if not self._erasures.unenforced:
            self._deadlines.clear()
        while self._deadlines:
            if erasure := self._erasures.unenforced.get(self._deadlines[0].erasure_id):
                return erasure
            heapq.heappop(self._deadlines)
        return None

    def _compute_minimum_voter_counts(self) -> tuple[int, int]:
        return scheduler.compute_minimum_voter_counts(self._config, self.count_nonempty_shards())

    def count_nonempty_shards(self) -> int:
        self._empty_shards = {shard for shard in self._empty_shards if shard.is_empty}
        return len(self._shards) - len(self._empty_shards)
