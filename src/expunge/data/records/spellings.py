"""Finds the user ids of a column that have a second valid spelling: a phone number's other sign, or another sigma."""

from collections.abc import Collection

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.config import IdType
from expunge.data.kernels.columns import get_packed_values
from expunge.data.records.id_columns import match_phone_numbers
from expunge.data.records.ids import VERBATIM_ADVICE

ERASED_SPELLING_REASON = (
    "the id has been erased in another spelling, with or without a + or with another Greek sigma; leave the record out"
    f" if it is the same user, or {VERBATIM_ADVICE}"
)
_SIGMA_FIRST_BYTE = "σ".encode()[0]
_MIN_PHONE_DIGITS = 7


def may_have_phone_number(ids: pa.Array | pa.ChunkedArray) -> bool:
    """A test of lengths and first bytes, which is fast enough for every request."""
    data, offsets = get_packed_values(ids)
    first_bytes = data[offsets[:-1][np.diff(offsets) >= _MIN_PHONE_DIGITS]]
    return bool(((first_bytes >= ord("+")) & (first_bytes <= ord("9"))).any())


def find_respellable_ids(ids: pa.Array | pa.ChunkedArray, id_type: IdType, stored_signs: Collection[str]) -> np.ndarray:
    """Return the indexes of the canonical `ids` that have a sigma, or whose other sign is one of `stored_signs`."""
    data, offsets = get_packed_values(ids)
    data, is_match = data[offsets[0] : offsets[-1]], np.zeros(len(ids), np.bool_)
    if id_type in ("auto", "email") and _SIGMA_FIRST_BYTE in data:
        is_match |= np.asarray(pc.match_substring_regex(ids, "[σς]"))
    if "+" in stored_signs and pc.any(pc.ascii_is_decimal(ids)).as_py():
        is_match |= np.asarray(match_phone_numbers(ids, ""))
    if "" in stored_signs and ord("+") in data:
        is_match |= np.asarray(match_phone_numbers(ids, "+"))
    return np.flatnonzero(is_match)
