"""The controller process: it stands by, takes over when the leader is silent, and leads until it is deposed."""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Awaitable
from functools import partial
from pathlib import Path
from typing import Any, cast

import msgspec

from expunge import formats, protocol
from expunge.config import ProcessSettings
from expunge.control.leader.poll_batches import PollPredictors, PollTrainers
from expunge.control.leader.report_batches import ReportJobs
from expunge.control.leader.term import MAX_COMMIT_SECONDS
from expunge.data.tombstones.packing import unpack_user_lists
from expunge.errors import ClusterReplacedError, ExpungeError, NotLeaderError, RolledBackError, UnavailableError
from expunge.services.clock import follow_hardware_clock
from expunge.services.controller.archive_client import RollbackSuspectedError
from expunge.services.controller.archive_monitor import ArchiveVerifier, VerifyArchiveAccess
from expunge.services.controller.archive_probe import ProbeArchiveWrite, probe_archive_write
from expunge.services.controller.connection_probe import ConnectionProbe
from expunge.services.controller.incarnation import ReplacementMonitor
from expunge.services.controller.leadership import Leadership, ResignationError
from expunge.services.controller.ledger_probe import LedgerOutageMonitor, ProbeLedgerWrite, probe_ledger_write
from expunge.services.controller.quorum_driver import QuorumDriver
from expunge.services.controller.quorum_probe import QuorumProbe
from expunge.services.controller.rollback_guard import RollbackGuard
from expunge.services.controller.standby import POLL_SECONDS, TAKEOVER_SECONDS, Standby
from expunge.services.controller.status_summary import GetStatusSummary
from expunge.services.identity import (
    CLUSTER_ID_KEY,
    IDENTITY_KEY,
    check_identity,
    create_identity,
    describe_object_store,
)
from expunge.services.pauses import PauseDetector
from expunge.services.store.concurrency import run_until_stopped
from expunge.storage.archive.claims import create_replaced_error
from expunge.storage.ledger.client import Ledger
from expunge.storage.metadata.backends import open_metadata_store
from expunge.storage.metadata.commit_log import (
    CommitLog,
    LeadershipLostError,
    Position,
    confirm_position,
    read_position,
)
from expunge.storage.objects.restore_files import describe_pending_restore, read_restore_attempt
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import Handler, RpcPool
from expunge.transport.secrets_file import create_internal_pool, create_internal_server

logger = logging.getLogger(__name__)

RESIGN_TIMEOUT_SECONDS = 1
# For this long after a resignation, a controller enters each election CANDIDACY_DELAY_SECONDS late. Two that cannot do
# the work would otherwise succeed each other for ever. It exceeds the time in which all other members can resign.
BACKOFF_SECONDS = 120
CANDIDACY_DELAY_SECONDS = 1


