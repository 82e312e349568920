"""The ledger archive: committed entries, finished erasures and the highest version, outside the nodes' disks.

One location holds the archives of any number of clusters, and of their copies:

    CLUSTER/owners/ID                                                 the Owner of archive ID, as JSON
    CLUSTER/ID/watermarks/GENERATION_SEQUENCE_VERSION                 empty; the search for the head starts here
    CLUSTER/ID/GENERATION_entries_BLOCK/FIRST_LAST_DIGEST_VERSION     the entries with sequences FIRST to LAST
    CLUSTER/ID/GENERATION_erasures_BLOCK/DIGEST                       finished erasures

Invariants:
- A name determines its content, so a deposed leader that still writes cannot remove or contradict anything.
- An entry is written after its parent, so a generation has no gap. A new generation replaces it after a fork.
- No file spans two blocks. Opening an archive therefore lists one block, however long the chain is.
- A file is deleted only after another one that covers it is durable.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import msgpack

from expunge.config import ProcessSettings
from expunge.data.keys import compute_key_fingerprint
from expunge.errors import InvariantError, UnavailableError
from expunge.format_versions import LEDGER_ARCHIVE_FORMAT
from expunge.formats import ErasureDetails, LedgerHead, Message
from expunge.storage.archive_files import ArchiveFiles, open_archive_files
from expunge.storage.ledger import get_entry_head, get_parent_head, paginate_erasures
from expunge.storage.ledger_protocol import LedgerItem
from expunge.storage.objects import compute_digest
from expunge.storage.owner import Owner, create_directory_owner, create_hosts_owner

Value = TypeVar("Value")

# The key of the ledger item that holds an ArchiveRecord.
ARCHIVE_KEY = "archive"
SEQUENCES_PER_BLOCK = 1000
_FIRST_GENERATION = "000000"
_OWNERS_DIRECTORY = "owners"
_CONCURRENT_READ_COUNT = 16
# A block with fewer files was back-filled, or consists of a few waves, and gains nothing from a compaction.
_MIN_COMPACTED_FILE_COUNT = 8


class ArchiveRecord(Message, frozen=True):
    """Names the archive that a cluster writes. With it, a lost archive can be told from one that never existed."""

    location: str
    owner: Owner


class _StoredFile(Message, frozen=True):
    format_version: int
    digest: bytes
    content: bytes


class _Watermark(NamedTuple):
    generation: str
    sequence: int
    version: int


class _EntryFile(NamedTuple):
    name: str
    first_sequence: int
    head: LedgerHead
    version: int


def get_block_index(sequence: int) -> int:
    return max(sequence - 1, 0) // SEQUENCES_PER_BLOCK


class LedgerArchive:
    """One cluster's archive. Every method raises UnavailableError if it is unreachable or damaged."""

    def __init__(self, files: ArchiveFiles, archive_id: str, is_writable: bool = True) -> None:
        self._files = files
        self.id = archive_id
        # False for an archive that was opened for a restore, or that belongs to the original of a copied cluster.
        self.is_writable = is_writable
        self._watermark_lock = asyncio.Lock()
        self._generation = _FIRST_GENERATION
        self._watermark_names: list[str] = []
        # What is known to be durable. The archive holds more if another process has written since `load_position`.
        self.head = LedgerHead()
        self.version = 0

    async def load_position(self) -> None:
        """Set `head` and `version`, from file names alone."""
        self._watermark_names = await self._files.list_names(f"{self.id}/watermarks")
        watermarks = []
        for name in self._watermark_names:
            with contextlib.suppress(ValueError):  # Another program's file.
                generation, sequence, version = name.split("_")
                watermarks.append(_Watermark(generation, int(sequence), int(version)))
        if not watermarks:
            raise UnavailableError(f"the archive {self.id} has no watermark")
        latest = max(watermarks)
        self._generation = latest.generation
        self.head, self.version = LedgerHead(), max(watermark.version for watermark in watermarks)
        for block_index in itertools.count(get_block_index(latest.sequence)):
            for file in await self._list_entry_files(block_index):
                self.version = max(self.version, file.version)
                if file.head.sequence > self.head.sequence:
                    self.head = file.head
            if self.head.sequence < (block_index + 1) * SEQUENCES_PER_BLOCK:
                break
        if self.head.sequence < latest.sequence:
            raise UnavailableError(f"the archive {self.id} has lost the entry with sequence={latest.sequence}")

    async def check_existence(self) -> None:
        """A write to a bucket succeeds even after the archive was deleted, so the writer calls this periodically."""
        await self._files.read_file(f"{_OWNERS_DIRECTORY}/{self.id}")

    # Reading

    async def read_first_version(self) -> int:
        """Return the lowest version that was archived with an entry, or `version` if there is no entry."""
        return min((file.version for file in await self._list_entry_files(0)), default=self.version)

    async def iterate_entries(self, after_sequence: int, head: LedgerHead) -> AsyncIterator[list[LedgerItem]]:
        """Yield pages of the chain that ends with `head`, in descending order, down to `after_sequence` + 1."""
        while head.sequence > after_sequence:
            block_index = get_block_index(head.sequence)
            names = [
                file.name
                for file in await self._list_entry_files(block_index)
                if file.head.sequence > after_sequence and file.first_sequence <= head.sequence
            ]
            items = await self._read_values(self._get_directory("entries", block_index), names, LedgerItem)
            items_by_head = {get_entry_head(item): item for item in items}
            page = []
            while head.sequence > after_sequence and (item := items_by_head.get(head)):
                page.append(item)
                head = get_parent_head(item)
            if not page:
                raise MissingEntryError(f"the archive {self.id} lacks the entry with sequence={head.sequence}")
            yield page

    async def iterate_erasures(self, first_sequence: int, last_sequence: int) -> AsyncIterator[list[ErasureDetails]]:
        """Yield pages of the finished erasures with sequences from `first_sequence` through `last_sequence`."""
        for block_index in range(get_block_index(first_sequence), get_block_index(last_sequence) + 1):
            directory = self._get_directory("erasures", block_index)
            erasures = await self._read_values(directory, await self._files.list_names(directory), ErasureDetails)
            # A failover or a rollback repeats a purge, and the last record is the one that the cluster has reported.
            erasures.sort(key=lambda details: details.status.purged_at or 0)
            latest = {details.status.id: details for details in erasures}.values()
            yield [details for details in latest if first_sequence <= details.status.sequence <= last_sequence]

    async def iterate_items(self) -> AsyncIterator[list[LedgerItem]]:
        """Yield the whole archive as pages of ledger items: the entries, and then the finished erasures."""
        async for page in self.iterate_entries(0, self.head):
            yield page
        async for erasures in self.iterate_erasures(1, self.head.sequence):
            for page in paginate_erasures(erasures):
                yield page

    # Writing

    async def append_entries(self, items: Sequence[LedgerItem], version: int) -> None:
        """Append committed entries, which follow `head` in ascending order, and the committed `version`."""
        if get_parent_head(items[0]) != self.head:
            raise InvariantError(f"{items[0].key} does not extend the archive: {self.head.sequence=}")
        for block_index, group in itertools.groupby(items, lambda item: get_block_index(get_entry_head(item).sequence)):
            block_items = list(group)
            head = get_entry_head(block_items[-1])
            name = f"{self.head.sequence + 1:012d}_{head.sequence:012d}_{head.digest.hex()}_{version}"
            key = f"{self._get_directory('entries', block_index)}/{name}"
            await self._files.write_file(key, _encode_file(block_items))
            self.head, self.version = head, max(self.version, version)

    async def write_watermark(self, version: int) -> None:
        """Record `head`, the generation and the committed `version`."""
        directory = f"{self.id}/watermarks"
        async with self._watermark_lock:
            name = f"{self._generation}_{self.head.sequence}_{max(self.version, version)}"
            await self._files.write_file(f"{directory}/{name}", b"")
            self.version = max(self.version, version)
            old_names, self._watermark_names = set(self._watermark_names) - {name}, [name]
        await self._delete_files(directory, old_names)

    async def put_erasures(self, erasures: Iterable[ErasureDetails]) -> None:
        """Store finished erasures, whose receipts would otherwise be lost with the ledger."""
        erasures_by_block: dict[int, list[ErasureDetails]] = {}
        for details in erasures:
            erasures_by_block.setdefault(get_block_index(details.status.sequence), []).append(details)
        for block_index, block_erasures in erasures_by_block.items():
            await self._write_erasure_file(self._get_directory("erasures", block_index), block_erasures)

    async def compact_block(self, block_index: int) -> None:
        """Replace the files of a full block, up to one for each entry and each erasure, with two."""
        directory, files = self._get_directory("entries", block_index), await self._list_entry_files(block_index)
        if len(files) >= _MIN_COMPACTED_FILE_COUNT:
            items = await self._read_values(directory, [file.name for file in files], LedgerItem)
            last_file = max(files, key=lambda file: (file.head.sequence, file.version))
            name = f"{min(file.first_sequence for file in files):012d}_{last_file.name.partition('_')[2]}"
            await self._files.write_file(f"{directory}/{name}", _encode_file(list(dict.fromkeys(items))))
            await self._delete_files(directory, {file.name for file in files} - {name})
        directory = self._get_directory("erasures", block_index)
        if len(names := await self._files.list_names(directory)) >= _MIN_COMPACTED_FILE_COUNT:
            name = await self._write_erasure_file(directory, await self._read_values(directory, names, ErasureDetails))
            await self._delete_files(directory, set(names) - {name})

    def create_generation(self, branch_digest: bytes) -> "LedgerArchive":
        """Return an empty generation for another chain. Its first `write_watermark` makes it replace this one.

        `branch_digest` identifies that chain, so that the files of an interrupted attempt cannot mix with another's.
        """
        successor = LedgerArchive(self._files, self.id)
        successor._generation = f"{int(self._generation.partition('-')[0]) + 1:06d}-{branch_digest[:8].hex()}"
        successor._watermark_names, successor.version = self._watermark_names, self.version
        return successor

    def _get_directory(self, kind: str, block_index: int) -> str:
        return f"{self.id}/{self._generation}_{kind}_{block_index:09d}"

    async def _list_entry_files(self, block_index: int) -> list[_EntryFile]:
        files = []
        for name in sorted(await self._files.list_names(self._get_directory("entries", block_index))):
            with contextlib.suppress(ValueError):  # Another program's file.
                first_sequence, last_sequence, digest, version = name.split("_")
                head = LedgerHead(int(last_sequence), bytes.fromhex(digest))
                files.append(_EntryFile(name, int(first_sequence), head, int(version)))
        return files

    async def _write_erasure_file(self, directory: str, erasures: list[ErasureDetails]) -> str:
        data = _encode_file(erasures)
        name = compute_digest(data)[:16].hex()
        await self._files.write_file(f"{directory}/{name}", data)
        return name

    async def _read_values(self, directory: str, names: list[str], value_type: type[Value]) -> list[Value]:
        values: list[Value] = []
        for start in range(0, len(names), _CONCURRENT_READ_COUNT):
            keys = [f"{directory}/{name}" for name in names[start : start + _CONCURRENT_READ_COUNT]]
            for key, data in zip(keys, await asyncio.gather(*map(self._files.read_file, keys)), strict=True):
                values += _decode_file(key, data, value_type)
        return values

    async def _delete_files(self, directory: str, names: set[str]) -> None:
        """A superseded file costs only space, and a bucket's policy may forbid deletions, so a failure is ignored."""
        if names:
            with contextlib.suppress(UnavailableError):
                await self._files.delete_files([f"{directory}/{name}" for name in sorted(names)])


