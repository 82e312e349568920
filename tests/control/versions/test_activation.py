"""Activation under a stream of versions, with predictors that skip those that arrive during a load."""

import random

import pytest

from expunge.catalog import MAX_SHARD_COUNT
from expunge.control.quorum.lease import NO_VERSION, Lease
from expunge.control.state.deltas import apply_page_deltas
from expunge.control.versions import activation
from expunge.control.versions.activation import VersionActivator, VersionSnapshot
from expunge.control.versions.predictors import PredictorRegistry
from expunge.formats import VersionHeader, VoterPage, create_object_key, get_shard_group
from tests.support.control import create_reference, create_version_poll

STEP_SECONDS = 0.01
STREAM_SECONDS = 30


class SkippingPredictor:
    def __init__(self, name, generator, load_seconds, unreadable_keys):
        self._unreadable_keys = unreadable_keys
        self.lease, self.known_version = Lease(name, 5), 0
        self._generator, self._load_seconds = generator, load_seconds
        self._loading_version, self._load_end_time = 0, 0.0

    def advance_load(self, now):
        if now >= self._load_end_time:
            self.lease.record_load(self._loading_version)
            if self.known_version > self._loading_version:
                self._loading_version = self.known_version
                self._load_end_time = now + self._generator.uniform(0.5, 1.5) * self._load_seconds
        self.lease.apply_version(self.lease.select_proposal())

    def create_poll(self):
        lease = self.lease
        fields = {"known_version": self.known_version, "loaded_versions": lease.loaded_versions}
        return create_version_poll(
            lease.applied_version, lease.predictor_id, unreadable_keys=self._unreadable_keys, **fields
        )


def measure_longest_wait(predictor_count, load_seconds, commit_interval_seconds, seed=0, unreadable_keys=()):
    """Return the longest time for which a committed version was ahead of the active one, without an activation."""
    generator, registry = random.Random(seed), PredictorRegistry()
    activator = VersionActivator(registry, predictor_count, 0)
    predictors = [
        SkippingPredictor(str(index), generator, load_seconds, unreadable_keys) for index in range(predictor_count)
    ]
    longest_seconds = 0
    for step in range(round(STREAM_SECONDS / STEP_SECONDS)):
        now = step * STEP_SECONDS
        if (version := 1 + int(now / commit_interval_seconds)) > activator.committed_version:
            activator.record_commit(VersionSnapshot(VersionHeader(version, []), {}), now)
        for predictor in predictors:
            predictor.advance_load(now)
            registry.record_poll(poll := predictor.create_poll(), now)
            if update := activator.answer_poll(poll, [], False, now):
                predictor.known_version = max(predictor.known_version, update.header.version)
                predictor.lease.record_activation(update.active_version)
        activator.advance_versions(NO_VERSION, now)
        longest_seconds = max(longest_seconds, now - activator.waiting_since)
    return longest_seconds


@pytest.mark.parametrize("load_seconds", [0.1, 2])
def test_versions_become_active_although_they_arrive_faster_than_they_load(load_seconds):
    assert measure_longest_wait(16, load_seconds, 0.02) < 4 * load_seconds


def test_unreadable_model_of_an_unpromoted_ensemble_delays_no_activation():
    key = create_object_key(get_shard_group(MAX_SHARD_COUNT), 1, "model")
    assert measure_longest_wait(16, 0.2, 0.02, unreadable_keys=(key,)) < 4 * 0.2


def test_no_version_becomes_active_if_every_one_is_offered(monkeypatch):
    monkeypatch.setattr(activation, "MIN_OFFER_SECONDS", 0)
    monkeypatch.setattr(activation, "MAX_OFFER_COUNT", 100)
    assert measure_longest_wait(16, 0.2, 0.02) > STREAM_SECONDS / 2


