"""Decides whether a controller may lead a cluster that was at rest, and recovers the cluster if that needs no consent.

Disks are rolled back only while their processes are stopped. A grantor that starts afterwards waits for a
leader, so nothing is served until these checks have passed. A controller that has seen another leader run skips
them, and an outage of the ledger archive therefore never blocks a failover.
"""

import asyncio
import contextlib
import dataclasses
import logging
import time
from collections.abc import Callable, Iterator

from expunge.config import ProcessSettings
from expunge.control.state.recovery_report import describe_findings
from expunge.errors import ArchiveUnreadableError, RolledBackError, UnavailableError
from expunge.formats import ErasureStatus, LedgerHead
from expunge.recovery.evidence import Evidence, Inventory, OldState
from expunge.recovery.execution import PlanExecutor
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.recovery.plan import plan_recovery
from expunge.services.controller.archive_client import ArchiveClient, RollbackSuspectedError, is_archive_on_chain
from expunge.services.controller.bucket_move import BucketMoveCheck
from expunge.services.controller.clone_check import CloneCheck
from expunge.services.controller.incarnation import claim_archives
from expunge.services.controller.object_inventory import collect_inventory
from expunge.services.controller.previous_members import list_unconfirmed_members
from expunge.services.controller.quorum_driver import read_stored_quorum
from expunge.services.controller.version_reservation import VersionReservation, plan_reservation
from expunge.services.identity import create_identity
from expunge.storage.archive.ledger_archive import LedgerArchive
from expunge.storage.archive.search import UNKNOWN_ID_RULES_MESSAGE, ArchiveSearch
from expunge.storage.ledger.check import find_missing_entry
from expunge.storage.ledger.client import Ledger
from expunge.storage.metadata.commit_log import CommitLog, LeadershipLostError, Position, read_position
from expunge.storage.metadata.interface import MetadataStore
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.quorum import QuorumError
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

LEDGER_CHECK_INTERVAL_SECONDS = 1


async def _read_archived_statuses(state: OldState, search: ArchiveSearch) -> list[ErasureStatus]:
    sequences = [item.status.sequence for item in state.erasure_records.values() if item.status.retrained_at is None]
    return [
        details.status
        for archive in search.archives
        if sequences
        async for page in archive.iterate_erasures(min(sequences), max(sequences))
        for details in page
    ]


