"""Linear checksums of accumulators: the checksum of a sum is the sum of its voters' checksums.

A checksum is the dot product of all accumulators with fixed pseudorandom multipliers, modulo a prime. A wrong sum has
the right checksum with a probability of at most 2^-30. Model references store checksums, so the definition is fixed.
"""

import functools

import numpy as np
from blake3 import blake3

from expunge.config import TrainingSpecification
from expunge.models.base import Array, Model, Weights
from expunge.models.ensemble import create_fusion
from expunge.models.fused_ensemble import Accumulators
from expunge.models.kernels.fixed_point import compute_dot_product

CHECKSUM_MODULUS = 2**61 - 1
# Multipliers are generated in blocks of 1 MiB, of which 32 are cached.
_BLOCK_SIZE = 2**18
_CACHED_BLOCK_COUNT = 32


def compute_checksum(accumulators: Accumulators) -> int:
    return sum(compute_range_checksum(name, 0, array) for name, array in accumulators.items()) % CHECKSUM_MODULUS


def compute_range_checksum(accumulator_name: str, start: int, values: Array) -> int:
    """Return the checksum of an accumulator that has `values` from the flat index `start`, and else zeros."""
    checksum, values = 0, values.ravel()
    while values.size:
        block_index, offset = divmod(start, _BLOCK_SIZE)
        multipliers = _create_multipliers(accumulator_name, block_index)[offset : offset + values.size]
        checksum += compute_dot_product(values[: multipliers.size], multipliers)
        start, values = start + multipliers.size, values[multipliers.size :]
    return checksum % CHECKSUM_MODULUS


def compute_voter_checksum(specification: TrainingSpecification, model: Model, weights: Weights) -> int | None:
    """Return the checksum of one voter's terms, or None if the ensemble is not fused."""
    if (fusion := create_fusion(specification, model)) is None:
        return None
    accumulators = fusion.create_accumulators()
    fusion.add_terms(accumulators, weights, 1)
    return compute_checksum(accumulators)


@functools.lru_cache(_CACHED_BLOCK_COUNT)
def _create_multipliers(accumulator_name: str, block_index: int) -> Array:
    """Return odd values below 2^31. None is zero, so every element affects the checksum."""
    random_bytes = blake3(accumulator_name.encode()).digest(4 * _BLOCK_SIZE, seek=4 * _BLOCK_SIZE * block_index)
    return np.asarray(np.frombuffer(random_bytes, "<i4") & 0x7FFFFFFF | 1)
