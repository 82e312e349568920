"""Ensemble versions: the voter pages that predictors read, and the history of voters."""

import math
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from expunge.control.journal import Journal, load_values
from expunge.control.state import Shard
from expunge.formats import (
    VERSION_KEY,
    Countdown,
    Message,
    ModelReference,
    VersionHeader,
    VersionHistory,
    VoterPage,
    VoterRecord,
    get_voter_page_key,
)

# A version writes only the pages that it changes, and all of them must fit into one etcd transaction.
MAX_PAGE_COUNT = 64
MIN_PAGE_SIZE = 16
# The history moves to the ledger in parts of this many versions.
HISTORY_PART_SIZE = 256
VERSION_RECORD_KEY = "version"
# A predictor that starts while erasures are queued gets its lease from the next countdown.
COUNTDOWN_INTERVAL_SECONDS = 0.25


class VersionStep(Message, frozen=True):
    version: int
    replaced: dict[int, VoterRecord | None]


class VersionTracker:
    def __init__(
        self, journal: Journal, stored: Mapping[str, bytes], shards: list[Shard], threshold: float | None = None
    ) -> None:
        """A leader passes its `threshold`. If the stored version has another, a new version replaces it."""
        self._threshold = threshold
        self._countdown: Countdown | None = None
        self._journal = journal
        self._shards = shards
        self._page_size = max(MIN_PAGE_SIZE, math.ceil(len(shards) / MAX_PAGE_COUNT))
        self._steps = {step.version: step.replaced for step in load_values(stored, "step/", VersionStep)}
        self._replaced: dict[int, VoterRecord | None] = {}
        page_count = math.ceil(len(shards) / self._page_size)
        self._pages = {index: self._create_page(index) for index in range(page_count)}
        self.voter_count = sum(shard.is_voting for shard in shards)
        if VERSION_RECORD_KEY in stored:
            self.header = msgspec.msgpack.decode(stored[VERSION_RECORD_KEY], type=VersionHeader)
        else:
            self.start_version(1, set(self._pages))

    def record_replacement(
        self, shard_index: int, old_model: ModelReference | None, new_model: ModelReference | None
    ) -> None:
        # After several replacements in one iteration, the first old model is the one that the last version had.
        self._replaced.setdefault(shard_index, _create_voter_record(old_model))
        if old_model is not None:
            self.voter_count -= 1
        if new_model is not None:
            self.voter_count += 1

    def set_countdown(self, countdown: Countdown | None) -> None:
        """Commit `countdown` with the header, unless the committed one is for the same deadline and is recent."""
        previous = self._countdown
        if (
            countdown is None
            or previous is None
            or countdown.deadline_at != previous.deadline_at
            or countdown.remaining_seconds <= previous.remaining_seconds - COUNTDOWN_INTERVAL_SECONDS
        ):
            self._countdown = countdown

    def finish_turn(self, protocol_version: int) -> None:
        """Make one new version of all the changes of this turn."""
        if self._replaced or self._threshold != self.header.threshold:
            version = self.header.version + 1
            self.start_version(version, {shard_index // self._page_size for shard_index in self._replaced})
            self._steps[version], self._replaced = self._replaced, {}
            self._journal.save(f"step/{version}", VersionStep(version, self._steps[version]))
        elif self._countdown != self.header.countdown:
            self._save_header(replace(self.header, countdown=self._countdown))
        if protocol_version != self.header.protocol_version:
            self._save_header(replace(self.header, protocol_version=protocol_version))

    def start_version(self, version: int, changed_pages: set[int]) -> None:
        for page_index in changed_pages:
            self._pages[page_index] = self._create_page(page_index)
            self._journal.publish(get_voter_page_key(page_index), self._pages[page_index])
        page_versions = [
            version if index in changed_pages else self.header.page_versions[index] for index in self._pages
        ]
        self._save_header(VersionHeader(version, page_versions, self._threshold, self._countdown))

    def _save_header(self, header: VersionHeader) -> None:
        self.header = header
        self._journal.publish(VERSION_KEY, self.header)
        self._journal.save(VERSION_RECORD_KEY, self.header)

    def get_changed_pages(self, known_version: int) -> dict[int, VoterPage]:
        return {index: page for index, page in self._pages.items() if self.header.page_versions[index] > known_version}

    def has_history_to_archive(self) -> bool:
        return len(self._steps) >= HISTORY_PART_SIZE

    def get_history(self) -> VersionHistory:
        """Return the history through the last finished turn."""
        voters = {shard.record.index: _create_voter_record(shard.record.model) for shard in self._shards}
        voters |= self._replaced
        current_voters = {index: voter for index, voter in voters.items() if voter}
        return VersionHistory(self.header.version, current_voters, dict(self._steps))

    def forget_history(self, archived_version: int) -> None:
        for version in [version for version in self._steps if version <= archived_version]:
            del self._steps[version]
            self._journal.save(f"step/{version}", None)

    def _create_page(self, page_index: int) -> VoterPage:
        shards = self._shards[page_index * self._page_size : (page_index + 1) * self._page_size]
        models = {shard.record.index: shard.record.model for shard in shards if shard.record.model}
        return VoterPage(
            {index: model.reference for index, model in models.items()},
            {index: model.checksum for index, model in models.items() if model.checksum is not None},
        )


def _create_voter_record(model: ModelReference | None) -> VoterRecord | None:
    return None if model is None else VoterRecord(model.weights_digest, model.erasure_sequence)


def find_voters(history: VersionHistory, version: int) -> dict[int, VoterRecord] | None:
    """Return the voters of `version`, or None if `history` does not cover it."""
    steps = range(history.version, version, -1)
    if version > history.version or not all(step in history.replaced for step in steps):
        return None
    voters: dict[int, VoterRecord | None] = dict(history.voters)
    for step in steps:
        voters |= history.replaced[step]
    return {index: voter for index, voter in sorted(voters.items()) if voter}
