"""Forms of the confidence in `sum(confidence * weight) / (prior + sum(confidence))`, merged in floating point.

Usage: python journal/experiments/confidence_forms.py SCALE SHARD_COUNT PLACEMENT ACCOUNT_COUNT
"""

import sys
import tempfile
from itertools import chain

import numpy as np

from expunge.cli.record_partition import RecordPartition
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.data.records.placement import (
    compute_record_hashes,
    compute_shard_indexes,
    compute_slice_indexes,
    split_into_slices,
)
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.metrics import compute_metrics
from expunge.models.registry import load_model
from expunge.training.slice_training import train_table

LEARNING_RATES = (1, 1.5, 2, 4)
# The prior and the confidence of each form. `steps` is a weight divided by the learning rate.
FORMS = {
    "a^(1/2)": (0.3, lambda accumulators, steps: accumulators**0.5),
    "a": (0.1, lambda accumulators, steps: accumulators),
    "a^(1/4)": (0.1, lambda accumulators, steps: accumulators**0.25),
    "a^(1/4) + 4a^2": (0.1, lambda accumulators, steps: accumulators**0.25 + 4 * accumulators**2),
    "a^(1/4) (1 + s^2)": (0.1, lambda accumulators, steps: accumulators**0.25 * (1 + steps**2)),
    "a^(1/4) (1 + (s/1.5)^4)": (0.1, lambda accumulators, steps: accumulators**0.25 * (1 + (steps / 1.5) ** 4)),
    "a^(1/4) (1 + (s/2)^6)": (0.1, lambda accumulators, steps: accumulators**0.25 * (1 + (steps / 2) ** 6)),
    "a^(1/4) (1 + max(s, 0)^2)^3": (
        0.1,
        lambda accumulators, steps: accumulators**0.25 * (1 + steps.clip(0) ** 2) ** 3,
    ),
}


def train_state(model, table, ensemble):
    state = model.create_state()
    for _, rows in split_into_slices(compute_slice_indexes(table, ensemble), compute_record_hashes(table, ensemble)):
        train_table(model, state, table.take(rows))
    return state


def compute_merged_logits(model, states, form, table):
    prior, compute_confidences = form
    numerators, denominators = np.zeros((2, model.weight_count))
    for state in states:
        weights, accumulators = state["parameters"].T
        confidences = compute_confidences(accumulators, weights / model.learning_rate)
        numerators += confidences * weights
        denominators += confidences
    merged_weights = np.rint(2**16 * numerators / (prior + denominators)).astype(np.int32)
    bias = np.mean([state["bias"][0] for state in states])
    return model.evaluate_inputs(merged_weights, 2.0**-16, bias, False, get_inputs(table))


def compare_forms(scale, ensemble, account_count):
    """Print recall, campaign recall, and the share of recall at a fixed threshold with 19% of the voters."""
    data = SyntheticData(scale)
    held_out, campaign = data.generate_held_out(50_000), data.generate_campaign(max(account_count, 1))
    labels, campaign_labels = held_out["label"].to_numpy(), campaign.held_out["label"].to_numpy()
    tables = chain(data.iterate_chunks(), [campaign.records] if account_count else [])
    with tempfile.TemporaryFile() as file:
        partition = RecordPartition(tables, file, lambda table: compute_shard_indexes(table["user_id"], ensemble))
        for learning_rate in LEARNING_RATES:
            model = load_model(TrainingSpecification(model=ModelConfig(options={"learning_rate": learning_rate})))
            states = [train_state(model, partition.read_group(key), ensemble) for key in partition.list_keys()]
            for name, form in FORMS.items():
                metrics = compute_metrics(labels, compute_merged_logits(model, states, form, held_out))
                recall, threshold = metrics.recall_at_1_percent_fpr, metrics.threshold_at_1_percent_fpr
                campaign_logits = compute_merged_logits(model, states, form, campaign.held_out)[campaign_labels == 1]
                reduced_logits = compute_merged_logits(model, states[: round(0.19 * len(states))], form, held_out)
                reduced_recall = np.mean(reduced_logits[labels == 1] >= threshold)
                results = [recall, np.mean(campaign_logits >= threshold), reduced_recall / recall]
                print(learning_rate, name, np.round(results, 3), flush=True)


if __name__ == "__main__":
    compare_forms(float(sys.argv[1]), EnsembleConfig(int(sys.argv[2]), placement=sys.argv[3]), int(sys.argv[4]))
