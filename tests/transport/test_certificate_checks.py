"""Certificate files that a node must refuse, or warn of."""

import subprocess
import sys
import time
from datetime import timedelta
from pathlib import Path

import pytest
from cryptography.hazmat.primitives import serialization

from expunge.cluster.credentials import write_certificates
from expunge.config import ClusterConfig, Config, NodeConfig, TlsConfig
from expunge.errors import InvalidInputError
from expunge.transport import watched_files
from expunge.transport.certificates import CertificateAuthority
from expunge.transport.tls_identity import (
    find_near_expiry,
    list_credentials,
    load_identity,
    start_watching_identities,
    watch_identity,
)
from tests.transport.test_tls import CERTIFICATE_SCRIPT

LOAD_SCRIPT = """
import contextlib, sys
from expunge.config import TlsConfig
from expunge.transport.tls_identity import load_identity
with contextlib.suppress(OSError, ValueError):
    load_identity(TlsConfig(*sys.argv[1:]))
"""
CHAIN_SCRIPT = """
openssl req -x509 -newkey rsa:2048 -nodes -keyout root.key -out ca.pem -subj /CN=root -days $0
issue() {
    openssl req -newkey rsa:2048 -nodes -keyout $1.key -out $1.csr -subj /CN=$1
    echo $5 > extensions
    openssl x509 -req -in $1.csr -CA $2.pem -CAkey $3.key -CAcreateserial -out $1.pem -days $4 -extfile extensions
}
issue intermediate ca root $1 basicConstraints=CA:TRUE
issue node intermediate intermediate 300 subjectAltName=DNS:node
cat intermediate.pem >> node.pem
openssl req -x509 -newkey rsa:2048 -nodes -keyout other.key -subj /CN=root -days 1 >> ca.pem
if [ $2 != 0 ]; then openssl req -x509 -key root.key -subj /CN=root -days $2 >> ca.pem; fi
"""


def write_node_files(output_directory, lifetime):
    (directory,) = write_certificates(output_directory, [NodeConfig("node-0")], lifetime)
    return [directory / name for name in ("certificate.pem", "key.pem", "ca.pem")]


def test_encrypted_key_is_refused_without_a_prompt(tmp_path):
    _, key_path, _ = paths = write_node_files(tmp_path, timedelta(days=365))
    key = serialization.load_pem_private_key(key_path.read_bytes(), None)
    encryption = serialization.BestAvailableEncryption(b"passphrase")
    key_path.write_bytes(key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, encryption))
    # Without a terminal, OpenSSL prompts on standard input. That of a node's process never ends.
    result = subprocess.run(
        [sys.executable, "-c", LOAD_SCRIPT, *paths], input=b"", capture_output=True, start_new_session=True, check=True
    )
    assert b"pass phrase" not in result.stderr


def test_expiry_of_the_authority_counts_if_it_precedes_that_of_the_certificate(tmp_path):
    script = CERTIFICATE_SCRIPT.replace("-days 1 -extfile", "-days 365 -extfile")
    subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True, capture_output=True)
    identity = load_identity(TlsConfig(*(str(tmp_path / name) for name in ("node.pem", "key.pem", "ca.pem"))))
    assert identity.is_expiring(time.time() + timedelta(hours=23).total_seconds())


def test_new_certificate_of_28_days_is_not_expiring(tmp_path):
    tls = TlsConfig(*map(str, write_node_files(tmp_path, timedelta(days=28))))
    assert find_near_expiry(ClusterConfig(tls=tls)) is None
    assert load_identity(tls).is_expiring(time.time() + timedelta(days=22).total_seconds())


@pytest.mark.parametrize(
    ("root_days", "intermediate_days", "renewed_root_days", "expected_days"),
    [(400, 400, 0, 300), (400, 20, 0, 20), (10, 400, 0, 10), (10, 400, 200, 200)],
)
def test_chain_ends_with_its_first_certificate_that_has_no_renewal(
    tmp_path, root_days, intermediate_days, renewed_root_days, expected_days
):
    arguments = map(str, (root_days, intermediate_days, renewed_root_days))
    subprocess.run(["sh", "-ec", CHAIN_SCRIPT, *arguments], cwd=tmp_path, check=True, capture_output=True)
    identity = load_identity(TlsConfig(*(str(tmp_path / name) for name in ("node.pem", "node.key", "ca.pem"))))
    assert round((identity.valid_until - time.time()) / 86400) == expected_days


def install_credentials(config, credentials):
    tls = config.cluster.tls
    for path, data in zip((tls.ca_file, tls.certificate_file, tls.key_file), credentials, strict=True):
        Path(path).unlink(missing_ok=True)
        Path(path).write_bytes(data)


@pytest.mark.parametrize("fault", ["host", "expired", "issuer", "authorities", "key"])
def test_unusable_files_refuse_a_start_and_replace_nothing(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(watched_files, "CHECK_INTERVAL_SECONDS", 0)
    config = Config(cluster=ClusterConfig(tls=TlsConfig(*(str(tmp_path / name) for name in ("chain", "key", "ca")))))
    authority, other = CertificateAuthority("a"), CertificateAuthority("b").issue_credentials("node", ["node.test"])
    install_credentials(config, valid := authority.issue_credentials("node", ["node.test"]))
    start_watching_identities(config, ["node.test"])
    unusable = {
        "host": authority.issue_credentials("node", ["other.test"]),
        "expired": authority.issue_credentials("node", ["node.test"], timedelta(seconds=-10)),
        "issuer": other._replace(ca_certificate=valid.ca_certificate),
        "authorities": valid._replace(ca_certificate=other.ca_certificate),
        "key": valid._replace(key=other.key),
    }
    install_credentials(config, unusable[fault])
    assert list_credentials(config.cluster) == (valid,)
    with pytest.raises(InvalidInputError, match="cannot use"):
        start_watching_identities(config, ["node.test"])
    # A restarted process gets the last valid content from its supervisor.
    start_watching_identities(config, ["node.test"], [valid])
    assert list_credentials(config.cluster) == (valid,)
    assert watch_identity(config.cluster.tls).get_error()
    install_credentials(config, other)
    assert (list_credentials(config.cluster), watch_identity(config.cluster.tls).get_error()) == ((other,), "")
