"""A purge writes overlays. P8: once the predecessor is deleted, no file holds what the overlay clears."""

import contextlib
import errno
import itertools
import os
import random
import shutil
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from expunge.data.objects.cleared_ranges import ObjectPatch, encode_ranges
from expunge.formats import ObjectReference
from expunge.services.store import overlay_files
from expunge.services.store.object_disk import INVALID_SIZE, ObjectDisk
from expunge.services.store.overlay_files import UnclearedBasesError
from expunge.storage.disk import durability, file_systems
from expunge.storage.disk.durability import UNPACED
from expunge.storage.disk.file_groups import FileGroups
from expunge.storage.objects import overlays
from expunge.storage.objects.files import CorruptCopyError, read_file_range
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.overlays import read_object_range
from expunge.storage.objects.protocol import get_whole_range
from faults.disk_search import list_files, read_assembled_file
from tests.support.in_memory_shard import InMemoryShard, create_record
from tests.support.store_cluster import StoreCluster, put_shard
from tests.support.waiting import wait_until_async

RECORDS = [random.Random(index).randbytes(100) for index in range(6000)]


def create_segment(*erased_rows: int) -> bytes:
    return b"".join(bytes(100) if row in erased_rows else record for row, record in enumerate(RECORDS))


def create_reference(number: int, data: bytes) -> ObjectReference:
    return ObjectReference(f"shard-0/{number}-segment-0", len(data), compute_digest(data))


class Disk:
    """Holds versions of one segment, by number. Version 0 has all of RECORDS."""

    def __init__(self, path: Path) -> None:
        self.path, self.versions = path, {0: create_segment()}
        self.files = ObjectDisk(str(path))
        self.files.scan_files()
        self.files.write_files("shard-0", {self.get_reference(0).key: self.versions[0]}, None)

    def get_reference(self, number: int) -> ObjectReference:
        return create_reference(number, self.versions[number])

    def restart(self) -> dict[str, int]:
        self.files.close()
        self.files = ObjectDisk(str(self.path))
        return self.files.scan_files()["shard-0"]

    async def write_version(self, number: int, predecessor: int, *erased_rows: int) -> None:
        self.versions[number] = create_segment(*erased_rows)
        new_rows = [row for row in erased_rows if RECORDS[row] in self.versions[predecessor]]
        ranges = encode_ranges(100 * np.array([[row, row + 1] for row in new_rows]).reshape(-1, 2))
        patches = {self.get_reference(number): ObjectPatch(self.get_reference(predecessor).key, ranges)}
        await self.files.verify_patches(patches)
        await self.files.write_group("shard-0", [], IoClass.PURGE, patches)

    async def delete_versions(self, *numbers: int) -> None:
        await self.files.delete_files("shard-0", {self.get_reference(number).key: -1 for number in numbers})

    def is_readable(self, number: int) -> bool:
        return read_file_range(str(self.path), get_whole_range(self.get_reference(number))) is not None

    def holds_row(self, row: int) -> bool:
        """A record may lie in two pages, so each end is searched."""
        files = [path.read_bytes() for path in list_files(self.path)]
        return any(part in data for data in files for part in (RECORDS[row][:8], RECORDS[row][-8:]))


def record_sizes(write, sizes):
    def write_and_record(descriptor, data, *offset):
        sizes.append(len(data))
        return write(descriptor, data, *offset)

    return write_and_record


@pytest.fixture(autouse=True)
def assume_overwriting_file_system(monkeypatch):
    monkeypatch.setattr(overlay_files, "is_overwritten_in_place", lambda directory: True)


@pytest.fixture
def disk(tmp_path):
    disk = Disk(tmp_path / "objects")
    yield disk
    disk.files.close()


def refuse_link(*arguments):
    raise PermissionError


