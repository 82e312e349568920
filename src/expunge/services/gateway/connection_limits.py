"""Divides a gateway's file descriptors, so that no kind of connection can take those of another."""

import resource
from typing import NamedTuple

MAX_CONNECTION_COUNT = 150_000
# A quarter of the descriptors, up to this many, stay free for files and for calls to other processes.
MAX_RESERVED_FILE_COUNT = 2048


class ConnectionLimits(NamedTuple):
    # Further connections are closed without a response.
    max_connection_count: int
    # The requests that may wait for an erasure's state.
    max_waiting_count: int
    # While more connections are open, a new request's connection is closed after its response.
    max_keep_alive_count: int


def get_connection_limits() -> ConnectionLimits:
    file_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    connection_count = min(MAX_CONNECTION_COUNT, file_limit - min(file_limit // 4, MAX_RESERVED_FILE_COUNT))
    return ConnectionLimits(connection_count, connection_count * 2 // 3, connection_count // 4)