class Controller:
    def __init__(self, settings: ProcessSettings, pool: RpcPool) -> None:
        self._settings = settings
        self._pool = pool
        self._view = open_quorum_view(settings)
        self._identity = create_identity(settings)
        self._object_store = describe_object_store(settings)
        self._cluster_id = b""
        self._store = open_metadata_store(settings)
        self._ledger = Ledger(pool, self._view)
        self._quorum_driver = QuorumDriver(settings, self._store)
        self._leader_prefix = f"{settings.node.name}/".encode()
        self.probe = QuorumProbe(settings)
        self.connection_probe = ConnectionProbe(settings)
        self._is_first_election = True
        self._backoff_end_time = -math.inf
        self._standby = self._create_standby()
        self._log: CommitLog | None = None
        self._leadership: Leadership | None = None
        self._is_leading = asyncio.Event()
        self._guard = RollbackGuard(settings, pool, self._store, self._ledger)
        self._pauses = PauseDetector()
        self._replacements = ReplacementMonitor(
            self._guard.archive_client, lambda: self._guard.is_at_rest, self._pauses
        )
        # Why this controller last refused to lead. Callers get it in place of NotLeaderError.
        self._refusal: RolledBackError | None = None

    def handle_request(self, request: protocol.Request[Any]) -> Awaitable[Any]:
        return self._get_leadership().handle_request(request)

    async def answer_grantor(self, request: protocol.PollGrantor) -> protocol.GrantorUpdate:
        update: protocol.GrantorUpdate = await self.handle_request(request)
        # The check may have ended since the leader computed the reply.
        if self._replacements.replacement:
            raise create_replaced_error(self._replacements.replacement)
        unchecked_seconds = self._pauses.get_unchecked_seconds()
        return msgspec.structs.replace(update, cluster_id=self._cluster_id, unchecked_seconds=unchecked_seconds)

    async def answer_probe(self, request: protocol.ProbeLeader) -> formats.ClusterIdentity:
        if request.object_store not in (None, self._object_store):
            raise self._create_refusal(f"uses the object store {self._object_store}, not {request.object_store}")
        if request.wait_seconds and self._leadership is None and self._refusal is None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(request.wait_seconds):
                    await self._is_leading.wait()
        if self._get_leadership().leader.get_commit_seconds(time.monotonic()) > MAX_COMMIT_SECONDS:
            raise self._create_refusal("cannot commit to the metadata store")
        return self._identity

    async def answer_standby(self, request: protocol.WatchLeader) -> int | None:
        return self._get_leadership().answer_standby(request)

    async def answer_ledger_probe(self, request: ProbeLedgerWrite) -> bool:
        return await probe_ledger_write(self._ledger)

    def _get_leadership(self) -> Leadership:
        if self._replacements.replacement:
            raise create_replaced_error(self._replacements.replacement)
        if self._leadership is not None:
            return self._leadership
        if self._guard.is_at_rest and self._replacements.unconfirmed_replacement:
            raise create_replaced_error(self._replacements.unconfirmed_replacement)
        if self._refusal is not None:
            raise self._refusal.with_traceback(None)
        if self._guard.archive_client.is_taking_over:  # No grantor answers before a leader does, so none is named.
            raise NotLeaderError(f"{self._settings.node.name} waits for the leases from before the move to expire")
        raise self._create_refusal("is a standby")

    def _create_refusal(self, state: str) -> NotLeaderError:
        message = f"{self._settings.node.name} {state}"
        if services := self.probe.list_unreachable_services():
            message += f", and gets no answer from: {', '.join(services)}"
        return NotLeaderError(message)

    async def run_elections(self) -> None:
        while True:
            try:
                await self._run_term()
            except* RolledBackError as refusals:
                self._refusal = cast(RolledBackError, refusals.exceptions[0])
                logger.error("%s", self._refusal)
                await asyncio.sleep(TAKEOVER_SECONDS)
            except* RollbackSuspectedError as suspicions:
                logger.warning("stepping down, because %s", suspicions.exceptions[0])
                self._guard.suspects_rollback = True
            except* ResignationError as errors:
                logger.warning("standing by", extra={"reason": str(errors.exceptions[0])})
                self._backoff_end_time = time.monotonic() + BACKOFF_SECONDS
                await self._resign()
                await asyncio.sleep(TAKEOVER_SECONDS)  # Any other controller takes over first.
            except* (LeadershipLostError, UnavailableError) as errors:
                logger.info("standing by", extra={"reason": str(errors.exceptions[0])})
            finally:
                self._leadership = None
                self._is_leading.clear()
            await asyncio.sleep(POLL_SECONDS)

    async def watch_claims(self) -> None:
        """The grantors stop their grants when a poll gets the refusal."""

        def refuse_requests(error: ClusterReplacedError) -> None:
            self._refusal = error
            if self._leadership is not None:
                self._leadership.step_down(error)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(follow_hardware_clock())
            tasks.create_task(self._pauses.follow_clock())
            await self._replacements.run_checks(refuse_requests)

    def _create_standby(self) -> Standby:
        tombstone_key = bytes.fromhex(self._settings.secrets.tombstone_key)
        return Standby(self._settings.config, self._store, tombstone_key, self._call_leader)

    async def _call_leader(self, leader_id: bytes, has_received_heartbeat: bool) -> int | None:
        for node in self._view.get_quorum().list_nodes():
            if leader_id.startswith(f"{node.name}/".encode()):
                is_refused = self.connection_probe.is_refused_only_by(node.name)
                request = protocol.WatchLeader(self._settings.node.name, leader_id, has_received_heartbeat, is_refused)
                return await self._pool.call(node.host, node.get_port("controller"), request, POLL_SECONDS)
        raise NotLeaderError(f"{leader_id=} is not on a member of the quorum")

    async def _run_term(self) -> None:
        standby = self._standby
        position = await self._check_state(await self._wait_for_leader_timeout(standby))
        state = await standby.take_over(position, self._create_leader_id())
        self._log, self._standby = standby.log, self._create_standby()
        await self._guard.record_takeover(self._log.position.commit_number)
        monitor = LedgerOutageMonitor(self._pool, self._view, self._settings.node.name)
        self._leadership = Leadership(
            self._settings,
            self._log,
            state,
            self._ledger,
            monitor,
            self.probe,
            self._guard,
            self._quorum_driver,
            self._pool,
        )
        self._is_leading.set()
        logger.info("leading", extra={"leader_term": self._log.position.commit_number})
        await self._leadership.run_term()

    async def _wait_for_leader_timeout(self, standby: Standby) -> Position:
        position = await read_position(self._store)
        # A leader on this node was an earlier process, which is gone because this one holds its port.
        if self._is_first_election and (position.leader_id or b"").startswith(self._leader_prefix):
            # Another controller usually takes over while a large state is read. This one is then a ready standby.
            await standby.start_loading(position)
            if await read_position(self._store) == position:
                return position
        self._is_first_election = False
        position = await standby.wait_for_leader_timeout(self._record_running_leader)
        if time.monotonic() < self._backoff_end_time:
            await asyncio.sleep(CANDIDACY_DELAY_SECONDS)
            if await read_position(self._store) != position:
                raise LeadershipLostError("another controller has taken over")
        return position

    def _record_running_leader(self) -> None:
        """Another controller answers or commits within its term, so it has passed the start-up checks."""
        self._guard.is_at_rest, self._refusal = False, None
        self._guard.bucket_move.record_location()
        self._guard.clone_check.record_boot_id()

    def _create_leader_id(self) -> bytes:
        return self._leader_prefix + secrets.token_hex(8).encode()

    async def _check_state(self, position: Position) -> Position:
        """Return the position from which this controller may take over, or raise RolledBackError."""
        await confirm_position(self._store, position)
        try:
            await self._replacements.check_replacement()
            await self._check_rollback(position)
            await self._check_identity()
            position = await self._guard.check_state(position, self._create_leader_id())
            await self._guard.archive_client.read_record()
            self._quorum_driver.incarnation = self._guard.archive_client.incarnation
        except ExpungeError as error:
            self._refusal = error if isinstance(error, RolledBackError) else None
            raise
        self._refusal = None
        return position

    async def _check_rollback(self, position: Position) -> None:
        """A watermark is written after its commit, so a store that is read later and is behind it was rolled back."""
        commit_watermark, _ = await self._ledger.read_watermark()
        commit_number = (await read_position(self._store)).commit_number
        if commit_number != position.commit_number:
            raise LeadershipLostError("another controller has committed, or an unconfirmed replica has answered")
        node_directory = Path(self._settings.node_directory)
        if commit_number == 0 and (reason := describe_pending_restore(node_directory.parent)):
            raise RolledBackError(reason)
        if commit_number < commit_watermark:
            if (attempt := read_restore_attempt(node_directory)) and not attempt.is_committed:
                raise RolledBackError("a restore was interrupted. Stop the cluster and run that command again.")
            raise RolledBackError(
                f"the metadata store was rolled back: it is at commit {commit_number}, and the ledger has seen commit"
                f" {commit_watermark}. Stop the cluster and run `expunge restore --from-disks`."
            )
        self._is_first_election = False

    async def _check_identity(self) -> None:
        """The first leader records the cluster's identity, and no controller with another one may lead."""
        if self._settings.lacks_base_digest and await self._store.read([IDENTITY_KEY]) == [None]:
            raise UnavailableError("this node has started without the base, so another must be the first leader")
        await self._store.compare_and_write({IDENTITY_KEY: None}, {IDENTITY_KEY: msgspec.json.encode(self._identity)})
        data, cluster_id = await self._store.read([IDENTITY_KEY, CLUSTER_ID_KEY])
        check_identity(self._identity, msgspec.json.decode(data or b"", type=formats.ClusterIdentity))
        while cluster_id is None:
            await self._store.compare_and_write({CLUSTER_ID_KEY: None}, {CLUSTER_ID_KEY: secrets.token_bytes(8)})
            (cluster_id,) = await self._store.read([CLUSTER_ID_KEY])
        self._cluster_id = cluster_id

    async def _resign(self) -> None:
        if self._log is not None and (self._log.position.leader_id or b"").startswith(self._leader_prefix):
            with contextlib.suppress(UnavailableError, TimeoutError):
                await asyncio.wait_for(self._log.resign(), RESIGN_TIMEOUT_SECONDS)

    async def close(self) -> None:
        await self._resign()
        await self._quorum_driver.close()
        await self._store.close()