@pytest.mark.parametrize("has_hard_links", [True, False])
async def test_each_purge_writes_little_and_leaves_no_erased_byte(disk: Disk, has_hard_links, monkeypatch) -> None:
    def check_ranges(number: int) -> None:
        for offset in generator.sample(range(len(disk.versions[number])), 10):
            size, path = generator.randrange(50_000), str(disk.path / disk.get_reference(number).key)
            assert read_object_range(path, offset, size) == disk.versions[number][offset : offset + size]

    if not has_hard_links:
        monkeypatch.setattr(os, "link", refuse_link)
    generator, erased_rows, writes = random.Random(0), [], []
    for name in ("write", "pwrite"):
        monkeypatch.setattr(os, name, record_sizes(getattr(os, name), writes))
    rows = generator.sample(range(41, 5999), 88)
    for number, new_rows in enumerate([[0, 40, 5999], *zip(rows[::2], rows[1::2], strict=True)], 1):
        erased_rows += new_rows
        writes.clear()
        await disk.write_version(number, number - 1, *erased_rows)
        assert disk.is_readable(number - 1) and disk.is_readable(number) and all(map(disk.holds_row, new_rows))
        check_ranges(number)
        await disk.delete_versions(number - 1)
        assert [path.read_bytes() for path in list_files(disk.path)] == [disk.versions[number]]
        assert not any(map(disk.holds_row, new_rows))
        check_ranges(number)
        assert (sum(writes) < 60_000) == has_hard_links
    assert disk.restart() == {disk.get_reference(45).key: len(disk.versions[45])}
    await disk.delete_versions(45)
    assert not list(list_files(disk.path))


async def test_native_calls_clear_the_same_bytes(disk: Disk) -> None:
    disk.files._file_groups.start_loading_native_calls().join()
    await disk.write_version(1, 0, 0, 40, 3000, 5999)
    await disk.delete_versions(0)
    assert [path.read_bytes() for path in list_files(disk.path)] == [disk.versions[1]]


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
@pytest.mark.parametrize("second_predecessor", [0, 1])
async def test_versions_that_share_a_base_may_be_deleted_in_any_order(disk: Disk, second_predecessor, order) -> None:
    erased_rows = {0: [], 1: [1000], 2: [1000, 3000] if second_predecessor else [3000]}
    await disk.write_version(1, 0, *erased_rows[1])
    await disk.write_version(2, second_predecessor, *erased_rows[2])
    for position, number in enumerate(order, 1):
        await disk.delete_versions(number)
        assert all(map(disk.is_readable, order[position:]))
        for row in (1000, 3000):
            assert disk.holds_row(row) == any(row not in erased_rows[kept] for kept in order[position:])


async def test_base_is_cleared_on_a_copy_of_the_disk_and_beside_a_foreign_link(disk: Disk, tmp_path) -> None:
    await disk.write_version(1, 0, 1000)
    shutil.copytree(disk.path, tmp_path / "copy")
    shutil.rmtree(disk.path)
    (tmp_path / "copy").rename(disk.path)
    shutil.copytree(disk.path, tmp_path / "snapshot", copy_function=os.link)
    snapshot = {path: path.read_bytes() for path in list_files(tmp_path / "snapshot")}
    disk.restart()
    await disk.delete_versions(0)
    assert disk.is_readable(1) and not disk.holds_row(1000)
    assert snapshot == {path: path.read_bytes() for path in snapshot}


@pytest.mark.parametrize("damage", ["header", "ranges", "base", "repair"])
async def test_damaged_or_replaced_overlay_keeps_no_erased_byte(disk: Disk, damage: str) -> None:
    await disk.write_version(1, 0, 1000)
    path = disk.path / disk.get_reference(1).key
    if damage == "repair":
        await disk.files.write_group("shard-0", [(disk.get_reference(1), disk.versions[1])], IoClass.REPAIR)
    else:
        with open(next(path.parent.glob("*~*")) if damage == "base" else path, "r+b") as file:
            file.seek({"header": 10, "ranges": path.stat().st_size - 6, "base": 2000}[damage])
            file.write(b"damage")
    with pytest.raises(UnclearedBasesError) if damage == "base" else contextlib.nullcontext():
        await disk.delete_versions(0)
    assert not disk.holds_row(1000)
    with contextlib.nullcontext() if damage == "repair" else pytest.raises(CorruptCopyError):
        assert disk.is_readable(1)


