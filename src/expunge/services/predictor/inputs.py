"""Validates the inputs of predictions, whichever protocol delivered them. Errors never quote an input."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from expunge.api import MAX_PREDICT_INPUTS, MAX_TEXT_BYTES
from expunge.config import MAX_EXTRA_FEATURE_COUNT
from expunge.errors import InvalidInputError, UnavailableError
from expunge.models.base import Inputs, TextsWithFeatures, pack_texts

MAX_VERSION = 2**53 - 1


class TextWithFeatures(str):
    """An input with both. It is a text to an ensemble without `extra_feature_count`."""

    features: NDArray[np.float32]


def parse_version(value: object, name: str) -> int:
    """Return the version in `value`: an integer, or its decimal digits as str or bytes."""
    if isinstance(value, str | bytes) and len(value) <= 16 and value.isascii() and value.isdigit():
        value = int(value)
    if type(value) is not int or not 0 <= value <= MAX_VERSION:
        raise InvalidInputError(f"{name} must be an integer from 0 to {MAX_VERSION}")
    return value


def check_input_count(input_count: int) -> None:
    if not 1 <= input_count <= MAX_PREDICT_INPUTS:
        raise InvalidInputError(f"a request must have 1 to {MAX_PREDICT_INPUTS} inputs, not {input_count}")


def check_text_sizes(texts: Sequence[str]) -> None:
    for index, text in enumerate(texts):
        if len(text) > MAX_TEXT_BYTES // 4 and len(text.encode()) > MAX_TEXT_BYTES:
            raise InvalidInputError(f"text {index} exceeds {MAX_TEXT_BYTES} bytes")


def convert_features(values: ArrayLike, feature_count: int) -> list[NDArray[np.float32]]:
    """Return the rows of `values`, a flat or nested sequence of numbers, as finite float32 vectors."""
    with np.errstate(over="ignore"):
        matrix = np.asarray(values, dtype=np.float32).reshape(-1, feature_count)
    if not np.isfinite(matrix).all():
        row_index = np.argwhere(~np.isfinite(matrix))[0, 0]
        raise InvalidInputError(f"feature vector {row_index} has a value that is not a finite float32")
    return list(matrix)


def require_extra_feature_count(extra_count: int | None) -> int:
    """Return `extra_count`, which is 0 if no ensemble has `extra_feature_count`, and None if that is unknown."""
    if extra_count is None:
        raise UnavailableError("this predictor serves no version, so it cannot check `features` beside texts")
    if not extra_count:
        raise InvalidInputError("no ensemble has extra_feature_count, so none takes `features` beside texts")
    return extra_count


def get_max_values_per_text(extra_count: int | None) -> int:
    return 1 + (MAX_EXTRA_FEATURE_COUNT if extra_count is None else extra_count)


def add_features(texts: list[str], vectors: Sequence[ArrayLike | None], feature_count: int) -> list[str]:
    """Return `texts` with their `vectors`."""
    if len(vectors) != len(texts):
        raise InvalidInputError(f"the request has {len(texts)} texts, but {len(vectors)} feature vectors")
    rows = [np.zeros(feature_count) if vector is None else vector for vector in vectors]
    check_vector_sizes(rows, feature_count)
    inputs = list(texts)
    for index, features in enumerate(convert_features(np.array(rows), feature_count)):
        if vectors[index] is not None:
            inputs[index] = text = TextWithFeatures(texts[index])
            text.features = features
    return inputs


def check_vector_sizes(vectors: Sequence[Any], feature_count: int) -> None:
    for row_index, row in enumerate(vectors):
        if len(row) != feature_count:
            raise InvalidInputError(f"feature vector {row_index} has {len(row)} values, not {feature_count}")


def pack_inputs(inputs: list[Any]) -> Inputs:
    """Pack a non-empty list of validated texts or feature vectors for the model."""
    return pack_texts(inputs) if isinstance(inputs[0], str) else np.array(inputs, dtype=np.float32)


def pack_texts_with_features(inputs: list[str], feature_count: int) -> TextsWithFeatures:
    features, has_features = np.zeros((len(inputs), feature_count), np.float32), np.zeros(len(inputs), np.bool_)
    for index, text in enumerate(inputs):
        if isinstance(text, TextWithFeatures):
            features[index], has_features[index] = text.features, True
    return TextsWithFeatures(pack_texts(inputs), features, has_features)
