"""The shipped nginx configuration writes no request body to disk. No upstream runs."""

import contextlib
import re
import ssl
from datetime import timedelta
from http.client import HTTPSConnection
from pathlib import Path
from types import SimpleNamespace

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


def post_oversized_body(directory, chunk_extension):
    """Return the status, and the temporary files of the body. `chunk_extension` is framing, which no limit counts."""
    node, port = NodeConfig("a", base_port=1), find_free_port()
    (certificate_directory,) = write_certificates(directory / "certificates", [node], timedelta(days=1))
    cluster = SimpleNamespace(nodes=dict.fromkeys(NODE_NAMES, node), ca_file=certificate_directory / "ca.pem")
    context = ssl.create_default_context(cafile=cluster.ca_file)
    chunk = b"%x%b\r\n%b\r\n" % (MEBIBYTE, chunk_extension, bytes(MEBIBYTE))
    with (
        run_nginx(directory, port, create_server_config(cluster, port)),
        contextlib.closing(HTTPSConnection("127.0.0.1", port, timeout=WAIT_SECONDS, context=context)) as connection,
    ):
        chunks = [*[chunk] * BODY_MEBIBYTES, b"0\r\n\r\n"]
        connection.request("POST", "/v1/previews", iter(chunks), {"Transfer-Encoding": "chunked"})
        status = connection.getresponse().status
    return status, re.findall(r"buffered to a temporary file (\S+),", (directory / "error.log").read_text())


def test_oversized_chunked_body_reaches_no_temporary_file(tmp_path):
    assert post_oversized_body(tmp_path, b"") == (413, [])


def test_body_whose_framing_fills_the_buffer_overflows_into_the_tmpfs(tmp_path):
    status, paths = post_oversized_body(tmp_path, b";" + b"x" * (MEBIBYTE // 4))
    assert (status, [Path(path).parent for path in paths]) == (413, [tmp_path / TMPFS_DIRECTORY_NAME])
