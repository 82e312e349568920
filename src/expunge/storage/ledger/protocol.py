"""The calls that a ledger node answers.

A node holds an ordered set of items. Of two items with one key, the one with the higher (rank, checksum) wins, so
merging is commutative and idempotent, and is always safe.

A client states the `quorum_generation` by which it counts its majority, and a node that knows a later one raises
QuorumChangedError. None is for a caller that names the nodes itself.
"""

from collections.abc import Iterable, Iterator

from blake3 import blake3

from expunge.config import Quorum
from expunge.control.quorum.changes import LedgerReport
from expunge.formats import LedgerEntry, LedgerHead, Message
from expunge.protocol import Request
from expunge.transport.rpc import BulkRead, BulkRequest

MAX_PAGE_ITEMS = 1000
MAX_PAGE_BYTES = 4 * 1024**2
VERSION_PREFIX = "version/"
RETAINED_VERSION_COUNT = 102_400
_CODEC = "zstd"


def get_prefix_end(prefix: str) -> str:
    """Return an upper bound for the keys that start with `prefix`."""
    return prefix + "\x7f"


def compute_checksum(key: str, rank: int, value: bytes) -> bytes:
    return blake3(f"{key}\0{rank}\0".encode()).update(value).digest(16)


class LedgerItem(Message, frozen=True):
    key: str
    rank: int
    checksum: bytes
    value: bytes

    def get_precedence(self) -> tuple[int, bytes]:
        return self.rank, self.checksum

    def get_header(self) -> "ItemHeader":
        return ItemHeader(self.key, self.rank, self.checksum)

    def is_intact(self) -> bool:
        return self.checksum == compute_checksum(self.key, self.rank, self.value)


def create_item(key: str, rank: int, value: bytes) -> LedgerItem:
    return LedgerItem(key, rank, compute_checksum(key, rank, value), value)


def paginate_items(items: Iterable[LedgerItem]) -> Iterator[list[LedgerItem]]:
    """Split `items` into non-empty pages that each fit into one call."""
    page: list[LedgerItem] = []
    page_bytes = 0
    for item in items:
        page.append(item)
        page_bytes += len(item.value)
        if len(page) >= MAX_PAGE_ITEMS or page_bytes >= MAX_PAGE_BYTES:
            yield page
            page, page_bytes = [], 0
    if page:
        yield page


class ItemPage(Message, frozen=True):
    items: list[LedgerItem]
    # If true, the page reached a size limit, and the caller continues after the last item.
    is_truncated: bool


class WriteItems(Request[None], frozen=True):
    """Merge `items` and fsync."""

    items: list[LedgerItem]
    quorum_generation: int | None = None


class ItemHeader(Message, frozen=True):
    key: str
    rank: int
    checksum: bytes


class WriteLargeItem(BulkRequest[None], frozen=True):
    """Like WriteItems. Half of an entry of format version 1 can be zeros, so the value is compressed."""

    header: ItemHeader
    size: int
    quorum_generation: int | None
    compressed_value: memoryview

    def decompress_item(self) -> LedgerItem:
        import pyarrow as pa

        value = pa.decompress(self.compressed_value, self.size, _CODEC, asbytes=True)
        return LedgerItem(self.header.key, self.header.rank, self.header.checksum, value)


def create_large_write(item: LedgerItem) -> WriteLargeItem:
    import pyarrow as pa  # Most commands that read the ledger need no Arrow.

    data = memoryview(pa.compress(item.value, _CODEC)).cast("B")
    return WriteLargeItem(item.get_header(), len(item.value), None, data)


class StageUserList(BulkRequest[None], frozen=True):
    """Keep the packed tombstones of an erasure in memory for a while, for a WriteStagedEntry."""

    erasure_id: str
    shard_indexes: bytes
    user_hashes: bytes


class WriteStagedEntry(BulkRequest[bool], frozen=True):
    """Like WriteItems for one entry. Returns False, and writes nothing, if the node lacks one of its lists."""

    header: ItemHeader
    # The erasures that are stored packed have neither `tombstones` nor `shard_indexes`.
    entry: LedgerEntry
    quorum_generation: int | None = None


