"""Finds the records of the ingests that were open in a rolled-back state, so that a recovery can commit them.

Such an ingest may have been acknowledged after the snapshot, and this disk may have its last copy. If it was not, its
records are stored as they are after any lost reply.
"""

import asyncio
import contextlib
from dataclasses import dataclass
from pathlib import Path

import pyarrow as pa

from expunge.catalog import Catalog, get_ensemble_id, get_layouts, get_local_index
from expunge.control.state.entities import BatchRecord, encode_shard_indexes
from expunge.data.objects.batches import decode_listed_ranges, encode_batch, list_ranges, verify_batch
from expunge.data.records.schema import concatenate_records, select_record_columns
from expunge.data.tombstones.index import TombstoneIndex
from expunge.data.tombstones.sealing import RouteCipher
from expunge.errors import InvariantError, NotFoundError
from expunge.formats import BATCH_GROUP, Batch, create_object_key
from expunge.services.store.directory import ObjectDirectory
from expunge.services.store.references import get_group
from expunge.storage.bucket.objects import Bucket
from expunge.storage.disk.durability import create_disk_error
from expunge.storage.objects.files import get_object_path
from expunge.storage.objects.inventory import RecoverBatches, RecoveredBatches
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.partial_copies import get_partial_copy_key, split_partial_copy
from expunge.transport.frames import MAX_BODY_BYTES


@dataclass(frozen=True)
class BatchRecovery:
    directory: ObjectDirectory
    bucket: Bucket | None
    disk_id: str
    tombstone_key: bytes

    async def recover_batches(self, request: RecoverBatches) -> RecoveredBatches:
        await self.directory.is_indexed.wait()
        records = []
        for attempt_id in request.attempt_ids:
            # A power loss may have torn an unacknowledged batch or any partial copy.
            with contextlib.suppress(NotFoundError, InvariantError, ValueError):
                records.append(await self._recover_batch(attempt_id, request.catalog))
        return RecoveredBatches(self.disk_id, records)

    async def _recover_batch(self, attempt_id: int, catalog: Catalog) -> BatchRecord:
        key = create_object_key(BATCH_GROUP, attempt_id, "batch")
        try:
            data = await (self.bucket.read(key, 0, MAX_BODY_BYTES) if self.bucket else self._read_file(key))
        except NotFoundError:
            partial_copy = await self._read_file(get_partial_copy_key(key))
            data = await asyncio.to_thread(self._encode_partial_copy, partial_copy, catalog)
            # Each node has other ranges of the batch.
            record = await asyncio.to_thread(self._create_record, f"{key}-{self.disk_id}", data, catalog)
            await self.directory.write_group([(record.batch.object.reference, data)], IoClass.INGEST)
            return record
        return await asyncio.to_thread(self._create_record, key, data, catalog)

    async def _read_file(self, key: str) -> memoryview:
        if key not in self.directory.sizes.get(get_group(key), ()):
            raise NotFoundError(f"this disk has no copy of {key}")
        path = Path(get_object_path(self.directory.disk.path, key))
        try:
            return memoryview(await asyncio.to_thread(path.read_bytes))
        except OSError as error:
            raise create_disk_error(error) from error

    def _encode_partial_copy(self, partial_copy: memoryview, catalog: Catalog) -> memoryview:
        """Return a batch that gives the records of `partial_copy` to every ensemble of `catalog`."""
        layout = catalog.get_ensemble(None).specification.ensemble
        index, *parts = split_partial_copy(partial_copy)
        if not (ranges := decode_listed_ranges(index, parts, layout)):
            raise NotFoundError("the partial copy has no intact range")
        table = concatenate_records(select_record_columns(pa.table(item), layout) for item in ranges)
        tombstones = TombstoneIndex(self.tombstone_key)
        return encode_batch(table, get_layouts(catalog.ensembles), self.tombstone_key, tombstones, 0).data

    def _create_record(self, key: str, data: memoryview, catalog: Catalog) -> BatchRecord:
        """The batch counts as unfiltered, so every purge waits for its compaction."""
        batch_object = verify_batch(data, key, get_layouts(catalog.ensembles), catalog.last_id)
        local_indexes: dict[int, list[int]] = {}
        for shard_index in list_ranges(data[: batch_object.index_size]):
            local_indexes.setdefault(get_ensemble_id(shard_index), []).append(get_local_index(shard_index))
        routes = {ensemble_id: encode_shard_indexes(indexes) for ensemble_id, indexes in local_indexes.items()}
        sealed_routes = RouteCipher(self.tombstone_key).seal_routes(routes, key)
        return BatchRecord(Batch(0, batch_object), 0, b"", is_bulk=False, sealed_routes=sealed_routes)
