"""The sweep rounds that the stores confirm, and the pins that delay a purge.

An erasure is assigned a round once nothing referenced or open can hold its records. It is `purged` when every required
sweeper (`membership.py`) has swept that round or a later one.
"""

import math
from collections import deque
from dataclasses import dataclass

from msgspec.structs import replace

from expunge.control.erasure.archive_progress import ArchiveProgress
from expunge.control.erasure.tracker import MAX_ERASURES_PER_ITERATION, ErasureTracker
from expunge.control.nodes.membership import Member, Membership
from expunge.control.state.deltas import DeltaLog, create_view_delta
from expunge.control.state.entities import Erasure
from expunge.errors import OverloadedError, UnavailableError
from expunge.formats import ErasureDetails
from expunge.protocol import PollSweep, ShardSnapshot, SweepView

ROUND_INTERVAL_SECONDS = 0.5
MIN_ROUND_INTERVAL_SECONDS = 0.1
# A round costs the leader a poll and a view for each store, so a large cluster has fewer, down to one in this interval.
MAX_VIEWS_PER_SECOND = 160
MAX_ROUND_INTERVAL_SECONDS = 1
# In a wave each view lists most shards, and makes each store delete and read files. Most of that can follow the wave.
MAX_WAVE_VIEWS_PER_SECOND = 4
MAX_WAVE_ROUND_INTERVAL_SECONDS = 10
MIN_WAVE_PACED_NODE_COUNT = 9
PIN_TIMEOUT_SECONDS = 60
MAX_PINS = 256


@dataclass(frozen=True, slots=True)
class OpenPin:
    snapshot: ShardSnapshot
    # The pinned objects hold no data that was erased through this sequence.
    clean_sequence: int
    expiry_time: float


@dataclass(frozen=True, slots=True)
class PendingPurge:
    """Erasures that are purged once every disk has swept `required_round`."""

    required_round: int
    erasures: list[Erasure]


@dataclass(frozen=True, slots=True)
class _StagedView:
    commit_number: int
    view: SweepView


def _compute_paced_interval_seconds(node_count: int) -> float:
    return min(node_count / MAX_VIEWS_PER_SECOND, MAX_ROUND_INTERVAL_SECONDS)


def compute_poll_pause_seconds(node_count: int) -> float:
    """Return how long a store waits after a sweep, so that its next poll does not expire before the next round."""
    return max(0, _compute_paced_interval_seconds(node_count) - ROUND_INTERVAL_SECONDS)


