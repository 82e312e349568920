"""What receipts and results state about overlapping erasures, and about shards that are not yet retrained."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from expunge.catalog import create_default_catalog
from expunge.config import Config
from expunge.data.tombstones.sealing import ResultCipher
from expunge.formats import TOMBSTONE_BYTES, ErasureDetails, ErasureStatus, LedgerErasure, ShardResult
from expunge.privacy.receipt_page import render_text
from expunge.privacy.receipts import ErasureOutcome
from expunge.services.gateway.user_matches import hash_users, select_results
from tests.privacy.test_receipt_files import create_receipt
from tests.support.in_memory_shard import InMemoryShard, create_record

KEY = bytes(range(32))


@pytest.mark.parametrize("seed", range(20))
def test_record_counts_only_for_the_first_erasure_also_within_one_ledger_entry(seed):
    generator, shard = np.random.default_rng(seed), InMemoryShard()
    record_keys = [(user_id, record_id) for user_id in "abcd" for record_id in "123"]
    shard.ingest([create_record(user_id, 1, record_id) for user_id, record_id in record_keys])
    candidates, remaining_keys, expected_counts = [*"abcd", *record_keys], set(record_keys), {}
    for sequence in range(3):
        entry = {f"e{sequence}{index}": [candidates[i] for i in generator.choice(16, 3, False)] for index in range(3)}
        shard.erase(**entry)
        for erasure_id, targets in entry.items():
            matches = [{key for key in remaining_keys if target in (key, key[0])} for target in targets]
            expected_counts[erasure_id] = len(set().union(*matches)), sorted(map(len, matches))
            remaining_keys.difference_update(*matches)
    assert expected_counts == {
        result.erasure_id: (result.matched_records, sorted(np.frombuffer(result.match_counts, "<u4")))
        for result in shard.train().results
    }


def test_user_of_an_earlier_erasure_in_the_same_ledger_entry_is_already_erased():
    shard = InMemoryShard()
    shard.ingest([create_record("a", 1)])
    shard.erase(first=["a"], second=["a"])
    users = hash_users(
        ["a"],
        SimpleNamespace(tombstone_key=shard.key),
        create_default_catalog(Config().get_specification()).ensembles[0],
    )
    findings = {}
    for result in shard.train().results:
        details = ErasureDetails(ErasureStatus(result.erasure_id, 1, 1, 0, 5, 1, 2), [result])
        matches = select_results(users, shard.tombstones.find_erasure(result.erasure_id), details, shard.tombstones)
        findings[result.erasure_id] = matches.matched_records, matches.is_already_erased
    assert findings == {"first": ([1], [False]), "second": ([0], [True])}


def render_user_receipt(result, retrained_at=None):
    status = ErasureStatus("erasure", 1, 1, 0, 5, 1, retrained_at, ensembles=((0, "default"), (1, "second")))
    erasure = LedgerErasure("erasure", 0, bytes(TOMBSTONE_BYTES), bytes(2))
    part = ErasureOutcome(erasure, ErasureDetails(status, [result]), KEY).describe_user(bytes(16))
    return render_text(replace(create_receipt().receipt, erasures=[part]))


def create_result(shard_index, weights_digest):
    return ShardResult("erasure", shard_index, 5, (5).to_bytes(4, "little"), 0, weights_digest)


def test_shard_is_not_called_empty_because_another_ensemble_has_retrained():
    second = replace(create_default_catalog(Config().get_specification()).ensembles[0], id=1)
    result = ResultCipher(KEY).seal_result(create_result(second.shard_indexes[0], b"\xab" * 32), bytes(8))
    text = render_user_receipt(result)
    assert f"{'ab' * 32} (ensemble second)" in text
    assert "not yet known (ensemble default)" in text


def test_result_without_a_digest_means_an_empty_shard_only_after_the_retrain():
    """A restore counts the records that it removes, and the shard's next job adds the digest."""
    assert "not yet known (ensemble default)" in render_user_receipt(create_result(0, b""))
    assert "no record remains (ensemble default)" in render_user_receipt(create_result(0, b""), retrained_at=2)
