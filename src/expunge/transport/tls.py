"""TLS contexts. The certificate authenticates the server, and a token authenticates the client."""

import os
import re
import ssl
from pathlib import Path

from expunge.config import TlsConfig

# The PEM labels that OpenSSL loads as certificates.
_CERTIFICATE_PATTERN = re.compile(rb"-----BEGIN ((?:TRUSTED |X509 )?CERTIFICATE)-----[A-Za-z0-9+/=\s]+-----END \1-----")


def create_server_context(tls: TlsConfig | None) -> ssl.SSLContext | None:
    if tls is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(tls.certificate_file, tls.key_file)
    return context


def create_client_context(tls: TlsConfig | None) -> ssl.SSLContext | None:
    """Return a context that trusts only `tls.ca_file` and checks the host name."""
    return None if tls is None else create_verifying_context(ca_file=tls.ca_file)


def create_verifying_context(
    *, ca_file: str | os.PathLike[str] | None = None, ca_certificate: str | None = None
) -> ssl.SSLContext:
    """Return a client context that accepts the same certificates under every version of Python."""
    context = ssl.create_default_context(cafile=ca_file, cadata=ca_certificate)
    # From 3.13 on, this refuses the authority of a plain `openssl req -x509`, which has no key usage.
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context


def read_ca_certificates(tls: TlsConfig) -> str:
    """Return only the certificates of `tls.ca_file`, as PEM. The file may be a bundle that holds a private key too."""
    matches = _CERTIFICATE_PATTERN.finditer(Path(tls.ca_file).read_bytes())
    return "".join(f"{match[0].decode()}\n" for match in matches)
