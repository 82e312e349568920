"""Rules over the outputs of the network that might keep a campaign under `id_block`. None is in the product.

Usage: python journal/experiments/output_aggregation.py SCALE SHARD_COUNT ACCOUNT_COUNT BLOCK_SIZE LEARNING_RATE SEEDS
"""

import json
import sys
import tempfile
from collections import defaultdict
from itertools import chain, product

import numpy as np

from expunge.cli.record_partition import RecordPartition
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.data.records.placement import compute_shard_indexes
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.metrics import compute_metrics
from expunge.models.registry import load_model
from expunge.training.audit import train_records

# Each rule reduces logits[voter_count, row_count], sorted along the voters, to one score for each row.
RULES = {
    "mean logit": lambda logits: logits.mean(0),
    "mean probability": lambda logits: (1 / (1 + np.exp(-logits))).mean(0),
    "trimmed mean": lambda logits: logits[len(logits) // 8 : len(logits) - len(logits) // 8].mean(0),
    "weighted by |logit|": lambda logits: (logits * abs(logits)).sum(0) / abs(logits).sum(0),
    "maximum": lambda logits: logits[-1],
    "top 3": lambda logits: logits[-3:].mean(0),
    "top sixteenth": lambda logits: logits[-max(len(logits) // 16, 1) :].mean(0),
    "log-mean-exp": lambda logits: np.log(np.exp(logits).mean(0)),
    "log-mean-exp at temperature 0.5": lambda logits: np.log(np.exp(2 * logits).mean(0)) / 2,
}


def compute_shard_logits(tables, ensemble, specification, evaluation_tables):
    """Place the records by `ensemble`, which `load_model` would refuse, and train each shard by `specification`."""
    model = load_model(specification)
    logits = [[] for _ in evaluation_tables]
    with tempfile.TemporaryFile() as file:
        partition = RecordPartition(tables, file, lambda table: compute_shard_indexes(table["user_id"], ensemble))
        for shard_index in partition.list_keys():
            weights = train_records(partition.read_group(shard_index), specification)[0]
            for rows, table in zip(logits, evaluation_tables, strict=True):
                rows.append(model.compute_logits(weights, get_inputs(table)))
    return map(np.array, logits)


def compare_rules(scale, shard_count, account_count, block_size, learning_rate, seed_count):
    """Print recall, campaign recall, and the share of recall at a fixed threshold with a fifth of the voters."""
    specification = TrainingSpecification(EnsembleConfig(1), ModelConfig("network", {"learning_rate": learning_rate}))
    results = defaultdict(list)
    for seed, placement in product(range(seed_count), ("hash", "id_block")):
        data = SyntheticData(scale, seed)
        campaign, held_out = data.generate_campaign(account_count), data.generate_held_out(30_000)
        labels = held_out["label"].to_numpy()
        logits, campaign_logits = compute_shard_logits(
            chain(data.iterate_chunks(), [campaign.records]),
            EnsembleConfig(shard_count, seed, placement=placement, id_block_size=block_size),
            specification,
            [held_out, campaign.held_out.filter(campaign.held_out["label"].to_numpy() == 1)],
        )
        matrices = [np.sort(matrix, 0) for matrix in (logits, campaign_logits, logits[: round(len(logits) / 5)])]
        for name, rule in RULES.items():
            scores, campaign_scores, reduced_scores = map(rule, matrices)
            metrics = compute_metrics(labels, scores)
            recall, threshold = metrics.recall_at_1_percent_fpr, metrics.threshold_at_1_percent_fpr
            reduced_recall = np.mean(reduced_scores[labels == 1] >= threshold)
            results[placement, name].append([recall, np.mean(campaign_scores >= threshold), reduced_recall / recall])
    for key, values in results.items():
        print(*key, np.mean(values, 0).round(3))


if __name__ == "__main__":
    compare_rules(*map(json.loads, sys.argv[1:]))
