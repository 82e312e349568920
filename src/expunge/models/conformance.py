"""The rules of the `Model` protocol, as checks. Only those of `is_linear` and `fold_weights` have a tolerance."""

import functools
import math
import os
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import msgspec
import numpy as np

from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.errors import InvalidInputError, UnavailableError
from expunge.models.base import (
    UNKNOWN_LABEL,
    Array,
    Inputs,
    Labels,
    Model,
    MultiVoterModel,
    StackedModel,
    State,
    Targets,
    TextsWithFeatures,
    Weights,
    count_inputs,
    fold_weights,
    get_logit_shape,
    has_mean_weights,
    is_linear,
    pack_texts,
    select_inputs,
)
from expunge.models.check_results import KILLED_STATUSES
from expunge.models.fingerprints import check_constants, get_model_paths
from expunge.models.fused_ensemble import FusedEnsemble
from expunge.models.kernels.aggregation import RULES, aggregate_logits
from expunge.models.linear_fusion import LinearFusion
from expunge.models.registry import BUILT_IN_MODELS, load_model, needs_base
from expunge.models.validation import find_weights_error
from expunge.models.weight_memory import WeightStack, create_memory_file
from expunge.models.weights import compute_weights_digest, decode_weights, encode_weights

Slice = tuple[Inputs, Labels]

_SLICE_SIZES = (150, 1, 67, 300)
# The checks train 25 times, which with a pretrained base would take minutes.
_PRETRAINED_SLICE_SIZES = (9, 1, 5, 40)
_WORDS = ("free", "Money", "hello", "lunch?", "WIN", "2024", "привет", "Straße", "免费", "😀", "a.example/x", "")
_MAX_WORD_COUNT = 12
# For `thread_count` above 1. A library runs a kernel in parallel only if its arguments are large.
_MAX_PARALLEL_WORD_COUNT = 96
_PROCESS_TIMEOUT_SECONDS = 600
_MAX_START_CHECK_SECONDS = 5
_LINEARITY_TOLERANCE = 1e-5
_FOLDING_TOLERANCE = 1e-3


class CheckKilledError(UnavailableError):
    """A process of the checks was killed, so they have no result."""


class CheckResult(msgspec.Struct, frozen=True):
    name: str
    # None if the check passed.
    error: str | None


def check_model(
    specification: TrainingSpecification,
    max_seconds: float = math.inf,
    report_start: Callable[[str], object] = lambda name: None,
) -> list[CheckResult]:
    """Raise InvalidInputError if the model cannot be loaded. After `max_seconds`, checks of training are skipped."""
    get_model_paths(load_model(specification))
    results = []
    deadline = time.monotonic() + max_seconds
    for name, run_check in CHECKS.items():
        if time.monotonic() > deadline and name not in _SERVING_CHECKS:
            continue
        report_start(name)
        try:
            run_check(specification)
            results.append(CheckResult(name, None))
        except CheckKilledError:
            raise
        except InvalidInputError as error:
            results.append(CheckResult(name, str(error)))
        except Exception as error:  # A plug-in may raise anything, and the other checks are still informative.
            results.append(CheckResult(name, f"{type(error).__name__}: {error}"))
    return results


def find_plug_in_error(specification: TrainingSpecification, max_seconds: float = _MAX_START_CHECK_SECONDS) -> str:
    """Describe the first check that a plug-in fails, or return "". The default `max_seconds` suits a start."""
    if specification.model.name not in BUILT_IN_MODELS:
        for check in check_model(specification, max_seconds):
            if check.error:
                return f"model {specification.model.name} fails `expunge check-model` ({check.name}): {check.error}"
    return ""


