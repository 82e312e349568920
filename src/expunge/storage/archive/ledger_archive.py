"""The ledger archive: committed entries, finished erasures and the highest version, outside the nodes' disks.

One location holds the archives of any number of clusters. Each is the directory KEY/CLUSTER_ID, where KEY is a hash of
the tombstone key. `migrations/old_archives.py` finds those of an earlier release. In that directory:

    claims/NUMBER_TOKEN                                    see `claims.py`
    challenges/NONCE, challenges/NONCE_answer              see `challenges.py`
    copies/DIRECTORY_NAME                                  see `json_files.py`
    markers/MARKER                                         empty; identifies this directory or bucket
    settings/id-rules                                      the IdRules of the tombstones, as JSON
    settings/layout                                        the ShardLayout of the entries, as JSON
    settings/disks                                         the disk list of `control/nodes/`, as JSON
    settings/leader-boot-id                                see `services/controller/clone_check.py`
    settings/pending-move                                  the ArchiveRecord that has `awaits_pointer`, or null
    settings/probe                                         never read; shows that a member can write
    settings/successor                                     after a move, the next ArchiveRecord, as JSON
    watermarks/GENERATION_SEQUENCE_VERSION                 empty; the search for the head starts here
    changes/CHANGE_NUMBER                                  empty; see `HeaderRecord.change_number`
    reservations/VERSION                                   empty; the first version of the last start
    starts/VERSION                                         empty; like it, but committed; shows a second writer
    takeovers/COMMIT_NUMBER                                empty; the last start's takeover, written before it serves
    GENERATION_entries_BLOCK/FIRST_LAST_DIGEST_VERSION     the entries with sequences FIRST to LAST
    GENERATION_erasures_BLOCK/DIGEST                       records of erasures, one for each state

Invariants:
- The name of an entry or erasure file determines its content, so a deposed leader that still writes cannot remove or
  contradict anything.
- An entry is written after its parent, so a gap proves that a file was lost. A new generation replaces a forked chain.
- No file spans two blocks. Opening an archive therefore lists one block, however long the chain is.
- A file is deleted only after another one that covers it is durable.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import Literal, NamedTuple, TypeVar

import msgspec
from msgspec import msgpack

from expunge.config import IdType, S3Config
from expunge.control.nodes.membership import MemberRecord
from expunge.errors import InvariantError, UnavailableError
from expunge.format_versions import LEDGER_ARCHIVE_FORMAT
from expunge.formats import EPOCH_SHIFT, ErasureDetails, LedgerHead, Message
from expunge.identity.claims import Claim, Incarnation
from expunge.storage.archive.backends import ArchiveFiles, DamagedFileError
from expunge.storage.archive.challenges import ChallengeDirectory
from expunge.storage.archive.claims import ClaimDirectory
from expunge.storage.archive.json_files import read_json, repair_json, write_json
from expunge.storage.compression import compress_bytes, decompress_bytes, get_original_size
from expunge.storage.ledger.client import get_entry_head, get_parent_head, get_record_order, paginate_erasures
from expunge.storage.ledger.protocol import LedgerItem
from expunge.storage.objects.interface import compute_digest

Value = TypeVar("Value")

# The key of the ledger item that holds an ArchiveRecord.
ARCHIVE_KEY = "archive"
SEQUENCES_PER_BLOCK = 1000
_FIRST_GENERATION = "000000"
_DISK_LIST_NAME = "disks"
_ID_RULES_NAME = "id-rules"
_LAYOUT_NAME = "layout"
_LEADER_BOOT_ID_NAME = "leader-boot-id"
_PENDING_MOVE_NAME = "pending-move"
_SUCCESSOR_NAME = "successor"
_CONCURRENT_READ_COUNT = 16
# A start from rest skips more versions than this, and so does a new epoch.
_MIN_START_VERSION_GAP = 1_000_000
# A block with fewer files was back-filled, or consists of a few waves, and gains nothing from a compaction.
_MIN_COMPACTED_FILE_COUNT = 8
# The leader verifies and compacts blocks on its event loop, and a block can have millions of records. So it decodes one
# file at a time, at this rate at most, and merges only small files (journal/bugs/archive-scrub-costs-elections.md).
_DECODED_BYTES_PER_SECOND = 20 * 1024**2
_MAX_MERGED_FILE_BYTES = 128 * 1024
_COMPACTED_FILE_BYTES = 512 * 1024
# A wave's entry is written while the leader starts its first jobs.
_MIN_THREAD_BYTES = 1024**2
# `retrained` waits for the write of a wave's records, which have a result for each request and shard.
_MIN_COMPRESSED_BYTES = 1024**2
_PLAIN_VERSION, _COMPRESSED_VERSION = 1, 2


class OldOwner(msgspec.Struct, frozen=True, omit_defaults=True):
    """Where a cluster of a release before 0.8.0 ran."""

    # Sorted: "HOST:BASE_PORT" of each member of the quorum, or the path of the data directory of `expunge up`.
    locations: tuple[str, ...]
    generation: int = 0
    # Under `expunge up`, since release 0.4.0.
    host_name: str = ""


class ArchiveRecord(Message, frozen=True):
    """A cluster's identity, and the archive that it writes. A lost archive thus differs from one that never existed."""

    # A path, or the URL of `bucket`. Before release 0.8.0, also "none".
    location: str
    # Set if a release before 0.8.0 has recorded `location` and `marker`.
    old_owner: OldOwner | None = None
    # The random name of a file in the archive. Empty until the archive has the whole chain, and in release 0.2.0.
    marker: str = ""
    # Without its static keys.
    bucket: S3Config | None = None
    # Unused. It keeps the position of the next field in stored records.
    is_default: bool = False
    # The earlier archives in which no pointer to a later one could be written yet.
    predecessors: tuple["ArchiveRecord", ...] = ()
    # None before release 0.8.0.
    cluster_id: str | None = None
    incarnation: Incarnation = Incarnation()
    # Acknowledgments wait for a pointer in `predecessors`. False if the files were moved too, or before 0.9.0.
    awaits_pointer: bool = False

    def is_written(self) -> bool:
        """Return whether the archive must exist."""
        return bool(self.marker or self.old_owner)


