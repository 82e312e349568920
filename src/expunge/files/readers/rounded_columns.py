"""Finds an id column that a spreadsheet has rounded, from all blocks of a file.

Record validation refuses a block with many rounded ids. A spreadsheet is the likely writer of a delimited file, so
there a few such ids suffice, unless any block has an exact one.
"""

import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Self

import numpy as np
import pyarrow as pa

from expunge.data.records.id_columns import MAX_SAMPLE_SIZE, find_zero_padded_ids
from expunge.data.records.rounded_ids import ROUNDED_COLUMN_REASON, is_rounded_column
from expunge.errors import InvalidInputError
from expunge.files.readers.blocks import ParsedBlock


@dataclass
class SuspectIds:
    """A sample of the long numbers of an id column that one kind of tool may have rounded."""

    has_exact_id: bool = False
    sample_ids: set[str] = field(default_factory=set)
    # In the column of `from_ids`.
    first_row_index: int | None = None

    @classmethod
    def from_ids(cls, ids: pa.Array, find_suspects: Callable[[pa.Array], np.ndarray | None]) -> Self:
        row_indexes = find_suspects(ids)
        if row_indexes is None or not len(row_indexes):
            return cls(has_exact_id=row_indexes is None)
        return cls(False, set(ids.take(row_indexes).unique()[:MAX_SAMPLE_SIZE].to_pylist()), int(row_indexes[0]))

    def add_evidence(self, other: Self) -> None:
        self.has_exact_id |= other.has_exact_id
        if len(self.sample_ids) < MAX_SAMPLE_SIZE:
            self.sample_ids |= other.sample_ids


@dataclass
class RoundedColumnCheck:
    """The stricter check of a delimited file."""

    field_name: str
    _ids: SuspectIds = field(default_factory=SuspectIds)
    _first_line_number: int | None = None
    _lock: threading.Lock = field(default_factory=threading.Lock)

    def add_block(self, block: ParsedBlock) -> None:
        """`block` must still have its escapes: a spreadsheet does not round an escaped cell. This is thread-safe."""
        for ids in block.columns.get(self.field_name, []):
            padded_ids = SuspectIds.from_ids(ids, find_zero_padded_ids)
            with self._lock:
                self._ids.add_evidence(padded_ids)
                if padded_ids.first_row_index is not None:
                    line_number = int(block.positions[padded_ids.first_row_index])
                    self._first_line_number = min(line_number, self._first_line_number or line_number)

    def check_column(self) -> None:
        """Raise InvalidInputError if the added blocks are a rounded column."""
        if not self._ids.has_exact_id and is_rounded_column(self._ids.sample_ids):
            raise InvalidInputError(
                f"rows from line {self._first_line_number}, field {self.field_name}: {ROUNDED_COLUMN_REASON}"
            )
