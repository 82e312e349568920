"""A controller's access to the ledger archive: it opens the archive, compares it with the ledger, and copies to it."""

import asyncio
import logging
import secrets
from collections.abc import Container

from msgspec import msgpack
from msgspec.structs import replace

from expunge.config import ProcessSettings
from expunge.control import events
from expunge.errors import ArchiveForkedError, UnavailableError
from expunge.formats import EPOCH_SHIFT, LedgerHead
from expunge.storage.archive.ledger_archive import ARCHIVE_KEY, ArchiveRecord, LedgerArchive
from expunge.storage.archive.ownership import (
    find_archive_by_location,
    is_archive_owner,
    is_archive_superseded,
    supersede_archives,
)
from expunge.storage.archive.search import (
    ABSENT_ARCHIVE_MESSAGE,
    NO_LOCATION,
    ArchiveSearch,
    create_archive_record,
    describe_id_rule_conflict,
    describe_location,
    find_archives,
    get_id_rules,
    get_location_key,
    is_same_location,
    open_location,
    record_shard_layout,
)
from expunge.storage.ledger.client import Ledger, create_entry_item, decode_entry, get_parent_head
from expunge.storage.ledger.protocol import LedgerItem, create_item
from expunge.storage.metadata.commit_log import LeadershipLostError
from expunge.storage.owner import read_cluster_location

logger = logging.getLogger(__name__)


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
        # Without a marker, and with the owner at the start of this process.
        self.configured_record = create_archive_record(settings)
        # By location, why the last attempt to write a pointer into an earlier archive failed.
        self.pointer_errors: dict[str, str] = {}

    async def read_record(self) -> tuple[ArchiveRecord | None, int]:
        """Return the ledger's record of the archive that this cluster last wrote, and the rank of that item."""
        items = await self.ledger.read_items([ARCHIVE_KEY])
        return (msgpack.decode(items[0].value, type=ArchiveRecord), items[0].rank) if items else (None, 0)

    async def find_archives(self) -> ArchiveSearch:
        """Return every archive that may hold a part of this cluster's history."""
        record, _ = await self.read_record()
        return await find_archives(self.settings, [record] if record else [])

    async def open_archive(self) -> LedgerArchive:
        """Return the configured archive. It is created, unless the ledger's record says that it must exist."""
        configured, (record, _) = self.configured_record, await self.read_record()
        location, cluster = open_location(self.settings, configured), read_cluster_location(self.settings)
        archive = None
        if record and record.location != NO_LOCATION:
            archive = await location.find_archive(record)
            if archive is None and is_same_location(record, configured) and not self.settings.skips_archive_check:
                raise UnavailableError(ABSENT_ARCHIVE_MESSAGE)
        if archive is None or not is_archive_owner(cluster, archive.owner):
            archive = await find_archive_by_location(location, cluster) or await location.create_archive(cluster.owner)
        await record_shard_layout(self.settings, configured)
        id_rules, archived_rules = get_id_rules(self.settings.config), await archive.read_id_rules()
        if archived_rules != id_rules:
            if archived_rules and archive.last_sequence:
                raise ArchiveForkedError(describe_id_rule_conflict(archived_rules, configured))
            await archive.write_id_rules(id_rules)
        return archive

    async def prepare_archive(
        self, head: LedgerHead, version: int, merged_heads: Container[LedgerHead]
    ) -> LedgerArchive:
        """Put the configured archive on the chain of `head` and into the epoch of `version`, before that is served.

        The chain has every erasure of an archive that ends with one of `merged_heads`, perhaps under another sequence.
        """
        archive = await self.open_archive()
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
        previous, rank = await self.read_record()
        cluster = read_cluster_location(self.settings)
        owner = replace(cluster.owner, legacy_locations=archive.owner.get_legacy_locations())
        record = replace(self.configured_record, owner=owner)
        if archive.owner != record.owner:
            await archive.write_owner(record.owner)
        is_marked = previous and previous.marker and await archive.has_marker(previous.marker)
        # A new marker tells a copy of the bucket at another endpoint from the bucket that it was copied from.
        if previous and previous.location == record.location and not is_same_location(previous, record):
            is_marked = False
        record = replace(record, marker=previous.marker if previous and is_marked else secrets.token_hex(16))
        if not is_marked:
            await archive.write_marker(record.marker)
        successor = await archive.read_successor()
        has_returned = successor is not None and not is_same_location(successor, record)
        # A copy of a cluster must leave no pointer in the archives of its original.
        predecessors = [*previous.predecessors] if previous and is_archive_owner(cluster, previous.owner) else []
        if has_returned or (previous and not is_same_location(previous, record)):
            predecessors += (await self.find_archives()).own_records
        predecessors_by_location = {
            get_location_key(predecessor): replace(predecessor, predecessors=())
            for predecessor in predecessors
            if not is_same_location(predecessor, record)
        }
        self.pointer_errors = {}
        pending = [item for item in predecessors_by_location.values() if not await self._write_pointer(item, record)]
        if has_returned:
            await archive.write_successor(record)
        if self.settings.is_local_cluster:
            await supersede_archives(open_location(self.settings, record), archive.id, record)
            if await is_archive_superseded(archive):  # The start has merged the entries of the successor.
                await archive.write_successor(record)
        record = replace(record, predecessors=tuple(pending))
        if record != previous:
            await self.ledger.merge_items([create_item(ARCHIVE_KEY, rank + 1, msgpack.encode(record))])
        return record

    async def _write_pointer(self, predecessor: ArchiveRecord, record: ArchiveRecord) -> bool:
        """Return whether the archive of `predecessor` needs no more attempts. Failures go to `pointer_errors`."""
        try:
            # An absent archive may be unmounted. Until it is back, it misleads no start.
            archive = await open_location(self.settings, predecessor).find_archive(predecessor)
            if archive and is_archive_owner(read_cluster_location(self.settings), archive.owner):
                await archive.write_successor(record)
            return archive is not None
        except UnavailableError as error:
            if self.settings.skips_archive_check:
                logger.warning("a snapshot that names %s finds no pointer there", describe_location(predecessor))
            else:
                self.pointer_errors[predecessor.location] = f"{describe_location(predecessor)}: {error}"
            return self.settings.skips_archive_check


