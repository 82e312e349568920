from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

from expunge.config import EnsembleConfig
from expunge.data.objects.batches import decode_shard_range, encode_batch, find_shard_range
from expunge.data.records.placement import compute_shard_indexes
from expunge.data.tombstones.index import TombstoneIndex, compute_tombstones, compute_user_hashes
from expunge.errors import InvariantError
from tests.support.in_memory_shard import (
    InMemoryShard,
    compute_expected_digest,
    create_ledger_entry,
    create_record,
    create_table,
)

KEY = bytes(range(32))
ENSEMBLE = EnsembleConfig()


def create_index(*entries: dict) -> TombstoneIndex:
    index = TombstoneIndex(KEY)
    index.add_entries([create_ledger_entry(i, entry, KEY, ENSEMBLE) for i, entry in enumerate(entries, 1)])
    return index


def test_tombstones_depend_on_the_key_and_shards_do_not() -> None:
    user_ids, record_ids = ["a", "a", "b"], [None, "r", "r"]
    tombstones, shard_indexes = compute_tombstones(user_ids, record_ids, KEY, ENSEMBLE)
    other_tombstones, other_shard_indexes = compute_tombstones(user_ids, record_ids, bytes(32), ENSEMBLE)
    assert (shard_indexes == other_shard_indexes).all()
    assert (tombstones != other_tombstones).any(axis=1).all()
    assert tombstones[0].tobytes() == tombstones[1, :16].tobytes() + bytes(16)
    assert tombstones[1, 16:].tobytes() != tombstones[2, 16:].tobytes()


def test_records_match_tombstones_through_the_given_sequence_only() -> None:
    index = create_index({"first": [("a", "1")]}, {}, {"second": ["b"]})
    user_hashes = compute_user_hashes(pa.array(["a", "a", "a", "b", "c"]), KEY)
    record_ids = pa.array(["1", "2", None, None, "1"])
    actual = [index.match_records(user_hashes, record_ids, sequence).rows.tolist() for sequence in range(4)]
    assert actual == [[], [0], [0], [0, 3]]
    with pytest.raises(InvariantError, match="tombstones are missing"):
        index.match_records(user_hashes, record_ids, 4)


def test_gap_or_other_key_is_refused_and_adds_nothing() -> None:
    index = create_index({"first": ["a"]})
    valid_entry = create_ledger_entry(2, {"second": ["b"]}, KEY, ENSEMBLE)
    with pytest.raises(InvariantError, match="gap"):
        index.add_entries([valid_entry, create_ledger_entry(4, {"third": ["c"]}, KEY, ENSEMBLE)])
    with pytest.raises(InvariantError, match="another tombstone key"):
        index.add_entries([create_ledger_entry(2, {"second": ["b"]}, bytes(32), ENSEMBLE)])
    assert (index.sequence, index.find_erasure("second")) == (1, None)


def test_erasures_are_found_by_user_and_by_id() -> None:
    index = create_index({"first": [("a", "1"), ("a", "2")], "other": ["b"]}, {"second": ["a"]})
    assert index.find_erasure_ids(compute_user_hashes(pa.array(["a"]), KEY).tobytes()) == ["first", "second"]
    entry = create_ledger_entry(3, {"third": ["c", ("d", "1")], "fourth": ["e"]}, KEY, ENSEMBLE)
    index.add_entries([entry])
    assert [index.find_erasure(key) for key in ("third", "fourth", "third\0", "")] == [*entry.erasures, None, None]


def test_reader_thread_sees_exactly_its_sequence_while_the_index_grows() -> None:
    user_ids = [str(number) for number in range(20_000)]
    user_hashes = compute_user_hashes(pa.array(user_ids), KEY)
    index = create_index()
    with ThreadPoolExecutor(2) as executor:
        results = []
        for sequence in range(1, 201):
            erasures = {str(sequence): user_ids[100 * (sequence - 1) : 100 * sequence]}
            index.add_entries([create_ledger_entry(sequence, erasures, KEY, ENSEMBLE)])
            results.append(executor.submit(index.match_records, user_hashes, None, sequence))
    for sequence, result in enumerate(results, 1):
        assert np.array_equal(result.result().rows, np.arange(100 * sequence))


def test_batch_holds_each_remaining_record_in_the_range_of_its_shard() -> None:
    records = [create_record(f"u{number}", number % 3 or None, "r") for number in range(30)]
    batch = encode_batch(
        create_table(records, ENSEMBLE), {0: ENSEMBLE}, KEY, create_index({"e": ["u0", ("u1", "r")]}), 1
    )
    assert (batch.accepted_count, len(batch.suppressed_rows)) == (28, 2)
    assert records[0]["text"].encode() not in bytes(batch.data)
    user_ids = []
    for shard_index in range(ENSEMBLE.shard_count):
        part = find_shard_range(bytes(batch.data[: batch.index_size]), shard_index)
        assert (part is not None) == (shard_index in np.frombuffer(batch.routes[0], "<u2"))
        if part is not None:
            column = decode_shard_range(batch.data[part.offset : part.offset + part.size], ENSEMBLE)["user_id"]
            assert set(compute_shard_indexes(column, ENSEMBLE)) == {shard_index}
            user_ids += column.to_pylist()
    assert sorted(user_ids) == sorted(record["user_id"] for record in records[2:])


@pytest.mark.parametrize("record_count", [0, 1])
def test_batch_without_remaining_records_names_no_shard(record_count: int) -> None:
    table = create_table([create_record("a", 0)] * record_count, ENSEMBLE)
    batch = encode_batch(table, {0: ENSEMBLE}, KEY, create_index({"e": ["a"]}), 1)
    assert (batch.accepted_count, len(batch.suppressed_rows), batch.routes) == (0, record_count, {0: b""})


@pytest.mark.parametrize("target", ["a", ("a", "r")])
def test_job_applies_a_tombstone_whose_entry_lists_the_shard_of_another_layout(target) -> None:
    records, shard = [create_record("a", 1, "r"), create_record("b", 1, "r")], InMemoryShard()
    shard.ingest(records)
    shard.train()
    entry = create_ledger_entry(1, {"erasure": [target]}, shard.key, EnsembleConfig(shard_count=4096))
    assert entry.erasures[0].shard_indexes != bytes(2)
    shard.tombstones.add_entries([entry])
    assert shard.train().model.weights_digest == compute_expected_digest(records[1:])


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_job_still_applies_an_older_run_to_late_batches_and_unrewritten_segments(is_rewritten: bool) -> None:
    records, shard = [create_record(user_id, 1) for user_id in "abcd"], InMemoryShard()
    shard.ingest(records[1:])
    # An entry this large stays a run of its own.
    shard.erase(first=["a", "b", *map(str, range(2000))])
    shard.train()
    if is_rewritten:
        shard.rewrite()
        shard.ingest(records[:1], filtered_sequence=0)
    shard.erase(second=["c"])
    assert shard.train().model.weights_digest == compute_expected_digest(records[3:])
