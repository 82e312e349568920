"""A process of an earlier release that the finalization has missed is refused, and the leader continues."""

from expunge import protocol
from expunge.catalog import SlotResources
from expunge.control import events
from expunge.errors import InvalidInputError
from tests.control.versions.test_acknowledgment import ServingDriver


def test_poll_of_an_outdated_trainer_fails_alone():
    driver, replies = ServingDriver(), []
    request = protocol.PollJobs("old", "worker:old", [], offers=(), resources=SlotResources(max_cluster_version=1))
    driver.send_event(events.RequestReceived(request, replies.append))
    erasure_id = driver.erase(3)
    driver.apply_version(driver.machine.versions.header.version)
    assert [type(reply) for reply in replies] == [InvalidInputError]
    assert "was finalized" in str(replies[0])
    assert "old" not in driver.machine.trainers.trainers
    assert driver.get_state(erasure_id) == "acknowledged"
