"""Which shards a recovery counts as lost, which ensemble it serves, and what it reports."""

import dataclasses

import pytest
from msgspec.structs import replace

from expunge.catalog import get_ensemble_id
from expunge.control.status.summary import create_status
from expunge.errors import EnsembleBusyError, InvalidInputError, StateChangedError
from expunge.protocol import AcceptRecovery, DeleteEnsemble, PinShard, PromoteEnsemble, UnreadData
from expunge.recovery.evidence import Inventory, LedgerContents, OldState
from expunge.recovery.shards import ShardCondition
from tests.control.test_ensembles import create_ensemble, finish_jobs
from tests.control.test_restored_ensembles import create_driver
from tests.support.control import ControlDriver
from tests.support.recovery import collect_evidence, create_archive, create_backup, execute_plan, plan_restore

OLD_KEY = "shard-0/0-segment-0"


def lose_shard(evidence, shard_index):
    lost_keys = evidence.inventory.manifests[shard_index].keys()
    inventory = dataclasses.replace(evidence.inventory, readable_keys=evidence.inventory.readable_keys - lost_keys)
    return dataclasses.replace(evidence, inventory=inventory)


def put_records_in_first_shards(*record_counts):
    """Return the `count_records` of `plan_restore`, given the count of each ensemble."""
    return lambda index: record_counts[get_ensemble_id(index)] if index % 4096 == 0 else 0


def has_problem(driver):
    return "recovery_unaccepted" in [problem.code for problem in create_status(driver.machine, "", 0).problems]


@pytest.fixture
def driver():
    """Has the promoted ensemble `default` and the built ensemble `second`."""
    return create_driver()


def test_backup_whose_ensemble_id_has_another_layout_is_refused(driver):
    backup = create_backup(driver)
    assert plan_restore(collect_evidence(driver, backup=backup))[1].refusal is None
    founding, second = backup.catalog.ensembles
    specification = replace(second.specification, ensemble=replace(second.specification.ensemble, seed=99))
    catalog = replace(backup.catalog, ensembles=(founding, replace(second, specification=specification)))
    with pytest.raises(InvalidInputError, match="same id"):
        plan_restore(collect_evidence(driver, backup=dataclasses.replace(backup, catalog=catalog)))


def test_intact_and_empty_shards_are_not_copied(driver):
    evidence, plan = plan_restore(collect_evidence(driver), put_records_in_first_shards(100, 100))
    assert set(plan.shards.conditions.values()) == {ShardCondition.INTACT, ShardCondition.EMPTY}
    execute_plan(driver, evidence)
    assert not +driver.machine.shards.pending_copy_counts and not has_problem(driver)


@pytest.mark.parametrize(
    ("old_keys", "read_disk_ids", "damaged_keys", "incomplete_ids"),
    [
        ([], "", [], set()),
        ([OLD_KEY], "", [], {0, 1}),
        ([OLD_KEY], "a", [], set()),
        ([OLD_KEY], "a", [OLD_KEY], {0, 1}),
    ],
)
def test_earlier_restore_causes_copies_only_while_an_object_that_it_could_not_read_exists(
    driver, old_keys, read_disk_ids, damaged_keys, incomplete_ids
):
    evidence = collect_evidence(driver)
    evidence.metadata.unread_data = UnreadData(1, frozenset(read_disk_ids), frozenset(damaged_keys))
    keys = {*evidence.inventory.readable_keys, *old_keys}
    inventory = dataclasses.replace(evidence.inventory, readable_keys=keys, disk_ids=frozenset("a"))
    evidence = dataclasses.replace(evidence, inventory=inventory)
    evidence, plan = plan_restore(evidence, put_records_in_first_shards(100, 100))
    assert plan.shards.find_incomplete_ids() | evidence.inventory.fill_attempt_ids.keys() == incomplete_ids


