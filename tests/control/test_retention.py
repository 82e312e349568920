"""The cutoff follows only an accepted setting and clock, and shards apply it in turn while they vote."""

from datetime import date

import msgspec
import pytest
from msgspec.structs import replace

from expunge import formats, protocol
from expunge.config import RetentionConfig, TrainingSpecification
from expunge.control.retention import RETENTION_KEY, SECONDS_PER_DAY
from expunge.control.status.summary import create_status
from expunge.errors import ConflictError, UnavailableError
from expunge.recovery.commit import create_recovery_commit
from expunge.recovery.evidence import Inventory, LedgerContents
from expunge.recovery.ledger_merge import compute_head, find_missing_sequence, merge_entries
from tests.control.scheduling.test_unpromoted_ensembles import (
    crash_candidate_trainers,
    create_driver,
    fail_candidate_training,
)
from tests.control.test_ensembles import SPECIFICATION, create_ensemble, finish_jobs
from tests.support.control import TICK_SECONDS, ControlDriver
from tests.support.recovery import collect_evidence, create_archive, execute_plan, plan_restore


def configure_retention(driver, max_age_days):
    training = replace(driver.config.training, audit_interval_seconds=0)
    driver.config = replace(driver.config, retention=RetentionConfig(max_age_days), training=training)
    driver.replace_leader()


def record_cutoff(driver):
    """Admit the entry that is due, if any, and return the cluster's cutoff."""
    if cutoff_day := driver.machine.retention.find_unrecorded_cutoff(driver.machine.unix_time):
        head = driver.machine.header.ledger_head
        driver.run_iteration(entry=formats.LedgerEntry(1, head.sequence + 1, head.digest, 0, b"", [], cutoff_day))
    return driver.machine.header.cutoff_day


@pytest.fixture
def driver():
    """On day 1000, with a confirmed limit of 100 days."""
    driver = ControlDriver()
    configure_retention(driver, 100)
    driver.advance_time(1000 * SECONDS_PER_DAY)
    assert record_cutoff(driver) == 0
    driver.run_iteration(protocol.ConfirmRetention(100))
    assert record_cutoff(driver) == 900
    return driver


def test_cutoff_advances_in_whole_slices_and_never_passes_the_limit(driver):
    for day in range(1001, 1070):
        driver.advance_time(SECONDS_PER_DAY)
        assert record_cutoff(driver) == (day - 100) // 30 * 30


def test_clock_jump_pauses_retention_until_it_is_confirmed(driver):
    driver.clock_offset_seconds = 33 * SECONDS_PER_DAY
    driver.advance_time(TICK_SECONDS)
    driver.replace_leader()
    assert record_cutoff(driver) == 900
    assert "retention_unconfirmed" in [problem.code for problem in create_status(driver.machine, "", 0).problems]
    driver.run_iteration(protocol.ConfirmRetention(100))
    assert record_cutoff(driver) == 930


def test_late_confirmation_does_not_confirm_a_later_cutoff(driver):
    late_request = protocol.ConfirmRetention(100, date.min)
    driver.run_iteration(late_request)
    driver.clock_offset_seconds = 33 * SECONDS_PER_DAY
    driver.advance_time(TICK_SECONDS)
    with pytest.raises(ConflictError, match="the cutoff has advanced"):
        driver.run_iteration(late_request)
    assert record_cutoff(driver) == 900
    seen_cutoff = create_status(driver.machine, "", 0).retention.unconfirmed_cutoff
    driver.run_iteration(protocol.ConfirmRetention(100, seen_cutoff))
    assert record_cutoff(driver) == 930


@pytest.mark.parametrize("jump_days", [0.1, 2, 24])
@pytest.mark.parametrize("failover_count", [0, 60])
def test_clock_jump_within_a_slice_expires_nothing_early(driver, jump_days, failover_count):
    driver.clock_offset_seconds = jump_days * SECONDS_PER_DAY
    driver.advance_time(TICK_SECONDS)
    for _ in range(failover_count):
        driver.replace_leader()
    for _ in range(31 * 24):
        driver.advance_time(3600)
        assert record_cutoff(driver) <= driver.now // SECONDS_PER_DAY - 100
    assert record_cutoff(driver) == 930


def test_failovers_and_a_clock_that_returns_from_the_past_delay_no_expiry(driver):
    for day in range(1001, 1070):
        driver.clock_offset_seconds = -500 * SECONDS_PER_DAY if 1010 < day < 1020 else 0
        driver.advance_time(SECONDS_PER_DAY - 1200)
        driver.now += 1200
        if not driver.clock_offset_seconds:
            driver.replace_leader()
        assert record_cutoff(driver) == (day - 100) // 30 * 30


