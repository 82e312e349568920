"""Certificate files that a node accepts, or warns of, wrongly."""

import subprocess
import sys
import time
from datetime import timedelta

import pytest
from cryptography.hazmat.primitives import serialization

from expunge.cluster.credentials import write_certificates
from expunge.config import NodeConfig, TlsConfig
from expunge.transport.tls import find_near_expiry, load_identity
from tests.transport.test_tls import CERTIFICATE_SCRIPT

LOAD_SCRIPT = """
import contextlib, sys
from expunge.config import TlsConfig
from expunge.transport.tls import load_identity
with contextlib.suppress(OSError, ValueError):
    load_identity(TlsConfig(*sys.argv[1:]))
"""


def write_node_files(output_directory, lifetime):
    (directory,) = write_certificates(output_directory, [NodeConfig("node-0")], lifetime)
    return [directory / name for name in ("certificate.pem", "key.pem", "ca.pem")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tls-accepts-unusable-files.md")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tls-misjudges-expiry.md")
def test_expiry_of_the_authority_counts_if_it_precedes_that_of_the_certificate(tmp_path):
    script = CERTIFICATE_SCRIPT.replace("-days 1 -extfile", "-days 365 -extfile")
    subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True, capture_output=True)
    identity = load_identity(TlsConfig(*(str(tmp_path / name) for name in ("node.pem", "key.pem", "ca.pem"))))
    assert identity.is_expiring(time.time() + timedelta(hours=23).total_seconds())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tls-misjudges-expiry.md")
def test_new_certificate_of_28_days_is_not_expiring(tmp_path):
    assert find_near_expiry(TlsConfig(*map(str, write_node_files(tmp_path, timedelta(days=28))))) is None
