"""Batches of polls, and the cost of the polls that the leader holds."""

import pytest

from expunge import protocol
from expunge.control import events
from expunge.control.leader import term
from expunge.control.leader.poll_batches import BatchResult, PollPredictors, PollTrainers
from expunge.control.scheduling.publication import PREFETCH_NUMBERS_PER_COMMIT
from expunge.control.state.deltas import compute_list_digest, compute_nodes_digest
from expunge.control.versions.predictors import PREDICTOR_TIMEOUT_SECONDS
from expunge.errors import NotLeaderError, StateChangedError
from tests.control.leader.test_leader import ScriptedDriver
from tests.support.control import NODES, create_version_poll


class PollDriver(ScriptedDriver):
    def run_iteration(self, **requests):
        """Send each of `requests` under its caller's name, and return the new replies by caller."""
        for caller, request in requests.items():
            self.send_event(events.RequestReceived(request, caller))
        self.send_event(events.Tick(needs_heartbeats=False))
        if any(isinstance(command, events.Commit) for command in self.commands):
            self.finish_commit()
        return {reply.caller: reply.result for reply in self.take_commands(events.SendReply)}


@pytest.fixture
def driver():
    driver = PollDriver()
    driver.run_iteration()
    return driver


def create_idle_polls(count, **fields):
    return [
        create_version_poll(1, f"predictor-{index}", known_prefetch_number=PREFETCH_NUMBERS_PER_COMMIT, **fields)
        for index in range(count)
    ]


def test_batch_is_answered_for_the_polls_with_news_and_equal_polls_share_a_reply(driver):
    polls = [*create_idle_polls(1), *create_idle_polls(3, known_version=0)[1:]]
    current, first, second = driver.run_iteration(agent=PollPredictors("agent", 0.5, polls))["agent"].replies
    assert (current, first.header.version) == (None, 1)
    assert first is second


@pytest.mark.parametrize(
    ("batch_type", "polls"),
    [(PollPredictors, create_idle_polls(2)), (PollTrainers, [protocol.PollJobs(name, "node-0", []) for name in "ab"])],
)
def test_batch_supersedes_that_of_its_agent_and_expires_after_its_own_time(driver, batch_type, polls):
    assert not driver.run_iteration(first=batch_type("agent", 0.5, polls), other=batch_type("other", 0.5, polls[:1]))
    assert driver.run_iteration(second=batch_type("agent", 0.1, polls)) == {"first": BatchResult([])}
    driver.now += 0.1
    ((caller, result),) = driver.run_iteration().items()
    assert (caller, [reply is not None for reply in result.replies]) == ("second", [True, True])


def test_batch_of_known_trainers_is_answered_by_the_commit_during_which_it_arrives(driver):
    known, unknown = (PollTrainers(name, 0, [protocol.PollJobs(name, "node-0", [])]) for name in ("known", "unknown"))
    driver.run_iteration(known=known)
    driver.send_event(events.RequestReceived(protocol.OpenIngest(), "ingest"))
    driver.send_event(events.Tick())
    for batch in (known, unknown):
        driver.send_event(events.RequestReceived(batch, batch.agent_id))
    driver.send_event(events.Tick())
    assert not driver.take_commands(events.SendReply)
    assert list(driver.machine.trainers.trainers) == ["known"]
    driver.finish_commit()
    assert {reply.caller for reply in driver.take_commands(events.SendReply)} == {"ingest", "known"}
    assert list(driver.run_iteration()) == ["unknown"]


def test_predictor_that_a_later_batch_lacks_times_out(driver):
    polls = create_idle_polls(2)
    driver.run_iteration(first=PollPredictors("agent", 0.5, polls))
    driver.run_iteration(second=PollPredictors("agent", 60, create_idle_polls(1)))
    driver.now += PREDICTOR_TIMEOUT_SECONDS
    driver.run_iteration()
    assert [predictor.poll for predictor in driver.machine.predictors.list_serving()] == polls[:1]


def test_leader_that_cannot_commit_sends_an_agent_elsewhere_although_its_batches_supersede_each_other(driver):
    driver.send_event(events.RequestReceived(protocol.OpenIngest(), "ingest"))
    driver.send_event(events.Tick())
    driver.now += term.MAX_COMMIT_SECONDS + 1
    for caller in ("first", "second"):
        driver.send_event(events.RequestReceived(PollPredictors("agent", 0.5, create_idle_polls(1)), caller))
    assert [type(reply.result) for reply in driver.take_commands(events.SendReply)] == [NotLeaderError]


def test_iteration_examines_only_the_polls_that_it_affects(driver, monkeypatch):
    leader_term = driver.machine.leader_term
    requests = {f"trainer-{index}": protocol.PollJobs(f"trainer-{index}", "node-0", []) for index in range(20)}
    requests |= {poll.predictor_id: poll for poll in create_idle_polls(20)}
    requests |= {name: protocol.PollErasureChanges(leader_term, 0, frozenset([name])) for name in ("erasure", "other")}
    assert not driver.run_iteration(**requests)
    examined, answer_poll = [], term.answer_poll
    monkeypatch.setattr(
        term, "answer_poll", lambda *arguments: examined.append(arguments[1]) or answer_poll(*arguments)
    )
    driver.start_admission_commit(driver.submit_erasure("gateway"))
    driver.finish_commit()
    driver.send_event(events.WatermarkWritten(driver.commit_number))
    for _ in range(3):
        driver.run_iteration()
        for command in driver.take_commands(events.ArchiveFinishedErasures):
            driver.confirm_archive_write(command)
    assert requests["erasure"] in examined
    assert requests["other"] not in examined
    assert not any(isinstance(request, protocol.PollVersion) for request in examined)
    assert sum(isinstance(request, protocol.PollJobs) for request in examined) <= 1


def test_replies_repeat_the_nodes_only_after_a_change(driver):
    nodes = driver.run_iteration(predictor=create_version_poll(1, known_version=0))["predictor"].nodes
    assert nodes == list(NODES)
    poll = create_version_poll(1, known_version=0, nodes_digest=compute_nodes_digest(nodes))
    assert driver.run_iteration(predictor=poll)["predictor"].nodes == []
    driver.run_iteration(operator=protocol.RemoveNode(NODES[2].name))
    assert driver.run_iteration(predictor=poll)["predictor"].nodes == list(NODES[:2])


def test_store_whose_disk_is_unknown_must_send_its_whole_disk_list(driver):
    poll = protocol.PollSweep(NODES[0], "disk", disk_list_digest=compute_list_digest(b"[]"))
    assert isinstance(driver.run_iteration(store=poll)["store"], StateChangedError)
    assert not driver.machine.membership.members[NODES[0].name].record.disk_id
