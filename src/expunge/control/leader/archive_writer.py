"""Decides when the leader writes to the ledger archive.

Only committed entries and versions are written. An archive that is ahead of the metadata store therefore proves a
rollback.

Entries, the version and the change number each have one write in progress at a time. An append also carries the
version, and runs in parallel with the ledger's commit watermark and the predictors' confirmations. An acknowledgment
then waits for the write of its record (`erasure/tracker.py`), which waits for no write of another erasure's.
"""

import math
from typing import NamedTuple

from expunge.control.erasure.record_batches import select_batch
from expunge.control.events import (
    AppendToArchive,
    ArchiveCommand,
    ArchiveCommandFailed,
    ArchiveFinishedErasures,
    ArchiveUpdated,
    Command,
    WriteArchiveChangeNumber,
    WriteArchiveVersion,
)
from expunge.control.leader.history import MAX_ERASURES_PER_WRITE
from expunge.control.machine import ControlMachine
from expunge.formats import ErasureDetails

# The least time between two writes of the version, unless an erasure waits for the second.
WRITE_INTERVAL_SECONDS = 0.25
# An idle leader repeats the version at this interval, so that the health shows an outage before an erasure meets it.
PROBE_INTERVAL_SECONDS = 5
# The records of a wave of 500,000 ids in ten lists fit into one write.
MAX_RESULTS_PER_WRITE = 50_000
# Only one of them at a time has purged erasures, for which no client waits.
MAX_RECORD_WRITE_COUNT = 4


class _RecordWrite(NamedTuple):
    records: list[ErasureDetails]
    # The archive must have this version first.
    required_version: int


def _has_purge(records: list[ErasureDetails]) -> bool:
    return any(details.status.purged_at is not None for details in records)


