"""The promises hold before and after each kind of recovery, for as many seeds as the leader gets."""

from collections import Counter

import pytest

from tests.simulation.recovery.profiles import FIRST_RECOVERY_SEED, KINDS, PROFILES, START_KINDS, get_first_seed
from tests.simulation.scenario import run_seed
from tests.simulation.test_simulation import SEED_COUNT, SEEDS_PER_TEST

SEEDS_PER_PROFILE = 20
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


@pytest.mark.parametrize("profile_name", list(PROFILES)[1:])
def test_promises_hold_on_rare_paths(profile_name):
    first_seed, counters = get_first_seed(profile_name), Counter()
    for seed in range(first_seed, first_seed + SEEDS_PER_PROFILE):
        counters += run_seed(seed).checker.counters
    assert any(name.endswith(f" after {PROFILES[profile_name].kinds[0]}") for name in counters)
