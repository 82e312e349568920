"""The report of a plug-in's conformance checks never leaves its trainers without a pin."""

from expunge import protocol
from expunge.catalog import DEFAULT_ENSEMBLE_ID, DEFAULT_ENSEMBLE_NAME, ModelFingerprint
from tests.support.control import ControlDriver

FINGERPRINT = ModelFingerprint("", (), bytes(8))


def test_report_that_follows_an_unpin_pins_the_trainers_again():
    driver = ControlDriver()
    driver.run_iteration(protocol.PinModel(DEFAULT_ENSEMBLE_ID, "training", FINGERPRINT))
    driver.run_iteration(protocol.UnpinEnsemble(DEFAULT_ENSEMBLE_NAME))
    assert driver.machine.shards.catalog.get_ensemble(None).training_pin is None
    driver.run_iteration(protocol.ReportModelCheck(DEFAULT_ENSEMBLE_ID, "", FINGERPRINT))
    ensemble = driver.machine.shards.catalog.get_ensemble(None)
    assert (ensemble.training_pin, ensemble.check_error) == (FINGERPRINT, "")
