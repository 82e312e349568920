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


def compute_checksum(accumulators: Accumulators) -> int:
    checksums = (compute_range_checksum(name, array.size, slice(None), array) for name, array in accumulators.items())
    return sum(checksums) % CHECKSUM_MODULUS


def compute_range_checksum(accumulator_name: str, size: int, element_range: slice, values: Array) -> int:
    """Return the checksum of an accumulator of `size` elements that has `values` in `element_range`, and else zeros."""
    multipliers = _create_multipliers(accumulator_name, size)[element_range]
    if values.size != multipliers.size:
        raise ValueError(f"{accumulator_name}: {values.size=}, {multipliers.size=}")
    return compute_dot_product(values.ravel(), multipliers) % CHECKSUM_MODULUS


def compute_voter_checksum(specification: TrainingSpecification, model: Model, weights: Weights) -> int | None:
    """Return the checksum of one voter's terms, or None if the ensemble is not fused."""
    if (fusion := create_fusion(specification, model)) is None:
        return None
    accumulators = fusion.create_accumulators()
    fusion.add_terms(accumulators, weights, 1)
    return compute_checksum(accumulators)


@functools.cache
def _create_multipliers(accumulator_name: str, count: int) -> Array:
    """Return odd values below 2^31. None is zero, so every element affects the checksum."""
    random_values = np.frombuffer(blake3(accumulator_name.encode()).digest(4 * count), "<i4")
    return np.asarray(random_values & 0x7FFFFFFF | 1)
