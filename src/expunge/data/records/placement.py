"""The shard, the slice, the order and the identity of a record.

I1: each is a function of the record's own fields and of the training specification. The hashes here are keyed by the
specification's seed and never by a secret, so that two clusters agree on the weights.
"""

import enum
import struct
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.config import EnsembleConfig
from expunge.data.kernels.columns import get_contiguous_array, get_microseconds, get_validity
from expunge.data.kernels.siphash import hash_column, hash_words
from expunge.data.records.dates import FIRST_REAL_DAY, MICROSECONDS_PER_DAY, match_dates_before, match_unset_dates
from expunge.data.records.extra_fields import (
    get_extra_features,
    get_packed_extra_features,
    get_record_weights,
    has_extra_values,
    list_extra_columns,
)
from expunge.data.records.named_labels import get_label_matrix, get_single_labels
from expunge.data.records.schema import get_input_field, get_revisions

# Undated slices take the lowest indexes, which precede every representable date.
FIRST_UNDATED_SLICE = -(2**31)
# Every number of 19 digits fits in a uint64.
_MAX_DECIMAL_DIGITS = 19


class _Domain(enum.IntEnum):
    USER_ID = 1
    ID_BLOCK = 2
    RECORD_ID = 3
    RECORD = 4
    EXTRA_FIELDS = 5


def _get_key(ensemble: EnsembleConfig, domain: _Domain) -> bytes:
    return struct.pack("<QQ", ensemble.seed, domain)


def compute_shard_indexes(user_ids: pa.Array | pa.ChunkedArray, ensemble: EnsembleConfig) -> np.ndarray:
    """Return the shard index (uint16) of each canonical user id."""
    user_ids = get_contiguous_array(user_ids)
    words: np.ndarray = hash_column(_get_key(ensemble, _Domain.USER_ID), user_ids)[:, 0]
    if ensemble.placement == "id_block":
        is_decimal = pc.and_(
            pc.ascii_is_decimal(user_ids), pc.less_equal(pc.binary_length(user_ids), _MAX_DECIMAL_DIGITS)
        )
        blocks = user_ids.filter(is_decimal).cast(pa.uint64()).to_numpy() // np.uint64(ensemble.id_block_size)
        words[np.asarray(is_decimal)] = hash_words(_get_key(ensemble, _Domain.ID_BLOCK), blocks[:, None])[:, 0]
    words %= np.uint64(ensemble.shard_count)
    return words.astype(np.uint16)


