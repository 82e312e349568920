"""A copy of two nodes with external etcd that keeps one address of its original."""

from contextlib import suppress

from expunge.config import NodeConfig
from expunge.control.nodes.membership import MemberRecord
from expunge.control.status.summary import _describe_previous_directory
from expunge.errors import InvalidInputError
from expunge.identity.claims import Claim, Incarnation, Location, judge_claim
from tests.cluster.test_quorum_synchronizer import start_synchronizer


def create_claim(quorum):
    return Claim("primary", Incarnation(1), Location(tuple(map(str, quorum.members)), quorum.generation))


async def test_edited_address_without_moved_flag_does_not_own_the_archive(tmp_path):
    recorded = create_claim(start_synchronizer(tmp_path, "a", node_names="ab").quorum)
    with suppress(InvalidInputError):  # A refused start also protects the original.
        quorum = start_synchronizer(tmp_path, "a", "b", node_names="ab").quorum
        assert not judge_claim(create_claim(quorum), recorded).permits_writes


def test_status_does_not_advise_unconditional_deletion_of_a_previous_directory():
    original, copy = (MemberRecord(NodeConfig("a"), "disk", path) for path in ("/original/a", "/copy/a"))
    message = _describe_previous_directory(original.get_directory_id(), original, copy)
    assert "Delete it." not in message
    assert "If this cluster is a copy, that directory belongs to its original, and must stay." in message
    assert f"remove-node {original.get_directory_id()}" in message
