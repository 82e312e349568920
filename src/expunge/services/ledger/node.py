"""Serves one copy of the ledger, and keeps it merged with its peers' copies.

A node answers only after it has caught up. An empty, damaged or old database has lost writes that it confirmed, and
any one peer may lack them, so it first merges as many peers as `control/quorum/start_rule.py` requires.
"""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from expunge.config import NodeConfig, Quorum
from expunge.control.quorum.changes import LedgerReport, has_majority
from expunge.control.quorum.start_rule import is_disk_current
from expunge.errors import ExpungeError, InvalidInputError, InvariantError, QuorumChangedError, UnavailableError
from expunge.protocol import Request
from expunge.services.ledger.database import DamagedLedgerError, LedgerDatabase, translate_errors
from expunge.services.ledger.entry_reads import EntryReads
from expunge.services.ledger.snapshot import SnapshotSource, download_snapshot
from expunge.services.ledger.staging import StagedLists
from expunge.services.readiness import Readiness
from expunge.storage.ledger.client import ENTRY_PREFIX, LOST_MAJORITY_KEY, MIN_RECOVERY_SECONDS, WATERMARK_KEY
from expunge.storage.ledger.protocol import (
    ChangeCursor,
    ChangePage,
    CopyItems,
    CountPeerMerges,
    GetLedgerReport,
    GetQuorum,
    ItemHeader,
    LedgerItem,
    ListChanges,
    ListMissingKeys,
    OpenSnapshot,
    ReadEntries,
    ReadItemRange,
    ReadItems,
    ReadSnapshot,
    SelectTombstones,
    StageUserList,
    VerifyEntries,
    WriteItems,
    WriteLargeItem,
    WriteStagedEntry,
    create_item,
)
from expunge.storage.quorum_view import QuorumView
from expunge.transport.rpc import Handler, RpcPool

logger = logging.getLogger(__name__)

Result = TypeVar("Result")
_ClientRequest = (
    WriteItems | WriteLargeItem | WriteStagedEntry | ListMissingKeys | ReadItems | ReadItemRange | ReadEntries
)

START_ID_FILE_NAME = "start-id"
_PEER_TIMEOUT_SECONDS = 5
_MERGE_INTERVAL_SECONDS = 0.5
_ENTRY_COPY_DELAY_SECONDS = 0.5
# The reply to a write is sent in this time.
_INDEXING_DELAY_SECONDS = 0.002
_CATCH_UP_INTERVAL_SECONDS = 0.05
# Even a trusted disk waits this long for every peer before it accepts a majority.
_CATCH_UP_GRACE_SECONDS = 0.5
_CATCH_UP_WARNING_SECONDS = 10


def has_caught_up(start_id_path: Path, start_id: str) -> bool:
    """Return whether the ledger of `start_id_path` has caught up with its peers under the supervisor of `start_id`."""
    try:
        return bool(start_id) and start_id_path.read_bytes() == start_id.encode()
    except OSError:
        return False


