"""A burst of costly requests is spread over iterations or merged, so that it cannot stall the heartbeats."""

from expunge import protocol
from expunge.config import NodeConfig
from expunge.control import events
from expunge.control.leader.admission import MAX_OPEN_LOOKUPS
from expunge.control.leader.term import MAX_JOINS_PER_ITERATION
from expunge.formats import TOMBSTONE_BYTES, ErasureDetails, ErasureStatus
from tests.control.leader.test_poll_batches import PollDriver
from tests.support.control import NODES


def test_nodes_that_start_together_join_in_several_iterations():
    driver, names = PollDriver(), [f"new-{index}" for index in range(MAX_JOINS_PER_ITERATION + 1)]
    driver.run_iteration(**{name: protocol.PollSweep(NodeConfig(name, name), name) for name in names})
    assert len(driver.machine.membership.members) == len(NODES) + MAX_JOINS_PER_ITERATION
    assert driver.leader.needs_iteration
    driver.run_iteration()
    assert len(driver.machine.membership.members) == len(NODES) + len(names)


def test_submissions_beyond_the_open_lookups_share_one_and_a_repeat_among_them_joins_its_original():
    driver, erasure_ids = PollDriver(), [str(index) for index in range(MAX_OPEN_LOOKUPS + 3)]
    for erasure_id in erasure_ids:
        erasure = protocol.ErasureRequest(erasure_id, 0, bytes(TOMBSTONE_BYTES), bytes(2))
        driver.send_event(events.RequestReceived(protocol.SubmitErasures([erasure]), erasure_id))
    first, *others = driver.take_commands(events.ReadFinishedErasures)
    assert len(others) == MAX_OPEN_LOOKUPS - 1
    for lookup in others:
        driver.send_event(events.FinishedErasuresRead(lookup.lookup_id, {}))
    (shared,) = driver.take_commands(events.ReadFinishedErasures)
    finished = ErasureDetails(ErasureStatus(erasure_ids[-1], 1, 1, 0), [])
    assert shared == events.ReadFinishedErasures(shared.lookup_id, erasure_ids[-3:])
    driver.send_event(events.FinishedErasuresRead(shared.lookup_id, {erasure_ids[-1]: finished}))
    driver.send_event(events.FinishedErasuresRead(first.lookup_id, {}))
    (append,) = driver.take_commands(events.AppendEntry)
    assert [erasure.id for erasure in append.entry.erasures] == erasure_ids[:-1]
