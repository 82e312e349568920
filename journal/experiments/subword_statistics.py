"""Which statistic beside its weight a feature of `subword` needs: the rules of journal/decisions/subword-version-2.md.

python journal/experiments/subword_statistics.py DATA_DIRECTORY

This is a tidied form of the prototype, with float weights and version 1's features, all of the value 1. It prints the
validation average precision in 1, 16 and 128 shards, for one seed.
"""

import sys
from pathlib import Path

import numba
import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness.real_text import READERS, read_dataset, split_dataset
from expunge.models.arrow_inputs import get_inputs
from expunge.models.building_blocks import hash_words
from expunge.models.kernels.text import INDEX_BITS, INDEX_COUNT
from expunge.models.metrics import compute_metrics


def apply_total_count_rule(weights, counts, shard_count, record_count):
    idf = 4 + np.log1p(record_count / (1 + counts))
    return weights * idf * (counts + np.where(weights > 0, 32, 16) * shard_count) / (counts + 32)


def apply_adagrad_rule(weights, squares, shard_count, record_count):
    return weights * np.sqrt(abs(weights)) / (squares + 4) ** 0.25


def apply_weighted_count_rule(weights, counts, shard_count, record_count):
    return weights * (counts + 16 * shard_count) / (counts + 8)


# What a record of label 1 adds to the statistic, where -1 selects squared errors, and the rule of the fusion.
VARIANTS = {
    "AdaGrad's sum": (-1.0, apply_adagrad_rule),
    "total count": (1.0, apply_total_count_rule),
    "count of label 0": (0.0, apply_weighted_count_rule),
    "plus 1/16 of label 1": (1 / 16, apply_weighted_count_rule),
    "plus 1/32 of label 1": (1 / 32, apply_weighted_count_rule),
}


@numba.njit
def train_shard(bags, labels, rows, learning_rate, positive_share):
    weights, statistics = np.zeros(INDEX_COUNT), np.zeros(INDEX_COUNT)
    bias = bias_squares = 0.0
    for row in rows:
        bag, value = bags[row], 1 / np.sqrt(len(bags[row]) + 12)
        error = labels[row] - 1 / (1 + np.exp(-bias - value * weights[bag].sum()))
        bias_squares += error * error
        bias += error / np.sqrt(bias_squares + 0.005)
        if positive_share < 0:
            statistics[bag] += 200 * (error * value) ** 2
            squares = statistics[bag]
        else:
            statistics[bag] += positive_share if labels[row] else 1.0
            squares = 0.08 * statistics[bag]
        weights[bag] += learning_rate * error * value / np.sqrt(0.005 * (squares + 1))
    return np.stack((weights, statistics))


def list_bags(table):
    indexes, bounds = hash_words(get_inputs(table), INDEX_BITS, subwords=True)
    return numba.typed.List(map(np.unique, np.split(indexes, bounds[1:-1])))


def compare_variants(directory):
    for dataset in READERS:
        training, validation, _ = split_dataset(read_dataset(dataset, directory), 0)
        bags, validation_bags, labels = list_bags(training), list_bags(validation), training["label"].to_numpy()
        for name, (share, apply_rule) in VARIANTS.items():
            results = []
            for count in (1, 16, 128):
                shards = (np.arange(index, len(bags), count) for index in range(count))
                sums = sum(train_shard(bags, labels, rows, 0.35 if count == 1 else 0.9, share) for rows in shards)
                weights = apply_rule(*sums, count, len(bags))
                scores = [weights[bag].sum() / np.sqrt(len(bag) + 12) for bag in validation_bags]
                results.append(f"{compute_metrics(validation['label'], scores).average_precision:.3f}")
            print(dataset, name, " / ".join(results), flush=True)


if __name__ == "__main__":
    compare_variants(Path(sys.argv[1]))
