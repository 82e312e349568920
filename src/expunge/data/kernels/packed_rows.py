"""Rows of variable size, each in one range of bytes, with any number of zero bytes between them.

A row starts with its *fields*: a set bit, and then integers less their minimum, from the low bits of little-endian
bytes on. A field is described by its bit offset, its width and its minimum. Byte strings follow the fields.

The kernels check no bounds unless they say so, and may read PADDING_BYTES after a row. They take about 0.1 ms for a
segment, so they keep the GIL, which a thread can wait 5 ms to get back.
"""

from collections.abc import Sequence
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba import int64, types, uint64
from numba.core import cgutils
from numba.extending import intrinsic

from expunge.data.kernels.siphash import READONLY_BYTES, READONLY_OFFSETS, load_word, track_siphash

PADDING_BYTES = 128
# The record's hash, and the second word of its user's hash.
HASH_BYTES = 24
STRING_COUNT = 4
_WORD_BITS = 64
_PREFETCH_BYTES = 1024
_FIELDS = types.Array(types.int64, 2, "C", readonly=True)
_WORDS = types.Array(types.uint64, 1, "C", readonly=True)


@intrinsic
def _copy_chunk(typing_context, source, source_offset, target, target_offset):  # type: ignore[no-untyped-def]
    """Copy PADDING_BYTES, and prefetch what follows: the start of each row depends on a load from the one before."""

    def generate_code(context, builder, _, arguments):  # type: ignore[no-untyped-def]
        pointer_type = ir.VectorType(ir.IntType(8), PADDING_BYTES).as_pointer()
        source_pointer, target_pointer = (
            builder.gep(context.make_array(array_type)(context, builder, array).data, [offset])
            for array_type, array, offset in ((source, *arguments[:2]), (target, *arguments[2:]))
        )
        integer = ir.IntType(32)
        prefetch_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, integer, integer, integer])
        prefetch = cgutils.get_or_insert_function(builder.module, prefetch_type, "llvm.prefetch.p0")
        for pointer, is_write, line_count in ((source_pointer, 0, 3), (target_pointer, 1, 2)):
            for offset in range(_PREFETCH_BYTES, _PREFETCH_BYTES + 64 * line_count, 64):
                builder.call(prefetch, [builder.gep(pointer, [integer(offset)]), *map(integer, (is_write, 3, 1))])
        chunk = builder.load(builder.bitcast(source_pointer, pointer_type), align=1)
        builder.store(chunk, builder.bitcast(target_pointer, pointer_type), align=1)

    return types.none(source, int64, target, int64), generate_code


def create_fields(columns: Sequence[np.ndarray]) -> np.ndarray:
    """Return int64[len(columns), 3], with the field for each non-empty column of integers.

    P8: a minimum outlasts its row, so it has none of the bits in which the values differ.
    """
    fields, bit_offset = [], 1
    for column in columns:
        lowest, highest = int(column.min()), int(column.max())
        minimum = lowest & -1 << (highest - lowest).bit_length()
        width = (highest - minimum).bit_length()
        if bit_offset % 8 + width > _WORD_BITS:  # A field is read as one unaligned word.
            bit_offset += -bit_offset % 8
        fields.append((bit_offset, width, minimum))
        bit_offset += width
    return np.array(fields, np.int64)


@numba.njit(cache=True, forceinline=True, _nrt=False)  # type: ignore[untyped-decorator]
def _prepare_field(fields: np.ndarray, index: int) -> tuple[int, int, int, int]:
    """Return the byte offset, the shift, the mask and the minimum."""
    mask = (uint64(1) << uint64(fields[index, 1])) - uint64(1)
    return fields[index, 0] >> 3, uint64(fields[index, 0] & 7), mask, fields[index, 2]


@numba.njit(cache=True, forceinline=True, _nrt=False)  # type: ignore[untyped-decorator]
@track_siphash
def _read_field(data: np.ndarray, start: int, field: tuple[int, int, int, int]) -> int:
    byte_offset, shift, mask, minimum = field
    return minimum + int64(load_word(data, uint64(start + byte_offset)) >> shift & mask)  # type: ignore[no-any-return]


@numba.njit(cache=True, forceinline=True, _nrt=False)  # type: ignore[untyped-decorator]
def _copy_with_surplus(source: np.ndarray, start: int, size: int, target: np.ndarray, position: int) -> None:
    offset = 0
    while True:
        _copy_chunk(source, start + offset, target, position + offset)
        offset += PADDING_BYTES
        if offset >= size:
            break


