"""Which members may start, checked for every state of a quorum of three, four or five."""

import itertools

import pytest

from expunge.config import NodeConfig, Quorum
from expunge.control.quorum.start_rule import LogPosition, MemberState, can_start_election, is_disk_current

POSITIONS = [LogPosition(1, 9), LogPosition(2, 5), LogPosition(2, 6)]


def create_quorum(names: str) -> Quorum:
    return Quorum(1, tuple(map(NodeConfig, names)))


@pytest.mark.parametrize(
    ("names", "peer_names", "empty_names", "is_trusted", "expected"),
    [
        ("a", "", "", False, True),
        ("abc", "b", "", False, False),
        ("abc", "b", "", True, True),
        ("abc", "b", "b", True, False),
        ("abc", "bc", "bc", False, True),
        ("abcde", "bc", "", False, False),
        ("abcde", "bc", "", True, True),
        ("abcde", "bcd", "", False, True),
        ("abcde", "bcd", "b", False, False),
        ("abcde", "bcde", "bcde", False, True),
    ],
)
def test_required_peers(names, peer_names, empty_names, is_trusted, expected):
    assert is_disk_current(create_quorum(names), "a", set(peer_names), set(empty_names), is_trusted) == expected


@pytest.mark.parametrize("names", ["abc", "abcd", "abcde"])
def test_a_majority_starts_and_never_one_that_could_lack_a_confirmed_write(names):
    quorum, majority_size = create_quorum(names), len(names) // 2 + 1
    # Each member may hear from different peers.
    peer_sets = {
        name: [
            set(peers)
            for count in range(len(names))
            for peers in itertools.combinations(names.replace(name, ""), count)
            if is_disk_current(quorum, name, set(peers), set(), is_trusted=False)
        ]
        for name in names
    }

    def can_start(member, members, peer_names):
        peers = [peer for peer in members if peer.node_name in peer_names]
        return member.is_exempt or can_start_election(quorum, member, peers)

    exempt_sets = [exempt for count in range(majority_size) for exempt in itertools.combinations(names, count)]
    for positions, exempt_names in itertools.product(itertools.product(POSITIONS, repeat=len(names)), exempt_sets):
        members = [MemberState(name, positions[index], name in exempt_names) for index, name in enumerate(names)]
        may_run = [
            member
            for member in members
            if any(can_start(member, members, peers) for peers in peer_sets[member.node_name])
        ]
        # One old disk leaves a confirmed write on one member fewer than a majority.
        latest_confirmed_position = sorted(positions)[1 - majority_size]
        assert sum(member.position < latest_confirmed_position for member in may_run) < majority_size, members
        for present_names in (peers | {"a"} for peers in peer_sets["a"]):
            present = [member for member in members if member.node_name in present_names]
            running_count = sum(can_start(member, members, present_names - {member.node_name}) for member in present)
            assert running_count >= majority_size, present
