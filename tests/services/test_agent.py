"""The real agent and its clients, over sockets, before a scripted controller and grantor."""

import asyncio
import contextlib
from types import NoneType

import msgspec
import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.cluster.ports import reserve_ports
from expunge.config import NodeConfig, ProcessSettings
from expunge.control.leader.poll_batches import BatchReplies, PollPredictors, PollTrainers
from expunge.control.leader.polls import answer_poll
from expunge.control.leader.report_batches import ReportJobs
from expunge.control.quorum.grantor import LeaseReply, RenewLease
from expunge.control.quorum.lease import Lease
from expunge.errors import AttemptClosedError, ForeignNodeError, StateChangedError
from expunge.formats import VersionHeader
from expunge.identity.claims import Incarnation
from expunge.services.agent import client as agent_client
from expunge.services.agent import polls as agent_polls
from expunge.services.agent.client import AgentGrantorClient, AgentLeaderClient, AgentLink
from expunge.services.agent.server import MAX_BATCH_TRAINER_COUNT, Agent
from expunge.services.controller.reply_encoder import ReplyEncoder
from expunge.services.grantor.client import GrantorClient, RenewLeases
from expunge.services.identity import create_identity
from expunge.services.predictor.rounds import RoundRunner
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import RpcPool, RpcServer
from tests.support.control import ControlDriver, create_version_poll
from tests.support.fake_serving import SECRETS, create_config
from tests.support.waiting import wait_until_async

GRANT = LeaseReply("node-0", 1, ("node-0",), 0, 0, 5)
ASSIGNMENT = protocol.JobAssignment([7], [], [])


class Node:
    """`calls` gets each request to the controller or the grantor, with the future of its reply."""

    def __init__(self, settings, pool):
        self.settings, self.pool = settings, pool
        self.calls = asyncio.Queue()
        self.is_agent_running = asyncio.Event()
        self.is_agent_running.set()
        self.link = AgentLink(pool, settings)
        self.leader = AgentLeaderClient(pool, settings, self.link)

    def record_call(self, request):
        self.calls.put_nowait((request, reply := asyncio.get_running_loop().create_future()))
        return reply

    async def answer_probe(self, request):
        return create_identity(self.settings)

    def make_pausable(self, handler):
        async def handle_request(request):
            await self.is_agent_running.wait()
            return await handler(request)

        return handle_request

    async def wait_for_batch(self, poll_count):
        while len((call := await self.calls.get())[0].polls) != poll_count:
            pass
        return call


