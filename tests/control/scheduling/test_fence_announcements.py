"""Predictors learn of an individual erasure's fence while its entry is still being written to the ledger."""

import pytest

from expunge import protocol
from expunge.control import events
from expunge.control.erasure.tracker import MAX_INDIVIDUAL_ID_COUNT
from expunge.control.leader.term import Leader
from expunge.formats import TOMBSTONE_BYTES, ErasureDetails, ErasureStatus
from tests.support.control import TICK_SECONDS, ControlDriver, create_version_poll


@pytest.mark.parametrize(("id_count", "expected_voters"), [(1, [{0: None}]), (MAX_INDIVIDUAL_ID_COUNT + 1, [])])
def test_fence_is_announced_on_submission_and_withdrawn_for_a_repeat(id_count, expected_voters):
    driver = ControlDriver()
    driver.checksum = 1
    driver.ingest_batch([0])
    driver.advance_time(TICK_SECONDS)
    driver.finish_jobs()
    machine, clock = driver.machine, events.ClockReading(driver.now, driver.now)
    leader, version = Leader(machine, b"fingerprint"), machine.versions.header.version
    poll = create_version_poll(version, known_prefetch_number=machine.publisher.prefetch_number)
    leader.handle_event(events.RequestReceived(poll, "predictor"), clock)
    assert list(map(type, leader.handle_event(events.Tick(), clock))) == [events.AppendToArchive]

    request = protocol.ErasureRequest("erasure", 0, bytes(id_count * TOMBSTONE_BYTES), bytes(2 * id_count))
    (lookup,) = leader.handle_event(events.RequestReceived(protocol.SubmitErasures([request]), "gateway"), clock)
    replies = leader.handle_event(events.Tick(), clock) if leader.needs_iteration else []
    assert [reply.result.announced_voters for reply in replies] == expected_voters
    assert machine.shards[0].is_voting

    finished = {"erasure": ErasureDetails(ErasureStatus("erasure", 1, id_count, 0), [])}
    leader.handle_event(events.FinishedErasuresRead(lookup.lookup_id, finished), clock)
    leader.handle_event(events.Tick(), clock)
    assert machine.publisher.create_announcement().voters == {}
