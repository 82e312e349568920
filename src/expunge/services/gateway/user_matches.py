"""The records of a list of users, and how many each has, before an erasure and in its results."""

import asyncio
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from expunge.catalog import EnsembleDefinition
from expunge.data.kernels.columns import get_hashes
from expunge.data.tombstones.index import TombstoneIndex, compute_tombstones
from expunge.data.tombstones.sorted_index import NOT_FOUND, create_sorted_index
from expunge.errors import InvalidInputError, NotFoundError, UnavailableError
from expunge.formats import ErasureDetails, LedgerErasure
from expunge.privacy.bodies import UserMatches
from expunge.privacy.receipts import ErasureOutcome
from expunge.protocol import GetLedgerHead, ShardSnapshot
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.shards import ShardService
from expunge.services.object_access import BlockingObjectAccess
from expunge.training.batch_reader import BatchIndexCache
from expunge.training.manifests import read_manifest
from expunge.training.shard_records import ShardReader

# Of all requests to one UserReader. It leaves pins and threads for exports and erasures.
MAX_CONCURRENT_SHARDS = 4
# From this many users of one shard on, few segments hold none of them, so reading the user filters saves nothing.
MIN_UNFILTERED_USER_COUNT = 32


class HashedUsers(NamedTuple):
    """Distinct users, and for each id of the request its index among them."""

    hashes: np.ndarray
    # Local to `ensemble`.
    shard_indexes: np.ndarray
    request_indexes: np.ndarray
    ensemble: EnsembleDefinition

    def create_matches(
        self, counts: np.ndarray, tombstones: TombstoneIndex, sequence: int, erasure_id: str | None = None
    ) -> UserMatches:
        """`counts` has one item for each distinct user.

        A user is already erased if the user's first erasure through `sequence` is not `erasure_id`, of that entry.
        """
        matches = tombstones.match_records(self.hashes, None, sequence)
        is_erased = ~matches.create_remaining_mask(len(self.hashes))
        if erasure_id is not None:
            positions = matches.positions[:, 0]
            first_ids = tombstones.map_erasure_ids(positions, sequence - 1, sequence)
            is_erased[matches.rows] = [first_ids.get(position) != erasure_id for position in positions.tolist()]
        indexes = self.request_indexes
        return UserMatches(counts[indexes].tolist(), is_erased[indexes].tolist(), int(counts.sum()))


def hash_users(user_ids: Sequence[str], context: GatewayContext, ensemble: EnsembleDefinition) -> HashedUsers:
    indexes: dict[str, int] = {}
    request_indexes = np.array([indexes.setdefault(user_id, len(indexes)) for user_id in user_ids])
    tombstones, shard_indexes = compute_tombstones(
        list(indexes), [None] * len(indexes), context.tombstone_key, ensemble.specification.ensemble
    )
    return HashedUsers(
        np.ascontiguousarray(tombstones.view(np.uint64)[:, :2]), shard_indexes, request_indexes, ensemble
    )


def select_results(
    users: HashedUsers, erasure: LedgerErasure, details: ErasureDetails, tombstones: TombstoneIndex
) -> UserMatches:
    """Return what the retrained `erasure` removed of each of `users`."""
    words = np.frombuffer(erasure.tombstones, "<u8").reshape(-1, 4)
    is_whole_user = ~words[:, 2:].any(axis=1)
    positions = create_sorted_index(words[is_whole_user, :2]).find_positions(users.hashes)
    if len(missing_indexes := np.flatnonzero(positions[users.request_indexes] == NOT_FOUND)):
        raise InvalidInputError(f"user_ids[{missing_indexes[0]}]: the erasure does not name this user")
    counts = ErasureOutcome(erasure, details, tombstones.key).match_counts[is_whole_user][positions]
    if (counts < 0).any():
        raise InvalidInputError(f"the erasure is {details.status.get_state()}, and a shard has reported no counts")
    return users.create_matches(counts, tombstones, details.status.sequence, erasure.id)


def iterate_user_records(reader: ShardReader, user_hashes: np.ndarray, columns: Sequence[str]) -> Iterator[pa.Table]:
    """Yield `user_hash` and `columns` of the remaining records of the distinct users in `user_hashes`."""
    is_filtered = len(user_hashes) < MIN_UNFILTERED_USER_COUNT
    partitions = reader.find_user_partitions(user_hashes) if is_filtered else reader.positions
    users = create_sorted_index(user_hashes)
    for table in reader.iterate_remaining_records(partitions, ["user_hash", *columns]):
        yield table.filter(users.find_positions(get_hashes(table["user_hash"])) != NOT_FOUND)


