"""The routes by which the reducers reduce the voters' models to one sum, and broadcast it. There is no I/O here.

Every route is a function of the membership alone, so there is nothing to elect or to repair. Processes that disagree
about it, or about which nodes have failed, only repeat work: any route gives the same sum (I8).
"""

import math
from collections import defaultdict
from collections.abc import Container, Iterable

from expunge.control.replicas import get_placement_group, select_owners
from expunge.formats import ObjectReference, Voter

# A reducer adds at most this many sums at each level of a reduction, and forwards the result to this many others.
FAN_OUT = 4

VoterSet = frozenset[Voter]
# The voters that each node sums from its own files, by node name.
Assignments = dict[str, VoterSet]


class SumTree:
    def __init__(self, node_names: Iterable[str]) -> None:
        # The highest number is the root, because the lowest ones usually run the controllers and the ledger too.
        self.node_names = sorted(node_names, key=lambda name: (len(name), name), reverse=True)
        self._name_set = frozenset(self.node_names)
        self._indexes = {name: index for index, name in enumerate(self.node_names)}

    def get_owners(self, reference: ObjectReference) -> tuple[str, ...]:
        return select_owners(get_placement_group(reference.key), self._name_set)

    def assign_voters(self, voters: Iterable[Voter], excluded_names: Container[str], default_name: str) -> Assignments:
        """Assign each voter to its first owner that is not in `excluded_names`, or else to `default_name`."""
        assignments = defaultdict(list)
        for voter in voters:
            owners = self.get_owners(voter.reference)
            assignments[next((name for name in owners if name not in excluded_names), default_name)].append(voter)
        return {name: frozenset(assigned) for name, assigned in assignments.items()}

    def split_assignments(self, assignments: Assignments) -> list[Assignments]:
        """Split `assignments` into at most FAN_OUT parts. The first node of each part reduces it."""
        names = sorted(assignments, key=lambda name: (self._indexes.get(name, math.inf), name))
        part_count = min(FAN_OUT, len(names))
        return [{name: assignments[name] for name in names[start::part_count]} for start in range(part_count)]

    def list_sources(self, node_name: str) -> list[str]:
        """Return the reducers that `node_name` asks in turn for a complete sum, before it starts a reduction itself.

        Its ancestors come first. All of them precede it in `node_names`, so requests form no cycle.
        """
        predecessors = self.node_names[: self._indexes.get(node_name)]
        return list(dict.fromkeys([*self.list_ancestors(node_name), *predecessors]))

    def list_ancestors(self, node_name: str) -> list[str]:
        index, ancestors = self._indexes.get(node_name, len(self.node_names)), []
        while index > 0:
            index = (index - 1) // FAN_OUT
            ancestors.append(self.node_names[index])
        return ancestors


def count_levels(node_count: int) -> int:
    """Return the length of the longest chain of calls in a reduction over `node_count` nodes."""
    return 0 if node_count <= 1 else 1 + count_levels(math.ceil(node_count / FAN_OUT))
