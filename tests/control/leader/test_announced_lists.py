"""Announced lists share one ledger entry, and neither a lost list nor a waiting one holds another erasure for long."""

import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.control import events
from expunge.control.leader import admission
from expunge.data.tombstones.packing import MIN_PACKED_ID_COUNT
from expunge.formats import TOMBSTONE_BYTES, LedgerHead
from tests.control.leader.test_poll_batches import PollDriver


class ListDriver(PollDriver):
    def announce_lists(self, *numbers):
        requests = {f"announcement-{number}": protocol.AnnounceErasure(number) for number in numbers}
        assert self.run_iteration(**requests) == dict.fromkeys(requests)

    def submit_list(self, number, id_count=MIN_PACKED_ID_COUNT, is_announced=True):
        """Return the event that answers its lookup."""
        erasure = protocol.ErasureRequest(str(number), 0, bytes(TOMBSTONE_BYTES * id_count), bytes(2 * id_count))
        request = protocol.SubmitErasures([erasure], announcement_ids=(number,) * is_announced)
        self.send_event(events.RequestReceived(request, number))
        (lookup,) = self.take_commands(events.ReadFinishedErasures)
        return events.FinishedErasuresRead(lookup.lookup_id, {})

    def take_appended_ids(self):
        self.run_iteration()
        return [int(item.id) for append in self.take_commands(events.AppendEntry) for item in append.entry.erasures]


@pytest.fixture
def driver():
    return ListDriver()


def test_announced_lists_share_one_entry_that_starts_with_the_last_lookup(driver):
    driver.announce_lists(1, 2, 3)
    driver.send_event(driver.submit_list(1))
    for lookup in [driver.submit_list(2), driver.submit_list(3)]:
        assert driver.take_appended_ids() == []
        driver.send_event(lookup)
    (append,) = driver.take_commands(events.AppendEntry)
    assert [erasure.id for erasure in append.entry.erasures] == ["1", "2", "3"]


def test_list_waits_for_a_bounded_time_while_announcements_keep_arriving(driver):
    driver.announce_lists(1, 2)
    driver.send_event(driver.submit_list(1))
    driver.now += 0.9 * admission.MAX_LIST_WAIT_SECONDS
    driver.announce_lists(3)
    assert driver.take_appended_ids() == []
    driver.now = admission.MAX_LIST_WAIT_SECONDS
    assert driver.take_appended_ids() == [1]


def test_expired_announcement_delays_no_list(driver):
    driver.announce_lists(1)
    driver.now += admission.ANNOUNCEMENT_TIMEOUT_SECONDS
    driver.announce_lists(2)
    driver.send_event(driver.submit_list(2))
    assert driver.take_appended_ids() == [2]


@pytest.mark.parametrize("is_announced", [False, True])
def test_single_erasure_overtakes_the_waiting_lists(driver, is_announced):
    driver.announce_lists(1, 2)
    driver.send_event(driver.submit_list(1))
    driver.send_event(driver.submit_list(3, 1, is_announced))
    assert driver.take_appended_ids() == [3]


def test_full_entry_does_not_wait(driver, monkeypatch):
    monkeypatch.setattr(admission, "MAX_ENTRY_TOMBSTONES", MIN_PACKED_ID_COUNT)
    driver.announce_lists(1, 2, 3)
    driver.send_event(driver.submit_list(1))
    driver.send_event(driver.submit_list(2))
    assert driver.take_appended_ids() == [1]


@pytest.mark.parametrize(
    ("cluster_version", "id_count", "format_version"),
    [(1, MIN_PACKED_ID_COUNT, 1), (2, MIN_PACKED_ID_COUNT - 1, 1), (2, MIN_PACKED_ID_COUNT, 2)],
)
def test_only_a_long_list_after_the_upgrade_is_packed(driver, cluster_version, id_count, format_version):
    driver.machine.shards.catalog = replace(driver.machine.shards.catalog, cluster_version=cluster_version)
    driver.send_event(driver.submit_list(1, id_count))
    (append,) = driver.take_commands(events.AppendEntry)
    assert append.entry.format_version == format_version


def test_hedged_copies_of_a_list_do_not_hold_the_retrains(driver):
    driver.send_event(driver.submit_list(1))
    copy_lookup = driver.submit_list(1)
    assert driver.machine.queued_id_count == MIN_PACKED_ID_COUNT
    (append,) = driver.take_commands(events.AppendEntry)
    driver.send_event(events.EntryAppended(LedgerHead(append.entry.sequence, b"digest")))
    driver.run_iteration()
    for lookup in (copy_lookup, driver.submit_list(1)):
        assert driver.machine.queued_id_count == 0
        driver.send_event(lookup)
        assert driver.take_appended_ids() == []
    assert driver.machine.queued_id_count == 0
