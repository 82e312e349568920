"""Submits erasures to the leader, and wakes the requests that wait for their states."""

import asyncio
import contextlib
import re
import secrets
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from expunge.catalog import Catalog
from expunge.data.tombstones.packing import MIN_PACKED_ID_COUNT, USER_LIST_CLUSTER_VERSION, pack_tombstones
from expunge.errors import CatalogChangedError, ClusterReplacedError, NotFoundError, OverloadedError, UnavailableError
from expunge.formats import ERASURE_ID_BYTES, ERASURE_STATES, ErasureState, ErasureStatus
from expunge.protocol import AnnounceErasure, GetErasures, SubmitErasures, SubmitUserLists
from expunge.services.gateway.admission_window import AdmissionWindow
from expunge.services.gateway.connection_limits import get_connection_limits
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.erasure_feed import ErasureFeed
from expunge.services.gateway.erasure_requests import ErasureTargets, create_requests
from expunge.services.gateway.grouping import GroupQueue
from expunge.storage.ledger.protocol import StageUserList
from expunge.transport.quorum import discard_peer_error

GROUP_ID_COUNT = 100_000
MAX_QUEUED_IDS = 2_000_000
MAX_SUBMITTED_GROUPS = 16
MAX_QUEUED_LOOKUPS = 100_000
# A larger group is hashed in a thread.
MIN_THREAD_ID_COUNT = 1000
# About MIN_PACKED_ID_COUNT numbers.
MIN_ANNOUNCED_BYTES = 32 * 1024
ANNOUNCE_TIMEOUT_SECONDS = 1
SUBMIT_TIMEOUT_SECONDS = 20
LEADER_CONTACT_SECONDS = 3
ERASURE_ID_PATTERN = re.compile(f"[0-9a-f]{{{2 * ERASURE_ID_BYTES}}}")

# Returns once the request's client has disconnected.
DisconnectWait = Callable[[], Coroutine[Any, Any, None]]


@dataclass(slots=True, eq=False)
class _Waiter:
    state_index: int
    erasure_id: str = ""
    status: ErasureStatus | None = None
    is_released: bool = False
    error: ClusterReplacedError | None = None
    reached: asyncio.Event = field(default_factory=asyncio.Event)


def _get_state_index(status: ErasureStatus | None) -> int:
    return -1 if status is None else ERASURE_STATES.index(status.get_state())


