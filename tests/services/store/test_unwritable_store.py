"""A store reports that its writes fail."""

import errno
from unittest.mock import AsyncMock

import pytest

from expunge.errors import UnavailableError
from expunge.services.store.object_disk import ObjectDisk
from tests.services.store.test_replication import DATA, KEY
from tests.support.waiting import wait_until_async


async def test_store_reports_a_failed_write_until_one_succeeds(cluster, monkeypatch):
    def count_failing_stores():
        return sum(poll.is_disk_failing for poll in cluster.last_polls.values())

    objects = cluster.open_objects()
    with monkeypatch.context() as patch:
        patch.setattr(ObjectDisk, "write_group", AsyncMock(side_effect=OSError(errno.EIO, "I/O error")))
        with pytest.raises(UnavailableError, match="I/O error"):
            await objects.put(KEY, DATA)
        await wait_until_async(lambda: count_failing_stores() >= 2)
    monkeypatch.setattr("expunge.services.store.directory._WRITE_FAILURE_SECONDS", 3600)
    await cluster.open_objects().put(KEY, DATA)
    await wait_until_async(lambda: count_failing_stores() <= 1)
