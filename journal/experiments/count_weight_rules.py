"""Validation average precision of other merge rules for `subword`, at 1, 16 and 128 shards, over three seeds.

PYTHONPATH=. python journal/experiments/count_weight_rules.py DATA_DIRECTORY
"""

import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.harness.real_text import READERS, read_dataset, split_dataset
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.data.records.schema import validate_records
from expunge.models.base import Weights, pack_texts
from expunge.models.metrics import compute_metrics
from expunge.models.registry import load_model
from expunge.training.audit import train_records


def merge_voters(voters: list[Weights]) -> dict[str, np.ndarray]:
    weights, negatives, positives, record_counts = (
        sum(voter[name].astype(float) for voter in voters)
        for name in ("weights", "negative_counts", "positive_counts", "record_counts")
    )
    share = positives.sum() / (positives.sum() + negatives.sum())
    ratio = abs(np.log((positives + 16 * share) / (negatives + 16 * (1 - share)) * (1 - share) / share))
    idf = np.log1p(record_counts.sum() / (1 + negatives + positives))
    compressed = np.sign(weights) * abs(weights) ** 0.75
    return {
        "w": weights,
        "w idf": weights * idf,
        "w r": weights * ratio,
        "w (0.25 + r) idf": weights * (0.25 + ratio) * idf,
        "w (0.25 + r) idf^2": weights * (0.25 + ratio) * idf**2,
        "w^0.75 (0.25 + r) idf": compressed * (0.25 + ratio) * idf,
        "w^0.75 (0.25 + r) idf^2": compressed * (0.25 + ratio) * idf**2,
        "w^0.5 (0.25 + r) idf^2": np.sign(weights) * abs(weights) ** 0.5 * (0.25 + ratio) * idf**2,
    }


results = defaultdict(list)
for dataset in READERS:
    table = read_dataset(dataset, Path(sys.argv[1]))
    for shard_count in (1, 16, 128):
        for seed in range(3):
            training, validation, _ = split_dataset(table, seed)
            specification = TrainingSpecification(EnsembleConfig(shard_count, seed), ModelConfig("subword"))
            voters = train_records(validate_records(training, specification.ensemble), specification)
            inputs = pack_texts(validation["text"].to_pylist())
            for rule, merged in merge_voters(list(voters.values())).items():
                units = (merged * (2**30 / abs(merged).max())).astype(np.int32)
                logits = load_model(specification).evaluate_inputs(units, 1.0, 0.0, False, inputs)
                results[rule].append(compute_metrics(validation["label"].to_numpy(), logits).average_precision)
for rule, values in results.items():
    cells = [" / ".join(f"{mean:.3f}" for mean in row) for row in np.reshape(values, (-1, 3, 3)).mean(axis=2)]
    print(f"| `{rule}` | {' | '.join(cells)} |")
