"""Waits until the ledger archive has erasures, with one request for many."""

import asyncio
import logging
from itertools import islice

from expunge.consumer.client import ConsumerClient
from expunge.consumer.retries import is_configuration_error
from expunge.errors import ExpungeError, NotFoundError
from expunge.privacy.bodies import MAX_ARCHIVE_CHECK_IDS, ArchiveCheck

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 0.1
# After a check that has settled no erasure, as in an outage of the archive.
SLOW_CHECK_INTERVAL_SECONDS = 1


class ArchiveWatcher:
    def __init__(self, client: ConsumerClient) -> None:
        self._client = client
        # In the order of submission, in which the archive gets them too.
        self._futures: dict[str, asyncio.Future[bool]] = {}

    async def wait_for_erasure(self, erasure_id: str) -> bool:
        """Return True once the archive has the erasure, or False if the caller must submit it again."""
        return await asyncio.shield(self._futures.setdefault(erasure_id, asyncio.get_running_loop().create_future()))

    async def check_until_cancelled(self) -> None:
        while True:
            is_stalled = False
            if erasure_ids := list(islice(self._futures, MAX_ARCHIVE_CHECK_IDS)):
                check = await self._check_erasures(erasure_ids)
                outcomes = dict.fromkeys(check.archived_ids, True) | dict.fromkeys(check.missing_ids, False)
                for erasure_id, is_archived in outcomes.items():
                    self._futures.pop(erasure_id).set_result(is_archived)
                is_stalled = not outcomes
            await asyncio.sleep(SLOW_CHECK_INTERVAL_SECONDS if is_stalled else CHECK_INTERVAL_SECONDS)

    async def _check_erasures(self, erasure_ids: list[str]) -> ArchiveCheck:
        try:
            return await self._client.check_archive(erasure_ids)
        except NotFoundError:
            # A gateway of release 0.8.0 lacks the route. The reply to a repeat shows the acknowledgment.
            await asyncio.sleep(SLOW_CHECK_INTERVAL_SECONDS)
            return ArchiveCheck([], erasure_ids)
        except ExpungeError as error:
            if is_configuration_error(error):
                raise
            logger.warning("cannot check whether the ledger archive has %d erasures: %s", len(self._futures), error)
            return ArchiveCheck([], [])
