"""Finds an id column of a delimited file that a spreadsheet has rounded, from all blocks of the file.

Record validation refuses a block with many rounded ids. A spreadsheet is the likely writer of a delimited file, so
there a few such ids suffice, unless any block has an exact one.
"""

import threading
from dataclasses import dataclass, field

from expunge.data.id_columns import find_zero_padded_ids
from expunge.data.id_lists import ROUNDED_COLUMN_REASON, is_rounded_column
from expunge.data.readers.blocks import ParsedBlock
from expunge.errors import InvalidInputError

# More distinct ids than `is_rounded_column` needs.
_MAX_SAMPLE_SIZE = 100


@dataclass
class RoundedColumnCheck:
    field_name: str
    _has_exact_id: bool = False
    _sample_ids: set[str] = field(default_factory=set)
    _first_line_number: int | None = None
    _lock: threading.Lock = field(default_factory=threading.Lock)

    def add_block(self, block: ParsedBlock) -> None:
        """`block` must still have its escapes: a spreadsheet does not round an escaped cell. This is thread-safe."""
        for ids in block.columns.get(self.field_name, []):
            row_indexes = find_zero_padded_ids(ids)
            with self._lock:
                if row_indexes is None:
                    self._has_exact_id = True
                elif len(row_indexes):
                    line_number = int(block.positions[row_indexes[0]])
                    self._first_line_number = min(line_number, self._first_line_number or line_number)
                    if len(self._sample_ids) < _MAX_SAMPLE_SIZE:
                        self._sample_ids.update(ids.take(row_indexes).unique()[:_MAX_SAMPLE_SIZE].to_pylist())

    def check_column(self) -> None:
        """Raise InvalidInputError if the added blocks are a rounded column."""
        if not self._has_exact_id and is_rounded_column(self._sample_ids):
            raise InvalidInputError(
                f"rows from line {self._first_line_number}, field {self.field_name}: {ROUNDED_COLUMN_REASON}"
            )