def create_slices(specification: TrainingSpecification, seed: int = 0) -> list[Slice]:
    """Return random slices. Their inputs are views of one buffer, so offsets do not start at 0."""
    generator = np.random.default_rng(seed)
    is_pretrained = "base" in specification.model.options and needs_base(specification)
    bounds = np.cumsum((0, *(_PRETRAINED_SLICE_SIZES if is_pretrained else _SLICE_SIZES)))
    labels = generator.integers(0, 2, bounds[-1], np.int8)
    inputs: Inputs
    if specification.ensemble.feature_count:
        inputs = generator.random((len(labels), specification.ensemble.feature_count), np.float32) - np.float32(0.5)
        inputs[:, 0] += labels
        inputs.flags.writeable = False
    else:
        limit = _MAX_PARALLEL_WORD_COUNT if specification.model.thread_count > 1 else _MAX_WORD_COUNT
        inputs = pack_texts([" ".join(generator.choice(_WORDS[label:], generator.integers(limit))) for label in labels])
        if feature_count := specification.ensemble.extra_feature_count:
            has_features = generator.random(len(labels)) < 0.75
            features = (generator.random((len(labels), feature_count), np.float32) + labels[:, None]) * has_features[
                :, None
            ]
            features.flags.writeable = has_features.flags.writeable = False
            inputs = TextsWithFeatures(inputs, features, has_features)
    labels.flags.writeable = False
    targets = create_targets(specification.ensemble, labels)
    return [(select_inputs(inputs, start, end), targets[start:end]) for start, end in pairwise(bounds)]


def create_targets(ensemble: EnsembleConfig, labels: Array) -> Labels:
    """Return `labels` as `train_slice` takes them. Further names have noisy copies, a quarter of them unknown."""
    if not ensemble.label_names:
        return labels
    generator, shape = np.random.default_rng(0), (len(labels), len(ensemble.label_names))
    named_labels = (labels[:, None] ^ (generator.random(shape) < 0.2)).astype(np.int8)
    named_labels[generator.random(shape) < 0.25] = UNKNOWN_LABEL
    named_labels[:, 0] = labels
    record_weights = generator.choice(np.array([0.5, 1, 1, 2], np.float32), len(labels))
    named_labels.flags.writeable = record_weights.flags.writeable = False
    return Targets(named_labels, record_weights)


def train_slices(model: Model, slices: Sequence[Slice], state: State | None = None) -> State:
    state = model.create_state() if state is None else state
    for inputs, labels in slices:
        model.train_slice(state, inputs, labels)
    return state


def _compute_digests(model: Model, state: State) -> str:
    return (compute_weights_digest(state) + compute_weights_digest(model.export_weights(state))).hex()


def _compute_straight_digests(specification: TrainingSpecification, seed: int = 0) -> str:
    model = load_model(specification)
    return _compute_digests(model, train_slices(model, create_slices(specification, seed)))


def _require_condition(condition: object, message: str) -> None:
    if not condition:
        raise InvalidInputError(message)


def _check_state_update(specification: TrainingSpecification) -> None:
    model = load_model(specification)
    _require_condition(isinstance(model.version, str), f"version must be a string: {model.version=}")
    state = model.create_state()
    initial_digest = compute_weights_digest(model.export_weights(state))
    train_slices(model, create_slices(specification), state)
    check_constants(model)
    if hasattr(model, "check_training"):  # Not part of a job, so that an existing ensemble keeps honoring erasures.
        model.check_training()
    state_digest = compute_weights_digest(state)
    weights_digest = compute_weights_digest(model.export_weights(state))
    _require_condition(
        weights_digest != initial_digest, "train_slice did not change the weights: update `state` in place"
    )
    _require_condition(compute_weights_digest(state) == state_digest, "export_weights changed `state`")
    if error := find_weights_error(model, model.export_weights(state), specification.ensemble):
        raise InvalidInputError(error)


def _check_repeated_run(specification: TrainingSpecification) -> None:
    _require_condition(
        _compute_straight_digests(specification) == _compute_straight_digests(specification),
        "two runs on the same records differ: derive all randomness from specification.ensemble.seed and `state`",
    )


