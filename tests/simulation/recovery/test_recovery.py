"""The promises hold before and after each kind of recovery, for as many seeds as the leader gets."""

from collections import Counter

import pytest

from tests.simulation.recovery.disasters import KINDS, START_KINDS
from tests.simulation.recovery.scenario import FIRST_RECOVERY_SEED
from tests.simulation.scenario import run_seed
from tests.simulation.test_simulation import SEED_COUNT, SEEDS_PER_TEST

EXPECTED_PATHS = {
    *(f"restore after {kind}" for kind in KINDS),
    *(f"start after {kind}" for kind in START_KINDS),
    "acknowledgment after a recovery",
    "interrupted recovery",
    "lost erasure",
    "lost records",
    "recovery with a cutoff",
    "repeated restore",
    "restore of several ensembles",
}


@pytest.mark.parametrize("first_seed", range(FIRST_RECOVERY_SEED, FIRST_RECOVERY_SEED + SEED_COUNT, SEEDS_PER_TEST))
def test_promises_hold_across_recoveries(first_seed):
    counters = Counter()
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        counters += run_seed(seed).checker.counters
    assert counters.keys() >= EXPECTED_PATHS
