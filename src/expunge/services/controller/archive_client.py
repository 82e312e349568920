"""A controller's access to the ledger archive: it opens the archive, compares it with the ledger, and copies to it."""

import asyncio
import contextlib
import logging
import math
import secrets
from collections.abc import Awaitable, Callable, Container

from msgspec import msgpack
from msgspec.structs import replace

from expunge.config import ProcessSettings
from expunge.control import events
from expunge.errors import ArchiveForkedError, ClusterReplacedError, IdentityConflictError, UnavailableError
from expunge.formats import EPOCH_SHIFT, LedgerHead
from expunge.identity.claims import Incarnation, judge_claim
from expunge.storage.archive.backends import DamagedFileError
from expunge.storage.archive.challenges import read_boot_id
from expunge.storage.archive.claims import CHECK_INTERVAL_SECONDS, check_claims
from expunge.storage.archive.ledger_archive import ARCHIVE_KEY, ArchiveRecord, LedgerArchive
from expunge.storage.archive.location import create_claim
from expunge.storage.archive.records import (
    create_archive_record,
    describe_location,
    get_id_rules,
    get_location_key,
    get_shard_layout,
    is_same_location,
)
from expunge.storage.archive.search import (
    ABSENT_ARCHIVE_MESSAGE,
    ArchiveSearch,
    create_archive,
    describe_conflict,
    find_archive,
    find_archives,
    find_marked_archive,
    relocate_record,
)
from expunge.storage.archive.used_directories import is_directory_removed
from expunge.storage.ledger.client import Ledger, decode_entry, get_parent_head
from expunge.storage.ledger.protocol import LedgerItem, create_item
from expunge.storage.metadata.commit_log import LeadershipLostError

logger = logging.getLogger(__name__)

# The rank of the ledger's record rises with the incarnation, so that a returning member cannot lower that.
_INCARNATION_RANK_SHIFT = 32


class RollbackSuspectedError(LeadershipLostError):
    """The leader has found its state behind the archive, or ahead of the ledger. It repeats the start-up checks."""


async def is_archive_on_chain(ledger: Ledger, archive: LedgerArchive, head: LedgerHead) -> bool:
    """Return whether the archive ends with an entry of the chain through the committed `head`."""
    while head.sequence > archive.head.sequence > 0:
        head = get_parent_head((await ledger.read_ancestors(archive.head.sequence, head))[-1])
    return archive.head in (head, LedgerHead())


async def backfill_archive(ledger: Ledger, archive: LedgerArchive, head: LedgerHead) -> None:
    """Copy the entries from the archive's head through the committed `head`, with their finished erasures."""
    # The chain can be verified only backwards, and appended only forwards. The first pass therefore keeps just the
    # head of each page, which bounds the memory.
    page_heads = [head]
    while page_heads[-1].sequence > archive.head.sequence:
        page_heads.append(get_parent_head((await ledger.read_ancestors(archive.head.sequence, page_heads[-1]))[-1]))
    for page_head in reversed(page_heads):
        items: list[LedgerItem] = []
        while page_head.sequence > archive.head.sequence:
            items += await ledger.read_ancestors(archive.head.sequence, page_head)
            page_head = get_parent_head(items[-1])
        if items:
            erasure_ids = [erasure.id for item in items for erasure in decode_entry(item).erasures]
            await archive.put_erasures((await ledger.get_erasures(erasure_ids)).values())
            await archive.append_entries(items[::-1], archive.version)


