"""Finds ids such as `None`, which are missing values unless their column has user names in any block of the file.

If the file has no other id, as in a directory that is partitioned by user, all files of the input decide.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress

import pyarrow as pa

from expunge.data.kernels.columns import is_string_column
from expunge.data.records.column_types import UuidOrderCheck, decode_column
from expunge.data.records.id_columns import are_ids_generated, find_null_words
from expunge.files.readers.blocks import ParsedBlock
from expunge.files.readers.id_scans import IdScan


def find_missing_ids(ids: pa.ChunkedArray, field: str, scans: Sequence[IdScan]) -> list[int]:
    """Return the indexes of the missing values among `ids`, which are one block's column `field`.

    If the block has such a word and no user name, the first of `scans` that finds another id decides.
    """
    row_indexes = find_null_words(ids) if is_string_column(ids) else []
    if not row_indexes or (are_generated := are_ids_generated(ids)) is False:
        return []
    results = (scan.evaluate_blocks(_are_all_ids_generated, field) for scan in scans)
    return row_indexes if next((result for result in results if result is not None), are_generated) else []


def _are_all_ids_generated(blocks: Iterator[ParsedBlock], field: str) -> bool | None:
    """Return whether all ids of `field`, apart from null words, have a digit or an @. None: there is no other."""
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
