"""Decides when the leader writes to the ledger archive.

Only committed entries and versions are written. An archive that is ahead of the metadata store therefore proves a
rollback.

Entries, the version, the change number and the records of erasures each have one write in progress at a time. An append
also carries the version, and runs in parallel with the ledger's commit watermark and the predictors' confirmations. An
acknowledgment then waits for the write of its record (`erasures.py`).
"""

import itertools
import math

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


class ArchiveWriter:
    """Appends its commands to `commands`."""

    def __init__(self, machine: ControlMachine, commands: list[Command]) -> None:
        self._machine = machine
        self._progress = machine.archive
        self._commands = commands
        self._append: AppendToArchive | None = None
        self._is_writing_version = self._is_writing_change_number = self._is_writing_erasures = False
        # An append compares the archive with the committed state. No other write precedes the first that succeeds in a
        # term, or after a failure.
        self._needs_comparison, self._is_compared = True, False
        self._retry_time = self._version_write_time = -math.inf
        # The records of the next write, and the version that the archive must have before it.
        self._next_records: list[ErasureDetails] = []
        self._required_version = 0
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
                self._start_erasure_write()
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
                self._is_writing_erasures = False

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

    def _start_erasure_write(self) -> None:
        if self._is_writing_erasures or not self._progress.is_shared:
            return
        if not self._next_records:
            machine, includes_purged = self._machine, self._progress.is_verified
            records = machine.erasures.list_uncopied_records(MAX_ERASURES_PER_WRITE, includes_purged)
            if includes_purged:
                records += itertools.islice(machine.purge.unarchived.values(), MAX_ERASURES_PER_WRITE - len(records))
            self._next_records = records
            if any(details.status.get_state() == "retrained" for details in records):
                # Only the version shows that a snapshot lacks the retrained models. Its write began with its commit,
                # and the term's first append has covered the models of earlier terms.
                self._required_version = machine.erasures.retrained_version
        if self._next_records and self._required_version <= self._progress.version:
            self._commands.append(ArchiveFinishedErasures(self._next_records))
            self._is_writing_erasures, self._next_records = True, []
