"""Runs of tombstones in `<node_directory>/tombstones/`, which all processes of the node map and so share in memory.

The files are a cache of the ledger: any may be deleted at any time. A file is written under a temporary name and never
changed, so correctness needs no lock. It holds its arrays, then a footer, then the footer's digest and size. A process
verifies an array when it first uses it, so that starting does not read the arrays that only receipts need.
"""

import contextlib
import errno
import logging
import mmap
import os
import secrets
import shutil
import struct
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path

import numpy as np
from msgspec import msgpack

from expunge.data.tombstone_runs import RunHeader, TombstoneRun
from expunge.errors import UnavailableError
from expunge.format_versions import TOMBSTONE_RUN_FORMAT
from expunge.formats import ByteRange, LedgerHead, Message
from expunge.storage.durability import DISK_STEP_BYTES, write_all, write_durably
from expunge.storage.objects import compute_digest

logger = logging.getLogger(__name__)

# A build ignores, and later deletes, the files of another format version.
_SUFFIX = f".run{TOMBSTONE_RUN_FORMAT.version}"
_TRAILER = struct.Struct("<32sI")
_ALIGNMENT_BYTES = 64
# Twice the space that the store leaves for the ledger. This cache must not take it.
_MIN_FREE_BYTES = 256 * 1024**2


class DamagedRunError(UnavailableError):
    """A run's file does not match its digests. It has been deleted, so a retry reads those entries from the ledger."""


class _ArrayLocation(Message, frozen=True):
    data_type: str
    shape: tuple[int, ...]
    byte_range: ByteRange


class _Footer(Message, frozen=True):
    header: RunHeader
    arrays: dict[str, _ArrayLocation]


class _MappedArrays(Mapping[str, np.ndarray]):
    def __init__(self, path: Path) -> None:
        self.path = path
        self.is_damaged = False
        self._verified_arrays: dict[str, np.ndarray] = {}
        with path.open("rb") as file:
            if os.fstat(file.fileno()).st_size < _TRAILER.size:
                raise self._discard_file("the trailer")
            self._data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        footer_digest, footer_size = _TRAILER.unpack(self._data[-_TRAILER.size :])
        footer_range = ByteRange(len(self._data) - _TRAILER.size - footer_size, footer_size, footer_digest)
        self.footer = msgpack.decode(self._read_verified(footer_range, "the footer"), type=_Footer)

    def __getitem__(self, name: str) -> np.ndarray:
        if name not in self._verified_arrays:
            location = self.footer.arrays[name]
            data = self._read_verified(location.byte_range, name)
            self._verified_arrays[name] = np.frombuffer(data, location.data_type).reshape(location.shape)
        return self._verified_arrays[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self.footer.arrays)

    def __len__(self) -> int:
        return len(self.footer.arrays)

    def _read_verified(self, byte_range: ByteRange, name: str) -> memoryview:
        data = self._data[byte_range.offset : byte_range.offset + byte_range.size]
        if compute_digest(data) != byte_range.digest:
            raise self._discard_file(name)
        return data

    def _discard_file(self, damaged_part: str) -> DamagedRunError:
        self.is_damaged = True
        with contextlib.suppress(OSError):
            self.path.unlink()
        return DamagedRunError(f"{damaged_part} of {self.path} is damaged; the file is rebuilt from the ledger")


def is_run_mapped(run: TombstoneRun) -> bool:
    return isinstance(run.arrays, _MappedArrays)


def is_run_damaged(run: TombstoneRun) -> bool:
    return isinstance(run.arrays, _MappedArrays) and run.arrays.is_damaged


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
            except (OSError, DamagedRunError) as error:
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
        mapped_paths = {run.arrays.path for run in runs if isinstance(run.arrays, _MappedArrays)}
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
    arrays = _MappedArrays(path)
    return TombstoneRun(arrays.footer.header, arrays)


def _write_run(path: Path, run: TombstoneRun) -> None:
    path.parent.mkdir(mode=0o700, exist_ok=True)
    if shutil.disk_usage(path.parent).free < _MIN_FREE_BYTES + sum(array.nbytes for array in run.arrays.values()):
        raise OSError(errno.ENOSPC, f"the disk would have less than {_MIN_FREE_BYTES} bytes free")
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        locations, offset = {}, 0
        for name, array in run.arrays.items():
            data = array.reshape(-1).view(np.uint8).data
            # The digests detect an incomplete file. Flushing in steps only keeps a large write from delaying fsyncs.
            (write_durably if len(data) > DISK_STEP_BYTES else write_all)(descriptor, data)
            byte_range = ByteRange(offset, len(data), compute_digest(data))
            locations[name] = _ArrayLocation(array.dtype.str, array.shape, byte_range)
            offset = os.lseek(descriptor, -len(data) % _ALIGNMENT_BYTES, os.SEEK_CUR)
        footer = msgpack.encode(_Footer(run.header, locations))
        write_all(descriptor, footer + _TRAILER.pack(compute_digest(footer), len(footer)))
    finally:
        os.close(descriptor)
