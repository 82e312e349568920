"""I9: a shard that is rebuilt from unreferenced objects has every remaining record, and nothing erased."""

import random

import pytest
from msgspec.structs import replace

from expunge.catalog import Catalog, EnsembleDefinition, create_default_catalog
from expunge.cluster.backup.surviving_disks import SurvivingDisks
from expunge.data.objects.batches import find_shard_range
from expunge.data.objects.object_kinds import ObjectKind, get_object_kind
from expunge.formats import BATCH_GROUP, EPOCH_SHIFT, ByteRange, LedgerHead
from expunge.models.registry import load_model
from expunge.storage.objects.partial_copies import encode_partial_copy, get_partial_copy_key
from expunge.training.disk_records import read_stored_batch, read_stored_manifests, read_stored_segment
from expunge.training.jobs import run_job
from expunge.training.shard_copy import ShardCopier
from expunge.training.shard_restore import BackupShard, DiskShard, ShardRestorer
from tests.support.disks import create_canary
from tests.support.in_memory_shard import (
    ONE_SHARD,
    InMemoryObjects,
    InMemoryShard,
    compute_expected_digest,
    create_record,
)
from tests.support.system import create_records, remove_users

FIRST_NUMBER = (1 << EPOCH_SHIFT) + 1


class InMemoryDisks(InMemoryObjects):
    """Implements StoredObjects."""

    def __init__(self, data):
        super().__init__()
        self.data = dict(data)

    def list_keys(self, group):
        return [key for key in self.data if key.startswith(f"{group}/")]

    read_unrouted_records = SurvivingDisks.read_unrouted_records

    def iterate_copies(self, key):
        yield self.data[key][:-1]  # The first copy is truncated.
        yield self.data[key]


def create_catalog(ensemble_id):
    return Catalog(ensemble_id, ensemble_id, ensemble_id, (EnsembleDefinition(ensemble_id, "only", ONE_SHARD),))


def create_backup(shard, **changes):
    objects = InMemoryObjects()
    copier = ShardCopier(ONE_SHARD, load_model(ONE_SHARD).version, shard.tombstones, shard.objects, objects, 10_000)
    return BackupShard(objects, copier.copy_shard(replace(shard.create_snapshot(), **changes)))


def create_restorer(shard):
    head = LedgerHead(shard.tombstones.sequence)
    return ShardRestorer(
        ONE_SHARD, load_model(ONE_SHARD).version, shard.tombstones, head, 0, FIRST_NUMBER, shard.cutoff_day
    )


def restore_shard(shard, backup=None, partial_tables=()):
    """Replace the objects and references of `shard` with the restored ones."""
    disks = InMemoryDisks(shard.objects.data)
    batches = [read_stored_batch(disks, key, create_default_catalog(ONE_SHARD)) for key in disks.list_keys(BATCH_GROUP)]
    shard.objects = InMemoryObjects()
    restored = create_restorer(shard).restore_shard(
        0, backup, DiskShard(disks, read_stored_manifests(disks, 0), batches, partial_tables), shard.objects
    )
    shard.manifest, shard.model = restored.copy.manifest, restored.copy.model
    shard.batches, shard.batch_number = [], FIRST_NUMBER
    return restored


@pytest.mark.parametrize("seed", range(12))
def test_union_of_any_history_equals_a_fresh_training_run(seed):
    generator, shard, backup = random.Random(seed), InMemoryShard(), None
    records, erased_ids = [create_canary(f"u{index}") for index in range(30)], []
    shard.ingest(records)
    for step in range(16):
        match generator.choice(["ingest", "ingest", "erase", "train", "abandon", "rewrite", "sweep", "backup"]):
            case "ingest":
                records += [create_record(f"u{generator.randrange(30)}", generator.randrange(4), f"r{step}")]
                shard.ingest(records[-3:])
            case "erase":
                erased_ids.append(f"u{step}")
                shard.erase(**{f"erasure-{step}": erased_ids[-1:]})
            case "train":
                shard.train()
            case "abandon":
                run_job(shard.create_context(shard.create_job("train")))
            case "rewrite":
                shard.rewrite()
            case "sweep":
                shard.sweep()
            case "backup":
                backup = create_backup(shard)
    restored, remaining_records = restore_shard(shard, backup), remove_users(records, erased_ids)
    assert (restored.copy.record_count, restored.damaged_keys) == (len(remaining_records), set())
    stored_bytes = b"".join(shard.objects.data.values())
    assert not any(create_canary(user_id)["text"].encode() in stored_bytes for user_id in erased_ids)
    assert shard.train().model.weights_digest == compute_expected_digest(remaining_records)