class ErasureService:
    def __init__(self, context: GatewayContext) -> None:
        self._context = context
        self._waiters: dict[str, set[_Waiter]] = {}
        self._feed = ErasureFeed(context.leader, self._waiters)
        # The requests that may hold their connections until an erasure reaches a state.
        self._waiter_count = 0
        self._max_waiter_count = get_connection_limits().max_waiting_count
        self._leader_contact_time = float("-inf")
        self._window = AdmissionWindow()
        self.submissions = GroupQueue(self._submit_group, GROUP_ID_COUNT, MAX_QUEUED_IDS, MAX_SUBMITTED_GROUPS)
        # Each long list is a group of its own, so that no other erasure waits for it here or in the leader's queue.
        self.list_submissions = GroupQueue(self._submit_group, 1, MAX_QUEUED_IDS, MAX_SUBMITTED_GROUPS)
        self._background_calls: set[asyncio.Task[None]] = set()
        self.lookups = GroupQueue(self._look_up_group, 1000, MAX_QUEUED_LOOKUPS)

    def has_leader(self) -> bool:
        return time.monotonic() < self._leader_contact_time + LEADER_CONTACT_SECONDS

    def announce_list(self, body_bytes: int) -> int | None:
        """Tell the leader of a request that may hold a long list, and return the announcement's id if so."""
        if body_bytes < MIN_ANNOUNCED_BYTES or self._context.catalog.cluster_version < USER_LIST_CLUSTER_VERSION:
            return None
        request = AnnounceErasure(secrets.randbits(63))
        self._start_background_call(self._context.leader.call(request, ANNOUNCE_TIMEOUT_SECONDS))
        self._start_background_call(self._context.ledger.prepare_staging())
        return request.announcement_id

    async def erase_targets(
        self, targets: ErasureTargets, timeout_seconds: float | None, wait_for_disconnect: DisconnectWait | None = None
    ) -> ErasureStatus:
        """Make the erasure durable, then wait up to `timeout_seconds` for its acknowledgment."""
        if self._waiter_count >= self._max_waiter_count:
            if timeout_seconds is None:
                raise self._create_overload_error()
            timeout_seconds = 0
        with self._create_waiter("acknowledged", may_wait=timeout_seconds != 0) as waiter:
            with self._window.track_request(len(self._context.nodes)):
                id_count = len(targets.user_ids)
                is_list = id_count >= MIN_PACKED_ID_COUNT or targets.announcement_id is not None
                queue = self.list_submissions if is_list else self.submissions
                await queue.submit_item((targets, waiter), id_count)
            return await self._wait_for_state(waiter, timeout_seconds, wait_for_disconnect)

    async def get_status(
        self,
        erasure_id: str,
        state: ErasureState,
        timeout_seconds: float,
        wait_for_disconnect: DisconnectWait | None = None,
    ) -> ErasureStatus:
        """Return the erasure's status, after waiting up to `timeout_seconds` for `state`."""
        is_full = self._waiter_count >= self._max_waiter_count
        with self._create_waiter(state, may_wait=not is_full and state != "queued") as waiter:
            if ERASURE_ID_PATTERN.fullmatch(erasure_id):
                self._register_waiter(waiter, erasure_id)
                await self.lookups.submit_item(erasure_id, 1)
            if is_full and timeout_seconds and waiter.status and not waiter.reached.is_set():
                raise self._create_overload_error()
            return await self._wait_for_state(waiter, timeout_seconds, wait_for_disconnect)

    async def follow_changes(self) -> None:
        has_missed_changes = False
        while True:
            try:
                changes = await self._feed.poll_changes()
                self._leader_contact_time = time.monotonic()
                self._context.nodes = [node.get_config() for node in changes.nodes] or self._context.nodes
                self._context.catalog = changes.catalog
                self._context.worker_predictor_urls = changes.worker_predictor_urls
                self._context.running_removed_names = changes.running_removed_names
                has_missed_changes |= changes.statuses is None
                self._publish_statuses(changes.statuses or ())
                if has_missed_changes:
                    await self._look_up_group(list(self._waiters))
                    has_missed_changes = False
            except ClusterReplacedError as error:
                self._refuse_waiters(error)
            except (UnavailableError, OverloadedError):
                continue

    def _refuse_waiters(self, error: ClusterReplacedError) -> None:
        """No erasure reaches another state here, so the clients must repeat their requests at the replacement."""
        for waiters in self._waiters.values():
            for waiter in waiters:
                if not waiter.reached.is_set():
                    waiter.error = error
                    waiter.reached.set()

    def _create_overload_error(self) -> OverloadedError:
        return OverloadedError(
            f"{self._max_waiter_count} requests are waiting for erasures at this gateway;"
            " an erasure with `Prefer: respond-async` is still accepted"
        )

    @contextlib.contextmanager
    def _create_waiter(self, state: ErasureState, *, may_wait: bool) -> Iterator[_Waiter]:
        waiter = _Waiter(ERASURE_STATES.index(state))
        self._waiter_count += may_wait
        try:
            yield waiter
        finally:
            self._waiter_count -= may_wait
            waiter.is_released = True
            if waiter.erasure_id:
                self._waiters[waiter.erasure_id].remove(waiter)
                if not self._waiters[waiter.erasure_id]:
                    del self._waiters[waiter.erasure_id]

    def _register_waiter(self, waiter: _Waiter, erasure_id: str) -> None:
        """Call this before asking the leader, so that no change falls between its reply and the feed."""
        if not waiter.is_released:
            waiter.erasure_id = erasure_id
            if erasure_id not in self._waiters:
                self._feed.report_new_id()
            self._waiters.setdefault(erasure_id, set()).add(waiter)

    async def _wait_for_state(
        self, waiter: _Waiter, timeout_seconds: float | None, wait_for_disconnect: DisconnectWait | None
    ) -> ErasureStatus:
        if waiter.status is None:
            raise NotFoundError("no erasure has this id")
        if timeout_seconds != 0 and not waiter.reached.is_set():
            with contextlib.suppress(TimeoutError), contextlib.ExitStack() as cleanup:
                if wait_for_disconnect:
                    disconnect = asyncio.create_task(wait_for_disconnect())
                    disconnect.add_done_callback(lambda _: waiter.reached.set())
                    cleanup.callback(disconnect.cancel)
                await asyncio.wait_for(waiter.reached.wait(), timeout_seconds)
        if waiter.error:
            raise waiter.error.with_traceback(None)
        return waiter.status

    async def _submit_group(self, group: list[tuple[ErasureTargets, _Waiter]]) -> list[None]:
        catalog = self._context.catalog
        while True:
            with contextlib.suppress(CatalogChangedError):
                return await self._submit_routed_group(group, catalog)
            catalog = await self._context.fetch_catalog()

    async def _submit_routed_group(self, group: list[tuple[ErasureTargets, _Waiter]], catalog: Catalog) -> list[None]:
        context = self._context
        arguments = ([targets for targets, _ in group], context.tombstone_key, context.ensemble, catalog.ensembles)
        if sum(len(targets.user_ids) for targets, _ in group) < MIN_THREAD_ID_COUNT:
            requests = create_requests(*arguments)
        else:
            requests = await asyncio.to_thread(create_requests, *arguments)
        for request, (_, waiter) in zip(requests, group, strict=True):
            self._register_waiter(waiter, request.id)

        request_type = SubmitErasures
        may_pack = catalog.cluster_version >= USER_LIST_CLUSTER_VERSION and len(requests) == 1
        if may_pack and (user_hashes := pack_tombstones(requests[0].tombstones)):
            request_type, requests = SubmitUserLists, [replace(requests[0], tombstones=user_hashes)]
            staged_list = StageUserList(requests[0].id, requests[0].shard_indexes, user_hashes)
            self._start_background_call(context.ledger.stage_user_list(staged_list))

        def create_submission() -> SubmitErasures:
            # P6 counts from the first receipt, so the time spent in finding a leader counts too.
            now, items = time.monotonic(), zip(requests, group, strict=True)
            return request_type(
                [replace(request, waited_seconds=now - targets.received_time) for request, (targets, _) in items],
                sent_at=time.time(),
                routed_ensemble_ids=tuple(ensemble.id for ensemble in catalog.ensembles),
                announcement_ids=tuple(filter(None, (targets.announcement_id for targets, _ in group))),
            )

        self._publish_statuses(await context.leader.call_with_factory(create_submission, SUBMIT_TIMEOUT_SECONDS))
        return [None] * len(group)

    def _start_background_call(self, call: Coroutine[Any, Any, None]) -> None:
        """No erasure depends on `call`, which has a timeout."""
        task = asyncio.create_task(call)
        self._background_calls.add(task)
        task.add_done_callback(self._background_calls.discard)
        task.add_done_callback(discard_peer_error)

    async def _look_up_group(self, erasure_ids: list[str]) -> list[None]:
        self._publish_statuses(await self.fetch_statuses(erasure_ids))
        return [None] * len(erasure_ids)

    async def fetch_statuses(self, erasure_ids: list[str]) -> list[ErasureStatus]:
        """Return the current status of each of `erasure_ids` that exists, in any order."""
        # An erasure moves from the leader to the ledger, so this order cannot miss it.
        statuses = await self._context.leader.call(GetErasures(erasure_ids))
        finished_ids = set(erasure_ids) - {status.id for status in statuses}
        finished = await self._context.ledger.get_erasures(list(finished_ids))
        if missing_ids := finished_ids - finished.keys():
            await self._context.check_ledger()
            finished |= await self._context.ledger.get_erasures(list(missing_ids))  # A repair may have just ended.
        return statuses + [details.status for details in finished.values()]

    def _publish_statuses(self, statuses: Iterable[ErasureStatus]) -> None:
        for status in statuses:
            for waiter in self._waiters.get(status.id, ()):
                state_index = _get_state_index(status)
                if state_index > _get_state_index(waiter.status):
                    waiter.status = status
                if state_index >= waiter.state_index:
                    waiter.reached.set()
