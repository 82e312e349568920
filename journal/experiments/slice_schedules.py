"""Accuracy, checkpoint bytes and replay cost of slice lengths, user-hash slices and the cumulative schedule.

Usage: python journal/experiments/slice_schedules.py SCALE SHARD_COUNT SEED_COUNT
"""

import json
import sys
from collections import defaultdict

import numpy as np
import pyarrow as pa

from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.records.placement import (
    compute_record_hashes,
    compute_shard_indexes,
    compute_slice_indexes,
    group_rows,
    order_distinct_records,
    split_into_slices,
)
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.ensemble import create_ensemble
from expunge.models.metrics import compute_metrics
from expunge.models.registry import load_model
from expunge.training.slice_training import train_table
from expunge.training.state_delta import DeltaEncoder

# The slice length in days, or None for 36 slices by user hash, and the schedule.
DESIGNS = [
    (7, "once"),
    (30, "once"),
    (90, "once"),
    (360, "once"),
    (36500, "once"),
    (None, "once"),
    (30, "cumulative"),
    (30, "cumulative at equal cost"),
    (None, "cumulative at equal cost"),
]


def list_stages(slice_rows, record_hashes, schedule):
    """Return the rows that are trained before each checkpoint. A cumulative stage covers all slices so far."""
    if schedule == "once":
        return slice_rows
    stages = []
    for end in range(1, len(slice_rows) + 1):
        rows = np.concatenate(slice_rows[:end])
        stages.append(rows[order_distinct_records(record_hashes[rows] * np.uint64(2 * end + 1))])
    if schedule == "cumulative":
        return stages
    share = sum(map(len, slice_rows)) / sum(map(len, stages))
    return [rows[: round(share * len(rows))] for rows in stages]


def measure_design(data, table, shard_count, slice_days, schedule):
    """Costs are in passes over the shard. An erasure replays every stage from the user's first slice."""
    ensemble = EnsembleConfig(shard_count, slice_days=slice_days or 30, undated_slice_count=36)
    specification = TrainingSpecification(ensemble)
    model = load_model(specification)
    undated = pa.table({"user_id": table["user_id"], "created_at": pa.nulls(len(table), pa.timestamp("us", "UTC"))})
    slice_indexes = compute_slice_indexes(table if slice_days else undated, ensemble)
    record_hashes = compute_record_hashes(table, ensemble)
    user_ids = table["user_id"].cast(pa.int64()).to_numpy()
    inputs = table.select(["text", "label"])
    voters, delta_bytes, costs = {}, 0, defaultdict(list)
    for shard_index, shard_rows in group_rows(compute_shard_indexes(table["user_id"], ensemble)):
        slices = split_into_slices(slice_indexes[shard_rows], record_hashes[shard_rows])
        slice_rows = [shard_rows[rows] for _, rows in slices]
        stages = list_stages(slice_rows, record_hashes, schedule)
        state = model.create_state()
        encoder = DeltaEncoder(state)
        for rows in stages:
            train_table(model, state, inputs.take(rows))
            delta_bytes += len(encoder.encode_delta(state))
        voters[shard_index] = model.export_weights(state)

        replay_costs = np.cumsum([len(rows) for rows in stages][::-1])[::-1] / len(shard_rows)
        row_costs = np.repeat(replay_costs, [len(rows) for rows in slice_rows])
        shard_users, first_rows = np.unique(user_ids[np.concatenate(slice_rows)], return_index=True)
        costs["training"].append(replay_costs[0])
        costs["any_user"].append(row_costs[first_rows].mean())
        costs["new_user"].append(row_costs[first_rows[shard_users > data.user_count - data.new_user_count]].mean())
    held_out = data.generate_held_out(50_000)
    scores = create_ensemble(specification).replace_voters(voters).compute_scores(get_inputs(held_out))
    return {
        "recall": compute_metrics(held_out["label"].to_numpy(), scores).recall_at_1_percent_fpr,
        "slice_count": len(np.unique(slice_indexes)),
        "delta_bytes_per_text_byte": delta_bytes / len(get_inputs(table).data),
        **{name: np.mean(values) for name, values in costs.items()},
    }


def compare_designs(scale, shard_count, seed_count):
    data_sets = [SyntheticData(scale, seed) for seed in range(seed_count)]
    tables = [pa.concat_tables(data.iterate_chunks()).combine_chunks() for data in data_sets]
    for design in DESIGNS:
        results = [measure_design(*pair, shard_count, *design) for pair in zip(data_sets, tables, strict=True)]
        print(*design, *(f"{name}={np.mean([row[name] for row in results]):.3f}" for name in results[0]), flush=True)


if __name__ == "__main__":
    compare_designs(*map(json.loads, sys.argv[1:]))
