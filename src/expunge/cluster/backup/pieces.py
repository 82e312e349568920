"""One object of a backup in a bucket: a range of an archive, less the bytes that the full backup has in that range."""

from collections.abc import Callable

import msgspec
import numpy as np
import pyarrow as pa

from expunge.data.objects.binary_diff import apply_copies, extract_literals, find_copies
from expunge.formats import Message
from expunge.storage.objects.interface import compute_digest

# One PUT carries a piece, so no unfinished multipart upload can keep records that a listing does not show.
PIECE_BYTES = 64 * 1024**2
_COPY_BYTES = 12


class Piece(Message, frozen=True):
    size: int
    digest: bytes
    # Of the runs that the base has too. Without any, the piece needs no base.
    copy_count: int
    # See `_encode_copies`. This and `literals` are one zstd frame each.
    copies: bytes
    # The bytes outside the runs.
    literals: bytes


def encode_piece(data: bytes, base: bytes) -> bytes:
    """Return the object for `data`. It has no byte of `base` that `data` lacks."""
    array = np.frombuffer(data, np.uint8)
    copies = find_copies(np.frombuffer(base, np.uint8), array) if base else np.empty((0, 3), np.int64)
    frames = (
        pa.compress(part, "zstd", asbytes=True) for part in (_encode_copies(copies), extract_literals(array, copies))
    )
    return msgspec.msgpack.encode(Piece(len(data), compute_digest(data), len(copies), *frames))


def decode_piece(encoded: bytes, read_base: Callable[[], bytes]) -> bytes:
    """Return the verified bytes, or raise ValueError. `read_base` is called only if the piece needs its base."""
    try:
        piece = msgspec.msgpack.decode(encoded, type=Piece)
        if not 0 <= piece.copy_count <= piece.size <= PIECE_BYTES:
            raise ValueError(f"the sizes are invalid: {piece.copy_count=}, {piece.size=}")
        copies = _decode_copies(pa.decompress(piece.copies, piece.copy_count * _COPY_BYTES, "zstd", asbytes=True))
        if copies[:, 2].min(initial=0) < 0 or (literal_size := piece.size - int(copies[:, 2].sum())) < 0:
            raise ValueError(f"the copied ranges do not fit {piece.size=}")
        literals = pa.decompress(piece.literals, literal_size, "zstd", asbytes=True)
    except (msgspec.DecodeError, OSError) as error:
        raise ValueError(error) from error
    base = read_base() if piece.copy_count else b""
    data: bytes = apply_copies(np.frombuffer(base, np.uint8), copies, np.frombuffer(literals, np.uint8)).tobytes()
    if compute_digest(data) != piece.digest:
        raise ValueError("the bytes do not match their digest")
    return data


def _encode_copies(copies: np.ndarray) -> bytes:
    """Each run has three int32: the gap before it, the change of its distance to the base, and its size.

    Most are small, so the result has each of the 12 bytes for all runs together, which compresses better.
    """
    offsets, base_offsets, sizes = copies.T
    gaps = np.diff(offsets + sizes, prepend=0) - sizes
    values = np.stack([gaps, np.diff(base_offsets - offsets, prepend=0), sizes], axis=1).astype("<i4")
    return values.view(np.uint8).T.tobytes()


def _decode_copies(data: bytes) -> np.ndarray:
    planes = np.frombuffer(data, np.uint8).reshape(_COPY_BYTES, -1)
    gaps, shift_changes, sizes = planes.T.copy().view("<i4").astype(np.int64).T
    offsets = np.cumsum(gaps + sizes) - sizes
    return np.ascontiguousarray(np.stack([offsets, offsets + np.cumsum(shift_changes), sizes], axis=1))
