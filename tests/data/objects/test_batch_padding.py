"""P8: Arrow pads a range with up to 63 bytes of the following rows, which must be rows that the batch is purged for."""

import re

import numpy as np

from expunge.config import EnsembleConfig
from expunge.data.objects.batches import encode_batch
from expunge.data.tombstones.index import compute_user_hashes
from tests.support.disks import create_canary
from tests.support.in_memory_shard import InMemoryShard, create_table


def test_batch_holds_only_the_texts_of_the_users_whose_erasure_waits_for_it():
    shard, ensemble = InMemoryShard(), EnsembleConfig(shard_count=16)
    user_ids = [f"u{index}" for index in range(64)]
    shard.erase(earlier=user_ids[::2])
    table = create_table(list(map(create_canary, user_ids)), ensemble)
    batch = encode_batch(table, {0: ensemble}, shard.key, shard.tombstones, erasure_sequence=1)
    stored_ids = re.findall(rb"canary-of-(u\d+)-", bytes(batch.data))
    assert {user_id.decode() for user_id in stored_ids} == set(user_ids[1::2])
    # The leader keeps the batch and its partial copies from a purge only for these prefixes.
    expected_prefixes = compute_user_hashes(table["user_id"], shard.key)[1::2, 0].astype("<u4")
    assert set(np.frombuffer(batch.user_prefixes, "<u4")) == set(expected_prefixes)
