"""Describes an object as an older one in which some ranges are *cleared*: overwritten with zeros."""

import numpy as np

from expunge.errors import InvalidInputError
from expunge.formats import Message


class ObjectPatch(Message, frozen=True):
    base_key: str
    # The start and the end (little-endian uint32) of each cleared range, in ascending order.
    ranges: bytes


def encode_ranges(ranges: np.ndarray) -> bytes:
    return ranges[ranges[:, 0].argsort()].astype("<u4").tobytes()


def _get_bounds(ranges: bytes) -> np.ndarray:
    if len(ranges) % 8:
        raise InvalidInputError(f"a list of ranges has {len(ranges)} bytes, expected a multiple of 8")
    return np.frombuffer(ranges, "<u4").reshape(-1, 2)


def decode_ranges(ranges: bytes) -> list[list[int]]:
    return _get_bounds(ranges).tolist()  # type: ignore[no-any-return]


def clear_ranges(data: memoryview, ranges: bytes, data_offset: int = 0) -> None:
    """Clear the parts of `ranges` that lie in `data`, which starts at `data_offset` of its object."""
    bounds = np.minimum(np.maximum(_get_bounds(ranges).astype(np.int64) - data_offset, 0), len(data))
    for start, end in bounds.tolist():
        if start < end:
            data[start:end] = bytes(end - start)
