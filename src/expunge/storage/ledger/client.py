"""The quorum client of the ledger (I4): a grow-only set on the quorum's members, confirmed by a majority.

Every call goes to all nodes and returns with the first majority, so one frozen node costs no latency. Entries are
verified by their hash chain, so one node is enough to read them.
"""

import asyncio
import functools
import random
from collections.abc import AsyncIterator, Callable, Container, Coroutine, Iterable, Iterator, Sequence
from typing import Any, Literal, NamedTuple, TypeVar

from msgspec import msgpack
from msgspec.structs import replace

from expunge.config import NodeConfig, Quorum
from expunge.control.quorum.changes import compute_majority_size
from expunge.control.state.entities import MAX_SMALL_ENTRY_BYTES
from expunge.data.tombstones.sealing import HistoryCipher
from expunge.errors import QuorumChangedError, UnavailableError
from expunge.formats import (
    ERASURE_STATES,
    ErasureDetails,
    ErasureStatus,
    LedgerEntry,
    LedgerHead,
    VersionHistory,
)
from expunge.protocol import Request
from expunge.storage.ledger.entry_encoding import (
    decode_entry_value,
    decode_parent_head,
    encode_entry_value,
    pack_erasures,
)
from expunge.storage.ledger.protocol import (
    MAX_PAGE_BYTES,
    MAX_PAGE_ITEMS,
    VERSION_PREFIX,
    GetQuorum,
    LedgerItem,
    ListMissingKeys,
    ReadEntries,
    ReadItemRange,
    ReadItems,
    SelectedEntries,
    SelectTombstones,
    StageUserList,
    VerifyEntries,
    WriteItems,
    WriteStagedEntry,
    create_item,
    create_large_write,
    get_prefix_end,
)
from expunge.storage.objects.interface import compute_digest
from expunge.storage.quorum_view import QuorumView
from expunge.transport.quorum import QuorumError, gather_quorum
from expunge.transport.rpc import Ping, RpcPool

Result = TypeVar("Result")

_TIMEOUT_SECONDS = 5
_HEDGE_SECONDS = 0.25
# A read of a large entry waits for those of other clients, and each hedge would add to their wait.
_LARGE_READ_TIMEOUT_SECONDS = 30
_LARGE_READ_HEDGE_SECONDS = 2
# No node answers sooner than this after it has lost writes. A supervisor waits as long before it restarts a process.
MIN_RECOVERY_SECONDS = 1
WATERMARK_KEY = "mark"
# Its rank is `HeaderRecord.change_number`, which dates the disks after the loss of the metadata store.
CHANGE_NUMBER_KEY = "change-number"
# Its rank is the watermark at which a majority of the members last started with empty databases.
LOST_MAJORITY_KEY = "lost-majority"
ENTRY_PREFIX = "entry/"
# The record of a finished erasure. An empty value means that a restore revoked the record.
FINISHED_ERASURE_PREFIX = "erasure/"
# A copy of an unpurged record with `late_acknowledged_at`, because the record without it has the same rank.
LATE_ERASURE_PREFIX = "late-erasure/"
# An append can wait behind one page of finished erasures, so these pages are small.
_ERASURES_PER_WRITE = 128
_MAX_TIME_SECONDS = 1e12


def _get_entry_prefix(sequence: int) -> str:
    return f"{ENTRY_PREFIX}{sequence:020d}/"


def _get_entry_key(head: LedgerHead) -> str:
    return _get_entry_prefix(head.sequence) + head.digest.hex()


def get_entry_key_range(after_sequence: int, head: LedgerHead) -> tuple[str, str]:
    """Return the bounds of the keys of the chain after `after_sequence` through `head`. Other chains lie there too."""
    return _get_entry_prefix(after_sequence + 1), get_prefix_end(_get_entry_key(head))


def select_ancestors(items: Iterable[LedgerItem], head: LedgerHead) -> list[LedgerItem]:
    """Return those of `items`, which are in descending order, that form a chain from `head`."""
    ancestors = []
    for item in items:
        if item.key == _get_entry_key(head) and compute_digest(item.value) == head.digest:
            ancestors.append(item)
            head = get_parent_head(item)
    return ancestors


