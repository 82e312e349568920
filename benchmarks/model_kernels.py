"""Speed on one core, and accuracy, of the built-in models on synthetic records. No cluster is involved.

python -m benchmarks.model_kernels [--scale 0.001] [--shard-count 16] [--seed 0]
"""

import json
import timeit
from collections.abc import Callable

import cyclopts
import numpy as np
import pyarrow as pa

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.base import select_inputs
from expunge.models.ensemble import create_ensemble
from expunge.models.metrics import compute_metrics
from expunge.models.registry import load_model
from expunge.models.weights import encode_weights
from expunge.training.audit import train_records

CASES = (
    ("subword", 2, "count_weighted"),
    ("subword", 1, "count_weighted"),
    ("logistic", 1, "mean_logit"),
    ("logistic", 1, "confidence_weighted"),
    ("network", 1, "mean_logit"),
)
HELD_OUT_COUNT = 64_000
BATCH_COUNT = 1000


def measure_seconds(function: Callable[[], object]) -> float:
    return min(timeit.repeat(function, number=1, repeat=5))


def measure_model(specification: TrainingSpecification, table: pa.Table, held_out: pa.Table) -> dict[str, float]:
    model = load_model(specification)
    inputs, labels = get_inputs(table), table["label"].to_numpy()
    training_seconds = measure_seconds(lambda: model.train_slice(model.create_state(), inputs, labels))
    voters = train_records(table, specification)
    shard_index, weights = next(iter(voters.items()))
    ensemble = create_ensemble(specification).replace_voters(voters)
    held_out_inputs = get_inputs(held_out)

    def measure_batch_seconds(size: int) -> float:
        batches = [select_inputs(held_out_inputs, index * size, (index + 1) * size) for index in range(BATCH_COUNT)]
        return measure_seconds(lambda: list(map(ensemble.compute_scores, batches))) / BATCH_COUNT

    metrics = compute_metrics(held_out["label"].to_numpy(), ensemble.compute_scores(held_out_inputs))
    return {
        "trained_records_per_second": round(len(table) / training_seconds),
        "batch_1_microseconds": round(1e6 * measure_batch_seconds(1), 1),
        "batch_64_microseconds": round(1e6 * measure_batch_seconds(64), 1),
        "swap_microseconds": round(1e6 * measure_seconds(lambda: ensemble.replace_voters({shard_index: weights}))),
        "weights_bytes": len(encode_weights(weights)),
        "auc": round(metrics.auc, 3),
        "recall_at_1_percent_fpr": round(metrics.recall_at_1_percent_fpr, 3),
    }


def run_benchmark(*, scale: float = 0.001, shard_count: int = 16, seed: int = 0) -> None:
    """Print one line of JSON for each model. Times are the best of five runs."""
    data = SyntheticData(scale, seed)
    table = pa.concat_tables(data.iterate_chunks())
    table = table.take(np.random.default_rng(seed).permutation(len(table)))
    held_out = data.generate_held_out(HELD_OUT_COUNT)
    for name, version, aggregation in CASES:
        ensemble = EnsembleConfig(shard_count=shard_count, aggregation=aggregation)
        result = measure_model(TrainingSpecification(ensemble, ModelConfig(name, version=version)), table, held_out)
        print(json.dumps({"model": name, "version": version, "aggregation": aggregation, **result}))


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
