"""Estimates the cores and the memory that a model's predictors need, by scoring synthetic inputs on this machine."""

import math
import time

from msgspec.structs import replace

from expunge.cli.plan_report import ServingPlan
from expunge.cli.training_cost import MIN_MEASURED_SECONDS, create_sample, select_cpu
from expunge.config import TrainingSpecification
from expunge.models.base import Inputs, count_inputs, select_inputs
from expunge.models.ensemble import Ensemble, create_ensemble
from expunge.models.fused_ensemble import FusedEnsemble
from expunge.models.registry import load_model

# Fitted to one run of benchmarks/plug_in_serving.py for each of three models (journal/decisions/plug-in-serving.md).
REQUEST_SECONDS = 20e-6
# The model's time in a predictor, over its time in the loop below.
MODEL_TIME_RATIO = 1.3
MAX_UTILIZATION = 0.7
PROCESS_BYTES = 400 * 1024**2

BATCH_SIZE = 16
# Enough to miss the CPU's caches as a whole ensemble would.
MAX_SAMPLE_BYTES = 512 * 1024**2
MAX_SAMPLE_VOTER_COUNT = 256


def plan_serving(specification: TrainingSpecification, shard_count: int, predictions_per_second: float) -> ServingPlan:
    specification = replace(
        select_cpu(specification), ensemble=replace(specification.ensemble, shard_count=shard_count)
    )
    model, ensemble = load_model(specification), create_ensemble(specification)
    (inputs, labels), state = create_sample(specification), model.create_state()
    model.train_slice(state, inputs, labels)
    weights = model.export_weights(state)
    if isinstance(ensemble, FusedEnsemble):
        input_seconds = measure_input_seconds(ensemble.replace_voters({0: weights}), inputs)
        evaluated_count, shared_bytes = 1, 0
    else:
        voter_bytes = sum(array.nbytes for array in weights.values())
        evaluated_count = min(specification.ensemble.voters_per_prediction or shard_count, shard_count)
        sample_count = max(1, min(shard_count, MAX_SAMPLE_VOTER_COUNT, MAX_SAMPLE_BYTES // voter_bytes))
        sample = ensemble.replace_voters(dict.fromkeys(range(sample_count), weights))
        input_seconds = measure_input_seconds(sample, inputs) * max(1, evaluated_count / sample_count)
        shared_bytes = shard_count * voter_bytes
    request_seconds = REQUEST_SECONDS + MODEL_TIME_RATIO * input_seconds
    core_count = math.ceil(predictions_per_second * request_seconds / MAX_UTILIZATION)
    return ServingPlan(predictions_per_second, evaluated_count, input_seconds, core_count, shared_bytes, PROCESS_BYTES)


def measure_input_seconds(ensemble: Ensemble, inputs: Inputs) -> float:
    ensemble.compute_scores(select_inputs(inputs, 0, 1))  # The first call may compile kernels.
    deadline, start_cpu_seconds, input_count = time.monotonic() + MIN_MEASURED_SECONDS / 4, time.process_time(), 0
    while not input_count or time.monotonic() < deadline:
        start = input_count % (count_inputs(inputs) - BATCH_SIZE)
        ensemble.compute_scores(select_inputs(inputs, start, start + BATCH_SIZE))
        input_count += BATCH_SIZE
    return (time.process_time() - start_cpu_seconds) / input_count
