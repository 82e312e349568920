"""Finds ids such as `None`, which are missing values unless their column has user names in any block of the file.

If the file has no other id, as in a directory that is partitioned by user, all files of the input decide.
"""

import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress

import pyarrow as pa

from expunge.data.kernels.columns import is_string_column
from expunge.data.records.column_types import UuidOrderCheck, decode_column
from expunge.data.records.id_columns import are_ids_generated, find_null_words
from expunge.files.readers.blocks import ParsedBlock


class IdScan:
    """Reads the blocks of `parse_blocks` on demand, at most once for each id field. Threads may share it."""

    def __init__(self, parse_blocks: Callable[[], Iterator[ParsedBlock]]) -> None:
        self._parse_blocks = parse_blocks
        self._results: dict[str, bool | None] = {}
        self._lock = threading.Lock()

    def are_ids_generated(self, field: str) -> bool | None:
        """Return whether all ids of `field`, apart from null words, have a digit or an @. None: there is no other."""
        with self._lock:
            if field not in self._results:
                self._results[field] = _scan_ids(self._parse_blocks(), field)
            return self._results[field]


class NullWordFinder:
    """It starts a scan only if a block has such a word and no user name. Threads may share it."""

    def __init__(self, scans: Sequence[IdScan]) -> None:
        """The first of `scans` that finds another id decides. A pipe has none, so its blocks decide alone."""
        self._scans = scans

    def find_rows(self, ids: pa.ChunkedArray, field: str) -> list[int]:
        """Return the indexes of the missing values among `ids`, which are one block's column `field`."""
        row_indexes = find_null_words(ids) if is_string_column(ids) else []
        if not row_indexes or (are_generated := are_ids_generated(ids)) is False:
            return []
        results = (scan.are_ids_generated(field) for scan in self._scans)
        return row_indexes if next((result for result in results if result is not None), are_generated) else []


def _scan_ids(blocks: Iterator[ParsedBlock], field: str) -> bool | None:
    result = None
    for block in blocks:
        for column in block.columns.get(field, []):
            # The validation of that block reports a column that is no text.
            with suppress(ValueError, pa.ArrowNotImplementedError):
                are_generated = are_ids_generated(decode_column(column, UuidOrderCheck()).cast(pa.large_string()))
                if are_generated is False:
                    return False
                result = result or are_generated
    return result
