"""The promises hold if the polls of trainers and predictors travel in batches that supersede each other."""

from collections import Counter

from expunge import protocol
from expunge.control.leader.poll_batches import PollPredictors, PollTrainers
from expunge.control.leader.term import POLL_SECONDS
from expunge.errors import ExpungeError
from tests.simulation.controller import NOT_LEADER, LeaderCaller
from tests.simulation.kernel import Future
from tests.simulation.scenario import run_seed

SEED_COUNT = 45
BATCH_TYPES = {protocol.PollJobs: PollTrainers, protocol.PollVersion: PollPredictors}
call_leader_directly = LeaderCaller.call_leader


class Agent(LeaderCaller):
    """The counterpart of services/agent/polls.py. Its batches are lost, delayed and repeated like any call."""

    def __init__(self, cluster, name, batch_type):
        super().__init__(cluster, name)
        self._batch_type = batch_type
        # By the function that takes its reply, each poll and the time of its arrival.
        self._polls = {}
        self._batch_number = 0

    def hold_poll(self, poll, send_reply):
        self._polls[send_reply] = poll, self.read_clock()
        self.start_task(self._send_batch)

    async def _send_batch(self):
        self._batch_number = number = self._batch_number + 1
        while number == self._batch_number and (polls := dict(self._polls)):
            hold_seconds = max(min(time for _, time in polls.values()) + POLL_SECONDS - self.read_clock(), 0)
            batch = self._batch_type(self.name, hold_seconds, [poll for poll, _ in polls.values()])
            result = await call_leader_directly(self, batch, 1)
            replies = [result] * len(polls) if isinstance(result, ExpungeError) else result.replies
            self.checker.counters["superseded batch"] += not replies
            self.checker.counters["partly answered batch"] += None in replies
            for send_reply, reply in zip(polls, replies, strict=False):
                if reply is not None and self._polls.pop(send_reply, None):
                    send_reply(reply)


async def call_leader_through_agent(self, request, max_attempt_count=1000):
    if (batch_type := BATCH_TYPES.get(type(request))) is None:
        return await call_leader_directly(self, request, max_attempt_count)
    for _ in range(max_attempt_count):
        name, future = f"agent-{batch_type.__name__}", Future()
        agent = self.world.processes.get(name) or Agent(self.cluster, name, batch_type)
        agent.hold_poll(request, lambda reply, future=future: self.world.schedule_event(0, self, future.resolve, reply))
        if (reply := await future) is not NOT_LEADER:
            return reply
    return NOT_LEADER


def test_promises_hold_under_faults_with_batched_polls(monkeypatch):
    monkeypatch.setattr(LeaderCaller, "call_leader", call_leader_through_agent)
    counters = sum((run_seed(seed).checker.counters for seed in range(SEED_COUNT)), Counter())
    assert {"superseded batch", "partly answered batch", "takeover", "adopted job", "purged"} <= counters.keys()
