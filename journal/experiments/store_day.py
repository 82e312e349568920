"""Measures the CPU time of one real store under the views and the writes of the large profile's ordinary day.

PYTHONPATH=. python journal/experiments/store_day.py VIEWS_PER_SECOND
The leader is scripted, the 47 peers answer every probe, and the writes pass through no socket.
"""

import asyncio
import contextlib
import itertools
import sys
import tempfile
import time
from array import array
from unittest.mock import AsyncMock

import msgspec
import uvloop
from blake3 import blake3

from expunge.cluster.credentials import generate_secrets
from expunge.cluster.ports import reserve_ports
from expunge.config import ClusterConfig, Config, ProcessSettings
from expunge.control.replicas import get_layout
from expunge.data.objects.shard_manifest import Partition, Segment, ShardManifest
from expunge.format_versions import MANIFEST_FORMAT
from expunge.formats import ByteRange, ObjectReference
from expunge.protocol import PlacedNode, PollSweep, ShardReferences, SweepDelta, SweepView
from expunge.services.store.options import StoreOptions
from expunge.services.store.repairer import Repairer
from expunge.services.store.server import Store
from expunge.services.sums.protocol import GetClusterLayout
from expunge.storage.objects.io_classes import IoClass
from expunge.transport.secrets_file import create_internal_pool

VIEWS_PER_SECOND = float(sys.argv[1])
NODE_COUNT, SHARD_COUNT, SEGMENT_COUNT, JOBS_PER_SECOND, BATCHES_PER_SECOND, BATCH_COUNT = 48, 4096, 36, 175, 5, 130
# The scrub pauses as long after this as after a smaller file.
SEGMENT_DATA = bytes(64 * 1024)
MEASURED_SECONDS = 20


def create_object(key: str, data: bytes) -> tuple[ObjectReference, bytes]:
    return ObjectReference(key, len(data), blake3(data).digest()), data


def create_node(index: int, base_port: int) -> PlacedNode:
    codes = [3 * shard + index % 3 for shard in range(index // 3, SHARD_COUNT, NODE_COUNT // 3)]
    return PlacedNode(f"n{index}", "127.0.0.1", base_port, f"z{index % 3}", ((0, array("H", codes).tobytes()),))


class ScriptedLeader:
    def __init__(self, nodes: list[PlacedNode]) -> None:
        self.store: Store
        self.nodes, self.round, self.attempt_id, self.cpu_seconds = nodes, 0, 0, 0.0
        self.shards: dict[int, ShardReferences] = {}
        self.segments: dict[int, list[ObjectReference]] = {}
        self.batches: list[ObjectReference] = []
        self.changed_indexes: set[int] = set()
        self.sent_batches: set[ObjectReference] = set()

    async def write_objects(self, objects: list[tuple[ObjectReference, bytes]], group: str) -> None:
        if "n0" in get_layout(self.nodes).select_owners(group):
            await self.store._directory.write_group(objects, IoClass.INGEST)

    async def run_job(self, index: int, attempt_id: int) -> None:
        group, is_owned = f"shard-{index}", index % (NODE_COUNT // 3) == 0
        model, manifest = (ObjectReference(f"{group}/{attempt_id}-{name}", 1, bytes(32)) for name in ("model", "m"))
        if is_owned:
            kept = self.segments.get(index, [])[:-1]
            keys = (f"{group}/{attempt_id}-segment{number}" for number in range(len(kept), SEGMENT_COUNT))
            objects = [create_object(key, SEGMENT_DATA) for key in keys]
            self.segments[index] = kept + [reference for reference, _ in objects]
            partitions = [Partition(Segment(item, ByteRange(0, 0, b""), 1, [0], [0])) for item in self.segments[index]]
            data = msgspec.msgpack.encode(ShardManifest(MANIFEST_FORMAT.version, index, 0, [], [], partitions))
            objects += [create_object(model.key, b"m"), create_object(f"{group}/{attempt_id}-manifest", data)]
            (model, _), (manifest, _) = objects[-2:]
            await self.write_objects(objects, group)
        self.shards[index] = ShardReferences(index, manifest, model)
        self.changed_indexes.add(index)

    async def run_jobs(self, job_count: int, indexes: "itertools.cycle[int]") -> None:
        attempt_id = self.attempt_id + 1
        for index in itertools.islice(indexes, job_count):
            await self.run_job(index, attempt_id)
        batch = create_object(f"batches/{attempt_id}-batch", SEGMENT_DATA)
        await self.write_objects([batch], batch[0].key)
        await self.store._directory.write_group(
            [create_object(f"partial-batches/{attempt_id}-batch", SEGMENT_DATA)], None
        )
        self.batches, self.attempt_id = [*self.batches[-BATCH_COUNT:], batch[0]], attempt_id

    async def answer_poll(self, request: PollSweep) -> SweepView:
        await asyncio.sleep(1 / VIEWS_PER_SECOND)
        self.round += 1
        is_delta = request.known_round == self.round - 1 > 0
        indexes = self.changed_indexes if is_delta else self.shards
        batches = [batch for batch in self.batches if not is_delta or batch not in self.sent_batches]
        dropped_batches = frozenset(self.sent_batches.difference(self.batches))
        delta = SweepDelta(self.round - 1, frozenset(indexes), dropped_batches) if is_delta else None
        shards, nodes = [self.shards[index] for index in indexes], [] if is_delta else self.nodes
        self.changed_indexes, self.sent_batches = set(), set(self.batches)
        return SweepView(1, self.round, self.attempt_id, [], shards, batches, nodes, delta=delta)


async def main(directory: str, base_port: int) -> None:
    Repairer._confirm_copies = AsyncMock(return_value=[])
    nodes = [create_node(index, base_port) for index in range(NODE_COUNT)]
    node, secrets, leader, stop = nodes[0].get_config(), generate_secrets(), ScriptedLeader(nodes), asyncio.Event()
    config = Config(cluster=ClusterConfig(nodes=(node,)))
    settings = ProcessSettings(role="store", node=node, node_directory=directory, config=config, secrets=secrets)
    options = StoreOptions(cache_bytes=16 * 1024**3, scrub_pause_seconds=1)
    leader.store = store = Store(settings, create_internal_pool(settings), leader.answer_poll, options)
    running, indexes = asyncio.create_task(store.run(stop)), itertools.cycle(range(SHARD_COUNT))
    await store._service.is_swept.wait()
    await leader.run_jobs(SHARD_COUNT, indexes)
    await asyncio.sleep(3)
    print("measuring", flush=True)
    start_time, start_cpu_seconds, start_round = time.monotonic(), time.process_time(), leader.round
    for step in range(MEASURED_SECONDS * BATCHES_PER_SECOND):
        await asyncio.sleep(start_time + step / BATCHES_PER_SECOND - time.monotonic())
        await leader.run_jobs(JOBS_PER_SECOND // BATCHES_PER_SECOND, indexes)
        if step % BATCHES_PER_SECOND == 0:
            keys = frozenset(shard.model.key for shard in leader.shards.values())
            msgspec.msgpack.encode(await store._get_cluster_layout(GetClusterLayout(keys)))
    share = (time.process_time() - start_cpu_seconds) / (time.monotonic() - start_time)
    print(f"{share:.1%} of a core, with {leader.round - start_round} views", flush=True)
    stop.set()
    await running


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory, contextlib.ExitStack() as reservations:
        uvloop.run(main(f"{temporary_directory}/node", reserve_ports(1, reservations)))
