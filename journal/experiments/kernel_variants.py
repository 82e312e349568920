"""Print the CPU time to train a medium shard and gather its deltas: as a job does, in one call, and on cached features.

Each variant also verifies its input. Run it from the repository root: python -m journal.experiments.kernel_variants
"""

import random
import statistics
import time

import numba
import numpy as np
import pyarrow as pa
from blake3 import blake3

from expunge.data.records.schema import validate_records
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.character_table import CHARACTER_TABLE
from expunge.models.incremental import create_row_bitmap
from expunge.models.kernels.linear import _train_text, train_texts
from expunge.models.kernels.network import featurize_texts
from expunge.models.registry import load_model
from expunge.training.slice_training import get_labels, split_slices, train_parts
from expunge.training.state_delta import DeltaEncoder, _write_section
from tests.support.in_memory_shard import ONE_SHARD

table = validate_records(pa.concat_tables(SyntheticData(0.1 / 128, 0).iterate_chunks()), ONE_SHARD.ensemble)
model, texts, labels = load_model(ONE_SHARD), get_inputs(table), get_labels(table)
parts = split_slices(texts, labels, range(36), np.arange(36) * len(labels) // 36, np.empty(0, np.int64))
ranges, log = np.concatenate([part.ranges for part in parts]), np.ones(37 * 2**18, np.uint64)
indexes, _, bounds = featurize_texts(*texts, CHARACTER_TABLE, 2**18 - 1)
indexes = np.concatenate([indexes[: bounds[-1]], np.zeros(128, np.uint32)])


@numba.njit
def train_run(parameters, bias, data, offsets, characters, labels, ranges, changed_rows, log):
    words, position = parameters.ravel().view(np.uint64), 0
    for index in range(len(ranges)):
        train_texts(parameters, bias, data, offsets, characters, labels, 8.0, ranges[index : index + 1], changed_rows)
        position = _write_section(words, 1, changed_rows, log, position)
        changed_rows[:] = 0


@numba.njit
def train_features(parameters, bias, indexes, bounds, labels, start, end, changed_rows):
    for row in range(start, end):
        _train_text(parameters, bias, indexes, bounds[row], bounds[row + 1], labels[row], np.float32(8), changed_rows)


def run_variant(name: str) -> bytes:
    state = model.create_state()
    changed_rows = create_row_bitmap(model, state)
    encoder = DeltaEncoder(state, model.sparse_array_names, changed_rows)
    blake3((indexes.view(np.uint8) if name == "cached features" else texts.data).data).digest()
    if name == "one call":
        train_run(*state.values(), *texts, CHARACTER_TABLE, labels, ranges, changed_rows, log)
    else:
        for part in parts:
            if name == "cached features":
                train_features(*state.values(), indexes, bounds, labels, *part.ranges[0], changed_rows)
            else:
                train_parts(model, state, [part], changed_rows)
            encoder.encode_delta(state)
    return state["bias"].tobytes()


durations = {"a call for each slice": [], "one call": [], "cached features": []}
assert len(set(map(run_variant, durations))) == 1
for variant in random.Random(0).sample(list(durations) * 25, 75):
    start_time = time.thread_time()
    run_variant(variant)
    durations[variant].append(time.thread_time() - start_time)
print({name: round(1000 * statistics.median(values), 1) for name, values in durations.items()}, "ms")
print(f"text {len(texts.data) / 1e6:.1f} MB, features {indexes.nbytes / 1e6:.1f} MB")
