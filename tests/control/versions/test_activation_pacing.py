"""Predictors without a lease catch up while erasures keep arriving, with the real leader and real grantors."""

import itertools

import pytest

from expunge.control import events
from expunge.control.quorum.grantor import RenewLease
from expunge.control.quorum.lease import NO_VERSION
from expunge.control.versions.activation import MAX_PACING_SECONDS, VersionActivator, VersionSnapshot
from expunge.control.versions.predictors import PredictorRegistry
from expunge.formats import VersionHeader, VoterPage
from expunge.protocol import WORKER_NAME_PREFIX
from tests.control.versions.test_acknowledgment import RETENTION_SECONDS, ServingDriver
from tests.support.control import create_reference, create_version_poll

SHARD_COUNT = 512
STEP_SECONDS = 0.125


class RestartedPredictor:
    """Its first load is a whole sum, and so is each later one until it has a lease. Other loads take no time."""

    def __init__(self, driver, name, load_seconds):
        self._driver, self._name, self._load_seconds = driver, name, load_seconds
        self._applied_version = self._known_version = self._active_version = self._loading_version = NO_VERSION
        self._load_end_time = self._lease_end_time = 0
        self._poll_numbers = itertools.count()

    def has_lease(self):
        return self._driver.now < self._lease_end_time

    def advance(self):
        now = self._driver.now
        if self.has_lease():
            self._applied_version = self._active_version
        elif now >= self._load_end_time:
            self._applied_version = max(self._applied_version, self._loading_version)
            if self._active_version > self._applied_version:
                self._loading_version, self._load_end_time = self._active_version, now + self._load_seconds
        request = RenewLease(self._name, self._applied_version, self._applied_version)
        replies = [grantor.renew_lease(request, now) for grantor in self._driver.grantors.values()]
        self._lease_end_time = max(self._lease_end_time, now + sorted(item.granted_seconds for item in replies)[1])
        poll = create_version_poll(
            self._applied_version,
            self._name,
            number=next(self._poll_numbers),
            known_version=self._known_version,
            known_active_version=self._active_version,
            loaded_versions=(self._known_version,) * self.has_lease(),
            has_lease=self.has_lease(),
        )
        self._driver.send_event(events.RequestReceived(poll, self._record_update))

    def _record_update(self, update):
        self._known_version = max(self._known_version, update.header.version)
        self._active_version = max(self._active_version, update.active_version)


@pytest.mark.parametrize("load_seconds", [(1, 1, 1), (6, 6, 6), (0.1, 3, 3)], ids=str)
def test_most_restarted_predictors_get_a_lease_while_erasures_keep_arriving(load_seconds):
    driver = ServingDriver(shard_count=SHARD_COUNT)
    driver.applied_versions.clear()
    driver.advance_time(RETENTION_SECONDS + 1)
    driver.erase(0)
    predictors = [RestartedPredictor(driver, f"new-{index}", seconds) for index, seconds in enumerate(load_seconds)]
    start_time, erasure_ids = driver.now, []
    for shard_index in range(1, SHARD_COUNT // 4):
        erasure_ids.append(driver.erase(shard_index))
        for _ in range(2):
            for predictor in predictors:
                predictor.advance()
            driver.advance_time(0.05)
    assert driver.now - start_time > 4 * max(load_seconds)
    assert sum(predictor.has_lease() for predictor in predictors) >= 2
    assert driver.get_state(erasure_ids[-10]) == "acknowledged"


def list_activation_times(polls, due_version=lambda version: NO_VERSION):
    """Commit a version with a new model in each step. Each of `polls` is that of a predictor that never changes."""
    registry = PredictorRegistry()
    activator, times = VersionActivator(registry, 0, 0), []
    for version in range(1, round(60 / STEP_SECONDS)):
        now = (version - 1) * STEP_SECONDS
        for poll in polls(activator):
            registry.record_poll(poll, now)
        pages = {0: VoterPage({0: create_reference(f"shard-0/{version}-model")})}
        activator.record_commit(VersionSnapshot(VersionHeader(version, [version]), pages), now)
        previous_version = activator.active_version
        activator.advance_versions(due_version(version), now)
        times += [now] * (activator.active_version > previous_version)
    return times


def create_starting_poll(**fields):
    return create_version_poll(NO_VERSION, has_lease=False, **fields)


def test_interval_between_paced_activations_doubles_up_to_its_limit():
    times = list_activation_times(lambda activator: [create_starting_poll()])
    assert [end - start for start, end in itertools.pairwise(times)] == [1, 2, 4, 8, *[MAX_PACING_SECONDS] * 2]


@pytest.mark.parametrize(
    "create_polls",
    [
        lambda activator: [],
        lambda activator: [create_starting_poll(node_name=f"{WORKER_NAME_PREFIX}a")],
        lambda activator: [create_starting_poll(model_errors=((0, "no plug-in"),))],
        lambda activator: [create_starting_poll(unreadable_keys=(f"shard-0/{activator.active_version}-model",))],
        lambda activator: [create_starting_poll(), create_version_poll(10**6, "serving")],
    ],
    ids=["no predictor", "worker", "model error", "lost model", "half serve"],
)
def test_activation_is_not_paced(create_polls):
    assert max(end - start for start, end in itertools.pairwise(list_activation_times(create_polls))) == STEP_SECONDS


def test_activation_is_paced_while_the_committed_version_has_another_lost_model():
    def create_polls(activator):
        versions = activator.active_version, activator.committed_version + 1
        return [create_starting_poll(unreadable_keys=tuple({f"shard-0/{version}-model" for version in versions}))]

    assert list_activation_times(create_polls) == list_activation_times(lambda activator: [create_starting_poll()])


def test_version_that_enforces_a_due_erasure_is_activated_during_an_interval():
    times = list_activation_times(
        lambda activator: [create_starting_poll()], lambda version: min(version, 81) // 81 * 81
    )
    assert 10 in times


@pytest.mark.parametrize(
    ("failing_ensemble_id", "failing_version", "working_versions", "is_activated"),
    [(0, 0, [10**6], True), (0, 0, [], True), (1, 0, [10**6], False), (0, 10**6, [0], False)],
    ids=["minority loads", "all refuse", "unpromoted ensemble", "only refusing predictors load"],
)
def test_predictors_that_refuse_the_promoted_ensemble_do_not_decide_an_activation(
    failing_ensemble_id, failing_version, working_versions, is_activated
):
    model_errors = ((failing_ensemble_id, "it differs from the pin"),)
    polls = [create_version_poll(failing_version, name, model_errors=model_errors) for name in ("first", "second")]
    polls += [create_version_poll(version, "working") for version in working_versions]
    assert bool(list_activation_times(lambda activator: polls)) == is_activated
