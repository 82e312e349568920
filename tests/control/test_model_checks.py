"""The report of a plug-in's checks decides its promotion, and never leaves its trainers without a pin."""

import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.catalog import DEFAULT_ENSEMBLE_ID, DEFAULT_ENSEMBLE_NAME, ModelFingerprint
from expunge.config import ModelConfig, ServingConfig
from expunge.control.status.summary import create_status
from expunge.errors import ConflictError, PromotionPendingError
from tests.control.test_ensembles import SPECIFICATION, create_ensemble, finish_jobs
from tests.support.control import TICK_SECONDS, ControlDriver

FINGERPRINT = ModelFingerprint("", (), bytes(8))


def test_report_that_follows_an_unpin_pins_the_trainers_again():
    driver = ControlDriver()
    driver.run_iteration(protocol.PinModel(DEFAULT_ENSEMBLE_ID, "training", FINGERPRINT))
    driver.run_iteration(protocol.UnpinEnsemble(DEFAULT_ENSEMBLE_NAME))
    assert driver.machine.shards.catalog.get_ensemble(None).training_pin is None
    driver.run_iteration(protocol.ReportModelCheck(DEFAULT_ENSEMBLE_ID, "", FINGERPRINT))
    ensemble = driver.machine.shards.catalog.get_ensemble(None)
    assert (ensemble.training_pin, ensemble.check_error) == (FINGERPRINT, "")


@pytest.mark.parametrize("is_waived", [False, True])
def test_founding_plug_in_must_pass_its_checks_once(is_waived):
    def report_check(error):
        driver.run_iteration(protocol.ReportModelCheck(DEFAULT_ENSEMBLE_ID, error, FINGERPRINT))
        driver.replace_leader()
        for _ in range(20):
            driver.advance_time(TICK_SECONDS)
        return driver.machine.shards.catalog.get_ensemble(None).must_pass_checks

    driver = ControlDriver(model=ModelConfig("package:Model"))
    driver.replace_leader()
    assert report_check("it fails")
    driver.config = replace(driver.config, serving=ServingConfig(allow_nonconforming_model=is_waived))
    assert not report_check("it fails" if is_waived else "")
    driver.config = replace(driver.config, serving=ServingConfig())
    assert not report_check("it fails")


def build_plug_in_ensemble(driver):
    create_ensemble(driver, specification=replace(SPECIFICATION, model=ModelConfig("package:Model")))
    for _ in range(100):
        finish_jobs(driver)
    return driver.machine.shards.catalog.get_ensemble("second").id


def test_promotion_waits_for_the_checks_and_is_refused_if_they_fail():
    ensemble_id = build_plug_in_ensemble(driver := ControlDriver())
    with pytest.raises(PromotionPendingError, match="still being checked"):
        driver.run_iteration(protocol.PromoteEnsemble("second"))
    driver.run_iteration(protocol.ReportModelCheck(ensemble_id, "it fails (resumed_run)", FINGERPRINT))
    with pytest.raises(ConflictError, match=r"resumed_run.*allow_nonconforming_model"):
        driver.run_iteration(protocol.PromoteEnsemble("second"))
    driver.run_iteration(protocol.ReportModelCheck(ensemble_id, "", FINGERPRINT))
    driver.run_iteration(protocol.PromoteEnsemble("second"))
    assert driver.machine.shards.catalog.promoted_id == ensemble_id


def test_nonconforming_ensemble_is_promoted_if_the_configuration_allows_it():
    driver = ControlDriver()
    driver.config = replace(driver.config, serving=ServingConfig(allow_nonconforming_model=True))
    driver.replace_leader()
    ensemble_id = build_plug_in_ensemble(driver)
    driver.run_iteration(protocol.ReportModelCheck(ensemble_id, "it fails (resumed_run)", FINGERPRINT))
    driver.run_iteration(protocol.PromoteEnsemble("second"))
    assert driver.machine.shards.catalog.promoted_id == ensemble_id


