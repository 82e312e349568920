"""A sum travels in stripes, so that all reducers add and send an equal part of it.

A stripe carries the checksums of all stripes of its sum. They add up to the checksum of the voters, so its receiver can
verify one stripe without the others, and knows which reducer sent a wrong one.
"""

import asyncio
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeVar

import numpy as np

from expunge.errors import UnavailableError
from expunge.models.checksums import CHECKSUM_MODULUS, compute_range_checksum
from expunge.models.fused_ensemble import Accumulators, Fusion, copy_accumulators
from expunge.models.weights import decode_weights, encode_weights
from expunge.services.sums.compression import compress_accumulators, decompress_accumulators
from expunge.services.sums.protocol import EncodedStripe, StripeId, VoterSet

Result = TypeVar("Result")

# Arithmetic on up to this many bytes takes less time than the transfer to a thread and back.
MAX_INLINE_BYTES = 1536 * 1024


class Stripe(NamedTuple):
    # A flat range of each accumulator.
    values: Accumulators
    checksums: list[int]


class StripeLayout:
    """Splits the sums of one fusion into stripes, and joins them."""

    def __init__(self, fusion: Fusion) -> None:
        self.zeros = fusion.create_accumulators()
        self.sum_bytes = sum(array.nbytes for array in self.zeros.values())

    def split_sum(self, accumulators: Accumulators, stripe_count: int) -> list[Stripe]:
        parts = [
            {name: array.ravel()[self._get_range(name, index, stripe_count)] for name, array in accumulators.items()}
            for index in range(stripe_count)
        ]
        checksums = [self._compute_checksum(values, index, stripe_count) for index, values in enumerate(parts)]
        return [Stripe(values, checksums) for values in parts]

    def decode_stripe(self, encoded: EncodedStripe, stripe_id: StripeId) -> Stripe:
        """Raise UnavailableError if `encoded` is not the stripe `stripe_id`."""
        try:
            if encoded.uncompressed_size:
                values = decompress_accumulators(encoded.uncompressed_size, encoded.values)
            else:
                # The copy aligns the arrays, which start at any offset of a frame.
                values = copy_accumulators(decode_weights(encoded.values))
            checksum = self._compute_checksum(values, stripe_id.index, stripe_id.count)
            is_valid = checksum == encoded.checksums[stripe_id.index]
        except (ValueError, LookupError, TypeError, OSError) as error:
            raise UnavailableError(f"stripe {stripe_id.index} of a sum cannot be decoded: {error}") from error
        if not is_valid:
            raise UnavailableError(f"stripe {stripe_id.index} of a sum does not match its checksum")
        verify_checksums(encoded.checksums, stripe_id.voters)
        return Stripe(values, encoded.checksums)

    def decode_sum(self, encoded_stripes: Sequence[EncodedStripe], voters: VoterSet) -> Accumulators:
        """Raise UnavailableError if `encoded_stripes` are not the sum of `voters`."""
        stripes = [
            self.decode_stripe(encoded, StripeId(voters, index, len(encoded_stripes)))
            for index, encoded in enumerate(encoded_stripes)
        ]
        verify_checksums([stripe.checksums[index] for index, stripe in enumerate(stripes)], voters)
        return {
            name: np.concatenate([stripe.values[name] for stripe in stripes]).reshape(zeros.shape)
            for name, zeros in self.zeros.items()
        }

    def _compute_checksum(self, values: Accumulators, index: int, count: int) -> int:
        checksums = (
            compute_range_checksum(name, zeros.size, self._get_range(name, index, count), values[name])
            for name, zeros in self.zeros.items()
        )
        return sum(checksums) % CHECKSUM_MODULUS

    def _get_range(self, name: str, index: int, count: int) -> slice:
        size = self.zeros[name].size
        return slice(size * index // count, size * (index + 1) // count)


def verify_checksums(stripe_checksums: Sequence[int], voters: VoterSet) -> None:
    """Raise UnavailableError unless they add up to those of `voters`. A model of release 0.1.0 has no checksum."""
    checksums = [voter.checksum for voter in voters if voter.checksum is not None]
    if len(checksums) == len(voters) and (sum(checksums) - sum(stripe_checksums)) % CHECKSUM_MODULUS:
        raise UnavailableError(f"the sum of {len(voters)} voters does not match their checksums")


def add_stripes(stripes: Sequence[Stripe]) -> Stripe:
    """`stripes` have one index, and their voters are disjoint."""
    values = copy_accumulators(stripes[0].values)
    for stripe in stripes[1:]:
        for name, array in values.items():
            array += stripe.values[name]
    columns = zip(*(stripe.checksums for stripe in stripes), strict=True)
    return Stripe(values, [sum(column) % CHECKSUM_MODULUS for column in columns])


def encode_stripe(stripe: Stripe, should_compress: bool) -> EncodedStripe:
    if should_compress:
        return EncodedStripe(stripe.checksums, *compress_accumulators(stripe.values))
    return EncodedStripe(stripe.checksums, 0, memoryview(encode_weights(stripe.values)))


async def run_arithmetic(byte_count: int, function: Callable[..., Result], *arguments: object) -> Result:
    """Call `function`, which processes `byte_count` bytes, without blocking the event loop for long."""
    return function(*arguments) if byte_count <= MAX_INLINE_BYTES else await asyncio.to_thread(function, *arguments)
