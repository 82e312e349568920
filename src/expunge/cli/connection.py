"""How a command finds its cluster."""

import os
from dataclasses import dataclass
from pathlib import Path

from cyclopts import Parameter

from expunge.client.description import read_description
from expunge.client.sync_client import Client
from expunge.errors import InvalidInputError

DEFAULT_DATA_DIRECTORY = Path("expunge-data")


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


def open_client(options: ConnectionOptions) -> Client:
    """Return a client for the cluster that `options` or the environment names.

    The client starts without a version token, so its first prediction is not older than that of an earlier command.
    """
    gateway_urls = os.environ.get("EXPUNGE_GATEWAY_URLS")
    if options.data_directory is None and gateway_urls:
        token = os.environ.get("EXPUNGE_TOKEN")
        if not token:
            raise InvalidInputError("EXPUNGE_GATEWAY_URLS is set, but EXPUNGE_TOKEN is not")
        return Client(gateway_urls, token=token, timeout_seconds=options.timeout_seconds)
    description = read_description(options.data_directory or DEFAULT_DATA_DIRECTORY)
    return Client(
        description.gateway_urls,
        token=description.token,
        predictor_urls=description.predictor_urls,
        ca_file=description.ca_file,
        timeout_seconds=options.timeout_seconds,
    )
