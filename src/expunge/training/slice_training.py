"""The training step that jobs and audits share."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from expunge.config import EnsembleConfig
from expunge.data.kernels.row_removal import list_remaining_ranges
from expunge.models.arrow_inputs import get_training_records
from expunge.models.base import (
    UNKNOWN_LABEL,
    Inputs,
    Labels,
    Model,
    State,
    Targets,
    pack_records,
    select_inputs,
    unpack_records,
)
from expunge.models.incremental import create_row_bitmap, is_incremental

# `train_slice` gets a slice with more input bytes in consecutive parts. The value determines weights, so it is fixed.
MAX_CALL_BYTES = 2 * 1024**3


class SlicePart(NamedTuple):
    """Consecutive records of one slice: the rows [start, end) of `inputs` and `labels`, for each row of `ranges`.

    `record_count` includes the records without a known label. `ranges` leaves those out, and so may be empty.
    """

    slice_index: int
    inputs: Inputs
    labels: Labels
    ranges: np.ndarray
    record_count: int


def split_slices(
    inputs: Inputs, labels: Labels, slice_indexes: Sequence[int], first_rows: Sequence[int], erased_rows: np.ndarray
) -> list[SlicePart]:
    """Return a part for each slice that has rows besides the ascending `erased_rows`. Nothing is copied."""
    bounds = np.array([*first_rows, len(labels)])
    ranges, range_bounds, row_counts = list_remaining_ranges(bounds, erased_rows)
    if len(unlabeled_rows := _find_unlabeled_rows(labels)):
        ranges, range_bounds, _ = list_remaining_ranges(bounds, np.union1d(erased_rows, unlabeled_rows))
    slices = zip(slice_indexes, itertools.pairwise(range_bounds.tolist()), row_counts.tolist(), strict=True)
    return [
        SlicePart(index, inputs, labels, ranges[start:end], count) for index, (start, end), count in slices if count
    ]


def _find_unlabeled_rows(labels: Labels) -> np.ndarray:
    if not isinstance(labels, Targets):
        return np.flatnonzero(labels == UNKNOWN_LABEL)
    # A reduction along the short axis is several times slower.
    return np.flatnonzero(functools.reduce(np.maximum, labels.labels.T) == UNKNOWN_LABEL)


def group_slices(parts: Iterable[SlicePart]) -> Iterator[tuple[int, Iterator[SlicePart]]]:
    return itertools.groupby(parts, lambda part: part.slice_index)


def train_table(model: Model, state: State, table: pa.Table, ensemble: EnsembleConfig) -> None:
    """Train `state` in place on `table`, which holds the remaining records of one slice in training order."""
    train_parts(model, state, split_slices(*get_training_records(table, ensemble), [0], [0], np.empty(0, np.int64)))


def train_parts(model: Model, state: State, parts: Iterable[SlicePart], changed_rows: np.ndarray | None = None) -> int:
    """Train `state` in place on all `parts` of one slice, and return the number of records.

    An incremental model marks the rows that it writes in `changed_rows`.
    """
    record_count = 0
    if is_incremental(model):
        changed_rows = create_row_bitmap(model, state) if changed_rows is None else changed_rows
        for part in parts:
            if len(part.ranges):
                model.train_ranges(state, part.inputs, part.labels, part.ranges, changed_rows)
            record_count += part.record_count
    else:
        for buffer in join_parts(parts):
            if buffer.has_labeled_records():
                model.train_slice(state, *buffer.get_records())
            record_count += buffer.record_count
            del buffer  # Otherwise it stays in memory while the next one fills.
    return record_count


class RecordBuffer:
    """Copies of records with up to MAX_CALL_BYTES of input. A bytearray grows without a second copy."""

    def __init__(self) -> None:
        # As in SlicePart, this includes records without a known label, which are not copied.
        self.record_count = 0
        self._input_bytes = 0
        # By the names of `pack_records`: the bytes of each array, and an array of its type without rows.
        self._buffers = defaultdict[str, bytearray](bytearray, offsets=bytearray(np.zeros(1, np.int64).data))
        self._templates: dict[str, np.ndarray] = {}

    def append_records(self, inputs: Inputs, labels: Labels) -> int:
        """Append the longest prefix of the records that fits, and return its length."""
        arrays = pack_records(inputs, labels)
        self._templates = self._templates or {name: array[:0].copy() for name, array in arrays.items()}
        data, offsets = arrays.pop("data", None), arrays.pop("offsets", None)
        sizes = np.arange(len(labels) + 1) * arrays["features"][0].nbytes if "features" in arrays else 0
        sizes = np.asarray(sizes if offsets is None else offsets - offsets[0] + sizes)
        count = int(sizes.searchsorted(MAX_CALL_BYTES - self._input_bytes, "right")) - 1
        if data is not None and offsets is not None:
            self._buffers["offsets"] += (offsets[1 : count + 1] + (len(self._buffers["data"]) - offsets[0])).data
            self._buffers["data"] += data[offsets[0] : offsets[count]].data
        for name, array in arrays.items():
            self._buffers[name] += array[:count].ravel().data
        self.record_count += count
        self._input_bytes += int(sizes[count])
        return count

    def has_labeled_records(self) -> bool:
        return bool(self._buffers["labels"])

    def get_records(self) -> tuple[Inputs, Labels]:
        return unpack_records(
            {
                name: np.frombuffer(self._buffers[name], template.dtype).reshape(-1, *template.shape[1:])
                for name, template in self._templates.items()
            }
        )


def join_parts(parts: Iterable[SlicePart]) -> Iterator[RecordBuffer]:
    """I1: where a buffer ends depends on the remaining records alone, and not on the segments that hold them."""
    buffer = RecordBuffer()
    for part in parts:
        buffer.record_count += part.record_count - int(np.diff(part.ranges).sum())
        for start, end in part.ranges.tolist():
            while start < end:
                start += buffer.append_records(select_inputs(part.inputs, start, end), part.labels[start:end])
                if start < end:
                    yield buffer
                    buffer = RecordBuffer()
    if buffer.record_count:
        yield buffer
