"""The erasure feed between a real control state machine and a reader, under random failovers and overflows."""

import random
from functools import partial

import pytest

from expunge.api import ErasureFeedPage
from expunge.client.async_client import pair_with_cursors
from expunge.control.erasure import tracker
from expunge.control.erasure.archive_progress import ArchiveProgress
from expunge.control.leader import feed_pages
from expunge.data.tombstones.index import TombstoneIndex
from expunge.data.tombstones.runs import create_run
from expunge.errors import InvalidInputError, UnavailableError
from expunge.formats import EPOCH_SHIFT, ERASURE_ID_BYTES, ERASURE_STATES, ErasureStatus
from expunge.privacy.bodies import ArchiveCheck
from expunge.services.gateway import state_feed
from expunge.services.gateway.archive_checks import check_archived_erasures
from expunge.services.gateway.state_feed import StateFeed
from tests.support.control import ControlDriver

KEY = bytes(32)
ENTRIES_PER_RUN = 5


class FeedCluster:
    """`before_call` runs before each call of the gateway, so the state can change within one request."""

    def __init__(self, before_call=lambda: None):
        self.driver = ControlDriver(shard_count=4, training_seconds=0.1)
        self.finished_statuses = {}
        self.before_call = before_call
        self.feed = StateFeed(self, self.load_index, self.fetch_statuses, KEY)

    async def call(self, request):
        self.before_call()
        return feed_pages.read_feed_page(self.driver.machine, 0, request)

    async def load_index(self, head):
        entries = list(self.driver.entries.values())[: head.sequence]
        starts = range(0, len(entries), ENTRIES_PER_RUN)
        return TombstoneIndex(KEY, [create_run(entries[start : start + ENTRIES_PER_RUN], b"") for start in starts])

    async def fetch_statuses(self, erasure_ids):
        self.before_call()
        statuses = self.driver.machine.erasures.list_statuses(erasure_ids)
        return statuses + [self.finished_statuses[key] for key in erasure_ids if key in self.finished_statuses]

    def evict_purged_erasures(self):
        erasures = self.driver.machine.erasures
        self.finished_statuses |= {key: erasure.record.status for key, erasure in erasures.purged.items()}
        erasures.forget_erasures(list(erasures.purged))
        self.driver.run_iteration()

    def finish_erasures(self):
        while self.driver.machine.erasures.unfinished:
            self.driver.advance_time(10)
            self.driver.finish_jobs()
            self.driver.sweep_nodes()
            self.evict_purged_erasures()

    async def read_changes(self, cursor):
        """Return the id and the state of each change after `cursor`, and the next cursor."""
        changes = []
        while True:
            page = await self.feed.read_page(cursor)
            changes, cursor = changes + [(item.id, item.state) for item in page.erasures], page.cursor
            if not page.has_more:
                return changes, cursor


def list_all_changes(*erasure_ids):
    return [(erasure_id, state) for erasure_id in erasure_ids for state in ERASURE_STATES]


@pytest.mark.parametrize("seed", range(30))
async def test_reader_gets_every_state_of_every_erasure_in_order(seed, monkeypatch):
    generator = random.Random(seed)
    monkeypatch.setattr(tracker, "MAX_FEED_LENGTH", generator.choice([4, 20, 1000]))
    monkeypatch.setattr(feed_pages, "MAX_PAGE_STATUSES", generator.choice([1, 3, 100]))
    monkeypatch.setattr(state_feed, "PAGE_ERASURE_COUNT", generator.choice([1, 3, 100]))
    cluster, erasure_ids, changes, cursor = FeedCluster(), [], [], None
    driver = cluster.driver
    actions = {
        lambda: erasure_ids.append(driver.erase(generator.randrange(4))): 5,
        lambda: driver.run_iteration(*map(driver.create_result, driver.list_jobs()[:1])): 4,
        lambda: driver.advance_time(generator.choice([0.2, 10])): 3,
        driver.sweep_nodes: 3,
        cluster.evict_purged_erasures: 3,
        driver.replace_leader: generator.choice([0.1, 1]),
    }

    def change_state():
        for action in generator.choices(list(actions), list(actions.values()), k=generator.choice([0, 0, 1, 8])):
            action()

    cluster.before_call = change_state
    for _ in range(25):
        page = await cluster.feed.read_page(cursor)
        if generator.random() < 0.9:  # Otherwise the reply is lost.
            changes, cursor = changes + [(item.id, item.state) for item in page.erasures], page.cursor
    cluster.before_call = lambda: None
    cluster.finish_erasures()
    last_changes, cursor = await cluster.read_changes(cursor)
    first_deliveries = list(dict.fromkeys(changes + last_changes))
    assert erasure_ids
    assert sorted(first_deliveries, key=lambda change: erasure_ids.index(change[0])) == list_all_changes(*erasure_ids)
    driver.replace_leader()
    assert (await cluster.read_changes(cursor))[0] == []


