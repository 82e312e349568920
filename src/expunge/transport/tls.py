"""Client contexts. The certificate authenticates the server, and a token authenticates the client."""

import os
import re
import ssl
from pathlib import Path
from typing import NamedTuple

# The PEM labels that OpenSSL loads as certificates.
_CERTIFICATE_PATTERN = re.compile(rb"-----BEGIN ((?:TRUSTED |X509 )?CERTIFICATE)-----[A-Za-z0-9+/=\s]+-----END \1-----")


class Authorities(NamedTuple):
    context: ssl.SSLContext
    # Only the certificates, as PEM. The file may be a bundle that holds a private key too.
    certificates: str


def load_authorities(ca_file: str) -> Authorities:
    matches = _CERTIFICATE_PATTERN.finditer(Path(ca_file).read_bytes())
    certificates = "".join(f"{match[0].decode()}\n" for match in matches)
    return Authorities(create_verifying_context(ca_file=ca_file), certificates)


def create_verifying_context(
    *, ca_file: str | os.PathLike[str] | None = None, ca_certificate: str | None = None
) -> ssl.SSLContext:
    """Return a client context that accepts the same certificates under every version of Python."""
    context = ssl.create_default_context(cafile=ca_file, cadata=ca_certificate)
    # From 3.13 on, this refuses the authority of a plain `openssl req -x509`, which has no key usage.
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context
