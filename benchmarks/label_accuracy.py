"""Each label of one `subword` ensemble against an ensemble of its own, on the three classes of Davidson's tweets.

python -m benchmarks.label_accuracy DIRECTORY [--shard-count 16] [--unknown-share 0.3]

DIRECTORY has `labeled_data.csv` (docs/reference/accuracy.md). No cluster is involved.
"""

import json
from pathlib import Path

import cyclopts
import numpy as np
import pyarrow as pa
import pyarrow.csv

from benchmarks.harness.real_text import split_dataset
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.data.records.schema import validate_records
from expunge.models.arrow_inputs import get_inputs
from expunge.models.ensemble import create_ensemble
from expunge.models.metrics import compute_metrics
from expunge.training.audit import train_records

# By the value of the column `class`.
NAMES = ("hate", "offensive", "neither")
INDEX_BITS = (18, 17, 16, 15)


def compute_scores(records: pa.Table, held_out: pa.Table, ensemble: EnsembleConfig, **options: int) -> np.ndarray:
    specification = TrainingSpecification(ensemble, ModelConfig("subword", options, version=2))
    voters = train_records(validate_records(records, ensemble), specification)
    return create_ensemble(specification).replace_voters(voters).compute_scores(get_inputs(held_out))


def measure_seed(table: pa.Table, shard_count: int, unknown_share: float, seed: int) -> dict[str, list[float]]:
    """Return the average precision of each name, by the kind of ensemble."""
    training, _, held_out = split_dataset(table, seed)
    labels = training["class"].to_numpy()[:, None] == np.arange(len(NAMES))
    is_known = np.random.default_rng(seed).random(labels.shape) >= unknown_share
    settings = {"shard_count": shard_count, "seed": seed, "aggregation": "count_weighted"}
    single_tables = (
        training.append_column("label", [column]).filter(mask)
        for column, mask in zip(labels.T, is_known.T, strict=True)
    )
    scores = {"own ensemble": [compute_scores(item, held_out, EnsembleConfig(**settings)) for item in single_tables]}
    columns = [pa.array(column, mask=~mask) for column, mask in zip(labels.T, is_known.T, strict=True)]
    records = training.append_column("labels", pa.StructArray.from_arrays(columns, NAMES))
    for bits in INDEX_BITS:
        ensemble = EnsembleConfig(**settings, label_names=NAMES)
        scores[f"index_bits {bits}"] = list(compute_scores(records, held_out, ensemble, index_bits=bits).T)
    classes = held_out["class"].to_numpy()
    return {
        kind: [compute_metrics(classes == index, row).average_precision for index, row in enumerate(rows)]
        for kind, rows in scores.items()
    }


def run_benchmark(directory: Path, /, *, shard_count: int = 16, unknown_share: float = 0, seed_count: int = 5) -> None:
    """Print the mean and the standard deviation of each average precision over the seeds."""
    options = pyarrow.csv.ParseOptions(newlines_in_values=True)
    tweets = pyarrow.csv.read_csv(directory / "labeled_data.csv", parse_options=options)
    table = pa.table({"user_id": np.arange(len(tweets)), "text": tweets["tweet"], "class": tweets["class"]})
    runs = [measure_seed(table, shard_count, unknown_share, seed) for seed in range(seed_count)]
    for kind in runs[0]:
        values = np.array([run[kind] for run in runs])
        results = {
            name: f"{column.mean():.3f} ± {column.std():.3f}" for name, column in zip(NAMES, values.T, strict=True)
        }
        print(json.dumps({"ensemble": kind} | results, ensure_ascii=False))


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
