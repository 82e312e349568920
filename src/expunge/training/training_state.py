"""The training state of one job, with every operation that reads or writes its arrays.

A job never sees the arrays. It passes records and encoded checkpoints in, and gets encoded checkpoints and models out,
so that a plug-in's state can stay in another process (`services/plug_ins/`).
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple, Protocol

import numpy as np

from expunge.config import TrainingSpecification
from expunge.migrations.delta_v1 import apply_delta_v1
from expunge.models.base import Inputs, Labels, Model, State
from expunge.models.checksums import compute_voter_checksum
from expunge.models.incremental import create_row_bitmap, is_incremental
from expunge.models.registry import describe_environment
from expunge.models.validation import find_weights_error
from expunge.models.weights import (
    Buffer,
    compute_weights_digest,
    decode_weights,
    encode_sparse_weights,
    list_encoded_parts,
)
from expunge.training.objects import Data
from expunge.training.slice_training import SlicePart, train_parts
from expunge.training.state_delta import DELTA_MAGIC, DeltaEncoder, apply_delta, copy_state


class EncodedCheckpoint(NamedTuple):
    parts: Sequence[Buffer]
    is_full: bool
    # If true, there is one part, which stays valid. Otherwise the next operation on the state overwrites them.
    is_copy: bool = False


class ExportedModel(NamedTuple):
    """If `error` is set, the weights must not vote, and the other fields are empty."""

    # A single part stays valid. Several are views of the state.
    parts: Sequence[Buffer]
    weights_digest: bytes
    checksum: int | None
    error: str | None


class TrainingState(Protocol):
    """It starts as the model's initial state. Checkpoints are applied before anything else is called."""

    model_version: str
    environment: str

    def apply_checkpoint(self, data: Data, is_full: bool) -> None:
        """Replace the state with a full checkpoint, or apply a delta to that of its predecessor."""

    def start_checkpoints(self) -> int:
        """Make the state the base of the next delta, and return its size in bytes."""

    def train_parts(self, parts: Iterable[SlicePart]) -> int:
        """Train on all `parts` of one slice, and return the number of records."""

    def encode_checkpoint(self, max_size_ratio: int, earlier_delta_bytes: int) -> EncodedCheckpoint:
        """Return a delta if it and `earlier_delta_bytes` are within `max_size_ratio` times the size of the state."""

    def export_model(self) -> ExportedModel: ...

    def compute_weights_digest(self) -> bytes: ...

    def find_model_error(self, model_data: Data) -> str | None:
        """Return why the encoded weights `model_data` must not vote, or None."""

    def verify_model(self) -> None:
        """Raise ExpungeError if the model may have changed during the job, whose results must then be discarded."""


class LocalTrainingState:
    """A TrainingState in this process."""

    def __init__(self, specification: TrainingSpecification, model: Model, environment: str | None = None) -> None:
        self.model_version = model.version
        self.environment = describe_environment(model) if environment is None else environment
        self._specification = specification
        self._model = model
        self._arrays: State | None = None
        self._encoder = DeltaEncoder({})

    def apply_checkpoint(self, data: Data, is_full: bool) -> None:
        if is_full:
            self._arrays = copy_state(decode_weights(data))
            return
        if self._arrays is None and not is_incremental(self._model):
            self._arrays = copy_state(self._model.create_state())  # A delta needs writable, contiguous arrays.
        if data[: len(DELTA_MAGIC)] == DELTA_MAGIC:
            apply_delta(self._get_arrays(), data)
        else:
            apply_delta_v1(self._get_arrays(), data)

    def start_checkpoints(self) -> int:
        model, arrays = self._model, self._get_arrays()
        if is_incremental(model):
            self._encoder = DeltaEncoder(arrays, model.sparse_array_names, create_row_bitmap(model, arrays))
        else:
            self._encoder = DeltaEncoder(arrays)
        return self._encoder.state_bytes

    def train_parts(self, parts: Iterable[SlicePart]) -> int:
        return train_parts(self._model, self._get_arrays(), parts, self._encoder.changed_rows)

    def train_records(self, inputs: Inputs, labels: Labels) -> None:
        """Train on one result of `join_parts`, without another copy of it."""
        if is_incremental(self._model):
            self.train_parts([SlicePart(0, inputs, labels, np.array([[0, len(labels)]]), len(labels))])
        else:
            self._model.train_slice(self._get_arrays(), inputs, labels)

    def encode_checkpoint(self, max_size_ratio: int, earlier_delta_bytes: int) -> EncodedCheckpoint:
        arrays, encoder = self._get_arrays(), self._encoder
        if not encoder.has_same_layout(arrays):
            self.start_checkpoints()
        elif (delta := encoder.encode_smaller_delta(arrays)) is not None:
            full_bytes = encoder.state_bytes
            if len(delta) < full_bytes and earlier_delta_bytes + len(delta) <= max_size_ratio * full_bytes:
                return EncodedCheckpoint([delta], is_full=False)
        return EncodedCheckpoint(list_encoded_parts(arrays), is_full=True)

    def export_model(self) -> ExportedModel:
        weights = self._model.export_weights(self._get_arrays())
        if error := find_weights_error(self._model, weights, self._specification.ensemble):
            return ExportedModel([], b"", None, error)
        checksum = compute_voter_checksum(self._specification, self._model, weights)
        # Predictors share a mapping of each model that is not fused, and a sparse array would need a copy in each.
        if checksum is None:
            parts = list_encoded_parts(weights, self.environment)
        else:
            parts = [encode_sparse_weights(weights, self.environment)]
        return ExportedModel(parts, compute_weights_digest(weights), checksum, None)

    def compute_weights_digest(self) -> bytes:
        return compute_weights_digest(self._model.export_weights(self._get_arrays()))

    def find_model_error(self, model_data: Data) -> str | None:
        return find_weights_error(self._model, decode_weights(model_data), self._specification.ensemble)

    def verify_model(self) -> None:
        """A built-in model loads nothing that can change."""

    def _get_arrays(self) -> State:
        if self._arrays is None:
            self._arrays = self._model.create_state()
        return self._arrays
