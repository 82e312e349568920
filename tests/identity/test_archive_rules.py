"""A lifecycle rule that is added to the ledger archive's bucket while the cluster runs."""

import asyncio
from unittest.mock import AsyncMock

from expunge.services.controller.archive_monitor import ArchiveMonitor
from expunge.storage.bucket import features, objects
from tests.identity.test_other_histories import open_session
from tests.storage.bucket.test_bucket_replication import EXPIRATION
from tests.support.identities import Disks, create_settings
from tests.support.waiting import WAIT_SECONDS, wait_until_async


async def test_leader_reports_an_expiration_rule_until_the_bucket_states_its_removal(mock_s3, tmp_path, monkeypatch):
    def intercept_request(request):
        if "lifecycle" in request.query:
            replies.append(error)
            return error
        return None

    async def list_messages():
        """Return the messages once a check that started after this call has finished."""
        request_count = len(replies)
        await wait_until_async(lambda: len(replies) > request_count + 2)
        return [problem.message for problem in monitor.list_problems() if problem.code == "archive_damaged"]

    monkeypatch.setattr(objects, "RULE_CHECK_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(features, "REQUEST_TIMEOUT_SECONDS", WAIT_SECONDS)
    disks, replies, error = Disks(create_settings(mock_s3.config, tmp_path)), [], None
    await disks.start_cluster()
    monitor, mock_s3.intercept_request = ArchiveMonitor(await open_session(disks)), intercept_request
    async with asyncio.TaskGroup() as group:
        task = group.create_task(monitor.run_checks(AsyncMock()))
        assert await list_messages() == []
        mock_s3.rules["LifecycleConfiguration"] = f"<Rule><ID>old</ID>{EXPIRATION}</Rule>"
        (message,) = await list_messages()
        assert "'old' deletes live objects" in message
        error = (503, "SlowDown")
        assert await list_messages() == [message]
        mock_s3.rules.clear()
        error = None
        assert await list_messages() == []
        task.cancel()
