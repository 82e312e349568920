"""Sums of the models that one reducer reads itself.

A partial sum holds its models, because the next one subtracts a replaced model after the sweeper may have deleted it.
They are copies and not mappings, so they keep no deleted file on the disk (P8).
"""

from collections.abc import Mapping
from typing import NamedTuple

from expunge.formats import Voter
from expunge.models.fused_ensemble import Accumulators, Fusion, copy_accumulators
from expunge.models.weights import Buffer, decode_weights
from expunge.services.sums.protocol import VoterSet


class PartialSum(NamedTuple):
    models: Mapping[Voter, Buffer]
    accumulators: Accumulators

    def count_changes(self, voters: VoterSet) -> int:
        return len(voters.symmetric_difference(self.models))


def derive_sum(fusion: Fusion, base: PartialSum, models: Mapping[Voter, Buffer]) -> PartialSum:
    """Return the sum of `models`, by subtracting and adding those in which `base` differs."""
    accumulators = copy_accumulators(base.accumulators)
    for voter in base.models.keys() - models.keys():
        fusion.add_terms(accumulators, decode_weights(base.models[voter]), -1)
    for voter in models.keys() - base.models.keys():
        fusion.add_terms(accumulators, decode_weights(models[voter]), 1)
    return PartialSum(models, accumulators)