class ListMissingKeys(BulkRequest[list[str]], frozen=True):
    """Return the keys of the `headers` whose write would change the node. It follows earlier large writes."""

    headers: list[ItemHeader]
    quorum_generation: int | None = None


class ReadItems(BulkRequest[ItemPage], frozen=True):
    """Return the items that exist, in the order of `keys`."""

    keys: list[str]
    quorum_generation: int | None = None


class ReadItemRange(BulkRequest[ItemPage], frozen=True):
    """Return the items with `start` <= key < `end`."""

    start: str
    end: str
    max_count: int = MAX_PAGE_ITEMS
    quorum_generation: int | None = None


class ReadEntries(BulkRead[list[LedgerItem]], frozen=True):
    """Return one page of the chain after `after_sequence`, in descending order from `head`.

    Without `includes_large_entries` it ends before the first large entry. It is also empty if the node lacks `head`.
    """

    after_sequence: int
    head: LedgerHead
    includes_large_entries: bool
    quorum_generation: int | None = None


class VerifyEntries(BulkRead[LedgerHead], frozen=True):
    """Read a page as ReadEntries does, and return the parent of its oldest entry, or `head` if it is empty."""

    after_sequence: int
    head: LedgerHead
    quorum_generation: int | None = None


class SelectedEntries(Message, frozen=True):
    # The entry of the chain at `after_sequence`.
    parent: LedgerHead
    # The later entries that have a selected tombstone, oldest first, each with only those.
    entries: list[LedgerEntry]


class SelectTombstones(Request[SelectedEntries], frozen=True):
    """Return a part of the chain after `after_sequence` through `head`."""

    after_sequence: int
    head: LedgerHead
    # A shard index of the default ensemble, or the first four bytes of each of some users' hashes. The reply may also
    # have tombstones of other users.
    selection: int | bytes
    quorum_generation: int | None = None


class ReadDiskLedger(BulkRequest[ItemPage], frozen=True):
    """Asks a restoring store for the intact items on its disk with a key above `after_key`, in key order."""

    after_key: str


class GetQuorum(Request[Quorum], frozen=True):
    pass


class GetLedgerReport(Request[LedgerReport], frozen=True):
    """Raises UnavailableError at once unless the node has caught up."""


class CountPeerMerges(Request[tuple[bytes, int]], frozen=True):
    """Return a random id of the process, and the number of ListChanges calls that it has received."""


class ChangeCursor(Message, frozen=True):
    """A position in a node's order of insertion. `session_id` identifies the start of the process that issued it."""

    session_id: bytes = b""
    row_id: int = 0


class ChangePage(Message, frozen=True):
    headers: list[ItemHeader]
    cursor: ChangeCursor
    is_truncated: bool
    # False until a new or damaged database has merged those of all its peers.
    is_initialized: bool
    # The node's generation when it listed the changes, and whether it then held every write that it had confirmed.
    quorum_generation: int = 0
    is_caught_up: bool = False


class ListChanges(BulkRequest[ChangePage], frozen=True):
    """Anti-entropy: list the items inserted after `cursor`. A node answers this before it has caught up."""

    cursor: ChangeCursor
    # The caller's own position, and its cursors for its other peers. A database that began as a copy of one of those
    # nodes' files knows that node's sessions, and skips the items that the caller has merged from there.
    other_cursors: tuple[ChangeCursor, ...] = ()


class CopyItems(BulkRequest[ItemPage], frozen=True):
    """Anti-entropy: the same as ReadItems, but a node answers this before it has caught up."""

    keys: list[str]


class Snapshot(Message, frozen=True):
    """A node's database file of `size` bytes, which holds its items through `cursor`."""

    id: bytes
    size: int
    cursor: ChangeCursor


class OpenSnapshot(BulkRequest[Snapshot | None], frozen=True):
    """Keep the database file unchanged while it is read. Returns None if it is too small to be worth copying."""


class SnapshotPart(Message, frozen=True):
    data: bytes
    digest: bytes


class ReadSnapshot(BulkRequest[SnapshotPart], frozen=True):
    """Return MAX_PAGE_BYTES of the file from `offset` on, or the rest of it."""

    snapshot: Snapshot
    offset: int
