"""Creates and loads a cluster's secrets, and creates its TLS certificates."""

import os
from collections.abc import Sequence
from datetime import timedelta
from pathlib import Path
from secrets import token_hex

import msgspec

from expunge.cluster.files import write_private_file
from expunge.config import NodeConfig, Secrets
from expunge.errors import InvalidInputError
from expunge.services.authorization import TOKEN_NAMES

MIN_TOKEN_LENGTH = 16
_TOKEN_FIELDS = (*TOKEN_NAMES.values(), "internal_token")
_KEY_FIELDS = ("tombstone_key", "receipt_key")


def generate_secrets() -> Secrets:
    return msgspec.convert({name: token_hex(32) for name in _TOKEN_FIELDS + _KEY_FIELDS}, Secrets)


def write_secrets(path: Path, secrets: Secrets) -> None:
    if path.exists():
        raise InvalidInputError(
            f"{path} exists; a cluster's secrets are never replaced as a whole; see `rotate-secrets`"
        )
    write_private_file(path, _encode_secrets(secrets))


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
        secrets = msgspec.json.decode(path.read_bytes(), type=Secrets)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read the secrets in {path}: {error}") from error
    if secrets.format_version != 1:
        raise InvalidInputError(f"{path}: format_version={secrets.format_version} is not supported")
    if names := {*secrets.next_values, *secrets.previous_values} - {*_TOKEN_FIELDS, "receipt_key"}:
        raise InvalidInputError(f"{path}: only the tokens and receipt_key can be rotated, not {sorted(names)}")
    tokens = [token for name in _TOKEN_FIELDS for token in secrets.list_accepted_values(name)]
    if len(set(tokens)) < len(tokens) or min(map(len, tokens)) < MIN_TOKEN_LENGTH:
        raise InvalidInputError(f"{path}: the tokens must differ and have at least {MIN_TOKEN_LENGTH} characters")
    for name in _KEY_FIELDS:
        if any(len(key) != 64 or key.strip("0123456789abcdef") for key in secrets.list_accepted_values(name)):
            raise InvalidInputError(f"{path}: {name} must be 64 lowercase hexadecimal digits")
    return secrets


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
