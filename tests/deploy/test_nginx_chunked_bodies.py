"""The shipped nginx configuration buffers a chunked body in memory, and in linear time. No cluster runs."""

import contextlib
import re
import ssl
import threading
from datetime import timedelta
from http.client import HTTPConnection, HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest

from expunge.cluster.credentials import write_certificates
from expunge.config import NodeConfig
from tests.deploy import test_nginx
from tests.support.fake_serving import find_free_port
from tests.support.machines import NODE_NAMES
from tests.support.nginx import TMPFS_DIRECTORY_NAME, create_server_config, run_nginx
from tests.support.waiting import WAIT_SECONDS

pytestmark = test_nginx.pytestmark
MEBIBYTE = 1024**2
# `client_max_body_size` is 128 MiB.
BODY_MEBIBYTES = 130
LONG_EXTENSION = b";" + b"x" * (MEBIBYTE // 4)
CLIENT_ADDRESS = "127.0.0.2"


class GatewayHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body, server = self.rfile.read(int(self.headers["Content-Length"])), self.server
        server.requests.append((self.path, self.headers["X-Forwarded-For"], body))
        if (status := server.statuses.pop(0) if server.statuses else 200) is None:
            server.has_ended.wait()  # The gateway is frozen.
        else:
            self.send_response_only(status)
            self.end_headers()


@contextlib.contextmanager
def run_proxy(directory, statuses=(), replacements=()):
    """Run nginx before one stub for all gateways. Its first replies have `statuses`, in which None is no reply."""
    gateway = ThreadingHTTPServer(("127.0.0.1", 0), GatewayHandler)
    gateway.requests, gateway.statuses, gateway.has_ended = [], list(statuses), threading.Event()
    node, port, loopback_port = NodeConfig("a", base_port=gateway.server_port), find_free_port(), find_free_port()
    (tls_directory,) = write_certificates(directory / "certificates", [node], timedelta(days=1))
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(tls_directory / "certificate.pem", tls_directory / "key.pem")
    gateway.socket = server_context.wrap_socket(gateway.socket, server_side=True)
    cluster = SimpleNamespace(nodes=dict.fromkeys(NODE_NAMES, node), ca_file=tls_directory / "ca.pem")
    config = create_server_config(cluster, port, loopback_port)
    for old_text, new_text in [("proxy_ssl_verify on", "proxy_ssl_verify off"), *replacements]:
        config = config.replace(old_text, new_text)
    context = ssl.create_default_context(cafile=cluster.ca_file)
    options = {"timeout": WAIT_SECONDS, "source_address": (CLIENT_ADDRESS, 0)}
    with (
        gateway,
        run_nginx(directory, port, config),
        contextlib.closing(HTTPSConnection("127.0.0.1", port, context=context, **options)) as connection,
        contextlib.closing(HTTPConnection("127.0.0.1", loopback_port, **options)) as loopback_connection,
    ):
        threading.Thread(target=gateway.serve_forever).start()
        try:
            yield SimpleNamespace(
                connection=connection, loopback_connection=loopback_connection, requests=gateway.requests
            )
        finally:
            gateway.has_ended.set()
            gateway.shutdown()


def post_chunks(connection, path, chunks):
    connection.request("POST", path, iter([*chunks, b"0\r\n\r\n"]), {"Transfer-Encoding": "chunked"})
    with connection.getresponse() as response:
        response.read()
    return response.status


def post_oversized_body(directory, connection, chunk_extension):
    """Return the status, and the temporary files of the body. `chunk_extension` is framing, which no limit counts."""
    chunk = b"%x%b\r\n%b\r\n" % (MEBIBYTE, chunk_extension, bytes(MEBIBYTE))
    status = post_chunks(connection, "/v1/previews", [chunk] * BODY_MEBIBYTES)
    return status, re.findall(r"buffered to a temporary file (\S+),", (directory / "error.log").read_text())


@pytest.mark.parametrize("chunk_extension", [b"", LONG_EXTENSION], ids=["plain", "extension"])
def test_oversized_chunked_body_reaches_no_temporary_file(tmp_path, chunk_extension):
    with run_proxy(tmp_path) as proxy:
        assert post_oversized_body(tmp_path, proxy.connection, chunk_extension) == (413, [])


def test_body_whose_framing_fills_the_buffer_overflows_into_the_tmpfs(tmp_path):
    with run_proxy(tmp_path) as proxy:
        status, paths = post_oversized_body(tmp_path, proxy.loopback_connection, LONG_EXTENSION)
    assert (status, [Path(path).parent for path in paths]) == (413, [tmp_path / TMPFS_DIRECTORY_NAME])


def test_chunked_request_is_repeated_with_its_query_and_its_client_address(tmp_path):
    with run_proxy(tmp_path, [503]) as proxy:
        assert post_chunks(proxy.connection, "/v1/records?per_item=true", [b"1\r\na\r\n", b"2\r\nbc\r\n"]) == 200
    assert proxy.requests == [("/v1/records?per_item=true", CLIENT_ADDRESS, b"abc")] * 2


def test_small_chunks_take_no_quadratic_cpu_time(tmp_path):
    """It takes about 0.3 s, and 14 s if nginx buffers each chunk by itself."""
    chunk_count = 32 * MEBIBYTE // 200
    with run_proxy(tmp_path) as proxy:
        assert post_chunks(proxy.connection, "/v1/records", [b"c8\r\n%b\r\n" % bytes(200) * chunk_count]) == 200
        cpu_seconds = psutil.Process(int((tmp_path / "pid").read_text())).cpu_times().user
    assert len(proxy.requests[0][2]) == 200 * chunk_count
    assert cpu_seconds < 4


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="journal/bugs/nginx-second-freeze-holds-request.md")
def test_request_whose_second_gateway_freezes_too_reaches_a_third(tmp_path):
    timeouts = [("read_timeout 2m", "read_timeout 400ms"), ("upstream_timeout 1m", "upstream_timeout 200ms")]
    with run_proxy(tmp_path, [None, None], timeouts) as proxy:
        proxy.connection.timeout = 5
        proxy.connection.request("POST", "/v1/previews", b"{}")
        assert proxy.connection.getresponse().status == 200
