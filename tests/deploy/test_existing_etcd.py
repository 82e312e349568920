"""A cluster on an etcd that Expunge does not manage: mutual TLS, and a user who may use only one prefix."""

import asyncio
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import grpc
import pytest
from aetcd import rpc
from aetcd.rpc import auth_pb2

from expunge.cluster.ports import reserve_ports
from expunge.config import TlsConfig
from expunge.errors import UnavailableError
from expunge.storage.metadata.etcd_connection import EtcdConnection, watch_credentials
from expunge.transport.certificates import CertificateAuthority
from expunge.transport.watched_files import CHECK_INTERVAL_SECONDS
from tests.support.commands import get_json_output
from tests.support.machines import NODE_NAMES, MachineCluster
from tests.support.system import compute_expected_digests, create_records, get_settled_digests, remove_users
from tests.support.waiting import WAIT_SECONDS, wait_until

PREFIX = "/tenant/expunge/"
FILE_NAMES = ("ca.pem", "certificate.pem", "key.pem")


class ExistingEtcd:
    def __init__(self, directory: Path, resources: ExitStack) -> None:
        self._directory = directory
        self._authority = CertificateAuthority("another team's authority")
        port = reserve_ports(1, resources)
        self.url, peer_url = f"https://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"
        ca_file, certificate_file, key_file = self.write_credentials("server")
        flags = {
            "data-dir": directory / "data",
            "listen-client-urls": self.url,
            "advertise-client-urls": self.url,
            "listen-peer-urls": peer_url,
            "initial-advertise-peer-urls": peer_url,
            "initial-cluster": f"default={peer_url}",
            "client-cert-auth": "true",
            "trusted-ca-file": ca_file,
            "cert-file": certificate_file,
            "key-file": key_file,
        }
        process = resources.enter_context(subprocess.Popen(["etcd", *(f"--{k}={v}" for k, v in flags.items())]))
        resources.callback(process.kill)
        ca_data, certificate_data, key_data = self._authority.issue_credentials("root", ["127.0.0.1"])
        credentials = grpc.ssl_channel_credentials(ca_data, key_data, certificate_data)
        options = [("grpc.enable_http_proxy", 0), ("grpc.max_reconnect_backoff_ms", 200)]
        self._channel = resources.enter_context(grpc.secure_channel(f"127.0.0.1:{port}", credentials, options))
        self.kv = rpc.KVStub(self._channel)

    def write_credentials(self, user_name: str) -> list[Path]:
        paths = [self._directory / f"{user_name}-{file_name}" for file_name in FILE_NAMES]
        for path, data in zip(paths, self._authority.issue_credentials(user_name, ["127.0.0.1"]), strict=True):
            path.write_bytes(data)
        return paths

    def write_other_key(self) -> int | None:
        """Return the revision of the write, or None while etcd is starting."""
        with suppress(grpc.RpcError):
            return self.kv.Put(rpc.PutRequest(key=b"/other", value=b"value"), timeout=5).header.revision
        return None

    def restrict_user(self, user_name: str, prefix: bytes) -> None:
        """etcd takes a client's user name from the common name of its certificate."""
        auth = rpc.AuthStub(self._channel)
        for name in ("root", user_name):
            auth.UserAdd(rpc.AuthUserAddRequest(name=name, options=auth_pb2.UserAddOptions(no_password=True)))
            auth.RoleAdd(rpc.AuthRoleAddRequest(name=name))
            auth.UserGrantRole(rpc.AuthUserGrantRoleRequest(user=name, role=name))
        permission = auth_pb2.Permission(permType="READWRITE", key=prefix, range_end=prefix[:-1] + b"0")
        auth.RoleGrantPermission(rpc.AuthRoleGrantPermissionRequest(name=user_name, perm=permission))
        auth.AuthEnable(rpc.AuthEnableRequest())


@pytest.fixture
def etcd(tmp_path):
    with ExitStack() as resources:
        yield ExistingEtcd(tmp_path, resources)


def test_cluster_runs_on_an_existing_etcd_and_leaves_its_other_keys_alone(etcd, tmp_path):
    first_revision = wait_until(etcd.write_other_key)
    etcd.write_other_key()
    etcd.restrict_user("expunge", PREFIX.encode())
    ca_file, certificate_file, key_file = etcd.write_credentials("expunge")
    cluster_keys = f'etcd_endpoints = ["{etcd.url}"]\netcd_prefix = "{PREFIX}"'
    tls_table = f"[cluster.etcd_tls]\nca_file='{ca_file}'\ncertificate_file='{certificate_file}'\nkey_file='{key_file}'"
    with MachineCluster(tmp_path, cluster_keys, tls_table) as cluster:
        cluster.start_nodes()
        with cluster.create_client() as client:
            client.ingest(create_records())
            erasure = client.erase(["u0"], wait="purged")
            get_json_output("status", "--wait-healthy", "--data-directory", cluster.get_data_directory("a"))
            cluster.stop_node(client.get_status().leader_node)
            client.erase(["u1"], wait="retrained")
            assert client.predict(["word1"]).version > erasure.first_clean_version
            assert get_settled_digests(client) == compute_expected_digests(remove_users(create_records(), ["u0", "u1"]))
        assert not any((cluster.get_data_directory(name) / name / "etcd").exists() for name in NODE_NAMES)
    keys = [entry.key.decode() for entry in etcd.kv.Range(rpc.RangeRequest(key=b"\0", range_end=b"\0")).kvs]
    assert [key for key in keys if not key.startswith(PREFIX)] == ["/other"]
    assert f"{PREFIX}serving/version" in keys
    # Expunge has not compacted the history of the other keys.
    assert etcd.kv.Range(rpc.RangeRequest(key=b"/other", revision=first_revision)).count == 1


async def test_connection_takes_renewed_credentials(etcd):
    wait_until(etcd.write_other_key)
    ca_file, certificate_file, key_file = etcd.write_credentials("expunge")
    _, certificate, key = CertificateAuthority("an unknown authority").issue_credentials("expunge", ["127.0.0.1"])
    certificate_file.write_bytes(certificate)
    key_file.write_bytes(key)
    tls = TlsConfig(str(certificate_file), str(key_file), str(ca_file))
    connection = EtcdConnection(lambda: [etcd.url], watch_credentials(tls))
    with pytest.raises(UnavailableError):
        await connection.probe_member(etcd.url, 2)
    etcd.write_credentials("expunge")
    await asyncio.sleep(CHECK_INTERVAL_SECONDS)
    await connection.probe_member(etcd.url, WAIT_SECONDS)
    await connection.close()
