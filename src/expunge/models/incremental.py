"""The interface of built-in models that learn one record at a time, which makes their jobs cheaper.

A job gives such a model the stored records without copying them, and stores only the rows that it reports as changed.
"""

from typing import Any, Protocol, TypeGuard

import numpy as np

from expunge.models.base import Array, Inputs, Labels, Model, State


class IncrementalModel(Model, Protocol):
    """Training on a slice in several consecutive parts gives the same bits as training on it at once."""

    # The C-contiguous arrays of the state that share their first dimension, and that change in few rows.
    sparse_array_names: tuple[str, ...]

    def train_ranges(self, state: State, inputs: Inputs, labels: Any, ranges: Array, changed_rows: Array) -> None:
        """Train on the records [start, end) of each row of `ranges` (int64[n, 2], ascending, with n > 0).

        Set the bit in `changed_rows` (see `create_row_bitmap`) of each row that is written in any sparse array.
        """


def is_incremental(model: Model) -> TypeGuard[IncrementalModel]:
    """A subclass that overrides only `train_slice` is not incremental, because `train_ranges` would bypass it."""
    for model_class in type(model).__mro__:
        if "train_slice" in vars(model_class):
            return "train_ranges" in vars(model_class)
    return False


def create_row_bitmap(model: IncrementalModel, state: State) -> Array:
    """Return zeros (uint64), with one bit for each row of the sparse arrays."""
    return np.zeros(-(-len(state[model.sparse_array_names[0]]) // 64), np.uint64)


def train_all_rows(model: IncrementalModel, state: State, inputs: Inputs, labels: Labels) -> None:
    """Implement `train_slice` by `train_ranges`."""
    model.train_ranges(state, inputs, labels, np.array([[0, len(labels)]]), create_row_bitmap(model, state))