class ArchiveClient:
    """Opens the configured archive, and keeps the ledger's record of it. The methods raise UnavailableError."""

    def __init__(self, settings: ProcessSettings, ledger: Ledger) -> None:
        self.settings = settings
        self.ledger = ledger
        self.configured_record = create_archive_record(settings)
        # The highest that the ledger has had while this process ran. A ledger can lose its record meanwhile.
        self.incarnation = Incarnation()
        # By location, why the last attempt to write a pointer into an earlier archive failed.
        self.pointer_errors: dict[str, str] = {}
        # Whether the last record that was read awaits a pointer, or names another archive than the configured one.
        self.has_unfinished_move = False
        # This controller has claimed the archive of an earlier incarnation, and waits for that one's leases.
        self.is_taking_over = False

    async def read_record(self) -> ArchiveRecord | None:
        """Return the ledger's record of this cluster's identity, and of the archive that it last wrote."""
        return (await self._read_ranked_record())[0]

    async def _read_ranked_record(self) -> tuple[ArchiveRecord | None, int]:
        items = await self.ledger.read_items([ARCHIVE_KEY])
        if not items:
            return None, 0
        record = msgpack.decode(items[0].value, type=ArchiveRecord)
        if record.cluster_id == self.settings.cluster_id:
            self.incarnation = max(self.incarnation, record.incarnation)
        is_moved = record.is_written() and not is_same_location(record, self.configured_record)
        self.has_unfinished_move = is_moved or record.awaits_pointer
        return record, items[0].rank

    async def write_record(self, record: ArchiveRecord, previous_rank: int | None = None) -> None:
        """With `previous_rank`, a record that was written after the one of that rank may prevail."""
        if previous_rank is None:
            _, previous_rank = await self._read_ranked_record()
        rank = max(previous_rank + 1, record.incarnation.number << _INCARNATION_RANK_SHIFT)
        await self.ledger.merge_items([create_item(ARCHIVE_KEY, rank, msgpack.encode(record))])

    async def write_incarnation(self, incarnation: Incarnation) -> None:
        """Several controllers may call this at once."""
        record, rank = await self._read_ranked_record()
        if (record := record or self.configured_record).incarnation < incarnation:
            await self.write_record(replace(record, cluster_id=self.settings.cluster_id, incarnation=incarnation), rank)
        self.incarnation = max(self.incarnation, incarnation)

    async def find_archives(self) -> ArchiveSearch:
        """Return every archive that may hold a part of this cluster's history."""
        record, cluster_id = await self.read_record(), self.settings.cluster_id
        if record and record.cluster_id not in (None, cluster_id):
            raise IdentityConflictError(
                f'the ledger belongs to the cluster "{record.cluster_id}", not to "{cluster_id}". Correct [cluster] id,'
                " or run `expunge restore --copy` until it succeeds"
            )
        return await find_archives(self.settings, [record] if record else [])

    async def open_archive(self) -> LedgerArchive:
        """Return the configured archive. It is created, unless the ledger's record says that it must exist."""
        configured, record = self.configured_record, await self.read_record() or self.configured_record
        source = relocate_record(record, configured)
        if (archive := await find_marked_archive(self.settings, source)) is None:
            is_required = record.is_written() and is_same_location(record, configured)
            if is_required and not self.settings.skips_archive_check:
                raise UnavailableError(ABSENT_ARCHIVE_MESSAGE)
            archive = await find_archive(self.settings, source) or await create_archive(self.settings)
        return archive

    async def open_claimed_archive(self) -> LedgerArchive:
        """Return the configured archive, with the ledger's incarnation as its highest claim.

        Raises ClusterReplacedError, IdentityConflictError or ArchiveForkedError if this cluster may not write it.
        """
        archive, config = await self.open_archive(), self.settings.config
        claim = create_claim(self.settings, self.incarnation)
        await check_claims([archive.claims], claim.incarnation)
        if conflict := await describe_conflict(archive, config):
            raise ArchiveForkedError(conflict)
        # The start has judged only the archives that it could read.
        if claim.incarnation not in await archive.claims.list_incarnations():
            if not judge_claim(claim, await archive.read_claim()).permits_writes:
                raise IdentityConflictError("the ledger archive belongs to another location")
            await archive.write_link()
            await archive.claims.write_claim(claim)
        if await archive.read_layout() != get_shard_layout(config):
            await archive.write_layout(get_shard_layout(config))
        if await archive.read_id_rules() != get_id_rules(config):
            await archive.write_id_rules(get_id_rules(config))
        await self._adopt_pending_move(archive)
        return archive

    async def _adopt_pending_move(self, archive: LedgerArchive) -> None:
        """A ledger without a marker, such as that of empty disks, knows no earlier archive that awaits its pointer."""
        record, rank = await self._read_ranked_record()
        if record is None or record.marker or record.awaits_pointer:
            return
        # With the flag, the earlier archives count as deleted, so a damaged file need not stop the cluster.
        with contextlib.suppress(*([DamagedFileError] if self.settings.skips_archive_check else [])):
            if move := await archive.read_pending_move():
                predecessors = (*record.predecessors, *move.predecessors)
                await self.write_record(replace(record, predecessors=predecessors, awaits_pointer=True), rank)
                self.has_unfinished_move = True

    async def prepare_archive(
        self, head: LedgerHead, version: int, merged_heads: Container[LedgerHead]
    ) -> LedgerArchive:
        """Put the configured archive on the chain of `head` and into the epoch of `version`, before that is served.

        The chain has every erasure of an archive that ends with one of `merged_heads`, perhaps under another sequence.
        """
        archive = await self.open_claimed_archive()
        if archive.head in merged_heads and not await is_archive_on_chain(self.ledger, archive, head):
            archive = archive.create_generation(head.digest)
            await backfill_archive(self.ledger, archive, head)
            await archive.write_watermark(version)
        elif archive.version >> EPOCH_SHIFT < version >> EPOCH_SHIFT:
            await archive.write_watermark(version)
        return archive

    async def record_archive(self, archive: LedgerArchive) -> ArchiveRecord:
        """Make the ledger and the earlier archives name `archive`.

        Only a leader calls this, once `archive` has the whole chain. Returns the ledger's new record.
        """
        previous, rank = await self._read_ranked_record()
        record = replace(self.configured_record, incarnation=self.incarnation)
        # Empty disks are judged by this location, so it follows the changes of the quorum.
        await archive.claims.write_claim(create_claim(self.settings, record.incarnation))
        is_marked = previous and previous.marker and await archive.has_marker(previous.marker)
        is_new_move = previous and previous.marker and not is_same_location(previous, record)
        if previous and is_new_move and is_marked:
            # This may be the previous archive under another name, so that no pointer can ever be written.
            is_new_move = previous.bucket is None and not await is_directory_removed(previous.location)
        # A new marker tells a copy of the bucket at another endpoint from the bucket that it was copied from.
        if previous and previous.location == record.location and not is_same_location(previous, record):
            is_marked = False
        record = replace(record, marker=previous.marker if previous and is_marked else secrets.token_hex(16))
        if not is_marked:
            await archive.write_marker(record.marker)
        successor = await archive.read_successor()
        has_returned = successor is not None and not is_same_location(successor, record)
        predecessors = [*previous.predecessors] if previous else []
        if has_returned or (previous and not is_same_location(previous, record)):
            predecessors += (await self.find_archives()).records
        predecessors_by_location = {
            get_location_key(predecessor): replace(predecessor, predecessors=())
            for predecessor in predecessors
            if not is_same_location(predecessor, record)
        }
        errors: dict[str, str] = {}  # The health reports the previous errors until all attempts have ended.
        pending = [
            item for item in predecessors_by_location.values() if not await self._write_pointer(item, record, errors)
        ]
        self.pointer_errors = errors
        if self.settings.skips_archive_check:  # They count as deleted, and still get a pointer if they return.
            pending = [replace(item, marker="", old_owner=None) for item in pending]
        if has_returned:
            await archive.write_successor(record)
        # A pointer that was missing without a wait, as after a rename, starts none at the next move.
        excused = {item.location for item in previous.predecessors} if previous and not previous.awaits_pointer else ()
        is_pointer_missing = any(location not in excused for location in self.pointer_errors)
        awaits_pointer = bool(is_pointer_missing and previous and (is_new_move or previous.awaits_pointer))
        record = replace(record, predecessors=tuple(pending), awaits_pointer=awaits_pointer)
        await archive.write_pending_move(record if record.awaits_pointer else None)
        if record != previous:
            await self.write_record(record, rank)
        return record

    async def _write_pointer(self, predecessor: ArchiveRecord, record: ArchiveRecord, errors: dict[str, str]) -> bool:
        """Return whether the archive of `predecessor` needs no more attempts. Failures go to `errors`."""
        try:
            if archive := await find_marked_archive(self.settings, predecessor):
                await archive.write_successor(record)
            elif predecessor.is_written() and not self.settings.skips_archive_check:
                # It may be unmounted only here, and would mislead a restore on another machine.
                raise UnavailableError(ABSENT_ARCHIVE_MESSAGE)
            return archive is not None
        except UnavailableError as error:
            if self.settings.skips_archive_check:
                logger.warning("a snapshot that names %s finds no pointer there", describe_location(predecessor))
            else:
                errors[predecessor.location] = f"{describe_location(predecessor)}: {error}"
            return self.settings.skips_archive_check


