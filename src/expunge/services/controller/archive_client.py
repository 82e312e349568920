"""A controller's access to the ledger archive: it opens the archive, compares it with the ledger, and copies to it."""

import asyncio
import logging
from collections.abc import AsyncIterator
from dataclasses import dataclass

from msgspec import msgpack

from expunge.config import ProcessSettings
from expunge.control import events
from expunge.control.rollback import ArchiveRelation, classify_archive
from expunge.errors import UnavailableError
from expunge.formats import LedgerHead
from expunge.storage.commit_log import LeadershipLostError
from expunge.storage.ledger import Ledger, create_entry_item, decode_entry, get_parent_head
from expunge.storage.ledger_archive import (
    ARCHIVE_KEY,
    ArchiveLocation,
    ArchiveRecord,
    LedgerArchive,
    get_block_index,
    get_owner,
)
from expunge.storage.ledger_protocol import LedgerItem, create_item

logger = logging.getLogger(__name__)


class RollbackSuspectedError(LeadershipLostError):
    """The leader has found its state behind the archive, or ahead of the ledger. It repeats the start-up checks."""


class ArchiveLostError(UnavailableError):
    """The location answers, but lacks the archive that this cluster has written there."""


@dataclass(frozen=True)
class ArchiveComparison:
    relation: ArchiveRelation
    # The archive's entries after the last one that both chains have, in ascending order.
    archive_items: list[LedgerItem]
    # After a fork, the digest of the first entry of the cluster's branch.
    branch_digest: bytes


async def compare_archive(ledger: Ledger, archive: LedgerArchive, head: LedgerHead, version: int) -> ArchiveComparison:
    """Compare `archive` with the committed `head` and `version`. Each chain is read only back to their common entry."""
    local_items = _iterate_ledger(ledger, head)
    archived_items = (item async for page in archive.iterate_entries(0, archive.head) for item in page)
    archive_items, archive_head, common_head, branch_digest = [], archive.head, head, b""
    while archive_head != common_head:
        if archive_head.sequence >= common_head.sequence:
            archive_items.append(await anext(archived_items))
            archive_head = get_parent_head(archive_items[-1])
        else:
            branch_digest = common_head.digest
            common_head = get_parent_head(await anext(local_items))
    archive_items.reverse()
    # The cluster may be ahead by its whole ledger, so its entries are kept in memory only after a fork.
    local_entries = await ledger.read_entries(common_head, head) if archive_items else []
    relation = classify_archive(list(map(decode_entry, archive_items)), local_entries, archive.version, version)
    return ArchiveComparison(relation, archive_items, branch_digest)


async def _iterate_ledger(ledger: Ledger, head: LedgerHead) -> AsyncIterator[LedgerItem]:
    while head.sequence:
        page = await ledger.read_ancestors(0, head)
        for item in page:
            yield item
        head = get_parent_head(page[-1])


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
    """Finds this cluster's archive at `location`. The methods raise UnavailableError."""

    def __init__(self, settings: ProcessSettings, ledger: Ledger, location: ArchiveLocation) -> None:
        self.ledger = ledger
        self.location = location
        self._owner = get_owner(settings)
        # Nobody has promised to preserve the default location: a new container, for example, has an empty one.
        self._is_loss_expected = settings.config.cluster.ledger_archive is None
        self._is_loss_accepted = settings.skips_archive_check

    async def read_record(self) -> tuple[ArchiveRecord | None, int]:
        """Return the ledger's record of the archive that this cluster last wrote, and the rank of that item."""
        items = await self.ledger.read_items([ARCHIVE_KEY])
        return (msgpack.decode(items[0].value, type=ArchiveRecord), items[0].rank) if items else (None, 0)

    async def find_archive(self, record: ArchiveRecord | None) -> LedgerArchive | None:
        """Return None if this cluster has no archive at the location yet, and raise ArchiveLostError if it had one."""
        archive = await self.location.find_archive(self._owner, is_writable=True)
        if archive is None and record and self._is_here(record) and self._owner.is_successor_of(record.owner):
            if not self._is_loss_expected:
                raise ArchiveLostError("this cluster's archive is no longer there; is the directory mounted?")
            logger.warning("the ledger archive in %s is gone, and is written anew", self.location.description)
        return archive

    async def find_source_archive(self, record: ArchiveRecord | None) -> LedgerArchive | None:
        """If this cluster's disks were moved or copied from another owner, return that one's archive, to read only."""
        if record and self._is_here(record) and not self._owner.is_successor_of(record.owner):
            return await self.location.find_archive(record.owner)
        return None

    async def open_archive(self) -> LedgerArchive:
        """Return this cluster's archive, which is created and recorded in the ledger if necessary."""
        record, rank = await self.read_record()
        try:
            archive = await self.find_archive(record)
        except ArchiveLostError:
            if not self._is_loss_accepted:
                raise
            archive = None
        archive = archive or await self.location.create_archive(self._owner)
        if (new_record := ArchiveRecord(self.location.description, self._owner)) != record:
            await self.ledger.merge_items([create_item(ARCHIVE_KEY, rank + 1, msgpack.encode(new_record))])
        return archive

    def _is_here(self, record: ArchiveRecord) -> bool:
        return record.location == self.location.description


