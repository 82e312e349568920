"""Which disks may hold unread records. No job reads those, so an erasure has no counts while any disk may.

A disk that a restore has not read is presumed to hold some, until its store shows otherwise. What a store has shown is
committed, so that neither its absence nor a change of leader alters the answer. A restore discards those findings.
"""

from collections.abc import Mapping

from expunge.control.membership import Membership
from expunge.control.write_batch import WriteBatch, load_values
from expunge.protocol import PollSweep, UnreadData

_FINDING_PREFIX = "unread-disk/"


class UnreadDiskTracker:
    def __init__(
        self, write_batch: WriteBatch, stored: Mapping[str, bytes], membership: Membership, unread: UnreadData | None
    ) -> None:
        """`unread` is None with a bucket, which holds all records, and which every restore reads."""
        self._write_batch = write_batch
        self._membership = membership
        # None unless a restore has left records unread. A leader changes only `unread.skipped`.
        self._read_disk_ids = unread.read_disk_ids if unread and unread.epoch_start else None
        self._findings = dict(load_values(stored, _FINDING_PREFIX, tuple[str, bool]))

    def record_poll(self, request: PollSweep, swept_round: int) -> None:
        """A false `has_unread_data` proves nothing before a complete sweep, unless the disk has never had an object."""
        is_conclusive = request.has_unread_data or swept_round > 0 or request.last_attempt_id == 0
        if is_conclusive and request.has_unread_data != self._may_hold_unread_data(request.disk_id):
            self._findings[request.disk_id] = request.has_unread_data
            self._write_batch.save(_FINDING_PREFIX + request.disk_id, (request.disk_id, request.has_unread_data))

    def may_have_unread_data(self) -> bool:
        """Until a restored member's first poll, only a previous directory names the disk that the restore has read."""
        records = [disk.record for disk in self._membership.list_required_sweepers()]
        identified_names = {record.node.name for record in records if record.disk_id}
        disk_ids = (record.disk_id for record in records if record.disk_id or record.node.name not in identified_names)
        return any(map(self._may_hold_unread_data, disk_ids))

    def _may_hold_unread_data(self, disk_id: str) -> bool:
        return self._findings.get(disk_id, self._read_disk_ids is not None and disk_id not in self._read_disk_ids)
