"""A model of the ledger archive, and the check that an erasure would survive a rollback of every disk."""

from collections import deque

from expunge.control import events
from expunge.control.machine import ControlMachine
from expunge.formats import LedgerHead
from expunge.recovery.commit import create_recovery_commit
from expunge.recovery.evidence import ArchiveContents, Evidence, Inventory, LedgerContents, OldState
from expunge.recovery.plan import plan_recovery
from expunge.storage.ledger.client import get_record_order
from tests.simulation.checker import ViolationError
from tests.simulation.kernel import Process

SNAPSHOT_COUNT = 8


class ArchiveServer(Process):
    def __init__(self, cluster):
        super().__init__(cluster.world, "archive")
        self._cluster = cluster
        self.head, self.version, self.finished_erasures = LedgerHead(), 0, {}
        self.change_number, self._stored_statuses = 0, set()
        # Until this time, a fault may delay the writes to the archive, and so the acknowledgments.
        self.recovery_time = 0.0
        self._snapshots = deque(maxlen=SNAPSHOT_COUNT)

    def execute_command(self, command, send_reply):
        checker = self._cluster.checker
        if isinstance(command, events.ArchiveFinishedErasures):
            for details in command.erasures:  # A deposed leader may write an earlier state late.
                self._stored_statuses.add(details.status)
                stored = self.finished_erasures.get(details.status.id, details)
                if get_record_order(details.status) >= get_record_order(stored.status):
                    self.finished_erasures[details.status.id] = details
        if isinstance(command, events.AppendToArchive | events.WriteArchiveVersion):
            self.version = max(self.version, command.version)
        if isinstance(command, events.AppendToArchive | events.WriteArchiveChangeNumber):
            self.change_number = max(self.change_number, command.change_number)
        if isinstance(command, events.AppendToArchive) and command.head.sequence > self.head.sequence:
            self.head = command.head
        if self.head.sequence > checker.ledger_head.sequence or self.version > checker.version:
            raise ViolationError("archive", f"{self.head} or {self.version=} is archived before its commit")
        send_reply(events.ArchiveUpdated(command, self.head.sequence, self.version))

    def has_erasure(self, erasure_id):
        details = self.finished_erasures.get(erasure_id)
        return details is not None and details.status.purged_at is not None

    def check_status_is_durable(self, status):
        """`status` reports a new state, which must survive the loss of the metadata store."""
        if status not in self._stored_statuses:
            raise ViolationError("archive", f"only the metadata store has {status}")

    def take_snapshot(self):
        self._snapshots.append(dict(self._cluster.checker.state))

    def check_rollback(self, erasure_state, users):
        """An erasure of `users` has just reached `erasure_state`. Recover a recent snapshot, and check its voters."""
        cluster = self._cluster
        if not self._snapshots or erasure_state not in ("acknowledged", "purged"):
            return
        machine = ControlMachine(cluster.config, self._recover_state(self.random.choice(self._snapshots)), 0, 0, 0)
        for model in (shard.record.model for shard in machine.shards if shard.is_voting):
            if stale_users := cluster.catalog[model.reference.key].users & users:
                raise ViolationError("P2", f"a rollback brings back the {erasure_state} users {sorted(stale_users)}")

    def read_contents(self):
        ledger = LedgerContents(
            self._cluster.ledger.list_chain(self.head), self.version, self.head, [*self.finished_erasures.values()]
        )
        return ArchiveContents(ledger, self.version, self.change_number)

    def _recover_state(self, stored):
        state = OldState(self._cluster.config, stored, 1)
        evidence = Evidence(
            config=self._cluster.config,
            unix_time=0,
            nodes=LedgerContents(self._cluster.ledger.list_chain(state.header.ledger_head)),
            metadata=state,
            inventory=Inventory(readable_keys=set(state.list_root_keys())),
            archives=[self.read_contents()],
        )
        if not evidence.requires_new_epoch():
            return stored
        self._cluster.checker.counters["recovery from the archive"] += 1
        return create_recovery_commit(evidence, plan_recovery(evidence)).state
