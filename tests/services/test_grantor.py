"""The grantor's driver and the relay's client, against a fake leader and a fake pool."""

import asyncio
import contextlib
import tempfile
import time

import pytest
from msgspec.structs import replace

from expunge.config import NodeConfig, Quorum
from expunge.control.quorum.grantor import LeaseReply, RenewLease
from expunge.errors import ArchiveForkedError, ArchiveUnreadableError, UnavailableError
from expunge.protocol import GrantorUpdate
from expunge.services.clock import LEASE_CLOCK, LeaseClock
from expunge.services.grantor.client import GrantorClient
from expunge.services.grantor.server import GrantorService, RelayGrantorPoll
from expunge.services.supervisor_memory import SupervisorMemory
from expunge.storage.quorum_view import QuorumView
from tests.support.waiting import wait_until_async

NAMES = ("a", "b", "c")
REQUEST = RenewLease("predictor", 1, 1)


class FakeLeader:
    """Holds every poll until the test answers the newest, so a report that waits for a reply never arrives."""

    def __init__(self):
        self.polls, self._replies = [], []

    async def call(self, poll, timeout_seconds):
        self.polls.append(poll)
        self._replies.append(asyncio.get_running_loop().create_future())
        return await self._replies[-1]

    async def send_error(self, error):
        poll_count = len(self.polls)
        self._replies[-1].set_exception(error)
        await wait_until_async(lambda: len(self.polls) > poll_count)

    async def send_update(self, version, countdown_seconds=float("inf"), generation=1, poll_index=-1, **fields):
        await wait_until_async(lambda: self._replies)
        update = GrantorUpdate(version, generation, NAMES, version, version, countdown_seconds, 0)
        self._replies[poll_index].set_result(replace(update, **fields))
        await wait_until_async(lambda: self.polls[-1].report.commit_number == version)


@contextlib.asynccontextmanager
async def run_grantor(lease_seconds, memory=None):
    service = GrantorService("a", lease_seconds, leader := FakeLeader(), memory=memory)
    task = asyncio.create_task(service.follow_leader())
    try:
        yield service, leader
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


@pytest.mark.parametrize("is_confirmed", [True, False])
async def test_confirmation_or_expiry_is_reported_without_a_reply_to_the_held_poll(is_confirmed):
    async with run_grantor(lease_seconds=0.2) as (service, leader):
        await leader.send_update(1)
        await wait_until_async(lambda: leader.polls[-1].report.enforced_version == 1)
        assert (await service.renew_lease(REQUEST)).granted_seconds == 0.2
        await leader.send_update(2)
        # The confirming predictor renews its lease, so no expiry can cause the report.
        await wait_until_async(
            lambda: (
                (not is_confirmed or service.renew_lease(RenewLease("predictor", 2, 2)))
                and leader.polls[-1].report.enforced_version == 2
            )
        )


async def test_pause_that_stopped_the_monotonic_clock_counts_against_the_countdown(monkeypatch):
    async with run_grantor(lease_seconds=5) as (service, leader):
        await leader.send_update(1, countdown_seconds=600)
        assert (await service.renew_lease(REQUEST)).granted_seconds == 5
        monkeypatch.setattr(LEASE_CLOCK, "_read_wall_clock", lambda: time.time() + 601)
        assert (await service.renew_lease(REQUEST)).granted_seconds == 0


async def test_grantor_grants_nothing_directly_after_a_pause_in_which_a_replacement_may_have_started(monkeypatch):
    async with run_grantor(lease_seconds=5) as (service, leader):
        await leader.send_update(1)
        monkeypatch.setattr(LEASE_CLOCK, "_read_wall_clock", lambda: time.time() + 1200)
        assert (await service.renew_lease(REQUEST)).granted_seconds == 0
        # The reply to a poll from before the pause proves nothing, and neither does that of a paused controller.
        await wait_until_async(lambda: leader.polls[-1].is_linearizable)
        await leader.send_update(2, min_version=1, poll_index=-2)
        await wait_until_async(lambda: leader.polls[-1].report.commit_number == 2)
        assert (await service.renew_lease(REQUEST)).granted_seconds == 0
        await leader.send_update(3, min_version=1, unchecked_seconds=1200)
        assert (await service.renew_lease(REQUEST)).granted_seconds == 0
        await leader.send_update(4, min_version=1)
        assert (await service.renew_lease(REQUEST)).granted_seconds == 5


@pytest.mark.parametrize(("paused_seconds", "expected_seconds"), [(3, 5), (15, 5), (1200, 0)])
async def test_only_a_pause_above_the_allowance_shortens_a_lease(monkeypatch, paused_seconds, expected_seconds):
    async with run_grantor(lease_seconds=5) as (service, leader):
        await leader.send_update(1, allowed_unchecked_seconds=20)
        monkeypatch.setattr(LEASE_CLOCK, "_read_wall_clock", lambda: time.time() + paused_seconds)
        assert (await service.renew_lease(REQUEST)).granted_seconds == expected_seconds


async def test_grants_end_if_the_controllers_have_found_a_fork_and_not_if_they_cannot_read_the_archive():
    async with run_grantor(lease_seconds=60) as (service, leader):
        await leader.send_update(1)
        await leader.send_error(ArchiveUnreadableError("the archive does not answer"))
        assert (await service.renew_lease(REQUEST)).granted_seconds == 60
        await leader.send_error(ArchiveForkedError("the archive has an entry that this cluster lacks"))
        assert (await service.renew_lease(REQUEST)).granted_seconds == 0