def add_bad_sector(monkeypatch, path: Path, bad_offset: int):
    """As on Linux, a read of the file at `path` ends before `bad_offset`, and fails if it starts there."""
    file, preadv = path.open("rb"), os.preadv  # While it is open, no other file gets its inode.
    status = os.fstat(file.fileno())

    def read_before_bad_sector(descriptor, buffers, offset, *flags):
        if os.path.samestat(os.fstat(descriptor), status) and offset <= bad_offset:
            if offset == bad_offset:
                raise OSError(errno.EIO, "bad sector")
            buffers = [buffers[0][: bad_offset - offset]]
        return preadv(descriptor, buffers, offset, *flags)

    monkeypatch.setattr(os, "preadv", read_before_bad_sector)
    return file


@pytest.mark.parametrize("has_foreign_link", [False, True])
@pytest.mark.parametrize("bad_offset", [0, 40_960])
async def test_bad_sector_fails_the_deletion_until_repair(disk: Disk, bad_offset, has_foreign_link, monkeypatch):
    await disk.write_version(1, 0, 1000)
    old_key, new_key = disk.get_reference(0).key, disk.get_reference(1).key
    if has_foreign_link:
        os.link(disk.path / old_key, disk.path.with_name("link"))
    with add_bad_sector(monkeypatch, disk.path / old_key, bad_offset):
        with pytest.raises(UnclearedBasesError):
            await disk.delete_versions(0)
        assert disk.restart() == {old_key: INVALID_SIZE, new_key: INVALID_SIZE}
        await disk.files.write_group("shard-0", [(disk.get_reference(1), disk.versions[1])], IoClass.REPAIR)
        await disk.delete_versions(0)
        assert [path.read_bytes() for path in list_files(disk.path)] == [disk.versions[1]]


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_store_confirms_a_sweep_only_after_it_has_replaced_a_bad_base(cluster, is_restarted, monkeypatch):
    objects, data = cluster.open_objects(), create_segment(1000)
    base, reference = await objects.put("shard-0/1-segment-0", create_segment()), create_reference(2, data)
    await wait_until_async(lambda: len(cluster.list_holders(base.key)) == 3)
    patch = ObjectPatch(base.key, encode_ranges(np.array([[100_000, 100_100]])))
    await objects.put_group([(reference, data)], IoClass.PURGE, {reference.key: patch})
    await wait_until_async(lambda: len(cluster.list_holders(reference.key)) == 3)
    path, shard = cluster.get_path(1, base.key), await put_shard(objects, 2, [reference])
    with add_bad_sector(monkeypatch, path, 40_960):
        if is_restarted:
            await cluster.stop_nodes(1)
            path.unlink()
            await cluster.start_nodes(1)
        await cluster.sweep(last_attempt_id=2, shards=[shard])
        assert [item.read_bytes() for item in path.parent.glob("*segment*")] == [data]


@pytest.mark.parametrize("has_old_overlay", [False, True])
async def test_file_is_replaced_on_a_file_system_that_does_not_overwrite(disk: Disk, has_old_overlay, monkeypatch):
    if has_old_overlay:
        await disk.write_version(1, 0, 1000)
    monkeypatch.setattr(overlay_files, "is_overwritten_in_place", lambda directory: False)
    if not has_old_overlay:
        await disk.write_version(1, 0, 1000)
    with open(disk.path / disk.get_reference(0).key, "rb") as old_file:
        await disk.delete_versions(0)
        assert os.fstat(old_file.fileno()).st_nlink == 0
    assert [path.read_bytes() for path in list_files(disk.path)] == [disk.versions[1]]


@pytest.mark.parametrize(
    ("directory", "expected"), [("/a", True), ("/a/b/objects", False), ("/a/bc", True), ("/z", False), ("/h/i", False)]
)
def test_only_known_file_systems_overwrite(directory, expected, monkeypatch):
    mounts = [("/", "overlay"), ("/a", "ext4"), ("/a/b", "btrfs"), ("/h/i", "xfs"), ("/h", "zfs")]
    partitions = [SimpleNamespace(mountpoint=path, fstype=name) for path, name in mounts]
    monkeypatch.setattr(file_systems.psutil, "disk_partitions", lambda all: partitions)
    assert file_systems.is_overwritten_in_place.__wrapped__(directory) == expected