def _create_staged_write(entry: LedgerEntry, item: LedgerItem, packed_ids: Container[str]) -> WriteStagedEntry:
    erasures = [
        replace(erasure, tombstones=b"", shard_indexes=b"") if erasure.id in packed_ids else erasure
        for erasure in entry.erasures
    ]
    return WriteStagedEntry(item.get_header(), replace(entry, erasures=erasures))


def create_entry_item(entry: LedgerEntry, user_hashes: dict[str, bytes] | None = None) -> LedgerItem:
    value = encode_entry_value(entry, user_hashes)
    return create_item(_get_entry_key(LedgerHead(entry.sequence, compute_digest(value))), 0, value)


def decode_entry(item: LedgerItem) -> LedgerEntry:
    return decode_entry_value(item.value)


def decode_ancestors(items: Iterable[LedgerItem], head: LedgerHead) -> list[LedgerEntry]:
    """Decode a page of `read_ancestors`, which may come from a cache, after verifying that it descends from `head`."""
    entries: list[LedgerEntry] = []
    for item in items:
        if compute_digest(item.value) != (entries[-1].parent_digest if entries else head.digest):
            raise UnavailableError(f"the ledger entry {head.sequence - len(entries)} does not match its digest")
        entries.append(decode_entry(item))
    return entries


def get_entry_head(item: LedgerItem) -> LedgerHead:
    sequence, digest = item.key.removeprefix(ENTRY_PREFIX).split("/")
    return LedgerHead(int(sequence), bytes.fromhex(digest))


def get_parent_head(item: LedgerItem) -> LedgerHead:
    return decode_parent_head(item.value)


def _get_erasure_key(erasure_id: str) -> str:
    return FINISHED_ERASURE_PREFIX + erasure_id


def _get_status_prefix(received_at: float) -> str:
    return f"status/{min(max(received_at, 0), _MAX_TIME_SECONDS):020.6f}/"


def _get_version_key(version: int) -> str:
    return f"{VERSION_PREFIX}{max(version, 0):020d}"


def compute_erasure_rank(status: ErasureStatus) -> int:
    epoch, state_index = status.get_precedence()
    return epoch * len(ERASURE_STATES) + state_index


def get_record_order(status: ErasureStatus) -> tuple[int, float, float]:
    """Return the sort key of an erasure's records. A repeated purge or a late acknowledgment keeps the rank."""
    return compute_erasure_rank(status), status.purged_at or 0, status.late_acknowledged_at or 0


def create_revocation_items(status: ErasureStatus, epoch: int) -> list[LedgerItem]:
    """Return items that replace the erasure's record from before `epoch`. Its next record replaces them in turn."""
    keys = [_get_erasure_key(status.id), _get_status_prefix(status.received_at) + status.id]
    return [create_item(key, epoch * len(ERASURE_STATES), b"") for key in keys]


def get_revocation_epoch(item: LedgerItem) -> int:
    return item.rank // len(ERASURE_STATES)


def _merge_items(item_lists: Iterable[list[LedgerItem]]) -> list[LedgerItem]:
    """Return the winning item of each key, sorted by key."""
    items = sorted((item for items in item_lists for item in items), key=lambda item: (item.key, item.get_precedence()))
    return list({item.key: item for item in items}.values())


def paginate_erasures(erasures: Sequence[ErasureDetails]) -> Iterator[list[LedgerItem]]:
    page: list[LedgerItem] = []
    page_bytes = 0
    for index, details in enumerate(erasures, start=1):
        status = details.status
        rank = compute_erasure_rank(status)
        page.append(create_item(_get_erasure_key(status.id), rank, msgpack.encode(details)))
        page_bytes += len(page[-1].value)
        page.append(create_item(_get_status_prefix(status.received_at) + status.id, rank, msgpack.encode(status)))
        if status.late_acknowledged_at is not None and status.purged_at is None:
            page.append(create_item(LATE_ERASURE_PREFIX + status.id, rank, msgpack.encode(details)))
            page_bytes += len(page[-1].value)
        if index == len(erasures) or len(page) >= 2 * _ERASURES_PER_WRITE or page_bytes >= MAX_PAGE_BYTES:
            yield page
            page, page_bytes = [], 0


