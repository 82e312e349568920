"""I1 with revisions and retention: the weights and the objects depend only on the remaining records."""

import re
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from expunge.catalog import create_default_catalog
from expunge.formats import Batch
from expunge.training import batch_windows, record_filter, segment_writer, shard_update
from expunge.training.jobs import run_job
from expunge.training.shard_records import ShardReader, read_shard_records
from tests.support.in_memory_shard import ONE_SHARD, InMemoryShard, compute_expected_digest, create_record
from tests.support.record_history import RecordHistory, get_token
from tests.training.test_shard_restore import create_backup, restore_shard

FIRST_DAY = 30 * 660
ACTIONS = ["ingest", "correct", "correct", "replay", "erase", "expire", "train", "rewrite", "backup", "copy"]


def copy_shard(shard):
    """Return the shard that a copy job builds from `shard`."""
    job = replace(shard.create_job("copy"), copy_targets=create_default_catalog(ONE_SHARD).ensembles)
    target = InMemoryShard()
    target.tombstones, target.cutoff_day = shard.tombstones, shard.cutoff_day
    for batch in run_job(shard.create_context(job)).batches:
        target.batch_number += 1
        reference = replace(batch.object.reference, key=f"batches/0-copy-{target.batch_number}")
        target.objects.put(reference.key, shard.objects.get(batch.object.reference))
        target.batches.append(Batch(target.batch_number, replace(batch.object, reference=reference)))
    return target


def check_training(shard, records):
    report = shard.train()
    assert (report.model and report.model.weights_digest) == compute_expected_digest(records)
    assert report.undated_count == sum(record["created_at"] is None for record in records)


@pytest.mark.parametrize("seed", range(16))
def test_any_history_equals_a_fresh_training_run(seed, monkeypatch):
    if seed % 2:  # Slices span several segments, batches several windows, and markers several runs.
        monkeypatch.setattr(segment_writer, "MAX_SHARED_BYTES", 500)
        monkeypatch.setattr(segment_writer, "MAX_SEGMENT_BYTES", 700)
        monkeypatch.setattr(batch_windows, "MAX_WINDOW_BYTES", 8000)
        monkeypatch.setattr(record_filter, "_MIN_RUN_MARKERS", 1)
        monkeypatch.setattr(shard_update, "MAX_CACHED_BYTES", 10**9 * (seed % 4 == 1))
    history, shard = RecordHistory(seed, range(FIRST_DAY, FIRST_DAY + 150, 5), user_count=20), InMemoryShard()
    generator, backup, restore_step = history.generator, None, 8 + seed
    shard.ingest(history.create_records(80))
    for step in range(25):
        action = generator.choice(ACTIONS)
        if step == restore_step:
            restore_shard(shard, backup)
            shard.trained_sequence, backup = shard.read_manifest().erasure_sequence, None
        elif action == "ingest":
            shard.ingest(history.create_records(generator.choice([1, 20])))
        elif action == "correct":
            shard.ingest(history.create_corrections(generator.choice([1, 30])))
        elif action == "replay":
            shard.ingest(generator.sample(history.sent_records, 40))
        elif action == "erase":
            shard.erase(**{f"erasure{step}": [history.create_erasure()]})
        elif action == "rewrite":
            shard.rewrite()
        elif action == "backup":
            backup = create_backup(shard)
        elif action == "copy":
            shard = copy_shard(shard)
        else:
            if action == "expire":
                shard.cutoff_day = history.cutoff_day = max(shard.cutoff_day, FIRST_DAY) + generator.choice([15, 30])
            check_training(shard, history.list_remaining_records())
        if generator.random() < 0.4:
            shard.sweep()
        if shard.model and step != restore_step:
            outcome = shard.audit()
            assert outcome.served_digest == outcome.computed_digest, f"{step=}, {action=}"
        tables = read_shard_records(shard.create_snapshot(), shard.objects, shard.tombstones, ONE_SHARD.ensemble)
        records = [{"revision": 0} | record for table in tables for record in table.to_pylist()]
        assert sorted(records, key=get_token) == sorted(history.list_remaining_records(), key=get_token), f"{step=}"
    check_training(shard, history.list_remaining_records())
    shard.rewrite()
    shard.sweep()
    stored_tokens = set(re.findall(rb"token-\d+-end", b"".join(shard.objects.data.values())))
    assert stored_tokens == set(map(get_token, history.list_remaining_records()))


