"""The rows of a training state that changed since the previous checkpoint, for any set of arrays.

A delta consists of little-endian 64-bit words: DELTA_MAGIC, the size of the delta in bytes, and a section for each
array in the order of their names. A section holds the size of a row in bytes, the number of changed rows, the number of
bitmap words, the positions, and the values of the rows. The positions are a bitmap of all rows or, if there are no
bitmap words, the indexes (uint32) of the changed ones. Positions and values are each padded to a whole word.

The rows of an incremental model's sparse arrays are those that it marks. If it marks all of them, as it may when
marking costs too much, they are compared with a copy in rows of 4 bytes. Any other array is compared with a copy, by
bits, in rows of 8, 4 or 1 bytes.
"""

from typing import NamedTuple

import numba
import numpy as np
from numba import int64, types, uint64
from numba.cpython.unsafe.numbers import trailing_zeros

from expunge.errors import InvariantError
from expunge.models.base import State
from expunge.models.kernels.compiler import track_kernel_sources
from expunge.models.kernels.intrinsics import FOLD_SIZE, copy_changed_words, count_set_bits
from expunge.training.objects import Data

# No safetensors file starts with these bytes, because they would be the size of its header.
DELTA_MAGIC = b"EXPDELTA"
_HEADER_WORDS = 2
_SECTION_HEADER_WORDS = 3
# A delta of a state with all rows marked has about a third of its size. This bounds how many of them one load reads.
_MAX_COMPARED_DELTA_COUNT = 8
_WORD_TYPES = (types.uint8, types.uint32, types.uint64)


def _create_readonly_type(word_type: types.Type) -> types.Array:
    return types.Array(word_type, 1, "C", readonly=True)


# These kernels keep the GIL. They usually take microseconds, and a thread can wait 5 ms to get it back.
@numba.njit(  # type: ignore[untyped-decorator]
    [(_create_readonly_type(word), word[::1], uint64[::1]) for word in _WORD_TYPES], cache=True
)
def find_changes(words: np.ndarray, base: np.ndarray, masks: np.ndarray) -> None:
    """Fill the bitmap `masks` with the positions at which `words` and `base` differ, and update `base` there."""
    for block in range(len(masks)):
        start = uint64(block * 64)
        mask = uint64(0)
        # This loop has no branch and only unsigned indexes, so that it is vectorized.
        for bit in range(uint64(min(64, len(words) - block * 64))):
            mask |= uint64(words[start + bit] != base[start + bit]) << bit
        masks[block] = mask
        while mask:
            index = start + trailing_zeros(mask)
            base[index] = words[index]
            mask &= mask - uint64(1)


@numba.njit(  # type: ignore[untyped-decorator]
    [(_create_readonly_type(word), uint64, uint64[::1], word[::1]) for word in _WORD_TYPES], cache=True
)
def gather_rows(words: np.ndarray, row_words: int, masks: np.ndarray, values: np.ndarray) -> int:
    """Copy the rows of `row_words` words that the bitmap `masks` selects to `values`, and return the word count."""
    count = uint64(0)
    for block in range(len(masks)):
        start, mask = uint64(block * 64), masks[block]
        if row_words == 1:
            while mask:
                values[count] = words[start + trailing_zeros(mask)]
                count += uint64(1)
                mask &= mask - uint64(1)
        while mask:
            source = (start + trailing_zeros(mask)) * row_words
            for offset in range(row_words):
                values[count + offset] = words[source + offset]
            count += row_words
            mask &= mask - uint64(1)
    return count  # type: ignore[no-any-return]


@numba.njit(  # type: ignore[untyped-decorator]
    [(word[::1], uint64, _create_readonly_type(uint64), _create_readonly_type(word)) for word in _WORD_TYPES],
    cache=True,
)
def scatter_rows(words: np.ndarray, row_words: int, masks: np.ndarray, values: np.ndarray) -> bool:
    """Reverse `gather_rows`. Return False if the rows do not fit `words` or `values`."""
    count = uint64(0)
    for block in range(len(masks)):
        mask = masks[block]
        while mask:
            target = (uint64(block * 64) + trailing_zeros(mask)) * row_words
            if target + row_words > uint64(len(words)) or count + row_words > uint64(len(values)):
                return False
            words[target] = values[count]
            for offset in range(uint64(1), row_words):
                words[target + offset] = values[count + offset]
            count += row_words
            mask &= mask - uint64(1)
    return True


