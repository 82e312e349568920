"""A lost member is replaced by a node with a new name at its address."""

import pytest
from msgspec.structs import replace

from expunge.errors import InvalidInputError
from tests.support.machines import MachineCluster
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until


def test_new_name_at_the_old_address_joins_the_quorum_after_the_lost_member_has_left(tmp_path):
    with MachineCluster(tmp_path) as cluster:
        cluster.start_nodes()
        with cluster.create_client() as client:
            client.ingest(create_records())
            wait_until(lambda: not client.get_status().unreachable_services)
            cluster.kill_nodes("c")
            cluster.nodes["d"] = replace(cluster.nodes.pop("c"), name="d")
            cluster._write_files(["d"])
            cluster.start_nodes("d")
            wait_until(lambda: len(client.get_status().nodes) == 4)
            with pytest.raises(InvalidInputError, match="quorum remove c"):
                client.add_quorum_member("d")
            client.remove_quorum_member("c")
            assert client.add_quorum_member("d").members == list("abd")
            client.remove_node("c")
            client.erase(["u0"]).wait_until("purged", WAIT_SECONDS)
            wait_until(lambda: client.get_status().health == "healthy")
