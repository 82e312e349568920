"""The shipped nginx configuration repeats an ingest request whose gateway dies."""

import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

from tests.deploy import test_nginx
from tests.support.fake_serving import find_free_port
from tests.support.nginx import create_large_records, create_server_config, run_nginx
from tests.support.waiting import WAIT_SECONDS

pytestmark = test_nginx.pytestmark
cluster = test_nginx.cluster


def test_ingest_is_sent_again_if_its_gateway_closes_the_connection_without_a_reply(cluster, tmp_path):
    port, context = find_free_port(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.ca_file.with_name("certificate.pem"), cluster.ca_file.with_name("key.pem"))
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as executor:
        listener.settimeout(WAIT_SECONDS)
        # `listener` replaces the first gateway.
        first_port = cluster.nodes["a"].get_port("gateway")
        config = create_server_config(cluster, port).replace(f":{first_port} ", f":{listener.getsockname()[1]} ", 1)
        with run_nginx(tmp_path, port, config):
            url, body = f"https://127.0.0.1:{port}/v1/records", {"records": create_large_records()}
            reply = executor.submit(cluster.send_request, url, cluster.secrets.token, body)
            with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
                assert connection.recv(1024).startswith(b"POST /v1/records")
            assert reply.result().status == 200
    assert "temporary file" not in (tmp_path / "error.log").read_text()
