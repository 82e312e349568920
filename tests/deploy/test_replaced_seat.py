"""The leader, the quorum's record and the grantor's process agree on a member's new disk."""

import shutil

from tests.support.machines import MachineCluster
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until


def test_member_on_an_empty_disk_takes_its_seat_in_a_later_generation(tmp_path):
    with MachineCluster(tmp_path) as cluster, cluster.create_client() as client:
        cluster.start_nodes()
        client.ingest(create_records(60))
        client.wait_until_settled(WAIT_SECONDS)
        wait_until(lambda: client.get_status().health == "healthy")
        generation = client.get_status().quorum.generation
        cluster.kill_nodes("c")
        shutil.rmtree(cluster.get_data_directory("c"))
        cluster.start_nodes("c")
        wait_until(lambda: cluster.send_request(f"{cluster.get_url('c')}/health/ready").status == 200)
        assert client.get_status().quorum.generation > generation
        cluster.kill_nodes("a")  # Every majority now needs the new grantor.
        erasure = client.erase(["u1"])
        assert client.predict(["text"], timeout_seconds=WAIT_SECONDS).version >= erasure.first_clean_version