def _check_resumed_run(specification: TrainingSpecification) -> None:
    expected_digests = _compute_straight_digests(specification)
    slices = create_slices(specification)
    for slice_index in range(len(slices) + 1):
        checkpoint = encode_weights(train_slices(load_model(specification), slices[:slice_index]))
        state = {name: array.copy() for name, array in decode_weights(checkpoint).items()}
        model = load_model(specification)
        _require_condition(
            _compute_digests(model, train_slices(model, slices[slice_index:], state)) == expected_digests,
            f"a run resumed from the checkpoint before slice {slice_index} differs from a straight run: "
            "keep optimizer state, step counts and random generators in `state`",
        )


def _check_shard_isolation(specification: TrainingSpecification) -> None:
    seeds = range(4)
    expected_digests = [_compute_straight_digests(specification, seed) for seed in seeds]
    model = load_model(specification)

    def train_shard(seed: int) -> str:
        return _compute_digests(model, train_slices(model, create_slices(specification, seed)))

    _require_condition(
        list(map(train_shard, seeds)) == expected_digests,
        "a shard's weights depend on the shards that the same instance trained before: keep nothing in `self`",
    )
    with ThreadPoolExecutor(len(seeds)) as executor:
        _require_condition(
            list(executor.map(train_shard, seeds)) == expected_digests,
            "the weights differ when several threads train at once: share no buffer or random generator",
        )


def _check_separate_process(specification: TrainingSpecification) -> None:
    hash_seed = "2" if os.environ.get("PYTHONHASHSEED") == "1" else "1"
    process = subprocess.run(
        [sys.executable, "-m", "expunge.models.conformance"],
        input=msgspec.json.encode(specification).decode(),
        env=os.environ | {"PYTHONHASHSEED": hash_seed, "PYTHONPATH": os.pathsep.join(sys.path)},
        capture_output=True,
        text=True,
        timeout=_PROCESS_TIMEOUT_SECONDS,
    )
    if process.returncode in KILLED_STATUSES:
        raise CheckKilledError(f"the process of the check separate_process ended with status {process.returncode}")
    _require_condition(
        process.returncode == 0,
        f"training failed in another process, with status {process.returncode}: {process.stderr[-300:].strip()}",
    )
    _require_condition(
        _compute_straight_digests(specification) in process.stdout,
        "the weights differ in another process: do not depend on hash(), set order, the time or the process id",
    )


def _check_predictions(specification: TrainingSpecification) -> None:
    model = load_model(specification)
    slices = create_slices(specification)
    inputs = slices[-1][0]
    row_count = count_inputs(inputs)
    weights = model.export_weights(train_slices(model, slices))
    logits, shape = model.compute_logits(weights, inputs), get_logit_shape(specification.ensemble, row_count)
    _require_condition(
        logits.shape == shape and logits.dtype == np.float64 and np.isfinite(logits).all(),
        f"compute_logits must return finite float64 values of shape {shape}: {logits.shape=}, {logits.dtype=}",
    )
    served_model, served_weights = load_model(specification, "serving"), decode_weights(encode_weights(weights))
    # One instance scores with the weights of every shard and version, so a cache of the first ones must show.
    served_model.compute_logits(model.export_weights(train_slices(model, slices[:1])), inputs)
    compute_served_logits: Callable[[Inputs], Array] = functools.partial(served_model.compute_logits, served_weights)
    if hasattr(model, "fold_weights") and has_mean_weights(model, specification.ensemble):
        unfolded_logits, logits = logits, fold_weights(model, weights)(inputs)
        _require_condition(logits.shape == shape, f"the function from fold_weights returns {logits.shape}, not {shape}")
        _require_condition(
            np.allclose(logits, unfolded_logits, rtol=_FOLDING_TOLERANCE, atol=_FOLDING_TOLERANCE),
            f"fold_weights differs from compute_logits: {_describe_difference(logits, unfolded_logits)}",
        )
        compute_served_logits = fold_weights(served_model, served_weights)
        # A predictor holds several versions, and folding one must not change another.
        fold_weights(served_model, served_model.export_weights(served_model.create_state()))
    for batch_size in (row_count, 7, 1):
        batches = [select_inputs(inputs, start, start + batch_size) for start in range(0, row_count, batch_size)]
        served_logits = np.concatenate([compute_served_logits(batch) for batch in batches])
        _require_condition(
            served_logits.tobytes() == logits.tobytes(),
            f"with {batch_size=}, {_describe_difference(served_logits, logits)}: a logit must depend only on `weights`"
            " and its own input. If the cause is rounding, which differs for each batch size and memory alignment, make"
            " the sums exact with `round_to_fixed_point` (docs/guides/check-a-plug-in.md)",
        )
    check_constants(served_model)


