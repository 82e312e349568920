"""Processes with different fingerprints race to pin each ensemble, among the other changes and faults of a scenario."""

from collections import Counter

from expunge import protocol
from expunge.catalog import ModelFingerprint
from expunge.models.pins import get_pin
from tests.simulation import workload
from tests.simulation.checker import Checker
from tests.simulation.ensembles import FIRST_ENSEMBLE_SEED, choose_change
from tests.simulation.scenario import run_seed

SEED_COUNT = 12
ROLES = ("training", "serving")


def choose_pin_or_change(cluster, random):
    if random.random() < 0.3:
        return choose_change(cluster, random)
    ensemble = random.choice(cluster.checker.ensembles.ensembles)
    return protocol.PinModel(ensemble.id, random.choice(ROLES), ModelFingerprint("", (), random.randbytes(8)))


def test_promises_hold_and_no_committed_pin_changes(monkeypatch):
    counters, record_ensembles = Counter(), Checker._record_ensembles

    def compare_pins(checker, catalog):
        for ensemble in catalog.ensembles:
            for role in ROLES if (old := checker.ensembles.find_ensemble(ensemble.id)) else ():
                assert get_pin(old, role) in (None, get_pin(ensemble, role))
                counters["founding" if checker.ensembles.revision == 0 else role] += old != ensemble
        record_ensembles(checker, catalog)

    monkeypatch.setattr(workload, "choose_change", choose_pin_or_change)
    monkeypatch.setattr(Checker, "_record_ensembles", compare_pins)
    for seed in range(FIRST_ENSEMBLE_SEED, FIRST_ENSEMBLE_SEED + SEED_COUNT):
        run_seed(seed)
    assert (+counters).keys() == {"founding", *ROLES}
