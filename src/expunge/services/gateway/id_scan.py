"""What a cluster knows about the spellings of its stored user ids, so that an erasure need not read records.

Damaged ids are refused at ingest, so only two things remain to know (journal/decisions/damaged-id-scan.md):

- Under `auto`, whether phone numbers are stored with their sign, without it, or both. An ingest records its signs in
  the metadata store before it commits its batch.
- In a cluster without `has_checked_ids`, which users have records under a damaged spelling.

A scan of all stored ids finds both. It runs once in each epoch that needs it, because a recovery may bring records
back without their metadata. The gateways share it through one key for each shard.
"""

import asyncio
import contextlib
import logging
import random
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from blake3 import blake3

from expunge.catalog import EnsembleDefinition
from expunge.data.records.id_columns import match_phone_numbers, normalize_id_column
from expunge.data.records.id_repairs import list_intended_ids
from expunge.data.records.ids import FREE_FORM_TYPES
from expunge.data.tombstones.keys import derive_key
from expunge.errors import UnavailableError
from expunge.formats import EPOCH_SHIFT, VERSION_CHECKSUM_KEY, VERSION_KEY, Message
from expunge.protocol import GetVersionHistory
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.grouping import GroupQueue, convert_exception
from expunge.services.gateway.user_matches import UserReader
from expunge.storage.metadata.backends import open_metadata_store
from expunge.storage.metadata.interface import MetadataStore
from expunge.storage.metadata.version_header import DamagedHeaderError, decode_version_header
from expunge.training.shard_records import ShardReader

logger = logging.getLogger(__name__)

# The prefix of a phone number -> the key that exists once such an id may be stored.
SIGN_KEYS = {"+": "id-scan/signed", "": "id-scan/unsigned"}
SHARD_KEY_FORMAT = "id-scan/shard/{}"
# A shard with more damaged ids is read for every erasure.
MAX_SHARD_HASH_COUNT = 1024
RETRY_SECONDS = 1
_HASH_BYTES = 8
_MAX_QUEUED_READS = 1_000_000


class ShardScan(Message, frozen=True):
    epoch: int
    ensemble_id: int
    # Keyed hashes of the ids that the shard's damaged ids stand for. None: more than MAX_SHARD_HASH_COUNT.
    id_hashes: frozenset[bytes] | None


@dataclass
class ScanResult:
    epoch: int
    ensemble_id: int
    # Local shard index -> `ShardScan.id_hashes`, for the shards that have damaged ids.
    id_hashes: dict[int, frozenset[bytes] | None] = field(default_factory=dict)


class StoredSigns(NamedTuple):
    epoch: int
    # Keys of SIGN_KEYS.
    signs: frozenset[str]
    # False: the scan of `epoch` is missing, so `signs` has every sign.
    is_complete: bool