@pytest.mark.parametrize("transfer", ["none", "disks", "backup", "copies"])
def test_marker_stops_a_replay_after_its_record_has_expired(transfer):
    shard, original, other = InMemoryShard(), create_record("u1", 3, "r1"), create_record("u2", 3, "r1")
    shard.ingest([create_record("u1", 0, "r1") | {"revision": 1}])
    shard.cutoff_day = FIRST_DAY + 30
    check_training(shard, [])
    shard.sweep()
    if transfer == "copies":
        shard = copy_shard(copy_shard(shard))
    elif transfer == "disks":
        restore_shard(shard)
    elif transfer == "backup":
        backup, shard.objects.data = create_backup(shard), {}
        restore_shard(shard, backup)
    shard.ingest([original, other])
    check_training(shard, [other])


@pytest.mark.parametrize("first_job", ["train", "rewrite", "copy"])
@pytest.mark.parametrize("new_record_count", [0, 200])
def test_expired_correction_only_supersedes_while_the_shard_has_an_earlier_cutoff(
    first_job, new_record_count, monkeypatch
):
    monkeypatch.setattr(batch_windows, "MAX_WINDOW_BYTES", 8000)
    shard, original, other = InMemoryShard(), create_record("u1", 5, "r1"), create_record("u2", 0, "r1")
    shard.ingest([original, other])
    shard.train()
    # These precede the correction, so that it is in a later window. The cutoff of its batch does not apply to them.
    if new_records := [create_record(f"new{index}", 0) for index in range(new_record_count)]:
        shard.ingest(new_records)
    shard.ingest([create_record("u1", 1, "r1") | {"revision": 1}], cutoff_day=FIRST_DAY + 90)
    if first_job == "rewrite":
        shard.rewrite()
    elif first_job == "copy":
        shard = copy_shard(shard)
    check_training(shard, [other, *new_records])
    outcome = shard.audit()
    assert outcome.served_digest == outcome.computed_digest
    shard.ingest([original])
    check_training(shard, [other, *new_records])


@pytest.mark.parametrize("year", [1, 1753, 1970])
def test_record_stored_with_an_unset_date_does_not_expire(year):
    shard, record = InMemoryShard(), create_record("u1", 0, "r1") | {"created_at": datetime(year, 1, 1, tzinfo=UTC)}
    shard.ingest([record, create_record("u2", 0, "r1")])
    shard.train()
    shard.cutoff_day = FIRST_DAY + 30
    for trained_shard in (lambda: shard, lambda: copy_shard(shard)):
        model = trained_shard().train().model
        assert (model and model.weights_digest) == compute_expected_digest([record])


def test_audit_detects_a_model_that_has_learned_a_superseded_record(monkeypatch):
    shard = InMemoryShard()
    shard.ingest([create_record("u1", 0, "r1")])
    shard.train()
    shard.ingest([create_record("u1", 2, "r1") | {"revision": 1}])
    monkeypatch.setattr(ShardReader, "obsolete_positions", set())
    shard.train()
    outcome = shard.audit()
    assert outcome.served_digest != outcome.computed_digest


def test_correction_retrains_only_from_its_slice():
    shard, records = InMemoryShard(), [create_record("u1", offset, f"r{offset}") for offset in range(6)]
    shard.ingest(records)
    shard.train()
    assert shard.read_manifest().marker_runs == ()
    shard.ingest([records[4] | {"label": 1 - records[4]["label"], "revision": 1}])
    report = shard.train()
    assert (report.trained_slice_count, report.record_count, report.results) == (2, 6, ())


def test_restore_reports_damaged_markers():
    shard = InMemoryShard()
    shard.ingest([create_record("u1", 0, "r1") | {"revision": 1}])
    shard.train()
    (reference,) = shard.read_manifest().marker_runs
    shard.objects.data[reference.key] = bytes(reference.size)
    assert restore_shard(shard).damaged_keys == {reference.key}


def test_reset_removes_expired_records_and_checkpoints():
    shard, kept_record = InMemoryShard(), create_record("u1", 3, "r1")
    shard.ingest([kept_record, create_record("u2", 0, "r1") | {"text": "expired-text"}])
    shard.train()
    assert b"expired-text" in b"".join(shard.objects.data.values())
    shard.cutoff_day, shard.model = FIRST_DAY + 30, None
    job = shard.create_job("rewrite")
    job = replace(job, snapshot=replace(job.snapshot, ignores_checkpoints=True, is_reset=True))
    shard.manifest = run_job(shard.create_context(job)).manifest
    shard.sweep()
    assert b"expired-text" not in b"".join(shard.objects.data.values()) and not shard.read_manifest().checkpoints
    check_training(shard, [kept_record])
