"""`cluster.json`, through which commands and programs find a cluster that runs on this machine."""

from pathlib import Path

import msgspec
from msgspec import Struct

from expunge.config import Role
from expunge.errors import InvalidInputError, UnavailableError

DEFAULT_DATA_DIRECTORY = Path("expunge-data")
DESCRIPTION_FILE_NAME = "cluster.json"


class ProcessDescription(Struct, frozen=True):
    role: Role
    node: str
    pid: int


class ClusterDescription(Struct, frozen=True, kw_only=True):
    """Each node has one URL in each list, in node order."""

    gateway_urls: list[str]
    predictor_urls: list[str]
    # The predictors' HOST:PORT for gRPC. Empty without `[serving] grpc`.
    grpc_addresses: list[str] = []
    token: str
    predict_token: str
    ingest_token: str
    erase_token: str
    monitor_token: str | None = None
    export_token: str | None = None
    worker_token: str | None = None
    # The certificate authority that verifies the URLs, if they use TLS.
    ca_file: str | None = None
    processes: list[ProcessDescription]
    # Listed apart, because predictions outlast a stop of every controller, store or etcd member, but not of these.
    grantors: tuple[ProcessDescription, ...] = ()
    # Listed apart, because trainers and predictors use them whatever happens to the stores.
    agents: tuple[ProcessDescription, ...] = ()

    def __repr__(self) -> str:
        return f"ClusterDescription(gateway_urls={self.gateway_urls}, processes={self.processes})"


def read_description(data_directory: Path) -> ClusterDescription:
    """Return the description of the cluster in `data_directory`, or raise UnavailableError if none is running."""
    path = data_directory / DESCRIPTION_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=ClusterDescription)
    except FileNotFoundError as error:
        raise UnavailableError(
            f"no cluster is running in {data_directory}: start one with `expunge up`, pass --data-directory, "
            "or set EXPUNGE_GATEWAY_URLS and EXPUNGE_TOKEN"
        ) from error
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
