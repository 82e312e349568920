from collections import Counter

import pytest

from expunge.control.replicas import select_owners
from expunge.control.sum_tree import FAN_OUT, SumTree, count_levels
from expunge.formats import ObjectReference, Voter

VOTERS = frozenset(Voter(ObjectReference(f"shard-{index}/1-model", 1, b"")) for index in range(1024))


@pytest.mark.parametrize("node_count", [1, 3, 16, 100])
def test_reduction_sums_each_voter_once_on_an_owner_with_a_bounded_fan_in(node_count):
    names = [f"node-{index}" for index in range(node_count)]
    tree = SumTree(names)
    received_counts, summed_counts = Counter(), Counter()

    def reduce_assignments(node_name, assignments):
        if node_name not in assignments:
            received_counts[node_name] += 1
            reduce_assignments(next(iter(assignments)), assignments)
        elif len(assignments) > 1:
            for part in tree.split_assignments(assignments):
                reduce_assignments(node_name, part)
        else:
            summed_counts.update(assignments[node_name])
            for voter in assignments[node_name]:
                assert node_name in select_owners(voter.reference.key.partition("/")[0], frozenset(names))

    reduce_assignments(names[-1], tree.assign_voters(VOTERS, (), names[-1]))
    assert summed_counts == Counter(VOTERS)
    assert received_counts.total() == node_count - 1
    assert max(received_counts.values(), default=0) <= (FAN_OUT - 1) * count_levels(node_count)


@pytest.mark.parametrize("failed_count", [0, 1, 7])
def test_broadcast_has_one_root_and_no_cycle_after_failures(failed_count):
    tree = SumTree([f"node-{index}" for index in range(100)])
    live_names = tree.node_names[failed_count:]
    for index, name in enumerate(live_names):
        assert {source for source in tree.list_sources(name) if source in live_names} == set(live_names[:index])
    assert max(Counter(tree.list_sources(name)[0] for name in tree.node_names[1:]).values()) == FAN_OUT
