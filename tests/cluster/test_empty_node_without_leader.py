import threading
from contextlib import suppress

from tests.support.machines import NODE_NAMES, MachineCluster
from tests.support.system import MODEL_TABLE
from tests.support.waiting import wait_until


def test_empty_node_that_starts_without_a_leader_answers_with_an_error_that_clients_retry(tmp_path):
    with MachineCluster(tmp_path, node_names=(*NODE_NAMES, "d")) as cluster:
        cluster.start_nodes(*NODE_NAMES)
        with cluster.create_client() as client:
            client.get_status()
        path = tmp_path / "d" / "etc" / "expunge.toml"
        path.write_text(path.read_text().replace(MODEL_TABLE, ""))
        controllers = cluster.list_processes("controller", NODE_NAMES)
        for controller in controllers:
            controller.suspend()
        cluster.launch_nodes("d")

        def is_gateway_live() -> bool:
            with suppress(OSError):
                return cluster.send_request(f"{cluster.get_url('d')}/health/live").status == 200
            return False

        wait_until(is_gateway_live)
        # The request waits for a leader, and then finds one whose model is not this node's default.
        threading.Timer(1, lambda: [controller.resume() for controller in controllers]).start()
        reply = cluster.send_request(f"{cluster.get_url('d')}/v1/status", cluster.secrets.token)
        assert reply.status == 503, reply.body
