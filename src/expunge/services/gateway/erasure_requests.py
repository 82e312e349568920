"""Turns the ids of erasure requests into tombstones. No id goes further than this module."""

import contextlib
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
from blake3 import blake3

from expunge.api import MAX_ERASURE_IDS, ErasureBody, normalize_reference
from expunge.catalog import EnsembleDefinition
from expunge.config import EnsembleConfig, IdType
from expunge.data.records.id_columns import MIN_VECTORIZED_ROW_COUNT, find_rounded_ids, normalize_id_column
from expunge.data.records.ids import normalize_id
from expunge.data.records.placement import compute_shard_indexes
from expunge.data.records.rounded_ids import (
    ROUNDED_COLUMN_REASON,
    ROUNDED_INTEGER_REASON,
    find_rounded_integers,
    find_unproven_integers,
)
from expunge.data.tombstones.index import compute_tombstones
from expunge.data.tombstones.keys import derive_key
from expunge.data.tombstones.listed_shards import LISTED_ENSEMBLE_ID
from expunge.errors import InvalidInputError, InvariantError
from expunge.formats import ERASURE_ID_BYTES, TOMBSTONE_BYTES
from expunge.protocol import ErasureRequest

# A caller's clock error or time zone must not make its erasure fail.
MAX_REQUEST_TIME_LEAD_SECONDS = 86400


@dataclass(frozen=True, slots=True)
class ErasureTargets:
    """Canonical ids. A record id of None stands for the whole user, and those come first."""

    user_ids: list[str]
    record_ids: list[str | None]
    received_time: float
    requested_at: float | None = None
    is_verbatim: bool = False
    requested_by: str | None = None
    reference: str | None = None
    announcement_id: int | None = None


def check_id_count(id_count: int) -> None:
    if not 0 < id_count <= MAX_ERASURE_IDS:
        raise InvalidInputError(f"user_ids and records must hold 1 to {MAX_ERASURE_IDS} items in all, not {id_count}")


def normalize_targets(
    body: ErasureBody, ensemble: EnsembleConfig, received_time: float, requested_by: str | None = None
) -> ErasureTargets:
    whole_users, keys, is_verbatim = body.user_ids or (), body.records or (), bool(body.verbatim_ids)
    check_id_count(len(whole_users) + len(keys))
    user_ids = normalize_user_ids(whole_users, ensemble, "user_ids[{}]", is_verbatim)
    record_ids: list[str | None] = [None] * len(user_ids)
    if keys:
        user_ids += normalize_user_ids([key.user_id for key in keys], ensemble, "records[{}].user_id", is_verbatim)
        record_ids += normalize_json_ids(
            [key.record_id for key in keys], ensemble.record_id_type, "records[{}].record_id", is_verbatim
        )
    requested_at = None if body.requested_at is None else body.requested_at.timestamp()
    if requested_at is not None and not 0 <= requested_at <= time.time() + MAX_REQUEST_TIME_LEAD_SECONDS:
        raise InvalidInputError(f"requested_at must not be before 1970 or in the future: {body.requested_at}")
    reference = normalize_reference(body.reference)
    return ErasureTargets(user_ids, record_ids, received_time, requested_at, is_verbatim, requested_by, reference)


def normalize_user_ids(
    values: Sequence[str | int], ensemble: EnsembleConfig, path_format: str, is_verbatim: bool
) -> list[str]:
    """`is_verbatim` also lifts `user_id_pattern`, which may be newer than a user's records."""
    pattern = None if is_verbatim else ensemble.user_id_pattern
    return normalize_json_ids(values, ensemble.user_id_type, path_format, is_verbatim, pattern)


def list_canonical_ids(values: Sequence[str | int], ensemble: EnsembleConfig, is_verbatim: bool) -> list[str | None]:
    """Return the canonical spelling of each user id in `values`, or None if an erasure of it alone is refused."""
    ids = _normalize_ids(values, ensemble.user_id_type, is_verbatim, None if is_verbatim else ensemble.user_id_pattern)
    if is_verbatim or int not in set(map(type, values)):
        return ids
    return [None if find_rounded_integers([value]) else text for value, text in zip(values, ids, strict=True)]


def _normalize_ids(
    values: Sequence[str | int], id_type: IdType, is_verbatim: bool, pattern: str | None
) -> list[str | None]:
    """Apply `normalize_id` to each of `values`. The result for a refused one is None."""
    if len(values) >= MIN_VECTORIZED_ROW_COUNT:
        with contextlib.suppress(ValueError):  # An id is no valid Unicode.
            texts: list[str | None] = list(map(str, values))
            column = pa.array(texts, pa.large_string())
            canonical_column, _ = normalize_id_column(column, id_type, is_verbatim=is_verbatim, pattern=pattern)
            return texts if canonical_column is column else list(canonical_column.to_pylist())
    ids: list[str | None] = [None] * len(values)
    for index, value in enumerate(values):
        with contextlib.suppress(InvalidInputError):
            ids[index] = normalize_id(value, id_type, is_verbatim=is_verbatim, pattern=pattern)
    return ids


