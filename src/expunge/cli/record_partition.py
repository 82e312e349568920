"""Groups a stream of records by an integer key, such as the shard index, in bounded memory."""

import os
from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from typing import BinaryIO

import numpy as np
import pyarrow as pa

from expunge.data.kernels.parallel import map_in_threads
from expunge.data.records.arrow_records import encode_arrow_records
from expunge.data.records.placement import group_rows
from expunge.data.records.schema import concatenate_records

MAX_BUFFER_BYTES = 128 * 1024**2


class RecordPartition:
    """Writes the records of `tables` to ranges of the empty `spill_file`. Any thread may then read a group.

    If `selected_keys` is given, the records of other keys are discarded.
    """

    def __init__(
        self,
        tables: Iterable[pa.Table],
        spill_file: BinaryIO,
        compute_keys: Callable[[pa.Table], np.ndarray],
        selected_keys: Container[int] | None = None,
    ) -> None:
        self._spill_file = spill_file
        self._compute_keys = compute_keys
        self._selected_keys = selected_keys
        # The offset and the size of each Arrow IPC stream, by key.
        self._ranges: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
        buffered_tables, buffered_bytes = [], 0
        for table in tables:
            buffered_tables.append(table)
            buffered_bytes += table.nbytes
            if buffered_bytes >= MAX_BUFFER_BYTES:
                self._write_groups(concatenate_records(buffered_tables).combine_chunks())
                buffered_tables, buffered_bytes = [], 0
        if buffered_tables:
            self._write_groups(concatenate_records(buffered_tables).combine_chunks())
        spill_file.flush()

    def list_keys(self) -> list[int]:
        return sorted(self._ranges)

    def read_group(self, key: int) -> pa.Table | None:
        """Return the records of `key`, or None if it has none."""
        tables = [
            pa.ipc.open_stream(os.pread(self._spill_file.fileno(), size, offset)).read_all()
            for offset, size in self._ranges.get(key, ())
        ]
        return concatenate_records(tables) if tables else None

    def _write_groups(self, table: pa.Table) -> None:
        groups = {
            key: rows
            for key, rows in group_rows(self._compute_keys(table))
            if self._selected_keys is None or key in self._selected_keys
        }
        streams = map_in_threads(lambda rows: encode_arrow_records(table.take(rows)), groups.values())
        for key, stream in zip(groups, streams, strict=True):
            offset = self._spill_file.tell()
            self._ranges[key].append((offset, self._spill_file.write(stream)))
