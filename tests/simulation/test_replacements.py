"""Racing replacements under faults, and planted bugs that the simulation must find."""

import secrets

import pytest

from expunge.identity.claims import ALLOWED_UNCHECKED_SECONDS
from expunge.services import pauses
from expunge.services.controller import incarnation
from expunge.services.controller.archive_client import ArchiveSession
from expunge.storage.archive import claims, location, records
from tests.simulation.checker import ViolationError
from tests.simulation.replacements import PausedCluster, ReplacementRun, StarvedCluster

SEED_COUNT = 100
# About 5% of the seeds show the rarest planted bug of a pause, and which ones depends on every await of the check.
PAUSE_SEED_COUNT = 300


async def do_nothing(*arguments):
    pass


# The attribute, its replacement, and the violation.
PLANTED_BUGS = {
    "no wait": (claims, "compute_retention_seconds", lambda seconds: 0, "stale prediction"),
    "no wait for the lease": (claims, "compute_retention_seconds", lambda seconds: 6, "stale prediction"),
    "no check after a write": (ArchiveSession, "_check_claims", do_nothing, "lost erasure"),
    "rare periodic check": (incarnation, "CHECK_PAUSE_SECONDS", 20, "stale prediction"),
}


def run_seed(seed, monkeypatch, *arguments, claimed_seconds=0):
    """Without `claimed_seconds`, the replacement's wait has no allowance that could hide a bug."""
    run = ReplacementRun(seed, *arguments)
    monkeypatch.setattr(location, "ALLOWED_UNCHECKED_SECONDS", claimed_seconds)
    # Each simulated cluster has machines of its own, which have used no archive.
    monkeypatch.setattr(incarnation, "record_archive_directory", lambda settings: None)
    monkeypatch.setattr(records, "_open_shared_files", run.open_files)
    monkeypatch.setattr(secrets, "token_hex", lambda count: run.random.randbytes(count).hex())
    run.run_scenario()
    return run


def test_racing_replacements_lose_no_erasure(monkeypatch):
    race_count = 0
    for seed in range(SEED_COUNT):
        print(f"{seed=}")
        numbers = [key.rpartition("/")[2][:6] for key in run_seed(seed, monkeypatch).files if "/claims/" in key]
        race_count += len(set(numbers)) < len(numbers)
    assert race_count > SEED_COUNT / 5


@pytest.mark.parametrize(("owner", "name", "value", "expected_violation"), PLANTED_BUGS.values(), ids=PLANTED_BUGS)
def test_planted_bug_is_found(monkeypatch, owner, name, value, expected_violation):
    monkeypatch.setattr(owner, name, value)
    with pytest.raises(ViolationError, match=expected_violation):
        for seed in range(SEED_COUNT):
            run_seed(seed, monkeypatch)


def test_paused_original_serves_no_erased_user(monkeypatch):
    for seed in range(PAUSE_SEED_COUNT):
        print(f"{seed=}")
        run_seed(seed, monkeypatch, PausedCluster)


def test_paused_original_with_an_allowance_serves_no_erased_user(monkeypatch):
    for seed in range(PAUSE_SEED_COUNT):
        print(f"{seed=}")
        run_seed(seed, monkeypatch, PausedCluster, ALLOWED_UNCHECKED_SECONDS, claimed_seconds=ALLOWED_UNCHECKED_SECONDS)


def test_starved_original_serves_no_erased_user(monkeypatch):
    for seed in range(SEED_COUNT):
        print(f"{seed=}")
        run_seed(
            seed, monkeypatch, StarvedCluster, ALLOWED_UNCHECKED_SECONDS, claimed_seconds=ALLOWED_UNCHECKED_SECONDS
        )


def test_replacement_that_ignores_the_allowance_is_found(monkeypatch):
    with pytest.raises(ViolationError, match="stale prediction"):
        for seed in range(PAUSE_SEED_COUNT):
            run_seed(seed, monkeypatch, PausedCluster, ALLOWED_UNCHECKED_SECONDS)


record_check = pauses.PauseDetector.record_check
PLANTED_PAUSE_BUGS = {
    "no detection": (pauses, "MAX_GAP_SECONDS", 1000),
    "short pause ignored": (pauses, "MAX_GAP_SECONDS", 5),
    "paused controller trusted": (
        pauses.PauseDetector,
        "record_check",
        lambda self, start_time, seconds=0: record_check(self, start_time),
    ),
    "earlier check trusted": (
        pauses.PauseDetector,
        "record_check",
        lambda self, start_time, seconds=0: record_check(self, self.read_time(), seconds),
    ),
}


@pytest.mark.parametrize("bug", PLANTED_PAUSE_BUGS.values(), ids=PLANTED_PAUSE_BUGS)
def test_planted_bug_of_a_pause_is_found(monkeypatch, bug):
    monkeypatch.setattr(*bug)
    with pytest.raises(ViolationError, match="stale prediction"):
        for seed in range(PAUSE_SEED_COUNT):
            run_seed(seed, monkeypatch, PausedCluster)