class LedgerNode:
    """Calls SQLite directly, which blocks the event loop, so the node needs a loop of its own."""

    def __init__(
        self,
        directory: Path,
        tombstone_key: bytes,
        pool: RpcPool,
        name: str,
        view: QuorumView,
        start_id: str,
        trusts_disk: bool,
    ) -> None:
        self._start_id = start_id
        self._start_id_path = directory / START_ID_FILE_NAME
        self._trusts_disk = trusts_disk
        self._database = LedgerDatabase(directory, tombstone_key)
        self._snapshots = SnapshotSource(self._database)
        self._entry_reads = EntryReads(lambda read: self._answer_client(read, self._database.read_entries, read))
        self._staged_lists = StagedLists()
        self._pool = pool
        self._name = name
        self._view = view
        self._is_open = Readiness("the ledger database is not open")
        self._is_caught_up = Readiness("the ledger node is catching up with its peers")
        self._damage: DamagedLedgerError | None = None
        # For each peer merged since the database was opened, the last page of its latest merge.
        self._merged_peers: dict[NodeConfig, ChangePage] = {}
        self._process_id, self._merge_count = secrets.token_bytes(16), 0

    def get_handlers(self) -> dict[type[Request[Any]], Handler]:
        database, is_open = self._database, self._is_open
        return {
            WriteItems: lambda request: self._answer_client(request, self._write_intact_items, request.items),
            WriteLargeItem: lambda request: self._answer_client(
                request, self._write_intact_items, [request.decompress_item()]
            ),
            StageUserList: self._staged_lists.add_list,
            WriteStagedEntry: self._write_staged_entry,
            ListMissingKeys: lambda request: self._answer_client(request, database.find_missing_keys, request.headers),
            VerifyEntries: self._entry_reads.verify_entries,
            ReadItems: lambda request: self._answer_client(request, database.read_items, request.keys),
            ReadItemRange: lambda request: self._answer_client(request, database.read_range, request),
            ReadEntries: self._entry_reads.read_entries,
            SelectTombstones: self._entry_reads.select_tombstones,
            GetQuorum: self._get_quorum,
            GetLedgerReport: self._create_report,
            ListChanges: self._answer_merge,
            CountPeerMerges: self._count_peer_merges,
            OpenSnapshot: lambda request: self._answer(is_open, self._snapshots.open_snapshot, request),
            ReadSnapshot: self._snapshots.read_snapshot,
            CopyItems: lambda request: self._answer(is_open, database.read_items, request.keys),
        }

    async def run(self) -> None:
        """Serve until cancelled, and rebuild the database from the peers whenever it is found damaged."""
        try:
            while True:
                try:
                    await self._run_session()
                except* DamagedLedgerError:
                    self._discard_damage()
                await asyncio.sleep(MIN_RECOVERY_SECONDS)
        finally:
            self._is_open.clear()
            self._is_caught_up.clear()
            self._call_database(self._database.close)

    async def _run_session(self) -> None:
        self._damage = None
        self._merged_peers.clear()
        self._call_database(self._database.open)
        self._is_open.set()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_peers(tasks))
            await self._catch_up()
            while self._damage is None:
                self._database.check_file()  # A failure restarts the process, which then catches up.
                self._database.scrub_files()
                self._call_database(self._database.scrub_rows)
                self._call_database(self._snapshots.close_expired_snapshot)
                self._entry_reads.drop_old_entries()
                self._staged_lists.drop_old_lists()
                await asyncio.sleep(_MERGE_INTERVAL_SECONDS)
            raise self._damage

    async def _catch_up(self) -> None:
        start_time = warning_time = time.monotonic()
        while not self._has_merged_enough_peers(time.monotonic() - start_time >= _CATCH_UP_GRACE_SECONDS):
            if time.monotonic() - warning_time >= _CATCH_UP_WARNING_SECONDS:
                logger.warning(
                    "the ledger does not answer until it has merged more of its peers %s; start them, or run"
                    " `expunge quorum resume` if no running member's disk was emptied or rolled back",
                    [peer.name for peer in self._list_peers() if peer not in self._merged_peers],
                )
                warning_time = time.monotonic()
            await asyncio.sleep(_CATCH_UP_INTERVAL_SECONDS)
            if self._damage is not None:
                raise self._damage
        self._record_lost_majority()
        self._call_database(self._database.set_initialized)
        with contextlib.suppress(OSError):  # Without the file, the next process only waits for every peer again.
            self._start_id_path.touch(0o600)
            self._start_id_path.write_bytes(self._start_id.encode())
        self._is_caught_up.set()

    def _record_lost_majority(self) -> None:
        """Once empty members have copied the survivors, only this item tells a restore that writes may be missing."""
        database, member_names = self._database, {node.name for node in self._view.get_quorum().members}
        empty_names = [peer.name for peer, page in self._merged_peers.items() if not page.is_initialized]
        if not database.is_initialized and has_majority([self._name, *empty_names], member_names):
            self._call_database(database.salvage_items)  # The peers may have lost their files too.
            for watermark in self._call_database(database.read_items, [WATERMARK_KEY]).items:
                self._call_database(self._write_intact_items, [create_item(LOST_MAJORITY_KEY, watermark.rank, b"")])

    def _has_merged_enough_peers(self, accepts_majority: bool) -> bool:
        quorum = self._view.get_quorum()
        # A peer with a later generation may know of other members. This node's supervisor will learn of them shortly.
        if any(page.quorum_generation > quorum.generation for page in self._merged_peers.values()):
            return False
        is_declared_current = self._trusts_disk or self._view.is_disk_declared_current(self._start_id)
        is_trusted = self._database.is_initialized and (is_declared_current or self._has_caught_up_before())
        names = {peer.name for peer in self._merged_peers}
        empty_names = {peer.name for peer, page in self._merged_peers.items() if not page.is_initialized}
        return is_disk_current(quorum, self._name, names, empty_names, is_trusted and accepts_majority)

    def _list_peers(self) -> list[NodeConfig]:
        return [node for node in self._view.get_quorum().list_nodes() if node.name != self._name]

    def _has_caught_up_before(self) -> bool:
        return has_caught_up(self._start_id_path, self._start_id)

    def _discard_damage(self) -> None:
        if not self._list_peers():
            raise InvariantError(f"{self._database.path}: {self._damage}, and no other node has a copy")
        logger.error("rebuilding the ledger from its peers: %s", self._damage)
        try:
            self._call_database(self._database.discard_damage, self._damage and self._damage.row_id)
        except DamagedLedgerError:
            self._call_database(self._database.discard_damage, None)

    async def _follow_peers(self, tasks: asyncio.TaskGroup) -> None:
        while self._list_peers() and self._database.is_new() and not await self._try_copy_file():
            await asyncio.sleep(_CATCH_UP_INTERVAL_SECONDS)
        followers: dict[NodeConfig, asyncio.Task[None]] = {}
        while True:
            peers = self._list_peers()
            for peer in followers.keys() - peers:
                followers.pop(peer).cancel()
                self._merged_peers.pop(peer, None)
            followers |= {peer: tasks.create_task(self._follow_peer(peer)) for peer in peers if peer not in followers}
            await asyncio.sleep(_MERGE_INTERVAL_SECONDS)

    async def _try_copy_file(self) -> bool:
        """Copy the file of the first peer that offers one. Return False if every peer has failed."""
        has_answer = False
        for peer in self._list_peers():
            try:
                if snapshot := await self._call_peer(peer, OpenSnapshot()):
                    logger.info("copying the ledger of %s: %d bytes", peer.name, snapshot.size)
                    await download_snapshot(snapshot, partial(self._call_peer, peer), self._database.download_path)
                    self._call_database(self._database.install_download, peer.name, snapshot.cursor)
                    return True
                has_answer = True
            except ExpungeError as error:
                logger.debug("cannot copy the ledger of %s: %s", peer.name, error)
            finally:
                self._database.download_path.unlink(missing_ok=True)
        return has_answer

    async def _follow_peer(self, peer: NodeConfig) -> None:
        while True:
            try:
                self._merged_peers[peer] = await self._merge_peer(peer)
            except ExpungeError as error:
                # The peer may return with an old disk, and accept clients of an earlier generation again.
                if page := self._merged_peers.get(peer):
                    self._merged_peers[peer] = replace(page, is_caught_up=False)
                logger.debug("cannot merge the ledger of %s: %s", peer.name, error)
            await asyncio.sleep(_MERGE_INTERVAL_SECONDS if self._is_caught_up.is_set() else _CATCH_UP_INTERVAL_SECONDS)

    async def _merge_peer(self, peer: NodeConfig) -> ChangePage:
        """Copy every item that `peer` had at the start of this call, and return its last page of changes."""
        database = self._database
        while True:
            other_cursors = (database.get_position(), *database.peer_cursors.values())
            request = ListChanges(database.peer_cursors.get(peer.name, ChangeCursor()), other_cursors)
            changes = await self._call_peer(peer, request)
            keys = await self._find_uncopied_keys(peer, changes.headers)
            while keys:
                page = await self._call_peer(peer, CopyItems(keys))
                self._call_database(self._write_intact_items, page.items)
                keys = keys[keys.index(page.items[-1].key) + 1 :] if page.is_truncated else []
            database.peer_cursors[peer.name] = changes.cursor
            if not changes.is_truncated:
                return replace(changes, headers=[])

    async def _find_uncopied_keys(self, peer: NodeConfig, headers: list[ItemHeader]) -> list[str]:
        """A missing entry is usually on its way from the leader, and a copy of a large one would delay the next."""
        keys = self._call_database(self._database.find_missing_keys, headers)
        if not self._is_caught_up.is_set() or not any(key.startswith(ENTRY_PREFIX) for key in keys):
            return keys
        # The peers' tasks wait for different times, so that only the first copies it.
        members = self._view.get_quorum().members
        peer_rank = sum(node.name < peer.name for node in members)
        await asyncio.sleep(_ENTRY_COPY_DELAY_SECONDS * (1 + peer_rank / len(members)))
        return self._call_database(self._database.find_missing_keys, headers)

    async def _answer_merge(self, request: ListChanges) -> ChangePage:
        self._merge_count += 1
        return await self._answer(self._is_open, self._list_changes, request)

    async def _count_peer_merges(self, request: CountPeerMerges) -> tuple[bytes, int]:
        return self._process_id, self._merge_count

    def _list_changes(self, request: ListChanges) -> ChangePage:
        generation, is_caught_up = self._view.get_quorum().generation, self._is_caught_up.is_set()
        return replace(self._database.list_changes(request), quorum_generation=generation, is_caught_up=is_caught_up)

    async def _get_quorum(self, request: GetQuorum) -> Quorum:
        return self._view.get_quorum()

    async def _create_report(self, request: GetLedgerReport) -> LedgerReport:
        if not self._is_caught_up.is_set():
            raise UnavailableError("the ledger node has not caught up with its peers")
        generation, pages = self._view.get_quorum().generation, self._merged_peers.items()
        names = (peer.name for peer, page in pages if page.is_caught_up and page.quorum_generation >= generation)
        return LedgerReport(generation, frozenset(names))

    async def _write_staged_entry(self, request: WriteStagedEntry) -> bool:
        if (item := await self._staged_lists.build_item(request)) is None:
            return False
        await self._answer_client(request, self._write_intact_items, [item])
        # The wave's first jobs ask for their tombstones after the leader's commit, which this overlaps.
        asyncio.get_running_loop().call_later(_INDEXING_DELAY_SECONDS, self._entry_reads.add_entry, item)
        return True

    async def _answer_client(
        self,
        request: _ClientRequest,
        function: Callable[[Any], Result],
        argument: object,
    ) -> Result:
        await self._is_caught_up.wait()
        # No await follows this check, so a peer that has seen this generation has seen every write of an earlier one.
        generation = self._view.get_quorum().generation
        if request.quorum_generation is not None and request.quorum_generation < generation:
            raise QuorumChangedError(f"the quorum has {generation=}, and the caller {request.quorum_generation}")
        return self._call_database(function, argument)

    def _write_intact_items(self, items: list[LedgerItem]) -> None:
        if not all(item.is_intact() for item in items):
            raise InvalidInputError("a ledger item does not match its checksum")
        self._database.write_items(items)
        self._database.check_file()

    async def _answer(self, readiness: Readiness, function: Callable[[Any], Result], argument: object) -> Result:
        await readiness.wait()
        return self._call_database(function, argument)

    def _call_database(self, function: Callable[..., Result], *arguments: object) -> Result:
        try:
            with translate_errors():
                return function(*arguments)
        except DamagedLedgerError as error:
            self._damage = error
            self._is_open.clear()
            self._is_caught_up.clear()
            raise

    async def _call_peer(self, peer: NodeConfig, request: Request[Result]) -> Result:
        return await self._pool.call(peer.host, peer.get_port("ledger"), request, _PEER_TIMEOUT_SECONDS)
