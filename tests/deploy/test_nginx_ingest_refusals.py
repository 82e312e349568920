"""The client of an ingest through the shipped nginx configuration receives the 503 of a gateway."""

import pytest

from expunge import Client
from expunge.errors import UnavailableError
from tests.deploy import test_nginx
from tests.support.fake_serving import find_free_port
from tests.support.machines import NODE_NAMES
from tests.support.nginx import create_server_config, run_nginx, suspend_role

pytestmark = test_nginx.pytestmark
cluster = test_nginx.cluster
RECORD = {"user_id": "u1", "text": "hello", "label": 0}


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/nginx-ingest-hides-store-loss.md")
def test_ingest_reports_paused_stores(cluster, tmp_path):
    """Not strict: a gateway without an open connection to the stores refuses sooner."""
    port = find_free_port()
    url = f"https://127.0.0.1:{port}"
    with (
        run_nginx(tmp_path, port, create_server_config(cluster, port)),
        Client(url, cluster.secrets.token, ca_file=cluster.ca_file, timeout_seconds=20) as client,
    ):
        for name in NODE_NAMES:
            client.ingest([RECORD | {"user_id": name}])
        with suspend_role(cluster, "store", ["b", "c"]), pytest.raises(UnavailableError) as error:
            client.ingest([RECORD])
    assert "nodes must succeed" in str(error.value)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/nginx-ingest-gets-502-without-leader.md")
def test_ingest_gets_503_without_a_leader_if_the_last_gateway_is_down(cluster, tmp_path):
    """Not strict: the order of nginx's tries depends on `fail_timeout`."""
    port = find_free_port()
    # No process listens on port 1.
    config = create_server_config(cluster, port).replace(f":{cluster.nodes['c'].get_port('gateway')} ", ":1 ")
    with run_nginx(tmp_path, port, config), suspend_role(cluster, "controller", NODE_NAMES):
        url = f"https://127.0.0.1:{port}/v1/records"
        reply = cluster.send_request(url, cluster.secrets.token, {"records": [RECORD]})
    assert reply.status == 503
