"""Renewals with certificates that no gRPC client can use. The last valid one must stay."""

import shutil
import subprocess

import grpc
import pytest

from expunge.config import ClusterConfig, Config, ServingConfig, TlsConfig
from expunge.services.predictor.grpc_server import SERVICE_PATH
from expunge.transport import watched_files
from expunge.transport.tls_identity import start_watching_identities
from tests.services.test_predictor_grpc import start_grpc_predictor
from tests.support.waiting import WAIT_SECONDS

ISSUE_SCRIPT = """
openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=authority -days 1
issue() {
    openssl req -newkey ec -pkeyopt ec_paramgen_curve:$2 -nodes -keyout $1.key -out $1.csr -subj /CN=node
    echo subjectAltName=IP:$3 > extensions
    openssl x509 -req -in $1.csr -CA ca.pem -CAkey ca.key -CAcreateserial -out $1.pem -days 1 -extfile extensions
}
issue node P-256 127.0.0.1
issue renewed "$0" "$1"
"""


async def call_liveness_method(address, ca_path):
    """Return the status code of a call on a new connection."""
    credentials = grpc.ssl_channel_credentials(ca_path.read_bytes())
    async with grpc.aio.secure_channel(address, credentials, [("grpc.use_local_subchannel_pool", 1)]) as channel:
        return await channel.unary_unary(SERVICE_PATH + "ServerLive")(b"", timeout=WAIT_SECONDS).code()


@pytest.mark.parametrize(("curve", "host"), [("P-256", "127.0.0.2"), ("P-521", "127.0.0.1")])
async def test_new_connections_succeed_after_an_unusable_renewal(tmp_path, monkeypatch, curve, host):
    monkeypatch.setattr(watched_files, "CHECK_INTERVAL_SECONDS", 0)
    subprocess.run(["sh", "-ec", ISSUE_SCRIPT, curve, host], cwd=tmp_path, check=True, capture_output=True)
    tls = TlsConfig(*(str(tmp_path / name) for name in ("node.pem", "node.key", "ca.pem")))
    start_watching_identities(Config(cluster=ClusterConfig(tls=tls), serving=ServingConfig(grpc=True)), ["127.0.0.1"])
    async with start_grpc_predictor(tmp_path, tls=tls) as (_, address):
        for suffix in ("pem", "key"):
            shutil.copy(tmp_path / f"renewed.{suffix}", tmp_path / f"node.{suffix}")
        assert await call_liveness_method(address, tmp_path / "ca.pem") == grpc.StatusCode.OK
