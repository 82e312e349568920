"""How a process learns the current quorum: its supervisor keeps the newest record that it has seen in a file."""

import math
import threading
import time
from pathlib import Path

import msgspec

from expunge.config import NodeConfig, ProcessSettings, Quorum
from expunge.format_versions import QUORUM_FILE_FORMAT
from expunge.formats import Message
from expunge.protocol import Request

QUORUM_FILE_NAME = "quorum.json"
# The key in the metadata store. Until its first commit, also in a replaced store, only the nodes have the record.
QUORUM_KEY = "quorum"
# The quorum is needed for every call to the ledger or to etcd, which must not each cost a read of the file.
_READ_INTERVAL_SECONDS = 0.1


class QuorumFile(msgspec.Struct, frozen=True):
    format_version: int
    quorum: Quorum
    # The `start_id` of the supervisor under which `expunge quorum resume` declared this disk current.
    trusted_start_id: str | None = None


class SupervisorReport(Message, frozen=True):
    node_name: str
    quorum: Quorum
    # Why the node's managed etcd member has not started.
    etcd_wait_reason: str | None = None
    # Empty before 0.9.0.
    start_id: str = ""


class ExchangeQuorum(Request[SupervisorReport], frozen=True):
    """A supervisor stores `quorum` durably if it is newer than its own."""

    quorum: Quorum


class FindStartId(Request[str], frozen=True):
    """Return the `start_id` that a new connection to the address of `node` finds, or an empty string."""

    node: NodeConfig


class DeclareDiskCurrent(Request[float | None], frozen=True):
    """Has the effect of `--trust-disk` on a running supervisor. Return the seconds until then, if that is later."""


def read_quorum_file(path: Path) -> QuorumFile | None:
    """Return None if the file is absent or damaged. The node then learns the quorum from its peers."""
    try:
        content = msgspec.json.decode(path.read_bytes(), type=QuorumFile)
    except (OSError, msgspec.DecodeError):
        return None
    QUORUM_FILE_FORMAT.check_version(content.format_version, path)
    return content


class QuorumView:
    """The newest of `quorum`, the record in the file at `path`, and the records passed to `adopt_quorum`."""

    def __init__(self, quorum: Quorum, path: Path | None = None, reads_in_background: bool = False) -> None:
        """With `reads_in_background`, no method waits for the disk, and a change shows only in a later call."""
        self._quorum = quorum
        self._path = path
        self._reads_in_background = reads_in_background
        self._read_time = -math.inf
        self._content: QuorumFile | None = None
        if path is not None and reads_in_background:
            self._load_content(path)

    def get_quorum(self) -> Quorum:
        self._read_file()
        return self._quorum

    def adopt_quorum(self, quorum: Quorum) -> None:
        if quorum.get_rank() > self._quorum.get_rank():
            self._quorum = quorum

    def is_disk_declared_current(self, start_id: str) -> bool:
        self._read_file()
        return self._content is not None and start_id == self._content.trusted_start_id

    def _read_file(self) -> None:
        if self._path is not None and time.monotonic() >= self._read_time + _READ_INTERVAL_SECONDS:
            if self._reads_in_background:
                self._read_time = math.inf
                threading.Thread(target=self._load_content, args=(self._path,), daemon=True).start()
            else:
                self._load_content(self._path)
        if self._content is not None:
            self.adopt_quorum(self._content.quorum)

    def _load_content(self, path: Path) -> None:
        self._content = read_quorum_file(path) or self._content
        self._read_time = time.monotonic()


def open_quorum_view(settings: ProcessSettings) -> QuorumView:
    path = Path(settings.node_directory).parent / QUORUM_FILE_NAME
    return QuorumView(
        settings.get_initial_quorum(), path, reads_in_background=settings.role in ("grantor", "predictor", "agent")
    )
