"""Which clusters count as the owner of recorded storage."""

import pytest

from expunge.config import NodeConfig
from expunge.storage.owner import create_directory_owner, create_hosts_owner


def create_owner(hosts, base_port=8700):
    return create_hosts_owner(NodeConfig(host, f"{host}.example.com", base_port) for host in hosts)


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
    assert create_owner(hosts).is_successor_of(create_owner(recorded_hosts)) == expected


def test_cluster_on_other_ports_of_the_same_hosts_is_another_owner():
    assert not create_owner("abc", 9700).is_successor_of(create_owner("abc"))
    assert create_owner("abc", 9700).compute_id() != create_owner("abc").compute_id()


def test_directory_is_identified_by_its_resolved_path(tmp_path):
    (tmp_path / "link").symlink_to(tmp_path / "data")
    owner = create_directory_owner(tmp_path / "data")
    assert create_directory_owner(tmp_path / "link").is_successor_of(owner)
    assert not create_directory_owner(tmp_path / "copy").is_successor_of(owner)
