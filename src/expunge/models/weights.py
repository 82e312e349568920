"""Weights as safetensors bytes.

The `safetensors` package copies every array that it loads from memory, and orders metadata keys at random. Predictors
need views of a shared mapping and digests need one canonical encoding, so this module handles the header itself.
"""

from typing import Any

import msgspec
import numpy as np
from blake3 import blake3

from expunge.errors import InvalidInputError
from expunge.models.base import Weights

FORMAT_VERSION = "1"
# In this version an array may be stored as three tensors: its `shape`, and the flat `indexes` of its non-zero `values`.
SPARSE_FORMAT_VERSION = "2"
_MIN_SPARSE_SIZE = 1024
_HEADER_ALIGNMENT = 64
_DTYPES: dict[str, np.dtype[Any]] = {"BOOL": np.dtype(bool)} | {
    f"{kind.upper()}{8 * size}": np.dtype(f"<{kind}{size}")
    for kind, sizes in {"f": (2, 4, 8), "i": (1, 2, 4, 8), "u": (1, 2, 4, 8)}.items()
    for size in sizes
}
_DTYPE_NAMES = {dtype: name for name, dtype in _DTYPES.items()}

Buffer = bytes | bytearray | memoryview


def encode_weights(weights: Weights, environment: str = "") -> bytes:
    return b"".join(list_encoded_parts(weights, environment))


def list_encoded_parts(weights: Weights, environment: str = "") -> list[Buffer]:
    """Return the bytes of `encode_weights` as a header and views of the arrays."""
    return _encode_parts(weights, {"environment": environment, "format_version": FORMAT_VERSION})


def encode_sparse_weights(weights: Weights, environment: str = "") -> bytes:
    """Leave out the zeros of each integer array that this shrinks to under half. A small shard sees few features."""
    tensors = dict(weights)
    for name, array in weights.items():
        is_indexable = array.dtype.kind in "iu" and _MIN_SPARSE_SIZE <= array.size <= 2**32
        if is_indexable and 2 * np.count_nonzero(array) * (4 + array.itemsize) < array.nbytes:
            indexes = np.flatnonzero(tensors.pop(name) != 0)
            tensors[f"{name}/shape"] = np.array(array.shape, np.int64)
            tensors[f"{name}/indexes"], tensors[f"{name}/values"] = indexes.astype(np.uint32), array.ravel()[indexes]
    # A plug-in's own name with a slash could be mistaken for one of these tensors.
    if len(tensors) == len(weights) or any("/" in name for name in weights):
        return encode_weights(weights, environment)
    return b"".join(_encode_parts(tensors, {"environment": environment, "format_version": SPARSE_FORMAT_VERSION}))


def decode_weights(data: Buffer) -> Weights:
    """Return the arrays of `data`, which the caller has verified against its digest. All but sparse ones are views."""
    header, payload = _split_header(data)
    tensors = {
        name: np.frombuffer(payload[slice(*entry["data_offsets"])], _DTYPES[entry["dtype"]]).reshape(entry["shape"])
        for name, entry in header.items()
        if name != "__metadata__"
    }
    if header["__metadata__"]["format_version"] == SPARSE_FORMAT_VERSION:
        for name in [key.removesuffix("/shape") for key in tensors if key.endswith("/shape")]:
            shape, indexes, values = (tensors.pop(f"{name}/{part}") for part in ("shape", "indexes", "values"))
            tensors[name] = np.zeros(shape.tolist(), values.dtype)
            tensors[name].put(indexes, values)
    return tensors


def read_environment(data: Buffer) -> str:
    return str(_split_header(data)[0]["__metadata__"]["environment"])


def compute_weights_digest(weights: Weights) -> bytes:
    """Hash the names, types, shapes and values of `weights`. The environment has no effect."""
    hasher = blake3()
    for part in _encode_parts(weights, {}):
        hasher.update(part)
    return hasher.digest()


def _encode_parts(weights: Weights, metadata: dict[str, str]) -> list[Buffer]:
    header: dict[str, Any] = {"__metadata__": metadata}
    parts: list[Buffer] = []
    offset = 0
    # The widest types come first, so that every array is aligned without padding.
    for name, array in sorted(weights.items(), key=lambda item: (-item[1].itemsize, item[0])):
        if array.dtype not in _DTYPE_NAMES:
            raise InvalidInputError(f"array {name!r} has the unsupported dtype {array.dtype}")
        data_offsets = [offset, offset + array.nbytes]
        header[name] = {"dtype": _DTYPE_NAMES[array.dtype], "shape": array.shape, "data_offsets": data_offsets}
        parts.append(array.ravel().view(np.uint8).data)
        offset += array.nbytes
    encoded_header = msgspec.json.encode(header)
    encoded_header += b" " * (-(8 + len(encoded_header)) % _HEADER_ALIGNMENT)
    return [len(encoded_header).to_bytes(8, "little"), encoded_header, *parts]


def _split_header(data: Buffer) -> tuple[dict[str, Any], memoryview]:
    view = memoryview(data).cast("B")
    header_end = 8 + int.from_bytes(view[:8], "little")
    header = msgspec.json.decode(view[8:header_end])
    format_version = header.get("__metadata__", {}).get("format_version")
    if format_version not in (FORMAT_VERSION, SPARSE_FORMAT_VERSION):
        raise InvalidInputError(f"weights have {format_version=}, which this release does not read")
    return header, view[header_end:]
