"""A node's certificate, key and authorities. They are reloaded together, and only if its peers could use them."""

import contextlib
import functools
import ssl
import time
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from expunge.config import ClusterConfig, Config, TlsConfig
from expunge.errors import InvalidInputError
from expunge.models.memory_files import create_memory_descriptor
from expunge.transport.certificate_periods import find_limiting_period
from expunge.transport.certificates import Credentials
from expunge.transport.tls import Authorities, load_authorities
from expunge.transport.watched_files import WatchedFiles

MAX_EXPIRY_WARNING_SECONDS = 30 * 86400
_GRPC_CURVE_NAMES = ("secp256r1", "secp384r1")
# A handshake of TLS 1.2 or later ends within this many steps of the client.
_MAX_HANDSHAKE_STEP_COUNT = 4


class Identity(NamedTuple):
    """The times are Unix times, of the certificate in the chain that ends first."""

    context: ssl.SSLContext
    valid_from: float
    valid_until: float
    authorities: Authorities
    credentials: Credentials

    def is_expiring(self, unix_time: float) -> bool:
        """A short-lived certificate is normally renewed with a third of its lifetime left."""
        return self.valid_until - unix_time < min(MAX_EXPIRY_WARNING_SECONDS, (self.valid_until - self.valid_from) / 4)


_identities: dict[TlsConfig, WatchedFiles[Identity]] = {}


def load_identity(tls: TlsConfig, hosts: Collection[str] = (), has_grpc: bool = False) -> Identity:
    """Raise OSError or ValueError unless a client with `tls.ca_file` accepts the certificate for each of `hosts`."""
    identity = _parse_identity(Credentials(*(Path(path).read_bytes() for path in _list_paths(tls))))
    for host in hosts:
        _try_handshake(identity, host)
    if has_grpc:
        _check_grpc_key(identity.credentials.key)
    return identity


def watch_identity(tls: TlsConfig) -> WatchedFiles[Identity]:
    """The files are checked as `start_watching_identities` was told, if this process has called it."""
    if tls not in _identities:
        _identities[tls] = WatchedFiles(_list_paths(tls), functools.partial(load_identity, tls))
    return _identities[tls]


def watch_identities(cluster: ClusterConfig) -> list[WatchedFiles[Identity]]:
    return [watch_identity(tls) for tls in (cluster.tls, cluster.etcd_tls) if tls]


def start_watching_identities(
    config: Config, hosts: Collection[str], initial: Sequence[tuple[bytes, bytes, bytes]] = ()
) -> None:
    """`hosts` are those that this process serves. `initial`, from `list_credentials`, applies to invalid files."""
    cluster = config.cluster
    for index, tls in enumerate(filter(None, (cluster.tls, cluster.etcd_tls))):
        served_hosts = hosts if tls == cluster.tls else ()
        load = functools.partial(load_identity, tls, served_hosts, bool(served_hosts) and config.serving.grpc)
        try:
            _identities[tls] = WatchedFiles(_list_paths(tls), load)
        except (OSError, ValueError) as error:
            if not initial:
                raise InvalidInputError(f"cannot use {', '.join(_list_paths(tls))}: {error}") from error
            _identities[tls] = WatchedFiles(_list_paths(tls), load, _parse_identity(Credentials(*initial[index])))


def list_credentials(cluster: ClusterConfig) -> tuple[Credentials, ...]:
    return tuple(identity.get_value().credentials for identity in watch_identities(cluster))


def find_near_expiry(cluster: ClusterConfig) -> float | None:
    """Return the Unix time at which the first of the certificates expires, if that is soon or past."""
    identities = [identity.get_value() for identity in watch_identities(cluster)]
    return min((identity.valid_until for identity in identities if identity.is_expiring(time.time())), default=None)


def create_server_context(tls: TlsConfig | None) -> ssl.SSLContext | None:
    """Return a context whose handshakes use the last valid content of the files."""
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
    """Return a context that trusts only the last valid content of `tls.ca_file`, and checks the host name."""
    return None if tls is None else watch_identity(tls).get_value().authorities.context


def _list_paths(tls: TlsConfig) -> tuple[str, str, str]:
    """In the order of the fields of Credentials."""
    return tls.ca_file, tls.certificate_file, tls.key_file


def _parse_identity(credentials: Credentials) -> Identity:
    def refuse_passphrase() -> bytes:
        """Without this callback, OpenSSL prompts on standard input."""
        raise ValueError("key_file has a passphrase; remove it with `openssl pkey`")

    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    with _create_memory_path(credentials.certificate) as chain_path, _create_memory_path(credentials.key) as key_path:
        context.load_cert_chain(chain_path, key_path, refuse_passphrase)
    with _create_memory_path(credentials.ca_certificate) as ca_path:
        authorities = load_authorities(ca_path)
    period = find_limiting_period(credentials.certificate, authorities.context.get_ca_certs(binary_form=True))
    return Identity(context, period.issued_at, period.valid_until, authorities, credentials)


@contextlib.contextmanager
def _create_memory_path(data: bytes) -> Iterator[str]:
    """`ssl` loads keys only from paths."""
    with open(create_memory_descriptor("tls"), "wb", buffering=0) as file:
        file.write(data)
        yield f"/proc/self/fd/{file.fileno()}"


def _try_handshake(identity: Identity, host: str) -> None:
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = identity.authorities.context.wrap_bio(to_client, to_server, server_hostname=host)
    server = identity.context.wrap_bio(to_server, to_client, server_side=True)
    for _ in range(_MAX_HANDSHAKE_STEP_COUNT):
        with contextlib.suppress(ssl.SSLWantReadError):
            return client.do_handshake()
        with contextlib.suppress(ssl.SSLWantReadError):
            server.do_handshake()
    raise ValueError(f"a handshake with the certificate for {host} does not end")


def _check_grpc_key(key_data: bytes) -> None:
    """gRPC has its own TLS library, which loads other keys and then fails every handshake."""
    with contextlib.suppress(UnsupportedAlgorithm):
        key = serialization.load_pem_private_key(key_data, None, unsafe_skip_rsa_key_validation=True)
        if isinstance(key, rsa.RSAPrivateKey):
            return
        if isinstance(key, ec.EllipticCurvePrivateKey) and key.curve.name in _GRPC_CURVE_NAMES:
            return
    raise ValueError("with [serving] grpc = true, key_file needs an RSA, P-256 or P-384 key")