@pytest.mark.parametrize(("unreadable_keys", "expected_version"), [((), 1), (("shard-0/1-model",), 2)])
def test_predictor_that_starts_gets_the_offer_only_if_it_cannot_read_the_active_version(
    unreadable_keys, expected_version
):
    registry = PredictorRegistry()
    activator = VersionActivator(registry, 1, 0)
    registry.record_poll(create_version_poll(1, "serving"), 0)
    for version in (1, 2):
        activator.record_commit(VersionSnapshot(VersionHeader(version, []), {}), 0)
        activator.advance_versions(NO_VERSION, 0)
    poll = create_version_poll(NO_VERSION, known_version=1, has_lease=False, unreadable_keys=unreadable_keys)
    assert activator.answer_poll(poll, [], True, 0).header.version == expected_version


def create_pages(version):
    return {0: VoterPage({0: create_reference("shard-0/1-model"), 1: create_reference(f"shard-1/{version}-model")})}


def test_predictor_that_skipped_an_offer_gets_its_changes_when_it_becomes_active():
    registry, pages = PredictorRegistry(), {version: create_pages(version) for version in (1, 2, 3)}
    activator = VersionActivator(registry, 1, 0)
    registry.record_poll(create_version_poll(1, "serving"), 0)
    for version in (1, 2, 3):
        activator.record_commit(VersionSnapshot(VersionHeader(version, [version]), pages[version]), version)
        activator.advance_versions(NO_VERSION, version)
    registry.record_poll(create_version_poll(1, "serving", loaded_versions=(2,)), 3)
    activator.advance_versions(NO_VERSION, 3)
    update = activator.answer_poll(create_version_poll(1, known_version=3, loaded_versions=(3,)), [], False, 3)
    assert (update.active_version, update.header.version, list(update.page_deltas[0].changed.voters)) == (2, 2, [1])
    assert apply_page_deltas(pages[3], update) == pages[2]


def test_predictor_that_lacks_the_active_version_gets_only_its_changes_although_a_later_one_is_offered():
    registry = PredictorRegistry()
    activator = VersionActivator(registry, 1, 0)
    pages = {version: create_pages(version) for version in (1, 2, 3)}
    for version in (1, 2, 3):
        registry.record_poll(create_version_poll(min(version, 2), "serving"), version)
        activator.record_commit(VersionSnapshot(VersionHeader(version, [version]), pages[version]), version)
        activator.advance_versions(NO_VERSION, version)
    update = activator.answer_poll(create_version_poll(1), [], False, 3)
    assert (update.header.version, update.pages, list(update.page_deltas[0].changed.voters)) == (2, {}, [1])
    assert apply_page_deltas(pages[1], update) == pages[2]


def commit_version(activator, version):
    """Return the version that a predictor which serves version 1 is offered."""
    activator.record_commit(VersionSnapshot(VersionHeader(version, []), {}), 0)
    activator.advance_versions(NO_VERSION, 0)
    return activator.answer_poll(create_version_poll(1), [], True, 0).header.version


def test_version_before_a_group_is_offered_at_once_and_replaces_no_open_offer(monkeypatch):
    registry = PredictorRegistry()
    activator = VersionActivator(registry, 1, 0)
    registry.record_poll(create_version_poll(1, "serving"), 0)
    assert [commit_version(activator, version) for version in (1, 2, 3)] == [1, 2, 2]
    monkeypatch.setattr(activator, "_has_unsent_group", lambda: True)
    assert [commit_version(activator, version) for version in (4, 5, 6)] == [4, 5, 5]
    registry.record_poll(create_version_poll(1, "serving", loaded_versions=(2,)), 0)
    activator.advance_versions(NO_VERSION, 0)
    assert [item.version for item in activator.list_activatable_snapshots()] == [2, 4, 5, 6]
    assert activator.answer_poll(create_version_poll(2), [], True, 0).header.version == 6


@pytest.mark.parametrize("load_seconds", [0.1, 2])
def test_versions_become_active_although_every_one_precedes_a_group(load_seconds, monkeypatch):
    monkeypatch.setattr(VersionActivator, "_has_unsent_group", lambda activator: True)
    assert measure_longest_wait(16, load_seconds, 0.02) < 4 * load_seconds
