"""The packed form of a long list of whole users: only the user hashes, without each tombstone's 16 bytes of zeros.

Only messages and stored ledger entries have this form (journal/decisions/one-append.md).
"""

import numpy as np
from msgspec.structs import astuple, replace

from expunge.formats import TOMBSTONE_BYTES
from expunge.protocol import SubmitErasures, SubmitUserLists

# From this cluster version on, a long list is announced, packed and staged.
USER_LIST_CLUSTER_VERSION = 2
MIN_PACKED_ID_COUNT = 4096
_HASH_TYPE = np.dtype((np.void, TOMBSTONE_BYTES // 2))


def is_long_list(tombstones: bytes) -> bool:
    return len(tombstones) >= MIN_PACKED_ID_COUNT * TOMBSTONE_BYTES


def pack_tombstones(tombstones: bytes) -> bytes | None:
    """Return the user hashes, or None if `tombstones` is a short list or names a record."""
    if not is_long_list(tombstones):
        return None
    hashes = np.frombuffer(tombstones, _HASH_TYPE)
    return None if hashes[1::2].copy().view(np.uint64).any() else hashes[::2].copy().tobytes()


def unpack_tombstones(user_hashes: bytes) -> bytes:
    hashes = np.zeros(2 * len(user_hashes) // _HASH_TYPE.itemsize, _HASH_TYPE)
    hashes[::2] = np.frombuffer(user_hashes, _HASH_TYPE)
    return hashes.tobytes()


def unpack_user_lists(request: SubmitUserLists) -> SubmitErasures:
    erasures = [replace(erasure, tombstones=unpack_tombstones(erasure.tombstones)) for erasure in request.erasures]
    return replace(SubmitErasures(*astuple(request)), erasures=erasures)
