"""The checks that a controller passes before it leads a cluster that was at rest.

Disks are rolled back only while their processes are stopped. A predictor that starts afterwards gets its first lease
from a leader, so nothing is served until these checks have passed. A controller that has seen another leader run skips
them, and an outage of the ledger archive therefore never blocks a failover.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterator

from expunge.config import ProcessSettings
from expunge.control import restore, rollback
from expunge.control.acknowledgment import MAX_CLOCK_DRIFT
from expunge.control.rollback import ArchiveRelation
from expunge.errors import (
    ArchiveForkedError,
    ArchiveUnreadableError,
    LedgerRolledBackError,
    RolledBackError,
    UnavailableError,
)
from expunge.formats import ErasureDetails, LedgerHead
from expunge.services.controller.archive_client import ArchiveClient, RollbackSuspectedError, compare_archive
from expunge.services.controller.ledger_check import find_missing_entry, repair_ledger
from expunge.services.controller.object_check import find_object_mismatch
from expunge.storage.commit_log import CommitLog, LeadershipLostError, Position, read_position
from expunge.storage.ledger import Ledger, decode_entry, get_entry_head
from expunge.storage.ledger_archive import LedgerArchive
from expunge.storage.ledger_protocol import LedgerItem, paginate_items
from expunge.storage.metadata import MetadataStore
from expunge.transport.quorum import QuorumError
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

LEDGER_CHECK_INTERVAL_SECONDS = 1


class RollbackGuard:
    def __init__(self, settings: ProcessSettings, pool: RpcPool, store: MetadataStore, ledger: Ledger) -> None:
        self._settings = settings
        self._pool = pool
        self._store = store
        self._ledger = ledger
        self.archive_client = ArchiveClient(settings, ledger)
        # A worker is not stopped for a rollback, so its predictor may hold a lease that the old state does not list.
        self._old_lease_end_time = time.monotonic() + settings.config.serving.lease_seconds * (1 + MAX_CLOCK_DRIFT)
        # The controller clears this once it has seen a leader run.
        self.is_at_rest = True
        # The controller sets this after RollbackSuspectedError. Another leader's commits do not refute a suspicion.
        self.suspects_rollback = False

    async def check_state(self, position: Position, leader_id: bytes) -> Position:
        """Bring the state at `position` and the ledger up to date, and return the position from which to take over.

        Raises RolledBackError if that needs an operator.
        """
        if not self.is_at_rest and not self.suspects_rollback:
            return position
        # The archives are read before the position is confirmed, so they cannot be ahead merely of an outdated read.
        search = await self.archive_client.find_archives()
        archives = search.archives
        if search.error:
            with self._apply_override(), self._report_archive_errors():
                raise UnavailableError(search.error)
        log = CommitLog(self._store, position)
        await log.read_state()
        if await read_position(self._store) != position:
            raise LeadershipLostError("another controller has taken over")
        head = rollback.load_header(log.state).ledger_head
        unfinished_ids = {details.status.id for details in restore.load_erasures(log.state)}
        with self._report_archive_errors():
            await repair_ledger(self._ledger, head, position.commit_number, archives, unfinished_ids)
        for archive in archives:
            await self._apply_archive(log, leader_id, archive)
        head = rollback.load_header(log.state).ledger_head
        if search.error:
            # The disks may have been rolled back, and the versions that followed must then not be issued again.
            await self._start_epoch(log, leader_id, rollback.LostHistory([], head, {}), version=0)
        with self._apply_override(), self._report_archive_errors():
            await self.archive_client.prepare_archive(head, self._get_version(log))
        self.is_at_rest = self.suspects_rollback = False
        return log.position

    async def watch_ledger(self, log: CommitLog, get_head: Callable[[], LedgerHead]) -> None:
        """Run for one term, and raise RollbackSuspectedError if the ledger loses an entry of the leader's chain."""
        while True:
            with contextlib.suppress(UnavailableError):
                if missing_head := await find_missing_entry(self._ledger, get_head(), log.position.commit_number):
                    raise RollbackSuspectedError(f"the ledger lacks the entry with sequence={missing_head.sequence}")
            await asyncio.sleep(LEDGER_CHECK_INTERVAL_SECONDS)

    async def _apply_archive(self, log: CommitLog, leader_id: bytes, archive: LedgerArchive) -> None:
        head, version = rollback.load_header(log.state).ledger_head, self._get_version(log)
        with self._report_archive_errors():
            comparison = await compare_archive(self._ledger, archive, head, version)
        if comparison.relation is ArchiveRelation.FORKED and not archive.is_own:
            logger.warning("this cluster has diverged from its original, whose ledger archive is ignored")
            return
        if comparison.relation in (ArchiveRelation.AHEAD, ArchiveRelation.FORKED) and comparison.missing_sequences:
            await log.revoke_registrations()
            raise LedgerRolledBackError(
                "the disks were rolled back, and the ledger archive has lost the entry with sequence"
                f" {comparison.missing_sequences[0]}. Stop the cluster, and put the archive's files back or run"
                " `expunge restore --from-disks --allow-lost-ledger`, which applies every intact entry."
            )
        if comparison.relation is ArchiveRelation.FORKED:
            await log.revoke_registrations()
            raise ArchiveForkedError(
                f"the ledger archive has {len(comparison.archive_items)} entries that this cluster lacks, and the"
                " cluster has entries that the archive lacks. To confirm that both belong to this cluster and merge"
                " them, stop it and run `expunge restore --from-disks`."
            )
        items = comparison.archive_items if comparison.relation is ArchiveRelation.AHEAD else []
        if not items and archive.version <= version:
            return
        finding = (
            f"the disks were rolled back: they are at ledger entry {head.sequence} and version {version}, and the"
            f" ledger archive has entry {archive.head.sequence} and version {archive.version}"
        )
        if mismatch := await find_object_mismatch(self._settings, self._pool, log.state):
            await log.revoke_registrations()
            raise RolledBackError(
                f"{finding}, but {mismatch}. Stop the cluster and run `expunge restore --from-disks`."
            )
        await self._start_epoch(log, leader_id, await self._copy_lost_history(log, archive, items), archive.version)
        logger.warning("%s. The missing erasures are applied again; records ingested since then are lost", finding)

    async def _copy_lost_history(
        self, log: CommitLog, archive: LedgerArchive, items: list[LedgerItem]
    ) -> rollback.LostHistory:
        """Make `items`, the entries that follow the state's head, durable in the ledger (I4)."""
        head = rollback.load_header(log.state).ledger_head
        sequences = [details.status.sequence for details in restore.load_erasures(log.state)]
        finished_erasures: list[ErasureDetails] = []
        with self._report_archive_errors():
            async for page in archive.iterate_erasures(min([*sequences, head.sequence + 1]), archive.head.sequence):
                finished_erasures += page
        for item_page in paginate_items(items):
            await self._ledger.merge_items(item_page)
        erasures = {details.status.id: details for details in finished_erasures}
        has_records = bool(rollback.list_root_keys(log.state))
        if not has_records:
            await self._ledger.put_erasures(finished_erasures)
        entries, new_head = list(map(decode_entry, items)), get_entry_head(items[-1]) if items else head
        return rollback.LostHistory(entries, new_head, erasures, purged_ids=() if has_records else erasures.keys())

    async def _start_epoch(self, log: CommitLog, leader_id: bytes, lost: rollback.LostHistory, version: int) -> None:
        """Commit the recovered state in an epoch after that of `version`. After a crash, the check starts again."""
        config = self._settings.config
        numbers = [log.position.commit_number, version, *(entry.commit_number for entry in lost.entries)]
        first_number = restore.compute_epoch_start(numbers) + 1
        if log.state:
            await self._ledger.put_versions(restore.load_version_history(log.state, config))
        changes = rollback.create_recovery_commit(log.state, config, lost, first_number)
        await asyncio.sleep(self._old_lease_end_time - time.monotonic())
        # Several controllers get this far at once. The takeover lets only one of them write the parts of the commit.
        await log.take_over(leader_id)
        await log.replace_state(first_number, changes)
        log.state = {key: value for key, value in changes.state.items() if value is not None}

    def _get_version(self, log: CommitLog) -> int:
        return restore.load_version_history(log.state, self._settings.config).version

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
            logger.warning("starting without the ledger archive, because of --skip-archive-check: %s", error.__cause__)
