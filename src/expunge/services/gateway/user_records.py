"""Reads the remaining records of one user, for an access request."""

import asyncio

import numpy as np
import pyarrow as pa

from expunge.config import EnsembleConfig
from expunge.data.arrow_records import encode_arrow_records
from expunge.data.columns import get_hashes
from expunge.data.records import concatenate_records, get_record_schema, select_record_columns
from expunge.data.tombstones import TombstoneIndex
from expunge.protocol import ShardSnapshot
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.shards import ShardService
from expunge.services.gateway.user_matches import hash_users
from expunge.services.object_access import BlockingObjectAccess
from expunge.training.batch_reader import BatchIndexCache
from expunge.training.manifests import read_manifest
from expunge.training.objects import ObjectAccess
from expunge.training.shard_records import ShardReader


def read_user_records(
    user_hashes: np.ndarray,
    snapshot: ShardSnapshot,
    objects: ObjectAccess,
    tombstones: TombstoneIndex,
    ensemble: EnsembleConfig,
) -> pa.Table:
    """Return the records of the one user in `user_hashes` (uint64[1, 2]), oldest first."""
    schema = get_record_schema(ensemble)
    reader = ShardReader(snapshot, read_manifest(snapshot, objects), objects, tombstones, ensemble, BatchIndexCache())
    tables = [schema.empty_table()]
    for table in reader.iterate_remaining_records(
        reader.find_user_partitions(user_hashes), [*schema.names, "revision", "user_hash"]
    ):
        is_selected = (get_hashes(table["user_hash"]) == user_hashes).all(axis=1)
        tables.append(select_record_columns(table.filter(is_selected), ensemble))
    return concatenate_records(tables).sort_by("created_at")


async def export_user_records(context: GatewayContext, shards: ShardService, user_id: str) -> memoryview:
    """Return the records of the canonical `user_id` as an Arrow IPC stream."""
    ensemble = await context.fetch_ensemble()
    users = hash_users([user_id], context, ensemble)
    objects = BlockingObjectAccess(context.objects, asyncio.get_running_loop())
    async with shards.pin_shard(ensemble.shard_indexes[users.shard_indexes[0]], needs_all_records=True) as pin:
        tombstones = await context.tombstones.load_index(pin.snapshot.ledger_head)
        arguments = (users.hashes, pin.snapshot, objects, tombstones, ensemble.specification.ensemble)
        return await asyncio.to_thread(lambda: encode_arrow_records(read_user_records(*arguments)))
