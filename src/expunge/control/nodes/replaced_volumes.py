"""The policy `[cluster] replaced_volumes_are_destroyed`: the leader runs `remove-node` in the operator's place.

| A volume is replaced once    | And                                                                                  |
|------------------------------|--------------------------------------------------------------------------------------|
| Its node runs on another one | The node cannot see the old directory.                                               |
| A new node replaces its node | The node has been silent for `replacement_timeout_seconds`, and has left the quorum. |

A new node may replace any one of its *candidates*: the members of its zone that have not polled since it joined. They
count as replaced only once as many nodes have joined as they are, because until then any may be merely unreachable.

Nothing is declared until the running stores have every copy. See journal/decisions/automatic-replacement.md.
"""

import math
from collections.abc import Collection, Mapping

from msgspec import Struct
from msgspec.structs import replace

from expunge.config import ClusterConfig
from expunge.control.nodes.membership import Membership
from expunge.control.replicas import REPLICA_COUNT
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.protocol import PollSweep

_CANDIDATES_PREFIX = "replacement-candidates/"
_VOLUME_PREFIX = "presumed-destroyed/"


class ReplacedVolume(Struct, frozen=True, array_like=True):
    disk_id: str
    node_name: str
    # The Unix time at which a store first polled from it again.
    returned_at: float | None = None


class ReplacedVolumeTracker:
    def __init__(
        self, write_batch: WriteBatch, stored: Mapping[str, bytes], membership: Membership, cluster: ClusterConfig
    ) -> None:
        self._write_batch = write_batch
        self._membership = membership
        self._cluster = cluster
        # By disk id, those that the policy has declared destroyed.
        self._volumes = {item.disk_id: item for item in load_values(stored, _VOLUME_PREFIX, ReplacedVolume)}
        # By the disk id of a new node. Two sets are disjoint, or that of the later join includes the other.
        self._candidates = dict(load_values(stored, _CANDIDATES_PREFIX, tuple[str, frozenset[str]]))

    def list_returned_volumes(self, min_unix_time: float) -> list[ReplacedVolume]:
        return [item for item in self._volumes.values() if (item.returned_at or -math.inf) > min_unix_time]

    def record_poll(self, request: PollSweep, is_new_name: bool, unix_time: float) -> None:
        """This runs without the policy too, so that what an earlier leader has stored stays true."""
        if (volume := self._volumes.get(request.disk_id)) and volume.returned_at is None:
            self._save_volume(replace(volume, returned_at=unix_time))
        self._drop_candidate(name := request.node.name)
        members = self._membership.members
        if is_new_name and name in members and self._cluster.replaced_volumes_are_destroyed:
            zone_names = {key for key, member in members.items() if member.record.node.zone == request.node.zone}
            self._save_candidates(request.disk_id, frozenset(zone_names - {name}))

    def declare_volumes(self, quorum_names: Collection[str], now: float) -> bool:
        """Declare the replaced volumes destroyed if their copies are repaired, and return whether there was one."""
        membership, timeout_seconds = self._membership, self._cluster.replacement_timeout_seconds or math.inf
        replaced = {key: [record] for key, record in membership.list_replaced_directories(now).items()}
        for name in sorted(self._find_replaced_names().difference(quorum_names)):
            if membership.get_silent_seconds(membership.members[name], now) >= timeout_seconds:
                previous = [record for record in membership.previous_directories.values() if record.node.name == name]
                replaced[name] = [membership.members[name].record, *previous]
        if not replaced or not self._are_copies_repaired(now):
            return False
        for name, records in replaced.items():
            membership.remove_node(name, now)
            for record in records:
                if record.disk_id:
                    self._save_volume(ReplacedVolume(record.disk_id, record.node.name))
        return True

    def _find_replaced_names(self) -> set[str]:
        for name in sorted(set[str]().union(*self._candidates.values()) - self._membership.members.keys()):
            # The earliest join after its last poll has replaced this removed node, and so replaces no other.
            if joins := [(len(names), disk_id) for disk_id, names in self._candidates.items() if name in names]:
                self._save_candidates(min(joins)[1], frozenset())
                self._drop_candidate(name)
        sets = self._candidates.values()
        return set[str]().union(*(names for names in sets if sum(other <= names for other in sets) >= len(names)))

    def _are_copies_repaired(self, now: float) -> bool:
        """Return whether every running store has all copies that it owns among exactly the running stores."""
        running_members = self._membership.list_running_members(now)
        running_names = {member.record.node.name for member in running_members}
        reports = [member.report for member in running_members]
        return len(running_names) >= min(REPLICA_COUNT, len(self._membership.members)) and all(
            report is not None
            and report.counted_node_names in (None, running_names)
            and not (report.missing_copy_count or report.lost_keys)
            for report in reports
        )

    def _save_volume(self, volume: ReplacedVolume) -> None:
        self._volumes[volume.disk_id] = volume
        self._write_batch.save(_VOLUME_PREFIX + volume.disk_id, volume)

    def _drop_candidate(self, name: str) -> None:
        for disk_id, names in list(self._candidates.items()):
            if name in names:
                self._save_candidates(disk_id, names - {name})

    def _save_candidates(self, disk_id: str, names: frozenset[str]) -> None:
        self._candidates[disk_id] = names
        self._write_batch.save(_CANDIDATES_PREFIX + disk_id, (disk_id, sorted(names)) if names else None)
        if not names:
            del self._candidates[disk_id]
