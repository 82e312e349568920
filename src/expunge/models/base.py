"""The interface that every model implements, and the types of its inputs."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise
from typing import Any, NamedTuple, Protocol, TypeVar, runtime_checkable

import msgspec
import numpy as np
from numpy.typing import NDArray

from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.errors import InvalidInputError

Array = NDArray[Any]
State = dict[str, Array]
Weights = dict[str, Array]
Options = TypeVar("Options")

MAX_FEATURE_VALUE = np.float32(1e6)
MAX_LINEAR_WEIGHT = 2.0**20
UNKNOWN_LABEL = -1


class Texts(NamedTuple):
    """Packed UTF-8. Text `i` is `data[offsets[i]:offsets[i + 1]]`, and `offsets[0]` need not be 0."""

    data: NDArray[np.uint8]
    offsets: NDArray[np.int64]


class TextsWithFeatures(NamedTuple):
    """The inputs of an ensemble with `extra_feature_count`."""

    texts: Texts
    # Of shape (row_count, extra_feature_count). A row is zero where `has_features` is False.
    features: NDArray[np.float32]
    has_features: NDArray[np.bool_]


@dataclass(frozen=True, slots=True)
class Targets:
    """What the records of an ensemble with `label_names` teach. Its length and its indexes are those of the rows."""

    # Of shape (row_count, len(label_names)), with 0, 1 or UNKNOWN_LABEL. Each row of `train_slice` has a known label.
    labels: NDArray[np.int8]
    # Each record's positive `weight`, or 1.
    record_weights: NDArray[np.float32]

    def __len__(self) -> int:
        return len(self.labels)

    def __getitem__(self, rows: slice | Array) -> "Targets":
        return Targets(self.labels[rows], self.record_weights[rows])


# A matrix has the shape (row_count, feature_count).
Inputs = Texts | TextsWithFeatures | NDArray[np.float32]
Labels = Targets | NDArray[np.int8]


@runtime_checkable
class Model(Protocol):
    """A binary classifier, constructed as `ModelClass(specification)`.

    An instance holds no training state, and several threads may call it at once. Every result depends only on the
    specification and the arguments. `expunge check-model` tests these rules.

    A class that sets `supports_label_names = True` is one classifier for each of `specification.ensemble.label_names`,
    if that is not empty. It then gets Targets as `labels`, and TextsWithFeatures as `inputs` if `extra_feature_count`
    is above 0. All its logits have a further, last axis, in the order of `label_names`.
    """

    # Change this whenever the same records would give other weights.
    version: str

    def create_state(self) -> State:
        """Return all training state before the first record, including that of the optimizer."""

    def train_slice(self, state: State, inputs: Inputs, labels: Any) -> None:
        """Train on the records of one slice in the given order, and update the arrays of `state` in place.

        `labels` is int8[row_count], or Targets.
        """

    def export_weights(self, state: State) -> Weights:
        """Return the arrays that predictions need, without changing `state`."""

    def compute_logits(self, weights: Weights, inputs: Inputs) -> NDArray[np.float64]:
        """Return the log-odds of label 1 for each input. The arrays of `weights` may be read-only."""


@runtime_checkable
class MultiVoterModel(Protocol):
    """An optional method of a model that can share work, such as featurizing, between the voters."""

    def compute_voter_logits(self, voters: Sequence[Weights], inputs: Inputs) -> NDArray[np.float64]:
        """Return a matrix whose row `i` equals `compute_logits(voters[i], inputs)`."""


@runtime_checkable
class StackedModel(Protocol):
    """An optional method of a model whose weights have fixed shapes, which evaluates many voters in one call."""

    def compute_stacked_logits(
        self, stack: Weights, voter_indexes: NDArray[np.int64], inputs: Inputs
    ) -> NDArray[np.float64]:
        """Return a matrix whose element `[i, j]` is the logit that voter `voter_indexes[i, j]` gives input `i`.

        `stack[name][voter]` is one voter's contiguous, read-only array. The first axis has gaps and unused entries, so
        index it before any operation that would copy it.
        """


def is_linear(model: Model) -> bool:
    """Return whether `model` declares that its logit is linear in its exported weights, so that they can be summed."""
    return bool(getattr(model, "is_linear", False))


def has_mean_weights(model: Model, ensemble: EnsembleConfig) -> bool:
    """Return whether a prediction is one call of `model` with the mean of the voters' weights."""
    aggregation = ensemble.get_aggregation()
    return aggregation == "mean_weights" or (is_linear(model) and aggregation == "mean_logit")


def fold_weights(model: Model, weights: Weights) -> Callable[[Inputs], Array]:
    """Return the function that computes the logits of the mean `weights`, for all predictions of one version.

    A model may supply it with a method `fold_weights(weights)`, which can do work once that each call would repeat. Its
    logits may differ from those of `compute_logits` by rounding.
    """
    fold: Callable[[Weights], Callable[[Inputs], Array]] | None = getattr(model, "fold_weights", None)
    return fold(weights) if fold else lambda inputs: model.compute_logits(weights, inputs)


