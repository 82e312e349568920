"""Which shards a recovery counts as lost, which ensemble it serves, and what it reports."""

import dataclasses

import pytest

from expunge.catalog import get_ensemble_id
from expunge.control.status import create_status
from expunge.protocol import AcceptRecovery, DeleteEnsemble, PromoteEnsemble, UnreadData
from expunge.recovery.evidence import LedgerContents, OldState
from expunge.recovery.shards import ShardCondition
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
    _, plan = plan_restore(dataclasses.replace(evidence, inventory=inventory), put_records_in_first_shards(100, 100))
    assert plan.shards.find_incomplete_ids() == incomplete_ids


@pytest.mark.parametrize(
    ("lost_id", "record_counts", "promoted_name", "rebuilt_names"),
    [(0, (99, 100), "default", []), (1, (100, 50), "default", ["second"]), (0, (50, 100), "second", ["default"])],
)
def test_only_the_ensemble_with_a_lost_shard_gets_copies(driver, lost_id, record_counts, promoted_name, rebuilt_names):
    lost_index = driver.machine.shards.catalog.find_ensemble(lost_id).shard_indexes[1]
    evidence = lose_shard(collect_evidence(driver), lost_index)
    evidence, plan = plan_restore(evidence, put_records_in_first_shards(*record_counts))
    assert [key for key, item in plan.shards.conditions.items() if item is ShardCondition.LOST] == [lost_index]
    report = plan.record.report
    assert (report.ensemble, report.rebuilt_ensembles) == (promoted_name, rebuilt_names)
    assert report.previous_ensemble == (None if promoted_name == "default" else "default")
    execute_plan(driver, evidence)
    assert +driver.machine.shards.pending_copy_counts == {lost_id: 1}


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
    assert driver.machine.shards.pending_copy_counts[1] == (damage != "none")
    _, repeated_plan = plan_restore(collect_evidence(driver, backup=backup), count_records)
    assert (repeated_plan.record.report.ensemble, repeated_plan.record.report.previous_ensemble) == ("second", None)


@pytest.mark.parametrize(("change_count", "is_problem"), [(0, False), (1, True), (None, True)])
def test_rollback_is_a_problem_until_it_is_accepted_unless_it_lost_nothing(change_count, is_problem):
    driver = ControlDriver()
    change_number = None if change_count is None else driver.machine.header.change_number + change_count
    execute_plan(driver, collect_evidence(driver, archives=[create_archive(LedgerContents(), 1000, change_number)]))
    assert has_problem(driver) == is_problem
    # A second recovery, which loses nothing itself, keeps the report.
    later_archive = create_archive(LedgerContents(), driver.commit_number + 1000, driver.machine.header.change_number)
    execute_plan(driver, collect_evidence(driver, archives=[later_archive]))
    assert has_problem(driver) == is_problem
    driver.run_iteration(AcceptRecovery())
    # An unread archive may hold any erasure.
    execute_plan(driver, collect_evidence(driver, has_unread_archive=True))
    assert has_problem(driver)
    driver.run_iteration(AcceptRecovery())
    driver.replace_leader()
    assert not has_problem(driver)