class ArchiveSession:
    """Executes one term's commands for the archive."""

    def __init__(self, client: ArchiveClient) -> None:
        self.client = client
        # None until an append has compared the archive with the committed state, and again after any failure.
        self.archive: LedgerArchive | None = None
        self.record = client.configured_record
        self._check_time = -math.inf
        # The highest that a command has had. Those of the term's first append cover all writes of earlier leaders.
        self._max_sequence = self._max_version = 0
        # What the archive had when it was opened. It is above every version if the watermarks were lost.
        self._initial_start_version = 0
        # Set by the term's ArchiveMonitor. Without it, a deposed leader would take its successor for a second writer.
        self.confirm_leadership: Callable[[], Awaitable[None]] | None = None

    def is_pointer_awaited(self) -> bool:
        """Return whether a restore from before a move of the archive could miss what this archive has."""
        return self.record.awaits_pointer if self.record.marker else self.client.has_unfinished_move

    async def describe_other_writer(self, archive: LedgerArchive) -> str | None:
        """Return None unless `archive`, which this session has opened, has a position that no command has had."""
        head, version = await archive.read_position()
        is_forked = head.sequence == archive.head.sequence and head != archive.head
        if is_forked or head.sequence > self._max_sequence or version > self._max_version:
            return f"another leader writes the ledger archive: {version=}, {head.sequence=}"
        return None

    async def execute_command(self, command: events.ArchiveCommand) -> events.Event:
        """Return the event that reports the result of `command`, or end the term.

        Raises RollbackSuspectedError or ClusterReplacedError.
        """
        if isinstance(command, events.AppendToArchive):
            self._max_sequence = max(self._max_sequence, command.head.sequence)
        if isinstance(command, events.AppendToArchive | events.WriteArchiveVersion):
            self._max_version = max(self._max_version, command.version)
        try:
            if self.archive and asyncio.get_running_loop().time() > self._check_time + 2 * CHECK_INTERVAL_SECONDS:
                await self._check_claims(self.archive)  # After a pause, a write would fork the replacement's chain.
            if isinstance(command, events.AppendToArchive):
                if archive := self.archive:
                    await archive.write_disk_list(command.disk_list)
                    await self._append_entries(archive, command)
                else:
                    archive = self.archive = await self._open_archive(command)
            elif (archive := self.archive) is None:
                raise UnavailableError("an earlier write has failed")
            elif isinstance(command, events.WriteArchiveChangeNumber):
                # Every ingest waits for this, so the checks and the deletions are left to the writes of the version.
                await archive.write_disk_list(command.disk_list)
                await archive.write_change_number(command.change_number)
                return events.ArchiveUpdated(command, archive.head.sequence, archive.version)
            elif isinstance(command, events.WriteArchiveVersion):
                # A write succeeds even after the archive was deleted or replaced.
                await archive.check_marker(self.record.marker)
                await archive.write_disk_list(command.disk_list)
                if command.version > archive.version:
                    await archive.write_watermark(command.version)
                await archive.delete_old_change_numbers()
            else:
                await archive.put_erasures(command.erasures)
            # An acknowledgment follows only a write that any replacement, or any later writer, reads.
            await self._check_claims(archive)
        except ClusterReplacedError:
            raise
        except UnavailableError as error:
            if self.archive is not None:
                logger.warning("cannot write to the ledger archive: %s", error)
            self.archive = None
            return events.ArchiveCommandFailed(command, f"{self.record.location}: {error}")
        return events.ArchiveUpdated(command, archive.head.sequence, archive.version)

    async def _check_claims(self, archive: LedgerArchive) -> None:
        """Also raise RollbackSuspectedError if another cluster with this identity has started."""
        start_time, claims = asyncio.get_running_loop().time(), [archive.claims]
        _, version = await asyncio.gather(check_claims(claims, self.client.incarnation), archive.read_start_version())
        if version > max(self._max_version, self._initial_start_version):
            await check_claims(claims, self.client.incarnation)  # A replacement writes its claim before it starts.
            if self.confirm_leadership:
                await self.confirm_leadership()
            raise RollbackSuspectedError(f"another leader writes the ledger archive: {version=}")
        self._check_time = start_time

    async def _open_archive(self, command: events.AppendToArchive) -> LedgerArchive:
        try:
            archive = await self.client.open_claimed_archive()
        except (ArchiveForkedError, IdentityConflictError) as error:
            raise RollbackSuspectedError(str(error)) from error
        if archive.version > command.version or not await is_archive_on_chain(
            self.client.ledger, archive, command.head
        ):
            raise RollbackSuspectedError(
                f"the ledger archive is ahead or forked: {archive.version=}, {archive.head.sequence=}"
            )
        self._initial_start_version, *_ = await asyncio.gather(
            archive.read_start_version(),
            archive.write_disk_list(command.disk_list),
            archive.write_leader_boot_id(read_boot_id()),
        )
        # This proves that the archive is writable, and records the version before a back-fill, which may take long.
        await archive.write_change_number(command.change_number)
        await archive.write_watermark(command.version)
        await self._append_entries(archive, command)
        self.record = await self.client.record_archive(archive)
        return archive

    async def _append_entries(self, archive: LedgerArchive, command: events.AppendToArchive) -> None:
        entries = [entry for entry in command.recent_entries if entry.sequence > archive.head.sequence]
        items = list(map(self.client.ledger.take_entry_item, entries))
        await backfill_archive(self.client.ledger, archive, get_parent_head(items[0]) if items else command.head)
        if items:
            # An acknowledgment waits for both, so they run in parallel.
            await asyncio.gather(
                archive.append_entries(items, command.version), archive.write_change_number(command.change_number)
            )
