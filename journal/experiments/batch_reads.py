"""The CPU time to write 16 live batches and read them for 1,024 shards, with and without partial copies.

The 16 stores and their clients share this process. Run it from the repository's root, with PYTHONPATH=.
"""

import asyncio
import tempfile
import time
from pathlib import Path

import msgspec
import uvloop

from expunge.config import EnsembleConfig
from expunge.data.objects.batches import encode_batch
from expunge.data.records.json_records import decode_json_records
from expunge.data.tombstones.index import TombstoneIndex
from expunge.files.synthetic import SyntheticData
from expunge.formats import LedgerHead
from expunge.protocol import IngestAttempt
from expunge.services.gateway.batch_placement import BatchPlacement
from expunge.services.store.options import StoreOptions
from expunge.storage.objects.local_objects import LocalObjects
from expunge.storage.objects.protocol import ObjectRange
from tests.support.store_cluster import run_store_cluster

ENSEMBLE = EnsembleConfig(shard_count=1024)


async def main(directory):
    body = msgspec.json.encode({"records": SyntheticData(1, 0).generate_live(1000, 0).to_pylist()})
    batch = encode_batch(decode_json_records(body, ENSEMBLE), {0: ENSEMBLE}, bytes(16), TombstoneIndex(bytes(16)), 0)
    print(len(batch.data), "bytes in", len(batch.shard_ranges), "ranges")
    async with run_store_cluster(directory, 16, StoreOptions(reserve_bytes=0)) as cluster:
        cluster.is_leader_up = False
        clients, placement = [cluster.open_objects(index) for index in range(16)], BatchPlacement()
        disks = [LocalObjects(cluster.pool, node, str(directory / node.name)) for node in cluster.nodes]
        homes = [cluster.rank_indexes(f"shard-{index}/1-segment")[0] for index in range(1024)]
        for trial, protocol_version in enumerate([1, 2] * 3):
            start_seconds, remote_count = time.process_time(), 0
            for attempt_id in range(16 * trial + 1, 16 * trial + 17):
                key = f"batches/{attempt_id}-batch"
                attempt = IngestAttempt(attempt_id, LedgerHead(), cluster.nodes, protocol_version)
                placement.start_writes(clients[0], batch, key, attempt)
                reference, *_ = await asyncio.gather(clients[0].put(key, batch.data), *placement._writes)
                reads = [
                    clients[homes[index]].get_range(reference, item.offset, item.size, item.digest)
                    for index, item in batch.shard_ranges.items()
                    if not disks[homes[index]].read_range(ObjectRange(key, item.offset, item.size, item.digest))
                ]
                remote_count += len(await asyncio.gather(*reads))
            print(f"{protocol_version=}: {remote_count=}, {time.process_time() - start_seconds:.2f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        uvloop.run(main(Path(name)))
