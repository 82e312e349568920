"""An ingest through the shipped nginx configuration reports that the cluster has no leader."""

import pytest

from expunge import Client
from expunge.errors import UnavailableError
from tests.deploy import test_nginx
from tests.support.fake_serving import find_free_port
from tests.support.machines import NODE_NAMES
from tests.support.nginx import create_large_records, create_server_config, run_nginx, suspend_role

pytestmark = test_nginx.pytestmark
cluster = test_nginx.cluster


def test_ingest_gets_the_reply_of_a_gateway_without_a_leader(cluster, tmp_path):
    port = find_free_port()
    with (
        run_nginx(tmp_path, port, create_server_config(cluster, port)),
        Client(
            f"https://127.0.0.1:{port}", cluster.secrets.token, ca_file=cluster.ca_file, timeout_seconds=20
        ) as client,
    ):
        client.ingest(create_large_records())
        with suspend_role(cluster, "controller", NODE_NAMES), pytest.raises(UnavailableError) as error:
            client.ingest(create_large_records())
    assert "no leader" in str(error.value)
