"""TLS contexts. The certificate authenticates the server, and a token authenticates the client."""

import contextlib
import functools
import os
import re
import ssl
import time
from pathlib import Path
from typing import NamedTuple

from expunge.config import TlsConfig
from expunge.transport.watched_files import WatchedFiles

MAX_EXPIRY_WARNING_SECONDS = 30 * 86400
# The PEM labels that OpenSSL loads as certificates.
_CERTIFICATE_PATTERN = re.compile(rb"-----BEGIN ((?:TRUSTED |X509 )?CERTIFICATE)-----[A-Za-z0-9+/=\s]+-----END \1-----")


class Identity(NamedTuple):
    """A node's loaded certificate. The times are Unix times."""

    context: ssl.SSLContext
    valid_from: float
    valid_until: float

    def is_expiring(self, unix_time: float) -> bool:
        """A short-lived certificate is normally renewed with a third of its lifetime left."""
        return self.valid_until - unix_time < min(MAX_EXPIRY_WARNING_SECONDS, (self.valid_until - self.valid_from) / 4)


def load_identity(tls: TlsConfig) -> Identity:
    """Raises OSError if the key is not that of the certificate."""
    from cryptography import x509  # The SDK imports this module, and needs no certificate of its own.

    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(tls.certificate_file, tls.key_file)
    certificate = x509.load_pem_x509_certificate(Path(tls.certificate_file).read_bytes())
    return Identity(context, certificate.not_valid_before_utc.timestamp(), certificate.not_valid_after_utc.timestamp())


@functools.cache
def watch_identity(tls: TlsConfig) -> WatchedFiles[Identity]:
    return WatchedFiles((tls.certificate_file, tls.key_file), functools.partial(load_identity, tls))


def find_near_expiry(*configs: TlsConfig | None) -> float | None:
    """Return the Unix time at which the first of the certificates expires, if that is soon or past."""
    expiry_times = []
    for tls in filter(None, configs):
        with contextlib.suppress(OSError, ValueError):  # The health reports an invalid file as another problem.
            if (identity := watch_identity(tls).get_value()).is_expiring(time.time()):
                expiry_times.append(identity.valid_until)
    return min(expiry_times, default=None)


class Authorities(NamedTuple):
    context: ssl.SSLContext
    # Only the certificates, as PEM. The file may be a bundle that holds a private key too.
    certificates: str


def load_authorities(ca_file: str) -> Authorities:
    matches = _CERTIFICATE_PATTERN.finditer(Path(ca_file).read_bytes())
    certificates = "".join(f"{match[0].decode()}\n" for match in matches)
    return Authorities(create_verifying_context(ca_file=ca_file), certificates)


@functools.cache
def watch_authorities(ca_file: str) -> WatchedFiles[Authorities]:
    return WatchedFiles((ca_file,), functools.partial(load_authorities, ca_file))


def create_server_context(tls: TlsConfig | None) -> ssl.SSLContext | None:
    """Return a context whose handshakes use the current content of the files."""
    if tls is None:
        return None
    identity = watch_identity(tls)

    def select_context(connection: ssl.SSLObject | ssl.SSLSocket, *_: object) -> None:
        connection.context = identity.get_value().context

    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    # OpenSSL also calls this for a client that sends no server name.
    context.sni_callback = select_context
    return context


def get_client_context(tls: TlsConfig | None) -> ssl.SSLContext | None:
    """Return a context that trusts only the current content of `tls.ca_file`, and checks the host name."""
    return None if tls is None else watch_authorities(tls.ca_file).get_value().context


def create_verifying_context(
    *, ca_file: str | os.PathLike[str] | None = None, ca_certificate: str | None = None
) -> ssl.SSLContext:
    """Return a client context that accepts the same certificates under every version of Python."""
    context = ssl.create_default_context(cafile=ca_file, cadata=ca_certificate)
    # From 3.13 on, this refuses the authority of a plain `openssl req -x509`, which has no key usage.
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context