async def run_controller(settings: ProcessSettings, stop: asyncio.Event) -> None:
    pool = create_internal_pool(settings)
    controller = Controller(settings, pool)
    handlers: dict[type[protocol.Request[Any]], Handler] = {
        request_type: controller.handle_request
        for request_type in protocol.Request.__subclasses__()
        if request_type.__module__ == protocol.__name__
    }
    handlers[protocol.SubmitUserLists] = lambda request: controller.handle_request(unpack_user_lists(request))
    handlers[protocol.ProbeLeader] = controller.answer_probe
    handlers |= dict.fromkeys((PollTrainers, PollPredictors, ReportJobs, GetStatusSummary), controller.handle_request)
    handlers[protocol.PollGrantor] = controller.answer_grantor
    handlers[VerifyArchiveAccess] = ArchiveVerifier(settings).verify_access
    handlers[ProbeArchiveWrite] = partial(probe_archive_write, settings)
    handlers[ProbeLedgerWrite] = controller.answer_ledger_probe
    handlers[protocol.WatchLeader] = controller.answer_standby
    server = create_internal_server(settings, handlers)
    await server.start(settings.get_listen_host(), settings.node.get_port("controller"))
    await run_until_stopped(
        stop,
        controller.run_elections(),
        controller.watch_claims(),
        controller.probe.run_probes(),
        controller.connection_probe.run_probes(),
    )
    await controller.close()
    await server.close()
    await pool.close()
