"""Measures how long a model takes to train on one record, and how much its training stores."""

import math
import time
from typing import NamedTuple

from msgspec.structs import replace

from expunge.config import TrainingSpecification
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.base import select_inputs
from expunge.models.conformance import Slice, create_slices, create_targets
from expunge.models.registry import load_model, needs_base
from expunge.training.training_state import LocalTrainingState

SAMPLE_RECORD_COUNT = 2000
PRETRAINED_SAMPLE_RECORD_COUNT = 200
MAX_SAMPLE_RECORD_COUNT = 50_000
MIN_MEASURED_SECONDS = 1


class ModelBytes(NamedTuple):
    """The sizes of one shard's training state, of all its checkpoints, and of its exported weights."""

    state: int
    checkpoints: float
    weights: int


def get_sample_size(specification: TrainingSpecification) -> int:
    """A pretrained model trains on about a hundred records a second in a core."""
    is_slow = specification.model.device == "cpu" and needs_base(specification)
    return PRETRAINED_SAMPLE_RECORD_COUNT if is_slow else SAMPLE_RECORD_COUNT


def select_cpu(specification: TrainingSpecification) -> TrainingSpecification:
    """Only the speed of training depends on the device, so nothing else needs this machine to have it."""
    return replace(specification, model=replace(specification.model, device="cpu"))


def create_sample(specification: TrainingSpecification, text_count: int | None = None) -> Slice:
    if specification.ensemble.feature_count or specification.ensemble.extra_feature_count:
        return create_slices(specification)[-1]
    table = SyntheticData().generate_held_out(text_count or get_sample_size(specification)).combine_chunks()
    return get_inputs(table), create_targets(specification.ensemble, table["label"].to_numpy())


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


def measure_model_bytes(
    specification: TrainingSpecification, shard_record_count: float, slice_count: int
) -> ModelBytes:
    """Estimate the checkpoints from the delta of one synthetic slice of the mean size.

    If that slice trains for more than about a second, its other records are assumed to change uniformly random rows.
    """
    specification = select_cpu(specification)
    slice_record_count = max(1, math.ceil(shard_record_count / slice_count))
    sample_count = min(slice_record_count, MAX_SAMPLE_RECORD_COUNT)
    inputs, labels = create_sample(specification, 2 * sample_count)
    state = LocalTrainingState(specification, load_model(specification))
    state_bytes, changed_share, end = state.start_checkpoints(), 1.0, 0
    # A job may write the first slice's checkpoint whole, and only then start to compare the state.
    for _ in range(2):
        first_row, last_row, deadline = end, min(end + sample_count, len(labels)), math.inf
        while end < last_row and time.process_time() < deadline:
            start, end = end, min(end + get_sample_size(specification), last_row)
            state.train_records(select_inputs(inputs, start, end), labels[start:end])
            # The first call may compile kernels, so it is not timed.
            deadline = min(deadline, time.process_time() + MIN_MEASURED_SECONDS)
        checkpoint = state.encode_checkpoint(max_size_ratio=1, earlier_delta_bytes=0)
        if end > first_row and not checkpoint.is_full:
            sample_share = len(checkpoint.parts[0]) / state_bytes
            changed_share = 1 - (1 - sample_share) ** max(1, slice_record_count / (end - first_row))
            break
    delta_bytes = slice_count * changed_share * state_bytes
    # A full checkpoint replaces the delta before the last slice once the deltas are larger than the state.
    full_bytes = (1 - changed_share) * state_bytes if delta_bytes > state_bytes else 0
    weight_bytes = sum(memoryview(part).nbytes for part in state.export_model().parts)
    return ModelBytes(state_bytes, delta_bytes + full_bytes, weight_bytes)
