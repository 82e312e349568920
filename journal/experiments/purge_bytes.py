"""Print what a series of purges of a production shard writes to the device, with real jobs and the store's own code.

The file system is a journaled ext4 on a loop device. Megabytes are those of three copies, and operations those of one.
It needs root. Run it from the repository root: python -m journal.experiments.purge_bytes [GAP_KIB...]
"""

import asyncio
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa

from expunge.data.records.schema import validate_records
from expunge.files.synthetic import SyntheticData
from expunge.services.store import overlay_files
from expunge.services.store.object_disk import ObjectDisk
from expunge.storage.objects.files import read_file_range
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.protocol import get_whole_range
from faults import namespaces
from tests.support.in_memory_shard import ONE_SHARD, InMemoryShard

RECORD_COUNT, PURGE_COUNT = 293_000, 12


def read_device_counters() -> np.ndarray:
    """Return the megabytes, the writes and the flushes."""
    subprocess.run(["sync", "-f", directory], check=True)
    device = os.stat(directory).st_dev
    fields = list(map(int, Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()))
    return np.array([3 * fields[6] * 512 / 1e6, fields[4], fields[15]])


async def replace_objects(disk: ObjectDisk, shard: InMemoryShard, old_references: set) -> set:
    references = [*shard.read_manifest().list_segments(), shard.manifest]
    new_references = [item for item in references if item not in old_references]
    patches = {item: shard.objects.patches[item.key] for item in new_references if item.key in shard.objects.patches}
    objects = [(item, shard.objects.get(item)) for item in new_references if item not in patches]
    await disk.verify_patches(patches)
    await disk.write_group("shard-0", objects, IoClass.PURGE, patches)
    await disk.delete_files("shard-0", {item.key: item.size for item in old_references.difference(references)})
    assert all(read_file_range(disk.path, get_whole_range(item)) for item in references)
    return set(references)


async def measure_series(user_count: int) -> None:
    shard, disks = InMemoryShard(), {gap: ObjectDisk(f"{directory}/{gap}") for gap in gaps}
    shard.ingest(table)
    shard.train()
    for disk in disks.values():
        disk.scan_files()
        references = await replace_objects(disk, shard, set())
    costs = {gap: [] for gap in gaps}
    for number, user_ids in enumerate(np.random.default_rng(0).choice(users, (PURGE_COUNT, user_count), False)):
        shard.erase(**{f"e{number}": user_ids.tolist()})
        shard.train()
        shard.rewrite()
        for gap, disk in disks.items():
            overlay_files.MAX_GAP_BYTES, before = 1024 * gap, read_device_counters()
            new_references = await replace_objects(disk, shard, references)
            costs[gap].append(read_device_counters() - before)
        references = new_references
        shard.sweep()
    for gap, disk in disks.items():
        first, mean, worst = costs[gap][0], np.mean(costs[gap], axis=0), np.max(costs[gap], axis=0)
        print(f"{user_count=} {gap=}: first {first[0]:.1f}, mean {mean[0]:.1f}, worst {worst[0]:.1f} MB;", end=" ")
        print(f"{mean[1]:.0f} writes, {mean[2]:.0f} flushes", flush=True)
        disk.close()
        subprocess.run(["rm", "-r", disk.path], check=True)


if not namespaces.enter_private_namespaces():
    raise SystemExit("this machine does not permit the namespaces")
subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
directory, gaps = Path(tempfile.mkdtemp(dir="/run")), list(map(int, sys.argv[1:])) or [16]
namespaces.create_disk("disk", directory, 1024**3)
table = validate_records(pa.concat_tables(SyntheticData(RECORD_COUNT / 3e8, 0).iterate_chunks()), ONE_SHARD.ensemble)
users = np.array(table["user_id"].unique().to_pylist())
for count in (1, 49, 122, 390):
    asyncio.run(measure_series(count))
