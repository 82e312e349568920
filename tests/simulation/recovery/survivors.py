"""What a stopped cluster leaves on its disks, and what a backup holds."""

from dataclasses import dataclass, field

from msgspec.structs import replace

from expunge.catalog import Catalog, get_ensemble_id
from expunge.formats import BATCH_GROUP, ErasureDetails, ShardCopy, parse_object_key, parse_shard_group
from expunge.recovery.evidence import OldState
from tests.simulation.ensembles import get_shard_index
from tests.simulation.storage import ObjectCatalog, decode_tombstones

# A user's records all have one date, so that a cutoff expires whole users.
FIRST_DAY = 9000
SLICE_DAYS = 30
DATE_COUNT = 7
USERS = range(400)


def list_expired_users(cutoff_day):
    return frozenset(user for user in USERS if FIRST_DAY + SLICE_DAYS * (user % DATE_COUNT) < cutoff_day)


def list_erased_users(entries):
    return frozenset(
        user for entry in entries for erasure in entry.erasures for user in decode_tombstones(erasure.tombstones)
    )


def is_named(entries, after_sequence, ensemble, shard_index):
    """Return whether an erasure after `after_sequence` has a user of the shard."""
    users = list_erased_users(entry for entry in entries if entry.sequence > after_sequence)
    return any(get_shard_index(ensemble, user) == shard_index for user in users)


@dataclass
class Disks:
    """The union of the nodes' disks. A recovery changes it in place."""

    metadata: dict = field(default_factory=dict)
    # By key.
    ledger_items: dict = field(default_factory=dict)
    object_keys: set = field(default_factory=set)
    contents: ObjectCatalog = field(default_factory=ObjectCatalog)
    # The stores' copy.
    catalog: Catalog | None = None

    def copy(self):
        parts = dict(self.metadata), dict(self.ledger_items), set(self.object_keys), ObjectCatalog(self.contents)
        return Disks(*parts, self.catalog)

    def merge_items(self, items):
        for item in items:
            stored = self.ledger_items.get(item.key)
            if stored is None or item.get_precedence() > stored.get_precedence():
                self.ledger_items[item.key] = item

    def list_record_keys(self):
        """Return the keys of the batches and the segments."""
        return sorted(key for key in self.object_keys if key.startswith(BATCH_GROUP) or key.endswith("segment"))

    def list_records(self, ensemble_ids):
        keys = (key for key in self.list_record_keys() if get_key_ensemble_id(key) in (None, *ensemble_ids))
        return {record for key in keys for record in self.contents[key].records}


def get_key_shard_index(key):
    """Return None for a batch."""
    return parse_shard_group(parse_object_key(key)[0])


def get_key_ensemble_id(key):
    return None if (shard_index := get_key_shard_index(key)) is None else get_ensemble_id(shard_index)


@dataclass(frozen=True)
class Snapshot:
    """The disks at one moment, and the truth about that moment, which no recovery gets to see."""

    disks: Disks
    generation: int
    ensembles: Catalog
    statuses: dict
    accepted_records: frozenset
    # The erasures that a report has called lost. The simulated operator accepts no report.
    reported_ids: frozenset


def take_snapshot(cluster):
    checker = cluster.checker
    object_keys = set().union(*(disk.keys for disk in cluster.disks.values()))
    disks = Disks(dict(cluster.metadata.values), {}, object_keys, ObjectCatalog(cluster.catalog), checker.disk_catalog)
    for disk in cluster.ledger.disks.values():
        disks.merge_items(disk.list_items())
    accepted_records = frozenset(checker.accepted_records)
    return Snapshot(
        disks, cluster.generation, checker.ensembles, dict(checker.statuses), accepted_records, cluster.reported_ids
    )


@dataclass(frozen=True)
class BackupShard:
    copy: ShardCopy
    # By record, the batch that delivered it.
    rows: dict
    model_records: dict


@dataclass(frozen=True)
class Backup:
    snapshot: Snapshot
    marker_key: str
    started_at: float
    # By shard index.
    shards: dict[int, BackupShard]
    unfinished_erasures: list[ErasureDetails]

    def list_records(self):
        return {record for shard in self.shards.values() for record in shard.rows}


def create_backup(cluster, marker_key, unix_time):
    """A model of `expunge backup`, whose ShardCopier needs real objects."""
    snapshot, state = take_snapshot(cluster), OldState(cluster.config, cluster.checker.state, 0)
    head, contents = state.header.ledger_head, snapshot.disks.contents
    entries = cluster.ledger.list_chain(head).values()
    removed_users = list_erased_users(entries) | list_expired_users(state.header.cutoff_day)
    shards = {}
    for record in (shard.record for shard in state.shards if shard.is_built):
        ensemble = state.shards.catalog.find_ensemble(get_ensemble_id(record.index))
        segment_key = record.manifest and contents[record.manifest.key].listed_keys.get("segment")
        rows = dict(contents[segment_key].records) if segment_key else {}
        for batch in (batch for batch in state.batches if batch.number > record.compacted_batch_number):
            for row in contents[batch.object.reference.key].records:
                if get_shard_index(ensemble, row[0]) == record.index:
                    rows.setdefault(row, batch.number)
        rows = {row: number for row, number in rows.items() if row[0] not in removed_users}
        model_records = contents[record.model.reference.key].records if record.model else {}
        is_valid = model_records and model_records.keys() <= rows.keys()
        is_valid = is_valid and not is_named(entries, record.model.erasure_sequence, ensemble, record.index)
        model = replace(record.model, record_count=len(model_records)) if is_valid else None
        copy = ShardCopy(record.index, record.manifest, model, record.trained_sequence, head, len(rows), 1, [])
        shards[record.index] = BackupShard(copy, rows, model_records)
    return Backup(snapshot, marker_key, unix_time, shards, state.ledger.erasures)
