"""Sends each node the new records of the shards that it owns, so that its jobs read only local files.

A live batch has a few records of each of hundreds of shards. Writing one file to each node costs far less than the
remote reads of those ranges, or than a durable object for each shard. journal/decisions/ingest-placement.md has the
figures.
"""

import asyncio
import contextlib
from collections import defaultdict

from expunge.control.replicas import ReplicaLayout, get_layout, get_placement_group
from expunge.data.objects.batches import EncodedBatch
from expunge.errors import ExpungeError
from expunge.formats import ByteRange, get_shard_group
from expunge.protocol import IngestAttempt
from expunge.storage.objects.interface import ObjectStore
from expunge.storage.objects.partial_copies import encode_partial_copy, get_partial_copy_key

# A node runs the jobs of a third of the shards that it owns, so with fewer ranges a copy saves no call.
MIN_RANGE_COUNT = 4
# The ranges of a larger batch are worth a call each, and its copies would double the writes of a bulk import.
MAX_BATCH_BYTES = 8 * 1024**2
WRITE_TIMEOUT_SECONDS = 2


def select_partial_ranges(batch: EncodedBatch, key: str, layout: ReplicaLayout) -> dict[str, list[ByteRange]]:
    """Return the ranges of each node's partial copy. The owners of the whole batch need none."""
    ranges: dict[str, list[ByteRange]] = defaultdict(list)
    for shard_index, shard_range in batch.shard_ranges.items():
        for name in layout.select_owners(get_shard_group(shard_index)):
            ranges[name].append(shard_range)
    batch_owner_names = layout.select_owners(get_placement_group(key))
    return {
        name: [ByteRange(0, batch.index_size, batch.index_digest), *node_ranges]
        for name, node_ranges in ranges.items()
        if len(node_ranges) >= MIN_RANGE_COUNT and name not in batch_owner_names
    }


class BatchPlacement:
    def __init__(self) -> None:
        self._writes: set[asyncio.Task[None]] = set()

    def start_writes(self, objects: ObjectStore, batch: EncodedBatch, key: str, attempt: IngestAttempt) -> None:
        """Nothing waits for the writes, so a slow or dead node does not delay ingest."""
        if len(batch.data) > MAX_BATCH_BYTES:
            return

        async def write_copy(node_name: str, ranges: list[ByteRange]) -> None:
            with contextlib.suppress(ExpungeError, TimeoutError):
                async with asyncio.timeout(WRITE_TIMEOUT_SECONDS):
                    data = encode_partial_copy(batch.data, ranges)
                    await objects.put_on_node(node_name, get_partial_copy_key(key), data)

        for node_name, ranges in select_partial_ranges(batch, key, get_layout(attempt.nodes)).items():
            write = asyncio.create_task(write_copy(node_name, ranges))
            self._writes.add(write)
            write.add_done_callback(self._writes.discard)
