"""Runs syncs: the reads of the metadata store that renew the lease (I5) and admit requests without a token (I7)."""

import asyncio
import logging
from collections.abc import Callable

import msgspec

from expunge.control.lease import Lease, Sync
from expunge.errors import UnavailableError
from expunge.formats import VERSION_KEY, VersionHeader, VoterPage, get_registration_key, get_voter_page_key
from expunge.services.clock import read_lease_clock
from expunge.services.predictor.committed_versions import EMPTY_PAGE
from expunge.services.predictor.versions import VersionLoader
from expunge.storage.metadata import MetadataReader

logger = logging.getLogger(__name__)

MIN_SYNC_INTERVAL_SECONDS = 0.001
MAX_CLUSTER_SYNCS_PER_SECOND = 5000
# The n-th unanswered sync in a row is followed by another after n times this delay.
HEDGE_DELAY_SECONDS = 0.05
MAX_HEDGE_DELAY_SECONDS = 0.2


def decode_header(value: bytes | None) -> VersionHeader:
    return VersionHeader(0, []) if value is None else msgspec.msgpack.decode(value, type=VersionHeader)


class Synchronizer:
    """Runs syncs back to back while any is requested. A slow or failed sync is overtaken by a later one."""

    def __init__(
        self, lease: Lease, loader: VersionLoader, metadata_store: MetadataReader, tasks: asyncio.TaskGroup
    ) -> None:
        self.finish_listeners: list[Callable[[], None]] = []
        self.started_count = self.error_count = 0
        # The highest number of a sync that did not find its registration key.
        self.unregistered_number = 0
        self._lease = lease
        self._loader = loader
        self._metadata_store = metadata_store
        self._tasks = tasks
        self._min_interval_seconds = MIN_SYNC_INTERVAL_SECONDS
        self._requested_number = 0
        # Version checks take numbers too, so those of syncs have gaps.
        self._started_number = 0
        self._unanswered_count = 0
        self._finished_number = 0
        self._last_started_at = 0.0
        self._is_failing = False
        self._is_stopped = False
        self._finished = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None

    def set_predictor_count(self, predictor_count: int) -> None:
        """Limit this process to its share of the cluster's sync rate."""
        self._min_interval_seconds = max(MIN_SYNC_INTERVAL_SECONDS, predictor_count / MAX_CLUSTER_SYNCS_PER_SECOND)

    def request_sync(self) -> None:
        """Make sure that a sync starts after this call, and retry until one finishes."""
        if self._requested_number <= self._started_number:
            self._requested_number = self._started_number + 1
            self._schedule_sync()

    async def wait_for_new_sync(self) -> None:
        """Return when a sync that started after this call has finished."""
        sync_number = self._started_number + 1
        self.request_sync()
        while self._finished_number < sync_number:
            self._finished.clear()
            await self._finished.wait()

    def stop(self) -> None:
        """Start no further sync."""
        self._is_stopped = True

    def _schedule_sync(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if self._is_stopped or self._finished_number >= self._requested_number:
            return
        hedge_seconds = min(self._unanswered_count * HEDGE_DELAY_SECONDS, MAX_HEDGE_DELAY_SECONDS)
        now = read_lease_clock()
        delay_seconds = self._last_started_at + max(self._min_interval_seconds, hedge_seconds) - now
        if delay_seconds > 0:
            # uvloop rounds a delay to whole milliseconds, and would spin on one that rounds to 0.
            self._timer = asyncio.get_running_loop().call_later(max(delay_seconds, 0.001), self._schedule_sync)
            return
        sync = self._lease.start_sync(now)
        self._last_started_at, self._started_number = now, sync.number
        self.started_count += 1
        self._unanswered_count += 1
        self._tasks.create_task(self._run_sync(sync))
        self._schedule_sync()

    async def _run_sync(self, sync: Sync) -> None:
        try:
            async with asyncio.timeout(self._lease.lease_seconds):
                await self._read_version(sync)
        except (UnavailableError, TimeoutError) as error:
            self.error_count += 1
            if not self._is_failing and sync.number > self._finished_number:
                self._is_failing = True
                logger.warning("a sync failed: %r", error)
            return
        self._is_failing = False
        self._finished_number = max(self._finished_number, sync.number)
        self._unanswered_count = int(self._finished_number < self._started_number)
        self._finished.set()
        self._schedule_sync()
        for listener in self.finish_listeners:
            listener()

    async def _read_version(self, sync: Sync) -> None:
        registration_keys = [] if sync.registration_id is None else [get_registration_key(sync.registration_id)]
        header_value, *registrations = await self._metadata_store.read([VERSION_KEY, *registration_keys])
        header = decode_header(header_value)
        is_registered = any(value is not None for value in registrations)
        if not is_registered:
            self.unregistered_number = max(self.unregistered_number, sync.number)
        self._lease.finish_sync(sync, header.version, is_registered, read_lease_clock(), header.countdown)
        if self._loader.add_version(header, {}):
            return
        if not await self._read_pages(self._loader.list_changed_pages(header)):
            # More pages changed between the two reads.
            await self._read_pages(list(range(len(header.page_versions))))

    async def _read_pages(self, page_indexes: list[int]) -> bool:
        keys = [VERSION_KEY, *map(get_voter_page_key, page_indexes)]
        header_value, *page_values = await self._metadata_store.read(keys)
        pages = {
            index: EMPTY_PAGE if value is None else msgspec.msgpack.decode(value, type=VoterPage)
            for index, value in zip(page_indexes, page_values, strict=True)
        }
        return self._loader.add_version(decode_header(header_value), pages)
