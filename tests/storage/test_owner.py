"""Which clusters count as the owner of the storage that their disks name."""

import pytest
from msgspec.structs import replace

from expunge.config import BucketPrefix, NodeConfig, Quorum
from expunge.storage.bucket.owners import is_prefix_owner
from expunge.storage.owner import create_hosts_location

PREFIX = BucketPrefix("name", ())


def create_location(hosts, base_port=8700, generation=0):
    nodes = tuple(NodeConfig(host, f"{host}.example.com", base_port) for host in hosts)
    return create_hosts_location(Quorum(generation, nodes), nodes)


@pytest.mark.parametrize(
    ("recorded_hosts", "hosts", "expected"),
    [
        ("abc", "cba", True),
        ("abc", "abd", True),
        ("abc", "abcdefgh", True),
        ("abcdefgh", "abc", True),
        ("a", "abc", True),
        ("ab", "ac", True),
        ("abc", "def", False),
        ("abc", "c", False),
        ("abcd", "def", False),
    ],
)
def test_ownership_survives_a_gradual_change_of_hosts(recorded_hosts, hosts, expected):
    recorded = create_location(recorded_hosts).owner
    assert is_prefix_owner(PREFIX, create_location(hosts, generation=1), recorded) == expected


def test_later_quorum_owns_an_outdated_record_and_an_earlier_one_is_a_copy():
    earlier, later = create_location("abc", generation=1), create_location("def", generation=19)
    assert is_prefix_owner(PREFIX, later, earlier.owner)
    assert not is_prefix_owner(PREFIX, earlier, later.owner)
    assert not is_prefix_owner(PREFIX, later, replace(earlier.owner, adoption_id="other"))


def test_cluster_on_other_ports_of_the_same_hosts_is_another_owner():
    original, other = create_location("abc", generation=1), create_location("abc", 9700, generation=1)
    assert not is_prefix_owner(PREFIX, other, original.owner)
    assert other.owner.compute_id() != original.owner.compute_id()