class ArchiveSession:
    """Executes one term's commands for the archive."""

    def __init__(self, client: ArchiveClient) -> None:
        self.client = client
        # None until an append has compared the archive with the committed state, and again after any failure.
        self.archive: LedgerArchive | None = None
        self.record = client.configured_record

    async def execute_command(self, command: events.ArchiveCommand) -> events.Event:
        """Return the event that reports the result of `command`, or raise RollbackSuspectedError."""
        try:
            if isinstance(command, events.AppendToArchive):
                if archive := self.archive:
                    await archive.write_disk_list(command.disk_list)
                    await self._append_entries(archive, command)
                else:
                    archive = self.archive = await self._open_archive(command)
            elif (archive := self.archive) is None:
                raise UnavailableError("an earlier write has failed")
            elif isinstance(command, events.WriteArchiveVersion):
                # A write succeeds even after the archive was deleted or replaced.
                await archive.check_marker(self.record.marker)
                await archive.write_disk_list(command.disk_list)
                await archive.write_change_number(command.change_number)
                if command.version > archive.version:
                    await archive.write_watermark(command.version)
            else:
                await archive.put_erasures(command.erasures)
        except UnavailableError as error:
            if self.archive is not None:
                logger.warning("cannot write to the ledger archive: %s", error)
            self.archive = None
            return events.ArchiveCommandFailed(command, f"{self.record.location}: {error}")
        return events.ArchiveUpdated(command, archive.head.sequence, archive.version)

    async def _open_archive(self, command: events.AppendToArchive) -> LedgerArchive:
        try:
            archive = await self.client.open_archive()
        except ArchiveForkedError as error:
            raise RollbackSuspectedError(str(error)) from error
        if archive.version > command.version or not await is_archive_on_chain(
            self.client.ledger, archive, command.head
        ):
            raise RollbackSuspectedError(
                f"the ledger archive is ahead or forked: {archive.version=}, {archive.head.sequence=}"
            )
        await archive.write_disk_list(command.disk_list)
        # This proves that the archive is writable, and records the version before a back-fill, which may take long.
        await archive.write_change_number(command.change_number)
        await archive.write_watermark(command.version)
        await self._append_entries(archive, command)
        self.record = await self.client.record_archive(archive)
        return archive

    async def _append_entries(self, archive: LedgerArchive, command: events.AppendToArchive) -> None:
        entries = [entry for entry in command.recent_entries if entry.sequence > archive.head.sequence]
        items = [create_entry_item(entry) for entry in entries]
        await backfill_archive(self.client.ledger, archive, get_parent_head(items[0]) if items else command.head)
        if items:
            # An acknowledgment waits for both, so they run in parallel.
            await asyncio.gather(
                archive.append_entries(items, command.version), archive.write_change_number(command.change_number)
            )
