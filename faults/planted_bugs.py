"""Bugs that the harness can plant in the product, to show that the checker finds them."""

import asyncio
import math
import threading
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from expunge.catalog import get_local_index

Function = Callable[..., Any]


class PlantedBug(NamedTuple):
    # The promise that the checker must report.
    promise: str
    # "module:qualified name", within the package `expunge`.
    target: str
    wrap_function: Callable[[Function], Function]
    # The name of the scenario that exposes the bug. Without one, the first ingest and erasure of every run do.
    scenario: str | None = None
    # The further flags of the run that exposes the bug.
    flags: tuple[str, ...] = ()


def _return_true(function: Function) -> Function:
    return lambda *arguments: True


def _ignore_slice_digest(append_key: Function) -> Function:
    return lambda chain, slice_digest: append_key(chain, b"")


def _return_infinity(function: Function) -> Function:
    return lambda *arguments: math.inf


def _reverse_rows(train_parts: Function) -> Function:
    def train_reversed(model: Any, state: Any, parts: Any, *arguments: Any) -> Any:
        rows = [(part, row) for part in parts for start, end in part.ranges.tolist() for row in range(start, end)]
        parts = [part._replace(ranges=np.array([[row, row + 1]]), record_count=1) for part, row in reversed(rows)]
        return train_parts(model, state, parts, *arguments)

    return train_reversed


def _drop_last_row(write_batch: Function) -> Function:
    """The initial records are spared, so that the controls still hold."""
    return lambda ingestor, table, attempt: write_batch(ingestor, table[:-1] if 1 < len(table) < 99 else table, attempt)


def _keep_voter(replace_model: Function) -> Function:
    return lambda transitions, shard, model: model and replace_model(transitions, shard, model)


def _keep_checkpoints(delete: Function) -> Function:
    return lambda directory, group, keys: delete(directory, group, [key for key in keys if "checkpoint" not in key])


def _select_by_ledger_indexes(find_erased_partitions: Function) -> Function:
    """Apply new tombstones only if the ledger lists the shard's index, although that is another layout's."""

    def find_partitions(reader: Any, after_sequence: int) -> Any:
        snapshot = reader._snapshot
        index = get_local_index(snapshot.shard_index)
        if reader._tombstones.is_shard_named(index, after_sequence, snapshot.erasure_sequence):
            yield from find_erased_partitions(reader, after_sequence)

    return find_partitions


def _skip_write(write: Function) -> Function:
    return lambda *arguments: asyncio.sleep(0)


def _do_nothing(function: Function) -> Function:
    return lambda *arguments: None


def _hold_shared_lock(function: Function) -> Function:
    """Serialize the calls of all instances, as `functools.cached_property` does before Python 3.12."""
    lock = threading.RLock()

    def call_with_lock(*arguments: Any) -> Any:
        with lock:
            return function(*arguments)

    return call_with_lock


def _report_degraded_as(health: str) -> Callable[[Function], Function]:
    def wrap_function(compute_health: Function) -> Function:
        return lambda problems: health if (result := compute_health(problems)) == "degraded" else result

    return wrap_function


PLANTED_BUGS = {
    "lost_archive": PlantedBug("P1", "storage.ledger.client:Ledger.put_erasures", _skip_write, "archived_erasure"),
    "fence_keeps_voter": PlantedBug(
        "P2", "control.shards:ShardTransitions._replace_model", _keep_voter, "frozen_trainers"
    ),
    "early_acknowledgment": PlantedBug(
        "P2",
        "control.versions.acknowledgment:GrantorTracker.get_enforced_version",
        _return_infinity,
        "isolated_predictor",
    ),
    "tombstones_by_another_layout": PlantedBug(
        "P2", "training.shard_records:ShardReader.find_erased_partitions", _select_by_ledger_indexes, "second_layout"
    ),
    "no_lease_check": PlantedBug("P2", "control.quorum.lease:Lease.is_held", _return_true, "isolated_predictor"),
    "no_round_without_token": PlantedBug(
        "P3", "control.quorum.lease:Lease.has_checked_since", _return_true, "isolated_predictor"
    ),
    "ignored_token": PlantedBug("P3", "control.quorum.lease:Lease.has_reached", _return_true, "isolated_predictor"),
    "reversed_slice": PlantedBug("P5", "training.slice_training:train_parts", _reverse_rows),
    "checkpoint_by_position": PlantedBug("P7", "training.checkpoints:CheckpointChain.append_key", _ignore_slice_digest),
    "lost_record": PlantedBug("P7", "services.gateway.ingest:Ingestor._write_batch", _drop_last_row),
    "leader_never_resigns": PlantedBug(
        "P7", "control.quorum.reachability:Reachability.check_majority", _return_true, "unreachable_leader"
    ),
    "read_under_shared_lock": PlantedBug(
        "P7", "training.shard_records:ShardReader._find_obsolete_positions", _hold_shared_lock, "corrected_wave"
    ),
    "unswept_checkpoints": PlantedBug("P8", "services.store.directory:ObjectDirectory.delete", _keep_checkpoints),
    # Within the default write delay, the old objects occupy the blocks that a retrain would otherwise reuse.
    "uncleared_buffers": PlantedBug(
        "P8", "services.store.buffer_pool:Buffer.clear", _do_nothing, "archived_erasure", ("--shipped-defaults",)
    ),
    "unswept_buffers": PlantedBug("P8", "services.store.directory:ObjectDirectory._release_buffers", _skip_write),
    "healthy_despite_failures": PlantedBug(
        "health", "control.status.health:compute_health", _report_degraded_as("healthy"), "frozen_predictor"
    ),
    "down_despite_successes": PlantedBug(
        "health", "control.status.health:compute_health", _report_degraded_as("down"), "frozen_predictor"
    ),
}
