"""A simulated cluster that starts on the disks of an earlier one, with retention and real tombstone caches."""

import math

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from expunge import formats
from expunge.recovery.evidence import ArchiveContents, LedgerContents
from expunge.services.tombstone_follower import TombstoneFollower
from expunge.storage.ledger import client as ledger
from tests.simulation.archive import ArchiveServer
from tests.simulation.checker import Checker, Enforcement, ViolationError
from tests.simulation.cluster import Cluster
from tests.simulation.ledger import InMemoryDatabase, LedgerState
from tests.simulation.recovery.execution import DirectStorage, read_state, run_without_waiting
from tests.simulation.recovery.survivors import USERS, list_erased_users, list_expired_users
from tests.simulation.storage import MetadataServer, decode_tombstones
from tests.simulation.trainer import Trainer

# The first two words of each user's tombstone.
USER_HASHES = np.array([(user, 0) for user in USERS], np.uint64)


class TombstoneCache:
    """The real TombstoneFollower of a machine that stays up through every recovery."""

    def __init__(self):
        self.cluster = None
        self.follower = TombstoneFollower(self, bytes(32), None)

    async def read_ancestors(self, after_sequence, head):
        entries = reversed(self.cluster.ledger.list_chain(head).values())
        return [ledger.create_entry_item(entry) for entry in entries if entry.sequence > after_sequence]


class CachingTrainer(Trainer):
    def select_erased_users(self, snapshot):
        index = run_without_waiting(self.cluster.tombstones.follower.load_index(snapshot.ledger_head))
        erased_users = index.match_records(USER_HASHES, None, snapshot.erasure_sequence).rows.tolist()
        return list_expired_users(snapshot.cutoff_day).union(erased_users)


class RecoveredLedger(LedgerState):
    def load_items(self, items):
        for disk in self.disks.values():
            database = InMemoryDatabase(disk, bytes(32))
            database.open()
            database.write_items(items)
            database.set_initialized()

    def record_items(self, node_name, items):
        super().record_items(node_name, [item for item in items if item.value])  # A revocation has no value.

    def _record_entry(self, head, entry):
        if formats.LedgerHead(head.sequence - 1, entry.parent_digest) in self._erased_users:  # It follows no gap.
            super()._record_entry(head, entry)


class RecoveredChecker(Checker):
    def __init__(self, cluster):
        super().__init__(cluster)
        self.disk_catalog = None
        self._loaded_version, self._loaded_ids = 0, set()

    def load_state(self, state, metadata, finished_statuses):
        """Start from the committed `state`, and check it like any commit."""
        self.state, self.commit_number, self.ledger_head = dict(state.stored), state.commit_number, state.ledger.head
        self.ensembles = state.shards.catalog
        self.shards = {
            item.record.index: item.record for item in state.shards if f"shard/{item.record.index}" in self.state
        }
        self.batches = {str(batch.number): batch.object.reference for batch in state.batches}
        self._record_references()
        self.statuses = {
            status.id: status for status in (*finished_statuses, *(item.status for item in state.ledger.erasures))
        }
        for entry in self._cluster.ledger.list_chain(self.ledger_head).values():
            for erasure in entry.erasures:
                if erasure.id not in self.statuses:
                    raise ViolationError("P1", f"erasure {erasure.id} has no status after the recovery")
                status, users = self.statuses[erasure.id], frozenset(decode_tombstones(erasure.tombstones))
                self._erasure_users[erasure.id] = users
                self._acknowledged_users |= users if status.acknowledged_at else set()
                self._purged_users |= users if status.purged_at else set()
                if not status.acknowledged_at:
                    self._deadlines[erasure.id] = math.inf  # The cluster was down for an unknown time.
                    self._loaded_ids.add(erasure.id)
                    self._unenforced_ids.append((erasure.id, entry.sequence))
        for name, disk in self._cluster.disks.items():
            self.check_written_objects(name, disk.keys)
        if formats.VERSION_KEY in metadata:
            self._loaded_version = state.version_history.version
            self.version = self._loaded_version - 1
            self._record_version(metadata)
        self._record_enforcements(0)

    def _record_acknowledgment(self, status, users):
        if status.id in self._loaded_ids:
            # The enforcing commit may precede this checker. Every version since the given one must still be clean.
            status = replace(status, first_clean_version=max(status.first_clean_version, self._loaded_version))
            self._enforcements[status.id] = Enforcement(0, status.first_clean_version)
            self.counters["acknowledgment after a recovery"] += 1
        super()._record_acknowledgment(status, users)

    def record_view(self, view):
        self.disk_catalog = view.catalog or self.disk_catalog
        return super().record_view(view)


