"""The leader's I/O for the quorum changes of `control/quorum/changes.py`.

The driver keeps only timers. Each step starts from the committed record, and commits the next by comparing with it, so
a crash or a deposed leader can only delay a change.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from expunge.config import FIRST_QUORUM_GENERATION, NodeConfig, ProcessSettings, Quorum, QuorumChange, Service
from expunge.control.machine import ControlMachine
from expunge.control.quorum.changes import (
    advance_change,
    find_ledger_blocker,
    find_service_blocker,
    is_change_applied,
    plan_request,
)
from expunge.control.quorum.replacement import ReplacementPlanner
from expunge.errors import ConflictError, ExpungeError, InvalidInputError, StateChangedError, UnavailableError
from expunge.formats import EPOCH_SHIFT
from expunge.identity.claims import Incarnation
from expunge.protocol import ChangeQuorum, QuorumProgress, RemoveNode, Reply, Request
from expunge.services.controller.quorum_probe import (
    MAX_BLOCKED_SECONDS,
    find_unreachable_names,
    measure_blocked_seconds,
)
from expunge.storage.archive.location import create_quorum_location
from expunge.storage.archive.records import create_archive_record
from expunge.storage.archive.search import find_archive
from expunge.storage.ledger.protocol import GetLedgerReport
from expunge.storage.metadata.interface import MetadataStore
from expunge.storage.quorum_view import QUORUM_KEY, ExchangeQuorum, QuorumView, SupervisorReport, open_quorum_view
from expunge.transport.secrets_file import create_internal_pool

if TYPE_CHECKING:
    from expunge.storage.metadata.etcd_connection import EtcdConnection

logger = logging.getLogger(__name__)

CALL_TIMEOUT_SECONDS = 2
CLAIM_TIMEOUT_SECONDS = 10
STEP_INTERVAL_SECONDS = 0.1
IDLE_INTERVAL_SECONDS = 5
# A leader of release 0.8.0 would omit `Quorum.successor` from the claim.
SUCCESSOR_CLUSTER_VERSION = 2


async def read_stored_quorum(store: MetadataStore, view: QuorumView) -> bytes | None:
    """Return the stored value, after `view` has adopted its record."""
    (data,) = await store.read([QUORUM_KEY])
    if data is not None:
        view.adopt_quorum(msgspec.json.decode(data, type=Quorum))
    return data


class QuorumDriver:
    def __init__(self, settings: ProcessSettings, store: MetadataStore) -> None:
        self._settings = settings
        self._cluster = settings.config.cluster
        self._store = store
        self._view = open_quorum_view(settings)
        # Connections of its own, so that a timeout here cannot affect one that carries a commit.
        self._pool = create_internal_pool(settings)
        self._etcd: EtcdConnection | None = None
        if self._cluster.has_managed_etcd() and settings.sqlite_path is None:
            from expunge.storage.metadata.etcd_connection import connect_to_etcd  # gRPC takes about 0.3 s to import.

            self._etcd = connect_to_etcd(settings)
        self._published_rank = (0, 0, FIRST_QUORUM_GENERATION)
        # That of the current term.
        self.incarnation = Incarnation()
        self._wait_reason: str | None = None
        self._has_work = asyncio.Event()
        # No node is removed from the cluster while it is being chosen for a seat.
        self._seat_lock = asyncio.Lock()
        self._planner = ReplacementPlanner(self._cluster.replacement_timeout_seconds)

    def get_progress(self) -> QuorumProgress:
        quorum = self._view.get_quorum()
        return QuorumProgress(quorum, self._wait_reason if quorum.change else None)

    def require_generation(self, generation: int) -> None:
        """Start the next step at once if `generation`, which a seat requires, is above the current one."""
        if generation and generation > self._view.get_quorum().generation:
            self._has_work.set()

    async def handle_removal(
        self, request: RemoveNode, machine: ControlMachine, submit: Callable[[RemoveNode], Awaitable[None]]
    ) -> None:
        """`submit` passes the request to `machine`, and returns after its commit."""
        async with self._seat_lock:
            if request.is_drain:
                _, quorum = await self._read_quorum()
                if any(node.name == request.name for node in quorum.list_nodes()):
                    raise ConflictError(f"{request.name} has a seat in the quorum: repeat `expunge drain` to move it")
            await submit(request)
        if any(node.name == request.name for node in self._view.get_quorum().members):
            # The caller's next status then shows the change. After a failure, the next step starts it.
            with contextlib.suppress(ExpungeError):
                await self._commit_replacement(machine, *await self._read_quorum())

    async def handle_request(self, request: ChangeQuorum, machine: ControlMachine) -> QuorumProgress:
        async with self._seat_lock:
            return await self._change_quorum(request, machine)

    async def _change_quorum(self, request: ChangeQuorum, machine: ControlMachine) -> QuorumProgress:
        stored_data, quorum = await self._read_quorum()
        if request.generation not in (None, quorum.generation):
            raise StateChangedError(f"the quorum has generation {quorum.generation}, and not {request.generation}")
        has_seat = any(node.name == request.name for node in quorum.list_nodes())
        if request.action == "remove" and not has_seat and machine.membership.is_removed(request.name):
            return self.get_progress()  # Its removal from the cluster has moved the seat.
        nodes = {node.name: node for node in (*self._cluster.nodes, *quorum.members)}
        nodes |= {node.name: node for node in machine.membership.list_storage_nodes()}
        # During a change, a request only waits for it or reverts it, whichever nodes answer.
        reachable_nodes: dict[NodeConfig, SupervisorReport] = {}
        unreachable_names: dict[Service, set[str]] = {}
        if quorum.change is None:
            reachable_nodes, unreachable_names = await self._probe_nodes(quorum, set(nodes.values()))
        # The old address of a member may still lead to its machine.
        reachable_nodes = {node: item for node, item in reachable_nodes.items() if nodes.get(node.name, node) == node}
        conflict = machine.membership.describe_name_conflict(request.name, machine.now)
        if conflict and request.action == "add":
            is_running = nodes.get(request.name) in reachable_nodes
            raise InvalidInputError(f"{conflict}: stop one of them") if is_running else UnavailableError(conflict)
        next_quorum = plan_request(quorum, request.action, request.name, nodes, reachable_nodes)
        if next_quorum != quorum:
            is_removal = next_quorum.change and next_quorum.change.action == "remove"
            if next_quorum.change and not is_removal and machine.membership.is_removed(request.name):
                raise UnavailableError(f"{request.name} was removed from the cluster, and has not joined again")
            if is_removal and (reason := find_service_blocker(next_quorum, unreachable_names)):
                raise InvalidInputError(reason)
            if quorum.change and quorum.change.action == "add":
                self._planner.record_operator_reversal(quorum.change.node, time.monotonic())
            await self._commit_quorum(stored_data, next_quorum)
        return QuorumProgress(next_quorum, self._wait_reason if next_quorum.change else None)

    async def _probe_nodes(
        self, quorum: Quorum, nodes: set[NodeConfig]
    ) -> tuple[dict[NodeConfig, SupervisorReport], dict[Service, set[str]]]:
        """Return the supervisors' reports and, by service, the members on which it does not answer.

        Raise UnavailableError if a stall of this process may have caused a timeout. The gateway repeats the request.
        """
        probes = asyncio.gather(
            self._publish_quorum(quorum, nodes), find_unreachable_names(self._pool, quorum, self._etcd)
        )
        blocked_seconds = await measure_blocked_seconds(probes)
        reports, unreachable_names = probes.result()
        has_failed_probe = any(unreachable_names.values()) or not reports.keys() >= nodes
        if has_failed_probe and blocked_seconds >= MAX_BLOCKED_SECONDS:
            raise UnavailableError(f"the leader stalled while it probed the nodes: {blocked_seconds=:.1f}")
        return reports, unreachable_names

    async def run_steps(self, machine: ControlMachine, announce_quorum: Callable[[Quorum], Awaitable[None]]) -> None:
        """Run for one term. `announce_quorum` passes a record to `machine`, which sends it to the grantors."""
        self._planner = ReplacementPlanner(self._cluster.replacement_timeout_seconds)
        while True:
            self._has_work.clear()
            try:
                stored_data, quorum = await self._read_quorum()
                await announce_quorum(quorum)
                self._wait_reason = await self._run_step(machine, stored_data, quorum)
            except ExpungeError as error:
                self._wait_reason = str(error)
            is_idle = self._wait_reason is None
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(IDLE_INTERVAL_SECONDS if is_idle else STEP_INTERVAL_SECONDS):
                    await self._has_work.wait()

    async def close(self) -> None:
        await self._pool.close()
        if self._etcd is not None:
            await self._etcd.close()

    async def _run_step(self, machine: ControlMachine, stored_data: bytes | None, quorum: Quorum) -> str | None:
        """Commit the next stage of the current change, or return what it waits for."""
        epoch = machine.versions.header.version >> EPOCH_SHIFT
        is_outdated = quorum.history_number < epoch or quorum.incarnation.number < self.incarnation.number
        if is_outdated and not self._settings.is_local_cluster:
            # After a restore, the store may have no record, and this node an outdated one.
            replies = await self._call_supervisors(quorum.list_nodes(), quorum)
            newest = max([quorum, *(reply.quorum for reply in replies.values())], key=Quorum.get_rank)
            incarnation, history_number = max(self.incarnation, newest.incarnation), max(epoch, newest.history_number)
            await self._commit_quorum(
                stored_data, replace(newest, incarnation=incarnation, history_number=history_number)
            )
            return None
        if quorum.generation < (generation := machine.seat_disks.get_required_generation()):
            await self._commit_quorum(stored_data, replace(quorum, generation=generation))
            return None
        is_first_generation = quorum.generation <= FIRST_QUORUM_GENERATION
        if quorum.get_rank() > self._published_rank:
            await self._publish_quorum(quorum, [] if is_first_generation else machine.membership.list_storage_nodes())
        if await self._commit_replacement(machine, stored_data, quorum):
            return None
        if is_first_generation:
            return None
        if (change := quorum.change) is None:
            return await self._reconcile_etcd()
        reports = await self._call_nodes(quorum.list_nodes(), "ledger", GetLedgerReport())
        if reason := find_ledger_blocker(quorum, {node.name: report for node, report in reports.items()}):
            return reason
        if reason := await self._reconcile_etcd():
            report = (await self._call_supervisors([change.node], quorum)).get(change.node)
            return f"{reason}: {report.etcd_wait_reason}" if report and report.etcd_wait_reason else reason
        if not is_change_applied(quorum):
            if reason := find_service_blocker(quorum, await find_unreachable_names(self._pool, quorum, self._etcd)):
                return reason
            # A successor is recorded before the removal, so that no outage of the archive can leave a vacancy.
            unrecorded_node = quorum.successor
            if change.action == "add":
                unrecorded_node = None if change.node == quorum.successor else change.node
            if unrecorded_node and not await self._is_addition_claimed(quorum):
                return f"the ledger archive has not recorded {unrecorded_node.name} yet"
        elif not machine.grantors.has_handed_over(quorum.generation, time.monotonic()):
            return "the leases that the old members granted may not have expired"
        successor = quorum.successor if change.action == "remove" else None
        await self._commit_quorum(stored_data, replace(advance_change(quorum), successor=successor))
        return None

    async def _is_addition_claimed(self, quorum: Quorum) -> bool:
        """A restore that replaces this cluster waits only for the stop of the nodes that the archive's claim names."""
        if self._settings.is_local_cluster:
            return True
        claim = None
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(CLAIM_TIMEOUT_SECONDS):
                archive = await find_archive(self._settings, create_archive_record(self._settings))
                claim = await archive.read_claim() if archive else None
        return claim is not None and replace(claim.location, other_nodes=()) == create_quorum_location(quorum, ())

    async def _is_archive_writable(self) -> bool:
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(CLAIM_TIMEOUT_SECONDS):
                if archive := await find_archive(self._settings, create_archive_record(self._settings)):
                    await archive.write_probe()
                    return True
        return False

    async def _commit_replacement(self, machine: ControlMachine, stored_data: bytes | None, quorum: Quorum) -> bool:
        """Return whether the planner had a record to commit."""
        if self._settings.is_local_cluster or not self._cluster.replacement_timeout_seconds:
            return False
        reports = {} if quorum.change else await self._call_supervisors(quorum.members, quorum)
        async with self._seat_lock:
            membership, now = machine.membership, time.monotonic()
            if quorum.change:
                next_quorum = self._planner.plan_reversal(quorum, now)
            else:
                running_nodes = [member.record.node for member in membership.list_running_members(now)]
                removed_names = [node.name for node in quorum.members if membership.is_removed(node.name)]
                nodes = membership.list_storage_nodes()
                next_quorum = self._planner.plan_change(quorum, reports, nodes, running_nodes, now, removed_names)
                if next_quorum.successor and machine.shards.catalog.cluster_version < SUCCESSOR_CLUSTER_VERSION:
                    next_quorum = replace(next_quorum, successor=None)
                # The successor's addition needs the archive. Until then, a member that returns must keep its seat.
                opens_vacancy = next_quorum.vacancy and next_quorum.change and next_quorum.change.action == "remove"
                if opens_vacancy and not await self._is_archive_writable():
                    return False
            if next_quorum != quorum:
                await self._commit_quorum(stored_data, next_quorum)
        return next_quorum != quorum

    async def _reconcile_etcd(self) -> str | None:
        """Make the members of managed etcd match the record, or return what that waits for. A node adds itself."""
        if self._etcd is None:
            return None
        from expunge.storage.metadata import etcd_members
        from expunge.storage.metadata.etcd_connection import get_managed_url

        # The record is read after the list, so not even a deposed leader takes a newly added member for a removed one.
        members = {member.peer_url: member for member in await etcd_members.list_etcd_members(self._etcd)}
        _, quorum = await self._read_quorum()
        reason = None
        for node in quorum.list_nodes():
            is_voter, is_joining = node in quorum.members, quorum.change == QuorumChange("add", node)
            member = members.pop(get_managed_url(node, "etcd_peer"), None) if is_voter or is_joining else None
            if is_voter and member and member.is_learner:
                await self._promote_learner(node, member.id)
                reason = f"etcd on {node.name} is becoming a voter"
            elif is_joining and not (member and member.has_started) and (not is_voter or await self._is_up(node)):
                reason = f"etcd has not started on {node.name}"
        for member in members.values():
            await etcd_members.remove_etcd_member(self._etcd, member.id)
        return reason

    async def _promote_learner(self, node: NodeConfig, member_id: int) -> None:
        from expunge.storage.metadata import etcd_members

        assert self._etcd is not None
        # A lost learner never catches up, and would block its own removal. A removed one rejoins as a voter.
        if await self._is_up(node) and await etcd_members.can_store_promotion(self._etcd):
            await etcd_members.promote_etcd_member(self._etcd, member_id)
        else:
            await etcd_members.remove_etcd_member(self._etcd, member_id)

    async def _is_up(self, node: NodeConfig) -> bool:
        return bool(await self._call_supervisors([node], self._view.get_quorum()))

    async def _read_quorum(self) -> tuple[bytes | None, Quorum]:
        """Return the stored value and the current record. After a restore, only the nodes may still have that."""
        return await read_stored_quorum(self._store, self._view), self._view.get_quorum()

    async def _commit_quorum(self, stored_data: bytes | None, quorum: Quorum) -> None:
        writes = {QUORUM_KEY: msgspec.json.encode(quorum)}
        if not await self._store.compare_and_write({QUORUM_KEY: stored_data}, writes):
            raise UnavailableError("the quorum was changed concurrently")
        logger.info("committed a quorum record", extra={"quorum": quorum})
        self._view.adopt_quorum(quorum)
        self._has_work.set()

    async def _publish_quorum(self, quorum: Quorum, nodes: Iterable[NodeConfig]) -> dict[NodeConfig, SupervisorReport]:
        reports = await self._call_supervisors({*nodes, *quorum.list_nodes()}, quorum)
        self._published_rank = max(self._published_rank, quorum.get_rank())
        return reports

    async def _call_supervisors(
        self, nodes: Iterable[NodeConfig], quorum: Quorum
    ) -> dict[NodeConfig, SupervisorReport]:
        """The answer of a node that has taken over another's address does not count for that one."""
        reports = await self._call_nodes(nodes, "supervisor", ExchangeQuorum(quorum))
        return {node: report for node, report in reports.items() if report.node_name == node.name}

    async def _call_nodes(
        self, nodes: Iterable[NodeConfig], service: Service, request: Request[Reply]
    ) -> dict[NodeConfig, Reply]:
        return await self._pool.call_nodes(nodes, service, request, CALL_TIMEOUT_SECONDS)
