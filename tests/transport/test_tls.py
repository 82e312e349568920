"""The certificates that a client accepts do not depend on the version of Python."""

import asyncio
import ssl
import subprocess
from datetime import timedelta

import pytest

from expunge.cluster.credentials import write_certificates
from expunge.config import NodeConfig, TlsConfig
from expunge.errors import UnavailableError
from expunge.transport import rpc
from expunge.transport.tls_identity import create_server_context, get_client_context

CERTIFICATE_SCRIPT = """
openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=authority -days 1
openssl req -newkey rsa:2048 -nodes -keyout key.pem -out node.csr -subj /CN=node
echo subjectAltName=DNS:node > extensions
openssl x509 -req -in node.csr -CA ca.pem -CAkey ca.key -CAcreateserial -out node.pem -days 1 -extfile extensions
"""


def perform_handshake(tls, host_name):
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = get_client_context(tls).wrap_bio(to_client, to_server, server_hostname=host_name)
    server = create_server_context(tls).wrap_bio(to_server, to_client, server_side=True)
    for side in (client, server):
        with pytest.raises(ssl.SSLWantReadError):
            side.do_handshake()
    client.do_handshake()
    return client.getpeercert()


def test_authority_without_a_key_usage_is_accepted_under_strict_defaults(tmp_path, monkeypatch):
    def create_strict_context(*arguments, create_context=ssl.create_default_context, **options):
        context = create_context(*arguments, **options)
        context.verify_flags |= ssl.VERIFY_X509_STRICT  # The default from Python 3.13 on.
        return context

    monkeypatch.setattr(ssl, "create_default_context", create_strict_context)
    subprocess.run(["sh", "-ec", CERTIFICATE_SCRIPT], cwd=tmp_path, check=True, capture_output=True)
    tls = TlsConfig(*(str(tmp_path / name) for name in ("node.pem", "key.pem", "ca.pem")))
    assert perform_handshake(tls, "node")["subjectAltName"] == (("DNS", "node"),)
    with pytest.raises(ssl.SSLCertVerificationError):
        perform_handshake(tls, "other")


async def test_client_dials_once_while_a_busy_server_delays_the_handshake(tmp_path, monkeypatch):
    monkeypatch.setattr(rpc, "_MAX_SILENCE_SECONDS", 0)
    (directory,) = write_certificates(tmp_path, [NodeConfig("node")], timedelta(days=1))
    tls = TlsConfig(*(str(directory / name) for name in ("certificate.pem", "key.pem", "ca.pem")))
    writers = []
    server = await asyncio.start_server(lambda reader, writer: writers.append(writer), "127.0.0.1")
    async with server, rpc.RpcPool("token", tls) as pool:
        for _ in range(3):
            with pytest.raises(UnavailableError, match="did not answer"):
                await pool.call("127.0.0.1", server.sockets[0].getsockname()[1], rpc.Ping(), 0.5)
        assert len(writers) == 1
        writers[0].close()
