"""Trains models in this process on a stream of validated records. The records are kept in TMPDIR, not in memory."""

import mmap
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from expunge.cli.record_partition import RecordPartition
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.kernels.parallel import map_in_threads
from expunge.data.objects.revisions import collect_markers, merge_markers, remove_superseded_records
from expunge.data.records.placement import (
    compute_record_hashes,
    compute_shard_indexes,
    compute_slice_indexes,
    order_distinct_records,
)
from expunge.data.records.schema import concatenate_records
from expunge.errors import InvalidInputError
from expunge.models.base import Weights
from expunge.models.ensemble import Ensemble, create_ensemble
from expunge.models.registry import load_model
from expunge.models.weights import decode_weights, encode_weights
from expunge.training.audit import train_records
from expunge.training.slice_training import train_table

# An unsharded slice above this size is trained in several calls of `train_slice`, in the same order.
MAX_SLICE_PART_BYTES = 128 * 1024**2
# A slice is spilled in ranges of the record hash, which are selected by this number of its leading bits.
_HASH_RANGE_BITS = 6


class ShardWeights(NamedTuple):
    shard_index: int
    # None for a shard without records.
    weights: Weights | None
    row_count: int


def train_shards(
    tables: Iterable[pa.Table], specification: TrainingSpecification, shard_indexes: Sequence[int]
) -> Iterator[ShardWeights]:
    """Train each shard from nothing, as the cluster does. Each thread holds the records of one shard."""

    def compute_keys(table: pa.Table) -> np.ndarray:
        return compute_shard_indexes(table["user_id"], specification.ensemble)

    def train_shard(shard_index: int) -> ShardWeights:
        table = partition.read_group(shard_index)
        if table is None:
            return ShardWeights(shard_index, None, 0)
        return ShardWeights(shard_index, train_records(table, specification)[shard_index], len(table))

    with tempfile.TemporaryFile() as spill_file:
        partition = RecordPartition(tables, spill_file, compute_keys, set(shard_indexes))
        yield from map_in_threads(train_shard, shard_indexes)


def train_voters(tables: Iterable[pa.Table], specification: TrainingSpecification) -> dict[int, Weights]:
    """Return the weights of each shard that has records, as views of a mapped temporary file."""
    shard_indexes, offsets = [], [0]
    with tempfile.TemporaryFile() as file:
        for shard in train_shards(tables, specification, range(specification.ensemble.shard_count)):
            if shard.weights is not None:
                data = encode_weights(shard.weights)
                file.write(data + bytes(-len(data) % mmap.PAGESIZE))
                shard_indexes.append(shard.shard_index)
                offsets.append(file.tell())
        if not shard_indexes:
            raise InvalidInputError("there are no records to train on")
        file.flush()
        view = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    ranges = zip(shard_indexes, pairwise(offsets), strict=True)
    return {shard_index: decode_weights(view[start:end]) for shard_index, (start, end) in ranges}


def create_unsharded_specification(
    specification: TrainingSpecification, learning_rate: float | None
) -> TrainingSpecification:
    """Return `specification` for one shard. A `learning_rate` other than None replaces that model option."""
    options = specification.model.options | ({} if learning_rate is None else {"learning_rate": learning_rate})
    # `count_weighted` also improves a single model, so the comparison keeps it.
    aggregation = "count_weighted" if specification.ensemble.aggregation == "count_weighted" else "mean_logit"
    return TrainingSpecification(
        replace(specification.ensemble, shard_count=1, placement="hash", aggregation=aggregation),
        replace(specification.model, options=options),
    )


def train_unsharded_models(
    tables: Iterable[pa.Table], specification: TrainingSpecification, learning_rates: Sequence[float | None]
) -> list[Ensemble]:
    """Return one model for each learning rate, trained as a cluster with `shard_count = 1` would train it."""
    specifications = [create_unsharded_specification(specification, rate) for rate in learning_rates]
    runs = [(model, model.create_state()) for model in map(load_model, specifications)]
    for part in _iterate_slice_parts(tables, specification.ensemble):
        for model, state in runs:
            train_table(model, state, part, specification.ensemble)
    return [
        create_ensemble(unsharded).replace_voters({0: model.export_weights(state)})
        for unsharded, (model, state) in zip(specifications, runs, strict=True)
    ]


def _iterate_slice_parts(tables: Iterable[pa.Table], ensemble: EnsembleConfig) -> Iterator[pa.Table]:
    """Yield the distinct records that are not superseded, in training order: by slice, then by record hash."""
    runs = []

    def compute_keys(table: pa.Table) -> np.ndarray:
        runs.append(collect_markers([table]))
        hash_ranges = compute_record_hashes(table, ensemble)[:, 0] >> np.uint64(64 - _HASH_RANGE_BITS)
        slice_indexes = compute_slice_indexes(table, ensemble).astype(np.int64)
        keys: np.ndarray = slice_indexes << _HASH_RANGE_BITS | hash_ranges.astype(np.int64)
        return keys

    def sort_group(key: int) -> tuple[int, pa.Table]:
        table = remove_superseded_records(pa.table(partition.read_group(key)), markers).combine_chunks()
        return key >> _HASH_RANGE_BITS, table.take(order_distinct_records(compute_record_hashes(table, ensemble)))

    with tempfile.TemporaryFile() as spill_file:
        partition = RecordPartition(tables, spill_file, compute_keys)
        if not partition.list_keys():
            raise InvalidInputError("there are no records to train on")
        markers = merge_markers(runs)
        sorted_groups = map_in_threads(sort_group, partition.list_keys(), 2)
        nonempty_groups = ((index, table) for index, table in sorted_groups if table.num_rows)
        for _, groups in groupby(nonempty_groups, lambda group: group[0]):
            part_tables: list[pa.Table] = []
            part_bytes = 0
            for _, table in groups:
                if part_bytes >= MAX_SLICE_PART_BYTES:
                    yield concatenate_records(part_tables).combine_chunks()
                    part_tables, part_bytes = [], 0
                part_tables.append(table)
                part_bytes += table.nbytes
            yield concatenate_records(part_tables).combine_chunks()
