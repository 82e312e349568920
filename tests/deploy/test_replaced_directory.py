"""A machine that stays alive with records that its node no longer uses."""

import shutil

from tests.support.in_memory_shard import create_record
from tests.support.machines import MachineCluster
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until


def list_objects(data_directory):
    return list(data_directory.glob("*/objects/*/*"))


def test_purge_covers_a_previous_directory_and_a_removed_running_node(tmp_path):
    with MachineCluster(tmp_path) as cluster:
        # The symbolic link selects the directory from which node c starts.
        first_directory, second_directory, link = (
            tmp_path / "first",
            tmp_path / "second",
            cluster.get_data_directory("c"),
        )
        first_directory.mkdir()
        link.symlink_to(first_directory)
        cluster.start_nodes()
        with cluster.create_client() as client:
            client.ingest([*create_records(), create_record("erased", 1) | {"text": "canary"}])
            client.wait_until_settled(WAIT_SECONDS)
            wait_until(lambda: list_objects(first_directory))
            cluster.stop_node("c")
            second_directory.mkdir()
            link.unlink()
            link.symlink_to(second_directory)
            cluster.start_nodes("c")

            erasure = client.erase(["u0"])
            wait_until(lambda: any(str(first_directory) in problem.message for problem in client.get_status().problems))
            wait_until(lambda: client.get_status().purge_blocking_nodes == ["c"])
            assert client.get_erasure(erasure.id).state == "retrained"
            shutil.rmtree(first_directory)
            erasure.wait_until("purged", WAIT_SECONDS)

            wait_until(lambda: list(second_directory.glob("*/objects/*/*segment*")))
            client.remove_node("c")
            client.erase(["erased"]).wait_until("purged", WAIT_SECONDS)
            wait_until(lambda: not list_objects(second_directory))
            wait_until(lambda: "delete the contents" in (second_directory / "c" / "logs" / "store.log").read_text())