class PurgeTracker:
    def __init__(self, membership: Membership, leader_term: int) -> None:
        self._membership = membership
        self._leader_term = leader_term
        self._round_time = -math.inf
        self._staged_view: _StagedView | None = None
        self._recent_views = DeltaLog(create_view_delta)
        self.round = 0
        self.view: SweepView | None = None
        self.sweeping: deque[PendingPurge] = deque()
        self.pins: dict[int, OpenPin] = {}
        # The final records of earlier leaders, which the ledger archive may lack.
        self.unarchived: dict[str, ErasureDetails] = {}

    def record_sweep(self, member: Member, request: PollSweep) -> None:
        # A store that has restarted, perhaps with an old disk, reports round 0 until it has swept again.
        member.swept_round = request.swept_round if request.swept_term == self._leader_term else 0
        if not member.first_round or not request.known_term:
            member.first_round = self.round + 1

    def require_next_round(self) -> None:
        """With s3, the other stores sweep a removed node's uploads only once they have seen the removal."""
        self.sweeping = deque(PendingPurge(self.round + 1, purge.erasures) for purge in self.sweeping)

    def request_round(self) -> None:
        """Start the next round without waiting for its interval."""
        self._round_time = -math.inf

    def add_pin(self, pin_id: int, snapshot: ShardSnapshot, clean_sequence: int, now: float) -> None:
        if len(self.pins) >= MAX_PINS:
            raise OverloadedError(f"{MAX_PINS} shards are already pinned by exports and backups")
        self.pins[pin_id] = OpenPin(snapshot, clean_sequence, now + PIN_TIMEOUT_SECONDS)

    def advance_erasures(
        self, erasures: ErasureTracker, filtered_sequence: float, archive: ArchiveProgress, now: float, unix_time: float
    ) -> None:
        """`filtered_sequence` is the sequence through which all batches are filtered."""
        self.pins = {pin_id: pin for pin_id, pin in self.pins.items() if now < pin.expiry_time}
        sequence = min([filtered_sequence, *(pin.clean_sequence for pin in self.pins.values())])
        for clean_sequence in [key for key in erasures.clean if key <= sequence]:
            # The view of the current round may still reference their records, so only the next one counts.
            self.sweeping.append(PendingPurge(self.round + 1, list(erasures.clean.pop(clean_sequence).values())))
        swept_round = min(member.swept_round for member in self._membership.list_required_sweepers())
        remaining_count = MAX_ERASURES_PER_ITERATION
        while self.sweeping and self.sweeping[0].required_round <= swept_round:
            if remaining_count <= 0:
                return
            # Until the archive has an erasure, a rollback of every disk would bring its records back unnoticed.
            if not all(archive.covers_erasure(erasure.record.status) for erasure in self.sweeping[0].erasures):
                return
            for erasure in self.sweeping.popleft().erasures:
                remaining_count -= 1
                erasures.record_purge(erasure, unix_time)

    def list_blocking_nodes(self) -> list[str]:
        required_round = self.sweeping[0].required_round if self.sweeping else 0
        sweepers = self._membership.list_required_sweepers()
        return sorted({member.record.node.name for member in sweepers if member.swept_round < required_round})

    def start_round(self, now: float, is_wave_running: bool) -> bool:
        """Start a round if one is due. The caller then passes its view to `stage_view`."""
        is_awaited = bool(self.sweeping) and self.sweeping[-1].required_round > self.round
        min_seconds = MIN_ROUND_INTERVAL_SECONDS if is_awaited else ROUND_INTERVAL_SECONDS
        interval_seconds = max(min_seconds, _compute_paced_interval_seconds(len(self._membership.members)))
        if is_wave_running and len(self._membership.members) >= MIN_WAVE_PACED_NODE_COUNT:
            wave_seconds = len(self._membership.members) / MAX_WAVE_VIEWS_PER_SECOND
            interval_seconds = min(wave_seconds, MAX_WAVE_ROUND_INTERVAL_SECONDS)
        if self._staged_view is not None or now < self._round_time + interval_seconds:
            return False
        self.round += 1
        self._round_time = now
        return True

    def stage_view(self, commit_number: int, view: SweepView) -> None:
        self._staged_view = _StagedView(commit_number, view)

    def release_view(self, commit_watermark: int) -> None:
        """Stores sweep only by a commit that the ledger knows, so a rollback to before a sweep is always detected."""
        if self._staged_view is not None and self._staged_view.commit_number <= commit_watermark:
            self.view, self._staged_view = self._staged_view.view, None
            self._recent_views.append_value(self.view.round, self.view)

    def answer_poll(self, request: PollSweep, is_expired: bool) -> SweepView | None:
        member = self._membership.find_sender(request)
        if member is None or self.view is None or (self.view.round == member.sent_round and not is_expired):
            if is_expired:
                raise UnavailableError("the leader has no sweep view yet")
            return None
        member.sent_round = self.view.round
        known_round = request.known_round if request.known_term == self._leader_term else 0
        view = self._recent_views.find_delta(known_round) or self.view
        if not self._membership.has_current_disk_list(request):
            view = replace(view, disk_list=self._membership.encode_disk_list())
        previous_directories = self._membership.list_local_previous_directories(request.node)
        is_draining = request.disk_id in self._membership.draining_stores
        if not previous_directories and not is_draining:
            return view
        paths = tuple(record.directory for record in previous_directories)
        return replace(view, is_draining=is_draining, previous_directories=paths)
