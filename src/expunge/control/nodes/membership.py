"""The nodes of a cluster, and what each is responsible for.

| Responsibility       | Nodes                                                                              |
|----------------------|------------------------------------------------------------------------------------|
| Holds copies         | The members: each node whose store has joined, until `remove-node`.                |
| Must sweep           | The members, the draining stores and the previous directories.                     |
| Serves predictions   | Those with a predictor in `control/versions/acknowledgment.py`, members or not.             |
| Forms the quorum     | Those of `control/quorum/changes.py`. `remove-node` does not change them.                  |

A *draining* store runs on a removed disk. It hands its copies over and deletes them, and sweeps until it has none.
A *previous directory* is one that a member has left for another path or disk, or for a copy on another host, so that no
store sweeps it. An emptied disk is one too, because it cannot be told from an unmounted one. So is that of a refused
duplicate.

Each store keeps the *disk list*, which is the members and the previous directories, so that it survives the metadata.
So does the ledger archive, which then names the disks of a history that every node has lost.
"""

import hashlib
import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import astuple, replace

from expunge.catalog import Catalog
from expunge.config import ClusterConfig, NodeConfig
from expunge.control.nodes.placement import Placement
from expunge.control.state.deltas import compute_list_digest, compute_nodes_digest
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.errors import (
    ConflictError,
    ForbiddenError,
    InvalidInputError,
    NotFoundError,
    StateChangedError,
    UnavailableError,
)
from expunge.protocol import PlacedNode, PollSweep

# The operator has declared a draining store's disk destroyed, so purges wait for it only while it polls.
DRAINING_TIMEOUT_SECONDS = 5
# A drain may never end, or need the space that a rebuild frees. After this time, a reported loss counts despite it.
MAX_DRAIN_WAIT_SECONDS = 300
# A gateway calls every second, but a large request can block its event loop.
GATEWAY_TIMEOUT_SECONDS = 10
# The id of the disk that a node had before the whole cluster started on empty ones.
_UNKNOWN_DISK_ID = "unknown"
# From this version on, every supervisor answers FindStartId.
_ADDRESS_CHECK_CLUSTER_VERSION = 2
_MEMBER_PREFIX = "member/"
_PREVIOUS_DIRECTORY_PREFIX = "previous-directory/"
_DRAINING_PREFIX = "draining-disk/"
_REMOVED_DISK_PREFIX = "removed-disk/"
_REMOVED_NAME_PREFIX = "removed-name/"


class MemberRecord(Struct, array_like=True):
    node: NodeConfig
    disk_id: str = ""
    # See `PollSweep.directory`.
    directory: str = ""
    # See `PollSweep.copy_id`.
    copy_id: str = ""

    def get_directory_id(self) -> str:
        """Return the name under which `remove-node` accepts this directory alone."""
        digest = hashlib.sha256(f"{self.node.host}:{self.directory}:{self.disk_id}".encode()).hexdigest()
        return f"{self.node.name}@{digest[:8]}"


@dataclass(slots=True)
class Member:
    record: MemberRecord
    contact_time: float = -math.inf
    sent_round: int = 0
    swept_round: int = 0
    # The first round whose view accounts for the attempt ids on this disk. It is 0 until the first poll.
    first_round: int = 0
    report: PollSweep | None = None
    # The last store that was refused because it has this member's name at another address, or on a superseded disk.
    duplicate_node: NodeConfig | None = None
    duplicate_contact_time: float = -math.inf
    # The gateway's last call, or else the store's first poll of this term or since a restart.
    gateway_contact_time: float = -math.inf
    # When this leader first saw the store drain.
    drain_start_time: float = -math.inf

    def is_gateway_down(self, now: float) -> bool:
        has_gateway = self.report is not None and self.report.has_gateway
        return has_gateway and now - self.gateway_contact_time > GATEWAY_TIMEOUT_SECONDS


class _MemberLists(NamedTuple):
    nodes: list[NodeConfig]
    disk_list: bytes
    disk_list_digest: bytes


def load_members(stored: Mapping[str, bytes]) -> list[MemberRecord]:
    return list(load_values(stored, _MEMBER_PREFIX, MemberRecord))


def decode_disk_list(disk_list: bytes) -> list[MemberRecord]:
    """Return the members and then the previous directories, or nothing for a new disk or a damaged list."""
    try:
        return msgspec.json.decode(disk_list, type=list[MemberRecord])
    except (msgspec.DecodeError, UnicodeDecodeError):
        return []


