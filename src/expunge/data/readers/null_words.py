"""Finds ids such as `None`, which are missing values unless their column has user names in any block of the file."""

import threading
from collections.abc import Callable, Iterator
from contextlib import suppress

import pyarrow as pa

from expunge.data.column_types import UuidOrderCheck, decode_column
from expunge.data.columns import is_string_column
from expunge.data.id_columns import are_ids_generated, find_null_words
from expunge.data.readers.blocks import BlockParser


class NullWordFinder:
    """It reads the file again only if a block has such a word and no user name. Threads may share it."""

    def __init__(self, split_file: Callable[[], Iterator[BlockParser]] | None) -> None:
        """`split_file` is None for a pipe, whose blocks then decide alone."""
        self._split_file = split_file
        # Id field -> whether the file has other ids, all with a digit or an @.
        self._has_generated_ids: dict[str, bool] = {}
        self._lock = threading.Lock()

    def find_rows(self, ids: pa.ChunkedArray, field: str) -> list[int]:
        """Return the indexes of the missing values among `ids`, which are one block's column `field`."""
        row_indexes = find_null_words(ids) if is_string_column(ids) else []
        if not row_indexes or (are_generated := are_ids_generated(ids)) is False:
            return []
        if self._split_file is None:
            return row_indexes if are_generated else []
        with self._lock:
            if field not in self._has_generated_ids:
                self._has_generated_ids[field] = _scan_ids(self._split_file(), field)
        return row_indexes if self._has_generated_ids[field] else []


def _scan_ids(parsers: Iterator[BlockParser], field: str) -> bool:
    has_generated_ids = False
    for parse in parsers:
        for column in parse().columns.get(field, []):
            # The validation of that block reports a column that is no text.
            with suppress(ValueError, pa.ArrowNotImplementedError):
                are_generated = are_ids_generated(decode_column(column, UuidOrderCheck()).cast(pa.large_string()))
                if are_generated is False:
                    return False
                has_generated_ids |= bool(are_generated)
    return has_generated_ids
