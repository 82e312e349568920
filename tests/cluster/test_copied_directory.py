"""A copy of the data directory of `expunge up`, on other ports, has the original's secrets and stored addresses."""

from contextlib import suppress

from expunge.cluster.deployment import resolve_local_deployment
from expunge.cluster.quorum_synchronizer import QuorumSynchronizer
from expunge.config import Quorum
from expunge.control.nodes.membership import Membership
from expunge.control.state.write_batch import WriteBatch
from expunge.errors import ForbiddenError
from expunge.protocol import PollSweep


def test_leader_of_a_copy_lists_no_store_of_the_original(tmp_path):
    original, copy = (resolve_local_deployment(tmp_path, base_port=port).config.cluster for port in (20000, 21000))
    membership = Membership(write_batch := WriteBatch(), {}, original, 0)
    for node in original.nodes:
        membership.record_poll(PollSweep(node, f"disk-{node.name}"), 0)
    copied_membership = Membership(WriteBatch(), write_batch.take_changes().state, copy, 0)
    assert copied_membership.list_storage_nodes() == list(copy.nodes)


async def test_original_ignores_the_quorum_of_a_copy(tmp_path):
    original, copy = (resolve_local_deployment(tmp_path, base_port=port) for port in (20000, 21000))
    synchronizer = QuorumSynchronizer(original)
    with suppress(ForbiddenError):
        await synchronizer.adopt_quorum(Quorum(2, copy.config.cluster.nodes))
    assert synchronizer.quorum.members == original.config.cluster.nodes