def _check_ensemble(specification: TrainingSpecification) -> None:
    model, slices = load_model(specification), create_slices(specification)
    if not (isinstance(model, MultiVoterModel | StackedModel) or is_linear(model)):
        return
    inputs = slices[-1][0]
    voters = [model.export_weights(train_slices(model, part)) for part in (slices[:1], slices[1:])]
    expected_logits = np.stack([model.compute_logits(voter, inputs) for voter in voters])
    if isinstance(model, MultiVoterModel):
        _require_equal_logits("compute_voter_logits", model.compute_voter_logits(voters, inputs), expected_logits)
    if isinstance(model, StackedModel):
        _check_stacked_logits(model, voters, inputs, expected_logits)
    if is_linear(model):
        scores = FusedEnsemble(LinearFusion(model)).replace_voters(dict(enumerate(voters))).compute_scores(inputs)
        expected_scores = aggregate_logits(expected_logits, RULES.index("mean_logit"))
        _require_condition(
            np.allclose(scores, expected_scores, rtol=0, atol=_LINEARITY_TOLERANCE),
            f"is_linear is set, but the mean weights do not give the mean logit: "
            f"{_describe_difference(scores, expected_scores)}",
        )


def _check_stacked_logits(model: StackedModel, voters: list[Weights], inputs: Inputs, expected_logits: Array) -> None:
    stack, mapped_voters = WeightStack(voters[0], len(voters)), []
    for weights in voters:
        with create_memory_file(weights) as file:
            mapped_voters.append(stack.map_memory_file(file))
    for shape in ((count_inputs(inputs), 3), (7, 1), (1, 2)):
        voter_indexes = np.random.default_rng(0).integers(len(voters), size=shape)
        batch = select_inputs(inputs, 0, shape[0])
        logits = model.compute_stacked_logits(stack.get_arrays(len(voters)), voter_indexes, batch)
        expected = expected_logits[voter_indexes, np.arange(shape[0])[:, None]]
        _require_equal_logits("compute_stacked_logits", logits, expected)


def _require_equal_logits(method_name: str, logits: Array, expected: Array) -> None:
    _require_condition(logits.shape == expected.shape, f"{method_name}: {logits.shape=}, {expected.shape=}")
    _require_condition(
        np.array_equal(logits, expected),
        f"{method_name} differs from compute_logits: {_describe_difference(logits, expected)}",
    )


def _describe_difference(actual: Array, expected: Array) -> str:
    differences = np.abs(actual - expected)
    return f"{np.count_nonzero(differences)} of {differences.size} values differ, by up to {differences.max():.2g}"


CHECKS: dict[str, Callable[[TrainingSpecification], None]] = {
    "state_update": _check_state_update,
    "repeated_run": _check_repeated_run,
    "resumed_run": _check_resumed_run,
    "shard_isolation": _check_shard_isolation,
    "separate_process": _check_separate_process,
    "predictions": _check_predictions,
    "ensemble": _check_ensemble,
}
# These run without a time limit. The others only anticipate what an audit would find.
_SERVING_CHECKS = ("predictions", "ensemble")

if __name__ == "__main__":
    print(_compute_straight_digests(msgspec.json.decode(sys.stdin.read(), type=TrainingSpecification)))