def normalize_json_ids(
    values: Sequence[str | int], id_type: IdType, path_format: str, is_verbatim: bool, pattern: str | None = None
) -> list[str]:
    """Return the canonical `values`. An error names the refused one as `path_format` with its index."""
    canonical_ids = _normalize_ids(values, id_type, is_verbatim, pattern)
    for index, reason in _iterate_errors(values, canonical_ids, id_type, is_verbatim, pattern):
        raise InvalidInputError(f"{path_format.format(index)}: {reason}")
    return list(filter(None, canonical_ids))


def iterate_id_errors(
    values: Sequence[str | int], id_type: IdType, is_verbatim: bool, pattern: str | None
) -> Iterator[tuple[int, str]]:
    """Yield an index and a reason for each error of `values`, which may have different writers."""
    yield from _iterate_errors(
        values, _normalize_ids(values, id_type, is_verbatim, pattern), id_type, is_verbatim, pattern
    )
    if not is_verbatim:
        yield from ((index, ROUNDED_INTEGER_REASON) for index in find_unproven_integers(values))


def _iterate_errors(
    values: Sequence[str | int],
    canonical_ids: list[str | None],
    id_type: IdType,
    is_verbatim: bool,
    pattern: str | None,
) -> Iterator[tuple[int, str]]:
    for index in () if all(canonical_ids) else (index for index, text in enumerate(canonical_ids) if text is None):
        try:
            normalize_id(values[index], id_type, is_verbatim=is_verbatim, pattern=pattern)
        except InvalidInputError as error:
            yield index, str(error)
        else:
            raise InvariantError(f"the id at {index=} is refused in a column, and accepted alone")
    if not is_verbatim and int in set(map(type, values)):
        yield from ((index, ROUNDED_INTEGER_REASON) for index in find_rounded_integers(values) or ())
    if not is_verbatim and len(values) > 1:
        indexes = find_rounded_ids(pa.array(canonical_ids, pa.large_string()))
        yield from ((index, ROUNDED_COLUMN_REASON) for index in indexes)


def create_requests(
    group: list[ErasureTargets],
    key: bytes,
    listed_layout: EnsembleConfig,
    ensembles: Sequence[EnsembleDefinition] = (),
) -> list[ErasureRequest]:
    """Return one request for each item. Its id depends only on the set of tombstones, so a retry has the same id."""
    user_ids: list[str] = []
    record_ids: list[str | None] = []
    for targets in group:
        user_ids += targets.user_ids
        record_ids += targets.record_ids
    tombstones, shard_indexes = compute_tombstones(user_ids, record_ids, key, listed_layout)
    routes = {
        item.id: compute_shard_indexes(pa.array(user_ids, pa.large_string()), item.specification.ensemble)
        for item in ensembles
        if item.id != LISTED_ENSEMBLE_ID
    }
    id_key = derive_key(key, "erasure id", 32)
    requests, start, now = [], 0, time.monotonic()
    for targets in group:
        end = start + len(targets.user_ids)
        rows: slice | np.ndarray = slice(start, end)
        if end - start > 1:
            rows = start + _sort_distinct_rows(tombstones[rows])
        data = tombstones.view(f"V{TOMBSTONE_BYTES}").ravel()[rows].tobytes()
        erasure_id = blake3(data, key=id_key).hexdigest(ERASURE_ID_BYTES)
        requests.append(
            ErasureRequest(
                erasure_id,
                now - targets.received_time,
                data,
                shard_indexes[rows].tobytes(),
                targets.requested_at,
                {key: _encode_distinct(indexes[rows]) for key, indexes in routes.items()} if routes else None,
                targets.requested_by,
                targets.reference,
            )
        )
        start = end
    return requests


def _sort_distinct_rows(tombstones: np.ndarray) -> np.ndarray:
    """Return the indexes of the distinct rows of `tombstones` (uint8[n, 32]), in the order of their bytes."""
    # Distinct users nearly always differ in their first 47 bits. Numbers sort far faster than strings, and `np.sort`
    # is faster than `np.argsort`, so each number holds those bits and its row index.
    index_mask = np.uint64(2 ** len(tombstones).bit_length() - 1)
    prefixes = tombstones.view(">u8")[:, 0].astype(np.uint64) & ~index_mask
    keys = np.sort(prefixes | np.arange(len(prefixes), dtype=np.uint64))
    order = (keys & index_mask).astype(np.intp)
    (ties,) = ((keys[:-1] ^ keys[1:]) <= index_mask).nonzero()
    if np.array_equal(tombstones[order[ties]], tombstones[order[ties + 1]]):
        return np.delete(order, ties + 1)
    return np.unique(tombstones.view(f"S{TOMBSTONE_BYTES}"), return_index=True)[1]


def _encode_distinct(shard_indexes: np.ndarray) -> bytes:
    return (np.unique(shard_indexes) if len(shard_indexes) > 1 else shard_indexes).tobytes()