async def test_unfinished_erasure_delays_no_later_one_and_only_a_failover_repeats_changes():
    cluster = FeedCluster()
    driver, finished_id = cluster.driver, cluster.driver.erase(0)
    cluster.finish_erasures()
    slow_id, fast_id = driver.erase(1), driver.erase(2)
    changes, cursor = await cluster.read_changes(None)
    while driver.get_state(fast_id) != "purged":
        driver.run_iteration(
            *(driver.create_result(job) for job in driver.list_jobs() if job.snapshot.shard_index == 2)
        )
        driver.advance_time(1)
        driver.sweep_nodes()
        new_changes, cursor = await cluster.read_changes(cursor)
        changes += new_changes
    unfinished_changes = list_all_changes(slow_id)[:2] + list_all_changes(fast_id)
    assert sorted(changes) == sorted(list_all_changes(finished_id) + unfinished_changes)
    assert (await cluster.read_changes("now"))[0] == unfinished_changes
    driver.replace_leader()
    assert (await cluster.read_changes(cursor))[0] == unfinished_changes


async def test_reader_from_now_loses_nothing_after_a_restart_from_any_stored_cursor():
    cluster = FeedCluster()
    cluster.driver.erase(0)
    cluster.finish_erasures()
    erasure_ids = [cluster.driver.erase(index) for index in (1, 2)]
    start_page = await cluster.feed.read_page("now")
    assert (start_page.erasures, start_page.has_more) == ([], True)
    _, stored_cursor = next(pair_with_cursors(await cluster.feed.read_page(start_page.cursor), start_page.cursor))
    cluster.finish_erasures()
    assert (await cluster.read_changes(stored_cursor))[0] == list_all_changes(*erasure_ids)


def test_sdk_never_yields_now_as_the_cursor_to_store():
    page = ErasureFeedPage(["first", "second"], "absolute")
    assert [cursor for _, cursor in pair_with_cursors(page, "now")] == [None, "absolute"]


async def test_recovery_repeats_the_whole_feed():
    cluster = FeedCluster()
    erasure_id = cluster.driver.erase(0)
    cluster.finish_erasures()
    _, cursor = await cluster.read_changes(None)
    cluster.driver.commit_number += 1 << EPOCH_SHIFT
    cluster.driver.replace_leader()
    assert (await cluster.read_changes(cursor))[0] == list_all_changes(erasure_id)


async def test_erasure_without_a_readable_state_is_not_skipped():
    cluster = FeedCluster()
    cluster.driver.erase(0)
    cluster.finish_erasures()
    cluster.finished_statuses.clear()
    with pytest.raises(UnavailableError):
        await cluster.feed.read_page(None)


async def test_damaged_or_foreign_cursor_is_refused():
    cluster = FeedCluster()
    cursor = (await cluster.feed.read_page(None)).cursor
    foreign_page = await StateFeed(cluster, None, None, bytes(range(32))).read_page(None)
    for text in (cursor[:-2], cursor[1:], cursor.swapcase(), foreign_page.cursor, "0", "latest", "é"):
        with pytest.raises(InvalidInputError, match="cursor must be"):
            await cluster.feed.read_page(text)


async def test_archive_check_confirms_a_queued_erasure_only_once_a_shared_archive_has_its_entry():
    cluster, archive, statuses = FeedCluster(), ArchiveProgress(), {}
    cluster.driver.machine.archive = archive
    first_id, second_id, acknowledged_id, lost_id = (f"{index:0{2 * ERASURE_ID_BYTES}}" for index in range(4))
    cluster.finished_statuses = statuses
    for sequence, erasure_id in enumerate([first_id, second_id, acknowledged_id], 1):
        statuses[erasure_id] = ErasureStatus(erasure_id, sequence, 1, 0, acknowledged_at=1 if sequence == 3 else None)
    check_erasures = partial(check_archived_erasures, cluster, cluster.fetch_statuses, [*statuses, lost_id])
    archive.record_write(1, 0)
    assert await check_erasures() == ArchiveCheck([first_id, acknowledged_id], [lost_id])
    archive.is_shared = False
    assert await check_erasures() == ArchiveCheck([acknowledged_id], [lost_id])