class ArchiveWriter:
    """Appends its commands to `commands`."""

    def __init__(self, machine: ControlMachine, commands: list[Command]) -> None:
        self._machine = machine
        self._progress = machine.archive
        self._commands = commands
        self._append: AppendToArchive | None = None
        self._is_writing_version = self._is_writing_change_number = False
        # An append compares the archive with the committed state. No other write precedes the first that succeeds in a
        # term, or after a failure.
        self._needs_comparison, self._is_compared = True, False
        self._retry_time = self._version_write_time = -math.inf
        self._unsent_writes: list[_RecordWrite] = []
        # These two cover the writes of records that are unsent or in progress. An erasure is in one at most.
        self._record_write_count = 0
        self._written_ids: set[str] = set()
        self._is_writing_purges = False
        # Whether a write has finished since the last iteration.
        self.needs_iteration = False
        # An earlier leader may have purged these with another archive, or before 0.8.0 without one.
        purged_erasures = filter(None, map(machine.erasures.get_details, machine.erasures.purged))
        machine.purge.unarchived.update((details.status.id, details) for details in purged_erasures)

    def start_writes(self, now: float) -> None:
        """Call this only while the machine's state equals the committed one."""
        if now >= self._retry_time:
            self._start_append()
            if self._is_compared:
                self._start_change_number_write()
                self._start_record_writes()
                self._start_version_write(now)

    def handle_update(self, event: ArchiveUpdated) -> None:
        self._finish_command(event.command)
        if isinstance(event.command, AppendToArchive):
            self._is_compared = not self._needs_comparison
        elif isinstance(event.command, ArchiveFinishedErasures):
            self._machine.erasures.confirm_copies(event.command.erasures)
            for details in event.command.erasures:
                self._machine.purge.unarchived.pop(details.status.id, None)
        if isinstance(event.command, WriteArchiveChangeNumber):
            # This write checks neither the archive's marker nor its claims, so it confirms nothing else.
            self._progress.record_change_number(event.command.change_number)
        elif self._is_compared:
            self._progress.record_write(event.sequence, event.version)
        self.needs_iteration = True

    def handle_failure(self, event: ArchiveCommandFailed, now: float) -> None:
        self._finish_command(event.command)
        self._needs_comparison, self._is_compared = True, False
        self._progress.error = event.message
        self._retry_time = now + WRITE_INTERVAL_SECONDS

    def _finish_command(self, command: ArchiveCommand) -> None:
        match command:
            case AppendToArchive():
                self._append = None
            case WriteArchiveVersion():
                self._is_writing_version = False
            case WriteArchiveChangeNumber():
                self._is_writing_change_number = False
            case ArchiveFinishedErasures():
                self._record_write_count -= 1
                self._is_writing_purges &= not _has_purge(command.erasures)
                self._written_ids.difference_update(details.status.id for details in command.erasures)

    def _start_append(self) -> None:
        head = self._machine.header.ledger_head
        if self._append is None and (self._needs_comparison or head.sequence > self._progress.sequence):
            self._needs_comparison = False
            version, change_number = self._machine.versions.header.version, self._machine.header.change_number
            disk_list = self._machine.membership.encode_disk_list()
            self._append = AppendToArchive(head, version, [*self._progress.recent_entries], change_number, disk_list)
            self._commands.append(self._append)

    def _start_version_write(self, now: float) -> None:
        if self._is_writing_version:
            return
        version, elapsed_seconds = self._machine.versions.header.version, now - self._version_write_time
        if self._append is None:
            scheduled_version = self._progress.version
        elif self._append.head == self._machine.header.ledger_head:
            scheduled_version = max(self._progress.version, self._append.version)
        else:
            scheduled_version = version  # The next append carries it.
        if (
            self._machine.erasures.get_unreported_version() > scheduled_version
            or (version > scheduled_version and elapsed_seconds >= WRITE_INTERVAL_SECONDS)
            or elapsed_seconds >= PROBE_INTERVAL_SECONDS
        ):
            self._is_writing_version, self._version_write_time = True, now
            self._commands.append(WriteArchiveVersion(version, self._machine.membership.encode_disk_list()))

    def _start_change_number_write(self) -> None:
        change_number = self._machine.header.change_number
        if not self._is_writing_change_number and change_number > self._progress.change_number:
            self._is_writing_change_number = True
            self._commands.append(WriteArchiveChangeNumber(change_number, self._machine.membership.encode_disk_list()))

    def _start_record_writes(self) -> None:
        if not self._progress.is_shared:
            return
        if self._record_write_count < MAX_RECORD_WRITE_COUNT:
            records = self._select_records(includes_purged=self._progress.is_verified and not self._is_writing_purges)
            # Only the version shows that a snapshot lacks the retrained models. Its write began with its commit, and
            # the term's first append has covered the models of earlier terms.
            if (version := self._machine.erasures.retrained_version) > self._progress.version:
                self._add_record_write([item for item in records if item.status.get_state() == "retrained"], version)
                records = [item for item in records if item.status.id not in self._written_ids]
            self._add_record_write(records, 0)
        writes, self._unsent_writes = self._unsent_writes, []
        for write in writes:
            if write.required_version <= self._progress.version:
                self._commands.append(ArchiveFinishedErasures(write.records))
            else:
                self._unsent_writes.append(write)

    def _select_records(self, includes_purged: bool) -> list[ErasureDetails]:
        erasures, unarchived = self._machine.erasures, self._machine.purge.unarchived
        records = erasures.list_uncopied_records(
            MAX_ERASURES_PER_WRITE, includes_purged, MAX_RESULTS_PER_WRITE, self._written_ids
        )
        if includes_purged:
            records += select_batch(unarchived.values(), MAX_ERASURES_PER_WRITE - len(records), MAX_RESULTS_PER_WRITE)
        return records

    def _add_record_write(self, records: list[ErasureDetails], required_version: int) -> None:
        if records:
            self._unsent_writes.append(_RecordWrite(records, required_version))
            self._record_write_count += 1
            self._is_writing_purges |= _has_purge(records)
            self._written_ids.update(details.status.id for details in records)
