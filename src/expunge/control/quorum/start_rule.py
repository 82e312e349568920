"""When a starting quorum member may vote in etcd and answer for the ledger, although its disk may be an old copy.

A confirmed write is on a majority. If this member's disk has lost it, the rest of that majority still has it, so the
member must hear from enough peers to reach one of them: both of two, or three of four. The ledger merges those peers'
items. etcd compares start counters and Raft logs with them.

A start counter cannot reveal a copy from the last second before a power loss. That copy and the lagging members would
be a majority, whose leader would overwrite the write. So while there is no leader, only one majority of the etcd
members starts, and it includes the longest log.
"""

from collections.abc import Collection, Set
from typing import NamedTuple

from expunge.config import Quorum
from expunge.control.quorum.changes import compute_majority_size, has_majority, is_change_applied, list_member_sets
from expunge.formats import Message


class LogPosition(NamedTuple):
    """Compares as Raft compares the logs of two candidates."""

    term: int = 0
    entry_index: int = 0


# Below the position of an empty log, so that no member waits for one that must rejoin before it can vote.
NON_VOTING_POSITION = LogPosition(0, -1)


class MemberState(Message, frozen=True):
    node_name: str
    position: LogPosition
    # The member runs, or starts without regard to `can_start_election`.
    is_exempt: bool


def count_required_peers(member_count: int) -> int:
    """Return the size of the smallest set of peers that intersects the rest of every majority with this member."""
    return min(member_count - 1, member_count - compute_majority_size(member_count) + 1)


def count_tolerated_absences(member_count: int) -> int:
    """Return how many members may be absent while the rest still hold every write, although one of them is old."""
    return member_count - 1 - count_required_peers(member_count)


def is_disk_current(
    quorum: Quorum, node_name: str, peer_names: Set[str], empty_peer_names: Set[str], is_trusted: bool
) -> bool:
    """Return whether `node_name` lacks no write that it has confirmed, given that it is not behind `peer_names`.

    `quorum` must be at least as new as that of each of those peers. `empty_peer_names` are those among them that have
    no data, and so prove nothing. `is_trusted` means that the disk has been current since the node's supervisor
    started, or that the operator has declared it current.
    """
    if not quorum.is_bootstrapped() or all(node.name != node_name for node in quorum.list_nodes()):
        return False
    member_names = {node.name for node in quorum.members}
    witness_names = peer_names - empty_peer_names
    if is_trusted and has_majority(witness_names | {node_name}, member_names):
        return True
    # Members without data found a cluster only if all answer, or they could found a second one beside the first.
    return all(
        names - {node_name} <= peer_names or len(names & witness_names) >= count_required_peers(len(names))
        for names in list_member_sets(quorum)
        if node_name in names
    )


def can_start_election(quorum: Quorum, member: MemberState, peers: Collection[MemberState]) -> bool:
    """Return whether the etcd `member` may start without a leader. `peers` must satisfy `is_disk_current`."""
    # etcd changes its voters during the applied stage, so either set may be in force. The larger needs more members.
    voter_names = {node.name for node in (quorum.list_nodes() if is_change_applied(quorum) else quorum.members)}
    voters = [peer for peer in peers if peer.node_name in voter_names]
    if all(member.position >= peer.position for peer in voters):
        return True
    preceding_count = sum(
        peer.is_exempt or (peer.position, peer.node_name) > (member.position, member.node_name) for peer in voters
    )
    return preceding_count < compute_majority_size(len(voter_names))
