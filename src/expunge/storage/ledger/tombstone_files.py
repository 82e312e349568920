"""Runs of tombstones in `<node_directory>/tombstones/`, which all processes of the node map and so share in memory.

The files are a cache of the ledger: any may be deleted at any time. A file is written under a temporary name and never
changed, so correctness needs no lock. It holds its tables, then a footer, then the footer's digest and size. The rows
of the tables have their own checksums, and a process that reads a damaged one deletes the file.
"""

import contextlib
import errno
import functools
import logging
import mmap
import os
import secrets
import shutil
import struct
from collections.abc import Collection
from pathlib import Path

import numpy as np
from msgspec import msgpack

from expunge.data.tombstones.checked_table import CheckedTable
from expunge.data.tombstones.runs import RunHeader, TombstoneRun
from expunge.errors import UnavailableError
from expunge.format_versions import TOMBSTONE_RUN_FORMAT
from expunge.formats import LedgerHead, Message
from expunge.storage.disk.durability import MAX_STEP_BYTES, write_all, write_durably
from expunge.storage.objects.interface import compute_digest

logger = logging.getLogger(__name__)

# A build ignores, and later deletes, the files of another format version.
_SUFFIX = f".run{TOMBSTONE_RUN_FORMAT.version}"
_TRAILER = struct.Struct("<32sI")
_ALIGNMENT_BYTES = 64
# Twice the space that the store leaves for the ledger. This cache must not take it.
_MIN_FREE_BYTES = 256 * 1024**2


class _TableLocation(Message, frozen=True):
    offset: int
    row_count: int
    column_count: int
    salt: int


class _Footer(Message, frozen=True):
    header: RunHeader
    tables: dict[str, _TableLocation]


class _MappedTables(dict[str, CheckedTable]):
    def __init__(self, path: Path) -> None:
        self.path = path
        with path.open("rb") as file:
            is_empty = os.fstat(file.fileno()).st_size < _TRAILER.size
            data = bytes(_TRAILER.size) if is_empty else mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        footer_digest, footer_size = _TRAILER.unpack(data[-_TRAILER.size :])
        footer_data = memoryview(data)[-_TRAILER.size - footer_size : -_TRAILER.size]
        delete_file = functools.partial(_delete_damaged_file, path)
        if compute_digest(footer_data) != footer_digest:
            delete_file()
            raise UnavailableError(f"the footer of {path} does not match its digest")
        footer = msgpack.decode(footer_data, type=_Footer)
        self.header = footer.header
        for name, table in footer.tables.items():
            words = np.frombuffer(data, np.uint64, table.row_count * table.column_count, table.offset)
            self[name] = CheckedTable(words.reshape(-1, table.column_count), table.salt, delete_file)


def _delete_damaged_file(path: Path) -> None:
    logger.error("%s is damaged, and is rebuilt from the ledger", path)
    with contextlib.suppress(OSError):
        path.unlink()


def is_run_mapped(run: TombstoneRun) -> bool:
    return isinstance(run.tables, _MappedTables)


