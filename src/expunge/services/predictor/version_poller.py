"""The predictor's long poll, which receives the versions to load and to apply, and reports those that it holds.

No lease depends on it, so predictions continue while there is no leader.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence

from expunge.config import NodeConfig
from expunge.control.quorum.lease import Lease
from expunge.control.state.deltas import Pages, apply_page_deltas, compute_nodes_digest
from expunge.errors import ExpungeError
from expunge.protocol import PollVersion, ReleasePredictor
from expunge.services.leader_client import LeaderCaller
from expunge.services.predictor.rounds import RoundRunner
from expunge.services.predictor.versions import VersionLoader

logger = logging.getLogger(__name__)

POLL_TIMEOUT_SECONDS = 2.0
RELEASE_TIMEOUT_SECONDS = 0.5
RETRY_DELAY_SECONDS = 0.1


class VersionPoller:
    def __init__(
        self,
        lease: Lease,
        loader: VersionLoader,
        rounds: RoundRunner,
        leader: LeaderCaller,
        node_name: str,
        url: str,
        set_nodes: Callable[[Sequence[NodeConfig]], None],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.predictions_per_second = 0.0
        self._lease = lease
        self._loader = loader
        self._rounds = rounds
        self._leader = leader
        self._node_name = node_name
        self._url = url
        self._set_nodes = set_nodes
        self._nodes_digest = b""
        self._tasks = tasks
        # The poll whose reply is awaited. A task whose poll is no longer this one ends.
        self._current_poll: PollVersion | None = None
        loader.progress_listeners.append(self._report_progress)
        loader.failure_listeners.append(self._report_progress)
        rounds.state_listeners.append(self._report_progress)

    def start_polling(self) -> None:
        self._current_poll = self._create_poll(self._current_poll.number + 1 if self._current_poll else 0)
        self._tasks.create_task(self._poll_versions(self._current_poll, self._loader.get_known_pages()))

    def stop_polling(self) -> None:
        self._current_poll = None

    async def release_predictor(self) -> None:
        with contextlib.suppress(ExpungeError):
            await self._leader.call(ReleasePredictor(self._lease.predictor_id), RELEASE_TIMEOUT_SECONDS)

    def _report_progress(self) -> None:
        """Send a new poll at once.

        The superseded poll is not cancelled, because only a call that stays unanswered detects a frozen leader.
        """
        if (poll := self._current_poll) is not None and poll != self._create_poll(poll.number):
            self.start_polling()

    def _create_poll(self, number: int) -> PollVersion:
        lease, loader = self._lease, self._loader
        return PollVersion(
            predictor_id=lease.predictor_id,
            number=number,
            node_name=self._node_name,
            url=self._url,
            known_version=loader.get_known_version(),
            known_active_version=lease.active_version,
            applied_version=lease.applied_version,
            loaded_versions=lease.loaded_versions,
            has_lease=self._rounds.has_lease,
            stop_reason=self._rounds.stop_reason,
            known_prefetch_number=loader.announcement.number,
            loaded_prefetch_number=loader.get_loaded_prefetch_number(),
            predictions_per_second=self.predictions_per_second,
            loaded_ensemble_ids=loader.list_loaded_ensemble_ids(),
            unreadable_keys=loader.unreadable_keys,
            model_errors=loader.list_model_errors(),
            nodes_digest=self._nodes_digest,
        )

    async def _poll_versions(self, poll: PollVersion, pages: Pages) -> None:
        """`pages` are those of the poll's `known_version`."""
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
            if update.nodes:
                self._nodes_digest = compute_nodes_digest(update.nodes)
                self._set_nodes(update.nodes)
            self._lease.record_activation(update.active_version)
            self._rounds.report_progress()
            if whole_update := self._loader.announcement.restore_omitted_voters(update):
                self._loader.add_version(update.header, apply_page_deltas(pages, whole_update))
                self._loader.prefetch_models(update)
            poll = self._current_poll = self._create_poll(poll.number + 1)
            pages = self._loader.get_known_pages()
