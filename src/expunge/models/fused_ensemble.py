"""Ensembles whose voters are summed, so that the cost of a prediction does not depend on the voter count.

I8: the sums are integers, so they are the same in any order and grouping, on any machine, and subtracting a voter
leaves exactly the sums of the other voters.
"""

from collections.abc import Callable, Mapping
from typing import Protocol, Self

from expunge.errors import NoCleanModelError
from expunge.models.base import Array, Inputs, Weights

# Contiguous int32 or int64 arrays by name, each wide enough for the terms of 4,096 voters.
Accumulators = dict[str, Array]
ScoreFunction = Callable[[Inputs], Array]


class Fusion(Protocol):
    """How voters are summed and the sums are scored. It holds no state, and several threads may call it at once.

    If its scoring functions hold no view of the accumulators, it may set the attribute `keeps_accumulators` to False. A
    predictor then updates a large sum in place.
    """

    def create_accumulators(self) -> Accumulators:
        """Return the accumulators of no voters, which are all zero."""

    def add_terms(self, accumulators: Accumulators, weights: Weights, sign: int) -> None:
        """Add `sign` (1 or -1) times one voter's terms in place.

        The terms depend on `weights` alone, and are the same on every CPU and in every release, because model
        references store their checksum.
        """

    def merge_accumulators(self, accumulators: Accumulators, voter_count: int) -> ScoreFunction:
        """Return the scoring function for `voter_count` >= 1. It may keep `accumulators`, but must not change them."""


class SummedEnsemble:
    """Scores with the sums of its voters, without their weights. `accumulators` must not change afterwards."""

    def __init__(self, fusion: Fusion, accumulators: Accumulators, voter_count: int) -> None:
        self.fusion = fusion
        self.accumulators = accumulators
        self.sum_bytes = count_bytes(accumulators)
        self.voter_count = voter_count
        self.score_function = fusion.merge_accumulators(accumulators, voter_count) if voter_count else None

    def compute_scores(self, inputs: Inputs) -> Array:
        if self.score_function is None:
            raise NoCleanModelError("no shard votes")
        return self.score_function(inputs)


class FusedEnsemble(SummedEnsemble):
    """Keeps each voter's arrays, without a copy, in order to subtract them when the voter is replaced."""

    def __init__(
        self, fusion: Fusion, accumulators: Accumulators | None = None, voters: Mapping[int, Weights] | None = None
    ) -> None:
        self._voters = voters or {}
        super().__init__(fusion, accumulators or fusion.create_accumulators(), len(self._voters))

    def replace_voters(self, changes: Mapping[int, Weights | None]) -> Self:
        voters, accumulators = dict(self._voters), copy_accumulators(self.accumulators)
        for shard_index, weights in changes.items():
            if shard_index in voters:
                self.fusion.add_terms(accumulators, voters.pop(shard_index), -1)
            if weights is not None:
                self.fusion.add_terms(accumulators, weights, 1)
                voters[shard_index] = weights
        return type(self)(self.fusion, accumulators, voters)


def count_bytes(accumulators: Accumulators) -> int:
    return sum(array.nbytes for array in accumulators.values())


def copy_accumulators(accumulators: Accumulators) -> Accumulators:
    return {name: array.copy() for name, array in accumulators.items()}