class _MemberConnection(NamedTuple):
    """Calls one member on behalf of one generation of the quorum."""

    node: NodeConfig
    generation: int | None
    pool: RpcPool
    view: QuorumView

    async def call(self, request: Request[Result], timeout_seconds: float = _TIMEOUT_SECONDS) -> Result:
        host, port = self.node.host, self.node.get_port("ledger")
        try:
            request = replace(request, quorum_generation=self.generation)
            return await self.pool.call(host, port, request, timeout_seconds)
        except QuorumChangedError:
            self.view.adopt_quorum(await self.pool.call(host, port, GetQuorum(), _TIMEOUT_SECONDS))
            raise


_NodeWrite = Callable[[_MemberConnection], Coroutine[Any, Any, None]]


class Ledger:
    """Every method raises UnavailableError if too few nodes answer. A write may then have landed; a retry is safe."""

    def __init__(self, pool: RpcPool, members: QuorumView | Sequence[NodeConfig]) -> None:
        """With a sequence of `members`, the client uses only those nodes, whatever the quorum is."""
        self._pool = pool
        self._follows_quorum = isinstance(members, QuorumView)
        self._view = members if isinstance(members, QuorumView) else QuorumView(Quorum(0, tuple(members)))
        # The node that last returned entries.
        self._preferred_node = random.choice(self._view.get_quorum().members)
        self._background_writes: set[asyncio.Task[Any]] = set()
        self._last_large_entry: tuple[LedgerEntry, LedgerItem] | None = None

    async def append_entry(self, entry: LedgerEntry) -> LedgerHead:
        """Make `entry` durable on a majority, and return the head that names it."""
        user_hashes = pack_erasures(entry)
        item = create_entry_item(entry, user_hashes)
        if len(item.value) > MAX_SMALL_ENTRY_BYTES:
            self._last_large_entry = entry, item
        if user_hashes:
            await self._write_large_item(item, _create_staged_write(entry, item, user_hashes))
        else:
            await self.merge_items([item])
        return get_entry_head(item)

    def take_entry_item(self, entry: LedgerEntry) -> LedgerItem:
        """Like `create_entry_item`, but reuse and forget the item of the last large append."""
        if self._last_large_entry is None or self._last_large_entry[0] is not entry:
            return create_entry_item(entry)
        (_, item), self._last_large_entry = self._last_large_entry, None
        return item

    async def has_entry(self, head: LedgerHead) -> bool:
        """Ask a majority for the entry. For a committed one, False proves that the ledger has lost writes."""
        return bool(await self.read_items([_get_entry_key(head)]))

    async def write_watermark(self, commit_number: int, head: LedgerHead, change_number: int = 0) -> None:
        """Record on a majority that `commit_number` enforced the entries through `head`. Nodes keep the highest."""
        await self.merge_items(
            [
                create_item(WATERMARK_KEY, commit_number, msgpack.encode(head)),
                create_item(CHANGE_NUMBER_KEY, change_number, b""),
            ]
        )

    async def read_watermark(self) -> tuple[int, LedgerHead]:
        items = await self.read_items([WATERMARK_KEY])
        return (items[0].rank, msgpack.decode(items[0].value, type=LedgerHead)) if items else (0, LedgerHead())

    async def put_erasures(self, erasures: Sequence[ErasureDetails]) -> None:
        """Store finished erasures. Of two records with one id, nodes keep the higher `compute_erasure_rank`."""
        for items in paginate_erasures(erasures):
            await self.merge_items(items)

    async def get_erasures(self, ids: Sequence[str]) -> dict[str, ErasureDetails]:
        """Return the purged erasures among `ids`. The records of earlier states are only for a recovery."""
        items = await self.read_items([_get_erasure_key(erasure_id) for erasure_id in dict.fromkeys(ids)])
        erasures = (msgpack.decode(item.value, type=ErasureDetails) for item in items if item.value)
        return {details.status.id: details for details in erasures if details.status.purged_at is not None}

    async def list_erasure_statuses(self, start_time: float, end_time: float) -> list[ErasureStatus]:
        """Return the finished erasures with `start_time` <= received_at < `end_time`, oldest first."""

        async def read_node(member: _MemberConnection) -> list[LedgerItem]:
            items: list[LedgerItem] = []
            start, end = _get_status_prefix(start_time), get_prefix_end(_get_status_prefix(end_time))
            while True:
                page = await member.call(ReadItemRange(start, end))
                items += page.items
                if not page.is_truncated:
                    return items
                start = items[-1].key + " "  # The lowest printable successor.

        items = await self._read_majority(read_node)
        statuses = (msgpack.decode(item.value, type=ErasureStatus) for item in items if item.value)
        return [item for item in statuses if item.purged_at is not None and start_time <= item.received_at < end_time]

    async def put_versions(self, history: VersionHistory) -> None:
        """Each node seals `history` before it stores it."""
        item = create_item(_get_version_key(history.version), len(history.replaced), msgpack.encode(history))
        await self.merge_items([item])

    async def get_versions(self, version: int, tombstone_key: bytes) -> VersionHistory | None:
        """Return the stored history with the lowest `.version` that is at least `version`."""

        async def read_node(member: _MemberConnection) -> list[LedgerItem]:
            request = ReadItemRange(_get_version_key(version), get_prefix_end(VERSION_PREFIX), max_count=1)
            return (await member.call(request)).items

        items = await self._read_majority(read_node)
        return HistoryCipher(tombstone_key).open_history(items[0].value) if items else None

    async def iterate_items(self, prefix: str, *, reads_all_nodes: bool = False) -> AsyncIterator[list[LedgerItem]]:
        """Yield non-empty pages of the items whose key starts with `prefix`, merged from a majority or all nodes."""
        start = prefix
        while True:
            read_node = functools.partial(_MemberConnection.call, request=ReadItemRange(start, get_prefix_end(prefix)))
            pages = await self._call_members(read_node, "all" if reads_all_nodes else "majority")
            last_key = min((page.items[-1].key for page in pages if page.is_truncated), default=None)
            items = _merge_items(page.items for page in pages)
            if items:
                yield [item for item in items if last_key is None or item.key <= last_key]
            if last_key is None:
                return
            start = last_key + " "  # The lowest printable successor.

    async def merge_items(self, items: list[LedgerItem]) -> None:
        """Make `items` durable on a majority."""
        if len(items) == 1 and len(items[0].value) > MAX_SMALL_ENTRY_BYTES:
            await self._write_large_item(items[0])
        else:
            await self._write_majority(functools.partial(_MemberConnection.call, request=WriteItems(items)))

    async def _write_large_item(self, item: LedgerItem, staged_write: WriteStagedEntry | None = None) -> None:
        """A node gets the value unless it can build it from `staged_write`, or has it from the first round."""
        start_compression = functools.cache(lambda: asyncio.create_task(asyncio.to_thread(create_large_write, item)))

        async def write_node(member: _MemberConnection) -> None:
            if staged_write is None or not await member.call(staged_write):
                await member.call(await asyncio.shield(start_compression()))

        async def repeat_write(member: _MemberConnection) -> None:
            if await member.call(ListMissingKeys([item.get_header()])):
                await write_node(member)

        await self._write_majority(write_node, repeat_write)

    async def _write_majority(self, write_node: _NodeWrite, repeat_write: _NodeWrite | None = None) -> None:
        """During a slow write, a node can confirm, lose its disk, and catch up from peers that lack the write yet.

        Its confirmation then counts for a copy that does not exist, so a slow write is repeated once. One lost disk
        affects only one of the two rounds.
        """
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        await self._call_members(write_node, "majority", self._track_background_write)
        if loop.time() - start_time >= MIN_RECOVERY_SECONDS:
            await self._call_members(repeat_write or write_node, "majority", self._track_background_write)

    async def prepare_staging(self) -> None:
        """Open the connections of `stage_user_list`, so that their TLS handshakes overlap the parsing of the list."""
        await self._pool.call_nodes(self._view.get_quorum().members, "ledger", ListMissingKeys([]), _TIMEOUT_SECONDS)

    async def stage_user_list(self, request: StageUserList) -> None:
        """Send `request` to every node. A failure only makes the leader send the whole entry to that node."""
        await self._pool.call_nodes(self._view.get_quorum().members, "ledger", request, _TIMEOUT_SECONDS)

    async def verify_ancestors(self, after_sequence: int, head: LedgerHead) -> LedgerHead:
        """Like `read_ancestors`, but return only the parent of the page's oldest entry."""

        async def verify_node(member: _MemberConnection) -> LedgerHead:
            if (parent := await member.call(VerifyEntries(after_sequence, head))) == head:
                raise UnavailableError(f"{member.node.name} lacks the ledger entry with sequence={head.sequence}")
            return parent

        return await self._read_one_member(verify_node)

    async def open_connections(self) -> None:
        """Connect to each member, so that the calls of a wave need no TLS handshake."""
        await self._pool.call_nodes(self._view.get_quorum().members, "ledger", Ping(), _TIMEOUT_SECONDS)

    async def read_ancestors(self, after_sequence: int, head: LedgerHead) -> list[LedgerItem]:
        """Return one non-empty page of the chain, in descending order from `head`."""
        if items := await self.read_small_ancestors(after_sequence, head):
            return items

        async def read_node(member: _MemberConnection) -> list[LedgerItem]:
            page = await member.call(ReadEntries(after_sequence, head, True), _LARGE_READ_TIMEOUT_SECONDS)
            if not (ancestors := select_ancestors(page, head)):
                raise UnavailableError(f"{member.node.name} lacks the ledger entry with sequence={head.sequence}")
            return ancestors

        return await self._read_one_member(read_node, _LARGE_READ_HEDGE_SECONDS)

    async def read_small_ancestors(self, after_sequence: int, head: LedgerHead) -> list[LedgerItem]:
        """Like `read_ancestors`, but the page is empty if `head` is a large entry, or the answering node lacks it."""
        request = ReadEntries(after_sequence, head, False)
        return select_ancestors(await self._read_one_member(lambda member: member.call(request)), head)

    async def select_tombstones(self, request: SelectTombstones) -> SelectedEntries:
        return await self._read_one_member(lambda member: member.call(request))

    async def _read_one_member(
        self,
        read_node: Callable[[_MemberConnection], Coroutine[Any, Any, Result]],
        hedge_seconds: float = _HEDGE_SECONDS,
    ) -> Result:
        async def read_named_node(member: _MemberConnection) -> tuple[NodeConfig, Result]:
            return member.node, await read_node(member)

        self._preferred_node, result = (await self._call_members(read_named_node, "one", hedge_seconds=hedge_seconds))[
            0
        ]
        return result

    async def read_items(self, keys: list[str]) -> list[LedgerItem]:
        async def read_node(member: _MemberConnection) -> list[LedgerItem]:
            items: list[LedgerItem] = []
            index = 0
            while index < len(keys):
                page = await member.call(ReadItems(keys[index : index + MAX_PAGE_ITEMS]))
                items += page.items
                index = keys.index(items[-1].key, index) + 1 if page.is_truncated else index + MAX_PAGE_ITEMS
            return items

        return await self._read_majority(read_node)

    async def _read_majority(
        self, read_node: Callable[[_MemberConnection], Coroutine[Any, Any, list[LedgerItem]]]
    ) -> list[LedgerItem]:
        return _merge_items(await self._call_members(read_node, "majority"))

    async def _call_members(
        self,
        call: Callable[[_MemberConnection], Coroutine[Any, Any, Result]],
        required: Literal["one", "majority", "all"],
        detach_task: Callable[[asyncio.Task[Any]], object] = asyncio.Task.cancel,
        hedge_seconds: float = _HEDGE_SECONDS,
    ) -> list[Result]:
        """Return the results of the `required` members of one generation. A change of the quorum repeats the calls."""
        while True:
            quorum = self._view.get_quorum()
            generation = quorum.generation if self._follows_quorum else None
            nodes = sorted(quorum.members, key=lambda node: node != self._preferred_node)
            try:
                return await gather_quorum(
                    call,
                    [_MemberConnection(node, generation, self._pool, self._view) for node in nodes],
                    required_count={"one": 1, "majority": compute_majority_size(len(nodes)), "all": len(nodes)}[
                        required
                    ],
                    initial_count=1 if required == "one" else len(nodes),
                    hedge_seconds=hedge_seconds,
                    detach_task=detach_task,
                )
            except QuorumError:
                if self._view.get_quorum().generation == quorum.generation:
                    raise

    def _track_background_write(self, task: asyncio.Task[Any]) -> None:
        self._background_writes.add(task)
        task.add_done_callback(self._background_writes.discard)
