"""A sum travels in stripes, so that all reducers add and send an equal part of it.

A stripe carries the checksums of all stripes of its sum. They add up to the checksum of the voters, so its receiver can
verify one stripe without the others, and knows which reducer sent a wrong one.
"""

import asyncio
import operator
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa

from expunge.errors import UnavailableError
from expunge.formats import Voter
from expunge.models.base import Array
from expunge.models.checksums import CHECKSUM_MODULUS, compute_range_checksum
from expunge.models.fused_ensemble import Accumulators, Fusion, copy_accumulators, count_bytes
from expunge.models.kernels.byte_planes import join_byte_planes, split_byte_planes
from expunge.services.sums.protocol import EncodedStripe, VoterSet

Result = TypeVar("Result")

# Arithmetic on up to this many bytes takes a few milliseconds. A thread takes several times as long beside a busy event
# loop, because it waits for the interpreter's lock after each kernel (journal/decisions/last-sum.md).
MAX_INLINE_BYTES = 16 * 1024**2 + 64 * 1024
# The encoding or decoding of a stripe takes this many times as long as arithmetic on its bytes.
CODEC_COST_RATIO = 3
# A larger sum travels in several parts, one after another, which bounds the size of every message and cache entry.
MAX_PART_BYTES = 24 * 1024**2
_get_checksum: Callable[[Voter], int] = operator.attrgetter("checksum")
_CODEC = pa.Codec("zstd", compression_level=1)


class Stripe(NamedTuple):
    # A flat range of each accumulator.
    values: Accumulators
    checksums: list[int]


class StripeLayout:
    """Splits the sums of one fusion into stripes, and joins them."""

    def __init__(self, fusion: Fusion) -> None:
        # Nothing writes to these, so their pages use no memory.
        self.zeros = fusion.create_accumulators()
        self.sum_bytes = count_bytes(self.zeros)
        self.part_count = max(-(-self.sum_bytes // MAX_PART_BYTES), 1)

    def split_sum(self, accumulators: Accumulators, stripe_count: int) -> list[Stripe]:
        parts = [self._select_stripe(accumulators, index, stripe_count) for index in range(stripe_count)]
        checksums = [self._compute_checksum(values, index, stripe_count) for index, values in enumerate(parts)]
        return [Stripe(values, checksums) for values in parts]

    def decode_stripe(
        self,
        encoded: EncodedStripe,
        index: int,
        count: int,
        sum_checksum: int | None,
        output: Accumulators | None = None,
    ) -> Stripe:
        """Raise UnavailableError if `encoded` is not that stripe. With `output`, the result is a view of that sum."""
        values = self._select_stripe(self.zeros if output is None else output, index, count)
        if output is None:
            values = {name: np.empty_like(array) for name, array in values.items()}
        try:
            data = _CODEC.decompress(encoded.values, count_bytes(values)) if encoded.is_compressed else encoded.values
            for array, planes in _iterate_planes(values, np.frombuffer(data, np.uint8)):
                join_byte_planes(planes, array)
            is_valid = self._compute_checksum(values, index, count) == encoded.checksums[index]
        except (ValueError, IndexError, OSError) as error:
            raise UnavailableError(f"stripe {index} of a sum cannot be decoded: {error}") from error
        if not is_valid:
            raise UnavailableError(f"stripe {index} of a sum does not match its checksum")
        verify_checksums(encoded.checksums, sum_checksum)
        return Stripe(values, encoded.checksums)

    def decode_part(
        self, stripes: Sequence[EncodedStripe], part_index: int, sum_checksum: int | None, output: Accumulators
    ) -> int:
        """Write one part of a sum to `output`, and return the checksum of that part.

        Raises UnavailableError. The caller must also verify the checksums of all parts together.
        """
        if not stripes:
            raise UnavailableError(f"part {part_index} of a sum has no stripes")
        count = self.part_count * len(stripes)
        return sum(
            self.decode_stripe(encoded, index, count, sum_checksum, output).checksums[index]
            for index, encoded in enumerate(stripes, part_index * len(stripes))
        )

    def _select_stripe(self, accumulators: Accumulators, index: int, count: int) -> Accumulators:
        return {name: accumulators[name].ravel()[self._get_range(name, index, count)] for name in self.zeros}

    def _compute_checksum(self, values: Accumulators, index: int, count: int) -> int:
        checksums = (
            compute_range_checksum(name, self._get_range(name, index, count).start, values[name]) for name in self.zeros
        )
        return sum(checksums) % CHECKSUM_MODULUS

    def _get_range(self, name: str, index: int, count: int) -> slice:
        size = self.zeros[name].size
        return slice(size * index // count, size * (index + 1) // count)


def add_voter_checksums(voters: VoterSet) -> int | None:
    """Return None if a voter has none, like a model of release 0.1.0 that has not been migrated."""
    try:
        return sum(map(_get_checksum, voters))
    except TypeError:
        return None


def verify_checksums(stripe_checksums: Sequence[int], sum_checksum: int | None) -> None:
    """Raise UnavailableError unless they add up to `sum_checksum`, which is a result of `add_voter_checksums`."""
    if sum_checksum is not None and (sum_checksum - sum(stripe_checksums)) % CHECKSUM_MODULUS:
        raise UnavailableError("a sum does not match the checksums of its voters")


def add_stripes(stripes: Sequence[Stripe]) -> Stripe:
    """`stripes` have one index, and their voters are disjoint."""
    values = copy_accumulators(stripes[0].values)
    for stripe in stripes[1:]:
        for name, array in values.items():
            array += stripe.values[name]
    columns = zip(*(stripe.checksums for stripe in stripes), strict=True)
    return Stripe(values, [sum(column) % CHECKSUM_MODULUS for column in columns])


def encode_stripe(stripe: Stripe, should_compress: bool) -> EncodedStripe:
    data = np.empty(count_bytes(stripe.values), np.uint8)
    for array, planes in _iterate_planes(stripe.values, data):
        split_byte_planes(array, planes)
    values = _CODEC.compress(data, asbytes=True) if should_compress else data.data
    return EncodedStripe(stripe.checksums, should_compress, memoryview(values))


def _iterate_planes(values: Accumulators, data: Array) -> Iterator[tuple[Array, Array]]:
    """Yield each array of `values` with its part of `data`, which has one row for each byte of an element."""
    offset = 0
    for array in values.values():
        yield array, data[offset : offset + array.nbytes].reshape(array.itemsize, array.size)
        offset += array.nbytes


async def run_arithmetic(byte_count: int, function: Callable[..., Result], *arguments: object) -> Result:
    """Call `function`, which processes `byte_count` bytes, without blocking the event loop for long."""
    return function(*arguments) if byte_count <= MAX_INLINE_BYTES else await asyncio.to_thread(function, *arguments)
