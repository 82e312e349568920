"""Which machine's grantor speaks for each seat of the quorum. It performs no I/O.

A replacement may have its predecessor's name and address, while the predecessor still runs. If both counted as one
member, two majorities of one generation could share no grantor (I6). So each seat belongs to one disk, and changes
hands in three stages once the node's store runs on another disk:

| Stage      | Gets updates | Its reports count | Ends when                                                       |
|------------|--------------|-------------------|-----------------------------------------------------------------|
| Vacant     | No grantor   | No                | The members that have not reported a later generation are no    |
|            |              |                   | majority, so the predecessor can take part in no lease.         |
| Recovering | The new disk | No                | The leases in which the predecessor took part have expired.     |
| Settled    | The new disk | Yes               |                                                                 |

The predecessor never learns the later generation. See journal/bugs/replaced-machine-counts-as-its-successor.md.

After a restore or an upgrade, a seat has no record and may have an unknown predecessor. It is vacant only until the
generation is raised, because a wait for the other members would need all of them.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from expunge.control.nodes.membership import Membership
from expunge.control.quorum.changes import MIN_MEMBER_COUNT, has_majority
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.control.versions.acknowledgment import GRANTORS_KEY, GrantorTracker
from expunge.formats import Message
from expunge.protocol import PollGrantor

SEAT_DISKS_KEY = "seat-disks"
SEAT_DISKS_CLUSTER_VERSION = 2


class Seat(Message, frozen=True):
    # See `PollSweep.node_disk_id`. A new objects directory is no other machine, so it does not change the seat.
    disk_id: str
    # The predecessor's `store_disk_id`. Empty if that is unknown, and once the seat is settled.
    previous_disk_id: str = ""
    # The first generation that the predecessor cannot know, while the seat is vacant. Otherwise 0.
    required_generation: int = 0
    # The last `PollSweep.disk_id` on this disk, which is the one that is declared destroyed.
    store_disk_id: str = ""


class SeatDiskTracker:
    def __init__(
        self, write_batch: WriteBatch, stored: Mapping[str, bytes], membership: Membership, grantors: GrantorTracker
    ) -> None:
        self._write_batch = write_batch
        self._membership = membership
        self._grantors = grantors
        self._seats = self._committed_seats = next(load_values(stored, SEAT_DISKS_KEY, dict[str, Seat]), {})
        # By name, the disk of the last poll. A seat without a record goes to that disk.
        self._polled_disk_ids: dict[str, str] = {}
        self._is_founder = GRANTORS_KEY not in stored
        # The members without a record for which another machine may have got updates in the current generation.
        self._unrecorded_names = self._list_unrecorded_names()
        # By name, when this leader first saw the seat recovering.
        self._recovery_start_times: dict[str, float] = {}

    def record_poll(self, request: PollGrantor) -> None:
        if request.disk_id:
            self._polled_disk_ids[request.node_name] = request.disk_id

    def may_get_updates(self, request: PollGrantor) -> bool:
        seats = self._list_seats(request)
        return all(seat.disk_id == request.disk_id and not seat.required_generation for seat in seats)

    def is_report_counted(self, request: PollGrantor) -> bool:
        return self.may_get_updates(request) and not any(seat.previous_disk_id for seat in self._list_seats(request))

    def get_required_generation(self) -> int:
        """Return the generation to which the quorum's record must be raised, even without a change of members."""
        return max((seat.required_generation for seat in self._committed_seats.values()), default=0)

    def advance_seats(self, cluster_version: int, now: float) -> None:
        names = self._grantors.list_member_names()
        if cluster_version < SEAT_DISKS_CLUSTER_VERSION:
            self._unrecorded_names = self._list_unrecorded_names()
        # Each majority of two members has both, and a single member has no peer that could tell its machines apart.
        if cluster_version < SEAT_DISKS_CLUSTER_VERSION or len(names) < MIN_MEMBER_COUNT:
            names = ()
        seats = {name: seat for name in names if (seat := self._advance_seat(name, now))}
        if seats != self._seats:
            self._seats = seats
            self._unrecorded_names -= seats.keys()
            self._write_batch.save(SEAT_DISKS_KEY, seats)

    def record_commit(self) -> None:
        self._committed_seats = self._seats

    def _list_seats(self, request: PollGrantor) -> list[Seat]:
        """A refusal applies at once, and a permission only after its commit."""
        return [seat for seats in (self._seats, self._committed_seats) if (seat := seats.get(request.node_name))]

    def _list_unrecorded_names(self) -> set[str]:
        names = self._grantors.list_member_names()
        return set() if self._is_founder or len(names) < MIN_MEMBER_COUNT else set(names) - self._seats.keys()

    def _advance_seat(self, name: str, now: float) -> Seat | None:
        if (seat := self._seats.get(name)) is None:
            generation = self._grantors.get_generation() + 1 if name in self._unrecorded_names else 0
            return Seat(disk_id, "", generation) if (disk_id := self._polled_disk_ids.get(name)) else None
        member = self._membership.members.get(name)
        if member and (report := member.report):
            if (disk_id := report.node_disk_id or report.disk_id) != seat.disk_id:
                store_disk_id = seat.store_disk_id or seat.disk_id
                previous_disk_id = (seat.required_generation and seat.previous_disk_id) or store_disk_id
                return Seat(disk_id, previous_disk_id, self._grantors.get_generation() + 1, report.disk_id)
            if seat.store_disk_id != report.disk_id:
                seat = replace(seat, store_disk_id=report.disk_id)
        if seat.required_generation:
            self._recovery_start_times.pop(name, None)
            return replace(seat, required_generation=0) if self._is_predecessor_excluded(seat) else seat
        if seat.previous_disk_id:
            start_time = self._recovery_start_times.setdefault(name, now)
            if now >= start_time + self._grantors.get_retention_seconds():
                return replace(seat, previous_disk_id="")
        return seat

    def _is_predecessor_excluded(self, seat: Seat) -> bool:
        if not seat.previous_disk_id:
            return self._grantors.get_generation() >= seat.required_generation
        names = set(self._grantors.list_member_names())
        vacant_names = {
            name for name, item in self._seats.items() if item.required_generation and item.previous_disk_id
        }
        if not (reported_names := self._grantors.list_reported_names(seat.required_generation)):
            # Nobody can report if every seat is vacant.
            return names <= vacant_names
        # Predecessors that are a majority by themselves cannot be excluded, so only the other members are awaited.
        if names - reported_names <= vacant_names or not has_majority(names - reported_names, names):
            return True
        # A disk that is no longer a previous directory was declared destroyed. This ends the wait for a lost member.
        return all(record.disk_id != seat.previous_disk_id for record in self._membership.previous_directories.values())