class CrashError(BaseException):
    pass


@pytest.mark.parametrize("has_foreign_link", [False, True])
async def test_crash_before_any_file_operation_loses_no_version(tmp_path, has_foreign_link: bool) -> None:
    async def purge_twice(disk: Disk, confirmed: list[int]) -> None:
        for number, erased_rows in ((1, [1000]), (2, [1000, 3000])):
            await disk.write_version(number, number - 1, *erased_rows)
            confirmed.append(number)
            await disk.delete_versions(number - 1)

    def count_calls(function, remaining_counts):
        def call_or_crash(*arguments):
            if next(remaining_counts) <= 0:
                raise CrashError
            return function(*arguments)

        return call_or_crash

    for call_count in itertools.count():
        disk, confirmed, remaining_counts = Disk(tmp_path / str(call_count)), [0], itertools.count(call_count, -1)
        with pytest.MonkeyPatch.context() as patches, contextlib.suppress(CrashError):
            if has_foreign_link:
                os.link(disk.path / disk.get_reference(0).key, tmp_path / f"link-{call_count}")
            for name in ("link", "unlink", "replace", "pwrite", "fdatasync"):
                patches.setattr(os, name, count_calls(getattr(os, name), remaining_counts))
            await purge_twice(disk, confirmed)
        # The sweep deletes only what the index lists.
        sizes, number = disk.restart(), confirmed[-1]
        assert sizes.pop(disk.get_reference(number).key) == len(disk.versions[number])
        if sizes:
            await disk.files.delete_files("shard-0", sizes)
        disk.files.close()
        assert disk.is_readable(number) and [disk.holds_row(1000), disk.holds_row(3000)] == [number < 1, number < 2]
        if next(remaining_counts) >= 0:
            break
    assert call_count > 10


@pytest.mark.parametrize("seed", range(20))
async def test_power_loss_in_an_overwrite_loses_no_remaining_record(disk: Disk, seed: int, monkeypatch) -> None:
    """Only some sectors of the writes reach the disk, in any order, and the sync never returns."""

    def write_some_sectors(descriptor, data, offset):
        for start in range(0, len(data), 512):
            if generator.randrange(2):
                pwrite(descriptor, data[start : start + 512], offset + start)
        return len(data)

    def lose_power(descriptor):
        raise CrashError

    generator, pwrite = random.Random(seed), os.pwrite
    rows = generator.sample(range(6000), 40)
    await disk.write_version(1, 0, *rows)
    with monkeypatch.context() as patches, pytest.raises(CrashError):
        patches.setattr(os, "pwrite", write_some_sectors)
        patches.setattr(durability, "sync_data", lose_power)
        await disk.delete_versions(0)
    assert disk.is_readable(1) and any(map(disk.holds_row, rows)) and not all(map(disk.holds_row, rows))
    assert disk.restart() == {disk.get_reference(1).key: len(disk.versions[1])}
    assert [path.read_bytes() for path in list_files(disk.path)] == [disk.versions[1]]


async def test_read_that_has_opened_an_overlay_survives_its_replacement(disk: Disk, monkeypatch) -> None:
    def decode_and_purge(*arguments):
        monkeypatch.undo()
        overlay = overlays._decode_overlays(*arguments)
        (disk.path / disk.get_reference(0).key).unlink()
        overlay_files.clear_bases(str(disk.path / "shard-0"), FileGroups(), UNPACED)
        return overlay

    await disk.write_version(1, 0, 1000)
    monkeypatch.setattr(overlays, "_decode_overlays", decode_and_purge)
    assert disk.is_readable(1) and not disk.holds_row(1000)


