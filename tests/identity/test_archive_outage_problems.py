"""An outage of the ledger archive is neither damage nor the fault of a member."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from expunge.errors import UnavailableError
from expunge.services.controller import archive_monitor
from expunge.services.controller.archive_monitor import ArchiveAccess, ArchiveMonitor
from tests.identity.test_other_histories import open_session
from tests.support.identities import Disks
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("is_outage", [True, False])
async def test_file_and_member_are_blamed_only_while_the_leader_can_open_the_archive(
    create_settings, tmp_path, monkeypatch, is_outage
):
    for name in ("CHECK_INTERVAL_SECONDS", "RETRY_INTERVAL_SECONDS"):
        monkeypatch.setattr(archive_monitor, name, 0.001)
    disks = Disks(create_settings("abc"))
    await disks.start_cluster()
    monitor = ArchiveMonitor(await open_session(disks))
    monitor._scrub_archive = AsyncMock(side_effect=UnavailableError("a read has failed"))
    pool = SimpleNamespace(call=AsyncMock(return_value=ArchiveAccess("a read has failed")))
    if is_outage:
        (tmp_path / "archive").rename(tmp_path / "unmounted")
    member = disks.client.settings.quorum.members[1]
    async with asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(item) for item in (monitor._maintain_blocks(), monitor._verify_member(pool, member, 2))
        ]
        await wait_until_async(lambda: min(monitor._scrub_archive.call_count, pool.call.call_count) > 5)
        codes = [problem.code for problem in monitor.list_problems()]
        for task in tasks:
            task.cancel()
    assert codes == (["archive_lagging"] if is_outage else ["archive_not_shared", "archive_damaged"])
