"""Ensembles whose voters cannot be summed, and are evaluated for each input."""

from collections.abc import Mapping
from typing import IO, Self

import numpy as np

from expunge.config import EnsembleConfig
from expunge.errors import NoCleanModelError
from expunge.models.base import (
    Array,
    Inputs,
    Model,
    MultiVoterModel,
    StackedModel,
    Texts,
    TextsWithFeatures,
    Weights,
    count_inputs,
    get_logit_shape,
    select_inputs,
    take_inputs,
)
from expunge.models.kernels.aggregation import RULES, aggregate_logits, select_voters
from expunge.models.weight_memory import MappedWeights, WeightStack, create_memory_file, map_memory_file

# A shard needs a slot for its served model, and one for each that is loading or still finishing a request.
# Unused slots cost only addresses.
_SLOTS_PER_SHARD = 32
_MIN_SLOT_COUNT = 1024
# Bounds the memory of one call to a stacked model, in pairs of an input and a voter.
_MAX_PAIR_COUNT = 16384


class VoterEnsemble:
    """Holds a sealed memory file or a copy of each voter, because a mapped file on a disk can change under it."""

    def __init__(
        self, model: Model, config: EnsembleConfig, stack: WeightStack | None, voters: Mapping[int, MappedWeights]
    ) -> None:
        self.voter_count = len(voters)
        self._model = model
        self._config = config
        self._stack = stack
        self._voters = voters
        self._rule = RULES.index(config.get_aggregation())
        self._selected_count = min(config.voters_per_prediction or len(voters), len(voters))
        self._shard_indexes = shard_indexes = sorted(voters)
        self._ordered_voters = [voters[shard_index] for shard_index in shard_indexes]
        self._positions = np.full(1 << (config.shard_count - 1).bit_length(), -1, np.int64)
        if self._selected_count < len(voters):
            self._positions[shard_indexes] = np.arange(len(voters))
        self._slot_indexes = np.array([voter.slot_index for voter in self._ordered_voters], np.int64)
        self._stacked_arrays = stack.get_arrays(self._slot_indexes.max(initial=0) + 1) if stack else {}
        self._stacked_model = model if isinstance(model, StackedModel) else None
        self._multi_voter_model = model if isinstance(model, MultiVoterModel) else None

    @classmethod
    def create_empty(cls, model: Model, config: EnsembleConfig) -> Self:
        stack = None
        if isinstance(model, StackedModel):
            slot_count = max(_SLOTS_PER_SHARD * config.shard_count, _MIN_SLOT_COUNT)
            stack = WeightStack(model.export_weights(model.create_state()), slot_count)
        return cls(model, config, stack, {})

    def map_voter(self, memory_file: IO[bytes]) -> MappedWeights:
        """Return weights that `replace_voters` takes without a copy."""
        return self._stack.map_memory_file(memory_file) if self._stack else map_memory_file(memory_file)

    def replace_voters(self, changes: Mapping[int, Weights | None]) -> Self:
        voters = {index: weights for index, weights in self._voters.items() if index not in changes}
        voters.update(
            (index, self._retain_weights(weights)) for index, weights in changes.items() if weights is not None
        )
        return type(self)(self._model, self._config, self._stack, voters)

    def _retain_weights(self, weights: Weights) -> MappedWeights:
        if isinstance(weights, MappedWeights) and weights.stack is self._stack:
            return weights
        if self._stack is None:
            return MappedWeights({name: array.copy() for name, array in weights.items()})
        with create_memory_file(weights) as memory_file:
            return self._stack.map_memory_file(memory_file)

    def compute_scores(self, inputs: Inputs, known_logits: dict[int, Array] | None = None) -> Array:
        """`known_logits` has voters' logits for `inputs` by shard index, and receives those that are computed.

        Only an ensemble that calls the model once for each voter uses it.
        """
        if not self.voter_count:
            raise NoCleanModelError("no shard votes")
        row_count, chunk_size = count_inputs(inputs), _MAX_PAIR_COUNT // self._selected_count
        if self._stacked_model is not None and row_count > chunk_size:
            chunks = (select_inputs(inputs, start, start + chunk_size) for start in range(0, row_count, chunk_size))
            return np.concatenate([self.compute_scores(chunk) for chunk in chunks])
        return aggregate_logits(np.asarray(self._compute_logits(inputs, known_logits)), self._rule)

    def _compute_logits(self, inputs: Inputs, known_logits: dict[int, Array] | None) -> Array:
        """Return one column for each input, with the logits of its voters."""
        if self._stacked_model is not None:
            slot_indexes = self._slot_indexes[self._select_voters(inputs)]
            return self._stacked_model.compute_stacked_logits(self._stacked_arrays, slot_indexes, inputs).swapaxes(0, 1)
        if self._selected_count < self.voter_count:
            return self._compute_selected_logits(inputs, self._select_voters(inputs))
        if self._multi_voter_model is not None:
            return self._multi_voter_model.compute_voter_logits(self._ordered_voters, inputs)
        logits = {} if known_logits is None else known_logits
        for shard_index, weights in zip(self._shard_indexes, self._ordered_voters, strict=True):
            if shard_index not in logits:
                logits[shard_index] = np.array(self._model.compute_logits(weights, inputs))
        return np.stack([logits[shard_index] for shard_index in self._shard_indexes])

    def _select_voters(self, inputs: Inputs) -> Array:
        """Return one row for each input, with the positions of its voters in `_ordered_voters`."""
        if self._selected_count == self.voter_count:
            return np.tile(np.arange(self.voter_count), (count_inputs(inputs), 1))
        if isinstance(inputs, TextsWithFeatures):
            inputs = inputs.texts
        elif not isinstance(inputs, Texts):
            # Adding 0 turns -0.0 into 0.0, so that equal vectors have equal bytes.
            data = (inputs + np.float32(0)).ravel().view(np.uint8)
            inputs = Texts(data, np.arange(len(inputs) + 1) * inputs.shape[1] * inputs.itemsize)
        return select_voters(*inputs, self._positions, self._selected_count)

    def _compute_selected_logits(self, inputs: Inputs, positions: Array) -> Array:
        """Call each selected voter once, with the inputs that selected it."""
        logits = np.empty(get_logit_shape(self._config, positions.size))
        order = np.argsort(positions, axis=None, kind="stable")
        distinct_positions, starts = np.unique(positions.ravel()[order], return_index=True)
        for position, pairs in zip(distinct_positions, np.split(order, starts[1:]), strict=False):
            voter_inputs = take_inputs(inputs, pairs // self._selected_count)
            logits[pairs] = self._model.compute_logits(self._ordered_voters[position], voter_inputs)
        return logits.reshape(positions.shape + logits.shape[1:]).swapaxes(0, 1)
