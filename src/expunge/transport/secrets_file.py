"""The secrets file, from which every process reloads its tokens (journal/decisions/secret-reload.md)."""

import hashlib
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import msgspec

from expunge.config import ProcessSettings, Scope, Secrets
from expunge.protocol import Request
from expunge.transport.rpc import Handler, RpcPool, RpcServer
from expunge.transport.watched_files import WatchedFiles

MIN_TOKEN_LENGTH = 16
# The field of Secrets for each scope.
TOKEN_NAMES: dict[Scope, str] = {
    "predict": "predict_token",
    "admin": "token",
    "ingest": "ingest_token",
    "erase": "erase_token",
    "monitor": "monitor_token",
    "export": "export_token",
    "worker": "worker_token",
}
TOKEN_FIELDS = (*TOKEN_NAMES.values(), "internal_token")
KEY_FIELDS = ("tombstone_key", "receipt_key")

# By path, cluster id and tombstone key.
_watched_files: dict[tuple[str, str, str], WatchedFiles[Secrets]] = {}


def parse_secrets(data: bytes) -> Secrets:
    """Raise ValueError, whose message quotes no secret, unless `data` is a valid secrets file."""
    try:
        secrets = msgspec.json.decode(data, type=Secrets)
    except msgspec.DecodeError as error:
        raise ValueError(error) from None
    if secrets.format_version != 1:
        raise ValueError(f"format_version={secrets.format_version} is not supported")
    if names := {*secrets.next_values, *secrets.previous_values} - {*TOKEN_FIELDS, "receipt_key"}:
        raise ValueError(f"only the tokens and receipt_key can be rotated, not {sorted(names)}")
    if names := secrets.named_tokens.keys() & {*TOKEN_FIELDS, *KEY_FIELDS}:
        raise ValueError(f"{sorted(names)} are fields of the file, so named_tokens cannot have these names")
    tokens = [token for name in TOKEN_FIELDS for token in secrets.list_accepted_values(name)]
    tokens += [token for named_token in secrets.named_tokens.values() for token in named_token.values]
    if len(set(tokens)) < len(tokens) or min(map(len, tokens)) < MIN_TOKEN_LENGTH:
        raise ValueError(f"the tokens must differ and have at least {MIN_TOKEN_LENGTH} characters")
    for name in KEY_FIELDS:
        if any(len(key) != 64 or key.strip("0123456789abcdef") for key in secrets.list_accepted_values(name)):
            raise ValueError(f"{name} must be 64 lowercase hexadecimal digits")
    return secrets


def compute_secrets_fingerprint(secrets: Secrets) -> str:
    """The digest covers the random `tombstone_key`, so it does not help to guess a token.

    It omits empty fields, so that it stays equal on a release that has added one.
    """
    fields = {name: value for name, value in msgspec.structs.asdict(secrets).items() if value}
    return hashlib.sha256(msgspec.json.encode(fields, order="sorted")).hexdigest()[:16]


def watch_secrets_file(path: str | None, cluster_id: str, initial: Secrets) -> WatchedFiles[Secrets]:
    """Return the secrets in `path`, bound to `cluster_id`. `initial` applies until the file is valid."""
    if path is None:
        return WatchedFiles((), lambda: initial)

    def load_secrets() -> Secrets:
        secrets = parse_secrets(Path(path).read_bytes())
        if secrets.tombstone_key != initial.tombstone_key:
            raise ValueError("the file has another tombstone_key, so it belongs to another cluster")
        return secrets.bind_to_cluster(cluster_id)

    key = (path, cluster_id, initial.tombstone_key)
    if key not in _watched_files:
        _watched_files[key] = WatchedFiles((path,), load_secrets, initial)
    return _watched_files[key]


def watch_secrets(settings: ProcessSettings) -> WatchedFiles[Secrets]:
    return watch_secrets_file(settings.secrets_file, settings.cluster_id, settings.secrets)


def get_secrets(settings: ProcessSettings) -> Secrets:
    """Return the current secrets. `settings.secrets` has those of the start of the process."""
    return watch_secrets(settings).get_value()


def watch_internal_token(secrets: WatchedFiles[Secrets]) -> Callable[[], str]:
    return secrets.derive_value(lambda value: value.internal_token)


def watch_accepted_tokens(secrets: WatchedFiles[Secrets]) -> Callable[[], list[str]]:
    return secrets.derive_value(lambda value: value.list_accepted_values("internal_token"))


def create_internal_pool(settings: ProcessSettings) -> RpcPool:
    """Return a pool that presents the current `internal_token`."""
    return RpcPool(watch_internal_token(watch_secrets(settings)), settings.config.cluster.tls)


def create_internal_server(settings: ProcessSettings, handlers: Mapping[type[Request[Any]], Handler]) -> RpcServer:
    """Return a server that accepts the current values of `internal_token`, from clients that mean this node."""
    tokens = watch_accepted_tokens(watch_secrets(settings))
    return RpcServer(tokens, settings.config.cluster.tls, handlers, lambda host: host == settings.node.host)