class ArchiveSession:
    """Executes one term's commands for the archive."""

    def __init__(self, client: ArchiveClient) -> None:
        self._client = client
        # None until an append has compared the archive with the committed state, and again after any failure.
        self._archive: LedgerArchive | None = None
        self._full_block_indexes: asyncio.Queue[int] = asyncio.Queue()

    async def execute_command(self, command: events.ArchiveCommand) -> events.Event:
        """Return the event that reports the result of `command`, or raise RollbackSuspectedError."""
        try:
            if isinstance(command, events.AppendToArchive):
                archive = self._archive = self._archive or await self._open_archive(command)
                await self._append_entries(archive, command)
            elif self._archive is None:
                raise UnavailableError("an earlier write has failed")
            elif isinstance(command, events.WriteArchiveVersion):
                await (archive := self._archive).check_existence()
                if command.version > archive.version:
                    await archive.write_watermark(command.version)
            else:
                await (archive := self._archive).put_erasures(command.erasures)
        except UnavailableError as error:
            if self._archive is not None:
                logger.warning("cannot write to the ledger archive: %s", error)
            self._archive = None
            return events.ArchiveCommandFailed(command, f"{self._client.location.description}: {error}")
        return events.ArchiveUpdated(command, archive.head.sequence, archive.version)

    async def compact_blocks(self) -> None:
        """Run until cancelled. A block that is skipped after a failure or a change of leader only takes more space."""
        while True:
            block_index = await self._full_block_indexes.get()
            try:
                if archive := self._archive:
                    await archive.write_watermark(archive.version)  # The search for the head now skips the block.
                    await archive.compact_block(block_index)
            except UnavailableError as error:
                logger.warning("cannot compact block %d of the ledger archive: %s", block_index, error)

    async def _open_archive(self, command: events.AppendToArchive) -> LedgerArchive:
        archive = await self._client.open_archive()
        comparison = await compare_archive(self._client.ledger, archive, command.head, command.version)
        if comparison.relation is not ArchiveRelation.BEHIND_OR_EQUAL:
            raise RollbackSuspectedError(f"the ledger archive is {comparison.relation.name.lower()}")
        # This proves that the archive is writable, and records the version before a back-fill, which may take long.
        await archive.write_watermark(command.version)
        return archive

    async def _append_entries(self, archive: LedgerArchive, command: events.AppendToArchive) -> None:
        first_block_index = get_block_index(archive.head.sequence)
        entries = [entry for entry in command.recent_entries if entry.sequence > archive.head.sequence]
        items = [create_entry_item(entry) for entry in entries]
        await backfill_archive(self._client.ledger, archive, get_parent_head(items[0]) if items else command.head)
        if items:
            await archive.append_entries(items, command.version)
        if get_block_index(archive.head.sequence) > first_block_index:
            self._full_block_indexes.put_nowait(first_block_index)
