"""Creates and loads a cluster's secrets, and creates its TLS certificates."""

import fcntl
import os
from collections.abc import Callable, Sequence
from datetime import timedelta
from pathlib import Path
from secrets import token_hex

import msgspec

from expunge.cluster.files import write_private_file
from expunge.config import NodeConfig, Secrets
from expunge.errors import InvalidInputError
from expunge.transport.secrets_file import KEY_FIELDS, TOKEN_FIELDS, parse_secrets


def generate_secrets() -> Secrets:
    return msgspec.convert({name: token_hex(32) for name in TOKEN_FIELDS + KEY_FIELDS}, Secrets)


def write_secrets(path: Path, secrets: Secrets) -> None:
    if path.exists():
        raise InvalidInputError(
            f"{path} exists; a cluster's secrets are never replaced as a whole; see `rotate-secrets`"
        )
    write_private_file(path, _encode_secrets(secrets))


def change_secrets(path: Path, change: Callable[[Secrets], Secrets]) -> Secrets:
    """Apply `change` to the file, and return the result. Concurrent calls take turns, so that none undoes another."""
    read_secrets(path)  # This names the file if its directory is absent.
    # The directory has the lock, because the file is replaced.
    descriptor = os.open(path.resolve().parent, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        if (changed_secrets := change(secrets := read_secrets(path))) != secrets:
            replace_secrets(path, changed_secrets)
        return changed_secrets
    finally:
        os.close(descriptor)


def replace_secrets(path: Path, secrets: Secrets) -> None:
    """Replace the file atomically. It keeps its owner and mode, because root may edit the file of a service user."""
    path = path.resolve()
    status = path.stat()
    write_private_file(path, _encode_secrets(secrets))
    os.chown(path, status.st_uid, status.st_gid)
    path.chmod(status.st_mode)


def _encode_secrets(secrets: Secrets) -> bytes:
    return msgspec.json.format(msgspec.json.encode(secrets)) + b"\n"


def read_secrets(path: Path) -> Secrets:
    try:
        return parse_secrets(path.read_bytes())
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot read the secrets in {path}: {error}") from error


def write_certificates(
    output_directory: Path, nodes: Sequence[NodeConfig], lifetime: timedelta, shared_names: Sequence[str] = ()
) -> list[Path]:
    """Write `NAME/{ca,certificate,key}.pem` for each node without one for its host, and return those directories.

    `ca.secret` determines the authority's key. It stays in `output_directory`, so that later nodes can be added.
    So do `shared_names`, which every certificate carries besides its host. A change to them renews all certificates.
    """
    from expunge.transport.certificates import CertificateAuthority, has_host

    def has_certificate(node: NodeConfig) -> bool:
        directory = output_directory / node.name
        try:
            return (directory / "key.pem").exists() and has_host(
                (directory / "certificate.pem").read_bytes(), node.host
            )
        except (OSError, ValueError) as error:
            raise InvalidInputError(f"cannot read the certificate; delete {directory} to renew it: {error}") from error

    secret_path = output_directory / "ca.secret"
    if not secret_path.exists():
        if any(output_directory.glob("*/ca.pem")):
            raise InvalidInputError(
                f"{secret_path} is absent, so the nodes would not trust a new certificate: put it back, or create all"
                " certificates again in an empty directory"
            )
        write_private_file(secret_path, token_hex(32).encode())
    authority = CertificateAuthority(secret_path.read_text())
    names_path = output_directory / "shared-names.txt"
    stored_names = names_path.read_text().split() if names_path.exists() else []
    names = sorted(set(shared_names)) or stored_names
    new_nodes = [node for node in nodes if names != stored_names or not has_certificate(node)]
    for node in new_nodes:
        credentials = authority.issue_credentials(node.name, [node.host, *names], lifetime)
        for file_name, data in zip(("ca.pem", "certificate.pem", "key.pem"), credentials, strict=True):
            write_private_file(output_directory / node.name / file_name, data)
    if names != stored_names:
        write_private_file(names_path, "\n".join(names).encode())
    return [output_directory / node.name for node in new_nodes]