class IdRules(msgspec.Struct, frozen=True):
    """A tombstone is the hash of a normalized id, so it matches only under the rules with which it was created."""

    user_id_type: IdType
    record_id_type: IdType


class ShardLayout(msgspec.Struct, frozen=True):
    """Entries hold shard indexes, so they apply only to a cluster with these values of `[ensemble]`."""

    shard_count: int
    seed: int
    placement: Literal["hash", "id_block"]
    id_block_size: int


class ArchiveBlock(NamedTuple):
    """The intact content of one block."""

    entries: dict[LedgerHead, LedgerItem]
    # By erasure id, the latest time of its purge, or 0. A failover repeats a purge, and the latest was reported.
    purge_times: dict[str, float]
    file_count: int
    damaged_keys: list[str]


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


def _is_late_file(file: _EntryFile, files: Iterable[_EntryFile]) -> bool:
    """Return whether a later epoch has ended one of `files` within `file`, and so had not read it."""
    return any(
        other.version >> EPOCH_SHIFT > file.version >> EPOCH_SHIFT
        and file.first_sequence <= other.head.sequence < file.head.sequence
        for other in files
    )


def _find_last_file(files: Iterable[_EntryFile]) -> _EntryFile | None:
    """A replaced leader's late entry may have the same sequence as its replacement's, and has a lower version."""
    return max(files, key=lambda file: (file.head.sequence, file.version), default=None)