def get_logit_shape(ensemble: EnsembleConfig, row_count: int) -> tuple[int, ...]:
    """Return the shape of the logits, and of the scores, of `row_count` inputs."""
    return (row_count, len(ensemble.label_names)) if ensemble.label_names else (row_count,)


def pack_texts(texts: Sequence[str]) -> Texts:
    joined_text = "".join(texts)
    sizes = map(len, texts if joined_text.isascii() else [text.encode("utf-8", "replace") for text in texts])
    offsets = np.fromiter(accumulate(sizes, initial=0), np.int64, len(texts) + 1)
    return Texts(np.frombuffer(joined_text.encode("utf-8", "replace"), np.uint8), offsets)


def unpack_texts(texts: Texts) -> list[str]:
    view = texts.data.data
    return [str(view[start:end], "utf-8", "replace") for start, end in pairwise(texts.offsets.tolist())]


def count_inputs(inputs: Inputs) -> int:
    if isinstance(inputs, TextsWithFeatures):
        return len(inputs.features)
    return len(inputs.offsets) - 1 if isinstance(inputs, Texts) else len(inputs)


def select_inputs(inputs: Inputs, start: int, end: int) -> Inputs:
    """Return a view of the rows from `start` up to `end`."""
    if isinstance(inputs, TextsWithFeatures):
        texts = _select_texts(inputs.texts, start, end)
        return TextsWithFeatures(texts, inputs.features[start:end], inputs.has_features[start:end])
    return _select_texts(inputs, start, end) if isinstance(inputs, Texts) else inputs[start:end]


def _select_texts(texts: Texts, start: int, end: int) -> Texts:
    return Texts(texts.data, texts.offsets[start : end + 1])


def take_inputs(inputs: Inputs, rows: Array) -> Inputs:
    """Return a copy of the rows at the indexes `rows`, of which there is at least one."""
    if isinstance(inputs, TextsWithFeatures):
        return TextsWithFeatures(_take_texts(inputs.texts, rows), inputs.features[rows], inputs.has_features[rows])
    return _take_texts(inputs, rows) if isinstance(inputs, Texts) else np.take(inputs, rows, axis=0)


def _take_texts(texts: Texts, rows: Array) -> Texts:
    parts = [texts.data[texts.offsets[row] : texts.offsets[row + 1]] for row in rows.tolist()]
    return Texts(np.concatenate(parts), np.fromiter(accumulate(map(len, parts), initial=0), np.int64))


def pack_records(inputs: Inputs, labels: Labels) -> dict[str, Array]:
    """Return the arrays of `inputs` and `labels` by name. All but `data` and `offsets` have one row for each record."""
    arrays: dict[str, Array]
    if isinstance(inputs, TextsWithFeatures):
        arrays = inputs.texts._asdict() | {"features": inputs.features, "has_features": inputs.has_features}
    else:
        arrays = inputs._asdict() if isinstance(inputs, Texts) else {"features": inputs}
    if isinstance(labels, Targets):
        return arrays | {"labels": labels.labels, "record_weights": labels.record_weights}
    return arrays | {"labels": labels}


def unpack_records(arrays: dict[str, Array]) -> tuple[Inputs, Labels]:
    """Return the arguments of `pack_records`."""
    labels = Targets(arrays["labels"], arrays["record_weights"]) if "record_weights" in arrays else arrays["labels"]
    if "data" not in arrays:
        return arrays["features"], labels
    texts = Texts(arrays["data"], arrays["offsets"])
    if "features" not in arrays:
        return texts, labels
    return TextsWithFeatures(texts, arrays["features"], arrays["has_features"]), labels


def clamp_features(vectors: Array) -> Array:
    """Return a contiguous copy within MAX_FEATURE_VALUE, so that one outlier cannot overflow a float32 state."""
    return np.asarray(np.maximum(np.minimum(vectors, MAX_FEATURE_VALUE, order="C"), -MAX_FEATURE_VALUE), np.float32)


def parse_options(specification: TrainingSpecification, options_type: type[Options]) -> Options:
    """Convert `[model.options]` to `options_type`, or raise InvalidInputError that names the option."""
    try:
        return msgspec.convert(specification.model.options, options_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"model.options of {specification.model.name!r}: {error}") from error


def get_texts(inputs: Inputs) -> Texts:
    """Return the texts of `inputs`, or raise InvalidInputError."""
    if isinstance(inputs, np.ndarray):
        raise InvalidInputError("the model takes texts")
    return inputs.texts if isinstance(inputs, TextsWithFeatures) else inputs


def check_inputs(inputs: Inputs, feature_count: int, labels: Array | None = None) -> None:
    """Raise InvalidInputError for shapes that would make a kernel read out of bounds."""
    actual_shape = inputs.shape[1:] if isinstance(inputs, np.ndarray) else () if isinstance(inputs, Texts) else None
    if actual_shape != ((feature_count,) if feature_count else ()):
        expected = f"vectors of {feature_count} features" if feature_count else "texts"
        raise InvalidInputError(f"the model takes {expected}")
    if labels is not None and len(labels) != count_inputs(inputs):
        raise InvalidInputError(f"got {len(labels)} labels for {count_inputs(inputs)} inputs")