class RollbackGuard:
    def __init__(self, settings: ProcessSettings, pool: RpcPool, store: MetadataStore, ledger: Ledger) -> None:
        self._settings = settings
        self._pool = pool
        self._store = store
        self._ledger = ledger
        self.archive_client = ArchiveClient(settings, ledger)
        self.clone_check = CloneCheck(self.archive_client)
        self.bucket_move = BucketMoveCheck(settings)
        # The controller clears this once it has seen a leader run.
        self.is_at_rest = True
        # The controller sets this after RollbackSuspectedError. Another leader's commits do not refute a suspicion.
        self.suspects_rollback = False
        # Set by the last check of a cluster at rest.
        self.reservation: VersionReservation | None = None
        # Set by the same check. The archive's statuses of the erasures that the state has yet to report as retrained.
        self.archived_statuses: list[ErasureStatus] = []
        # The archive to which `record_takeover` must still write.
        self._start_archive: LedgerArchive | None = None

    async def check_state(self, position: Position, leader_id: bytes) -> Position:
        """Bring the state at `position` and the ledger up to date, and return the position from which to take over.

        Raises RolledBackError if that needs an operator.
        """
        self._start_archive, self.archived_statuses = None, []
        if not self.is_at_rest and not self.suspects_rollback:
            await self._check_membership()
            return position
        # The archives are read before the position is confirmed, so they cannot be ahead merely of an outdated read.
        search = await self._find_archives()
        if self.is_at_rest:
            with self._apply_override(), self._report_archive_errors():
                await self.clone_check.check_original(search, lambda: self._check_position(position))
        has_previous_members = await self._check_previous_members(search)
        with self._report_archive_errors():
            is_search_outdated = await claim_archives(
                self.archive_client, search, self.is_at_rest, has_previous_members
            )
        if is_search_outdated:
            search = await self._find_archives()
        log = CommitLog(self._store, position)
        await log.read_state()
        await self._check_position(position)
        state = OldState(self._settings.config, log.state, position.commit_number)
        if not log.state:
            await self._check_id_rules(search)
        # The evidence includes the whole ledger, so it is collected only if the ends of the chains differ.
        if search.error or not await self._is_state_current(state, search):
            state = await self._recover_cluster(log, leader_id, state, search)
        await self.bucket_move.check_objects(state)
        await self._prepare_archive(state, search, log.position)
        self.suspects_rollback = False
        self.is_at_rest = self._start_archive is not None
        return log.position

    async def _check_membership(self) -> None:
        """The archive's claim may lack a node that is no member, so a replacement has not waited for its stop.

        A node that was paused or cut off has missed its removal, so its own record of the quorum does not suffice.
        """
        view, node = open_quorum_view(self._settings), self._settings.node
        await read_stored_quorum(self._store, view)
        if node not in view.get_quorum().members:
            raise UnavailableError(f"{node.name} is no member of the quorum, so it does not take over")

    async def _check_previous_members(self, search: ArchiveSearch) -> bool:
        """Return whether they have joined this quorum. Unless the operator has declared a move, wait until they do."""
        incarnation, claim = self.archive_client.incarnation, search.get_highest_claim()
        addresses = await list_unconfirmed_members(self._settings, self._pool, incarnation, claim)
        if addresses and not self._settings.is_moved:
            message = (
                f"the cluster last ran on {', '.join(addresses)}, which may still run it. Start them. If they run, stop"
                " this node and empty its directory. If they are lost, start once with --moved"
            )
            logger.warning("%s", message)
            # No refusal, because they may merely start a moment later.
            raise UnavailableError(message)
        return not addresses

    async def _check_position(self, position: Position) -> None:
        if await read_position(self._store) != position:
            raise LeadershipLostError("another controller has taken over")

    async def _find_archives(self) -> ArchiveSearch:
        search = await self.archive_client.find_archives()
        if search.error:
            with self._apply_override(), self._report_archive_errors():
                raise UnavailableError(search.error)
        return search

    async def record_takeover(self, commit_number: int) -> None:
        """Call this between a takeover and the first commit of its term.

        Only the winner writes a reservation that skips nothing, or its rivals would take it for an earlier start's.
        """
        if self._start_archive and self.reservation:
            with self._apply_override(), self._report_archive_errors():
                if not self.reservation.skips_versions:
                    await self._start_archive.write_reservation(self.reservation.first_version)
                await self._start_archive.write_takeover(commit_number)
        self.is_at_rest = False
        self.clone_check.record_boot_id()

    async def _prepare_archive(self, state: OldState, search: ArchiveSearch, position: Position) -> None:
        version = state.version_history.version
        merged_heads = [archive.head for archive in search.archives]
        with self._report_archive_errors():
            reservation = await plan_reservation(version, search.archives)
            self.archived_statuses = await _read_archived_statuses(state, search)
        if reservation.skips_versions:
            await self._check_position(position)  # The reservation that was read may be that of this election's winner.
            await self._ledger.put_versions(state.version_history)  # A history holds only consecutive versions.
        with self._apply_override(), self._report_archive_errors():
            archive = await self.archive_client.prepare_archive(state.header.ledger_head, version, merged_heads)
            if reservation.skips_versions:
                await archive.write_reservation(reservation.first_version)
            self._start_archive = archive
        self.reservation = reservation

    async def watch_ledger(self, log: CommitLog, get_head: Callable[[], LedgerHead]) -> None:
        """Run for one term, and raise RollbackSuspectedError if the ledger loses an entry of the leader's chain."""
        while True:
            with contextlib.suppress(UnavailableError):
                if missing_head := await find_missing_entry(self._ledger, get_head(), log.position.commit_number):
                    raise RollbackSuspectedError(f"the ledger lacks the entry with sequence={missing_head.sequence}")
            await asyncio.sleep(LEDGER_CHECK_INTERVAL_SECONDS)

    async def _check_id_rules(self, search: ArchiveSearch) -> None:
        """Without a state, the omitted keys may have the defaults of a new cluster, under which erased users return."""
        if "ensemble.user_id_type" in self._settings.omitted_keys:
            for archive in search.archives:
                if archive.last_sequence and await archive.read_id_rules() is None:
                    raise ArchiveUnreadableError(
                        f"{UNKNOWN_ID_RULES_MESSAGE}. Then empty only the data directories that were empty before this"
                        " start, because any other may hold the last copy of records"
                    )

    async def _is_state_current(self, state: OldState, search: ArchiveSearch) -> bool:
        """Return whether the ledger has the state's chain, and no archive has anything else."""
        head = state.header.ledger_head
        if await find_missing_entry(self._ledger, head, state.commit_number):
            return False
        for archive in search.archives:
            is_ahead = state.is_behind(archive.version, archive.change_number, archive.takeover_number)
            if is_ahead or not await is_archive_on_chain(self._ledger, archive, head):
                return False
        return True

    async def _recover_cluster(
        self, log: CommitLog, leader_id: bytes, state: OldState, search: ArchiveSearch
    ) -> OldState:
        """Execute the plan, and return the state after it."""
        copies = LedgerCopies(create_identity(self._settings).key_fingerprint)
        evidence = await self._collect_evidence(copies, state, search)
        plan = await asyncio.to_thread(plan_recovery, evidence)
        if plan.refusal:
            raise plan.refusal
        state = await PlanExecutor(self._ledger, log, copies).execute_start(evidence, plan, leader_id)
        if plan.replaces_state:
            findings = " ".join(describe_findings(plan.record.report)) or "Nothing is lost."
            logger.warning("the cluster has recovered in epoch %d. %s", plan.history.epoch, findings)
        elif missing_count := len(plan.history.ledger.chain.keys() - evidence.nodes.entries.keys()):
            logger.warning("the ledger lacked %d entries, and was repaired from the ledger archive", missing_count)
        return state

    async def _collect_evidence(self, copies: LedgerCopies, state: OldState, search: ArchiveSearch) -> Evidence:
        with self._report_archive_errors():
            archives = [await copies.read_archive(archive, is_own=True) for archive in search.archives]
        evidence = Evidence(
            config=self._settings.config,
            unix_time=time.time(),
            nodes=await copies.read_nodes(self._ledger, reads_all_nodes=False),
            metadata=state,
            inventory=Inventory(),
            archives=archives,
            has_unread_archive=search.error is not None,
        )
        if not evidence.requires_new_epoch():
            return evidence  # The repair of a ledger must not wait for a store.
        return dataclasses.replace(evidence, inventory=await collect_inventory(self._settings, self._pool, state))

    @contextlib.contextmanager
    def _report_archive_errors(self) -> Iterator[None]:
        try:
            yield
        except (QuorumError, RolledBackError):
            raise
        except UnavailableError as error:
            raise ArchiveUnreadableError(
                f"the cluster serves nothing until it can use its ledger archive ({error}). If the archive is lost and"
                " the disks were not rolled back, start with --skip-archive-check."
            ) from error

    @contextlib.contextmanager
    def _apply_override(self) -> Iterator[None]:
        try:
            yield
        except ArchiveUnreadableError as error:
            if not self._settings.skips_archive_check:
                raise
            reason = error.__cause__ or error
            logger.warning("starting without the ledger archive, because of --skip-archive-check: %s", reason)