def test_limit_that_was_removed_needs_a_new_confirmation(driver):
    driver.stored = {}
    configure_retention(driver, 30)
    configure_retention(driver, None)
    driver.ingest_batch([0])
    configure_retention(driver, 36)
    assert record_cutoff(driver) == 0
    driver.run_iteration(protocol.ConfirmRetention(36))
    assert record_cutoff(driver) == 960


def test_lower_limit_that_leaves_the_cutoff_in_place_needs_a_confirmation(driver):
    configure_retention(driver, 80)
    for _ in range(29):
        driver.advance_time(SECONDS_PER_DAY)
        assert record_cutoff(driver) == 900


def test_new_limit_that_leaves_the_cutoff_in_place_needs_a_confirmation(driver):
    del driver.stored[RETENTION_KEY]  # As after a restore without the metadata.
    configure_retention(driver, 80)
    for _ in range(29):
        driver.advance_time(SECONDS_PER_DAY)
        assert record_cutoff(driver) == 900


def test_pin_waits_until_the_ledger_has_the_confirmed_cutoff(driver):
    configure_retention(driver, 10)
    driver.run_iteration(protocol.ConfirmRetention(10))
    assert driver.machine.header.cutoff_day == 900
    with pytest.raises(UnavailableError, match="takes effect once the ledger"):
        driver.run_iteration(protocol.PinShard(0))
    record_cutoff(driver)
    assert driver.run_iteration(protocol.PinShard(0))[0].snapshot.cutoff_day == 990


def test_cutoff_and_the_end_of_its_expiry_wait_for_the_archive(driver):
    configure_retention(driver, 10)
    machine = driver.machine
    driver.set_archived_position(0, 0)
    driver.run_iteration(protocol.ConfirmRetention(10))
    record_cutoff(driver)
    driver.advance_time(10)
    assert driver.run_iteration(protocol.PinShard(0))[0].snapshot.cutoff_day == 900
    machine.archive.record_write(machine.header.ledger_head.sequence, machine.versions.header.version)
    for _ in range(40):
        driver.finish_jobs()
    assert {shard.record.trained_cutoff_day for shard in machine.shards} == {990}
    assert machine.retention.create_status(machine.unix_time).pending_shards == 8
    machine.archive.record_write(machine.header.ledger_head.sequence, machine.versions.header.version)
    driver.run_iteration()
    assert machine.retention.create_status(machine.unix_time).pending_shards == 0


def test_only_a_shortening_needs_a_confirmation(driver):
    configure_retention(driver, 101)
    for _ in range(31):
        driver.advance_time(SECONDS_PER_DAY)
    assert record_cutoff(driver) == 930
    configure_retention(driver, 10)
    with pytest.raises(ConflictError, match="is 10, not 100"):
        driver.run_iteration(protocol.ConfirmRetention(100))
    assert record_cutoff(driver) == driver.run_iteration(protocol.OpenIngest())[0].cutoff_day == 930
    configure_retention(driver, None)
    assert driver.run_iteration(protocol.OpenIngest())[0].cutoff_day == 930


def test_new_cluster_accepts_the_setting_but_not_for_a_restored_backup(driver):
    assert RETENTION_KEY in create_recovery_commit(*plan_restore(collect_evidence(driver))).state
    driver.stored = {}
    configure_retention(driver, 10)
    assert (driver.run_iteration(protocol.OpenIngest())[0].cutoff_day, record_cutoff(driver)) == (990, 0)
    assert RETENTION_KEY not in create_recovery_commit(*plan_restore(collect_evidence(driver))).state
    driver.ingest_batch([0])
    assert record_cutoff(driver) == 990


@pytest.mark.parametrize("has_empty_state", [False, True])
def test_start_that_has_lost_every_record_does_not_confirm_the_limit(driver, has_empty_state):
    archive = create_archive(collect_evidence(driver).nodes, version=1000, change_number=1)
    driver.stored = {}
    configure_retention(driver, 10)
    if not has_empty_state:
        driver.stored = {}
    execute_plan(driver, collect_evidence(driver, archives=[archive], inventory=Inventory()))
    driver.ingest_batch([0])
    assert record_cutoff(driver) == 900
    assert RETENTION_KEY not in create_recovery_commit(*plan_restore(collect_evidence(driver))).state
    assert "retention_unconfirmed" in [problem.code for problem in create_status(driver.machine, "", 0).problems]
    driver.run_iteration(protocol.ConfirmRetention(10))
    assert record_cutoff(driver) == 990


def test_shards_take_turns_and_keep_voting_across_leaders(driver):
    shard_indexes = []
    for _ in range(8):
        assert not create_status(driver.machine, "", 0).is_settled
        driver.replace_leader()
        driver.advance_time(TICK_SECONDS)
        (job,) = driver.list_jobs()
        assert (job.kind, job.snapshot.cutoff_day, driver.list_dropped_shards()) == ("train", 900, [])
        shard_indexes.append(job.snapshot.shard_index)
        driver.finish_jobs()
    assert shard_indexes == list(range(8))
    assert create_status(driver.machine, "", 0).is_settled