def load_previous_directories(stored: Mapping[str, bytes]) -> dict[str, MemberRecord]:
    """Return the records by the id under which they were stored. Before 0.4.0, an id did not cover `disk_id`."""
    prefix = _PREVIOUS_DIRECTORY_PREFIX
    directory_ids = (key.removeprefix(prefix) for key in stored if key.startswith(prefix))
    return dict(zip(directory_ids, load_values(stored, prefix, MemberRecord), strict=True))


def save_restored_members(
    write_batch: WriteBatch,
    nodes: Iterable[NodeConfig],
    stored: Mapping[str, bytes],
    written_disk_ids: Mapping[NodeConfig, str],
) -> None:
    """Make `nodes` and the members of the old state `stored` the members of a restored cluster."""
    old_records = {record.node: record for record in load_members(stored)}
    nodes = list(nodes)
    # Without any old address, this is a copy of the cluster, which is not responsible for the original's directories.
    is_copy = old_records.keys().isdisjoint(nodes)
    nodes = list({node.name: node for node in (*old_records, *nodes)}.values())
    records = [old_records.get(node, MemberRecord(node)) for node in nodes]
    for record in records:
        member, written = record, MemberRecord(record.node, written_disk_ids.get(record.node, record.disk_id))
        if written.disk_id != record.disk_id:
            # A member without a `disk_id` gets none, so that its first poll merges its disk list. A poll from the
            # written disk resolves the previous directory.
            member, previous = (written, record) if record.disk_id else (record, written)
            write_batch.save(_PREVIOUS_DIRECTORY_PREFIX + previous.get_directory_id(), previous)
        write_batch.save(_MEMBER_PREFIX + member.node.name, member)
    moved_records = [record for node, record in old_records.items() if node not in nodes and record.disk_id]
    previous_directories = {record.get_directory_id(): record for record in moved_records}
    for directory_id, record in (previous_directories | load_previous_directories(stored)).items():
        if not is_copy:
            write_batch.save(_PREVIOUS_DIRECTORY_PREFIX + directory_id, record)


def save_unknown_disks(write_batch: WriteBatch, nodes: Iterable[NodeConfig]) -> None:
    """Give each of `nodes` a previous directory, for a cluster of which only an archive without a disk list is left."""
    for record in (MemberRecord(node, _UNKNOWN_DISK_ID) for node in nodes):
        write_batch.save(_PREVIOUS_DIRECTORY_PREFIX + record.get_directory_id(), record)


