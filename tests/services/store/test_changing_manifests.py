"""Repair and the sweep make progress while ingest replaces manifests faster than a slow link transfers objects."""

import asyncio
import itertools

import pytest

from expunge.config import NodeConfig
from expunge.errors import ObjectUnavailableError
from expunge.formats import ObjectReference
from expunge.protocol import PlacedNode, ShardReferences, SweepView
from expunge.services.store import sweeper
from expunge.services.store.directory import ObjectDirectory
from expunge.services.store.references import References
from expunge.services.store.repairer import Repairer
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.io_classes import IoClass
from tests.support.store_cluster import FAST_OPTIONS, put_shard


class Peers:
    """The objects of the other stores, and the views of the leader. `before_read` is awaited with each key."""

    def __init__(self):
        self.references, self.objects, self.shards, self.before_read = References(), {}, {}, None
        self.attempt_ids = itertools.count(1)

    async def put(self, key, data):
        self.objects[key] = data
        return ObjectReference(key, len(data), compute_digest(data))

    async def get(self, reference):
        if self.before_read:
            await self.before_read(reference.key)
        if reference.key not in self.objects:
            raise ObjectUnavailableError("no peer has a copy")
        return self.objects[reference.key]

    async def commit_shard(self, shard_index, kept_segments=()):
        """Commit a new manifest and a new segment beside `kept_segments`. Return that segment."""
        attempt_id, group = next(self.attempt_ids), f"shard-{shard_index}"
        segment = await self.put(f"{group}/{attempt_id}-segment", b"records")
        data = self.objects.pop((await put_shard(self, attempt_id, [*kept_segments, segment])).manifest.key)
        self.shards[shard_index] = ShardReferences(
            shard_index, await self.put(f"{group}/{attempt_id}-manifest", data), None
        )
        view = SweepView(1, attempt_id, attempt_id, [], list(self.shards.values()), [], [PlacedNode("node-0")])
        self.references.apply_view(view)
        return segment


@pytest.fixture
def peers():
    return Peers()


@pytest.fixture
async def directory(tmp_path, peers):
    directory = ObjectDirectory(str(tmp_path / "objects"), peers.references, FAST_OPTIONS)
    await directory.open()
    yield directory
    await directory.close()


def create_repairer(peers, directory):
    return Repairer(NodeConfig("node-0"), directory, peers.references, peers, None, FAST_OPTIONS)


async def test_segment_is_stored_although_each_transfer_outlasts_a_manifest(peers, directory):
    async def replace_manifest(key):
        if key == base.key:
            await peers.commit_shard(0, [base])

    base, peers.before_read = await peers.commit_shard(0), replace_manifest
    await create_repairer(peers, directory)._repair_groups()
    assert directory.has_copy(base)


async def test_store_catches_up_although_a_segment_is_replaced_before_its_pull(peers, directory):
    async def replace_segment(key):
        if key == old_segment.key:
            new_segments.append(await peers.commit_shard(0))

    old_segment, new_segments, peers.before_read = await peers.commit_shard(0), [], replace_segment
    await (repairer := create_repairer(peers, directory))._repair_groups()
    assert repairer.catch_up.is_finished and directory.has_copy(new_segments[-1])


async def test_store_does_not_catch_up_without_the_successor_of_a_segment(peers, directory):
    async def replace_segment(key):
        if key == old_segment.key:
            del peers.objects[(await peers.commit_shard(0)).key]

    old_segment, peers.before_read = await peers.commit_shard(0), replace_segment
    await (repairer := create_repairer(peers, directory))._repair_groups()
    assert repairer.catch_up.wait_reason


async def test_sweep_after_a_start_reads_every_manifest_although_a_busy_shard_fills_its_time(
    peers, directory, monkeypatch, caplog
):
    async def allow_one_read(key):
        read_keys.append(key)
        if len(read_keys) > 1:
            timeouts[-1].reschedule(0)
            await asyncio.Future()

    def create_timeout(seconds, create_real_timeout=asyncio.timeout):
        timeouts.append(create_real_timeout(None))
        return timeouts[-1]

    old_segment, read_keys, timeouts = await peers.commit_shard(0), [], []
    await peers.references.get_group("shard-0").read_manifests(peers)
    await directory.write_group([(old_segment, b"records")], IoClass.REPAIR)
    for shard_index in (1, 2):
        await peers.commit_shard(shard_index)
    monkeypatch.setattr(sweeper, "_WORKER_COUNT", 1)
    monkeypatch.setattr(asyncio, "timeout", create_timeout)
    peers.before_read, store_sweeper = allow_one_read, sweeper.Sweeper(directory, peers.references, peers)
    for _ in range(4):
        read_keys.clear()
        await peers.commit_shard(0)
        position = await store_sweeper.sweep()
    assert not directory.has_copy(old_segment) and position == (1, peers.references.view.round)
    assert f"{old_segment.key} awaits a read of every shard's manifest" in caplog.text


async def test_third_copy_is_accepted_after_its_commit(peers, directory):
    references = [await peers.commit_shard(0), peers.shards[0].manifest]
    await directory.write_group([(item, peers.objects[item.key]) for item in references], IoClass.INGEST)
    assert all(map(directory.has_copy, references))
