"""The shipped nginx configuration writes no request body to disk. No upstream runs."""

import contextlib
import ssl
from datetime import timedelta
from http.client import HTTPSConnection
from types import SimpleNamespace

import pytest

from expunge.cluster.credentials import write_certificates
from expunge.config import NodeConfig
from tests.deploy import test_nginx
from tests.support.fake_serving import find_free_port
from tests.support.machines import NODE_NAMES
from tests.support.nginx import create_server_config, run_nginx
from tests.support.waiting import WAIT_SECONDS

pytestmark = test_nginx.pytestmark
CHUNK = bytes(1024**2)
# `client_max_body_size` is 128 MiB.
CHUNK_COUNT = 130


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/nginx-writes-chunked-body-to-disk.md")
def test_oversized_chunked_body_reaches_no_temporary_file(tmp_path):
    node, port = NodeConfig("a", base_port=1), find_free_port()
    (directory,) = write_certificates(tmp_path / "certificates", [node], timedelta(days=1))
    cluster = SimpleNamespace(nodes=dict.fromkeys(NODE_NAMES, node), ca_file=directory / "ca.pem")
    context = ssl.create_default_context(cafile=cluster.ca_file)
    with (
        run_nginx(tmp_path, port, create_server_config(cluster, port)),
        contextlib.closing(HTTPSConnection("127.0.0.1", port, timeout=WAIT_SECONDS, context=context)) as connection,
    ):
        connection.request("POST", "/v1/previews", iter([CHUNK] * CHUNK_COUNT))
        status = connection.getresponse().status
    assert (status, "buffered to a temporary file" in (tmp_path / "error.log").read_text()) == (413, False)
