import numpy as np
import pytest
from blake3 import blake3

from expunge.models.checksums import CHECKSUM_MODULUS, compute_checksum


@pytest.mark.parametrize("dtype", [np.int32, np.int64])
def test_checksum_is_the_exact_dot_product_over_the_whole_integer_range(dtype):
    limits = np.iinfo(dtype)
    values = np.random.default_rng(1).integers(limits.min, limits.max, 5000, dtype)
    values[:2] = limits.min, limits.max
    multipliers = np.frombuffer(blake3(b"weights").digest(4 * len(values)), "<u4") % 2**31 | 1
    expected = sum(value * multiplier for value, multiplier in zip(values.tolist(), multipliers.tolist(), strict=True))
    assert compute_checksum({"weights": values}) == expected % CHECKSUM_MODULUS
