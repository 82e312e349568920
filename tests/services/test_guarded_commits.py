"""When a leader compares the ledger's commit watermark with its last commit."""

from types import SimpleNamespace

import pytest

from expunge.control.events import ClockReading
from expunge.errors import UnavailableError
from expunge.services.controller.guarded_commits import MAX_GAP_SECONDS, GuardedCommitter
from expunge.storage.metadata.commit_log import LeadershipLostError


class Term:
    """The commit log, the ledger and the clocks of one leader."""

    def __init__(self):
        self.position, self.clock = SimpleNamespace(commit_number=10), ClockReading(0, 0)
        self.watermark, self.read_count = 10, 0
        self.on_commit = self.on_read = lambda: None
        self.committer = GuardedCommitter(self, self.read_watermark, lambda: self.clock)

    async def commit(self, changes):
        self.on_commit()
        self.position.commit_number += 1

    async def read_watermark(self):
        watermark, self.read_count = self.watermark, self.read_count + 1
        self.on_read()
        return watermark, None

    def advance_clocks(self, monotonic_seconds, unix_seconds):
        self.clock = ClockReading(self.clock.monotonic_time + monotonic_seconds, self.clock.unix_time + unix_seconds)

    def run_ticks(self):
        for _ in range(MAX_GAP_SECONDS + 1):
            self.advance_clocks(1, 1)
            self.committer.observe_clock()

    def pause_during_takeover(self, monotonic_seconds=MAX_GAP_SECONDS + 1):
        self.advance_clocks(monotonic_seconds, MAX_GAP_SECONDS + 1)
        self.watermark = self.position.commit_number + 2


@pytest.fixture
async def term():
    term = Term()
    await term.committer.commit_changes(None)
    return term


async def test_idle_leader_reads_the_watermark_only_at_its_start_and_after_a_pause(term):
    term.run_ticks()
    await term.committer.commit_changes(None)
    assert term.read_count == 1
    term.advance_clocks(MAX_GAP_SECONDS + 1, 0)
    await term.committer.commit_changes(None)
    assert (term.read_count, term.position.commit_number) == (2, 13)


@pytest.mark.parametrize("monotonic_seconds", [0, MAX_GAP_SECONDS + 1])
async def test_pause_before_a_commit_prevents_it(term, monotonic_seconds):
    term.pause_during_takeover(monotonic_seconds)
    with pytest.raises(LeadershipLostError):
        await term.committer.commit_changes(None)
    assert term.position.commit_number == 11


async def test_pause_during_the_read_repeats_it(term):
    term.advance_clocks(MAX_GAP_SECONDS + 1, 0)
    term.on_read = lambda: term.read_count == 2 and term.pause_during_takeover()
    with pytest.raises(LeadershipLostError):
        await term.committer.commit_changes(None)
    assert (term.read_count, term.position.commit_number) == (3, 11)


@pytest.mark.parametrize("is_paused", [False, True])
async def test_slow_commit_is_not_confirmed_behind_the_watermark(term, is_paused):
    term.watermark, term.on_commit = 13, term.pause_during_takeover if is_paused else term.run_ticks
    with pytest.raises(LeadershipLostError):
        await term.committer.commit_changes(None)


async def test_unavailable_ledger_ends_the_term_after_a_pause(term):
    def raise_error():
        raise UnavailableError("no majority")

    term.advance_clocks(MAX_GAP_SECONDS + 1, 0)
    term.on_read = raise_error
    with pytest.raises(LeadershipLostError):
        await term.committer.commit_changes(None)
