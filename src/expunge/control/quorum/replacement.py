"""Decides when a running node takes the seat of a dead member of the quorum. It performs no I/O.

A replacement is two ordinary changes of `changes.py`, so each needs a majority. The dead member is removed first,
because a new one may have its name or its address. `Quorum.vacancy` is committed with the removal, so any leader
continues with the addition, and no other member is removed before that.
"""

import contextlib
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

    def plan_change(
        self,
        quorum: Quorum,
        reachable_members: Collection[NodeConfig],
        nodes: Sequence[NodeConfig],
        running_nodes: Collection[NodeConfig],
        now: float,
    ) -> Quorum:
        """Return the record to commit, or `quorum`, which has no change in progress.

        `reachable_members` have just answered a probe. `nodes` are all that hold copies, with their current zones.
        """
        self._failure_times = {
            node: self._failure_times.get(node, now) for node in quorum.members if node not in reachable_members
        }
        current_nodes = {node: node for node in nodes}
        members = [current_nodes.get(node, node) for node in quorum.members]
        spares = [node for node in running_nodes if node not in members]
        if quorum.vacancy:
            successors = rank_successors(members, quorum.vacancy, spares)
            for node in sorted(successors, key=self._reverted_counts.__getitem__):
                with contextlib.suppress(InvalidInputError):
                    added = plan_request(quorum, "add", node.name, {node.name: node}, [node])
                    return replace(added, vacancy=quorum.vacancy)
            return quorum
        for member in members:
            is_dead = now - self._failure_times.get(member, now) >= self._timeout_seconds
            if is_dead and rank_successors(members, member, spares):
                with contextlib.suppress(InvalidInputError):
                    return replace(plan_request(quorum, "remove", member.name, {}, reachable_members), vacancy=member)
        return quorum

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
        vacancy = quorum.vacancy if quorum.change.action == "add" else None
        return replace(quorum.create_next_generation(quorum.members, None), vacancy=vacancy)
