"""Notices a directory of `expunge up` that was copied to the same path on another machine.

Such a directory would write its original's ledger archive. So does the same volume in a new container, and rightly:
it has another host name too, but keeps its inode.
"""

import socket

import msgspec

from expunge.cluster.deployment import Deployment
from expunge.cluster.files import write_private_file
from expunge.errors import InvalidInputError

LOCATION_FILE_NAME = "location.json"


class DirectoryLocation(msgspec.Struct, frozen=True):
    host_name: str
    path: str
    inode: int


def record_directory_location(deployment: Deployment, is_moved: bool) -> None:
    """Store where the directory starts. Unless `is_moved`, raise InvalidInputError if it may be such a copy."""
    directory = deployment.data_directory
    path = directory / LOCATION_FILE_NAME
    current = DirectoryLocation(socket.gethostname(), str(directory), directory.stat().st_ino)
    try:
        stored = msgspec.json.decode(path.read_bytes(), type=DirectoryLocation) if path.exists() else None
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}. Delete the file, unless the directory is a copy") from error
    # The default archive belongs to one machine.
    if stored == current or deployment.config.cluster.ledger_archive is None:
        return
    previous = current if is_moved or stored is None else stored
    if previous.path == current.path and previous.host_name != current.host_name and previous.inode != current.inode:
        raise InvalidInputError(
            f"{directory} was copied from the same path on {previous.host_name}, and would write that cluster's ledger"
            " archive. If the cluster has moved here, start once with --moved. Start a copy at another path"
        )
    write_private_file(path, msgspec.json.encode(current))
