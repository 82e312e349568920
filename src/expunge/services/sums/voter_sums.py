"""Sums of sets of voters, and the arithmetic that derives one from another."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import NamedTuple, TypeVar

from expunge.control.sum_tree import VoterSet
from expunge.errors import UnavailableError
from expunge.formats import ObjectReference
from expunge.models.checksums import CHECKSUM_MODULUS, compute_checksum
from expunge.models.fused_ensemble import Accumulators, Fusion, copy_accumulators
from expunge.models.weights import Buffer, decode_weights, encode_weights
from expunge.services.sums.compression import compress_accumulators, decompress_accumulators
from expunge.services.sums.protocol import EncodedSum
from expunge.storage.objects import ObjectStore, check_digest

Result = TypeVar("Result")

# Arithmetic on up to this many bytes takes less time than the transfer to a thread and back.
MAX_INLINE_BYTES = 1536 * 1024
MAX_CONCURRENT_READ_COUNT = 16


class Change(NamedTuple):
    """A model to add (`sign` is 1) or to subtract (-1)."""

    reference: ObjectReference
    sign: int


class VoterSum(NamedTuple):
    """`accumulators` never change, and `checksum` is theirs."""

    voters: VoterSet
    accumulators: Accumulators
    checksum: int
    # The reply in which the sum was received, so that it is forwarded without being compressed again.
    encoded: EncodedSum | None = None

    def list_changes(self, voters: VoterSet) -> list[Change]:
        """Return the changes that turn this sum into that of `voters`."""
        removals = [Change(voter.reference, -1) for voter in self.voters - voters]
        return removals + [Change(voter.reference, 1) for voter in voters - self.voters]

    def matches_voters(self) -> bool:
        """Return whether `checksum` is the sum of the voters' checksums, or a released model among them has none."""
        checksums = [voter.checksum for voter in self.voters if voter.checksum is not None]
        return len(checksums) < len(self.voters) or sum(checksums) % CHECKSUM_MODULUS == self.checksum


def create_empty_sum(fusion: Fusion) -> VoterSum:
    return VoterSum(frozenset(), fusion.create_accumulators(), 0)


def find_nearest_sum(sums: Iterable[VoterSum], voters: VoterSet) -> VoterSum:
    """Return the one of `sums` that needs the fewest changes to become the sum of `voters`."""
    return min(sums, key=lambda candidate: len(candidate.voters) - 2 * len(candidate.voters & voters))


def add_sums(parts: Sequence[VoterSum]) -> VoterSum:
    """The voters of `parts` must be disjoint."""
    accumulators = copy_accumulators(parts[0].accumulators)
    for part in parts[1:]:
        for name, array in accumulators.items():
            array += part.accumulators[name]
    voters = parts[0].voters.union(*(part.voters for part in parts[1:]))
    return VoterSum(voters, accumulators, sum(part.checksum for part in parts) % CHECKSUM_MODULUS)


async def update_sum(
    fusion: Fusion, base: VoterSum, voters: VoterSet, read_model: Callable[[ObjectReference], Awaitable[Buffer]]
) -> VoterSum:
    """Return the sum of `voters`, by adding and subtracting the models in which `base` differs from it."""
    changes, sum_bytes = base.list_changes(voters), count_bytes(base.accumulators)
    accumulators = await run_arithmetic(sum_bytes, copy_accumulators, base.accumulators)

    def add_models(batch: Sequence[Change], models: Sequence[Buffer]) -> None:
        for change, data in zip(batch, models, strict=True):
            fusion.add_terms(accumulators, decode_weights(data), change.sign)

    for start in range(0, len(changes), MAX_CONCURRENT_READ_COUNT):
        batch = changes[start : start + MAX_CONCURRENT_READ_COUNT]
        models = await asyncio.gather(*(read_model(change.reference) for change in batch))
        await run_arithmetic(len(batch) * sum_bytes, add_models, batch, models)
    return VoterSum(voters, accumulators, await run_arithmetic(sum_bytes, compute_checksum, accumulators))


async def read_verified_model(objects: ObjectStore, reference: ObjectReference) -> bytes:
    """Return the model, and leave a copy on this node's disk, so that a later read does not depend on a bucket."""
    # A mapping shows whatever its file holds now, so only a copy stays verified.
    data = bytes(await objects.map(reference))
    await run_arithmetic(reference.size, check_digest, reference, data)
    return data


def encode_sum(voter_sum: VoterSum, should_compress: bool = False) -> EncodedSum:
    if voter_sum.encoded is not None:
        return voter_sum.encoded
    if should_compress:
        return EncodedSum(voter_sum.checksum, *compress_accumulators(voter_sum.accumulators))
    return EncodedSum(voter_sum.checksum, 0, memoryview(encode_weights(voter_sum.accumulators)))


def decode_sum(encoded: EncodedSum, voters: VoterSet) -> VoterSum:
    """Return the sum of `voters`, or raise UnavailableError if `encoded` is not that sum."""
    try:
        if encoded.uncompressed_size:
            accumulators = decompress_accumulators(encoded.uncompressed_size, encoded.accumulators)
        else:
            # The copy aligns the arrays, which start at any offset of a frame.
            accumulators = copy_accumulators(decode_weights(encoded.accumulators))
        voter_sum = VoterSum(voters, accumulators, compute_checksum(accumulators), encoded)
    except (ValueError, KeyError, TypeError, OSError) as error:
        raise UnavailableError(f"the sum of {len(voters)} voters cannot be decoded: {error}") from error
    if voter_sum.checksum != encoded.checksum or not voter_sum.matches_voters():
        raise UnavailableError(f"the sum of {len(voters)} voters does not match their checksums")
    return voter_sum


def count_bytes(accumulators: Accumulators) -> int:
    return sum(array.nbytes for array in accumulators.values())


async def run_arithmetic(byte_count: int, function: Callable[..., Result], *arguments: object) -> Result:
    """Call `function`, which processes `byte_count` bytes, without blocking the event loop for long."""
    return function(*arguments) if byte_count <= MAX_INLINE_BYTES else await asyncio.to_thread(function, *arguments)
