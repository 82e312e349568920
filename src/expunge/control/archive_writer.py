"""Decides when the leader writes to the ledger archive.

Only committed entries and versions are written. An archive that is ahead of the metadata store therefore proves a
rollback.

Entries, the version and finished erasures each have one write in progress at a time, so that neither of the last two
delays an acknowledgment. An append also carries the version, so an individual erasure waits for a single write, which
runs in parallel with the ledger's commit watermark and the predictors' confirmations.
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
    WriteArchiveVersion,
)
from expunge.control.history import MAX_ERASURES_PER_WRITE
from expunge.control.machine import ControlMachine

# The least time between two writes of one kind, unless an acknowledgment waits for the second.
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
        self._is_writing_version = self._is_writing_erasures = False
        # An append compares the archive with the committed state. No other write precedes the first that succeeds in a
        # term, or after a failure.
        self._needs_comparison, self._is_compared = True, False
        self._retry_time = self._version_write_time = self._erasure_write_time = -math.inf
        self._sent_change_number = machine.header.change_number
        # Whether a write has finished since the last iteration.
        self.needs_iteration = False
        if self._progress.is_enabled:
            # A leader without an archive may have purged these.
            purged_erasures = filter(None, map(machine.erasures.get_details, machine.erasures.purged))
            machine.purge.unarchived.update((details.status.id, details) for details in purged_erasures)

    def start_writes(self, now: float) -> None:
        """Call this only while the machine's state equals the committed one."""
        if self._progress.is_enabled and now >= self._retry_time:
            self._start_append()
            if self._is_compared:
                self._start_version_write(now)
                self._start_erasure_write(now)

    def handle_update(self, event: ArchiveUpdated) -> None:
        self._finish_command(event.command)
        if isinstance(event.command, AppendToArchive):
            self._is_compared = not self._needs_comparison
        elif isinstance(event.command, ArchiveFinishedErasures):
            self._machine.purge.record_archived_erasures(event.command.erasures)
        if self._is_compared:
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
        change_number = self._machine.header.change_number
        is_outdated = version > scheduled_version or change_number > self._sent_change_number
        if (
            self._machine.erasures.get_unacknowledged_version() > scheduled_version
            or (is_outdated and elapsed_seconds >= WRITE_INTERVAL_SECONDS)
            or elapsed_seconds >= PROBE_INTERVAL_SECONDS
        ):
            self._is_writing_version, self._version_write_time = True, now
            self._sent_change_number = change_number
            disk_list = self._machine.membership.encode_disk_list()
            self._commands.append(WriteArchiveVersion(version, change_number, disk_list))

    def _start_erasure_write(self, now: float) -> None:
        pending_count = len(self._machine.purge.unarchived)
        is_due = now >= self._erasure_write_time + WRITE_INTERVAL_SECONDS or pending_count >= MAX_ERASURES_PER_WRITE
        if pending_count and is_due and not self._is_writing_erasures:
            self._is_writing_erasures, self._erasure_write_time = True, now
            erasures = itertools.islice(self._machine.purge.unarchived.values(), MAX_ERASURES_PER_WRITE)
            self._commands.append(ArchiveFinishedErasures(list(erasures)))
