"""Which disks may hold unread records. No job reads those, so an erasure has no counts while any disk may.

A disk that a restore or an automatic recovery has not read is presumed to hold some, until its store shows otherwise.
What a store has shown is committed, so that neither its absence nor a change of leader alters the answer.
"""

from collections.abc import Mapping

from expunge.control.nodes.membership import Membership
from expunge.control.state.skipped_attempts import is_skipped_by_recovery
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.protocol import PollSweep, UnreadData

FINDING_PREFIX = "unread-disk/"


def load_findings(stored: Mapping[str, bytes]) -> dict[str, bool]:
    """Return, by disk id, whether the disk has shown unread records."""
    return dict(load_values(stored, FINDING_PREFIX, tuple[str, bool]))


def save_finding(write_batch: WriteBatch, disk_id: str, has_unread_data: bool) -> None:
    write_batch.save(FINDING_PREFIX + disk_id, (disk_id, has_unread_data))


def may_hold_unread_data(disk_id: str, findings: Mapping[str, bool], unread: UnreadData | None) -> bool:
    if disk_id in findings or unread is None:
        return findings.get(disk_id, False)
    read_disk_sets = [item.read_disk_ids for item in unread.skipped if is_skipped_by_recovery(item)]
    read_disk_sets += [unread.read_disk_ids] if unread.epoch_start else []
    return any(disk_id not in disk_ids for disk_ids in read_disk_sets)


class UnreadDiskTracker:
    def __init__(
        self, write_batch: WriteBatch, stored: Mapping[str, bytes], membership: Membership, unread: UnreadData | None
    ) -> None:
        """`unread` is None with a bucket, which holds all records, and which every restore reads."""
        self._write_batch = write_batch
        self._membership = membership
        # The ranges that a leader adds to it cause no presumption.
        self._unread = unread
        self._findings = load_findings(stored)

    def record_poll(self, request: PollSweep, swept_round: int) -> None:
        """A false `has_unread_data` proves nothing before a complete sweep, unless the disk has never had an object."""
        is_conclusive = request.has_unread_data or swept_round > 0 or request.last_attempt_id == 0
        if is_conclusive and request.has_unread_data != self._may_hold_unread_data(request.disk_id):
            self._findings[request.disk_id] = request.has_unread_data
            save_finding(self._write_batch, request.disk_id, request.has_unread_data)

    def may_have_unread_data(self) -> bool:
        """Until a restored member's first poll, only a previous directory names the disk that the restore has read."""
        records = [disk.record for disk in self._membership.list_required_sweepers()]
        identified_names = {record.node.name for record in records if record.disk_id}
        disk_ids = (record.disk_id for record in records if record.disk_id or record.node.name not in identified_names)
        return any(map(self._may_hold_unread_data, disk_ids))

    def list_holder_names(self) -> list[str]:
        """Return the nodes with a disk that has a committed finding of unread records, whether or not it is present."""
        records = (disk.record for disk in self._membership.list_required_sweepers())
        return sorted({record.node.name for record in records if self._findings.get(record.disk_id)})

    def _may_hold_unread_data(self, disk_id: str) -> bool:
        return may_hold_unread_data(disk_id, self._findings, self._unread)
