"""`subword` for an ensemble with `label_names`, and its fusion."""

import math
from functools import partial
from typing import Annotated

import numpy as np
from msgspec import Meta

from expunge.config import TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import (
    Array,
    Inputs,
    State,
    Targets,
    TextsWithFeatures,
    Weights,
    count_inputs,
    get_texts,
    parse_options,
)
from expunge.models.character_table import SKELETON_TABLE
from expunge.models.fused_ensemble import Accumulators, ScoreFunction
from expunge.models.incremental import train_all_rows
from expunge.models.kernels import feature_codes, subword_labels
from expunge.models.kernels.arithmetic import MAX_LOGIT
from expunge.models.kernels.subword_labels import COUNT_UNITS, TOTAL_COUNT, WEIGHT_UNITS
from expunge.models.kernels.text import INDEX_BITS
from expunge.models.subword import compute_weight_scale
from expunge.models.subword_fusion import SERVED_WEIGHT_SCALE, merge_count_weighted_sums
from expunge.models.subword_options import SubwordOptions, check_text_input

_CACHE_LINE_BYTES = 64
_NO_FEATURES = np.zeros((0, 0), np.float32), np.zeros(0, np.bool_)


class NamedSubwordOptions(SubwordOptions, frozen=True):
    # Each label has `2^index_bits` weights. 16 halves the cost of a wave with eight labels. It is not the default
    # because it loses 3.5% of the average precision at 4 million records (journal/decisions/subword-label-lanes.md).
    # Set it for some ten thousand records, or where the cost of a wave matters more.
    index_bits: Annotated[int, Meta(ge=12, le=INDEX_BITS)] = INDEX_BITS


class NamedSubwordModel:
    """Exports what SubwordModel does, in one row for each label, with `totals` as its record counts."""

    version = "2"
    supports_label_names = True
    sparse_array_names: tuple[str, ...] = ("rows",)

    def __init__(self, specification: TrainingSpecification) -> None:
        check_text_input(specification)
        ensemble, options = specification.ensemble, parse_options(specification, NamedSubwordOptions)
        if (aggregation := ensemble.get_aggregation()) != "count_weighted":
            raise InvalidInputError(
                f'with label_names, "subword" needs aggregation "count_weighted", not {aggregation!r}'
            )
        self.label_count = len(ensemble.label_names)
        self.weight_count = 1 << options.index_bits
        self._weight_scale = compute_weight_scale(options.learning_rate, ensemble.shard_count)

    def create_state(self) -> State:
        return {
            "rows": _allocate_rows((self.weight_count, self.label_count), np.int32),
            "bias": np.zeros((self.label_count, 2)),
            "totals": np.zeros((self.label_count, TOTAL_COUNT), np.int64),
        }

    def train_slice(self, state: State, inputs: Inputs, labels: Targets) -> None:
        train_all_rows(self, state, inputs, labels)

    def train_ranges(self, state: State, inputs: Inputs, labels: Targets, ranges: Array, changed_rows: Array) -> None:
        if labels.labels.shape != (count_inputs(inputs), self.label_count):
            raise InvalidInputError(f"got labels of shape {labels.labels.shape} for {count_inputs(inputs)} inputs")
        arrays, targets = (state["rows"], state["bias"], state["totals"]), (labels.labels, labels.record_weights)
        subword_labels.train_texts(
            *arrays, *_list_input_arrays(inputs), *targets, self._weight_scale, ranges, changed_rows
        )

    def export_weights(self, state: State) -> Weights:
        codes = np.empty((self.weight_count, self.label_count), np.uint8)
        feature_codes.encode_rows(state["rows"].ravel(), codes.ravel())
        return {"codes": codes.T.copy(), "bias": state["bias"][:, 0].copy(), "totals": state["totals"].copy()}

    def compute_logits(self, weights: Weights, inputs: Inputs) -> Array:
        codes = weights["codes"].reshape(self.label_count, self.weight_count)
        return _evaluate_inputs(_interleave_weights(codes), self._weight_scale, weights["bias"], False, inputs)


def _allocate_rows(shape: tuple[int, int], dtype: type) -> Array:
    """Return zeros at the start of a cache line, so that a row of 2, 4, 8 or 16 labels lies in one line."""
    size = math.prod(shape) * np.dtype(dtype).itemsize
    memory = np.zeros(size + _CACHE_LINE_BYTES, np.uint8)
    return memory[-memory.ctypes.data % _CACHE_LINE_BYTES :][:size].view(dtype).reshape(shape)


def _interleave_weights(weights_by_label: Array) -> Array:
    weights = _allocate_rows((weights_by_label.shape[1], len(weights_by_label)), np.int16)
    subword_labels.interleave_weights(weights_by_label, weights)
    return weights


def _list_input_arrays(inputs: Inputs) -> tuple[Array, Array, Array, Array, Array]:
    if isinstance(inputs, TextsWithFeatures):
        return *inputs.texts, SKELETON_TABLE, inputs.features, inputs.has_features
    return *get_texts(inputs), SKELETON_TABLE, *_NO_FEATURES


def _evaluate_inputs(weights: Array, scale: float, bias: Array, as_probability: bool, inputs: Inputs) -> Array:
    return subword_labels.evaluate_texts(weights, scale, bias, as_probability, *_list_input_arrays(inputs))


class NamedSubwordFusion:
    """CountWeightedFusion for each label."""

    keeps_accumulators = False

    def __init__(self, specification: TrainingSpecification) -> None:
        model = NamedSubwordModel(specification)
        self._shape = model.label_count, model.weight_count
        self._shard_count = specification.ensemble.shard_count

    def create_accumulators(self) -> Accumulators:
        accumulators: Accumulators = {"totals": np.zeros(self._shape[0] * TOTAL_COUNT, np.int64)}
        return accumulators | {name: np.zeros(math.prod(self._shape), np.int32) for name in ("weights", "counts")}

    def add_terms(self, accumulators: Accumulators, weights: Weights, sign: int) -> None:
        if weights["codes"].shape != self._shape:
            raise InvalidInputError(f"weights have the shape {weights['codes'].shape}, not {self._shape}")
        accumulators["totals"] += sign * weights["totals"].ravel()
        feature_codes.add_decoded_rows(accumulators["weights"], accumulators["counts"], weights["codes"].ravel(), sign)

    def merge_accumulators(
        self, accumulators: Accumulators, voter_count: int, as_probability: bool = True
    ) -> ScoreFunction:
        """A label that no record states has the score 0, so that it flags nothing."""
        weights, bias = np.zeros(self._shape, np.int16), np.full(self._shape[0], -MAX_LOGIT)
        for index, totals in enumerate(accumulators["totals"].reshape(-1, TOTAL_COUNT).tolist()):
            if totals[COUNT_UNITS]:
                sums = [accumulators[name].reshape(self._shape)[index] for name in ("weights", "counts")]
                record_counts = [math.ceil(units / WEIGHT_UNITS) for units in totals[:2]]
                weights[index], bias[index] = merge_count_weighted_sums(
                    sums[0], sums[1], record_counts, totals[COUNT_UNITS], voter_count, self._shard_count
                )
        return partial(_evaluate_inputs, _interleave_weights(weights), SERVED_WEIGHT_SCALE, bias, as_probability)
