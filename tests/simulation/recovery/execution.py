"""Runs a start or a restore on stopped disks: the real plan and its executor. Only the objects are a model."""

import dataclasses
import functools
from collections import defaultdict
from types import SimpleNamespace

from msgspec.structs import replace

from expunge.catalog import get_ensemble_id
from expunge.control.state.entities import BatchRecord
from expunge.data.tombstones.sealing import RouteCipher
from expunge.formats import (
    BATCH_GROUP,
    Batch,
    BatchObject,
    ObjectReference,
    ShardCopy,
    create_object_key,
    get_shard_group,
)
from expunge.recovery.evidence import BackupContents, Evidence, Inventory, LedgerContents, OldState, StoredManifest
from expunge.recovery.execution import PlanExecutor
from expunge.recovery.history import get_attempt_id
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.recovery.plan import plan_recovery
from expunge.storage.ledger.client import Ledger, create_entry_item
from expunge.storage.metadata.commit_log import CommitLog, read_position
from tests.simulation.ensembles import create_routes, get_shard_index
from tests.simulation.recovery.survivors import get_key_shard_index, is_named, list_erased_users, list_expired_users
from tests.simulation.storage import decode_tombstones


class CrashError(Exception):
    """The process was killed before a write."""


class RefusalError(Exception):
    """The recovery needs more consent."""


def run_without_waiting(coroutine):
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value
    raise AssertionError("the coroutine waits for an event")


class DirectStorage(Ledger):
    """The ledger and the MetadataStore of `disks`. The write after `write_count` others raises CrashError."""

    def __init__(self, disks, write_count):
        self._disks = disks
        self._remaining_count = write_count

    def count_write(self):
        self._remaining_count -= 1
        if self._remaining_count < 0:
            raise CrashError

    async def merge_items(self, items):
        self.count_write()
        self._disks.merge_items(items)

    async def iterate_items(self, prefix, *, reads_all_nodes=False):
        yield [item for _, item in sorted(self._disks.ledger_items.items())]

    async def read(self, keys):
        return [self._disks.metadata.get(key) for key in keys]

    async def read_range(self, start, end):
        return sorted(item for item in self._disks.metadata.items() if start <= item[0] < end)

    async def compare_and_write(self, expected, writes, deleted_ranges=()):
        self.count_write()
        values = self._disks.metadata
        assert all(values.get(key) == value for key, value in expected.items())
        deletions = {key: None for key in values if any(start <= key < end for start, end in deleted_ranges)}
        self._disks.metadata = {key: value for key, value in (values | deletions | writes).items() if value is not None}
        return True


async def read_state(config, storage):
    log = CommitLog(storage, await read_position(storage))
    await log.read_state()
    return log, OldState(config, log.state, log.position.commit_number)