@pytest.mark.parametrize(
    ("reason", "is_repeated"),
    [
        (": the plug-in's process ended with status -9", True),
        (" (separate_process): training failed in another process: ", True),
        (": the plug-in's process ended with status -11", False),
    ],
)
def test_check_that_the_previous_release_stored_after_a_kill_is_repeated(reason, is_repeated):
    driver, error = ControlDriver(), f"model transformer fails `expunge check-model`{reason}"
    driver.run_iteration(protocol.ReportModelCheck(DEFAULT_ENSEMBLE_ID, error, FINGERPRINT))
    for _ in range(20):
        driver.advance_time(TICK_SECONDS)
    assert driver.machine.shards.catalog.get_ensemble(None).check_error == (None if is_repeated else error)


@pytest.mark.parametrize("next_error", ["it fails again", ""])
def test_failure_counts_until_the_checks_that_an_unpin_repeats_have_ended(next_error):
    def get_ensemble():
        return driver.machine.shards.catalog.get_ensemble(None)

    driver = ControlDriver(model=ModelConfig("package:Model"))
    driver.replace_leader()
    driver.run_iteration(protocol.PinModel(DEFAULT_ENSEMBLE_ID, "serving", FINGERPRINT))
    driver.run_iteration(protocol.ReportModelCheck(DEFAULT_ENSEMBLE_ID, "it fails", FINGERPRINT))
    driver.run_iteration(protocol.UnpinEnsemble(DEFAULT_ENSEMBLE_NAME))
    driver.replace_leader()
    status = create_status(driver.machine, "node-0", 0)
    assert "model_nonconforming" in [problem.code for problem in status.problems]
    assert status.ensembles[0].has_pending_checks
    assert (get_ensemble().is_rejected, get_ensemble().serving_pin) == (True, None)
    driver.run_iteration(protocol.ReportModelCheck(DEFAULT_ENSEMBLE_ID, next_error, FINGERPRINT))
    assert (get_ensemble().check_error, get_ensemble().has_pending_checks) == (next_error, False)
    assert (get_ensemble().is_rejected, get_ensemble().serving_pin) == (bool(next_error), None)


@pytest.mark.parametrize("outcome", ["pending", "failed", "passed", "waived"])
def test_unpin_of_a_rejected_plug_in_lets_a_changed_file_be_pinned(outcome):
    old_fingerprint, new_fingerprint = (replace(FINGERPRINT, file_digests=(("base", item),)) for item in (b"1", b"2"))
    driver = ControlDriver(model=ModelConfig("package:Model"))
    driver.replace_leader()
    driver.run_iteration(protocol.PinModel(DEFAULT_ENSEMBLE_ID, "serving", old_fingerprint))
    driver.run_iteration(protocol.ReportModelCheck(DEFAULT_ENSEMBLE_ID, "it fails", old_fingerprint))
    driver.run_iteration(protocol.UnpinEnsemble(DEFAULT_ENSEMBLE_NAME))
    if outcome == "pending":
        driver.run_iteration(protocol.PinModel(DEFAULT_ENSEMBLE_ID, "training", new_fingerprint))
    elif outcome == "waived":
        driver.config = replace(driver.config, serving=ServingConfig(allow_nonconforming_model=True))
        driver.replace_leader()
        for _ in range(20):
            driver.advance_time(TICK_SECONDS)
        driver.run_iteration(protocol.PinModel(DEFAULT_ENSEMBLE_ID, "serving", new_fingerprint))
    else:
        error = "it fails again" if outcome == "failed" else ""
        driver.run_iteration(protocol.ReportModelCheck(DEFAULT_ENSEMBLE_ID, error, new_fingerprint))
    ensemble = driver.machine.shards.catalog.get_ensemble(None)
    assert {ensemble.training_pin, ensemble.serving_pin} == {new_fingerprint, None}
    assert ensemble.is_rejected == (outcome in ("pending", "failed"))


def test_promotion_waits_for_the_checks_that_an_unpin_repeats():
    ensemble_id = build_plug_in_ensemble(driver := ControlDriver())
    driver.run_iteration(protocol.ReportModelCheck(ensemble_id, "it fails", FINGERPRINT))
    driver.run_iteration(protocol.UnpinEnsemble("second"))
    with pytest.raises(PromotionPendingError, match="still being checked"):
        driver.run_iteration(protocol.PromoteEnsemble("second"))
