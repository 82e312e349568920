"""The ledger writes a sector again that is damaged on the device while the page cache hides that."""

import asyncio
import contextlib
import errno
import os

import pytest

from expunge.errors import UnavailableError
from expunge.services.ledger import file_scrubber
from expunge.storage.disk.device_reads import read_direct
from expunge.storage.ledger.protocol import create_item
from tests.support.waiting import wait_until_async

BAD_OFFSET = 300_000


@pytest.mark.parametrize("name", ["ledger.sqlite", "ledger.sqlite-wal"])
@pytest.mark.parametrize("is_unreadable", [False, True])
async def test_damaged_sector_is_written_again(cluster, name, is_unreadable, monkeypatch):
    def covers_bad_sector(descriptor, offset, size):
        return (
            not written_offsets and os.path.samestat(os.fstat(descriptor), status) and 0 <= BAD_OFFSET - offset < size
        )

    def read_device(descriptor, offset, size):
        data = read_direct(descriptor, offset, size)
        if covers_bad_sector(descriptor, offset, size):
            if is_unreadable:
                raise OSError(errno.EIO, "bad sector")
            data[BAD_OFFSET - offset] ^= 1
        return data

    def write_device(descriptor, data, offset):
        assert covers_bad_sector(descriptor, offset, len(data))
        written_offsets.append(offset)
        return pwrite(descriptor, data, offset)

    # The first is large enough for a checkpoint.
    items = [create_item(f"item/{size}", 0, os.urandom(size)) for size in (4_500_000, 500_000)]
    for item in items:
        await cluster.open_ledger(0).merge_items([item])
    status, written_offsets, pwrite = (cluster.get_directory(0) / "ledger" / name).stat(), [], os.pwrite
    assert status.st_size > BAD_OFFSET
    monkeypatch.setattr(file_scrubber, "read_direct", read_device)
    monkeypatch.setattr(file_scrubber, "_PART_BYTES", 4 * 1024**2)
    monkeypatch.setattr(os, "pwrite", write_device)
    await wait_until_async(lambda: written_offsets)
    assert await cluster.open_ledger(0).read_items([item.key for item in items]) == items


async def test_intact_rows_survive_a_corrupt_page_in_every_copy(cluster):
    items = [create_item(f"item/{index:03d}", 0, b"<value %03d>" % index * 20) for index in range(300)]
    for index in range(3):
        await cluster.open_ledger(index).merge_items(items)
    await cluster.stop_nodes(0, 1, 2)
    for index in range(3):
        path = cluster.get_directory(index) / "ledger" / "ledger.sqlite"
        with open(path, "r+b") as file:
            file.seek(path.read_bytes().rindex(items[20 + 100 * index].value) // 4096 * 4096)
            file.write(b"\xa5" * 512)
    await cluster.start_nodes(0, 1, 2)
    await wait_until_async(lambda: (cluster.get_directory(0) / "ledger" / "damaged.sqlite").exists())
    async with asyncio.timeout(30):
        while True:
            with contextlib.suppress(UnavailableError):
                if await cluster.open_ledger(0).read_items([item.key for item in items]) == items:
                    break
            await asyncio.sleep(0.1)