@numba.njit((types.uint8[::1], READONLY_OFFSETS, _FIELDS, _FIELDS), cache=True)  # type: ignore[untyped-decorator]
def write_fields(data: np.ndarray, starts: np.ndarray, fields: np.ndarray, columns: np.ndarray) -> None:
    """Write `columns` (int64[len(fields), len(starts)]) into the rows at `starts`, which hold zeros there."""
    for row in range(len(starts)):
        data[starts[row]] = 1
    for index in range(len(fields)):
        bit_offset, width, minimum = fields[index, 0], fields[index, 1], fields[index, 2]
        for byte in range(((bit_offset & 7) + width + 7) // 8 if width else 0):
            target, values = data[(bit_offset >> 3) + byte :], columns[index]
            for row in range(uint64(len(starts))):
                word = uint64(values[row] - minimum) << uint64(bit_offset & 7)
                target[uint64(starts[row])] |= np.uint8(word >> uint64(8 * byte))


@numba.njit(  # type: ignore[untyped-decorator]
    (types.uint8[::1], READONLY_OFFSETS, READONLY_BYTES, READONLY_OFFSETS), cache=True
)
def write_strings(data: np.ndarray, starts: np.ndarray, values: np.ndarray, offsets: np.ndarray) -> None:
    """Copy `values[offsets[i]:offsets[i + 1]]` to `starts[i]`."""
    for row in range(uint64(len(starts))):
        source, target = uint64(offsets[row]), uint64(starts[row])
        for index in range(uint64(offsets[row + uint64(1)]) - source):
            data[target + index] = values[source + index]


@numba.njit((READONLY_BYTES, READONLY_OFFSETS, _FIELDS, int64), cache=True)  # type: ignore[untyped-decorator]
@track_siphash
def read_field(data: np.ndarray, starts: np.ndarray, fields: np.ndarray, index: int) -> np.ndarray:
    values, field = np.empty(len(starts), np.int64), _prepare_field(fields, index)
    for row in range(uint64(len(starts))):
        values[row] = _read_field(data, starts[row], field)
    return values


@numba.njit((READONLY_BYTES, READONLY_OFFSETS, READONLY_OFFSETS), cache=True)  # type: ignore[untyped-decorator]
def read_strings(data: np.ndarray, starts: np.ndarray, sizes: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the joined strings, and their offsets."""
    values, offsets = np.empty(sizes.sum() + PADDING_BYTES, np.uint8), np.zeros(len(starts) + 1, np.int64)
    position = 0
    for row in range(len(starts)):
        _copy_with_surplus(data, starts[row], sizes[row], values, position)
        offsets[row + 1] = position = position + sizes[row]
    return values[:position], offsets


@numba.njit((READONLY_BYTES, int64, _FIELDS, int64, int64, _WORDS), cache=True)  # type: ignore[untyped-decorator]
@track_siphash
def scan_rows(
    data: np.ndarray,
    position: int,
    fields: np.ndarray,
    field_bytes: int,
    max_row_count: int,
    user_words: np.ndarray,
) -> tuple[Any, ...]:
    """Find the rows from `position` on, and read in the same pass what a train job needs.

    The fields start with the label, the index in `user_words`, and the size of each of STRING_COUNT strings. The row
    continues with HASH_BYTES and those strings. Return the start of each row, the first strings with their offsets, the
    labels, the record hashes, the user indexes, each user's hash, and the size of all rows. Raise IndexError for a row
    that does not fit.
    """
    end = len(data) - PADDING_BYTES
    starts, offsets = np.empty(max_row_count, np.int64), np.empty(max_row_count + 1, np.int64)
    labels, user_indexes = np.empty(max_row_count, np.int8), np.empty(max_row_count, np.int64)
    record_hashes, users = np.empty((max_row_count, 2), np.uint64), np.zeros((len(user_words), 2), np.uint64)
    values = np.empty(len(data), np.uint8)
    for index in range(uint64(len(user_words))):
        users[index, 0] = user_words[index]
    label_field, user_field, size_field = (
        _prepare_field(fields, 0),
        _prepare_field(fields, 1),
        _prepare_field(fields, 2),
    )
    other_fields, row = (_prepare_field(fields, 3), _prepare_field(fields, 4), _prepare_field(fields, 5)), uint64(0)
    offsets[0] = value_bytes = row_bytes = 0
    while position < end:
        if data[uint64(position)] == 0:
            position += 1 if load_word(data, uint64(position)) else 8
            continue
        hashes_start = position + field_bytes
        row_end = hashes_start + HASH_BYTES
        size = size_bits = _read_field(data, position, size_field)
        row_end += size
        for field in other_fields:
            other_size = _read_field(data, position, field)
            row_end, size_bits = row_end + other_size, size_bits | other_size
        user_index = uint64(_read_field(data, position, user_field))
        if row_end > end or size_bits >> 40 or row == uint64(max_row_count) or user_index >= uint64(len(user_words)):
            raise IndexError("a row is out of range")
        starts[row], labels[row], user_indexes[row] = position, _read_field(data, position, label_field), user_index
        record_hashes[row, 0] = load_word(data, uint64(hashes_start))
        record_hashes[row, 1] = load_word(data, uint64(hashes_start + 8))
        users[user_index, 1] = load_word(data, uint64(hashes_start + 16))
        _copy_with_surplus(data, hashes_start + HASH_BYTES, size, values, value_bytes)
        row += uint64(1)
        offsets[row] = value_bytes = value_bytes + size
        position, row_bytes = row_end, row_bytes + row_end - position
    count = int64(row)
    inputs = values[:value_bytes], offsets[: count + 1]
    return starts[:count], *inputs, labels[:count], record_hashes[:count], user_indexes[:count], users, row_bytes