class LedgerArchive:
    """One cluster's archive. Every method raises UnavailableError if it is unreachable."""

    def __init__(self, files: ArchiveFiles, directory: str) -> None:
        self._files = files
        self.id = directory
        self.claims = ClaimDirectory(files, f"{directory}/claims")
        self.challenges = ChallengeDirectory(files, f"{directory}/challenges")
        self._watermark_lock = asyncio.Lock()
        self._generation = _FIRST_GENERATION
        self._watermark_names: list[str] = []
        # The change numbers whose files may exist.
        self._stored_change_numbers: set[int] = set()
        # What is known to be durable. The archive holds more if another process has written since `load_position`.
        self.head = LedgerHead()
        self.version = 0
        # None in an archive of release 0.2.0.
        self.change_number: int | None = None
        # See `write_takeover`. 0 if only releases before 0.9.0 have started.
        self.takeover_number = 0
        # The sequence of the watermark that `load_position` found.
        self._watermark_sequence = 0
        self._disk_list_lock = asyncio.Lock()
        self._written_disk_list = b""

    @property
    def last_sequence(self) -> int:
        """The highest sequence that was archived. It is above `head.sequence` if the last entries are lost."""
        return max(self.head.sequence, self._watermark_sequence)

    @property
    def exists(self) -> bool:
        """Whether `load_position` has found a file."""
        return bool(self._watermark_names or self.head.sequence)

    async def load_position(self) -> None:
        """Set `head`, `version`, `change_number` and `takeover_number`, from file names alone."""
        self._watermark_names = await self._files.list_names(f"{self.id}/watermarks")
        watermarks = []
        for name in self._watermark_names:
            with contextlib.suppress(ValueError):  # Another program's file.
                generation, sequence, version = name.split("_")
                watermarks.append(_Watermark(generation, int(sequence), int(version)))
        latest = max(watermarks, default=_Watermark(_FIRST_GENERATION, 0, 0))
        self._generation, self._watermark_sequence = latest.generation, latest.sequence
        first_block_index = get_block_index(latest.sequence)
        entry_files = await self._list_entry_files(first_block_index)
        for block_index in itertools.count(first_block_index + 1):
            if not (later_files := await self._list_entry_files(block_index)):
                break
            entry_files += later_files
        while not entry_files and first_block_index > 0:
            first_block_index -= 1
            entry_files = await self._list_entry_files(first_block_index)
        last_file = _find_last_file(entry_files)
        # A fenced leader has acknowledged none of its late entries, so they need not be merged.
        if last_file and _is_late_file(last_file, entry_files) and await self.has_fenced_leader():
            last_file = _find_last_file(file for file in entry_files if file != last_file)
        self.head = last_file.head if last_file else LedgerHead()
        versions = [watermark.version for watermark in watermarks] + [file.version for file in entry_files]
        self.version = max(versions, default=0)
        self._stored_change_numbers, takeover_numbers = await asyncio.gather(
            self._list_numbers("changes"), self._list_numbers("takeovers")
        )
        self.takeover_number = max(takeover_numbers, default=0)
        self.change_number = max(self._stored_change_numbers, default=None)

    async def read_position(self) -> tuple[LedgerHead, int]:
        """Return the stored head and version, whoever has written them. This changes no attribute."""
        stored = LedgerArchive(self._files, self.id)
        await stored.load_position()
        return stored.head, stored.version

    async def read_start_version(self) -> int:
        """Return the committed version of the last start, or 0. A bucket may keep every deleted watermark's name."""
        return max(await self._list_numbers("starts"), default=0)

    # Identity

    async def create_directory(self) -> None:
        """Several processes may call this at once."""
        await self._files.create_directory(self.id)
        await self.write_watermark(0)

    async def read_claim(self) -> Claim | None:
        """Return the highest claim."""
        return await self.claims.read_highest_claim()

    async def read_initial_claim(self) -> Claim | None:
        """Return what precedes the first file of `claims`. See `OldArchive`."""
        return None

    async def has_fenced_leader(self) -> bool:
        """Return whether a cluster was replaced, and its release checks the claims before an acknowledgment."""
        return any(item.number > 1 for item in await self.claims.list_incarnations())

    async def write_link(self) -> int:
        """Let the cluster id lead to this directory, and return the number of files written. See `OldArchive`."""
        return 0

    async def write_marker(self, marker: str) -> None:
        await self._files.write_file(f"{self.id}/markers/{marker}", b"")

    async def has_marker(self, marker: str) -> bool:
        return marker in await self._files.list_names(f"{self.id}/markers")

    async def check_marker(self, marker: str) -> None:
        """Raise UnavailableError unless the archive has `marker`. A bucket charges less for this than for a listing."""
        await self._files.read_file(f"{self.id}/markers/{marker}")

    async def write_probe(self) -> None:
        """The file has content, so that the write fails on a full disk too."""
        await self._files.write_file(self._get_setting_key("probe"), b"true")

    async def read_leader_boot_id(self) -> bytes | None:
        """Return None if only releases before 0.9.0 have led. A damaged file matches no machine."""
        if _LEADER_BOOT_ID_NAME not in await self._files.list_names(f"{self.id}/settings"):
            return None
        try:
            return await self._files.read_file(self._get_setting_key(_LEADER_BOOT_ID_NAME))
        except DamagedFileError:
            return b"damaged"

    async def write_leader_boot_id(self, boot_id: bytes) -> None:
        await self._files.write_file(self._get_setting_key(_LEADER_BOOT_ID_NAME), boot_id)

    async def read_layout(self) -> ShardLayout | None:
        return await self._read_setting(_LAYOUT_NAME, ShardLayout)

    async def write_layout(self, layout: ShardLayout) -> None:
        await write_json(self._files, self._get_setting_key(_LAYOUT_NAME), msgspec.json.encode(layout))

    async def read_id_rules(self) -> IdRules | None:
        """Return None for an archive of release 0.2.0."""
        return await self._read_setting(_ID_RULES_NAME, IdRules)

    async def write_id_rules(self, id_rules: IdRules) -> None:
        await write_json(self._files, self._get_setting_key(_ID_RULES_NAME), msgspec.json.encode(id_rules))

    async def read_successor(self) -> ArchiveRecord | None:
        """Return the archive in which the cluster has continued. It is this one if the cluster has returned."""
        return await self._read_setting(_SUCCESSOR_NAME, ArchiveRecord)

    async def write_successor(self, record: ArchiveRecord) -> None:
        await write_json(self._files, self._get_setting_key(_SUCCESSOR_NAME), msgspec.json.encode(record))

    async def read_pending_move(self) -> ArchiveRecord | None:
        """Return the ledger's record of this archive while that has `awaits_pointer`."""
        return await self._read_setting(_PENDING_MOVE_NAME, ArchiveRecord | None)  # type: ignore[arg-type]

    async def write_pending_move(self, record: ArchiveRecord | None) -> None:
        with contextlib.suppress(DamagedFileError):
            if await self.read_pending_move() == record:
                return
        await write_json(self._files, self._get_setting_key(_PENDING_MOVE_NAME), msgspec.json.encode(record))

    # Reading

    async def read_disk_list(self) -> list[MemberRecord]:
        """The list is empty in an archive of a release before 0.5.0."""
        return await self._read_setting(_DISK_LIST_NAME, list[MemberRecord]) or []

    async def read_reservation(self) -> int:
        """Return the highest version that was passed to `write_reservation`, or 0."""
        return max(await self._list_numbers("reservations"), default=0)

    async def iterate_intact_entries(self) -> AsyncIterator[list[LedgerItem]]:
        """Yield pages of all entries in descending order. They skip those of missing or damaged files."""
        for block_index in range(get_block_index(self.head.sequence), -1, -1):
            names = [file.name for file in await self._list_entry_files(block_index)]
            items, _ = await self._read_values(self._get_directory("entries", block_index), names, LedgerItem)
            items_by_head = {get_entry_head(item): item for item in items}
            if page := [item for head, item in items_by_head.items() if head.sequence <= self.head.sequence]:
                yield sorted(page, key=lambda item: item.key, reverse=True)

    async def iterate_erasures(self, first_sequence: int, last_sequence: int) -> AsyncIterator[list[ErasureDetails]]:
        """Yield pages of each erasure's last intact record, for those from `first_sequence` through `last_sequence`."""
        for block_index in range(get_block_index(first_sequence), get_block_index(last_sequence) + 1):
            directory = self._get_directory("erasures", block_index)
            erasures, _ = await self._read_values(directory, await self._files.list_names(directory), ErasureDetails)
            # A failover or a rollback repeats a purge, and the last record is the one that the cluster has reported.
            erasures.sort(key=lambda details: get_record_order(details.status))
            latest = {details.status.id: details for details in erasures}.values()
            yield [details for details in latest if first_sequence <= details.status.sequence <= last_sequence]

    async def iterate_items(self) -> AsyncIterator[list[LedgerItem]]:
        """Yield all that is intact as pages of ledger items: the entries, and then the finished erasures."""
        async for page in self.iterate_intact_entries():
            yield page
        async for erasures in self.iterate_erasures(1, self.head.sequence):
            for page in paginate_erasures(erasures):
                yield page

    # Verification and repair

    async def has_gap(self, block_index: int) -> bool:
        """Return whether the file names of a block omit a sequence up to that of `head`. This takes one listing."""
        sequence = min(self.head.sequence, (block_index + 1) * SEQUENCES_PER_BLOCK)
        covered_sequence = block_index * SEQUENCES_PER_BLOCK
        for file in await self._list_entry_files(block_index):
            if file.first_sequence <= covered_sequence + 1:
                covered_sequence = max(covered_sequence, file.head.sequence)
        return covered_sequence < sequence

    async def read_block(self, block_index: int) -> ArchiveBlock:
        """Here a file with a bad sector is damaged. Other reads fail, since a network mount's outage looks the same."""
        entry_names = [file.name for file in await self._list_entry_files(block_index)]
        items, damaged_keys = await self._read_values(
            self._get_directory("entries", block_index), entry_names, LedgerItem, is_scrub=True
        )
        directory = self._get_directory("erasures", block_index)
        erasure_names = await self._files.list_names(directory)
        purge_times: dict[str, float] = {}
        async for name, _, erasures in self._iterate_erasure_files(directory, erasure_names, is_scrub=True):
            if erasures is None:
                damaged_keys.append(f"{directory}/{name}")
            for status in (details.status for details in erasures or ()):
                purge_times[status.id] = max(status.purged_at or 0, purge_times.get(status.id, 0))
        entries, file_count = {get_entry_head(item): item for item in items}, len(entry_names) + len(erasure_names)
        return ArchiveBlock(entries, purge_times, file_count, damaged_keys)

    async def repair_identity(self, marker: str, claim: Claim, id_rules: IdRules, layout: ShardLayout) -> int:
        """Write the files that belong to no block again if they are missing or damaged, and return their number."""
        await self.check_marker(marker)  # Another directory may be mounted now.
        repaired_count = await self.write_link() + await self.claims.repair_claim(claim)
        repaired_count += await self.claims.repair_files()
        expected_data = {
            _ID_RULES_NAME: msgspec.json.encode(id_rules),
            _LAYOUT_NAME: msgspec.json.encode(layout),
            _DISK_LIST_NAME: None,
            _PENDING_MOVE_NAME: None,
            _SUCCESSOR_NAME: None,
        }
        async with self._disk_list_lock:
            repaired_count += await repair_json(self._files, f"{self.id}/settings", expected_data)
        if not await self._files.list_names(f"{self.id}/watermarks"):
            await self.write_watermark(self.version)
            repaired_count += 1
        return repaired_count

    async def write_entries(self, items: Sequence[LedgerItem], version: int) -> None:
        """Write one file with `items`, which are consecutive committed entries of one block in ascending order."""
        first_sequence, head = get_entry_head(items[0]).sequence, get_entry_head(items[-1])
        name = f"{first_sequence:012d}_{head.sequence:012d}_{head.digest.hex()}_{version}"
        directory = self._get_directory("entries", get_block_index(head.sequence))
        is_large = sum(len(item.value) for item in items) >= _MIN_THREAD_BYTES
        data = await asyncio.to_thread(_encode_file, items) if is_large else _encode_file(items)
        await self._files.write_file(f"{directory}/{name}", data)

    async def delete_files(self, keys: Iterable[str]) -> None:
        """A superseded file costs only space, and a bucket's policy may forbid deletions, so a failure is ignored."""
        if sorted_keys := sorted(keys):
            with contextlib.suppress(UnavailableError):
                await self._files.delete_files(sorted_keys)

    # Writing

    async def append_entries(self, items: Sequence[LedgerItem], version: int) -> None:
        """Append committed entries, which follow `head` in ascending order, and the committed `version`."""
        if get_parent_head(items[0]) != self.head:
            raise InvariantError(f"{items[0].key} does not extend the archive: {self.head.sequence=}")
        for _, group in itertools.groupby(items, lambda item: get_block_index(get_entry_head(item).sequence)):
            block_items = list(group)
            await self.write_entries(block_items, version)
            self.head, self.version = get_entry_head(block_items[-1]), max(self.version, version)

    async def write_watermark(self, version: int) -> None:
        """Record `head`, the generation and the committed `version`."""
        directory = f"{self.id}/watermarks"
        async with self._watermark_lock:
            name = f"{self._generation}_{self.head.sequence}_{max(self.version, version)}"
            await self._files.write_file(f"{directory}/{name}", b"")
            if version >= self.version + _MIN_START_VERSION_GAP:
                await self._raise_number("starts", version)
            self.version = max(self.version, version)
            old_names, self._watermark_names = set(self._watermark_names) - {name}, [name]
        await self.delete_files(f"{directory}/{name}" for name in old_names)

    async def write_change_number(self, change_number: int) -> None:
        """Record the committed `change_number`, unless the archive has it or a higher one."""
        if self.change_number is None or change_number > self.change_number:
            await self._files.write_file(f"{self.id}/changes/{change_number}", b"")
            self.change_number = max(self.change_number or 0, change_number)
            self._stored_change_numbers.add(change_number)

    async def delete_old_change_numbers(self) -> None:
        old_numbers = {number for number in self._stored_change_numbers if number != self.change_number}
        self._stored_change_numbers -= old_numbers
        await self.delete_files(f"{self.id}/changes/{number}" for number in old_numbers)

    async def write_disk_list(self, disk_list: bytes) -> None:
        """Record the committed `disk_list`, unless it is empty or this object has just written it."""
        async with self._disk_list_lock:
            if disk_list and disk_list != self._written_disk_list:
                await write_json(self._files, self._get_setting_key(_DISK_LIST_NAME), disk_list)
                self._written_disk_list = disk_list

    async def write_reservation(self, first_version: int) -> None:
        """Record that the versions from `first_version` on may be used. Unlike `version`, it is not yet committed."""
        await self._raise_number("reservations", first_version)

    async def write_takeover(self, commit_number: int) -> None:
        """Record a start's committed takeover. It shows a rollback even if an outage prevents every later write."""
        await self._raise_number("takeovers", commit_number)

    async def put_erasures(self, erasures: Iterable[ErasureDetails]) -> None:
        """Store finished erasures, whose receipts would otherwise be lost with the ledger."""
        erasures_by_block: dict[int, list[ErasureDetails]] = {}
        for details in erasures:
            erasures_by_block.setdefault(get_block_index(details.status.sequence), []).append(details)
        for block_index, block_erasures in erasures_by_block.items():
            await self._write_erasure_file(self._get_directory("erasures", block_index), block_erasures)

    async def compact_block(self, block_index: int) -> bool:
        """Replace the files of a full block, up to one for each entry and each erasure, with few.

        Stop and return False at a missing entry or a damaged file, which the compacted file would hide.
        """
        directory, files = self._get_directory("entries", block_index), await self._list_entry_files(block_index)
        if len(files) >= _MIN_COMPACTED_FILE_COUNT:
            items, damaged_keys = await self._read_values(directory, [file.name for file in files], LedgerItem)
            if damaged_keys or len({get_entry_head(item).sequence for item in items}) < SEQUENCES_PER_BLOCK:
                return False
            last_file = max(files, key=lambda file: (file.head.sequence, file.version))
            name = f"{min(file.first_sequence for file in files):012d}_{last_file.name.partition('_')[2]}"
            await self._files.write_file(f"{directory}/{name}", _encode_file(list(dict.fromkeys(items))))
            await self.delete_files(f"{directory}/{file.name}" for file in files if file.name != name)
        directory = self._get_directory("erasures", block_index)
        names = await self._files.list_names(directory)
        return len(names) < _MIN_COMPACTED_FILE_COUNT or await self._merge_erasure_files(directory, names)

    async def _merge_erasure_files(self, directory: str, names: list[str]) -> bool:
        """Stop and return False at a damaged file."""
        group: dict[str, list[ErasureDetails]] = {}
        group_bytes = 0
        async for name, size, erasures in self._iterate_erasure_files(directory, names):
            if erasures is None:
                return False
            if size <= _MAX_MERGED_FILE_BYTES:
                group[name], group_bytes = erasures, group_bytes + size
            if len(group) > 1 and (group_bytes >= _COMPACTED_FILE_BYTES or name == names[-1]):
                new_name = await self._write_erasure_file(directory, list(itertools.chain(*group.values())))
                await self.delete_files(f"{directory}/{old_name}" for old_name in group if old_name != new_name)
                group, group_bytes = {}, 0
        return True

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

    def _get_setting_key(self, name: str) -> str:
        return f"{self.id}/settings/{name}"

    async def _read_setting(self, name: str, value_type: type[Value]) -> Value | None:
        if name not in await self._files.list_names(f"{self.id}/settings"):
            return None
        return await read_json(self._files, self._get_setting_key(name), value_type)

    async def _list_numbers(self, directory: str) -> set[int]:
        return set(map(int, filter(str.isdecimal, await self._files.list_names(f"{self.id}/{directory}"))))

    async def _raise_number(self, directory: str, number: int) -> None:
        await self._files.write_file(f"{self.id}/{directory}/{number}", b"")
        old_numbers = [item for item in await self._list_numbers(directory) if item < number]
        await self.delete_files(f"{self.id}/{directory}/{item}" for item in old_numbers)

    async def _list_entry_files(self, block_index: int) -> list[_EntryFile]:
        files = []
        for name in sorted(await self._files.list_names(self._get_directory("entries", block_index))):
            with contextlib.suppress(ValueError):  # Another program's file.
                first_sequence, last_sequence, digest, version = name.split("_")
                head = LedgerHead(int(last_sequence), bytes.fromhex(digest))
                files.append(_EntryFile(name, int(first_sequence), head, int(version)))
        return files

    async def _write_erasure_file(self, directory: str, erasures: list[ErasureDetails]) -> str:
        data = _encode_file(erasures, may_compress=True)
        name = compute_digest(data)[:16].hex()
        await self._files.write_file(f"{directory}/{name}", data)
        return name

    async def _read_values(
        self, directory: str, names: list[str], value_type: type[Value], is_scrub: bool = False
    ) -> tuple[list[Value], list[str]]:
        """Return the values of the intact files, and the keys of the damaged ones."""
        values: list[Value] = []
        damaged_keys = []
        async for name, data in self._iterate_files(directory, names, is_scrub):
            if (file_values := _decode_file(f"{directory}/{name}", data, value_type)) is None:
                damaged_keys.append(f"{directory}/{name}")
            else:
                values += file_values
        return values, damaged_keys

    async def _iterate_erasure_files(
        self, directory: str, names: list[str], is_scrub: bool = False
    ) -> AsyncIterator[tuple[str, int, list[ErasureDetails] | None]]:
        """Yield the name, the uncompressed size and the records of each file, or None for those of a damaged one."""
        async for name, data in self._iterate_files(directory, names, is_scrub):
            erasures = _decode_file(f"{directory}/{name}", data, ErasureDetails)
            size = len(data) if erasures is None else _get_uncompressed_size(data)
            yield name, size, erasures
            await pause_after_decoding(size)

    async def _iterate_files(
        self, directory: str, names: list[str], is_scrub: bool
    ) -> AsyncIterator[tuple[str, bytes]]:
        async def read_file(name: str) -> bytes:
            try:
                return await self._files.read_file(f"{directory}/{name}")
            except DamagedFileError:
                if is_scrub:
                    return b""
                raise

        for start in range(0, len(names), _CONCURRENT_READ_COUNT):
            group = names[start : start + _CONCURRENT_READ_COUNT]
            contents = await asyncio.gather(*map(read_file, group))
            for item in zip(group, contents, strict=True):
                yield item


