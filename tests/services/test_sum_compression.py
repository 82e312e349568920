import numpy as np
import pytest
from msgspec.structs import replace

from expunge.errors import UnavailableError
from expunge.formats import ObjectReference, Voter
from expunge.models.checksums import compute_checksum
from expunge.services.sums.voter_sums import VoterSum, decode_sum, encode_sum


def create_sum(dtype):
    limits = np.iinfo(dtype)
    weights = np.random.default_rng(1).integers(-100, 100, (1001, 3), dtype)
    accumulators = {"weights": weights, "bias": np.array([limits.min, limits.max, -1], dtype)}
    checksum = compute_checksum(accumulators)
    return VoterSum(frozenset([Voter(ObjectReference("shard-0/1-model", 0, b""), checksum)]), accumulators, checksum)


@pytest.mark.parametrize("dtype", [np.int32, np.int64])
def test_compressed_sum_is_exact_and_omits_the_sign_bytes(dtype):
    expected = create_sum(dtype)
    encoded = encode_sum(expected, should_compress=True)
    np.testing.assert_equal(decode_sum(encoded, expected.voters).accumulators, expected.accumulators)
    assert len(encoded.accumulators) < 1.2 * expected.accumulators["weights"].size


@pytest.mark.parametrize("offset", [0, 20, 1000, -1])
def test_damaged_compressed_sum_is_refused(offset):
    voter_sum = create_sum(np.int32)
    encoded = encode_sum(voter_sum, should_compress=True)
    data = bytearray(encoded.accumulators)
    data[offset] ^= 0x55
    with pytest.raises(UnavailableError):
        decode_sum(replace(encoded, accumulators=memoryview(data)), voter_sum.voters)
