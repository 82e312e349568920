"""The values that pass between `serving_process.py` and `serving_child.py`."""

from typing import Any, NamedTuple

import numpy as np

from expunge.catalog import ModelFingerprint
from expunge.models.base import Array, Inputs, Texts, TextsWithFeatures
from expunge.models.linear_fusion import WeightLayout

# The dtype, the shape and the bytes.
EncodedArray = tuple[str, tuple[int, ...], Any]


class ModelDescription(NamedTuple):
    """What a process needs in order to sum a plug-in's voters without its code."""

    version: str
    # None unless the plug-in scores with the mean of its voters' weights.
    mean_layout: WeightLayout | None
    # The class, if the plug-in's name is an alias of a built-in model whose voters are summed.
    built_in_class_path: str | None


class ServingState(NamedTuple):
    fingerprint: ModelFingerprint
    # The duration of `compute_logits` for one short input.
    probe_seconds: float


def encode_array(array: Array) -> EncodedArray:
    return array.dtype.str, array.shape, array.tobytes()


def decode_array(encoded: EncodedArray) -> Array:
    """Only the bytes of texts stay read-only, as in `pack_texts`. Numba compiles a kernel for each such difference."""
    dtype, shape, data = encoded
    array = np.frombuffer(data, dtype).reshape(shape)
    return array if array.dtype == np.uint8 else array.copy()


def encode_inputs(inputs: Inputs) -> list[EncodedArray]:
    if isinstance(inputs, TextsWithFeatures):
        return [*encode_inputs(inputs.texts), encode_array(inputs.features), encode_array(inputs.has_features)]
    if isinstance(inputs, Texts):
        return [encode_array(inputs.data), encode_array(inputs.offsets)]
    return [encode_array(inputs)]


def decode_inputs(encoded: list[EncodedArray]) -> Inputs:
    first, *others = map(decode_array, encoded)
    if not others:
        return first
    texts = Texts(first, others[0])
    return texts if len(others) == 1 else TextsWithFeatures(texts, others[1], others[2])
