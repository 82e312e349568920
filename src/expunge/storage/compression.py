"""Compression of the large values that the leader writes. A wave's results repeat their ids and digests.

Arrow is imported late, because most commands that read these values meet only small ones.
"""

_CODEC = "zstd"
# The window of level 1 misses the digests that the results of different erasures share, which doubles the size.
_LEVEL = 3
_SIZE_BYTES = 8


def compress_bytes(data: bytes) -> bytes:
    import pyarrow as pa

    compressed: bytes = pa.Codec(_CODEC, _LEVEL).compress(data, asbytes=True)
    return len(data).to_bytes(_SIZE_BYTES) + compressed


def get_original_size(compressed: bytes) -> int:
    return int.from_bytes(compressed[:_SIZE_BYTES])


def decompress_bytes(compressed: bytes) -> bytes:
    """The caller has verified a checksum of `compressed`, which is a result of `compress_bytes`."""
    import pyarrow as pa

    data: bytes = pa.decompress(compressed[_SIZE_BYTES:], get_original_size(compressed), _CODEC, asbytes=True)
    return data