class MissingEntryError(UnavailableError):
    """The archive answers, but does not hold the requested entry."""


def _encode_file(values: Sequence[Message]) -> bytes:
    content = msgpack.encode(values)
    return msgpack.encode(_StoredFile(LEDGER_ARCHIVE_FORMAT.version, compute_digest(content), content))


def _decode_file(key: str, data: bytes, value_type: type[Value]) -> list[Value]:
    with contextlib.suppress(msgspec.DecodeError):
        stored = msgpack.decode(data, type=_StoredFile)
        LEDGER_ARCHIVE_FORMAT.check_version(stored.format_version, key, UnavailableError)
        if compute_digest(stored.content) == stored.digest:
            return msgpack.decode(stored.content, type=list[value_type])  # type: ignore[valid-type]
    raise UnavailableError(f"the file {key} does not match its digest")


class ArchiveLocation:
    """The archives at `[cluster] ledger_archive` of one cluster and of its copies."""

    def __init__(self, files: ArchiveFiles, description: str) -> None:
        self._files = files
        # The path or the URL, without credentials.
        self.description = description

    async def find_archive(self, owner: Owner, *, is_writable: bool = False) -> LedgerArchive | None:
        """Return the archive of `owner`. A writer also records `owner`, so that hosts can change one at a time."""
        recorded_owners = {}
        for archive_id in sorted(await self._files.list_names(_OWNERS_DIRECTORY)):
            key = f"{_OWNERS_DIRECTORY}/{archive_id}"
            try:
                recorded_owners[archive_id] = msgspec.json.decode(await self._files.read_file(key), type=Owner)
            except msgspec.DecodeError as error:
                raise UnavailableError(f"the file {key} is damaged: {error}") from error
        ids = [archive_id for archive_id, recorded in recorded_owners.items() if owner.is_successor_of(recorded)]
        if not ids:
            return None
        archive_id = next((archive_id for archive_id in ids if recorded_owners[archive_id] == owner), ids[0])
        archive = LedgerArchive(self._files, archive_id, is_writable)
        await archive.load_position()
        if is_writable and recorded_owners[archive.id] != owner:
            await self._write_owner(archive.id, owner)
        return archive

    async def list_archives(self, first_version_limit: int) -> list[LedgerArchive]:
        """Return the archives of any owner whose first version is below `first_version_limit`."""
        archives = []
        for archive_id in sorted(await self._files.list_names(_OWNERS_DIRECTORY)):
            archive = LedgerArchive(self._files, archive_id, is_writable=False)
            await archive.load_position()
            if await archive.read_first_version() < first_version_limit:
                archives.append(archive)
        return archives

    async def create_archive(self, owner: Owner) -> LedgerArchive:
        """Several controllers may call this at once, and get the same archive."""
        existing_ids = await self._files.list_names(_OWNERS_DIRECTORY)
        if archive := await self.find_archive(owner, is_writable=True):
            return archive
        # A cluster that was created at these addresses keeps its id when it moves away from them.
        owner_id = owner.compute_id()
        archive = LedgerArchive(self._files, f"{owner_id}-{sum(name.startswith(owner_id) for name in existing_ids)}")
        await self._files.create_directory(archive.id)
        await archive.write_watermark(0)
        await self._write_owner(archive.id, owner)
        await archive.load_position()
        return archive

    async def _write_owner(self, archive_id: str, owner: Owner) -> None:
        await self._files.write_file(f"{_OWNERS_DIRECTORY}/{archive_id}", msgspec.json.encode(owner))


