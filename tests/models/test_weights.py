import numpy as np
import pytest
import safetensors.numpy

from expunge.errors import InvalidInputError
from expunge.models.weights import (
    compute_weights_digest,
    decode_weights,
    encode_sparse_weights,
    encode_weights,
    read_environment,
)

WEIGHTS = {
    "flags": np.array([True, False, True]),
    "matrix": np.arange(6, dtype=np.float32).reshape(2, 3),
    "scalar": np.array(7),
    "empty": np.zeros((0, 2), np.int16),
}


@pytest.mark.parametrize("decode", [decode_weights, safetensors.numpy.load])
def test_encoding_is_safetensors(decode):
    np.testing.assert_equal(decode(encode_weights(WEIGHTS, "environment")), WEIGHTS)


def test_decoded_arrays_are_aligned_views():
    data = encode_weights(WEIGHTS, "numpy 2")
    weights = decode_weights(memoryview(data))
    assert all(array.flags.aligned for array in weights.values())
    assert np.shares_memory(weights["matrix"], np.frombuffer(data, np.uint8))
    assert read_environment(data) == "numpy 2"


def test_digest_covers_only_names_types_shapes_and_values():
    matrix = WEIGHTS["matrix"]
    digest = compute_weights_digest(WEIGHTS)
    assert compute_weights_digest(decode_weights(encode_weights(WEIGHTS, "environment"))) == digest
    assert compute_weights_digest(dict(reversed(WEIGHTS.items())) | {"matrix": np.asfortranarray(matrix)}) == digest
    for other_matrix in (matrix + 1, matrix.reshape(3, 2), matrix.view(np.int32)):
        assert compute_weights_digest(WEIGHTS | {"matrix": other_matrix}) != digest


def test_other_format_version_is_refused():
    with pytest.raises(InvalidInputError, match="format_version='3'"):
        decode_weights(safetensors.numpy.save(WEIGHTS, {"format_version": "3"}))


def test_object_array_is_refused():
    with pytest.raises(InvalidInputError, match="unsupported dtype"):
        encode_weights({"objects": np.array([None])})


@pytest.mark.parametrize("dtype", [np.int16, np.uint16, np.int32])
@pytest.mark.parametrize(("nonzero_count", "is_smaller"), [(0, True), (100, True), (3000, False)])
def test_sparse_encoding_keeps_the_weights(dtype, nonzero_count: int, is_smaller: bool) -> None:
    array = np.zeros((2048, 2), dtype)
    array.put(np.random.default_rng(0).choice(array.size, nonzero_count, replace=False), np.arange(1, 9))
    weights = {"weights": array, "bias": np.array([-0.0])}
    data = encode_sparse_weights(weights)
    assert compute_weights_digest(decode_weights(data)) == compute_weights_digest(weights)
    assert (len(data) < len(encode_weights(weights)) / 2) == is_smaller