def test_checkpoints_are_reused_up_to_the_first_erased_record_and_the_model_is_not():
    shard = InMemoryShard()
    shard.ingest(create_records(12))
    shard.train()
    shard.erase(late=["u4"])
    copy = restore_shard(shard).copy
    assert (copy.model, [result.matched_records for result in copy.results]) == (None, [2])
    assert len(shard.read_manifest().checkpoints) == 4
    assert shard.train().trained_slice_count == 2


def test_model_of_the_backup_passes_an_audit_beside_newer_records():
    shard = InMemoryShard()
    shard.ingest(create_records(12))
    shard.train()
    backup = create_backup(shard)
    shard.ingest([create_canary("late")])
    shard.train()
    shard.sweep()
    copy = restore_shard(shard, backup).copy
    assert copy.record_count == copy.model.record_count + 1
    outcome = shard.audit()
    assert outcome.served_digest == outcome.computed_digest


@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.usefixtures("unshared_segments")
def test_segment_without_a_valid_copy_is_reported_unless_the_backup_has_it(has_backup):
    shard = InMemoryShard()
    shard.ingest([create_canary("u0", 0), create_canary("u1", 1)])
    shard.train()
    shard.sweep()
    backup = create_backup(shard) if has_backup else None
    key = shard.read_manifest().partitions[0].base.reference.key
    shard.objects.data[key] = shard.objects.data[key].replace(b"canary-of-u0", b"canary-of-u9")
    restored = restore_shard(shard, backup)
    assert (restored.copy.record_count, restored.damaged_keys) == ((2, set()) if has_backup else (1, {key}))


@pytest.mark.parametrize("kind", [ObjectKind.BATCH, ObjectKind.SEGMENT])
def test_flipped_bit_never_changes_a_record(kind):
    shard, generator = InMemoryShard(), random.Random(0)
    shard.ingest([create_canary(f"u{index}") for index in range(3)])
    shard.train()
    key = next(key for key in shard.objects.data if get_object_kind(key) is kind)
    data = shard.objects.data[key]
    expected_table = read_stored_segment(InMemoryDisks({key: data}), key, 0, ONE_SHARD.ensemble)
    for offset in range(len(data)):
        damaged_byte = data[offset] ^ 1 << generator.randrange(8)
        disks = InMemoryDisks({key: data[:offset] + bytes([damaged_byte]) + data[offset + 1 :]})
        if kind is ObjectKind.BATCH:
            assert read_stored_batch(disks, key, create_default_catalog(ONE_SHARD)) is None, f"{offset=}"
        else:
            table = read_stored_segment(disks, key, 0, ONE_SHARD.ensemble)
            assert table is None or table.equals(expected_table), f"{offset=}"


@pytest.mark.parametrize("has_backup", [False, True])
def test_erasures_are_listed_only_while_the_disks_hold_their_records(has_backup):
    shard = InMemoryShard()
    shard.ingest(create_records(12))
    shard.train()
    backup = create_backup(shard) if has_backup else None
    shard.erase(swept=["u1"])
    shard.train()
    shard.rewrite()
    shard.sweep()
    shard.erase(stored=["u4"], unmatched=["nobody"])
    shard.erase(repeated=["u4", "u1"])
    assert restore_shard(shard, backup).erasure_ids == {"stored", "repeated"}