def get_owner(settings: ProcessSettings) -> Owner:
    if settings.is_local_cluster:
        return create_directory_owner(Path(settings.node_directory).parent)
    return create_hosts_owner(settings.config.cluster.nodes)


def open_archive_location(settings: ProcessSettings) -> ArchiveLocation | None:
    """Return None if the cluster has no archive."""
    location = settings.config.cluster.ledger_archive or settings.default_ledger_archive
    if location is None or location == "none":
        return None
    # Entries hold keyed hashes and shard indexes, so they apply only to a cluster with the same key and placement.
    ensemble = settings.config.ensemble
    key_fingerprint = compute_key_fingerprint(bytes.fromhex(settings.secrets.tombstone_key))
    identity = (key_fingerprint, ensemble.shard_count, ensemble.seed, ensemble.placement, ensemble.id_block_size)
    files = open_archive_files(location, f"ledger-{compute_digest(msgpack.encode(identity))[:8].hex()}")
    return ArchiveLocation(
        files, location if isinstance(location, str) else f"s3://{location.bucket}/{location.prefix}"
    )


async def find_ledger_archives(
    settings: ProcessSettings, items: Iterable[LedgerItem], first_version_limit: int | None
) -> list[LedgerArchive]:
    """Return the archives that a restore reads: the cluster's own, and those that ARCHIVE_KEY names in `items`.

    The archives of other copies are left out, because an erasure in a rehearsal must not reach the original.
    If those archives have no entry, `first_version_limit` selects the original's, which no item names.
    """
    if (location := open_archive_location(settings)) is None:
        return []
    owners = [msgpack.decode(item.value, type=ArchiveRecord).owner for item in items if item.key == ARCHIVE_KEY]
    archives = [await location.find_archive(owner) for owner in dict.fromkeys([get_owner(settings), *owners])]
    if first_version_limit is not None and not any(archive and archive.head.sequence for archive in archives):
        archives += await location.list_archives(first_version_limit)
    return list({archive.id: archive for archive in archives if archive}.values())
