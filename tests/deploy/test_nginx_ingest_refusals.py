"""The client of an ingest through the shipped nginx configuration receives the 503 of a gateway."""

import json
from concurrent.futures import ThreadPoolExecutor

from tests.deploy import test_nginx
from tests.support.fake_serving import find_free_port
from tests.support.machines import NODE_NAMES
from tests.support.nginx import create_server_config, run_nginx, suspend_role
from tests.support.waiting import wait_until

pytestmark = test_nginx.pytestmark
cluster = test_nginx.cluster
RECORD = {"user_id": "u1", "text": "hello", "label": 0}
DEFAULT_SDK_TIMEOUT_SECONDS = 15


def test_ingest_gets_503_without_a_leader_if_the_last_gateway_is_down(cluster, tmp_path):
    port = find_free_port()
    # No process listens on port 1. The weights fix the order of the tries, and `max_fails=0` keeps every server up.
    config = create_server_config(cluster, port)
    for name, weight in zip(NODE_NAMES, (4, 2, 1), strict=True):
        address = f":{cluster.nodes[name].get_port('gateway')} "
        config = config.replace(f"{address}fail_timeout=1s", f"{address}max_fails=0 weight={weight}")
    config = config.replace(f":{cluster.nodes['c'].get_port('gateway')} ", ":1 ")
    with run_nginx(tmp_path, port, config), suspend_role(cluster, "controller", NODE_NAMES):
        url = f"https://127.0.0.1:{port}/v1/records"
        reply = cluster.send_request(url, cluster.secrets.token, {"records": [RECORD]})
    assert reply.status == 503
    assert "no leader" in json.loads(reply.body)["error"]
    assert "127.0.0.1:1/v1/records" in (tmp_path / "error.log").read_text()


def test_ingest_reports_paused_stores(cluster, tmp_path):
    port, token, body = find_free_port(), cluster.secrets.token, {"records": [RECORD]}
    # A gateway with open connections to the stores waits for the whole timeout of a write.
    for name in NODE_NAMES:
        wait_until(
            lambda name=name: cluster.send_request(f"{cluster.get_url(name)}/v1/records", token, body).status == 200
        )
    with (
        ThreadPoolExecutor(1) as executor,
        run_nginx(tmp_path, port, create_server_config(cluster, port)),
        suspend_role(cluster, "store", ["b", "c"]),
    ):
        call = executor.submit(cluster.send_request, f"https://127.0.0.1:{port}/v1/records", token, body)
        reply = call.result(DEFAULT_SDK_TIMEOUT_SECONDS)
    assert "nodes must succeed" in json.loads(reply.body)["error"]