class TombstoneDirectory:
    """The methods block. A file's name is `<parent sequence>-<head sequence>-<head digest prefix>`."""

    def __init__(self, node_directory: str) -> None:
        self.path = Path(node_directory, "tombstones")
        self.lock_path = self.path / "lock"

    def find_last_sequence(self, max_sequence: int) -> int:
        """Return the highest sequence up to `max_sequence` that a file holds, of whichever chain, or else 0."""
        ranges = self._list_files().values()
        return max(
            (min(sequences[-1], max_sequence) for sequences in ranges if sequences[0] <= max_sequence), default=0
        )

    def count_missing_entries(self, max_sequence: int) -> int:
        """Return how many of the sequences up to `max_sequence` no file holds."""
        missing_count, next_sequence = 0, 1
        for sequences in sorted(self._list_files().values(), key=lambda sequences: sequences.start):
            if sequences.start <= max_sequence:
                missing_count += max(0, sequences.start - next_sequence)
                next_sequence = max(next_sequence, sequences.stop)
        return missing_count + max(0, max_sequence + 1 - next_sequence)

    def open_run(self, head: LedgerHead) -> TombstoneRun | None:
        """Return the longest stored run that ends with `head`, or None."""
        for path, sequences in sorted(self._list_files().items(), key=lambda item: item[1].start):
            try:
                if head.sequence in sequences and (run := _map_run(path).select_prefix(head)):
                    return run
            except FileNotFoundError:
                return self.open_run(head)  # Another process has merged it into a new file.
            except (OSError, UnavailableError) as error:
                logger.warning("cannot use a tombstone file: %s", error)
        return None

    def store_run(self, run: TombstoneRun) -> TombstoneRun:
        """Return `run` mapped from a file or, if that cannot be written, `run` itself."""
        if is_run_mapped(run):
            return run
        parent, head = run.header.parent, run.header.head
        path = self.path / f"{parent.sequence}-{head.sequence}-{head.digest.hex()[:16]}{_SUFFIX}"
        temporary_path = self.path / f".{secrets.token_hex(8)}"
        try:
            _write_run(temporary_path, run)
            temporary_path.replace(path)
            return _map_run(path)
        except OSError as error:
            logger.warning("keeping %d tombstones in private memory: %s", run.header.tombstone_count, error)
            with contextlib.suppress(OSError):
                temporary_path.unlink()
            return run

    def delete_superseded_files(self, runs: Collection[TombstoneRun], head_sequence: int) -> None:
        """Delete the files that add nothing to `runs`, which hold the whole chain through `head_sequence`."""
        mapped_paths = {run.tables.path for run in runs if isinstance(run.tables, _MappedTables)}
        if len(mapped_paths) < len(runs):
            return  # A merged run could not be written, so its inputs are still needed.
        later_paths = {path for path, sequences in self._list_files().items() if sequences[-1] > head_sequence}
        for path in set(self.path.glob("*")) - mapped_paths - later_paths - {self.lock_path}:
            with contextlib.suppress(OSError):
                path.unlink()

    def _list_files(self) -> dict[Path, range]:
        """Return the sequences of each file."""
        files = {}
        for path in self.path.glob(f"[0-9]*{_SUFFIX}"):
            parent_sequence, head_sequence, _ = path.stem.split("-")
            files[path] = range(int(parent_sequence) + 1, int(head_sequence) + 1)
        return files


def _map_run(path: Path) -> TombstoneRun:
    tables = _MappedTables(path)
    return TombstoneRun(tables.header, tables)


def _write_run(path: Path, run: TombstoneRun) -> None:
    path.parent.mkdir(mode=0o700, exist_ok=True)
    if shutil.disk_usage(path.parent).free < _MIN_FREE_BYTES + sum(table.rows.nbytes for table in run.tables.values()):
        raise OSError(errno.ENOSPC, f"the disk would have less than {_MIN_FREE_BYTES} bytes free")
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        locations, offset = {}, 0
        for name, table in run.tables.items():
            data = table.rows.reshape(-1).view(np.uint8).data
            # The checksums detect an incomplete file. Flushing in steps only keeps a large write from delaying fsyncs.
            (write_durably if len(data) > MAX_STEP_BYTES else write_all)(descriptor, data)
            locations[name] = _TableLocation(offset, len(table), table.rows.shape[1], table.salt)
            offset = os.lseek(descriptor, -len(data) % _ALIGNMENT_BYTES, os.SEEK_CUR)
        footer = msgpack.encode(_Footer(run.header, locations))
        # No trainer starts until a lost file is rebuilt from the ledger, which takes long only for a large one.
        write = write_durably if offset > MAX_STEP_BYTES else write_all
        write(descriptor, footer + _TRAILER.pack(compute_digest(footer), len(footer)))
    finally:
        os.close(descriptor)
