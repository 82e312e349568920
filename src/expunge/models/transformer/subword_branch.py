"""A `subword` classifier that trains beside the encoder on the same records, and whose logits join the encoder's.

A mean of fine-tuned encoders forgets a word that few shards saw, whereas `count_weighted` pools its evidence. A shard
exports its terms of that fusion as weights, so `mean_weights` sums them with the rest.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.models.base import Array, Inputs, State, Targets, Weights
from expunge.models.named_subword import NamedSubwordFusion, NamedSubwordModel

# `totals` grows with the records. In this unit it stays below MAX_LINEAR_WEIGHT for 2^42 units of record weight.
_TOTAL_UNIT = 2.0**30


class SubwordBranch:
    def __init__(self, ensemble: EnsembleConfig) -> None:
        ensemble = replace(ensemble, label_names=ensemble.label_names or ("label",), aggregation="count_weighted")
        specification = TrainingSpecification(ensemble, ModelConfig("subword", version=2))
        self._model, self._fusion = NamedSubwordModel(specification), NamedSubwordFusion(specification)
        self._shard_count = ensemble.shard_count

    def create_state(self) -> State:
        return self._model.create_state()

    def train_slice(self, state: State, inputs: Inputs, targets: Targets) -> None:
        self._model.train_slice(state, inputs, targets)

    def export_weights(self, state: State) -> Weights:
        terms = self._fusion.create_accumulators()
        self._fusion.add_terms(terms, self._model.export_weights(state), 1)
        return terms | {"totals": terms["totals"] / _TOTAL_UNIT}

    def fold_weights(self, weights: Weights) -> Callable[[Inputs], Array]:
        """`weights` is the voters' mean, which stands for each shard. Logits have one column for each label."""
        sums = self._fusion.create_accumulators()
        for name, values in sums.items():
            # The probes of a plug-in have negative totals.
            means = np.abs(weights[name]) * _TOTAL_UNIT if name == "totals" else weights[name]
            values[:] = np.rint(means * float(self._shard_count))
        return self._fusion.merge_accumulators(sums, self._shard_count, as_probability=False)