class Recovery:
    """One run of a controller's start or of `expunge restore`. `archive` is ArchiveContents or None."""

    def __init__(self, config, disks, archive, unix_time, write_count):
        self._config, self._disks, self._archive, self._unix_time = config, disks, archive, unix_time
        self._storage, self._copies = DirectStorage(disks, write_count), LedgerCopies(key_fingerprint=b"")

    async def start_cluster(self):
        """The counterpart of services/controller/rollback_guard.py."""
        log, evidence = await self._collect_evidence()
        if evidence.metadata.commit_number < evidence.nodes.commit_number:
            raise RefusalError("the metadata store was rolled back")
        inventory = Inventory(
            last_attempt_id=evidence.inventory.last_attempt_id,
            readable_keys=evidence.inventory.readable_keys,
            disk_ids=evidence.inventory.disk_ids,
            open_batches=dict.fromkeys(evidence.inventory.disk_ids, self._list_open_batches(evidence.metadata)),
        )
        evidence = dataclasses.replace(evidence, inventory=inventory)
        plan = _create_plan(evidence)
        await PlanExecutor(self._storage, log, self._copies).execute_start(evidence, plan, b"recovery")
        return plan

    def _list_open_batches(self, state):
        """The counterpart of services/store/batch_recovery.py."""
        keys = {create_object_key(BATCH_GROUP, attempt_id, "batch") for attempt_id in state.header.open_ingest_ids}
        records = []
        for key in sorted(keys & self._disks.object_keys):
            users = [user for user, _ in self._disks.contents[key].records]
            routes = create_routes(state.shards.catalog.ensembles, users)
            batch = Batch(0, BatchObject(ObjectReference(key, 1, b""), 0, b""))
            records.append(BatchRecord(batch, 0, b"", False, RouteCipher(b"").seal_routes(routes, key)))
        return records

    async def restore_cluster(self, backup, consent):
        """The counterpart of cluster/backup/restoration.py."""
        log, evidence = await self._collect_evidence()
        evidence = dataclasses.replace(evidence, backup=backup and self._read_backup(backup), consent=consent)
        record_keys, plans = [] if consent.discards_newer_records else self._disks.list_record_keys(), []
        users = frozenset().union(*(self._disks.contents[key].users for key in record_keys))

        async def write_shards(plan, inventory):
            shard_indexes = sorted(plan.shards.conditions.keys() - inventory.copies.keys())
            copies = {index: self._write_shard(plan, index, backup, record_keys) for index in shard_indexes}
            erasures = (erasure for entry in plan.history.ledger.chain.values() for erasure in entry.erasures)
            erasure_ids = {item.id for item in erasures if not users.isdisjoint(decode_tombstones(item.tombstones))}
            return dataclasses.replace(inventory, copies={**inventory.copies, **copies}, erasure_ids=erasure_ids)

        executor = PlanExecutor(self._storage, log, self._copies)
        objects = SimpleNamespace(
            write_shards=write_shards, fill_ensemble=self._fill_ensemble, delete_objects=self._delete_objects
        )
        await executor.execute_restore(evidence, _create_plan(evidence), objects, lambda _, plan: plans.append(plan))
        return plans[0]

    async def _collect_evidence(self):
        disks, manifests = self._disks, defaultdict(dict)
        for key in sorted(disks.object_keys):
            if (shard_index := get_key_shard_index(key)) is not None:
                shard_manifests, segment_key = manifests[shard_index], disks.contents[key].listed_keys.get("segment")
                if key.endswith(("manifest", "progress")):
                    shard_manifests[key] = StoredManifest(0, [segment_key] if segment_key else [])
        if self._archive:
            self._copies.add_items(LedgerContents(), map(create_entry_item, self._archive.ledger.entries.values()))
        log, state = await read_state(self._config, self._storage)
        return log, Evidence(
            config=self._config,
            unix_time=self._unix_time,
            nodes=await self._read_nodes(),
            metadata=state,
            inventory=Inventory(
                last_attempt_id=max(map(get_attempt_id, disks.object_keys), default=0),
                readable_keys=set(disks.object_keys),
                disk_ids=frozenset(node.name for node in self._config.cluster.nodes),
                manifests=dict(manifests),
                catalogs=[disks.catalog] if disks.catalog else [],
            ),
            archives=[self._archive] if self._archive else [],
        )

    async def _read_nodes(self):
        nodes = await self._copies.read_nodes(self._storage, reads_all_nodes=True)
        nodes.has_archive = self._archive is not None
        return nodes

    def _read_backup(self, backup):
        ledger = LedgerContents(erasures=list(backup.unfinished_erasures))
        self._copies.add_items(ledger, (item for _, item in sorted(backup.snapshot.disks.ledger_items.items())))
        copies, is_known = [shard.copy for shard in backup.shards.values()], backup.marker_key in self._copies.node_keys
        return BackupContents(ledger, backup.snapshot.ensembles, copies, backup.started_at, is_known)

    def _write_shard(self, plan, shard_index, backup, record_keys):
        """A model of ShardRestorer."""
        ledger, disks = plan.history.ledger, self._disks
        ensemble = plan.shards.catalog.find_ensemble(get_ensemble_id(shard_index))
        shard = backup.shards.get(shard_index) if backup else None
        rows, model, trained_sequence = dict(shard.rows) if shard else {}, None, plan.find_finished_sequence()
        for key in (key for key in record_keys if get_key_shard_index(key) in (None, shard_index)):
            for row in disks.contents[key].records:
                if get_shard_index(ensemble, row[0]) == shard_index:
                    rows.setdefault(row, plan.first_number)
        removed_users = list_erased_users(ledger.chain.values()) | list_expired_users(plan.cutoff_day)
        rows = {row: number for row, number in rows.items() if row[0] not in removed_users}
        write_object = functools.partial(self._write_object, shard_index, plan.first_number)
        self._storage.count_write()
        if shard:
            is_on_chain = ledger.has_head(shard.copy.ledger_head)
            model, trained_sequence = (shard.copy.model, shard.copy.trained_sequence) if is_on_chain else (None, 0)
        if model and shard.model_records.keys() <= rows.keys():
            is_erased = is_named(ledger.chain.values(), model.erasure_sequence, ensemble, shard_index)
            model = None if is_erased else replace(model, reference=write_object("model", shard.model_records))
        else:
            model = None
        manifest = write_object("manifest", listed_keys={"segment": write_object("segment", rows).key} if rows else {})
        return ShardCopy(shard_index, manifest, model, trained_sequence, ledger.head, len(rows), 1, [])

    async def _fill_ensemble(self, plan, inventory):
        """A model of RecordMerge.fill_ensemble."""
        target, attempt_id = plan.shards.catalog.get_ensemble(None), plan.get_last_attempt_id(inventory) + 1
        source_rows = [row for copy in plan.shards.list_fill_sources(inventory.copies) for row in self._read_rows(copy)]
        copies = dict(inventory.copies)
        for index in target.shard_indexes:
            self._storage.count_write()
            rows = {row: plan.first_number for row in source_rows if get_shard_index(target, row[0]) == index}
            rows |= self._read_rows(copies[index])
            listed_keys = {"segment": self._write_object(index, attempt_id, "segment", rows).key} if rows else {}
            manifest = self._write_object(index, attempt_id, "manifest", listed_keys=listed_keys)
            copies[index] = replace(copies[index], manifest=manifest, record_count=len(rows))
        attempt_ids = {**inventory.fill_attempt_ids, target.id: attempt_id}
        return dataclasses.replace(inventory, copies=copies, fill_attempt_ids=attempt_ids)

    async def _delete_objects(self, keys):
        self._storage.count_write()
        self._disks.object_keys -= keys

    def _read_rows(self, copy):
        segment_key = self._disks.contents[copy.manifest.key].listed_keys.get("segment")
        return dict(self._disks.contents[segment_key].records) if segment_key else {}

    def _write_object(self, shard_index, attempt_id, name, records=(), listed_keys=None):
        key = create_object_key(get_shard_group(shard_index), attempt_id, name)
        self._disks.object_keys.add(key)
        return self._disks.contents.create_object(key, records, listed_keys)


def _create_plan(evidence):
    plan = plan_recovery(evidence)
    if plan.refusal:
        raise RefusalError(str(plan.refusal))
    return plan