@numba.njit(  # type: ignore[untyped-decorator]
    [(_create_readonly_type(word), int64, uint64[::1], uint64[::1], int64) for word in _WORD_TYPES], cache=True
)
@track_kernel_sources
def _write_section(words: np.ndarray, row_words: int, masks: np.ndarray, output: np.ndarray, position: int) -> int:
    """Write the section for the rows in `masks` to `output` at `position`, and return the position after it."""
    row_count, row_bytes = 0, row_words * words.itemsize
    for block in range(len(masks)):
        row_count += count_set_bits(masks[block])
    has_indexes = row_count < 2 * len(masks) and len(masks) <= 2**32 // 64
    output[position] = row_bytes
    output[position + 1] = row_count
    output[position + 2] = 0 if has_indexes else len(masks)
    position += _SECTION_HEADER_WORDS
    values_position = position + ((row_count + 1) // 2 if has_indexes else len(masks))
    end_position = values_position + (row_count * row_bytes + 7) // 8
    if row_count == 0:
        return position
    output[values_position - 1] = output[end_position - 1] = 0  # The padding must not hold earlier memory.
    values = output[values_position:end_position].view(words.dtype)
    if has_indexes:
        indexes, count = output[position:values_position].view(np.uint32), 0
        for block in range(len(masks)):
            mask = masks[block]
            while mask:
                indexes[count] = row = block * 64 + int64(trailing_zeros(mask))
                for offset in range(row_words):
                    values[count * row_words + offset] = words[row * row_words + offset]
                count += 1
                mask &= mask - uint64(1)
    else:
        for block in range(len(masks)):
            output[uint64(position + block)] = masks[block]
        gather_rows(words, uint64(row_words), masks, values)
    return end_position


@numba.njit(  # type: ignore[untyped-decorator]
    (_create_readonly_type(types.uint32), types.uint32[::1], uint64[::1], int64), cache=True
)
@track_kernel_sources
def _write_compared_section(words: np.ndarray, base: np.ndarray, output: np.ndarray, position: int) -> int:
    """Like `find_changes` and `_write_section` in one pass, for many changes in a multiple of 64 words."""
    masks_position = position + _SECTION_HEADER_WORDS
    values_position, count = masks_position + len(words) // 64, 0
    values_address = int64(output.ctypes.data) + 8 * values_position
    for block in range(len(words) // 64):
        mask = uint64(0)
        for bit in range(0, 64, FOLD_SIZE // 4):
            offset = 4 * (64 * block + bit)
            addresses = int64(words.ctypes.data) + offset, int64(base.ctypes.data) + offset
            lane_mask = copy_changed_words(*addresses, values_address + 4 * count)
            mask |= lane_mask << uint64(bit)
            count += count_set_bits(lane_mask)
        output[uint64(masks_position + block)] = mask
    output[position], output[position + 1], output[position + 2] = 4, count, len(words) // 64 if count else 0
    output[values_position:].view(np.uint32)[count] = 0
    return values_position + (count + 1) // 2 if count else masks_position


@numba.njit(  # type: ignore[untyped-decorator]
    [(word[::1], _create_readonly_type(int64), int64) for word in _WORD_TYPES], cache=True
)
def _apply_section(words: np.ndarray, delta: np.ndarray, position: int) -> int:
    """Apply the section at `position`. Return the position after it, or -1 if it does not fit `words` or `delta`."""
    if position + _SECTION_HEADER_WORDS > len(delta):
        return -1
    row_bytes, row_count, mask_count = delta[position], delta[position + 1], delta[position + 2]
    position += _SECTION_HEADER_WORDS
    if row_count == 0:
        return position
    row_words = row_bytes // words.itemsize
    if row_words <= 0 or not (0 < row_count <= len(words) // row_words and 0 <= mask_count <= len(delta)):
        return -1
    values_position = position + (mask_count if mask_count else (row_count + 1) // 2)
    end_position: int = values_position + (row_count * row_bytes + 7) // 8
    if end_position > len(delta):
        return -1
    values = delta[values_position:end_position].view(words.dtype)
    if mask_count:
        masks = delta[position:values_position].view(np.uint64)
        return end_position if scatter_rows(words, uint64(row_words), masks, values) else -1
    indexes, max_row = delta[position:values_position].view(np.uint32), len(words) // row_words - 1
    for count in range(row_count):
        if indexes[count] > max_row:
            return -1
        for offset in range(row_words):
            words[indexes[count] * row_words + offset] = values[count * row_words + offset]
    return end_position


def get_words(array: np.ndarray) -> np.ndarray:
    """Return the bits of `array` as a flat array of words. It is a view if `array` is C-contiguous."""
    # The values of one row usually change together, as a weight and its optimizer state do.
    row_bytes = array.itemsize * (array.shape[-1] if array.ndim > 1 else 1)
    word_type = np.uint64 if row_bytes % 8 == 0 else np.uint32 if array.nbytes % 4 == 0 else np.uint8
    return array.ravel().view(word_type)


def _get_row_words(array: np.ndarray, row_bytes: int) -> np.ndarray:
    """Return a view of the C-contiguous `array` in the widest words of which a row has a whole number."""
    return array.ravel().view(np.uint64 if row_bytes % 8 == 0 else np.uint32 if row_bytes % 4 == 0 else np.uint8)


def create_masks(words: np.ndarray) -> np.ndarray:
    return np.empty(-(-len(words) // 64), np.uint64)


def copy_state(state: State) -> State:
    """Return a writable, C-contiguous copy."""
    return {name: np.array(array, order="C") for name, array in state.items()}


def _describe_layout(state: State) -> dict[str, tuple[object, object]]:
    return {name: (array.dtype, array.shape) for name, array in state.items()}


class _Section(NamedTuple):
    words: np.ndarray
    row_words: int
    masks: np.ndarray
    # The words at the previous delta, or None if the model marks `masks` itself.
    base_words: np.ndarray | None


class DeltaEncoder:
    """Encodes the changes of a state since the construction or the previous delta.

    With `changed_rows`, the state is that of an incremental model, which never replaces an array. The changes of its
    arrays `sparse_names` are the rows that it has marked in that bitmap.
    """

    def __init__(
        self, state: State, sparse_names: tuple[str, ...] = (), changed_rows: np.ndarray | None = None
    ) -> None:
        self.changed_rows = changed_rows
        self._all_rows = b"" if changed_rows is None else b"\xff" * changed_rows.nbytes
        self.state_bytes = sum(array.nbytes for array in state.values())
        self._layout = _describe_layout(state)
        self._base_words = {name: get_words(array).copy() for name, array in state.items() if name not in sparse_names}
        # Copies of the sparse arrays by the index of their section, and the number of deltas that may still use them.
        self._sparse_copies: dict[int, np.ndarray] = {}
        self._remaining_comparison_count = 0
        self._fixed_sections = None if changed_rows is None else self._create_sections(state)
        # A bitmap has at most one bit for each byte. The system allocates only the pages that a delta touches.
        word_count = sum(_SECTION_HEADER_WORDS + 2 + array.nbytes // 8 + array.nbytes // 64 for array in state.values())
        self._output = np.empty(_HEADER_WORDS + word_count, np.uint64)
        self._output[0] = int.from_bytes(DELTA_MAGIC, "little")
        self._output_bytes = self._output.view(np.uint8).data

    def has_same_layout(self, state: State) -> bool:
        return self._fixed_sections is not None or _describe_layout(state) == self._layout

    def encode_smaller_delta(self, state: State) -> Data | None:
        """Like `encode_delta`. If the model has marked every row, this may instead advance and return None."""
        if self.changed_rows is None or self._fixed_sections is None or self.changed_rows.tobytes() != self._all_rows:
            return self.encode_delta(state)
        if self._remaining_comparison_count:
            self._remaining_comparison_count -= 1
            return self._write_sections(self._fixed_sections, self._sparse_copies)
        self.changed_rows.fill(0)
        for index, (words, _, _, base_words) in enumerate(self._fixed_sections):
            if base_words is not None:
                base_words[:] = words
            elif words.nbytes % (4 * 64) == 0:
                self._sparse_copies.setdefault(index, np.empty(words.nbytes // 4, np.uint32))[:] = words.view(np.uint32)
                self._remaining_comparison_count = _MAX_COMPARED_DELTA_COUNT
        return None

    def encode_delta(self, state: State) -> Data:
        """`state` must have the same layout. The result is valid until the next call."""
        self._remaining_comparison_count = 0
        return self._write_sections(self._fixed_sections or self._create_sections(state), {})

    def _write_sections(self, sections: list[_Section], sparse_copies: dict[int, np.ndarray]) -> Data:
        position = _HEADER_WORDS
        for index, (words, row_words, masks, base_words) in enumerate(sections):
            if index in sparse_copies:
                position = _write_compared_section(words.view(np.uint32), sparse_copies[index], self._output, position)
                continue
            if base_words is not None:
                find_changes(words, base_words, masks)
            position = _write_section(words, row_words, masks, self._output, position)
        if self.changed_rows is not None:
            self.changed_rows.fill(0)
        self._output[1] = 8 * position
        return self._output_bytes[: 8 * position]

    def _create_sections(self, state: State) -> list[_Section]:
        sections = []
        for name, array in sorted(state.items()):
            if self.changed_rows is None or name in self._base_words:
                words = get_words(array)
                sections.append(_Section(words, 1, create_masks(words), self._base_words[name]))
            else:
                words = _get_row_words(array, array.nbytes // len(array))
                sections.append(_Section(words, len(words) // len(array), self.changed_rows, None))
        return sections


def apply_delta(state: State, data: Data) -> None:
    """Apply the delta `data` in place to `state`, whose arrays are writable and C-contiguous."""
    delta, position = np.frombuffer(data, np.int64), _HEADER_WORDS
    for name in sorted(state):
        position = _apply_section(_get_row_words(state[name], delta.item(position)), delta, position)
        if position < 0:
            raise InvariantError(f"a checkpoint delta does not fit the array {name!r} of shape {state[name].shape}")