class IdScan:
    def __init__(self, context: GatewayContext, reader: UserReader) -> None:
        self._context = context
        self._reader = reader
        self._hash_key = derive_key(context.tombstone_key, "id scan", 32)
        self._store: MetadataStore | None = None
        self._store_lock = asyncio.Lock()
        self._reads: GroupQueue[None, StoredSigns] = GroupQueue(self._read_group, _MAX_QUEUED_READS, _MAX_QUEUED_READS)
        # Pairs of an epoch and a sign.
        self._written_signs: set[tuple[int, str]] = set()
        self._result: ScanResult | None = None
        self._last_error = "it is still running"
        self._is_due = asyncio.Event()
        self._attempt_ended = asyncio.Event()
        self.tracks_signs = context.ensemble.user_id_type == "auto"
        self.has_unchecked_ids = (
            context.ensemble.user_id_type in FREE_FORM_TYPES and not context.ensemble.has_checked_ids
        )

    async def run_scans(self) -> None:
        """Answer `read_signs`, and scan whenever a result is missing."""
        if self.has_unchecked_ids and not self._context.settings.is_restoring:
            self._is_due.set()
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._reads.process_groups())
                while await self._is_due.wait():
                    await self._attempt_scan()
        finally:
            if self._store:
                await self._store.close()

    async def record_signs(self, user_ids: pa.ChunkedArray, epoch: int) -> None:
        """Make it durable that the phone numbers among `user_ids` may be stored in `epoch`."""
        signs = [sign for sign in SIGN_KEYS if self.tracks_signs and (epoch, sign) not in self._written_signs]
        if signs and (signs := await asyncio.to_thread(_select_signs, user_ids, signs)):
            await (await self._open_store()).compare_and_write({}, {SIGN_KEYS[sign]: b"1" for sign in signs})
            self._written_signs.update((epoch, sign) for sign in signs)

    def get_written_signs(self) -> set[str]:
        return {sign for _, sign in self._written_signs}

    async def read_signs(self) -> StoredSigns:
        """Return the current epoch, and at least the signs of all phone numbers that were stored before this call."""
        return await self._reads.submit_item(None, 1)

    def get_result(self, epoch: int) -> ScanResult | None:
        """Return the result of the scan of `epoch`, or else None after requesting that scan."""
        if self._result and self._result.epoch == epoch:
            return self._result
        self._is_due.set()
        return None

    async def wait_for_result(self, epoch: int) -> ScanResult:
        """Raise UnavailableError if the next attempt of the scan fails."""
        if self.get_result(epoch) is None:
            await self._attempt_ended.wait()
        if (result := self.get_result(epoch)) is None:
            raise UnavailableError(f"the scan of the stored ids has not finished: {self._last_error}")
        return result

    async def list_shards(self, result: ScanResult, user_ids: Iterable[str]) -> list[int]:
        """Return the shards of `result` that may hold a damaged spelling of one of the canonical `user_ids`."""
        hashes = await asyncio.to_thread(lambda: set(map(self._hash_id, user_ids))) if result.id_hashes else set()
        return [index for index, items in result.id_hashes.items() if items is None or not hashes.isdisjoint(items)]

    def iterate_damaged_ids(self, user_ids: pa.ChunkedArray) -> Iterator[tuple[str, int, set[str]]]:
        """Yield each damaged id among the stored `user_ids`, its record count, and the ids that it may stand for."""
        id_type = self._context.ensemble.user_id_type
        ids, counts = user_ids.cast(pa.large_string()).value_counts().flatten()
        for row in np.flatnonzero(normalize_id_column(ids, id_type)[0].is_null()):
            yield ids[row].as_py(), counts[row].as_py(), list_intended_ids(ids[row].as_py(), id_type)

    def _hash_id(self, user_id: str) -> bytes:
        return blake3(user_id.encode(), key=self._hash_key).digest(_HASH_BYTES)

    async def _open_store(self) -> MetadataStore:
        """Most clusters never need it. Opening it may import gRPC, which would stall the event loop."""
        async with self._store_lock:
            self._store = self._store or await asyncio.to_thread(open_metadata_store, self._context.settings)
            return self._store

    async def _read_group(self, group: list[None]) -> list[StoredSigns]:
        # The scan writes the signs, so only a result from before the read shows that they are complete.
        result = self._result
        keys = [VERSION_KEY, VERSION_CHECKSUM_KEY, *SIGN_KEYS.values()]
        header, checksum, *values = await (await self._open_store()).read(keys)
        try:
            epoch = decode_version_header(header, checksum).version >> EPOCH_SHIFT
        except DamagedHeaderError:
            epoch = (await self._context.leader.call(GetVersionHistory())).version >> EPOCH_SHIFT
        is_complete = (epoch == 0 and not self.has_unchecked_ids) or (result is not None and result.epoch == epoch)
        signs = frozenset(sign for sign, value in zip(SIGN_KEYS, values, strict=True) if value or not is_complete)
        if not is_complete:
            self._is_due.set()
        return [StoredSigns(epoch, signs, is_complete)] * len(group)

    async def _attempt_scan(self) -> None:
        has_failed = False
        try:
            self._result = await self._scan_ensemble()
            self._is_due.clear()
        except Exception as error:
            self._last_error, has_failed = str(convert_exception(error)), True
        self._attempt_ended.set()
        self._attempt_ended = asyncio.Event()
        if has_failed:
            await asyncio.sleep(RETRY_SECONDS)

    async def _scan_ensemble(self) -> ScanResult:
        """Scan the shards that no gateway has scanned in this epoch, in an order that other gateways do not share."""
        ensemble = await self._context.fetch_ensemble()
        result = ScanResult((await self.read_signs()).epoch, ensemble.id)
        shard_indexes = list(range(len(ensemble.shard_indexes)))
        random.shuffle(shard_indexes)
        for shard_index in shard_indexes:
            id_hashes = (await self._fetch_shard_scan(ensemble, shard_index, result.epoch)).id_hashes
            if id_hashes is None or id_hashes:
                result.id_hashes[shard_index] = id_hashes
        if result.id_hashes:
            fields = {"shard_count": len(result.id_hashes)}
            logger.warning("records are stored under damaged user ids, which `expunge check-ids` lists", extra=fields)
        return result

    async def _fetch_shard_scan(self, ensemble: EnsembleDefinition, shard_index: int, epoch: int) -> ShardScan:
        store, key = await self._open_store(), SHARD_KEY_FORMAT.format(shard_index)
        (value,) = await store.read([key])
        with contextlib.suppress(msgspec.DecodeError):
            scan = msgspec.msgpack.decode(value or b"", type=ShardScan)
            if (scan.epoch, scan.ensemble_id) == (epoch, ensemble.id):
                return scan
        signs, hashes = set[str](), set[bytes]()

        def scan_shard(reader: ShardReader, shard_index: int) -> None:
            for table in reader.iterate_remaining_records(reader.positions, ["user_id"]):
                signs.update(_select_signs(table["user_id"], SIGN_KEYS.keys() - signs))
                if self.has_unchecked_ids and len(hashes) <= MAX_SHARD_HASH_COUNT:
                    for _, _, intended_ids in self.iterate_damaged_ids(table["user_id"]):
                        hashes.update(map(self._hash_id, intended_ids))

        await self._reader.read_shards(ensemble, [shard_index], scan_shard, needs_all_records=True)
        scan = ShardScan(epoch, ensemble.id, frozenset(hashes) if len(hashes) <= MAX_SHARD_HASH_COUNT else None)
        await store.compare_and_write(
            {}, {key: msgspec.msgpack.encode(scan)} | {SIGN_KEYS[sign]: b"1" for sign in signs}
        )
        return scan


def _select_signs(user_ids: pa.ChunkedArray, signs: Iterable[str]) -> list[str]:
    """Return those of `signs` with which a phone number among `user_ids` starts."""
    numbers = user_ids.filter(pc.ascii_is_decimal(pc.ascii_ltrim(user_ids, "+")))
    return [sign for sign in signs if len(numbers) and pc.any(match_phone_numbers(numbers, sign)).as_py()]