def compute_slice_indexes(table: pa.Table, ensemble: EnsembleConfig) -> np.ndarray:
    """Return the slice index (int32) of each record: its period since 1970, or an undated slice chosen by user."""
    created_at = table["created_at"]
    slice_microseconds = ensemble.slice_days * MICROSECONDS_PER_DAY
    indexes: np.ndarray = (get_microseconds(created_at) // slice_microseconds).astype(np.int32)
    if created_at.null_count:
        is_undated = ~get_validity(created_at)
        # The first word of this hash selects the shard, so the slice uses the second.
        words = hash_column(_get_key(ensemble, _Domain.USER_ID), table["user_id"].filter(is_undated))[:, 1]
        indexes[is_undated] = (words % np.uint64(ensemble.undated_slice_count)).astype(np.int32) + FIRST_UNDATED_SLICE
    return indexes


def create_expired_mask(table: pa.Table, cutoff_day: int) -> np.ndarray:
    """Return whether each record has a real date before `cutoff_day`, which counts from 1970."""
    if cutoff_day <= FIRST_REAL_DAY:
        return np.zeros(table.num_rows, np.bool_)
    mask: np.ndarray = match_dates_before(table["created_at"], cutoff_day) & ~match_unset_dates(table["created_at"])
    return mask


def compute_record_hashes(table: pa.Table, ensemble: EnsembleConfig) -> np.ndarray:
    """Return a hash (uint64[n, 2]) of all fields of each record. It is the record's identity and its sort key.

    Its first word decides the order, and covers only what `ensemble` reads. So the labels of other ensembles change no
    weight of this one.
    """
    has_record_id, has_date = get_validity(table["record_id"]), get_validity(table["created_at"])
    prefixes = np.zeros((table.num_rows, 6), np.uint64)
    prefixes[:, 0:2] = hash_column(_get_key(ensemble, _Domain.USER_ID), table["user_id"])
    if has_record_id.any():
        prefixes[:, 2:4] = hash_column(_get_key(ensemble, _Domain.RECORD_ID), table["record_id"])
        prefixes[~has_record_id, 2:4] = 0
    prefixes[:, 4] = get_microseconds(table["created_at"]).view(np.uint64)
    prefixes[:, 5] = has_date.view(np.uint8) << 1
    if "revision" in table.schema.names:
        prefixes[:, 5] |= get_revisions(table).view(np.uint64) << np.uint64(2)
    if ensemble.label_names:
        prefixes = np.column_stack([prefixes, *_list_target_words(table, ensemble)])
    else:
        prefixes[:, 5] |= get_single_labels(table) == 1
    hashes = hash_column(_get_key(ensemble, _Domain.RECORD), table[get_input_field(ensemble)], prefixes)
    if ensemble.label_names or has_extra_values(table):
        hashes[:, 1] ^= _hash_stored_labels(table, ensemble)
    return hashes


def _list_target_words(table: pa.Table, ensemble: EnsembleConfig) -> list[np.ndarray]:
    """Return uint64 columns with the extra fields, as an ensemble with `label_names` reads them."""
    labels = get_label_matrix(table, ensemble)
    words = np.zeros((len(labels), -(-labels.shape[1] // 8)), np.uint64)
    words.view(np.int8)[:, : labels.shape[1]] = labels
    columns = [words, get_record_weights(table).view(np.uint32).astype(np.uint64)]
    if ensemble.extra_feature_count:
        features, has_features = get_extra_features(table, ensemble.extra_feature_count)
        vectors = pa.FixedSizeListArray.from_arrays(features.ravel(), ensemble.extra_feature_count)
        columns.append(hash_column(_get_key(ensemble, _Domain.EXTRA_FIELDS), vectors) * has_features[:, None])
    return columns


def _hash_stored_labels(table: pa.Table, ensemble: EnsembleConfig) -> np.ndarray:
    """Return a hash (uint64) of `label` and the extra fields. It is 0 if the record's first word covers them all."""
    key, labels = _get_key(ensemble, _Domain.EXTRA_FIELDS), get_single_labels(table)
    words = np.zeros((table.num_rows, 6), np.uint64)
    words[:, 0], words[:, 1] = labels.view(np.uint8), get_record_weights(table).view(np.uint32)
    is_covered = (labels >= 0) & (not ensemble.label_names)
    for name in list_extra_columns(table):
        has_value = get_validity(table[name])
        is_covered &= ~has_value
        if name == "labels":
            words[:, 2:4] = hash_column(key, table[name]) * has_value[:, None]
        elif name == "features":
            words[:, 4:6] = hash_column(key, get_packed_extra_features(table)) * has_value[:, None]
    hashes: np.ndarray = hash_words(key, words)[:, 0] * ~is_covered
    return hashes


def order_distinct_records(record_hashes: np.ndarray, *, has_sorted_runs: bool = False) -> np.ndarray:
    """Return the row indexes that sort `record_hashes` by both words, keeping the first of equal hashes."""
    # The stable sort merges sorted runs in linear time.
    order = np.argsort(record_hashes[:, 0], kind="stable" if has_sorted_runs else None)
    first_words = record_hashes[:, 0].take(order)
    if (first_words[1:] != first_words[:-1]).all():
        return order
    # Only ties need both words, whose sort is several times slower.
    order = np.lexsort((record_hashes[:, 1], record_hashes[:, 0]))
    sorted_hashes = record_hashes[order]
    return order[np.r_[True, (sorted_hashes[1:] != sorted_hashes[:-1]).any(axis=1)]]


def group_rows(keys: np.ndarray) -> Iterator[tuple[int, np.ndarray]]:
    """Yield each distinct integer of `keys` in ascending order, with its row indexes in ascending order."""
    if len(keys) == 0:
        return
    order = np.argsort(keys, kind="stable")
    sorted_keys = keys[order]
    for rows in np.split(order, np.flatnonzero(sorted_keys[1:] != sorted_keys[:-1]) + 1):
        yield int(keys[rows[0]]), rows


def split_into_slices(slice_indexes: np.ndarray, record_hashes: np.ndarray) -> Iterator[tuple[int, np.ndarray]]:
    """Yield the index of each slice of one shard and the row indexes of its distinct records, in training order."""
    for slice_index, rows in group_rows(slice_indexes):
        yield slice_index, rows[order_distinct_records(record_hashes.take(rows, axis=0))]