class Membership:
    def __init__(
        self, write_batch: WriteBatch, stored: Mapping[str, bytes], cluster: ClusterConfig, now: float
    ) -> None:
        self._write_batch = write_batch
        self._start_time = now
        # None after a change of the members or the previous directories.
        self._lists: _MemberLists | None = None
        self._placement = Placement(write_batch, stored)
        # None until `apply_catalog`, which a recovery does not call.
        self._catalog: Catalog | None = None
        self._placed_nodes: list[PlacedNode] = []
        self._nodes_digest = b""
        self._removed_disk_ids = set(load_values(stored, _REMOVED_DISK_PREFIX, str))
        self._configured_names = {node.name for node in cluster.nodes}
        # The nodes and the ids of the previous directories that were ever removed.
        self._removed_names = set(load_values(stored, _REMOVED_NAME_PREFIX, str))
        self.members = {record.node.name: Member(record) for record in load_members(stored)}
        self.draining_stores = {
            record.disk_id: Member(record, drain_start_time=now)
            for record in load_values(stored, _DRAINING_PREFIX, MemberRecord)
        }
        self.previous_directories = load_previous_directories(stored)
        if not self.members:
            for node in cluster.nodes:
                self._save_member(MemberRecord(node))
        for node in cluster.nodes:
            # The stores of `expunge up` report no directory. In a copy on other ports, the stored addresses are those
            # of the original, which accepts the same token.
            member = self.members.get(node.name)
            if member and not member.record.directory and member.record.node != node:
                self._save_member(replace(member.record, node=node))

    # Responsibilities

    def list_storage_nodes(self) -> list[NodeConfig]:
        """Return the nodes that hold copies. It is the same list object until they change."""
        return self._get_lists().nodes

    def list_placed_nodes(self) -> list[PlacedNode]:
        """Return the same nodes with their shards. It is the same list object until either changes."""
        return self._placed_nodes

    def list_changed_nodes(self, nodes_digest: bytes) -> list[PlacedNode]:
        """Return the placed nodes, or none if `nodes_digest` is theirs."""
        return [] if nodes_digest == self._nodes_digest else self._placed_nodes

    def list_required_sweepers(self) -> list[Member]:
        """Return the disks for which a purge waits. A previous directory never confirms a round."""
        previous_directories = map(Member, self.previous_directories.values())
        return [*self.members.values(), *self.draining_stores.values(), *previous_directories]

    def list_local_previous_directories(self, node: NodeConfig) -> list[MemberRecord]:
        """Return the previous directories that the store of `node` can inspect."""
        records = self.previous_directories.values()
        return [record for record in records if (record.node.name, record.node.host) == (node.name, node.host)]

    def list_replaced_directories(self, now: float) -> dict[str, MemberRecord]:
        """Return, by id, the previous directories on a known disk whose node runs on another, and cannot see them."""
        records = {}
        for directory_id, record in self.previous_directories.items():
            member = self.members.get(record.node.name)
            if member is None or member.report is None or not self._is_running(member, now):
                continue
            if now - max(member.duplicate_contact_time, self._start_time) <= DRAINING_TIMEOUT_SECONDS:
                continue  # A refused store may run on that disk.
            if record.disk_id not in ("", _UNKNOWN_DISK_ID, member.record.disk_id):
                is_local = record.node.host == member.record.node.host and record.directory != member.record.directory
                if not is_local or record.directory in member.report.absent_directories:
                    records[directory_id] = record
        return records

    def list_running_members(self, now: float) -> list[Member]:
        """Return the members that poll, and have swept their disks since they started."""
        return [member for member in self.members.values() if self._is_running(member, now)]

    def has_recent_drain(self, now: float) -> bool:
        """A member reads only from members, so a draining store may yet hand over an object that they report lost."""
        return any(now < member.drain_start_time + MAX_DRAIN_WAIT_SECONDS for member in self.draining_stores.values())

    def get_silent_seconds(self, member: Member, now: float) -> float:
        """Return how long this leader has had no poll from `member`."""
        return now - max(member.contact_time, self._start_time)

    def find_sender(self, request: PollSweep) -> Member | None:
        if request.disk_id in self._removed_disk_ids:
            return self.draining_stores.get(request.disk_id)
        return self.members.get(request.node.name)

    def encode_disk_list(self) -> bytes:
        return self._get_lists().disk_list

    def has_current_disk_list(self, request: PollSweep) -> bool:
        lists = self._get_lists()
        return request.disk_list_digest == lists.disk_list_digest or request.disk_list == lists.disk_list

    def _get_lists(self) -> _MemberLists:
        if self._lists is None:
            records = [member.record for member in self.members.values()]
            nodes = [record.node for record in records]
            disks = msgspec.json.encode(
                [item for item in (*records, *self.previous_directories.values()) if item.disk_id]
            )
            self._lists = _MemberLists(nodes, disks, compute_list_digest(disks))
        return self._lists

    def is_removed(self, name: str) -> bool:
        """Return whether the node `name` was removed, and has not joined again."""
        return name in self._removed_names and name not in self.members

    def count_removed_nodes(self) -> int:
        return len(self._removed_disk_ids)

    def describe_name_conflict(self, name: str, now: float) -> str | None:
        member = self.members.get(name)
        if not member or not member.duplicate_node or now - member.duplicate_contact_time > DRAINING_TIMEOUT_SECONDS:
            return None
        old, new = (f"{node.host}:{node.base_port}" for node in (member.record.node, member.duplicate_node))
        if old == new:
            return f"{name} also runs at {old} on a disk that it has left. If that is a replaced machine, stop it"
        return f"{name} is a member at {old}, and also runs at {new}, where it joins once the first has stopped"

    # Events

    def apply_catalog(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._update_placement()

    def record_poll(self, request: PollSweep, now: float) -> Member:
        """Return the sender, which joins if it is new. Raise ForbiddenError for a removed disk that is not draining."""
        record = MemberRecord(request.node, request.disk_id, request.directory, request.copy_id)
        member = self.find_sender(request)
        if request.disk_id in self._removed_disk_ids:
            if not request.may_hold_objects:
                self._finish_draining(request.disk_id)
                raise ForbiddenError(f"the disk of {record.node.name} was declared destroyed; empty its node directory")
            member = member or self._start_draining(Member(record), now)
        else:
            if member is not None and (member.record.node != record.node or self._is_superseded(record, member)):
                self._check_takeover(member, record, request, now)
            if member is None or not member.record.disk_id:
                if request.disk_list_digest:
                    raise StateChangedError(f"the leader knows no disk of {record.node.name}, and needs its disk list")
                self._merge_disk_list(record, request.disk_list)
            # The equality of nodes ignores their zones.
            if member is None or member.record != record or member.record.node.zone != record.node.zone:
                if member is not None and _has_left_directory(member.record, record):
                    self._save_previous_directory(member.record)
                member = self._save_member(record)
            for directory_id, previous in list(self.previous_directories.items()):
                has_returned = previous.node.name == record.node.name and not _has_left_directory(previous, record)
                if has_returned or self._is_directory_deleted(previous, request):
                    self._forget_directory(directory_id)
        if now - member.contact_time > GATEWAY_TIMEOUT_SECONDS / 2:  # The gateway may be starting too.
            member.gateway_contact_time = now
        member.contact_time, member.report = now, request
        return member

    def record_gateway_call(self, node_name: str, now: float) -> None:
        if member := self.members.get(node_name):
            member.gateway_contact_time = now

    def remove_node(self, name: str, now: float, expected_disk_id: str | None = None) -> None:
        """Declare all disks of a node destroyed, or one previous directory if `name` is its id."""
        self.remove_member(name, now, expected_disk_id)
        for directory_id, record in list(self.previous_directories.items()):
            if name in (directory_id, record.node.name):
                self._forget_directory(directory_id)

    def remove_member(self, name: str, now: float, expected_disk_id: str | None = None) -> None:
        """Declare only the current disk of a node destroyed.

        A repeat succeeds. It commits too, so that a deposed leader cannot answer it.
        """
        names = self.members.keys() | self.previous_directories.keys()
        names |= {record.node.name for record in self.previous_directories.values()}
        if name not in names | self._configured_names | self._removed_names:
            raise NotFoundError(f"the cluster has no such node; its nodes are {sorted(names)}")
        if name in self.members and expected_disk_id not in (None, self.members[name].record.disk_id):
            raise StateChangedError(f"{name} has joined with another disk since its removal was requested")
        if self.members.keys() == {name}:
            raise InvalidInputError(f"{name} is the only node of the cluster")
        self._removed_names.add(name)
        self._write_batch.save(_REMOVED_NAME_PREFIX + name, name)
        if (member := self.members.pop(name, None)) and (disk_id := member.record.disk_id):
            self._removed_disk_ids.add(disk_id)
            self._write_batch.save(_REMOVED_DISK_PREFIX + disk_id, disk_id)
            if not self.has_timed_out(member, now) and (member.report is None or member.report.may_hold_objects):
                self._start_draining(member, now)
        self._lists = None
        self._write_batch.save(_MEMBER_PREFIX + name, None)
        self._update_placement()

    def remove_timed_out_draining_stores(self, now: float) -> None:
        for disk_id, member in list(self.draining_stores.items()):
            if self.has_timed_out(member, now):
                self._finish_draining(disk_id)

    def add_listed_disks(self, records: Iterable[MemberRecord]) -> None:
        """Make each disk of a disk list a previous directory, unless it is in use or was declared destroyed."""
        for record in records:
            if record.disk_id != _UNKNOWN_DISK_ID:
                self._forget_directory(MemberRecord(record.node, _UNKNOWN_DISK_ID).get_directory_id())
            member = self.members.get(record.node.name)
            is_in_use = member is not None and not _has_left_directory(record, member.record)
            is_destroyed = record.disk_id in self._removed_disk_ids or record.get_directory_id() in self._removed_names
            if not (is_in_use or is_destroyed or self.is_removed(record.node.name)):
                self._save_previous_directory(record)

    def _merge_disk_list(self, sender: MemberRecord, disk_list: bytes) -> None:
        """The state has no disk for `sender`. If that was a member before, the state has lost the other disks too."""
        records = decode_disk_list(disk_list)
        if not any(replace(record, copy_id=sender.copy_id) == sender for record in records):
            return  # A disk at another address or path may belong to a copy of the cluster.
        self.add_listed_disks(records)

    def _save_previous_directory(self, record: MemberRecord) -> None:
        self.previous_directories[record.get_directory_id()], self._lists = record, None
        self._write_batch.save(_PREVIOUS_DIRECTORY_PREFIX + record.get_directory_id(), record)

    def _is_superseded(self, sender: MemberRecord, member: Member) -> bool:
        """A replaced machine may return under the host name that now leads to its successor."""
        directory_id = sender.get_directory_id()
        is_known = directory_id in self.previous_directories or directory_id in self._removed_names
        # Without a directory, the member is a node of `expunge up`, or has not run since a restore wrote its disk.
        return is_known and bool(member.record.directory) and sender.disk_id != member.record.disk_id

    def _check_takeover(self, member: Member, sender: MemberRecord, request: PollSweep, now: float) -> None:
        """Two running stores with one name would otherwise replace each other at every poll.

        And a replaced machine that no node can call would take the place of its successor during each restart.
        """
        has_moved = sender.disk_id == member.record.disk_id and member.report is None
        is_running = bool(member.record.disk_id) and not has_moved and not self.has_timed_out(member, now)
        can_confirm = self._catalog is not None and self._catalog.cluster_version >= _ADDRESS_CHECK_CLUSTER_VERSION
        if is_running or (can_confirm and request.is_address_unconfirmed and sender.node == member.record.node):
            member.duplicate_node, member.duplicate_contact_time = sender.node, now
            # A refused store gets no view, so it does not sweep.
            is_unswept = request.last_attempt_id > 0 and _has_left_directory(sender, member.record)
            if is_unswept and sender.get_directory_id() not in self.previous_directories:
                self._save_previous_directory(sender)
            message = self.describe_name_conflict(sender.node.name, now)
            raise UnavailableError(message) if is_running else ConflictError(message)

    def _is_directory_deleted(self, previous: MemberRecord, request: PollSweep) -> bool:
        """An absent directory may be unmounted, unless its disk has moved to the sender, or the sender has seen it."""
        records = self.list_local_previous_directories(request.node)
        records = [record for record in records if record.directory == previous.directory]
        if previous.disk_id == request.disk_id:
            return previous in records and previous.directory in request.absent_directories
        # Of several disks at one path, the sender has seen only one.
        return records == [previous] and previous.directory in request.deleted_directories

    def has_timed_out(self, member: Member, now: float) -> bool:
        return self.get_silent_seconds(member, now) > DRAINING_TIMEOUT_SECONDS

    def _is_running(self, member: Member, now: float) -> bool:
        return member.swept_round > 0 and not self.has_timed_out(member, now)

    def _save_member(self, record: MemberRecord) -> Member:
        old_member = self.members.get(record.node.name)
        self.members[record.node.name] = member = Member(record)
        self._lists = None
        self._write_batch.save(_MEMBER_PREFIX + record.node.name, record)
        if old_member is None or astuple(old_member.record.node) != astuple(record.node):
            self._update_placement()
        return member

    def _update_placement(self) -> None:
        if self._catalog is not None:
            nodes = self._placement.place_nodes([member.record.node for member in self.members.values()], self._catalog)
            if (digest := compute_nodes_digest(nodes)) != self._nodes_digest:
                self._placed_nodes, self._nodes_digest = nodes, digest

    def _start_draining(self, member: Member, now: float) -> Member:
        member.drain_start_time = now
        self.draining_stores[member.record.disk_id] = member
        self._write_batch.save(_DRAINING_PREFIX + member.record.disk_id, member.record)
        return member

    def _finish_draining(self, disk_id: str) -> None:
        if self.draining_stores.pop(disk_id, None):
            self._write_batch.save(_DRAINING_PREFIX + disk_id, None)

    def _forget_directory(self, directory_id: str) -> None:
        if self.previous_directories.pop(directory_id, None):
            self._lists = None
            self._write_batch.save(_PREVIOUS_DIRECTORY_PREFIX + directory_id, None)


def _has_left_directory(old: MemberRecord, new: MemberRecord) -> bool:
    """A disk that was attached to a new host keeps its `copy_id`. A member has no `disk_id` before its first poll."""
    has_other_path = bool(old.directory and new.directory) and old.directory != new.directory
    is_copied = old.node.host != new.node.host and bool(old.copy_id and new.copy_id) and old.copy_id != new.copy_id
    return has_other_path or is_copied or old.disk_id not in ("", new.disk_id)
