"""Decides when a running node takes the seat of a member of the quorum. It performs no I/O.

A silent member is replaced after a timeout. One that runs at another address, or that `remove-node` has removed, will
not return, and is replaced at once.

A replacement is two ordinary changes of `changes.py`, so each needs a majority. The dead member is removed first,
because a new one may have its name or its address. `Quorum.vacancy` is committed with the removal, so any leader
continues with the addition, and no other member is removed before that, unless it has the successor's address.
A removed node that still runs leaves after its successor has joined.
"""

import contextlib
import math
from collections import Counter
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from expunge.config import NodeConfig, Quorum
from expunge.control.quorum.changes import is_change_applied, plan_request
from expunge.control.quorum.successors import rank_successors
from expunge.errors import InvalidInputError

# A change that is still only prepared after this long is reverted, so that another node can be tried.
PREPARATION_TIMEOUT_SECONDS = 300


class ReplacementPlanner:
    """Lasts for one term, so a new leader starts each timeout anew."""

    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        # When the first of each member's consecutive probes has failed.
        self._failure_times: dict[NodeConfig, float] = {}
        self._generation, self._generation_time = -1, 0.0
        self._reverted_counts = Counter[NodeConfig]()
        # Before this time, no successor is added for a removed member that still answers.
        self._next_addition_time = -math.inf

    def record_operator_reversal(self, node: NodeConfig, now: float) -> None:
        """Rank `node`, whose addition is reverted, last, and give the operator one timeout to choose a successor."""
        self._reverted_counts[node] += 1
        self._next_addition_time = now + self._timeout_seconds

    def plan_change(
        self,
        quorum: Quorum,
        reachable_members: Collection[NodeConfig],
        nodes: Sequence[NodeConfig],
        running_nodes: Collection[NodeConfig],
        now: float,
        removed_names: Collection[str] = (),
    ) -> Quorum:
        """Return the record to commit, or `quorum`, which has no change in progress.

        `reachable_members` have just answered a probe. `nodes` are all that hold copies, with their current zones.
        `removed_names` are the members that `remove-node` has removed from `nodes`.
        """
        current_nodes = {node: node for node in nodes}
        members = [current_nodes.get(node, node) for node in quorum.members]
        spares = [node for node in running_nodes if node not in members]
        # The old address may lead to the same machine, which runs no process of the quorum.
        moved_names = {node.name for node in spares} & {member.name for member in members}
        reachable_members = [node for node in reachable_members if node.name not in moved_names]
        self._failure_times = {
            node: self._failure_times.get(node, now) for node in members if node not in reachable_members
        }
        leaving_members = [
            member
            for member in members
            if member.name in (*moved_names, *removed_names)
            or now - self._failure_times.get(member, now) >= self._timeout_seconds
        ]
        if vacancy := quorum.vacancy:
            successors = rank_successors(members, vacancy, spares)
            if record := self._plan_addition(quorum, successors):
                successor = quorum.successor if record.change and record.change.node == quorum.successor else None
                return replace(record, vacancy=vacancy, next_vacancy=quorum.next_vacancy, successor=successor)
            addresses = {(node.host, node.base_port) for node in successors}
            for member in () if quorum.next_vacancy else leaving_members:
                is_blocking = (member.host, member.base_port) in addresses
                if is_blocking and (record := _plan_removal(quorum, member, reachable_members)):
                    return replace(record, vacancy=vacancy, next_vacancy=member)
            return quorum
        for member in leaving_members:
            successors = rank_successors(members, member, spares)
            if member.name in removed_names and len(members) % 2 == 0:
                # Its successor has joined, or one member fewer tolerates as many failures.
                if record := _plan_removal(quorum, member, reachable_members):
                    return record
            elif member in reachable_members:
                if now >= self._next_addition_time and (record := self._plan_addition(quorum, successors)):
                    return replace(record, vacancy=member)
            elif successors and (record := _plan_removal(quorum, member, reachable_members)):
                return replace(record, vacancy=member, successor=successors[0])
        return quorum

    def _plan_addition(self, quorum: Quorum, successors: Sequence[NodeConfig]) -> Quorum | None:
        for node in sorted(successors, key=self._reverted_counts.__getitem__):
            with contextlib.suppress(InvalidInputError):
                return plan_request(quorum, "add", node.name, {node.name: node}, [node])
        return None

    def plan_reversal(self, quorum: Quorum, now: float) -> Quorum:
        """Return the record to commit, or `quorum`, which has a change in progress. An operator's is never reverted."""
        assert quorum.change is not None
        # No member is probed during a change, so any of them may answer meanwhile.
        self._failure_times = {}
        if quorum.generation != self._generation:
            self._generation, self._generation_time = quorum.generation, now
        is_overdue = now - self._generation_time >= PREPARATION_TIMEOUT_SECONDS
        if not quorum.vacancy or is_change_applied(quorum) or not is_overdue:
            return quorum
        self._reverted_counts[quorum.change.node] += 1
        record = quorum.create_next_generation(quorum.members, None)
        if quorum.change.action == "add":
            return replace(record, vacancy=quorum.vacancy, next_vacancy=quorum.next_vacancy)
        return replace(record, vacancy=quorum.vacancy if quorum.next_vacancy else None)


def _plan_removal(quorum: Quorum, member: NodeConfig, reachable_members: Collection[NodeConfig]) -> Quorum | None:
    with contextlib.suppress(InvalidInputError):
        return plan_request(quorum, "remove", member.name, {}, reachable_members)
    return None


def find_awaited_seat(
    quorum: Quorum, node: NodeConfig, nodes: Collection[NodeConfig], has_replacement: bool
) -> NodeConfig | None:
    """Return the former member whose seat `node` may have to take. `nodes` are all that hold copies.

    Without `has_replacement`, the operator chooses successors, so only a seat with the node's own name counts.
    """
    if node in quorum.members:
        return None
    current_nodes = {item: item for item in nodes}
    members = [current_nodes.get(member, member) for member in quorum.members]
    spares = [item for item in nodes if item not in members]
    for seat in filter(None, (quorum.vacancy, *(member for member in members if member not in current_nodes))):
        if (has_replacement or seat.name == node.name) and node in rank_successors(members, seat, spares):
            return seat
    return None
