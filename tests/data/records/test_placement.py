import struct
from datetime import UTC, datetime

import numpy as np
import pyarrow as pa
import pytest
from blake3 import blake3

from expunge.config import EnsembleConfig
from expunge.data.kernels.siphash import hash_column, hash_words
from expunge.data.records.placement import (
    compute_record_hashes,
    compute_shard_indexes,
    compute_slice_indexes,
    order_distinct_records,
)
from expunge.data.tombstones.index import compute_tombstones
from tests.support.in_memory_shard import create_record, create_table

ENSEMBLE = EnsembleConfig()


def test_siphash_matches_the_reference_vectors() -> None:
    # SipHash-2-4-128 with the key 00..0f, of the messages 00..(n - 1) for n = 0, 1 and 2.
    expected = [
        "a3817f04ba25a8e66df67214c7550293",
        "da87c1d86b99af44347659119b22fc45",
        "8177228da4a45dc7fca38bdef60affe4",
    ]
    messages = pa.array([bytes(range(size)).decode() for size in range(3)])
    assert [row.tobytes().hex() for row in hash_column(bytes(range(16)), messages)] == expected


def test_hashes_of_all_lengths_are_fixed_and_independent_of_the_other_rows() -> None:
    key, texts = bytes(range(16)), pa.array([("siphash" * 100)[: row * 37 % 700] for row in range(700)])
    hashes = hash_column(key, texts)
    assert blake3(hashes.tobytes()).hexdigest(8) == "34887e74091ce576"
    assert (hashes == np.vstack([hash_column(key, pa.array([text])) for text in texts])).all()


def test_prefix_words_are_hashed_like_leading_bytes() -> None:
    key, text = bytes(range(16)), "abcdefgh12345678 and a tail"
    prefixes = np.array([struct.unpack("<QQ", text[:16].encode())], np.uint64)
    assert (hash_column(key, pa.array([text[16:]]), prefixes) == hash_column(key, pa.array(["", text])[1:])).all()
    assert (hash_words(key, prefixes) == hash_column(key, pa.array([text[:16]]))).all()


def test_hash_placement_is_even_and_depends_on_the_seed() -> None:
    user_ids = pa.array(map(str, range(32_000)))
    shard_indexes = compute_shard_indexes(user_ids, ENSEMBLE)
    assert np.abs(np.bincount(shard_indexes) - 2000).max() < 200
    assert (compute_shard_indexes(user_ids, EnsembleConfig(seed=1)) != shard_indexes).mean() > 0.9


def test_id_block_placement_groups_decimal_ids_and_hashes_all_others() -> None:
    ensemble = EnsembleConfig(shard_count=1024, placement="id_block", id_block_size=100)
    blocks = compute_shard_indexes(pa.array(map(str, range(2000))), ensemble).reshape(20, 100)
    assert (blocks == blocks[:, :1]).all()
    assert len(set(blocks[:, 0])) > 15
    other_ids = pa.array(["u1", "-5", "1e3", "٣", "9" * 20])
    expected = compute_shard_indexes(other_ids, EnsembleConfig(shard_count=1024))
    assert (compute_shard_indexes(other_ids, ensemble) == expected).all()


def test_slices_are_periods_since_1970_and_undated_slices_come_first() -> None:
    dates = [
        datetime(1, 1, 1),
        datetime(1969, 12, 31),
        datetime(1970, 1, 30, 23, 59, 59, 999999),
        datetime(1970, 1, 31),
    ]
    records = [create_record("u", 0) | {"created_at": date.replace(tzinfo=UTC)} for date in dates]
    records += [create_record(f"u{index % 100}", None, seed=index) for index in range(200)]
    indexes = compute_slice_indexes(create_table(records, ENSEMBLE), ENSEMBLE)
    assert indexes[1:4].tolist() == [-1, 0, 1]
    assert indexes[4:].max() < indexes[0]
    assert len(set(indexes[4:])) == ENSEMBLE.undated_slice_count
    assert (indexes[4:104] == indexes[104:]).all()


@pytest.mark.parametrize(
    "change",
    [
        {"user_id": "ab"},
        {"record_id": "b"},
        {"text": "c "},
        {"label": 0},
        {"created_at": datetime(1970, 1, 1, tzinfo=UTC)},
        {"user_id": "ac", "text": ""},
    ],
)
def test_records_that_differ_in_any_field_have_different_hashes(change: dict) -> None:
    record = {"user_id": "a", "record_id": None, "text": "c", "label": 1, "created_at": None}
    hashes = compute_record_hashes(create_table([record, record | change], ENSEMBLE), ENSEMBLE)
    assert (hashes[0] == compute_record_hashes(create_table([record], ENSEMBLE), ENSEMBLE)[0]).all()
    assert (hashes[0] != hashes[1]).all()


def test_order_uses_both_words_and_keeps_the_first_duplicate() -> None:
    hashes = np.array([[2**63, 0], [5, 9], [5, 1], [5, 9], [0, 7]], np.uint64)
    assert order_distinct_records(hashes).tolist() == [4, 2, 1, 0]


def test_stored_hashes_never_change() -> None:
    """Existing ledgers and segments hold these values: with other ones, erasures would miss their records."""
    record = {"user_id": "user-1", "record_id": "record-1", "text": "a message of several words", "label": 1}
    table = create_table([record], ENSEMBLE)
    tombstones, shard_indexes = compute_tombstones(["user-1"], ["record-1"], bytes(range(32)), ENSEMBLE)
    assert tombstones.tobytes().hex() == "7312dc6bbb1ae1bba4f09db450d2a44348f3268f1eca38fe05de53f7b30b19b5"
    assert shard_indexes.tolist() == [4]
    assert compute_slice_indexes(table, ENSEMBLE).tolist() == [-2147483646]
    assert compute_record_hashes(table, ENSEMBLE).tobytes().hex() == "12044d26776e92dcd407369f1dad4e2e"