async def test_stores_purge_a_real_segment_and_repair_a_lost_base(cluster: StoreCluster) -> None:
    shard, objects = InMemoryShard(), cluster.open_objects()
    records = [create_record(f"u{index}", 0) for index in range(8000)]
    shard.ingest([record | {"text": f"{record['text']} <{record['user_id']}>"} for record in records])
    shard.train()
    (base,) = shard.read_manifest().list_segments()
    shard.erase(erasure=["u1", "u2"])
    shard.train()
    shard.rewrite()
    (reference,) = shard.read_manifest().list_segments()
    data = shard.objects.get(reference)
    await objects.put(base.key, shard.objects.get(base))
    await wait_until_async(lambda: len(cluster.list_holders(base.key)) == 3)
    await objects.put_group([(reference, data)], IoClass.PURGE, shard.objects.patches)
    await wait_until_async(lambda: len(cluster.list_holders(reference.key)) == 3)
    inodes = [cluster.get_path(index, base.key).stat().st_ino for index in range(3)]
    assert all(read_assembled_file(cluster.get_path(index, reference.key)) == data for index in range(3))
    next(cluster.get_path(2, reference.key).parent.glob("*~*")).unlink()
    assert await cluster.open_objects(2).get(reference) == data

    await cluster.sweep(last_attempt_id=100, shards=[await put_shard(objects, 100, [reference])])

    for index in range(2):
        path = cluster.get_path(index, reference.key)
        assert path.stat().st_ino == inodes[index] and path.read_bytes() == data
        stored_data = b"".join(map(Path.read_bytes, list_files(path.parent)))
        assert b"<u3>" in stored_data and b"<u1>" not in stored_data and b"<u2>" not in stored_data
    path = cluster.get_path(2, reference.key)
    assert b"<u1>" not in b"".join(map(Path.read_bytes, list_files(path.parent)))
    await cluster.stop_nodes(2)
    await cluster.start_nodes(2)
    await wait_until_async(lambda: path.read_bytes() == data)


async def destroy_written_pages(disk: Disk, rows: list[int]) -> None:
    """A power loss leaves garbage in each page that the sweep overwrites."""

    def lose_power(descriptor):
        raise CrashError

    pwrite = os.pwrite
    await disk.write_version(1, 0, *rows)
    with pytest.MonkeyPatch.context() as patches, pytest.raises(CrashError):
        patches.setattr(os, "pwrite", lambda descriptor, data, offset: pwrite(descriptor, b"\xff" * len(data), offset))
        patches.setattr(durability, "sync_data", lose_power)
        await disk.delete_versions(0)
    with pytest.raises(CorruptCopyError):
        disk.is_readable(1)


async def test_power_loss_that_destroys_the_written_pages_loses_no_record(disk: Disk) -> None:
    await destroy_written_pages(disk, rows := [0, 1000, 1100, 5999])
    assert not any(map(disk.holds_row, rows))
    assert disk.restart() == {disk.get_reference(1).key: len(disk.versions[1])}
    assert [path.read_bytes() for path in list_files(disk.path)] == [disk.versions[1]]


async def test_damaged_page_log_is_not_replayed(disk: Disk, monkeypatch) -> None:
    def crash(*arguments):
        raise CrashError

    await disk.write_version(1, 0, 1000)
    with monkeypatch.context() as patches, pytest.raises(CrashError):
        patches.setattr(os, "pwrite", crash)
        await disk.delete_versions(0)
    (path,) = disk.path.glob("*/*~pages")
    path.write_bytes(path.read_bytes()[:-100] + bytes(100))
    disk.restart()
    assert [path.read_bytes() for path in list_files(disk.path)] == [disk.versions[1]]


async def test_base_is_cleared_on_a_full_disk(disk: Disk, monkeypatch) -> None:
    def refuse_write(descriptor, data):
        sizes.append(len(data))
        raise OSError(errno.ENOSPC, "no space")

    await disk.write_version(1, 0, 1000)
    with monkeypatch.context() as patches:
        sizes = []
        patches.setattr(os, "write", refuse_write)
        await disk.delete_versions(0)
    assert sizes and [path.read_bytes() for path in list_files(disk.path)] == [disk.versions[1]]
