"""Reads the copies of the ledger as evidence, and writes the ledger of a plan to the nodes."""

import itertools
from collections.abc import Iterable

from msgspec import msgpack

from expunge.errors import InvalidInputError
from expunge.formats import EPOCH_SHIFT, ErasureDetails, LedgerHead
from expunge.recovery.evidence import ArchiveContents, Evidence, LedgerContents
from expunge.recovery.plan import RecoveryPlan
from expunge.storage.archive.ledger_archive import ARCHIVE_KEY, ArchiveRecord, LedgerArchive
from expunge.storage.ledger.client import (
    CHANGE_NUMBER_KEY,
    ENTRY_PREFIX,
    FINISHED_ERASURE_PREFIX,
    LATE_ERASURE_PREFIX,
    LOST_MAJORITY_KEY,
    WATERMARK_KEY,
    Ledger,
    create_revocation_items,
    get_revocation_epoch,
    paginate_erasures,
)
from expunge.storage.ledger.entry_encoding import decode_entry_value
from expunge.storage.ledger.protocol import VERSION_PREFIX, LedgerItem, create_item, paginate_items
from expunge.storage.objects.interface import compute_digest

_BACKUP_MARKER_PREFIX = "backup/"
# Its rank and its value are `LedgerContents.restored_commit`.
_RESTORED_COMMIT_KEY = "restored-commit"
# Its rank is `LedgerContents.archived_rollback_watermark`.
_ARCHIVED_ROLLBACK_KEY = "archived-rollback"


