"""The policy `[cluster] replaced_volumes_are_destroyed`: the leader runs `remove-node` in the operator's place.

A volume is replaced once its node runs on another one, and cannot see the old directory. A node with a new name
replaces none, because it may have been added for capacity while another is merely unreachable.

Nothing is declared until the running stores have every copy. See journal/decisions/automatic-replacement.md.
"""

import math
from collections.abc import Mapping

from msgspec import Struct
from msgspec.structs import replace

from expunge.control.nodes.membership import Membership
from expunge.control.replicas import REPLICA_COUNT
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.protocol import PollSweep

_VOLUME_PREFIX = "presumed-destroyed/"


class ReplacedVolume(Struct, frozen=True, array_like=True):
    disk_id: str
    node_name: str
    # The Unix time at which a store first polled from it again.
    returned_at: float | None = None
    # The policy has declared it destroyed again since `returned_at`.
    is_declared_again: bool = False


class ReplacedVolumeTracker:
    def __init__(self, write_batch: WriteBatch, stored: Mapping[str, bytes], membership: Membership) -> None:
        self._write_batch = write_batch
        self._membership = membership
        # By disk id, those that the policy has declared destroyed.
        self._volumes = {item.disk_id: item for item in load_values(stored, _VOLUME_PREFIX, ReplacedVolume)}

    def list_returned_volumes(self, min_unix_time: float) -> list[ReplacedVolume]:
        return [item for item in self._volumes.values() if (item.returned_at or -math.inf) > min_unix_time]

    def record_poll(self, request: PollSweep, unix_time: float) -> None:
        """This runs without the policy too, since an earlier leader may have declared the volume."""
        if (volume := self._volumes.get(request.disk_id)) and (volume.returned_at is None or volume.is_declared_again):
            self._save_volume(replace(volume, returned_at=unix_time, is_declared_again=False))

    def declare_volumes(self, now: float) -> bool:
        """Declare the replaced volumes destroyed if their copies are repaired, and return whether there was one."""
        replaced = self._membership.list_replaced_directories(now)
        if not replaced or not self._are_copies_repaired(now):
            return False
        for directory_id, record in replaced.items():
            self._membership.remove_node(directory_id, now)
            volume = self._volumes.get(record.disk_id, ReplacedVolume(record.disk_id, record.node.name))
            self._save_volume(replace(volume, is_declared_again=volume.returned_at is not None))
        return True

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
