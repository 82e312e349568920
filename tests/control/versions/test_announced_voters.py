"""A version omits the voters that a predictor has received in an announcement."""

import pytest
from msgspec.structs import replace

from expunge.control.quorum.lease import NO_VERSION
from expunge.control.state.deltas import apply_page_deltas
from expunge.control.versions.activation import Announcement, VersionActivator, VersionSnapshot
from expunge.control.versions.announced_voters import ReceivedAnnouncement
from expunge.control.versions.predictors import PredictorRegistry
from expunge.formats import VersionHeader, Voter, VoterPage
from tests.support.control import create_reference, create_version_poll

OLD_VOTERS, NEW_VOTERS = (
    {index: Voter(create_reference(f"shard-{index}/{attempt_id}-model"), index or None) for index in range(4)}
    for attempt_id in (1, 2)
)


def create_pages(voters):
    checksums = {index: voter.checksum for index, voter in voters.items() if voter.checksum is not None}
    return {0: VoterPage({index: voter.reference for index, voter in voters.items()}, checksums)}


class Exchange:
    """The predictor has the announcement of shards 0 and 1, and not that of shard 2. Version 2 replaces all four."""

    def __init__(self):
        self._activator, self.announcement = VersionActivator(PredictorRegistry(), 0, 0), ReceivedAnnouncement()
        self._commit_version(1, OLD_VOTERS)
        self._announce_models({0: 7, 1: 7})
        self.announcement.record_announcement(self.poll_update())
        self._announce_models({0: 7, 1: 7, 2: 8})
        self._commit_version(2, NEW_VOTERS)
        self._activator.record_announcement(Announcement(8, {}, {}))

    def _commit_version(self, version, voters):
        self._activator.record_commit(VersionSnapshot(VersionHeader(version, [version]), create_pages(voters)), 0)
        self._activator.advance_versions(0, 0)

    def _announce_models(self, first_numbers):
        voters = {index: NEW_VOTERS[index] for index in first_numbers}
        self._activator.record_announcement(Announcement(max(first_numbers.values()), voters, first_numbers))

    def poll_update(self):
        poll = create_version_poll(1, known_prefetch_number=self.announcement.number)
        return self._activator.answer_poll(poll, [], True, 0)

    def restore_pages(self, update):
        whole_update = self.announcement.restore_omitted_voters(update)
        return whole_update and apply_page_deltas(create_pages(OLD_VOTERS), whole_update)


def test_version_has_only_the_voters_that_the_predictor_lacks():
    exchange = Exchange()
    update = exchange.poll_update()
    assert list(update.page_deltas[0].changed.voters) == [2, 3]
    assert exchange.restore_pages(update) == create_pages(NEW_VOTERS)


@pytest.mark.parametrize("held_voter", [None, OLD_VOTERS[1], replace(NEW_VOTERS[1], checksum=9)])
def test_predictor_with_another_announcement_of_that_number_gets_the_version_again(held_voter):
    exchange = Exchange()
    exchange.announcement.voters[1] = held_voter
    assert exchange.restore_pages(exchange.poll_update()) is None
    update = exchange.poll_update()
    assert list(update.page_deltas[0].changed.voters) == [0, 1, 2, 3]
    assert exchange.restore_pages(update) == create_pages(NEW_VOTERS)


def test_skipped_version_omits_no_voter_because_it_is_sent_only_once():
    registry = PredictorRegistry()
    activator, announcement = VersionActivator(registry, 1, 0), ReceivedAnnouncement()
    registry.record_poll(create_version_poll(1, "serving"), 0)
    # Version 2 has the announced model of shard 0, and version 3 fences that shard.
    pages = {1: OLD_VOTERS, 2: OLD_VOTERS | {0: NEW_VOTERS[0]}, 3: {index: OLD_VOTERS[index] for index in (1, 2, 3)}}
    activator.record_announcement(Announcement(7, {0: NEW_VOTERS[0]}, {0: 7}))
    for version, voters in pages.items():
        activator.record_commit(VersionSnapshot(VersionHeader(version, [version]), create_pages(voters)), version)
        activator.advance_versions(NO_VERSION, version)
    activator.record_announcement(Announcement(8, {1: NEW_VOTERS[1]}, {1: 8}))
    announcement.record_announcement(activator.answer_poll(create_version_poll(1), [], True, 3))
    registry.record_poll(create_version_poll(1, "serving", loaded_versions=(2,)), 3)
    activator.advance_versions(NO_VERSION, 3)
    poll = create_version_poll(1, known_version=3, known_prefetch_number=announcement.number)
    update = activator.answer_poll(poll, [], False, 3)
    assert (announcement.number, update.active_version, update.header.version) == (8, 2, 2)
    assert (whole_update := announcement.restore_omitted_voters(update))
    assert apply_page_deltas(create_pages(pages[3]), whole_update) == create_pages(pages[2])
