"""One object of a backup in a bucket: a range of an archive, less the bytes that the full backup has in that range."""

from collections.abc import Callable

import msgspec
import numpy as np
import pyarrow as pa

from expunge.data.objects.binary_diff import find_copies
from expunge.formats import Message
from expunge.storage.objects.interface import compute_digest

# One PUT carries a piece, so no unfinished multipart upload can keep records that a listing does not show.
PIECE_BYTES = 64 * 1024**2


class Piece(Message, frozen=True):
    size: int
    digest: bytes
    # Little-endian int64[n, 3], as `find_copies` returns them. Empty if the piece needs no base.
    copies: bytes
    # All other bytes, in one zstd frame.
    literals: bytes


def encode_piece(data: bytes, base: bytes) -> bytes:
    """Return the object for `data`. It has no byte of `base` that `data` lacks."""
    copies = np.empty((0, 3), np.int64)
    if base:
        copies = find_copies(np.frombuffer(base, np.uint8), np.frombuffer(data, np.uint8))
    view, parts, end = memoryview(data), [], 0
    for offset, _, size in copies.tolist():
        parts.append(view[end:offset])
        end = offset + size
    literals = pa.compress(b"".join([*parts, view[end:]]), "zstd", asbytes=True)
    return msgspec.msgpack.encode(Piece(len(data), compute_digest(data), copies.astype("<i8").tobytes(), literals))


def decode_piece(encoded: bytes, read_base: Callable[[], bytes]) -> bytes:
    """Return the verified bytes, or raise ValueError. `read_base` is called only if the piece needs its base."""
    try:
        piece = msgspec.msgpack.decode(encoded, type=Piece)
        copies = np.frombuffer(piece.copies, "<i8").reshape(-1, 3).tolist()
        literal_size = piece.size - sum(size for _, _, size in copies)
        if not 0 <= literal_size <= piece.size <= PIECE_BYTES:
            raise ValueError(f"the sizes are invalid: {literal_size=}, {piece.size=}")
        literals = memoryview(pa.decompress(piece.literals, literal_size, "zstd", asbytes=True))
    except (msgspec.DecodeError, OSError) as error:
        raise ValueError(error) from error
    base, parts, end = memoryview(read_base() if copies else b""), [], 0
    for offset, base_offset, size in copies:
        if offset < end or size < 0:
            raise ValueError(f"a copied range is invalid: {offset=}, {size=}, {end=}")
        parts += [literals[: offset - end], base[base_offset : base_offset + size]]
        literals, end = literals[offset - end :], offset + size
    data = b"".join([*parts, literals])
    if compute_digest(data) != piece.digest:
        raise ValueError("the bytes do not match their digest")
    return data
