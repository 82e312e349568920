"""The predictor's calls to the leader: registration, and the long poll that receives and confirms versions (I6).

A held lease is renewed through the metadata store alone, so predictions continue while there is no leader.
"""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Callable, Sequence

from expunge.config import NodeConfig
from expunge.control.deltas import apply_page_deltas
from expunge.control.lease import Lease
from expunge.errors import ExpungeError
from expunge.protocol import PollVersion, RegisterPredictor, ReleasePredictor
from expunge.services.clock import read_lease_clock
from expunge.services.leader_client import LeaderCaller
from expunge.services.predictor.synchronizer import Synchronizer
from expunge.services.predictor.versions import VersionLoader

logger = logging.getLogger(__name__)

RENEWALS_PER_LEASE = 5
POLL_TIMEOUT_SECONDS = 2.0
RELEASE_TIMEOUT_SECONDS = 1.0
RETRY_DELAY_SECONDS = 0.1


class Registration:
    """Keeps the predictor registered, and takes a new id whenever the lease lapses."""

    def __init__(
        self,
        lease: Lease,
        loader: VersionLoader,
        synchronizer: Synchronizer,
        leader: LeaderCaller,
        node_name: str,
        url: str,
        set_nodes: Callable[[Sequence[NodeConfig]], None],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._lease = lease
        self._loader = loader
        self._synchronizer = synchronizer
        self._leader = leader
        self._node_name = node_name
        self._url = url
        self._set_nodes = set_nodes
        self._tasks = tasks
        self._progress = asyncio.Event()
        self._key_missed = asyncio.Event()
        self._first_sync_number = 0
        self.predictions_per_second = 0.0
        # The poll whose reply is awaited. A task whose poll is no longer this one ends.
        self._current_poll: PollVersion | None = None
        # The pages of its `known_version`.
        self._polled_pages = loader.get_known_pages()
        loader.progress_listeners.append(self._report_progress)
        synchronizer.finish_listeners.append(self._check_registration_key)

    async def run(self) -> None:
        """Run until cancelled. The caller then calls `release`."""
        while True:
            await self._load_current_version()
            registration_id = secrets.token_hex(16)
            self._lease.begin_registration(registration_id, read_lease_clock())
            is_registered = await self._send_registration(registration_id)
            if is_registered:
                self._start_polling(registration_id)
                await self._renew_until_lapsed(registration_id)
                if self._lease.is_limited_by_countdown():
                    logger.error("an erasure is at its deadline, so predictions stop until a leader enforces it")
                logger.warning("the lease lapsed; registering again")
            await self.release()
            if not is_registered:
                await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def release(self) -> None:
        """Stop answering, and tell the leader. If it does not hear, acknowledgments wait for one lease at most."""
        registration_id = self._lease.registration_id
        self._lease.end_registration()
        self._current_poll = None
        if registration_id is not None:
            with contextlib.suppress(ExpungeError):
                await self._leader.call(ReleasePredictor(registration_id), RELEASE_TIMEOUT_SECONDS)

    async def _load_current_version(self) -> None:
        """A registered predictor delays acknowledgments until it confirms, so the slow first load comes before."""
        await self._synchronizer.wait_for_new_sync()
        version = self._loader.get_known_version()
        while self._lease.applied_version < version:
            self._progress.clear()
            await self._progress.wait()

    async def _send_registration(self, registration_id: str) -> bool:
        lease = self._lease
        request = RegisterPredictor(
            registration_id, self._node_name, self._url, self._loader.get_confirmed_version(), lease.lease_seconds
        )
        try:
            await self._leader.call(request, lease.lease_seconds / 2)
        except ExpungeError as error:
            logger.warning("cannot register: %s", error)
            return False
        return True

    async def _renew_until_lapsed(self, registration_id: str) -> None:
        """If the leader has deleted the key, register again. The lease stays valid meanwhile (I5)."""
        lease = self._lease
        self._first_sync_number = lease.started_sync_number + 1
        self._key_missed.clear()
        while not lease.has_lapsed(read_lease_clock()):
            if self._key_missed.is_set():
                await asyncio.sleep(RETRY_DELAY_SECONDS)  # A leader of protocol version 1 ignores a known id.
                await self._send_registration(registration_id)
                self._first_sync_number = lease.started_sync_number + 1
                self._key_missed.clear()
            self._synchronizer.request_sync()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(lease.lease_seconds / RENEWALS_PER_LEASE):
                    await self._key_missed.wait()

    def renew_shortened_lease(self) -> None:
        """Call this periodically. A lease that a countdown has shortened may end before its regular renewal."""
        if self._current_poll is not None and self._lease.is_limited_by_countdown():
            self._synchronizer.request_sync()

    def _check_registration_key(self) -> None:
        if self._synchronizer.unregistered_number >= self._first_sync_number:
            self._key_missed.set()

    def _report_progress(self) -> None:
        """Send a new poll at once.

        The superseded poll is not cancelled, because only a call that stays unanswered detects a frozen leader.
        """
        self._progress.set()
        if self._current_poll is not None:
            self._start_polling(self._current_poll.registration_id)

    def _start_polling(self, registration_id: str) -> None:
        self._tasks.create_task(self._poll_versions(self._create_poll(registration_id)))

    def _create_poll(self, registration_id: str) -> PollVersion:
        loader = self._loader
        self._polled_pages = loader.get_known_pages()
        self._current_poll = PollVersion(
            registration_id,
            loader.get_known_version(),
            loader.get_confirmed_version(),
            loader.known_prefetch_number,
            loader.get_loaded_prefetch_number(),
            self.predictions_per_second,
            loaded_ensemble_ids=loader.list_loaded_ensemble_ids(),
        )
        return self._current_poll

    async def _poll_versions(self, poll: PollVersion) -> None:
        while poll is self._current_poll:
            try:
                update = await self._leader.call(poll, POLL_TIMEOUT_SECONDS)
            except ExpungeError as error:
                logger.debug("a version poll failed: %s", error)
                await asyncio.sleep(RETRY_DELAY_SECONDS)
                continue
            if poll is not self._current_poll:
                return
            # This task reports the progress that the update causes, so `_report_progress` need not start another.
            self._current_poll = None
            self._set_nodes(update.nodes)
            is_complete = self._loader.add_version(update.header, apply_page_deltas(self._polled_pages, update))
            self._loader.prefetch_models(update)
            poll = self._create_poll(poll.registration_id)
            if not is_complete:
                await self._synchronizer.wait_for_new_sync()