def test_damaged_checkpoints_are_left_out():
    shard, records = InMemoryShard(), create_records(12)
    shard.ingest(records)
    shard.train()
    for entry in shard.read_manifest().checkpoints:
        shard.objects.data[entry.reference.key] = b""
    restore_shard(shard)
    assert not shard.read_manifest().checkpoints
    assert shard.train().model.weights_digest == compute_expected_digest(records)


@pytest.mark.parametrize("ensemble_id", [0, 1], ids=["own ensemble", "deleted ensemble"])
def test_partial_copy_of_a_lost_batch_is_merged(ensemble_id):
    shard, records, catalog = InMemoryShard(), create_records(12), create_catalog(ensemble_id)
    shard.ingest(records)
    key, data = shard.objects.data.popitem()
    batch = read_stored_batch(InMemoryDisks({key: data}), key, catalog)
    ranges = [ByteRange(0, batch.index_size, batch.index_digest), find_shard_range(data[: batch.index_size], 0)]
    copy = encode_partial_copy(memoryview(data), ranges)
    for size in (0, 7, 20, 60, len(copy) - 1):
        assert not InMemoryDisks({get_partial_copy_key(key): copy[:size]}).read_unrouted_records(catalog, [])
    tables = InMemoryDisks({get_partial_copy_key(key): copy}).read_unrouted_records(catalog, [])
    restore_shard(shard, partial_tables=tables[catalog.ensembles[0].shard_indexes[0]])
    assert shard.train().model.weights_digest == compute_expected_digest(records)


@pytest.mark.parametrize(("ensemble_id", "expected_count"), [(0, 0), (1, len(create_records(12)))])
def test_records_of_a_batch_are_routed_again_only_if_all_its_ensembles_were_deleted(ensemble_id, expected_count):
    shard, catalog = InMemoryShard(), create_catalog(ensemble_id)
    shard.ingest(create_records(12))
    disks = InMemoryDisks(shard.objects.data)
    tables = disks.read_unrouted_records(catalog, [read_stored_batch(disks, key, catalog) for key in disks.data])
    assert sum(table.num_rows for shard_tables in tables.values() for table in shard_tables) == expected_count


def test_filled_shard_has_the_union_of_both_ensembles_and_counts_it_for_a_later_erasure():
    source, target = InMemoryShard(), InMemoryShard()
    common, only_source, only_target, outdated = (create_record("u0", 0, f"r{index}") for index in range(4))
    corrected, remaining = outdated | {"text": "corrected", "revision": 1}, create_record("u1", 1)
    source.ingest([common, only_source, corrected, remaining, create_canary("erased")])
    target.ingest([common, only_target, outdated, create_canary("erased")])
    target.train()
    for shard in (source, target):
        shard.erase(early=["erased"])
    source_copy, target_copy = restore_shard(source).copy, restore_shard(target).copy

    batches = create_restorer(source).copy_to_batches(
        source_copy, create_catalog(0).ensembles[0], FIRST_NUMBER + 1, source.objects
    )
    target.objects.data |= {batch.reference.key: source.objects.data[batch.reference.key] for batch in batches}
    copy = create_restorer(target).merge_batches(target_copy, batches, FIRST_NUMBER + 2, target.objects)
    assert (copy.record_count, [result.matched_records for result in copy.results]) == (5, [1])
    assert create_canary("erased")["text"].encode() not in b"".join(target.objects.data.values())

    target.manifest, target.model = copy.manifest, copy.model
    expected_digest = compute_expected_digest([common, only_source, only_target, corrected, remaining])
    assert target.train().model.weights_digest == expected_digest
    target.erase(late=["u0"])
    assert [result.matched_records for result in target.train().results] == [4]


def test_backup_during_the_repair_of_a_failed_audit_restores_no_model_and_no_checkpoint():
    shard = InMemoryShard()
    shard.ingest([create_record(f"u{index}", index) for index in range(4)])
    shard.train()
    copy = restore_shard(shard, create_backup(shard, has_failed_audit=True)).copy
    result = shard.train()
    assert copy.model is None and result.trained_slice_count == result.slice_count > 0
    assert copy.has_failed_audit
