"""The shipped nginx configuration repeats an ingest whose gateway alone reaches no leader."""

import shutil

from tests.deploy import test_nginx
from tests.support.fake_serving import find_free_port
from tests.support.machines import MachineCluster
from tests.support.nginx import create_server_config, run_nginx
from tests.support.waiting import wait_until

pytestmark = test_nginx.pytestmark
cluster = test_nginx.cluster


def is_gateway_live(cluster, url):
    try:
        return cluster.send_request(f"{url}/health/live").status == 200
    except OSError:
        return False


def test_ingest_reaches_another_gateway_if_the_first_has_no_leader(cluster, tmp_path):
    port, body = find_free_port(), {"records": [{"user_id": "u1", "text": "hello", "label": 0}]}
    # The first gateway is replaced by one with the same secrets and certificate, whose peers never start.
    with MachineCluster(tmp_path) as isolated:
        source, target = (item.directory / "a" / "etc" for item in (cluster, isolated))
        shutil.copytree(source, target, ignore=shutil.ignore_patterns("expunge.toml"), dirs_exist_ok=True)
        isolated.launch_nodes("a")
        wait_until(lambda: is_gateway_live(cluster, isolated.get_url("a")))
        old_port, new_port = (item.nodes["a"].get_port("gateway") for item in (cluster, isolated))
        with run_nginx(tmp_path, port, create_server_config(cluster, port).replace(f":{old_port} ", f":{new_port} ")):
            reply = cluster.send_request(f"https://127.0.0.1:{port}/v1/records", cluster.secrets.token, body)
    assert reply.status == 200, reply.body