@pytest.mark.parametrize(
    ("lost_id", "record_counts", "promoted_name", "rebuilt_names"),
    [(0, (99, 100), "default", []), (1, (100, 50), "default", ["second"]), (0, (50, 100), "second", ["default"])],
)
def test_only_the_ensemble_with_a_lost_shard_gets_copies(driver, lost_id, record_counts, promoted_name, rebuilt_names):
    lost_index = driver.machine.shards.catalog.find_ensemble(lost_id).shard_indexes[1]
    evidence = lose_shard(collect_evidence(driver), lost_index)
    evidence, plan = plan_restore(evidence, put_records_in_first_shards(*record_counts))
    # The restore fills the promoted ensemble, and leaves any other to copy jobs.
    is_filled = lost_id == plan.shards.catalog.promoted_id
    assert list(evidence.inventory.fill_attempt_ids) == [lost_id] * is_filled
    lost_indexes = [key for key, item in plan.shards.conditions.items() if item is ShardCondition.LOST]
    assert lost_indexes == [lost_index] * (not is_filled)
    report = plan.record.report
    assert (report.ensemble, report.rebuilt_ensembles) == (promoted_name, rebuilt_names)
    assert report.previous_ensemble == (None if promoted_name == "default" else "default")
    execute_plan(driver, evidence)
    assert +driver.machine.shards.pending_copy_counts == ({} if is_filled else {lost_id: 1})


@pytest.mark.parametrize("damage", ["none", "lost shard", "lost metadata", "discarded records"])
def test_deleted_ensemble_returns_only_as_a_source_and_is_never_promoted(driver, damage):
    backup = create_backup(ControlDriver())
    driver.run_iteration(PromoteEnsemble("second"))
    driver.run_iteration(DeleteEnsemble(0))
    evidence, catalog = collect_evidence(driver, backup=backup), driver.machine.shards.catalog
    if damage == "lost shard":
        evidence = lose_shard(evidence, catalog.ensembles[0].shard_indexes[0])
    elif damage == "lost metadata":
        inventory = dataclasses.replace(evidence.inventory, catalogs=[catalog])
        evidence = dataclasses.replace(evidence, metadata=OldState(driver.config, {}, 0), inventory=inventory)
    count_records = put_records_in_first_shards(800, 0 if damage != "none" else 800)
    evidence, plan = plan_restore(evidence, count_records, discards_newer_records=damage == "discarded records")
    report = plan.record.report
    assert (report.ensemble, report.previous_ensemble) == ("second", None)
    assert report.undeleted_ensembles == ([] if damage == "none" else ["default"])
    execute_plan(driver, evidence)
    assert (1 in evidence.inventory.fill_attempt_ids) == (damage != "none")
    assert not driver.machine.shards.pending_copy_counts[1]
    _, repeated_plan = plan_restore(collect_evidence(driver, backup=backup), count_records)
    assert (repeated_plan.record.report.ensemble, repeated_plan.record.report.previous_ensemble) == ("second", None)


def test_late_acceptance_leaves_the_report_of_a_later_recovery():
    driver = ControlDriver()
    late_request = AcceptRecovery(driver.machine.versions.header.version)
    execute_plan(driver, collect_evidence(driver, archives=[create_archive(LedgerContents(), 1000, None)]))
    with pytest.raises(StateChangedError):
        driver.run_iteration(late_request)
    assert has_problem(driver)
    driver.run_iteration(AcceptRecovery(driver.machine.versions.header.version))
    assert not has_problem(driver)


@pytest.mark.parametrize(("change_count", "is_loss_known"), [(0, False), (1, True), (None, True)])
def test_rollback_is_a_problem_until_it_is_accepted(change_count, is_loss_known):
    driver = ControlDriver()
    change_number = None if change_count is None else driver.machine.header.change_number + change_count
    execute_plan(driver, collect_evidence(driver, archives=[create_archive(LedgerContents(), 1000, change_number)]))
    report = driver.machine.recovery.get_unseen_report()
    assert (bool(report.changes_lost_since), not report.changes_unknown_since) == (is_loss_known, is_loss_known)
    # A second recovery, which loses nothing itself, keeps the report.
    later_archive = create_archive(LedgerContents(), driver.commit_number + 1000, driver.machine.header.change_number)
    execute_plan(driver, collect_evidence(driver, archives=[later_archive]))
    assert has_problem(driver)
    driver.run_iteration(AcceptRecovery())
    # An unread archive may hold any erasure.
    execute_plan(driver, collect_evidence(driver, has_unread_archive=True))
    assert has_problem(driver)
    driver.run_iteration(AcceptRecovery())
    driver.replace_leader()
    assert not has_problem(driver)