class UserReader:
    """Reads the records of given users. Each shard is read at its own time."""

    def __init__(self, context: GatewayContext, shards: ShardService) -> None:
        self._context = context
        self._shards = shards
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_SHARDS)

    async def preview_erasure(self, users: HashedUsers, part_index: int, part_count: int) -> UserMatches:
        """Count the records that an erasure of `users` would remove now. It decodes no message text of a segment.

        The count is 0 for a user whose shard index is not `part_index` modulo `part_count`.
        """
        counts = np.zeros(len(users.hashes), np.int64)

        def count_records(reader: ShardReader, shard_index: int) -> None:
            user_indexes = np.flatnonzero(users.shard_indexes == shard_index)
            index = create_sorted_index(users.hashes[user_indexes])
            for table in iterate_user_records(reader, users.hashes[user_indexes], []):
                positions = index.find_positions(get_hashes(table["user_hash"]))
                counts[user_indexes] += np.bincount(positions, minlength=len(user_indexes))

        # `erase --file` starts with a preview, so this must not wait until a restore's records have been copied.
        shard_indexes = [index for index in np.unique(users.shard_indexes).tolist() if index % part_count == part_index]
        await self.read_shards(users.ensemble, shard_indexes, count_records)
        head = await self._context.leader.call(GetLedgerHead())
        return users.create_matches(counts, await self._context.tombstones.load_index(head), head.sequence)

    async def preview_records(self, user_ids: Sequence[str], record_ids: Sequence[str]) -> UserMatches:
        """Like `preview_erasure`, for the erasure of single records. It takes canonical ids."""
        context = self._context
        users = await asyncio.to_thread(hash_users, user_ids, context, await context.fetch_ensemble())
        counts = dict.fromkeys(keys := list(zip(users.request_indexes.tolist(), record_ids, strict=True)), 0)
        user_index, record_column = create_sorted_index(users.hashes), pa.array(record_ids, pa.large_string())

        def count_records(reader: ShardReader, shard_index: int) -> None:
            for table in iterate_user_records(reader, users.hashes[users.shard_indexes == shard_index], ["record_id"]):
                user_indexes = user_index.find_positions(get_hashes(table["user_hash"])).tolist()
                for key in filter(counts.__contains__, zip(user_indexes, table["record_id"].to_pylist(), strict=True)):
                    counts[key] += 1

        await self.read_shards(users.ensemble, np.unique(users.shard_indexes).tolist(), count_records)
        head = await context.leader.call(GetLedgerHead())
        tombstones = await context.tombstones.load_index(head)
        matches = tombstones.match_records(users.hashes[users.request_indexes], record_column, head.sequence)
        is_erased = ~matches.create_remaining_mask(len(keys))
        return UserMatches([counts[key] for key in keys], is_erased.tolist(), sum(counts.values()))

    async def read_records(self, users: HashedUsers, columns: Sequence[str]) -> list[pa.Table]:
        """Return `columns` of the remaining records of `users`."""
        tables: list[pa.Table] = []

        def collect_records(reader: ShardReader, shard_index: int) -> None:
            tables.extend(iterate_user_records(reader, users.hashes[users.shard_indexes == shard_index], columns))

        await self.read_shards(
            users.ensemble, np.unique(users.shard_indexes).tolist(), collect_records, needs_all_records=True
        )
        return tables

    async def read_shards(
        self,
        ensemble: EnsembleDefinition,
        shard_indexes: Sequence[int],
        read_shard: Callable[[ShardReader, int], None],
        *,
        needs_all_records: bool = False,
    ) -> None:
        """Call `read_shard` in a thread for each of the local `shard_indexes`."""
        context, batch_indexes, pending_indexes = self._context, BatchIndexCache(), list(shard_indexes)

        def open_shard(
            shard_index: int, snapshot: ShardSnapshot, tombstones: TombstoneIndex, objects: BlockingObjectAccess
        ) -> None:
            manifest, layout = read_manifest(snapshot, objects), ensemble.specification.ensemble
            reader = ShardReader(snapshot, manifest, objects, tombstones, layout, batch_indexes)
            read_shard(reader, shard_index)

        async def read_pending_shards() -> None:
            while pending_indexes:
                shard_index = pending_indexes.pop()
                global_index = ensemble.shard_indexes[shard_index]
                async with (
                    self._semaphore,
                    self._shards.pin_shard(global_index, needs_all_records=needs_all_records) as pin,
                ):
                    tombstones = await context.tombstones.load_index(pin.snapshot.ledger_head)
                    await self._shards.run_reader(partial(open_shard, shard_index, pin.snapshot, tombstones))

        workers = [asyncio.create_task(read_pending_shards()) for _ in range(MAX_CONCURRENT_SHARDS)]
        try:
            await asyncio.gather(*workers)
        except NotFoundError:
            if (await context.fetch_catalog()).find_ensemble(ensemble.id) is not None:
                raise
            raise UnavailableError(f"ensemble {ensemble.name} was deleted during the request; repeat it") from None
        finally:
            for worker in workers:
                worker.cancel()