async def pause_after_decoding(byte_count: int) -> None:
    await asyncio.sleep(byte_count / _DECODED_BYTES_PER_SECOND)


def _encode_file(values: Sequence[Message], may_compress: bool = False) -> bytes:
    format_version, content = _PLAIN_VERSION, msgpack.encode(values)
    if may_compress and len(content) >= _MIN_COMPRESSED_BYTES:
        format_version, content = _COMPRESSED_VERSION, compress_bytes(content)
    return msgpack.encode(_StoredFile(format_version, _compute_file_digest(format_version, content), content))


def _compute_file_digest(format_version: int, content: bytes) -> bytes:
    """The digests of the versions differ, so a damaged `format_version` never passes for the other."""
    return compute_digest(content if format_version == _PLAIN_VERSION else bytes([format_version]) + content)


def _get_uncompressed_size(data: bytes) -> int:
    """`data` is an intact file."""
    stored = msgpack.decode(data, type=_StoredFile)
    return len(data) if stored.format_version == _PLAIN_VERSION else get_original_size(stored.content)


def _decode_file(key: str, data: bytes, value_type: type[Value]) -> list[Value] | None:
    """Return None if the file is damaged."""
    with contextlib.suppress(msgspec.DecodeError):
        stored = msgpack.decode(data, type=_StoredFile)
        LEDGER_ARCHIVE_FORMAT.check_version(stored.format_version, key, UnavailableError)
        if _compute_file_digest(stored.format_version, stored.content) == stored.digest:
            content = stored.content if stored.format_version == _PLAIN_VERSION else decompress_bytes(stored.content)
            return msgpack.decode(content, type=list[value_type])  # type: ignore[valid-type]
    return None
