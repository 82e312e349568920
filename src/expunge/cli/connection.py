"""How a command finds its cluster."""

import os
from dataclasses import dataclass
from pathlib import Path

from cyclopts import Parameter

from expunge.client.description import DEFAULT_DATA_DIRECTORY, DESCRIPTION_FILE_NAME, read_description
from expunge.client.endpoints import parse_urls
from expunge.client.sync_client import Client
from expunge.errors import InvalidInputError


@Parameter(name="*", group="Connection")
@dataclass(frozen=True, kw_only=True)
class ConnectionOptions:
    """The flags of every command that talks to a cluster.

    Parameters
    ----------
    data_directory
        The directory of `expunge up`. Without it: EXPUNGE_GATEWAY_URLS and EXPUNGE_TOKEN if set, else ./expunge-data.
    timeout_seconds
        How long to retry while the cluster does not answer.
    """

    data_directory: Path | None = None
    timeout_seconds: float = 15


DEFAULT_CONNECTION = ConnectionOptions()


def _get_environment_urls(options: ConnectionOptions) -> str | None:
    return None if options.data_directory else os.environ.get("EXPUNGE_GATEWAY_URLS")


def describe_target(options: ConnectionOptions) -> str:
    """Return which cluster `open_client` connects to, and why."""
    if gateway_urls := _get_environment_urls(options):
        return f"{parse_urls(gateway_urls, 'EXPUNGE_GATEWAY_URLS')[0]} (from EXPUNGE_GATEWAY_URLS)"
    directory = options.data_directory or DEFAULT_DATA_DIRECTORY
    return f"{read_description(directory).gateway_urls[0]} (in {directory.resolve()})"


def is_local_cluster_overridden(options: ConnectionOptions) -> bool:
    """Return whether the environment selects a cluster although one runs in the working directory."""
    return bool(_get_environment_urls(options)) and os.path.exists(DEFAULT_DATA_DIRECTORY / DESCRIPTION_FILE_NAME)


@dataclass(frozen=True, repr=False)
class ClusterAddress:
    gateway_urls: str | list[str]
    token: str | Path
    predictor_urls: list[str] | None = None
    ca_file: str | None = None


def find_cluster(options: ConnectionOptions) -> ClusterAddress:
    """Return the cluster that `options` or the environment names."""
    if gateway_urls := _get_environment_urls(options):
        token_file = os.environ.get("EXPUNGE_TOKEN_FILE")
        if token_file and os.environ.get("EXPUNGE_TOKEN"):
            raise InvalidInputError("set only one of EXPUNGE_TOKEN and EXPUNGE_TOKEN_FILE")
        token = Path(token_file) if token_file else os.environ.get("EXPUNGE_TOKEN")
        if not token:
            raise InvalidInputError("EXPUNGE_GATEWAY_URLS is set, but EXPUNGE_TOKEN is not, nor EXPUNGE_TOKEN_FILE")
        url_text = os.environ.get("EXPUNGE_PREDICTOR_URLS")
        predictor_urls = parse_urls(url_text, "EXPUNGE_PREDICTOR_URLS") if url_text else None
        return ClusterAddress(gateway_urls, token, predictor_urls, os.environ.get("EXPUNGE_CA_FILE"))
    description = read_description(options.data_directory or DEFAULT_DATA_DIRECTORY)
    return ClusterAddress(description.gateway_urls, description.token, description.predictor_urls, description.ca_file)


def open_client(options: ConnectionOptions, ensemble: str | None = None) -> Client:
    """The client starts without a version token, so its first prediction is no older than an earlier command's."""
    address = find_cluster(options)
    return Client(
        address.gateway_urls,
        token=address.token,
        predictor_urls=address.predictor_urls,
        ca_file=address.ca_file,
        timeout_seconds=options.timeout_seconds,
        ensemble=ensemble,
    )


def open_ensemble_client(options: ConnectionOptions, ensemble: str | None) -> Client:
    """Return a client that stays with `ensemble`, or with the one that is promoted now.

    A command that reads shard by shard would otherwise mix two layouts if a promotion interrupted it.
    """
    if ensemble is None:
        with open_client(options) as client:
            ensemble = client.get_status().ensemble
    return open_client(options, ensemble)
