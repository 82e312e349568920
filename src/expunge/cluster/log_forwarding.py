"""`expunge node --log-to-stdout`: the logs of a node's processes, as lines of JSON on standard output.

The processes keep writing their files, so a slow reader of the output blocks none of them.
"""

import contextlib
import logging
import logging.handlers
import queue
import sys
import threading
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import msgspec

from expunge.services.main import JsonFormatter

POLL_INTERVAL_SECONDS = 0.2
STOP_TIMEOUT_SECONDS = 2
_ETCD_FIELD_NAMES = {"ts": "time", "msg": "message"}
_ETCD_LEVELS = {"warn": "warning"}


class LogFollower:
    """Reads the lines that are appended to the `*.log` files of `directory` after its construction."""

    def __init__(self, directory: Path, node_name: str) -> None:
        self._directory = directory
        self._node_name = node_name
        self._offsets = {path: path.stat().st_size for path in directory.glob("*.log")}

    def read_records(self) -> Iterator[dict[str, Any]]:
        for path in sorted(self._directory.glob("*.log")):
            with contextlib.suppress(OSError):
                for line in self._read_lines(path):
                    yield self._parse_line(line, role=path.stem.partition("-")[0])

    def _read_lines(self, path: Path) -> list[bytes]:
        offset, rotated_data = self._offsets.get(path, 0), b""
        if path.stat().st_size < offset:  # `rotate_log` has copied the file and truncated it.
            with contextlib.suppress(FileNotFoundError):
                rotated_data = _read_from(path.with_suffix(".log.1"), offset)
            offset = 0
        complete_data, separator, _ = _read_from(path, offset).rpartition(b"\n")
        self._offsets[path] = offset + len(complete_data) + len(separator)
        return [*rotated_data.splitlines(), *complete_data.splitlines()]

    def _parse_line(self, line: bytes, role: str) -> dict[str, Any]:
        """etcd has other field names, and a crash or a plug-in writes plain text."""
        text = line.decode(errors="replace")
        try:
            fields = msgspec.json.decode(text, type=dict[str, Any])
        except msgspec.DecodeError:
            fields = {"message": text}
        fields = {_ETCD_FIELD_NAMES.get(name, name): value for name, value in fields.items()}
        level = str(fields.pop("level", "warning"))
        defaults = {"time": datetime.now(UTC), "level": _ETCD_LEVELS.get(level, level)}
        return defaults | {"node": self._node_name, "role": role} | fields


def _read_from(path: Path, offset: int) -> bytes:
    with path.open("rb") as file:
        file.seek(offset)
        return file.read()


@contextlib.contextmanager
def forward_logs(log_directory: Path, node_name: str) -> Iterator[None]:
    """Write this process's log and those in `log_directory` to standard output, from one thread."""
    follower, records, stop = LogFollower(log_directory, node_name), queue.SimpleQueue[Any](), threading.Event()
    handler = logging.handlers.QueueHandler(records)
    handler.setFormatter(JsonFormatter(node_name, "supervisor"))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)

    def write_lines() -> None:
        is_stopped = False
        while not is_stopped:
            is_stopped = stop.wait(POLL_INTERVAL_SECONDS)
            lines = [records.get().getMessage().encode() for _ in range(records.qsize())]
            lines += map(msgspec.json.encode, follower.read_records())
            sys.stdout.buffer.write(b"".join(line + b"\n" for line in lines))
            sys.stdout.buffer.flush()

    writer = threading.Thread(target=write_lines, name="log-forwarder", daemon=True)
    writer.start()
    try:
        yield
    finally:
        stop.set()
        writer.join(STOP_TIMEOUT_SECONDS)
