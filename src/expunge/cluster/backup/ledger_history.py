"""Reads every copy of the ledger for a restore, and writes the merged ledger to the nodes."""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec import msgpack

from expunge.cluster.backup.directory import Backup
from expunge.config import ProcessSettings
from expunge.control.restore_plan import LOST_LEDGER_ADVICE, SKIPPED_EPOCH_COUNT, LedgerContents, RestorePlan
from expunge.errors import InvalidInputError, UnavailableError
from expunge.formats import EPOCH_SHIFT, ErasureDetails, LedgerEntry, LedgerHead
from expunge.storage.archive_search import find_archives
from expunge.storage.ledger import (
    ENTRY_PREFIX,
    FINISHED_ERASURE_PREFIX,
    LOST_MAJORITY_KEY,
    WATERMARK_KEY,
    Ledger,
    create_revocation_items,
    get_revocation_epoch,
    paginate_erasures,
)
from expunge.storage.ledger_archive import ARCHIVE_KEY, ArchiveRecord
from expunge.storage.ledger_protocol import (
    VERSION_PREFIX,
    LedgerItem,
    create_item,
    paginate_items,
)
from expunge.storage.objects import compute_digest

_BACKUP_MARKER_PREFIX = "backup/"


@dataclass
class LedgerSource:
    """The decoded items of one copy of the ledger."""

    key_fingerprint: bytes
    contents: LedgerContents = field(default_factory=LedgerContents)
    # An entry's digest covers its stored bytes, so the entry is copied as this item and never encoded again.
    entry_items: dict[LedgerHead, LedgerItem] = field(default_factory=dict)
    # The items that need no decision, by key: old versions and the markers of backups.
    plain_items: dict[str, LedgerItem] = field(default_factory=dict)

    # The item that names the cluster's ledger archive, if it has one.
    archive_items: list[LedgerItem] = field(default_factory=list)
    # The rank of LOST_MAJORITY_KEY. A later watermark shows that a leader or a restore has dealt with the loss.
    lost_majority_watermark: int | None = None

    def add_items(self, items: Iterable[LedgerItem]) -> None:
        contents = self.contents
        for item in items:
            if item.key.startswith(ENTRY_PREFIX):
                entry = msgpack.decode(item.value, type=LedgerEntry)
                if entry.key_fingerprint != self.key_fingerprint:
                    raise InvalidInputError(f"the ledger was written with another tombstone_key: {entry.sequence=}")
                head = LedgerHead(entry.sequence, compute_digest(item.value))
                contents.entries[head], self.entry_items[head] = entry, item
            elif item.key == WATERMARK_KEY:
                contents.commit_number, contents.head = item.rank, msgpack.decode(item.value, type=LedgerHead)
            elif item.key.startswith(FINISHED_ERASURE_PREFIX) and item.value:
                contents.erasures.append(msgpack.decode(item.value, type=ErasureDetails))
            elif item.key.startswith(FINISHED_ERASURE_PREFIX):
                contents.revocation_epochs[item.key.removeprefix(FINISHED_ERASURE_PREFIX)] = get_revocation_epoch(item)
            elif item.key.startswith((VERSION_PREFIX, _BACKUP_MARKER_PREFIX)):
                self.plain_items[item.key] = item
            elif item.key == LOST_MAJORITY_KEY:
                self.lost_majority_watermark = item.rank
            elif item.key == ARCHIVE_KEY:
                self.archive_items.append(item)
                contents.has_archive = True


async def read_node_ledger(ledger: Ledger, key_fingerprint: bytes) -> LedgerSource:
    """Return the union of the items of every node of `ledger`."""
    source = LedgerSource(key_fingerprint)
    async for items in ledger.iterate_items("", reads_all_nodes=True):
        source.add_items(items)
    return source


def read_backup_ledger(backup: Backup) -> LedgerSource:
    source = LedgerSource(backup.ledger.identity.key_fingerprint)
    source.add_items(itertools.chain.from_iterable(backup.iterate_ledger_pages()))
    source.contents.erasures += backup.ledger.unfinished_erasures
    return source


async def read_archived_ledgers(
    settings: ProcessSettings, sources: list[LedgerSource], unknown_backup: LedgerSource | None, accepts_loss: bool
) -> list[LedgerSource]:
    """Return the cluster's own archive, and those of the clusters that wrote `sources`.

    `unknown_backup` is the ledger of a backup of which the nodes have no record.
    """
    first_version_limit = None
    if unknown_backup and not unknown_backup.archive_items:
        # The backup predates its cluster's archive. A restored copy starts SKIPPED_EPOCH_COUNT epochs after its
        # backup, so an archive that starts in the first half of that range is the original's.
        first_version_limit = unknown_backup.contents.commit_number + (SKIPPED_EPOCH_COUNT << EPOCH_SHIFT) // 2
    records = [msgpack.decode(item.value, type=ArchiveRecord) for source in sources for item in source.archive_items]
    search = await find_archives(settings, records, first_version_limit)
    if search.error and not accepts_loss:
        raise UnavailableError(f"cannot read the ledger archive ({search.error}), so {LOST_LEDGER_ADVICE}")
    archived_sources = []
    for archive in search.archives:
        head = archive.head if archive.head.sequence == archive.last_sequence else LedgerHead(archive.last_sequence)
        # A version is at most the number of its commit, and is in the same epoch.
        contents = LedgerContents(commit_number=archive.version, head=head)
        archived_sources.append(LedgerSource(sources[0].key_fingerprint, contents))
        async for items in archive.iterate_items():
            archived_sources[-1].add_items(items)
    return archived_sources


async def write_merged_ledger(
    ledger: Ledger, plan: RestorePlan, nodes: LedgerSource, others: list[LedgerSource]
) -> None:
    """Start the epoch of `plan`. From its watermark on, the old metadata counts as rolled back."""
    stored_items = {head: item for source in (*others, nodes) for head, item in source.entry_items.items()}
    # An entry after the nodes' watermark may be on a minority of them.
    heads = (
        head
        for head in plan.ledger.chain
        if head not in nodes.entry_items or head.sequence > nodes.contents.head.sequence
    )
    for items in paginate_items(stored_items[head] for head in heads if head in stored_items):
        await ledger.merge_items(items)
    for entry in plan.ledger.new_entries:
        await ledger.append_entry(entry)
    # One transaction: the old watermark is the evidence for some revocations, and a cluster that started in the old
    # epoch could never replace one.
    epoch = plan.epoch_start >> EPOCH_SHIFT
    revocations = [item for status in plan.revoked_statuses for item in create_revocation_items(status, epoch)]
    # It is also the evidence for the reopened erasures, which a repeated restore must find again.
    reopened_erasures = [details for details in plan.erasures.values() if details.status.reopened_epoch == epoch]
    revocations += itertools.chain.from_iterable(paginate_erasures(reopened_erasures))
    await ledger.merge_items(
        [*revocations, create_item(WATERMARK_KEY, plan.epoch_start, msgpack.encode(plan.ledger.head))]
    )

    stored_statuses = {details.status for details in nodes.contents.erasures}
    finished_erasures = (plan.erasures[erasure_id] for erasure_id in plan.find_finished_ids())
    await ledger.put_erasures([details for details in finished_erasures if details.status not in stored_statuses])
    # A backup's marker states that the ledger has the backup's entries, so it comes after them.
    plain_items = (
        item for source in others for key, item in source.plain_items.items() if key not in nodes.plain_items
    )
    for items in paginate_items(plain_items):
        await ledger.merge_items(items)
