import numpy as np
import pytest
from msgspec.structs import replace

from expunge.errors import UnavailableError
from expunge.models.checksums import compute_checksum
from expunge.services.sums.stripes import StripeLayout, encode_stripe, verify_checksums


class FixedSum:
    """Plays the fusion. `bias` has fewer elements than there are stripes."""

    def __init__(self, dtype):
        limits = np.iinfo(dtype)
        weights = np.random.default_rng(1).integers(-100, 100, (4001, 3), dtype)
        self.accumulators = {"weights": weights, "bias": np.array([limits.min, limits.max, -1], dtype)}
        self.layout = StripeLayout(self)
        stripes = self.layout.split_sum(self.accumulators, stripe_count=4)
        self.stripes = [encode_stripe(stripe, should_compress=True) for stripe in stripes]

    def create_accumulators(self):
        return {name: np.zeros_like(array) for name, array in self.accumulators.items()}

    def decode_sum(self, stripes):
        accumulators, checksum = self.create_accumulators(), compute_checksum(self.accumulators)
        verify_checksums([self.layout.decode_part(stripes, 0, checksum, accumulators)], checksum)
        return accumulators


@pytest.mark.parametrize("dtype", [np.int32, np.int64])
def test_compressed_sum_is_exact_and_omits_the_sign_bytes(dtype):
    fixed = FixedSum(dtype)
    np.testing.assert_equal(fixed.decode_sum(fixed.stripes), fixed.accumulators)
    assert sum(len(stripe.values) for stripe in fixed.stripes) < 1.2 * fixed.accumulators["weights"].size


@pytest.mark.parametrize("offset", [0, 20, 1000, -1])
def test_damaged_compressed_stripe_is_refused(offset):
    fixed = FixedSum(np.int32)
    data = bytearray(fixed.stripes[1].values)
    data[offset] ^= 0x55
    fixed.stripes[1] = replace(fixed.stripes[1], values=memoryview(data))
    with pytest.raises(UnavailableError):
        fixed.decode_sum(fixed.stripes)


@pytest.mark.parametrize("indexes", [[0, 1, 2], [0, 2, 1, 3], []], ids=str)
def test_missing_or_reordered_stripes_are_refused(indexes):
    fixed = FixedSum(np.int32)
    with pytest.raises(UnavailableError):
        fixed.decode_sum([fixed.stripes[index] for index in indexes])
