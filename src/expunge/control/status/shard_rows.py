"""The shards of one ensemble as a status shows them, and their totals. An update visits only those that have changed.

A shard's row can change only if the dispatcher examines it, or while it has an attempt or a pending erasure.
"""

from typing import cast

import numpy as np
from msgspec.structs import replace

from expunge.api import ShardStatus, convert_time
from expunge.catalog import get_local_index
from expunge.control.machine import ControlMachine
from expunge.control.scheduler import get_job_priority, get_train_attempt
from expunge.control.scheduling.job_classes import RETRAIN
from expunge.control.state.entities import Shard

NO_BATCH_NUMBER = np.iinfo(np.int64).max
_COLUMNS = np.dtype(
    [
        ("record_count", "i8"),
        ("undated_count", "i8"),
        ("untrained_batch_number", "i8"),
        ("full_training_seconds", "f8"),
        ("is_voting", "?"),
        ("is_empty", "?"),
        ("needs_job", "?"),
        ("has_error", "?"),
        ("has_failed_audit", "?"),
    ]
)


class ShardRows:
    def __init__(self, machine: ControlMachine, shards: list[Shard]) -> None:
        self.shards = shards
        self.rows = cast(list[ShardStatus], [None] * len(shards))
        self.columns = np.zeros(len(shards), _COLUMNS)
        self._machine = machine
        self._replace_rows(dict.fromkeys(shards))
        self._update_queue()

    def update_rows(self) -> None:
        """Call this only for the promoted ensemble, and only on one instance for each machine."""
        machine = self._machine
        shards = machine.dispatcher.take_examined_shards() | machine.transitions.changed_shards
        shards |= dict.fromkeys(machine.trainers.open_shards.values())
        self._replace_rows({shard: None for shard in shards if shard.is_promoted and shard in machine.shards})
        self._update_queue()

    def select_shards(self, column_name: str) -> list[Shard]:
        return list(map(self.shards.__getitem__, np.flatnonzero(self.columns[column_name]).tolist()))

    def sum_column(self, column_name: str) -> int:
        return int(self.columns[column_name].sum())

    def _replace_rows(self, shards: dict[Shard, None]) -> None:
        rows = [_create_row(shard, self._machine.now) for shard in shards]
        for row in rows:
            self.rows[row.index] = row
        if rows:
            self.columns[[row.index for row in rows]] = list(map(_create_columns, shards))

    def _update_queue(self) -> None:
        """A shard that waits for a retrain is not examined for each later erasure, or when another leaves the queue."""
        if not self.shards[0].is_promoted:
            return
        machine, rows = self._machine, self.rows
        backlog, changed_shards = machine.dispatcher.get_backlog(RETRAIN), machine.transitions.changed_shards
        priorities = sorted(
            (shard not in changed_shards and backlog.get(shard)) or get_job_priority(shard)
            for shard in machine.erasures.untrained_shards.values()
            if not get_train_attempt(shard)
        )
        first_index = self.shards[0].record.index
        for position, priority in enumerate(priorities, 1):
            index = priority.shard_index - first_index
            queued_count = len(self.shards[index].unenforced)
            rows[index] = replace(rows[index], queue_position=position, queued_erasures=queued_count)


class PromotedRows:
    """Keeps the rows of the promoted ensemble from one status to the next."""

    def __init__(self, machine: ControlMachine) -> None:
        self._machine = machine
        self._rows: ShardRows | None = None

    def get_current_rows(self) -> ShardRows:
        # A change of the catalog replaces the list.
        if self._rows is None or self._rows.shards is not self._machine.shards.promoted:
            self._rows = ShardRows(self._machine, self._machine.shards.promoted)
        else:
            self._rows.update_rows()
        return self._rows


def _get_drop_reason(shard: Shard) -> str:
    if shard.record.has_failed_audit:
        return "failed_audit"
    if shard.record.training_count == 0 or shard.record.slice_count == 0:
        return "first_training"
    return "erasure" if shard.record.required_sequence > shard.record.trained_sequence else "no_model"


def _create_row(shard: Shard, now: float) -> ShardStatus:
    record, model, attempt = shard.record, shard.record.model, shard.attempt
    return ShardStatus(
        index=get_local_index(record.index),
        state="voting" if model else "empty" if shard.is_empty else "dropped",
        model_digest=model.weights_digest.hex() if model else None,
        record_count=record.record_count,
        erasure_sequence=record.trained_sequence,
        job=attempt.job.kind if attempt else None,
        queued_erasures=len(shard.unenforced),
        slice_count=record.slice_count,
        training_count=record.training_count,
        last_trained_slice_count=record.last_trained_slice_count,
        has_failed_audit=record.has_failed_audit,
        error=shard.error,
        last_audit_at=convert_time(record.last_audit_at),
        drop_reason=None if model or shard.is_empty else _get_drop_reason(shard),
        job_seconds=round(now - attempt.start_time, 1) if attempt else None,
    )


def _create_columns(shard: Shard) -> tuple[float, ...]:
    record, batch_number = shard.record, shard.get_untrained_batch_number()
    return (
        record.record_count,
        record.undated_count,
        NO_BATCH_NUMBER if batch_number is None else batch_number,
        shard.full_training_seconds,
        record.model is not None,
        shard.is_empty,
        bool(shard.untrained) or shard.needs_model,
        shard.error is not None,
        record.has_failed_audit,
    )
