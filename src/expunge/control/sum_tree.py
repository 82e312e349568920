"""The routes by which the stores reduce the voters' models to one sum, and broadcast it. There is no I/O here.

Every route is a function of the membership alone, so there is nothing to elect or to repair. Processes that disagree
about it, or about which nodes have failed, only repeat work: any route gives the same sum (I8).
"""

import math
from collections import defaultdict
from collections.abc import Container, Iterable, Sequence

from expunge.control.replicas import get_placement_group, select_owners
from expunge.formats import Voter

# A store receives fewer than this many sums at each level of a reduction, and forwards the result to this many stores.
FAN_OUT = 4

VoterSet = frozenset[Voter]
# The voters that each node sums from its own files, by node name.
Assignments = dict[str, VoterSet]


class SumTree:
    def __init__(self, node_names: Sequence[str]) -> None:
        """The last of `node_names` is the root, because the first ones also run the controllers and the ledger."""
        self.node_names = list(reversed(node_names))
        self._name_set = frozenset(node_names)
        self._indexes = {name: index for index, name in enumerate(self.node_names)}

    def assign_voters(self, voters: Iterable[Voter], excluded_names: Container[str], default_name: str) -> Assignments:
        """Assign each voter to its first owner that is not in `excluded_names`, or else to `default_name`."""
        assignments = defaultdict(list)
        for voter in voters:
            owners = select_owners(get_placement_group(voter.reference.key), self._name_set)
            assignments[next((name for name in owners if name not in excluded_names), default_name)].append(voter)
        return {name: frozenset(assigned) for name, assigned in assignments.items()}

    def split_assignments(self, assignments: Assignments) -> list[Assignments]:
        """Split `assignments` into at most FAN_OUT parts. The first node of each part reduces it."""
        names = sorted(assignments, key=lambda name: (self._indexes.get(name, math.inf), name))
        part_count = min(FAN_OUT, len(names))
        return [{name: assignments[name] for name in names[start::part_count]} for start in range(part_count)]

    def list_sources(self, node_name: str) -> list[str]:
        """Return the stores that `node_name` asks in turn for a complete sum, before it starts a reduction itself.

        Its ancestors come first. All of them precede it in `node_names`, so requests form no cycle.
        """
        index = ancestor_index = self._indexes.get(node_name, len(self.node_names))
        ancestors = []
        while ancestor_index > 0:
            ancestor_index = (ancestor_index - 1) // FAN_OUT
            ancestors.append(self.node_names[ancestor_index])
        return list(dict.fromkeys([*ancestors, *self.node_names[:index]]))


def count_levels(node_count: int) -> int:
    """Return the length of the longest chain of calls in a reduction over `node_count` nodes."""
    return 0 if node_count <= 1 else 1 + count_levels(math.ceil(node_count / FAN_OUT))
