"""Measures how long a model takes to train on one record."""

import time

from expunge.config import TrainingSpecification
from expunge.data.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.conformance import Slice, create_slices
from expunge.models.registry import load_model

SAMPLE_RECORD_COUNT = 2000
MIN_MEASURED_SECONDS = 1


def create_sample(specification: TrainingSpecification) -> Slice:
    if specification.ensemble.feature_count:
        return create_slices(specification)[-1]
    table = SyntheticData().generate_held_out(SAMPLE_RECORD_COUNT).combine_chunks()
    return get_inputs(table), table["label"].to_numpy()


def measure_record_seconds(specification: TrainingSpecification) -> float:
    """Train on synthetic records for about a second, or for two calls of a slower model."""
    inputs, labels = create_sample(specification)
    model = load_model(specification)
    state = model.create_state()
    # The first call may compile kernels.
    model.train_slice(state, inputs, labels)
    start_time, record_count = time.perf_counter(), 0
    while (elapsed_seconds := time.perf_counter() - start_time) < MIN_MEASURED_SECONDS:
        model.train_slice(state, inputs, labels)
        record_count += len(labels)
    return elapsed_seconds / record_count
