"""Compare mean weights with a shared frozen trunk under per-shard tops, and with a blend with `subword`.

Usage, from the project's root: python -m journal.experiments.transformer_shared_trunk DATA BASE DATASET TOP_LAYER_COUNT
Trains 4 of 16 shards, and scores the records of the others.
"""

import sys
from pathlib import Path

import numpy as np

from benchmarks.harness.real_text import read_dataset, split_dataset
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.data.records.schema import validate_records
from expunge.models.base import pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.metrics import compute_metrics
from expunge.models.registry import load_model
from expunge.models.transformer import cpu_training
from expunge.training.audit import train_records

data_directory, base_directory, dataset, top_layer_count = sys.argv[1:]
update_adapter = cpu_training._update_adapter


def update_top_adapter(index, *arguments, **options):
    if index >= 4 * (6 - int(top_layer_count)):
        update_adapter(index, *arguments, **options)


cpu_training._update_adapter = update_top_adapter
table = split_dataset(read_dataset(dataset, Path(data_directory)), 0).training
training, scored = table.slice(0, len(table) // 4), table.slice(len(table) // 4, 3000)
texts, labels = pack_texts(scored["text"].to_pylist()), scored["label"].to_numpy()


def train_ensemble(model, aggregation):
    specification = TrainingSpecification(EnsembleConfig(4, aggregation=aggregation), model)
    voters = train_records(validate_records(training, specification.ensemble), specification)
    scores = create_ensemble(specification).replace_voters(voters).compute_scores(texts)
    return specification, voters, np.log(scores / (1 - scores))


specification, voters, merged = train_ensemble(ModelConfig("transformer", {"base": base_directory}), "mean_weights")
subword = train_ensemble(ModelConfig("subword", version=2), "count_weighted")[2]
results = {
    "mean_weights": merged,
    "mean_logit": sum(load_model(specification).compute_logits(weights, texts) for weights in voters.values()),
    "subword": subword,
    "blend": merged / merged.std() + subword / subword.std(),
}
precisions = {name: round(compute_metrics(labels, logits).average_precision, 3) for name, logits in results.items()}
print(dataset, top_layer_count, precisions)
