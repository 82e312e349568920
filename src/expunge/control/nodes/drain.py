"""Whether the cluster can spare a running node's disk. The leader decides, so overlapping drains see each other.

A draining store hands over its referenced objects and its bases before it is empty. This covers what it cannot hand
over. `services/controller/quorum_driver.py` checks the seat in the quorum.
"""

from expunge.control.nodes.membership import Membership
from expunge.control.replicas import REPLICA_COUNT
from expunge.errors import ConflictError, UnavailableError


def check_drain(membership: Membership, name: str, has_bucket: bool, now: float) -> None:
    """Raise ConflictError if `name` must stay, or UnavailableError until its store has shown what it holds."""
    if (member := membership.members.get(name)) is None:
        return  # An earlier drain has removed it, or `Membership` refuses the name.
    live_members = [item for item in membership.members.values() if not membership.has_timed_out(item, now)]
    if member not in live_members:
        raise ConflictError(f"the store of {name} is down, so it cannot hand over its copies")
    if len(live_members) <= REPLICA_COUNT:
        raise ConflictError(f"without {name}, fewer than {REPLICA_COUNT} running nodes would remain: add one first")
    if member.report is None or sum(item.report is not None for item in live_members) <= REPLICA_COUNT:
        raise UnavailableError("the leader is new, and awaits the nodes' reports")
    if has_bucket:
        return  # A disk has only cached copies.
    if member.report.has_unread_data:
        raise ConflictError(
            f"{name} has unread data, which may be the only copy of some records: first merge it with `expunge restore"
            " --from-disks`, or delete it by adding --discard-unread"
        )
    if member.swept_round < member.first_round:
        raise UnavailableError(f"the store of {name} has not finished a sweep, so it may have unread data")
