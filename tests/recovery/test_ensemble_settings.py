"""Which thresholds, pins and promotion a restore keeps."""

import dataclasses

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from expunge.catalog import ModelFingerprint
from expunge.control.state.shard_table import CATALOG_KEY
from expunge.protocol import DeleteEnsemble, PinModel, PromoteEnsemble, SetThresholds, UnpinEnsemble
from expunge.recovery.evidence import Inventory, LedgerContents, OldState
from tests.control.test_ensembles import create_ensemble, finish_jobs
from tests.support.control import ControlDriver
from tests.support.recovery import collect_evidence, create_archive, create_backup, execute_plan, plan_restore


def set_threshold(driver, threshold):
    driver.run_iteration(SetThresholds("default", () if threshold is None else (("label", threshold),)))


def pin_file(driver, digest):
    for role in ("training", "serving"):
        driver.run_iteration(PinModel(0, role, ModelFingerprint("", (("lexicon", digest),), b"")))


def get_settings(driver):
    """Return the threshold of `default`, and the digests of its pins."""
    ensemble = driver.machine.shards.catalog.get_ensemble("default")
    digests = {pin.file_digests[0][1] for pin in (ensemble.training_pin, ensemble.serving_pin) if pin}
    return dict(ensemble.thresholds).get("label"), digests


def take_backup(driver, is_previous_release=False):
    backup = dataclasses.replace(create_backup(driver), is_known=False)
    if is_previous_release:
        return dataclasses.replace(backup, catalog=replace(backup.catalog, setting_revisions=None))
    return backup


def convert_to_previous_release(driver, **changes):
    catalog = replace(driver.machine.shards.catalog, setting_revisions=None, **changes)
    driver.stored[CATALOG_KEY] = msgpack.encode(catalog)
    driver.replace_leader()


def restore_backup(driver, backup, has_lost_disks=False):
    changes = {"metadata": OldState(driver.config, {}, 0), "inventory": Inventory()} if has_lost_disks else {}
    execute_plan(driver, plan_restore(collect_evidence(driver, backup=backup, **changes), accepts_lost_ledger=True)[0])


@pytest.mark.parametrize("is_previous_release", [False, True])
def test_pin_of_a_start_on_empty_disks_yields_to_the_backup(is_previous_release):
    pin_file(original := ControlDriver(), b"trained")
    set_threshold(original, 0.9)
    backup, driver = take_backup(original, is_previous_release), ControlDriver()
    archive = create_archive(LedgerContents(), original.commit_number + 100)
    execute_plan(driver, collect_evidence(driver, archives=[archive]))
    pin_file(driver, b"other")
    if is_previous_release:
        convert_to_previous_release(driver)
    restore_backup(driver, backup)
    assert get_settings(driver) == (0.9, {b"trained"})


@pytest.mark.parametrize("is_previous_release", [False, True])
@pytest.mark.parametrize("order", [(0, 1), (1, 0), (0, 1, 0)])
@pytest.mark.parametrize("later_threshold", [0.9, None])
def test_settings_of_the_later_backup_are_kept_in_any_order(order, later_threshold, is_previous_release):
    pin_file(driver := ControlDriver(), b"first")
    set_threshold(driver, 0.7)
    backups = [take_backup(driver, is_previous_release)]
    set_threshold(driver, later_threshold)
    driver.run_iteration(UnpinEnsemble("default"))
    pin_file(driver, b"second")
    backups.append(take_backup(driver, is_previous_release))
    for position, index in enumerate(order):
        restore_backup(driver, backups[index], has_lost_disks=position == 0)
    assert get_settings(driver) == (later_threshold, {b"second"})


@pytest.mark.parametrize("is_restored_by_previous_release", [False, True])
def test_later_backup_brings_its_promotion_although_the_earlier_one_has_a_threshold(is_restored_by_previous_release):
    set_threshold(driver := ControlDriver(), 0.7)
    earlier_backup = take_backup(driver)
    create_ensemble(driver)
    for _ in range(100):
        finish_jobs(driver)
    driver.run_iteration(PromoteEnsemble("second"))
    driver.run_iteration(DeleteEnsemble(0))
    later_backup = take_backup(driver)
    restore_backup(driver, earlier_backup, has_lost_disks=True)
    if is_restored_by_previous_release:
        convert_to_previous_release(driver, original_revision=None)
    restore_backup(driver, later_backup)
    assert driver.machine.shards.catalog.get_ensemble(None).name == "second"


@pytest.mark.parametrize("later_change", [None, "pin", "unpin"])
def test_later_backup_repairs_the_threshold_that_a_restore_of_the_previous_release_has_kept(later_change):
    set_threshold(driver := ControlDriver(), 0.7)
    earlier_backup = take_backup(driver, is_previous_release=True)
    set_threshold(driver, 0.9)
    later_backup = take_backup(driver, is_previous_release=True)
    restore_backup(driver, earlier_backup, has_lost_disks=True)
    convert_to_previous_release(driver, original_revision=None)
    if later_change:  # Like `finalize-upgrade`, it stores the revisions that the catalog has implied.
        pin_file(driver, b"file")
    if later_change == "unpin":
        driver.run_iteration(UnpinEnsemble("default"))
    restore_backup(driver, later_backup)
    assert get_settings(driver)[0] == 0.9 and (later_change or not get_settings(driver)[1])


@pytest.mark.parametrize("is_changed_by_previous_release", [False, True])
def test_changes_since_the_backup_are_kept(is_changed_by_previous_release):
    pin_file(driver := ControlDriver(), b"first")
    set_threshold(driver, 0.7)
    backup = create_backup(driver)
    set_threshold(driver, None)
    driver.run_iteration(UnpinEnsemble("default"))
    if is_changed_by_previous_release:
        convert_to_previous_release(driver)
    restore_backup(driver, backup)
    assert get_settings(driver) == (None, set())


def test_default_ensemble_gets_the_specification_of_the_restore():
    set_threshold(driver := ControlDriver(), 0.7)
    (ensemble,) = driver.machine.shards.catalog.ensembles
    checked = replace(ensemble.specification, ensemble=replace(ensemble.specification.ensemble, has_checked_ids=True))
    convert_to_previous_release(driver, ensembles=(replace(ensemble, specification=checked),))
    restore_backup(driver, take_backup(ControlDriver()))
    assert driver.machine.shards.catalog.ensembles == (ensemble,)