class RecoveredCluster(Cluster):
    """Succeeds `previous` on `disks`. `archive` is ArchiveContents, or None if it is new or lost."""

    def __init__(self, previous, disks, archive, tombstones, generation):
        self._is_loaded, world, config = False, previous.world, previous.config
        super().__init__(world)
        self.config, self.lease_settings = config, previous.lease_settings
        self.quorum, self.quorum_changes = previous.quorum, previous.quorum_changes
        # A worker differs from a trainer only in ways that the other seeds cover.
        self.names = {role: names for role, names in previous.names.items() if role != "worker"}
        self.catalog, self.generation, self.reported_ids = disks.contents, generation, frozenset()
        self.tombstones, tombstones.cluster = tombstones, self
        for disk in self.disks.values():
            disk.keys = set(disks.object_keys)
        self.checker = RecoveredChecker(self)
        self.checker.disk_catalog = disks.catalog
        self.metadata = MetadataServer(world, self.checker)
        self.metadata.values = dict(disks.metadata)
        self.ledger = RecoveredLedger(self, self.names["ledger"])
        self.ledger.load_items([item for _, item in sorted(disks.ledger_items.items())])
        _, state = run_without_waiting(read_state(config, DirectStorage(disks, 0)))
        self.checker.load_state(state, disks.metadata, self.ledger.archived_erasures.values())
        self.archive = ArchiveServer(self)
        self._prepare_archive(archive or ArchiveContents(LedgerContents(), 0, 0), state, disks)
        self._is_loaded = True
        for names in self.names.values():
            for name in names:
                self.start_process(name)

    def _prepare_archive(self, contents, state, disks):
        """A model of ArchiveClient.prepare_archive, and of the back-fill that follows it."""
        archive, erasures = self.archive, {item.status.id: item for item in contents.ledger.erasures}
        archive.head, archive.version = state.ledger.head, self.checker.version
        archive.change_number = contents.change_number
        archive.finished_erasures = erasures if contents.ledger.head in self.ledger.list_chain(archive.head) else {}
        for item in disks.ledger_items.values():
            if item.key.startswith(ledger.FINISHED_ERASURE_PREFIX) and item.value:
                details = msgpack.decode(item.value, type=formats.ErasureDetails)
                if details.status.purged_at and details.status.id in self.checker.statuses:
                    archive.finished_erasures[details.status.id] = details

    def _register_old_predictor(self):
        """No recovery starts from release 0.2.0 here."""

    def start_process(self, name):
        if self._is_loaded and name.startswith("trainer"):
            CachingTrainer(self, name)
        elif self._is_loaded:
            super().start_process(name)

    def list_voting_users(self):
        models = (shard.model for shard in self.checker.shards.values() if shard.model)
        return frozenset().union(*(self.catalog[model.reference.key].users for model in models))

    def list_removed_users(self):
        """Return the erased users and the expired ones."""
        entries = self.ledger.list_chain(self.checker.ledger_head).values()
        return list_erased_users(entries) | list_expired_users(formats.find_cutoff_day(entries))

    def find_unfinished_training(self):
        removed_users = self.list_removed_users()
        if stale_users := self.list_voting_users() & removed_users:
            return f"the erased or expired users {sorted(stale_users)} still vote"
        self.checker.accepted_records = {item for item in self.checker.accepted_records if item[0] not in removed_users}
        return super().find_unfinished_training()