@pytest.mark.parametrize("is_cutoff_in_snapshot", [False, True])
def test_rollback_serves_no_expired_record(driver, is_cutoff_in_snapshot):
    for _ in range(0 if is_cutoff_in_snapshot else 20):
        driver.finish_jobs()
    entries, head = dict(driver.entries), driver.machine.header.ledger_head
    if not is_cutoff_in_snapshot:
        entry = formats.LedgerEntry(1, head.sequence + 1, head.digest, 1000, b"", [], cutoff_day=930)
        entries[head := compute_head(entry)] = entry
    plan = execute_plan(
        driver, collect_evidence(driver, archives=[create_archive(LedgerContents(entries, 1000, head))])
    )
    assert driver.list_dropped_shards() == list(range(8))
    assert {job.snapshot.cutoff_day for job in driver.list_jobs()} == {plan.cutoff_day}
    for _ in range(8):
        driver.finish_jobs()
    assert driver.list_dropped_shards() == []


def test_wave_keeps_its_checkpoints_and_its_slots(driver):
    erasure_id = driver.erase(*range(8), *range(8), *range(8))
    for _ in range(4):
        driver.advance_time(TICK_SECONDS)
        assert [job.snapshot.cutoff_day for job in driver.list_jobs() if job.kind == "train"] == [0, 0]
        driver.finish_jobs()
    assert driver.get_state(erasure_id) == "retrained"


@pytest.mark.parametrize("sequence", [1, 3])
def test_merge_keeps_a_cutoff_from_a_fork_or_from_after_a_gap(sequence):
    entry = formats.LedgerEntry(1, 1, b"", 9, b"", [formats.LedgerErasure("e", 0, bytes(32), bytes(2))])
    cutoff_entry = formats.LedgerEntry(1, sequence, b"", 5, b"", [], cutoff_day=900)
    entries = {compute_head(item): item for item in (entry, cutoff_entry)}
    assert find_missing_sequence(entries, []) == (2 if sequence == 3 else None)
    chain = list(merge_entries(entries, 10).chain.values())
    assert (len(chain), formats.find_cutoff_day(chain)) == (2, 900)


def promote_ensemble(driver, slice_days):
    create_ensemble(driver, specification=TrainingSpecification(replace(SPECIFICATION.ensemble, slice_days=slice_days)))
    for _ in range(100):
        finish_jobs(driver)
    driver.run_iteration(protocol.PromoteEnsemble("second"))


@pytest.mark.parametrize("slice_days", [1, 90])
def test_promotion_does_not_move_the_cutoff(driver, slice_days):
    promote_ensemble(driver, slice_days)
    driver.replace_leader()
    for day in range(1001, 1070):
        driver.advance_time(SECONDS_PER_DAY)
        assert record_cutoff(driver) == (day - 100) // 30 * 30


@pytest.mark.parametrize(("slice_days", "expected_day"), [(1, 989), (90, 960)])
def test_lower_limit_takes_the_shorter_slices_once_it_is_confirmed(driver, slice_days, expected_day):
    promote_ensemble(driver, slice_days)
    configure_retention(driver, 11)
    assert record_cutoff(driver) == 900
    driver.run_iteration(protocol.ConfirmRetention(11))
    assert record_cutoff(driver) == expected_day


def test_acceptance_of_the_previous_release_keeps_its_step(driver):
    promote_ensemble(driver, 1)
    (key,) = (key for key in driver.stored if RETENTION_KEY in key)
    driver.stored[key] = msgspec.msgpack.encode((100, 1000))
    driver.replace_leader()
    driver.advance_time(TICK_SECONDS)
    driver.run_iteration(protocol.PromoteEnsemble("default"))
    driver.advance_time(SECONDS_PER_DAY)
    assert record_cutoff(driver) == 901


@pytest.mark.parametrize("fail_training", [fail_candidate_training, crash_candidate_trainers])
def test_unpromoted_shard_whose_training_fails_applies_the_cutoff(fail_training):
    driver = create_driver()
    configure_retention(driver, 100)
    driver.advance_time(1000 * SECONDS_PER_DAY)
    driver.run_iteration(protocol.ConfirmRetention(100))
    assert record_cutoff(driver) == 900
    fail_training(driver, 90)
    shards = driver.machine.shards.by_ensemble[1]
    assert [(shard.record.trained_cutoff_day, shard.is_voting) for shard in shards] == [(900, False)] * len(shards)
    assert driver.machine.retention.create_status(driver.machine.unix_time).pending_shards == 0
    for _ in range(60):
        finish_jobs(driver)
        driver.advance_time(1)
    assert all(shard.is_voting for shard in shards)
