"""Concurrent status requests share one status, which is never older than a request."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from expunge import protocol
from expunge.api import ClusterStatus
from expunge.config import ProcessSettings
from expunge.control.leader.term import LEDGER_TIMEOUT_SECONDS
from expunge.errors import NotLeaderError
from expunge.services.controller import leadership, standby
from expunge.services.controller.quorum_driver import QuorumDriver
from expunge.services.controller.quorum_probe import QuorumProbe
from expunge.services.identity import create_identity
from expunge.services.leader_client import LeaderClient
from expunge.storage.metadata.commit_log import read_position
from tests.storage.metadata.test_commit_log import FaultyStore
from tests.support.fake_serving import SECRETS, create_config
from tests.support.waiting import WAIT_SECONDS, wait_until_async


@pytest.fixture
def settings(tmp_path):
    config = create_config()
    node = config.cluster.nodes[0]
    return ProcessSettings(role="controller", node=node, node_directory=str(tmp_path), config=config, secrets=SECRETS)


async def create_term(settings, monkeypatch):
    """Return the term, its commit log and its quorum driver."""
    store = FaultyStore()
    follower = standby.Standby(settings.config, store, bytes.fromhex(SECRETS.tombstone_key), None)
    state = await follower.take_over(await read_position(store), b"node-0/leader")
    guard = Mock(watch_ledger=AsyncMock(), reservation=None, archived_statuses=[])

    async def wait_forever(*arguments):
        await asyncio.Event().wait()

    monkeypatch.setattr(leadership, "ArchiveSession", lambda _: Mock(execute_command=wait_forever))
    monkeypatch.setattr(leadership, "wait_for_local_archive_failure", wait_forever)
    monkeypatch.setattr(
        leadership, "ArchiveMonitor", lambda _: Mock(run_checks=AsyncMock(), list_problems=list, is_archive_shared=bool)
    )
    driver = QuorumDriver(settings, store)
    ledger = AsyncMock(read_watermark=AsyncMock(return_value=(0, None)))
    term = leadership.Leadership(
        settings, follower.log, state, ledger, AsyncMock(), QuorumProbe(settings), guard, driver, AsyncMock()
    )
    monkeypatch.setattr(driver, "run_steps", AsyncMock())
    return term, follower.log, driver


async def test_status_is_down_while_the_ledger_confirms_no_command(settings, monkeypatch):
    term, _, driver = await create_term(settings, monkeypatch)
    for wait_seconds, is_failing in ((LEDGER_TIMEOUT_SECONDS - 1, False), (LEDGER_TIMEOUT_SECONDS + 1, True)):
        monkeypatch.setattr(term.leader, "get_ledger_wait_seconds", Mock(return_value=wait_seconds))
        problems = term._create_status(protocol.GetClusterStatus()).problems
        assert (("ledger_failing", "down") in [(item.code, item.severity) for item in problems]) == is_failing
    await driver.close()


async def test_concurrent_status_requests_share_one_status_and_none_gets_an_earlier_one(settings, monkeypatch):
    term, log, driver = await create_term(settings, monkeypatch)
    create_status, commit_changes, may_commit = leadership.create_status, log.commit, asyncio.Event()
    status_count = 0

    def create_numbered_status(*arguments):
        nonlocal status_count
        status_count += 1
        return msgspec.structs.replace(create_status(*arguments), leader_node=f"status-{status_count}")

    async def commit_later(changes):
        if status_count:
            await may_commit.wait()
        await commit_changes(changes)

    async def request_status():
        return msgspec.json.decode(
            await term.handle_request(protocol.GetClusterStatus()), type=ClusterStatus
        ).leader_node

    monkeypatch.setattr(leadership, "create_status", create_numbered_status)
    monkeypatch.setattr(log, "commit", commit_later)
    async with asyncio.TaskGroup() as tasks:
        running_term = tasks.create_task(term.run_term())
        requests = asyncio.gather(*(request_status() for _ in range(500)))
        await wait_until_async(lambda: status_count)
        later_request = tasks.create_task(request_status())
        await asyncio.sleep(0)
        assert not requests.done()
        may_commit.set()
        assert (set(await requests), await later_request) == ({"status-1"}, "status-2")
        running_term.cancel()
    await driver.close()


async def test_status_requests_of_an_outage_share_few_calls_and_none_gets_an_earlier_status(settings):
    has_leader, call_count = False, 0
    may_answer = asyncio.Event()

    async def call_controller(host, port, request, timeout_seconds):
        nonlocal call_count
        if not has_leader:
            raise NotLeaderError("node-0 is a standby")
        if isinstance(request, protocol.ProbeLeader):
            return create_identity(settings)
        call_number = call_count = call_count + 1
        await may_answer.wait()
        return call_number

    leader = LeaderClient(SimpleNamespace(call=call_controller), settings)
    calls = asyncio.gather(*(leader.call(protocol.GetClusterStatus(), WAIT_SECONDS) for _ in range(500)))
    await asyncio.sleep(0.1)
    has_leader = True
    await wait_until_async(lambda: call_count)
    earlier_count, later_call = call_count, asyncio.create_task(leader.call(protocol.GetClusterStatus(), WAIT_SECONDS))
    await wait_until_async(lambda: call_count > earlier_count)
    may_answer.set()
    assert max(await calls) < 50
    assert await later_call > earlier_count
