"""A model of the ledger archive, and the check that an erasure would survive a rollback of every disk."""

from collections import deque

from msgspec import msgpack

from expunge.control import events, rollback
from expunge.control.machine import ControlMachine
from expunge.control.versions import VERSION_RECORD_KEY
from expunge.formats import EPOCH_SHIFT, LedgerHead, VersionHeader
from tests.simulation.checker import ViolationError
from tests.simulation.kernel import Process

SNAPSHOT_COUNT = 8


class ArchiveServer(Process):
    def __init__(self, cluster):
        super().__init__(cluster.world, "archive")
        self._cluster = cluster
        self.is_enabled = self.random.random() < 0.5
        self.head, self.version, self.finished_erasures = LedgerHead(), 0, {}
        # Until this time, a fault may make an acknowledgment give up on the archive.
        self.recovery_time = 0.0
        self._snapshots = deque(maxlen=SNAPSHOT_COUNT)

    def execute_command(self, command, send_reply):
        checker = self._cluster.checker
        if isinstance(command, events.ArchiveFinishedErasures):
            self.finished_erasures.update((details.status.id, details) for details in command.erasures)
        else:
            self.version = max(self.version, command.version)
        if isinstance(command, events.AppendToArchive) and command.head.sequence > self.head.sequence:
            self.head = command.head
        if self.head.sequence > checker.ledger_head.sequence or self.version > checker.version:
            raise ViolationError("archive", f"{self.head} or {self.version=} is archived before its commit")
        send_reply(events.ArchiveUpdated(command, self.head.sequence, self.version))

    def has_erasure(self, erasure_id):
        return not self.is_enabled or erasure_id in self.finished_erasures

    def take_snapshot(self):
        if self.is_enabled:
            self._snapshots.append(dict(self._cluster.checker.state))

    def check_rollback(self, erasure_state, users):
        """An erasure of `users` has just reached `erasure_state`. Recover a recent snapshot, and check its voters."""
        cluster = self._cluster
        has_recent_fault = self.world.time < max(self.recovery_time, cluster.checker.control_recovery_time)
        is_protected = erasure_state == "purged" or (erasure_state == "acknowledged" and not has_recent_fault)
        if not self._snapshots or not is_protected:
            return
        machine = ControlMachine(cluster.config, self._recover_state(self.random.choice(self._snapshots)), 0, 0, 0)
        for model in (shard.record.model for shard in machine.shards if shard.is_voting):
            if stale_users := cluster.catalog[model.reference.key].users & users:
                raise ViolationError("P2", f"a rollback brings back the {erasure_state} users {sorted(stale_users)}")

    def _recover_state(self, stored):
        entries, head, snapshot_head = [], self.head, rollback.load_header(stored).ledger_head
        while head.sequence > snapshot_head.sequence:
            entries.insert(0, self._cluster.ledger.entries[head])
            head = LedgerHead(head.sequence - 1, entries[0].parent_digest)
        version = msgpack.decode(stored[VERSION_RECORD_KEY], type=VersionHeader).version
        if rollback.classify_archive(entries, [], self.version, version) is not rollback.ArchiveRelation.AHEAD:
            return stored
        self._cluster.checker.counters["recovery from the archive"] += 1
        lost = rollback.LostHistory(entries, self.head if entries else snapshot_head, self.finished_erasures)
        return rollback.create_recovery_commit(stored, self._cluster.config, lost, 1 << EPOCH_SHIFT).state
