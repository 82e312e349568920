"""Accuracy by shard count, placement and aggregation, with all voters and with some dropped.

Usage: python journal/experiments/sharding_accuracy.py shard_counts|aggregations|block_sizes
"""

import sys
from itertools import product

import numpy as np
from msgspec.structs import astuple

from expunge.cli.comparisons import measure_dropout, score_ensembles, tune_unsharded_model
from expunge.cli.local_training import train_voters
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.files.synthetic import SyntheticData
from expunge.models.ensemble import create_ensemble
from expunge.models.metrics import compute_metrics

SEEDS = range(3)
HELD_OUT_COUNT = 50_000
AGGREGATIONS = ("mean_logit", "mean_probability", "majority_vote", "confidence_weighted")


def generate_data(scale, seed):
    data = SyntheticData(scale, seed)
    return list(data.iterate_chunks()), [data.generate_held_out(HELD_OUT_COUNT)]


def measure_voting_shares(tables, held_out, ensemble, voting_shares):
    specification = TrainingSpecification(ensemble)
    report = measure_dropout(train_voters(tables, specification), held_out, specification, None, voting_shares)
    return [astuple(result) for result in report.results]


def compare_shard_counts():
    """Print recall at 3 million records. `id_block_size` is scaled with the number of users."""
    data_sets = [generate_data(0.01, seed) for seed in SEEDS]
    unsharded = [tune_unsharded_model(*data, TrainingSpecification()) for data in data_sets]
    print("unsharded", np.mean([result.metrics.recall_at_1_percent_fpr for result in unsharded]))
    rules = [("hash", "mean_logit"), ("hash", "confidence_weighted"), ("id_block", "confidence_weighted")]
    for shard_count, (placement, aggregation) in product((16, 64, 256, 1024, 4096), rules):
        ensemble = EnsembleConfig(shard_count, placement=placement, aggregation=aggregation, id_block_size=82)
        results = [measure_voting_shares(*data, ensemble, [])[0][1] for data in data_sets]
        print(shard_count, placement, aggregation, np.mean(results).round(3), flush=True)


def compare_aggregations():
    """Print the voter count, recall, and recall and false positives at the threshold fixed with all voters."""
    for scale, shard_count in [(0.001, 16), (0.01, 1024)]:
        data_sets = [generate_data(scale, seed) for seed in SEEDS]
        ensembles = [EnsembleConfig(shard_count, aggregation=aggregation) for aggregation in AGGREGATIONS]
        ensembles.append(EnsembleConfig(shard_count, placement="id_block", id_block_size=82))
        for ensemble in ensembles:
            results = np.mean([measure_voting_shares(*data, ensemble, [0.75, 0.5, 0.19]) for data in data_sets], 0)
            print(shard_count, ensemble.placement, ensemble.get_aggregation(), results.round(4).tolist(), flush=True)


def compare_block_sizes():
    """Print the share of recall at a fixed threshold that remains when the most important shard is dropped."""
    for scale, shard_count, block_size in [(0.0001, 8, 8192), (0.0001, 8, 128), (0.001, 16, 8192), (0.001, 16, 1024)]:
        specification = TrainingSpecification(
            EnsembleConfig(shard_count, placement="id_block", id_block_size=block_size)
        )
        ratios = []
        for seed in range(5):
            tables, held_out = generate_data(scale, seed)
            voters = train_voters(tables, specification)
            settled = create_ensemble(specification).replace_voters(voters)
            ensembles = [settled, *(settled.replace_voters({index: None}) for index in voters)]
            labels, scores = score_ensembles(ensembles, held_out)
            threshold = compute_metrics(labels, scores[0]).threshold_at_1_percent_fpr
            recalls = (scores[:, labels == 1] >= threshold).mean(axis=1)
            ratios.append(recalls[1:].min() / recalls[0])
        print(f"{scale=} {block_size=} {len(voters)=}", np.round(ratios, 3), flush=True)


if __name__ == "__main__":
    {"shard_counts": compare_shard_counts, "aggregations": compare_aggregations, "block_sizes": compare_block_sizes}[
        sys.argv[1]
    ]()
