"""The nodes with a disk, the sweep rounds that they confirm, and the pins that delay a purge.

An erasure is assigned a round once nothing referenced or open can hold its records. It is `purged` when every member
has swept that round or a later one.
"""

import math
from collections import deque
from collections.abc import Collection, Mapping
from dataclasses import dataclass

from msgspec import Struct

from expunge.config import NodeConfig
from expunge.control.archive_progress import ArchiveProgress
from expunge.control.erasures import MAX_ERASURES_PER_ITERATION, ErasureTracker
from expunge.control.journal import Journal, load_values
from expunge.control.state import Erasure
from expunge.errors import ForbiddenError, InvalidInputError, NotFoundError, OverloadedError, UnavailableError
from expunge.protocol import PollSweep, ShardSnapshot, SweepView

ROUND_INTERVAL_SECONDS = 0.5
MIN_ROUND_INTERVAL_SECONDS = 0.1
PIN_TIMEOUT_SECONDS = 60
MAX_PINS = 256


class MemberRecord(Struct, array_like=True):
    node: NodeConfig
    disk_id: str = ""


@dataclass(slots=True)
class Member:
    record: MemberRecord
    contact_time: float = -math.inf
    sent_round: int = 0
    swept_round: int = 0
    report: PollSweep | None = None


@dataclass(frozen=True, slots=True)
class OpenPin:
    snapshot: ShardSnapshot
    # The pinned objects hold no data that was erased through this sequence.
    clean_sequence: int
    expiry_time: float


class PurgeTracker:
    def __init__(
        self, journal: Journal, stored: Mapping[str, bytes], initial_nodes: Collection[NodeConfig], leader_term: int
    ) -> None:
        self._journal = journal
        self._leader_term = leader_term
        self._removed_disk_ids = set(load_values(stored, "removed-disk/", str))
        self._round_time = -math.inf
        self._unmarked_view: tuple[int, SweepView] | None = None
        self.round = 0
        self.view: SweepView | None = None
        self.sweeping: deque[tuple[int, list[Erasure]]] = deque()
        self.pins: dict[int, OpenPin] = {}
        self._known_names = {node.name for node in initial_nodes}
        self.members = {record.node.name: Member(record) for record in load_values(stored, "member/", MemberRecord)}
        if not self.members:
            for node in initial_nodes:
                self._save_member(MemberRecord(node))

    def list_nodes(self) -> list[NodeConfig]:
        return [member.record.node for member in self.members.values()]

    def record_poll(self, request: PollSweep, now: float) -> None:
        if request.disk_id in self._removed_disk_ids:
            raise ForbiddenError(f"the disk of {request.node.name} was declared destroyed; empty its node directory")
        record = MemberRecord(request.node, request.disk_id)
        if request.node.name not in self.members or self.members[request.node.name].record != record:
            self._save_member(record)
        member = self.members[request.node.name]
        member.contact_time = now
        member.report = request
        # A store that has restarted, perhaps with an old disk, reports round 0 until it has swept again.
        member.swept_round = request.swept_round if request.swept_term == self._leader_term else 0

    def remove_member(self, name: str) -> None:
        """A repeat succeeds. It commits too, so that a deposed leader cannot answer it."""
        if name not in self.members and name not in self._known_names:
            raise NotFoundError(f"the cluster has no such node; its nodes are {sorted(self.members)}")
        if self.members.keys() == {name}:
            raise InvalidInputError(f"{name} is the only node of the cluster")
        self._known_names.add(name)
        if (member := self.members.pop(name, None)) and (disk_id := member.record.disk_id):
            self._removed_disk_ids.add(disk_id)
            self._journal.save(f"removed-disk/{disk_id}", disk_id)
        self._journal.save(f"member/{name}", None)
        # With s3, the other stores sweep the removed node's uploads only once they have seen the removal.
        self.sweeping = deque((self.round + 1, erasures) for _, erasures in self.sweeping)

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
            self.sweeping.append((self.round + 1, list(erasures.clean.pop(clean_sequence).values())))
        swept_round = min(member.swept_round for member in self.members.values())
        max_purged_count = len(erasures.purged) + MAX_ERASURES_PER_ITERATION
        while self.sweeping and self.sweeping[0][0] <= swept_round and len(erasures.purged) < max_purged_count:
            # Until the archive has an erasure, a rollback of every disk would bring its records back unnoticed.
            if not all(archive.covers_erasure(erasure.record.status) for erasure in self.sweeping[0][1]):
                return
            for erasure in self.sweeping.popleft()[1]:
                erasures.mark_purged(erasure, unix_time)

    def list_blocking_nodes(self) -> list[str]:
        required_round = self.sweeping[0][0] if self.sweeping else 0
        return [name for name, member in self.members.items() if member.swept_round < required_round]

    def start_round(self, now: float) -> bool:
        """Start a round if one is due. The caller then passes its view to `stage_view`."""
        is_awaited = bool(self.sweeping) and self.sweeping[-1][0] > self.round
        interval_seconds = MIN_ROUND_INTERVAL_SECONDS if is_awaited else ROUND_INTERVAL_SECONDS
        if self._unmarked_view is not None or now < self._round_time + interval_seconds:
            return False
        self.round += 1
        self._round_time = now
        return True

    def stage_view(self, commit_number: int, view: SweepView) -> None:
        self._unmarked_view = (commit_number, view)

    def release_view(self, marked_commit_number: int) -> None:
        """Stores sweep only by a commit that the ledger knows, so a rollback to before a sweep is always detected."""
        if self._unmarked_view is not None and self._unmarked_view[0] <= marked_commit_number:
            self.view, self._unmarked_view = self._unmarked_view[1], None

    def answer_poll(self, request: PollSweep, is_expired: bool) -> SweepView | None:
        member = self.members.get(request.node.name)
        if member is None or self.view is None or (self.view.round == member.sent_round and not is_expired):
            if is_expired:
                raise UnavailableError("the leader has no sweep view yet")
            return None
        member.sent_round = self.view.round
        return self.view

    def _save_member(self, record: MemberRecord) -> None:
        self.members[record.node.name] = Member(record)
        self._journal.save(f"member/{record.node.name}", record)