@pytest.mark.parametrize("is_source_deleted", [False, True])
def test_first_erasure_after_a_restore_without_the_ledger_has_counts(driver, is_source_deleted):
    """The backup lacks the promoted ensemble, so no evidence shows that this one has the backup's records."""
    backup = create_backup(ControlDriver())
    driver.run_iteration(PromoteEnsemble("second"))
    if is_source_deleted:
        driver.run_iteration(DeleteEnsemble(0))
    disk_ids = {node: node.name for node in driver.config.cluster.nodes}
    inventory = dataclasses.replace(
        collect_evidence(driver).inventory, disk_ids=frozenset(disk_ids.values()), written_disk_ids=disk_ids
    )
    evidence = collect_evidence(driver, backup=backup, inventory=inventory)
    evidence, _ = plan_restore(evidence, put_records_in_first_shards(100, 100), accepts_lost_ledger=True)
    execute_plan(driver, evidence)
    erasure_id = driver.erase(0)
    assert not driver.machine.erasures.get_details(erasure_id).status.has_partial_counts
    assert evidence.inventory.fill_attempt_ids.keys() == {1}
    assert driver.machine.header.reserved_attempt_id >= evidence.inventory.fill_attempt_ids[1]


def test_ensembles_of_a_backup_exchange_their_records_although_their_counts_are_equal(driver):
    """A correction during the backup reaches only the ensemble that is copied later, and changes no count."""
    evidence = collect_evidence(driver, backup=dataclasses.replace(create_backup(driver), is_known=False))
    evidence, _ = plan_restore(evidence, put_records_in_first_shards(100, 100), accepts_lost_ledger=True)
    execute_plan(driver, evidence)
    assert +driver.machine.shards.pending_copy_counts == {1: 1}
    assert evidence.inventory.fill_attempt_ids.keys() == {0}


def test_restore_without_the_ledger_reports_the_lost_objects_of_the_intact_metadata():
    driver = ControlDriver()
    evidence = collect_evidence(driver, nodes=LedgerContents(), inventory=Inventory(), backup=create_backup(driver))
    _, plan = plan_restore(evidence, accepts_lost_ledger=True)
    assert plan.record.report.missing_keys == sorted(evidence.metadata.list_root_keys()) != []


def test_restore_during_the_repair_of_a_failed_audit_continues_the_repair():
    driver = ControlDriver()
    evidence = collect_evidence(driver)
    for shards in (evidence.metadata.shards, driver.machine.shards):
        # Shard 0 only lacks checkpoints, and its model is correct.
        for index in (0, 1):
            shards.find_shard(index).record.needs_full_retrain = True
        shards.find_shard(1).record.has_failed_audit = True
    pins = [driver.machine.handle_request(PinShard(index)) for index in (0, 1)]
    assert [pin.snapshot.has_failed_audit for pin in pins] == [False, True]
    evidence, plan = plan_restore(evidence)
    assert plan.shards.failed_audit_indexes == {1}
    evidence.inventory.copies[1] = replace(evidence.inventory.copies[1], has_failed_audit=True)
    execute_plan(driver, evidence)
    records = [shard.record for shard in driver.machine.shards]
    assert [item.index for item in records if item.has_failed_audit and item.needs_repair_audit] == [1]


def test_ensemble_is_not_promoted_until_it_has_received_its_copies(driver):
    evidence = lose_shard(collect_evidence(driver), driver.machine.shards.by_ensemble[1][1].record.index)
    execute_plan(driver, plan_restore(evidence, put_records_in_first_shards(100, 99))[0])
    with pytest.raises(EnsembleBusyError, match="still being copied"):
        driver.run_iteration(PromoteEnsemble("second"))


