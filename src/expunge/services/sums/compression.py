"""Compression of accumulators. They are wide enough for 4,096 voters, so their high bytes are mostly sign bits."""

import numpy as np
import pyarrow as pa

from expunge.models.base import Array
from expunge.models.fused_ensemble import Accumulators
from expunge.models.weights import Buffer, decode_weights, encode_weights

_CODEC = pa.Codec("zstd", compression_level=1)


def compress_accumulators(accumulators: Accumulators) -> tuple[int, memoryview]:
    """Return the size before the compression, and the compressed bytes."""
    data = encode_weights({name: _split_byte_planes(array) for name, array in accumulators.items()})
    return len(data), memoryview(_CODEC.compress(data, asbytes=True))


def decompress_accumulators(size: int, data: Buffer) -> Accumulators:
    planes = decode_weights(_CODEC.decompress(data, size, asbytes=True))
    return {name: _join_byte_planes(array) for name, array in planes.items()}


def _split_byte_planes(array: Array) -> Array:
    """Zigzag-encode the integers, and store all their first bytes, then all their second bytes, and so on."""
    values = ((array << 1) ^ (array >> (8 * array.itemsize - 1))).ravel()
    planes = np.empty((array.itemsize, array.size), np.uint8)
    for index, plane in enumerate(planes):
        plane[:] = values >> (8 * index)
    return planes.ravel().view(array.dtype).reshape(array.shape)


def _join_byte_planes(array: Array) -> Array:
    values = np.zeros(array.size, f"u{array.itemsize}")
    for plane in array.ravel().view(np.uint8).reshape(array.itemsize, array.size)[::-1]:
        values <<= 8
        values |= plane
    return np.reshape((values >> 1).view(array.dtype) ^ -(values & 1).view(array.dtype), array.shape)
