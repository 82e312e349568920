"""A copy of two nodes with external etcd that keeps one address of its original."""

from contextlib import suppress

from expunge.config import NodeConfig
from expunge.control.nodes.membership import MemberRecord
from expunge.control.status.summary import _describe_previous_directory
from expunge.errors import InvalidInputError
from expunge.storage.archive.ownership import is_archive_owner
from expunge.storage.owner import create_hosts_location
from tests.cluster.test_quorum_synchronizer import start_synchronizer


async def test_edited_address_without_moved_flag_does_not_own_the_archive(tmp_path):
    recorded = create_hosts_location(start_synchronizer(tmp_path, "a", node_names="ab").quorum, ()).owner
    with suppress(InvalidInputError):  # A refused start also protects the original.
        quorum = start_synchronizer(tmp_path, "a", "b", node_names="ab").quorum
        assert not is_archive_owner(create_hosts_location(quorum, ()), recorded)


def test_status_does_not_advise_unconditional_deletion_of_a_previous_directory():
    original, copy = (MemberRecord(NodeConfig("a"), "disk", path) for path in ("/original/a", "/copy/a"))
    message = _describe_previous_directory(original.get_directory_id(), original, copy)
    assert "Delete it." not in message
    assert "If this cluster is a copy, that directory belongs to its original, and must stay." in message
    assert f"remove-node {original.get_directory_id()}" in message
