"""The shipped nginx configuration repeats an ingest whose gateway fails after holding it for 10 s or more."""

import json
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from tests.deploy import test_nginx
from tests.support.fake_serving import find_free_port
from tests.support.nginx import RECORD_COUNT, create_large_records, create_server_config, run_nginx
from tests.support.waiting import WAIT_SECONDS

pytestmark = test_nginx.pytestmark
cluster = test_nginx.cluster


@pytest.mark.parametrize("fault", ["freeze", "close"])
def test_ingest_reaches_another_gateway_after_a_late_failure(cluster, tmp_path, fault):
    port, context = find_free_port(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.ca_file.with_name("certificate.pem"), cluster.ca_file.with_name("key.pem"))
    config = create_server_config(cluster, port).replace("proxy_read_timeout 2m", "proxy_read_timeout 15s")
    config = config.replace("proxy_connect_timeout 1s", "proxy_connect_timeout 30s; proxy_send_timeout 15s")
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as executor:
        listener.settimeout(WAIT_SECONDS)
        # `listener` replaces the first gateway.
        config = config.replace(f":{cluster.nodes['a'].get_port('gateway')} ", f":{listener.getsockname()[1]} ", 1)
        with run_nginx(tmp_path, port, config):
            url, body = f"https://127.0.0.1:{port}/v1/records", {"records": create_large_records()}
            call = executor.submit(cluster.send_request, url, cluster.secrets.token, body)
            with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
                assert connection.recv(1024).startswith(b"POST /v1/records")
                if fault == "close":
                    wait([call], 10)
                    connection.close()
                reply = call.result()
    assert reply.status == 200, reply.body
    assert json.loads(reply.body)["accepted"] == RECORD_COUNT
    assert "temporary file" not in (tmp_path / "error.log").read_text()
