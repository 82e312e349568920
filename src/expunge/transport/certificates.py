"""A private certificate authority. Keys are ECDSA P-256, which OpenSSL, gRPC and etcd all accept."""

import hmac
import ipaddress
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

_AUTHORITY_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "Expunge certificate authority")])
# A fixed period, so that a machine with a wrong clock still accepts its peers.
_VALID_FROM = datetime(2000, 1, 1, tzinfo=UTC)
_AUTHORITY_VALID_UNTIL = datetime(2100, 1, 1, tzinfo=UTC)


class Credentials(NamedTuple):
    """PEM data."""

    ca_certificate: bytes
    certificate: bytes
    key: bytes


class CertificateAuthority:
    """An authority whose key is derived from `secret`, so machines that share it accept each other's certificates."""

    def __init__(self, secret: str) -> None:
        # 31 bytes are always below the order of the curve.
        seed = hmac.digest(secret.encode(), b"expunge certificate authority", "sha256")[:31]
        self._key = ec.derive_private_key(int.from_bytes(seed) + 1, ec.SECP256R1())
        key_usage = x509.KeyUsage(
            digital_signature=False,
            content_commitment=False,
            key_encipherment=False,
            data_encipherment=False,
            key_agreement=False,
            key_cert_sign=True,
            crl_sign=True,
            encipher_only=False,
            decipher_only=False,
        )
        self.certificate = self._sign_certificate(
            x509.CertificateBuilder()
            .subject_name(_AUTHORITY_NAME)
            .not_valid_after(_AUTHORITY_VALID_UNTIL)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(key_usage, critical=True),
            self._key,
        )

    def issue_credentials(self, name: str, hosts: Sequence[str], lifetime: timedelta | None = None) -> Credentials:
        """Return a new key and a certificate that identifies `hosts`, as a server and as a client."""
        key = ec.generate_private_key(ec.SECP256R1())
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        now = datetime.now(UTC)
        certificate = self._sign_certificate(
            x509.CertificateBuilder()
            .subject_name(x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)]))
            .not_valid_after(now + lifetime if lifetime else _AUTHORITY_VALID_UNTIL)
            # No peer checks this period. The warning of the expiry takes the lifetime from it.
            .add_extension(x509.PrivateKeyUsagePeriod(now, None), critical=False)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(map(_create_general_name, hosts)), critical=False),
            key,
        )
        key_data = key.private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        return Credentials(self.certificate, certificate, key_data)

    def _sign_certificate(self, builder: x509.CertificateBuilder, subject_key: ec.EllipticCurvePrivateKey) -> bytes:
        return (
            builder.issuer_name(_AUTHORITY_NAME)
            .public_key(subject_key.public_key())
            .serial_number(x509.random_serial_number())
            .not_valid_before(_VALID_FROM)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(subject_key.public_key()), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
            .sign(self._key, hashes.SHA256())
            .public_bytes(serialization.Encoding.PEM)
        )


def has_host(certificate: bytes, host: str) -> bool:
    """Return whether the PEM `certificate` identifies `host`."""
    extensions = x509.load_pem_x509_certificate(certificate).extensions
    names = (extension.value for extension in extensions if isinstance(extension.value, x509.SubjectAlternativeName))
    return _create_general_name(host) in next(names, ())


def _create_general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