@pytest.fixture
async def node(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        address = NodeConfig("node-0", base_port=reserve_ports(1, stack.enter_context(contextlib.ExitStack())))
        config = create_config()
        serving = replace(config.serving, processes_per_node=2)
        config = replace(config, cluster=replace(config.cluster, nodes=(address,)), serving=serving)
        directory = str(tmp_path / "node-0")
        settings = ProcessSettings(role="agent", node=address, node_directory=directory, config=config, secrets=SECRETS)
        node = Node(settings, await stack.enter_async_context(RpcPool(SECRETS.internal_token, None)))
        started = asyncio.get_running_loop().create_future()

        async def run_agent():
            async with RpcPool(SECRETS.internal_token, None) as pool, asyncio.TaskGroup() as tasks:
                started.set_result(Agent(settings, pool, tasks).get_handlers())
                await asyncio.Event().wait()

        stack.callback(asyncio.create_task(run_agent()).cancel)
        leader_types = (
            PollTrainers,
            PollPredictors,
            ReportJobs,
            protocol.PollJobs,
            protocol.FailJob,
            protocol.ReleasePredictor,
        )
        node.servers = {}
        for service, handlers in {
            "agent": {request_type: node.make_pausable(item) for request_type, item in (await started).items()},
            "controller": dict.fromkeys(leader_types, node.record_call) | {protocol.ProbeLeader: node.answer_probe},
            "grantor": dict.fromkeys((RenewLease, RenewLeases), node.record_call),
        }.items():
            node.servers[service] = server = RpcServer(SECRETS.internal_token, None, handlers)
            await server.start(address.host, address.get_port(service))
            stack.push_async_callback(server.close)
        yield node


def start_job_poll(node, trainer_id):
    return asyncio.create_task(node.leader.call(protocol.PollJobs(trainer_id, "node-0", [])))


def create_replies(*reply_indexes):
    return BatchReplies([msgspec.Raw(msgspec.msgpack.encode(ASSIGNMENT))], list(reply_indexes), 1)


async def test_reply_reaches_its_own_poll_and_the_others_are_sent_again(node):
    polls = {trainer_id: start_job_poll(node, trainer_id) for trainer_id in "ab"}
    batch, reply = await node.wait_for_batch(2)
    reply.set_result(create_replies(None, 0))
    assert await polls[batch.polls[1].trainer_id] == ASSIGNMENT
    repeated_batch, reply = await node.wait_for_batch(1)
    assert repeated_batch.polls == batch.polls[:1]
    assert repeated_batch.hold_seconds < batch.hold_seconds
    reply.set_result(create_replies(0))
    assert await polls[batch.polls[0].trainer_id] == ASSIGNMENT


async def relay_jobs(node, driver, encoder):
    """Check that a trainer gets its jobs unchanged. Return the numbers of the batches that the leader sent."""
    poll = start_job_poll(node, "trainer-0")
    batch, reply = await node.wait_for_batch(1)
    result = answer_poll(driver.machine, batch, True, driver.now)
    reply.set_result(replies := encoder.prepare_reply(result))
    assert any(job.snapshot.batches for job in result.replies[0].new_jobs)
    assert await poll == result.replies[0]
    assert not any(job.snapshot.batches for job in replies.replies[0].new_jobs)
    return sorted(item.number for item in replies.batch_delta.batches)


async def test_leader_sends_each_batch_of_the_jobs_once_in_a_term(node):
    driver = ControlDriver(trainer_count=1)
    encoder = ReplyEncoder(driver.machine, Incarnation)
    for shard_indexes in ([0, 1], [1, 2], [2]):
        driver.ingest_batch(shard_indexes)
    assert await relay_jobs(node, driver, encoder) == [2, 3, 4]
    driver.finish_jobs()
    assert await relay_jobs(node, driver, encoder) == []
    driver.ingest_batch([2])
    driver.finish_jobs()
    assert await relay_jobs(node, driver, encoder) == [5]
    # After a rollback, other batches have the same numbers, in a term with the same number.
    driver = ControlDriver(trainer_count=1)
    driver.run_iteration(protocol.OpenIngest())
    for _ in range(3):
        driver.ingest_batch([7])
    driver.finish_jobs()
    driver.advance_time(10)
    assert await relay_jobs(node, driver, ReplyEncoder(driver.machine, Incarnation)) == [3, 4]


def test_agent_of_an_earlier_release_gets_whole_jobs():
    driver = ControlDriver(trainer_count=1)
    driver.ingest_batch([0])
    batch = msgspec.convert(["agent", 0, [["trainer-0", "node-0", []]]], PollTrainers)
    replies = ReplyEncoder(driver.machine, Incarnation).prepare_reply(answer_poll(driver.machine, batch, True, 0))
    assert ([len(job.snapshot.batches) for job in replies.replies[0].new_jobs], replies.batch_delta) == ([1], None)


async def test_node_with_many_slots_has_several_batches(node):
    polls = [start_job_poll(node, str(index)) for index in range(MAX_BATCH_TRAINER_COUNT + 1)]
    counts = {}
    while sum(counts.values()) < len(polls):
        batch, _ = await node.calls.get()
        counts[batch.agent_id] = len(batch.polls)
    assert sorted(counts.values()) == [1, MAX_BATCH_TRAINER_COUNT]
    for poll in polls:
        poll.cancel()


async def test_batch_has_only_the_last_poll_of_a_predictor_and_none_after_its_release(node):
    polls = []
    for number in range(2):
        polls.append(asyncio.create_task(node.leader.call(create_version_poll(1, number=number))))
        batch, _ = await node.calls.get()
        assert [poll.number for poll in batch.polls] == [number]
    release = asyncio.create_task(node.leader.call(protocol.ReleasePredictor("predictor")))
    assert [type(error) for error in await asyncio.gather(*polls, return_exceptions=True)] == [StateChangedError] * 2
    (await node.calls.get())[1].set_result(None)
    await release


async def test_poll_of_a_loading_predictor_waits_for_its_successor_in_a_large_cluster(node, monkeypatch):
    monkeypatch.setattr(agent_polls, "DEFERRAL_SECONDS_PER_NODE", 3)
    monkeypatch.setattr(agent_polls, "MAX_DEFERRAL_SECONDS", 600)
    first = asyncio.create_task(node.leader.call(create_version_poll(1)))
    update = protocol.VersionUpdate(VersionHeader(2, []), {}, 0, [])
    (await node.calls.get())[1].set_result(BatchReplies([msgspec.Raw(msgspec.msgpack.encode(update))], [0], 200))
    await first
    loading = asyncio.create_task(node.leader.call(create_version_poll(1, number=1, known_version=2)))
    await asyncio.sleep(0.03)
    poll = create_version_poll(1, number=2, known_version=2, loaded_versions=(2,))
    loaded = asyncio.create_task(node.leader.call(poll))
    assert (await node.calls.get())[0].polls == [poll]
    with pytest.raises(StateChangedError):
        await loading
    loaded.cancel()


async def test_reports_that_arrive_during_a_call_share_the_next_and_get_their_own_results(node, monkeypatch):
    monkeypatch.setattr("expunge.services.agent.server.Agent._count_nodes", lambda _: 10**6)
    reports = [protocol.AnnounceJobEnd(attempt_id) for attempt_id in range(3)]
    first = asyncio.create_task(node.leader.call(reports[0]))
    _, first_reply = await node.calls.get()
    others = [asyncio.create_task(node.leader.call(report)) for report in reports[1:]]
    unbatched = asyncio.create_task(node.leader.call(protocol.FailJob(9, "")))
    (await node.calls.get())[1].set_result(None)
    first_reply.set_result([None])
    batch, reply = await node.calls.get()
    assert batch == ReportJobs(reports[1:], [])
    reply.set_result([(AttemptClosedError.code, "closed"), None])
    results = await asyncio.gather(first, *others, unbatched, return_exceptions=True)
    assert [type(result) for result in results] == [NoneType, AttemptClosedError, NoneType, NoneType]


async def test_report_waits_only_a_bounded_time_for_an_unanswered_call(node, monkeypatch):
    monkeypatch.setattr("expunge.services.agent.server.Agent._count_nodes", lambda _: 16)
    first = asyncio.create_task(node.leader.call(protocol.AnnounceJobEnd(1)))
    _, first_reply = await node.calls.get()
    second = asyncio.create_task(node.leader.call(protocol.AnnounceJobEnd(2)))
    batch, reply = await node.calls.get()
    assert batch == ReportJobs([protocol.AnnounceJobEnd(2)], [])
    reply.set_result([None])
    await second
    assert not first.done()
    first_reply.set_result([None])
    await first


async def test_error_of_the_leader_reaches_the_caller(node):
    call = asyncio.create_task(node.leader.call(protocol.FailJob(1, "")))
    (await node.calls.get())[1].set_exception(AttemptClosedError("closed"))
    with pytest.raises(AttemptClosedError):
        await call


@pytest.mark.parametrize("is_killed", [False, True])
async def test_waiting_poll_goes_directly_to_the_leader_when_the_agent_fails(node, is_killed):
    poll = start_job_poll(node, "a")
    await node.wait_for_batch(1)
    await node.servers["agent"].close() if is_killed else node.is_agent_running.clear()
    request, reply = await node.calls.get()
    assert isinstance(request, protocol.PollJobs)
    reply.set_result(ASSIGNMENT)
    assert await poll == ASSIGNMENT


async def test_agent_is_used_again_after_its_pause(node, monkeypatch):
    monkeypatch.setattr(agent_client, "PROBE_INTERVAL_SECONDS", 0)
    node.is_agent_running.clear()
    await node.link.wait_for_first_probe()
    assert not node.link.is_up()
    node.is_agent_running.set()
    await wait_until_async(node.link.is_up)


async def test_process_with_another_identity_is_refused_although_its_agent_is_not(node):
    leader = AgentLeaderClient(node.pool, replace(node.settings, model_version="other"))
    with pytest.raises(ForeignNodeError):
        await leader.call(protocol.FailJob(1, ""))


class IdleLoader:
    def __init__(self):
        self.progress_listeners = []

    def get_confirmed_version(self):
        return 0

    def apply_permitted_version(self):
        pass

    def revoke_blocking_pins(self, now):
        pass


async def start_rounds(node, name):
    await node.link.wait_for_first_probe()
    lease, grantors = Lease(name, 5), GrantorClient(node.pool, open_quorum_view(node.settings))
    lease.apply_version(0)
    rounds = RoundRunner(lease, IdleLoader(), grantors, AgentGrantorClient(node.link, "node-0"))
    rounds.set_cluster_size(200, 2)
    rounds.start_renewals()
    return lease, rounds


async def test_round_that_starts_after_a_batch_was_sent_gets_none_of_its_replies(node):
    first_lease, first_rounds = await start_rounds(node, "first")
    _, first_reply = await node.calls.get()
    second_lease, second_rounds = await start_rounds(node, "second")
    call = await node.calls.get()
    while "second" not in [request.predictor_id for request in call[0].requests]:
        call = await node.calls.get()
    first_reply.set_result([GRANT])
    await wait_until_async(lambda: first_lease.has_checked_since(0))
    assert not second_lease.has_checked_since(0)
    call[1].set_result([GRANT] * len(call[0].requests))
    await wait_until_async(lambda: second_lease.has_checked_since(0))
    for rounds in (first_rounds, second_rounds):
        rounds.stop_rounds()


async def test_rounds_go_directly_to_the_grantors_while_the_agent_is_paused(node):
    await node.link.wait_for_first_probe()
    node.is_agent_running.clear()
    lease, rounds = await start_rounds(node, "predictor")
    request, reply = await node.calls.get()
    assert isinstance(request, RenewLease)
    reply.set_result(GRANT)
    await wait_until_async(lambda: lease.has_checked_since(0))
    rounds.stop_rounds()