class LedgerCopies:
    """Decodes copies of the ledger, and keeps the items that a recovery passes on unchanged."""

    def __init__(self, key_fingerprint: bytes) -> None:
        self._key_fingerprint = key_fingerprint
        # An entry's digest covers its stored bytes, so the entry is copied as this item and never encoded again.
        self._entry_items: dict[LedgerHead, LedgerItem] = {}
        # The items that need no decision, by key: old versions and the markers of backups.
        self._plain_items: dict[str, LedgerItem] = {}
        # The keys of those that the nodes hold.
        self.node_keys: set[str] = set()

    async def read_nodes(self, ledger: Ledger, *, reads_all_nodes: bool) -> LedgerContents:
        contents = LedgerContents()
        async for items in ledger.iterate_items("", reads_all_nodes=reads_all_nodes):
            self.add_node_items(contents, items)
        return contents

    def add_node_items(self, contents: LedgerContents, items: list[LedgerItem]) -> None:
        """Call `add_items` for `items` that the quorum's members hold."""
        self.add_items(contents, items)
        self.node_keys.update(item.key for item in items if item.key in self._plain_items)

    async def read_archive(self, archive: LedgerArchive, *, is_own: bool = True) -> ArchiveContents:
        """Without `is_own`, the archive is that of a copy's original, whose disks do not matter."""
        contents = LedgerContents(commit_number=archive.version >> EPOCH_SHIFT << EPOCH_SHIFT, head=archive.head)
        async for items in archive.iterate_items():
            self.add_items(contents, items)
        disks = await archive.read_disk_list() if is_own else []
        lease_seconds = claim.get_max_lease_seconds() if is_own and (claim := await archive.read_claim()) else 0
        return ArchiveContents(
            contents,
            archive.version,
            archive.change_number,
            archive.last_sequence,
            disks,
            lease_seconds,
            archive.takeover_number,
        )

    def add_items(self, contents: LedgerContents, items: Iterable[LedgerItem]) -> None:
        """Decode `items`, which are in key order, into `contents`."""
        for item in items:
            if item.key.startswith(ENTRY_PREFIX):
                entry = decode_entry_value(item.value)
                if entry.key_fingerprint != self._key_fingerprint:
                    raise InvalidInputError(f"the ledger was written with another tombstone_key: {entry.sequence=}")
                head = LedgerHead(entry.sequence, compute_digest(item.value))
                contents.entries[head], self._entry_items[head] = entry, item
            elif item.key == WATERMARK_KEY:
                contents.commit_number, contents.head = item.rank, msgpack.decode(item.value, type=LedgerHead)
            elif item.key.startswith((FINISHED_ERASURE_PREFIX, LATE_ERASURE_PREFIX)) and item.value:
                contents.erasures.append(msgpack.decode(item.value, type=ErasureDetails))
            elif item.key.startswith(FINISHED_ERASURE_PREFIX):
                contents.revocation_epochs[item.key.removeprefix(FINISHED_ERASURE_PREFIX)] = get_revocation_epoch(item)
            elif item.key.startswith((VERSION_PREFIX, _BACKUP_MARKER_PREFIX)):
                self._plain_items[item.key] = item
            elif item.key == CHANGE_NUMBER_KEY:
                contents.change_number = item.rank
            elif item.key == LOST_MAJORITY_KEY:
                contents.lost_majority_watermark = item.rank
            elif item.key == _RESTORED_COMMIT_KEY:
                contents.restored_commit = item.rank, msgpack.decode(item.value, type=int)
            elif item.key == _ARCHIVED_ROLLBACK_KEY:
                contents.archived_rollback_watermark = item.rank
            elif item.key == ARCHIVE_KEY:
                contents.archive_record = msgpack.decode(item.value, type=ArchiveRecord)
                contents.has_archive = True

    async def write_chain(self, ledger: Ledger, evidence: Evidence, plan: RecoveryPlan) -> None:
        """Give the nodes the finished erasures and the entries that they lack. The old state stays valid."""
        nodes = evidence.nodes
        # A missing entry is what makes a start repeat an interrupted repair, so the entries come last.
        stored_statuses = {details.status for details in nodes.erasures}
        await ledger.put_erasures(
            [item for item in plan.erasures.list_finished() if item.status not in stored_statuses]
        )
        # An entry after the nodes' watermark may be on a minority of them.
        heads = (
            head
            for head in plan.history.ledger.chain
            if head not in nodes.entries or head.sequence > nodes.head.sequence
        )
        for items in paginate_items(self._entry_items[head] for head in heads if head in self._entry_items):
            await ledger.merge_items(items)
        if plan.replaces_state:
            for entry in plan.history.ledger.new_entries:
                await ledger.append_entry(entry)
            if evidence.metadata.stored:
                await ledger.put_versions(evidence.metadata.version_history)

    async def start_epoch(self, ledger: Ledger, evidence: Evidence, plan: RecoveryPlan) -> None:
        """Call this after `write_chain`. From its watermark on, the old state counts as rolled back."""
        history, erasures = plan.history, plan.erasures
        # One transaction: the old watermark is the evidence for some revocations, and a cluster that started in the old
        # epoch could never replace one.
        items = [
            item for status in erasures.revoked_statuses for item in create_revocation_items(status, history.epoch)
        ]
        # It is also the evidence for the reopened erasures, which a repeated restore must find again.
        reopened_erasures = [item for item in erasures.list_unfinished() if item.status.reopened_epoch == history.epoch]
        items += itertools.chain.from_iterable(paginate_erasures(reopened_erasures))
        # And it has shown that the old state is the last commit.
        if evidence.consent.is_restore and plan.shards.is_metadata_current:
            items.append(
                create_item(_RESTORED_COMMIT_KEY, history.epoch_start, msgpack.encode(evidence.metadata.commit_number))
            )
        if history.is_rollback_archived:
            items.append(create_item(_ARCHIVED_ROLLBACK_KEY, history.epoch_start, b""))
        items.append(create_item(WATERMARK_KEY, history.epoch_start, msgpack.encode(history.ledger.head)))
        await ledger.merge_items(items)
        # A backup's marker states that the ledger has the backup's entries, so it comes after them.
        for page in paginate_items(item for key, item in self._plain_items.items() if key not in self.node_keys):
            await ledger.merge_items(page)
