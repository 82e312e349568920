"""Separates the effect of erasing new accounts from that of dropping their shards, at the slow profile with id_block.

Run it from the root of the checkout: PYTHONPATH=. python journal/experiments/new_account_recall.py
"""

import dataclasses
import tomllib

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.harness.checks import compute_threshold
from benchmarks.harness.dataset import Dataset, match_users
from benchmarks.harness.profiles import PROFILES
from benchmarks.harness.verification import compute_scores
from expunge.config import Config
from expunge.data.records.placement import compute_shard_indexes
from expunge.training.audit import train_records

profile = dataclasses.replace(PROFILES["slow"], shapes=("new",), placement="id_block")
specification = msgspec.convert(tomllib.loads(profile.format_config()), Config).get_specification()
dataset = Dataset(profile)
records, user_ids = pa.concat_tables(dataset.iterate_initial_records()), dataset.waves["new"]
shard_indexes = np.unique(compute_shard_indexes(pa.array(user_ids, pa.large_string()), specification.ensemble))
before = train_records(records, specification)
is_in_shards = np.isin(compute_shard_indexes(records["user_id"], specification.ensemble), shard_indexes)
remaining = records.filter(is_in_shards)
remaining = remaining.filter(pc.invert(match_users(remaining, user_ids)))
dropped = {index: weights for index, weights in before.items() if index not in shard_indexes}
ensembles = {"before": before, "dropped": dropped, "settled": dropped | train_records(remaining, specification)}
scores = {name: compute_scores(specification, voters, dataset.messages) for name, voters in ensembles.items()}
fixed_threshold = compute_threshold(dataset.labels, scores["before"])
print(f"{len(shard_indexes)} shards")
for name, values in scores.items():
    positives = values[dataset.labels == 1]
    recalls = [np.mean(positives > limit) for limit in (compute_threshold(dataset.labels, values), fixed_threshold)]
    print(f"{name}: recall at 1% false positives {recalls[0]:.4f}, at the fixed threshold {recalls[1]:.4f}")
