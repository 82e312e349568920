"""Moves purged erasures and old versions from the control state to the ledger, so the state does not grow with age.

Only committed values are stored, and a value leaves the control state only after the ledger has confirmed it. A reader
that asks the leader first and the ledger second therefore always finds it.
"""

from expunge.control.erasure.record_batches import select_batch
from expunge.control.events import (
    Command,
    FinishedErasuresStored,
    StoreFinishedErasures,
    StoreVersionHistory,
    VersionHistoryStored,
)
from expunge.control.machine import ControlMachine

OFFLOAD_INTERVAL_SECONDS = 0.5
MAX_ERASURES_PER_WRITE = 2000
# The iteration after a write deletes its results, each of which may have its own key.
MAX_RESULTS_PER_WRITE = 20_000
# During a wave, purged erasures stay in the control state until there are this many, or `named_shard_count` is this.
MAX_DEFERRED_ERASURES = 50_000
MAX_DEFERRED_SHARD_COUNT = 500_000


class HistoryOffloader:
    """Has one write in progress at a time, and appends its commands to `commands`."""

    def __init__(self, machine: ControlMachine, commands: list[Command]) -> None:
        self._machine = machine
        self._commands = commands
        self._next_check_time = machine.now + OFFLOAD_INTERVAL_SECONDS
        self._is_writing = False
        self._confirmation: FinishedErasuresStored | VersionHistoryStored | None = None

    @property
    def needs_iteration(self) -> bool:
        return self._confirmation is not None

    def start_write(self, now: float) -> None:
        """Call this only while the machine's state equals the committed one."""
        if self._is_writing or now < self._next_check_time:
            return
        if command := self._create_write():
            self._commands.append(command)
            self._is_writing = True
        else:
            self._next_check_time = now + OFFLOAD_INTERVAL_SECONDS

    def handle_confirmation(self, event: FinishedErasuresStored | VersionHistoryStored) -> None:
        self._confirmation = event

    def forget_stored_history(self) -> None:
        """In an iteration, remove from the control state what the ledger has confirmed."""
        match self._confirmation:
            case None:
                return
            case FinishedErasuresStored(erasure_ids):
                self._machine.erasures.forget_erasures(erasure_ids)
            case VersionHistoryStored(version):
                self._machine.versions.forget_history(version)
        self._confirmation, self._is_writing = None, False

    def _create_write(self) -> Command | None:
        versions, erasures = self._machine.versions, self._machine.erasures
        if versions.has_history_to_archive():
            return StoreVersionHistory(versions.get_history())
        # These writes would compete with a wave's appends for the ledger and for the leader's event loop.
        is_deferred = len(erasures.unenforced) > 1 and erasures.named_shard_count < MAX_DEFERRED_SHARD_COUNT
        if len(erasures.purged) < (MAX_DEFERRED_ERASURES if is_deferred else 1):
            return None
        selected = select_batch(erasures.purged.values(), MAX_ERASURES_PER_WRITE, MAX_RESULTS_PER_WRITE)
        erasure_ids = [erasure.record.status.id for erasure in selected]
        # A record leaves the control state only once the archive has it too, since no later leader would copy it.
        if not self._machine.purge.unarchived.keys().isdisjoint(erasure_ids):
            return None
        return StoreFinishedErasures([details for key in erasure_ids if (details := erasures.get_details(key))])