@pytest.fixture
def memory_file():
    with tempfile.TemporaryFile(buffering=0) as file:
        yield file


def restart_grantor(memory_file):
    """The successor starts while its predecessor still runs, so it finds only what was written before each reply."""
    return GrantorService("a", 60, FakeLeader(), memory=SupervisorMemory(memory_file.fileno()))


async def test_restarted_process_keeps_both_versions_and_the_countdown_without_a_leader(memory_file):
    async with run_grantor(60, SupervisorMemory(memory_file.fileno())) as (service, leader):
        await leader.send_update(2, countdown_seconds=50, allowed_unchecked_seconds=20)
        await service.renew_lease(RenewLease("predictor", 2, 3))
        successor = restart_grantor(memory_file)
    reply = await successor.renew_lease(REQUEST)
    assert (reply.min_version, reply.max_version, reply.granted_seconds) == (2, 3, 0)
    assert 0 < (await successor.renew_lease(RenewLease("predictor", 3, 3))).granted_seconds < 50


async def test_restarted_process_stays_suspended(memory_file):
    async with run_grantor(60, SupervisorMemory(memory_file.fileno())) as (_, leader):
        await leader.send_update(1)
        await leader.send_error(ArchiveForkedError("the archive has an entry that this cluster lacks"))
        assert (await restart_grantor(memory_file).renew_lease(REQUEST)).granted_seconds == 0


@pytest.mark.parametrize(("countdown_seconds", "allowed_seconds"), [(600, 5000), (float("inf"), 20)])
async def test_pause_between_two_processes_counts(memory_file, monkeypatch, countdown_seconds, allowed_seconds):
    async with run_grantor(60, SupervisorMemory(memory_file.fileno())) as (_, leader):
        await leader.send_update(1, countdown_seconds, allowed_unchecked_seconds=allowed_seconds)
    monkeypatch.setattr(LEASE_CLOCK, "_read_wall_clock", lambda: time.time() + 1200)
    LEASE_CLOCK.restore_state(LeaseClock(read_wall_clock=LEASE_CLOCK._read_wall_clock).get_state())
    assert (await restart_grantor(memory_file).renew_lease(REQUEST)).granted_seconds == 0


async def test_process_waits_for_a_leader_after_an_interrupted_write(memory_file):
    async with run_grantor(60, SupervisorMemory(memory_file.fileno())) as (_, leader):
        await leader.send_update(1)
    memory_file.truncate(40)
    with pytest.raises(UnavailableError, match="has not reached a leader"):
        await restart_grantor(memory_file).renew_lease(REQUEST)


async def test_grantor_without_a_link_to_the_leader_gets_a_new_generation_through_a_peer():
    class PeerPool:
        async def call(self, host, port, request, timeout_seconds):
            if host != "b":
                await asyncio.Event().wait()
            return await peer.relay_poll(request)

    async def answer_poll(poll, timeout_seconds):
        return GrantorUpdate(3, 2, NAMES, 3, 1, float("inf"), 0)

    async with run_grantor(60) as (service, leader), run_grantor(60) as (peer, peer_leader):
        await leader.send_update(1)
        await peer_leader.send_update(1)
        with pytest.raises(UnavailableError, match="no generation after 1"):
            await peer.relay_poll(RelayGrantorPoll(leader.polls[-1]))
        await peer_leader.send_update(2, generation=2)
        peer_leader.call = answer_poll
        view = QuorumView(Quorum(1, tuple(NodeConfig(name, name) for name in NAMES)))
        async with asyncio.TaskGroup() as tasks:
            follower = tasks.create_task(service.follow_generation(PeerPool(), view))
            await wait_until_async(lambda: service.renew_lease(REQUEST).result().generation == 2)
            follower.cancel()
        # The version is the leader's committed one, and not the peer's.
        reply = await service.renew_lease(REQUEST)
        assert (reply.min_version, reply.max_version, reply.granted_seconds) == (3, 3, 0)


class ScriptedPool:
    """A grantor answers with its `max_version` after its delay. One without an entry is frozen."""

    def __init__(self, answers):
        self._answers = answers

    async def call(self, host, port, request, timeout_seconds):
        if host not in self._answers:
            await asyncio.Event().wait()
        max_version, iteration_count = self._answers[host]
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        if max_version is None:
            raise UnavailableError("the grantor is not initialized")
        return [LeaseReply(host, 1, NAMES, 1, max_version, 5) for _ in request.requests]


@pytest.mark.parametrize(
    ("answers", "expected_names"),
    [
        ({"a": (1, 0), "b": (1, 0)}, "ab"),
        ({"a": (2, 0), "b": (1, 0)}, "ab"),
        ({"a": (2, 0), "b": (1, 0), "c": (1, 10)}, "abc"),
        ({"a": (1, 0), "b": (None, 0), "c": (None, 0)}, None),
    ],
)
async def test_relay_returns_a_majority_and_waits_briefly_for_a_better_one(answers, expected_names):
    view = QuorumView(Quorum(1, tuple(NodeConfig(name, name) for name in NAMES)))
    client = GrantorClient(ScriptedPool(answers), view)
    with pytest.raises(UnavailableError) if expected_names is None else contextlib.nullcontext():
        assert "".join(sorted(reply.node_name for reply in await client.collect_replies(REQUEST))) == expected_names
