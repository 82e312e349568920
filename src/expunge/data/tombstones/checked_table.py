"""An immutable table whose every row ends with a checksum, which is verified each time that the row is read.

A mapped file can change at any time, because the kernel evicts its pages and reads them from the disk again. A digest
of the whole file would have to be recomputed for every result. A row's checksum lies in the cache line that the reader
loads anyway (journal/decisions/verified-tombstones.md).

The checksum covers the row's index and a random salt, so a valid row at another offset or from another file fails too.
"""

import secrets
from collections.abc import Callable
from dataclasses import dataclass
from typing import NoReturn

import numba
import numpy as np
from numba import types, uint64

from expunge.data.kernels.siphash import READONLY_WORD_ROWS
from expunge.errors import UnavailableError

_ODD_MULTIPLIER = 0x9E3779B97F4A7C15


@numba.njit(cache=True, inline="always")  # type: ignore[untyped-decorator]
def extend_checksum(checksum: int, word: int) -> int:
    """For a fixed `checksum`, this is a bijection of `word`. A row's checksum starts as its salt plus its index."""
    product: int = (uint64(checksum) * uint64(_ODD_MULTIPLIER) ^ word) * uint64(_ODD_MULTIPLIER)
    result: int = product ^ (product >> uint64(32))
    return result


@numba.njit(types.uint64[:, ::1](READONLY_WORD_ROWS, uint64), cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _append_checksums(values: np.ndarray, salt: int) -> np.ndarray:
    rows = np.empty((len(values), values.shape[1] + 1), np.uint64)
    for index in range(uint64(len(values))):
        checksum = salt + index
        for column in range(uint64(values.shape[1])):
            rows[index, column] = values[index, column]
            checksum = extend_checksum(checksum, values[index, column])
        rows[index, values.shape[1]] = checksum
    return rows


@numba.njit(  # type: ignore[untyped-decorator]
    types.boolean(READONLY_WORD_ROWS, uint64, types.int64[::1], types.uint64[:, ::1]), cache=True
)
def _copy_rows(rows: np.ndarray, salt: int, indexes: np.ndarray, values: np.ndarray) -> bool:
    """Copy `rows[indexes]` to `values` without their checksums. Return whether all are intact."""
    is_intact = True
    for number in range(uint64(len(indexes))):
        index = uint64(indexes[number])
        checksum = salt + index
        for column in range(uint64(values.shape[1])):
            values[number, column] = word = rows[index, column]
            checksum = extend_checksum(checksum, word)
        is_intact &= checksum == rows[index, values.shape[1]]
    return is_intact


@dataclass
class CheckedTable:
    # uint64[n, k + 1]: the k words of a value, and their checksum.
    rows: np.ndarray
    salt: int
    # The owner of a mapped table deletes its file here.
    on_damage: Callable[[], None] = lambda: None
    is_damaged: bool = False

    def __len__(self) -> int:
        return len(self.rows)

    def read_rows(self, selection: slice | np.ndarray) -> np.ndarray:
        """Return a verified copy (uint64[m, k]) of the selected values, or raise UnavailableError."""
        indexes = np.arange(*selection.indices(len(self))) if isinstance(selection, slice) else selection.astype(int)
        if len(indexes) and not 0 <= indexes.min() <= indexes.max() < len(self):
            raise IndexError(f"rows {indexes.min()} to {indexes.max()} are outside a table of {len(self)} rows")
        values = np.empty((len(indexes), self.rows.shape[1] - 1), np.uint64)
        if not _copy_rows(self.rows, self.salt, indexes, values):
            self.raise_damage_error()
        return values

    def raise_damage_error(self) -> NoReturn:
        self.is_damaged = True
        self.on_damage()
        raise UnavailableError("a row of cached tombstones does not match its checksum; a retry reads the ledger")


def create_checked_table(values: np.ndarray) -> CheckedTable:
    """The size of each of the `values`, which may be structs, must be a multiple of 8 bytes."""
    word_count = values.itemsize * int(np.prod(values.shape[1:])) // 8
    words, salt = np.ascontiguousarray(values).view(np.uint64).reshape(-1, word_count), secrets.randbits(63)
    return CheckedTable(_append_checksums(words, salt), salt)