@pytest.mark.parametrize(("is_changed_between", "expected_name"), [(False, "second"), (True, "default")])
def test_later_backup_replaces_the_restored_ensembles_unless_they_have_changed(
    driver, is_changed_between, expected_name
):
    first_backup = create_backup(driver)
    driver.run_iteration(PromoteEnsemble("second"))
    driver.run_iteration(DeleteEnsemble(0))
    second_backup, empty_state = create_backup(driver), OldState(driver.config, {}, 0)
    evidence = collect_evidence(driver, metadata=empty_state, inventory=Inventory(), backup=first_backup)
    execute_plan(driver, plan_restore(evidence, put_records_in_first_shards(100, 100))[0])
    if is_changed_between:
        driver.run_iteration(DeleteEnsemble(1))
    _, plan = plan_restore(collect_evidence(driver, backup=second_backup), put_records_in_first_shards(100, 100))
    assert plan.record.report.ensemble == expected_name


def test_build_that_resumes_after_a_rollback_does_not_supersede_a_later_backup():
    driver = ControlDriver()

    def finish_build():
        assert not driver.machine.shards.catalog.get_ensemble("second").is_ready
        for _ in range(100):
            finish_jobs(driver)
        assert driver.machine.shards.catalog.get_ensemble("second").is_ready

    create_ensemble(driver)
    snapshot = collect_evidence(driver, metadata=OldState(driver.config, dict(driver.stored), driver.commit_number))
    finish_build()
    driver.run_iteration(PromoteEnsemble("second"))
    driver.run_iteration(DeleteEnsemble(0))
    backup = create_backup(driver)
    archive = create_archive(backup.ledger, driver.machine.versions.header.version, change_number=10**6)
    execute_plan(driver, dataclasses.replace(snapshot, archives=[archive]))
    finish_build()
    _, plan = plan_restore(collect_evidence(driver, backup=backup), put_records_in_first_shards(100, 100))
    assert plan.record.report.ensemble == "second"


@pytest.mark.parametrize(("offset_seconds", "promoted_name"), [(-1, "second"), (0, "default"), (1, "default")])
def test_catalog_with_a_higher_revision_only_supplies_records_if_it_changed_earlier(
    driver, offset_seconds, promoted_name
):
    catalog, old_inventory = driver.machine.shards.catalog, collect_evidence(driver).inventory
    driver.run_iteration(PromoteEnsemble("second"))
    driver.run_iteration(DeleteEnsemble(0))
    evidence, current = collect_evidence(driver), driver.machine.shards.catalog
    changed_at = current.changed_at + offset_seconds
    inventory = dataclasses.replace(
        evidence.inventory,
        catalogs=[replace(catalog, revision=current.revision + 1, original_revision=None, changed_at=changed_at)],
        manifests={**old_inventory.manifests, **evidence.inventory.manifests},
        readable_keys={*old_inventory.readable_keys, *evidence.inventory.readable_keys, OLD_KEY},
    )
    _, plan = plan_restore(dataclasses.replace(evidence, inventory=inventory), put_records_in_first_shards(100, 100))
    assert plan.record.report.ensemble == promoted_name
    assert plan.shards.catalog.find_ensemble(0) is not None


@pytest.mark.parametrize("damage", ["rollback", "recovered rollback", "empty disks", "restore of an earlier backup"])
def test_promotion_that_only_the_backup_has_is_restored(driver, damage):
    earlier_backup, snapshot = create_backup(driver), dict(driver.stored)
    count_records = put_records_in_first_shards(100, 100)
    driver.advance_time(10)
    driver.run_iteration(PromoteEnsemble("second"))
    backup = create_backup(driver)
    archive = create_archive(LedgerContents(), driver.commit_number, driver.machine.header.change_number)
    driver.stored, driver.now = {} if damage == "empty disks" else snapshot, driver.now + 10
    if damage == "recovered rollback":
        execute_plan(driver, collect_evidence(driver, archives=[archive]))
    elif damage == "restore of an earlier backup":
        evidence = collect_evidence(driver, archives=[archive], backup=earlier_backup)
        execute_plan(driver, plan_restore(evidence, count_records)[0])
    evidence = collect_evidence(driver, archives=[archive], backup=backup)
    _, plan = plan_restore(evidence, count_records, accepts_lost_ledger=True)
    assert plan.record.report.ensemble == "second"
