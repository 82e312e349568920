"""The ledger archive, on a directory and on a bucket."""

import asyncio
import shutil

import pytest

from expunge.errors import InvariantError, UnavailableError
from expunge.formats import (
    EPOCH_SHIFT,
    ErasureDetails,
    ErasureStatus,
    LedgerEntry,
    LedgerErasure,
    LedgerHead,
    ShardResult,
)
from expunge.identity.claims import Claim, Incarnation, Location
from expunge.storage.archive import ledger_archive
from expunge.storage.archive.backends import open_archive_files
from expunge.storage.archive.ledger_archive import LedgerArchive
from expunge.storage.ledger.client import create_entry_item, get_entry_head

BLOCK_SIZE = 10


class RecordingFiles:
    """Records the name and the first argument of each call."""

    def __init__(self, files):
        self._files, self.calls = files, []

    def __getattr__(self, name):
        def call_method(*arguments):
            self.calls.append((name, arguments[0]))
            return getattr(self._files, name)(*arguments)

        return call_method


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    monkeypatch.setattr(ledger_archive, "SEQUENCES_PER_BLOCK", BLOCK_SIZE)


@pytest.fixture(params=["directory", "bucket"])
def files(request, tmp_path):
    location = str(tmp_path / "archive") if request.param == "directory" else request.getfixturevalue("garage").config
    return RecordingFiles(open_archive_files(location, "cluster"))


def create_chain(length, label="erasure", parent_head=None):
    items, head = [], parent_head or LedgerHead()
    for sequence in range(head.sequence + 1, head.sequence + length + 1):
        erasure = LedgerErasure(f"{label}-{sequence}", 0, bytes(32), bytes(2))
        items.append(create_entry_item(LedgerEntry(1, sequence, head.digest, sequence, b"", [erasure])))
        head = get_entry_head(items[-1])
    return items


async def write_archive(files, items):
    archive = LedgerArchive(files, "primary")
    await archive.create_directory()
    for version, item in enumerate(items, start=1):
        await archive.append_entries([item], version)
    return archive


async def reopen_archive(files):
    archive = LedgerArchive(files, "primary")
    await archive.load_position()
    return archive


async def read_chain(files):
    archive = await reopen_archive(files)
    return [item async for page in archive.iterate_intact_entries() for item in page][::-1]


async def test_archive_is_opened_from_its_last_block_and_compaction_keeps_its_content(files):
    items = create_chain(4 * BLOCK_SIZE + 5)
    archive = await write_archive(files, items)
    erasures = [ErasureDetails(ErasureStatus(f"erasure-{sequence}", sequence, 1, 0), []) for sequence in range(1, 13)]
    for details in erasures:
        await archive.put_erasures([details])
    reopened = await reopen_archive(files)
    assert (reopened.head, reopened.version) == (get_entry_head(items[-1]), len(items))

    await archive.write_watermark(1000)
    await archive.compact_block(0)
    files.calls.clear()
    reopened = await reopen_archive(files)
    assert (reopened.head, reopened.version) == (archive.head, 1000)
    assert [name for name, _ in files.calls] == ["list_names"] * 5
    for kind in ("entries", "erasures"):
        assert len(await files.list_names(f"{archive.id}/000000_{kind}_000000000")) == 1
    assert await read_chain(files) == items
    stored = [details async for page in reopened.iterate_erasures(3, 11) for details in page]
    assert sorted(stored, key=lambda details: details.status.sequence) == erasures[2:11]


async def test_large_block_is_verified_and_compacted_one_small_file_at_a_time(files, monkeypatch):
    archive, record_count = await write_archive(files, create_chain(BLOCK_SIZE)), 40_000
    erasures = [ErasureDetails(ErasureStatus(f"{index:032x}", 1, 1, 0), []) for index in range(record_count)]
    for start in range(0, record_count, 500):
        await archive.put_erasures(erasures[start : start + 500])
    decode_file, decoded_counts = ledger_archive._decode_file, [0]

    def count_decoded_records(*arguments):
        decoded_counts[-1] += len(values := decode_file(*arguments))
        return values

    async def count_iterations():
        while True:
            await asyncio.sleep(0)
            decoded_counts.append(0)

    with monkeypatch.context() as patch:
        patch.setattr(ledger_archive, "_decode_file", count_decoded_records)
        task = asyncio.create_task(count_iterations())
        await archive.read_block(0)
        assert max(decoded_counts) <= 500 + BLOCK_SIZE
        assert await archive.compact_block(0)
        await archive.read_block(0)
        task.cancel()
    assert max(decoded_counts) < record_count / 3
    assert len(await files.list_names(f"{archive.id}/000000_erasures_000000000")) < 10
    assert sorted(await anext(archive.iterate_erasures(1, 1)), key=lambda details: details.status.id) == erasures


async def test_records_of_a_wave_are_compressed_and_damage_to_their_file_is_found(files):
    archive = await write_archive(files, create_chain(1))
    erasures = [
        ErasureDetails(
            ErasureStatus(erasure_id, 1, 1, 0),
            [ShardResult(erasure_id, index, 3, bytes(48), 0, bytes([index % 256]) * 32) for index in range(4096)],
        )
        for erasure_id in ("a" * 32, "b" * 32, "c" * 32)
    ]
    await archive.put_erasures(erasures)
    directory = f"{archive.id}/000000_erasures_000000000"
    (key,) = [f"{directory}/{name}" for name in await files.list_names(directory)]
    data = await files.read_file(key)
    assert len(data) < 200_000
    assert await anext(archive.iterate_erasures(1, 1)) == erasures
    # The second byte is the format version.
    for damaged_data in (data[:1] + b"\x01" + data[2:], data[:-1] + bytes([data[-1] ^ 1])):
        await files.write_file(key, damaged_data)
        assert (await archive.read_block(0)).damaged_keys == [key]


async def test_late_writes_of_a_deposed_leader_remove_nothing(files):
    items = create_chain(BLOCK_SIZE + 3)
    deposed_archive = await write_archive(files, items[:2])
    archive = await reopen_archive(files)
    await archive.append_entries(items[2:], 50)
    await archive.write_watermark(60)
    await deposed_archive.append_entries(items[2:3], 3)
    await deposed_archive.write_watermark(4)
    assert (await reopen_archive(files)).version == 60
    assert await read_chain(files) == items
    with pytest.raises(InvariantError):
        await deposed_archive.append_entries(items[4:], 5)


@pytest.mark.parametrize("labels", [("first", "second"), ("second", "first")], ids=str)
async def test_late_entry_of_a_replaced_leader_does_not_displace_the_head(files, labels):
    """The two orders of `labels` give the two orders of the digests."""
    replaced_archive = await write_archive(files, create_chain(2))
    archive = await reopen_archive(files)
    items, late_items = (create_chain(1, label, archive.head) for label in labels)
    await archive.append_entries(items, 1 << EPOCH_SHIFT)
    await replaced_archive.append_entries(late_items, 3)
    assert (await reopen_archive(files)).head == archive.head
    assert late_items[0] in await read_chain(files)  # A restore still merges it.


async def test_late_entries_of_a_replaced_leader_do_not_displace_a_lower_head(files):
    replaced_archive = await write_archive(files, create_chain(1))
    archive = await reopen_archive(files)
    await archive.claims.write_claim(Claim("primary", Incarnation(2, "token"), Location(("127.0.0.1:8700",))))
    items, late_items = create_chain(1, "first", archive.head), create_chain(3, "late", archive.head)
    await archive.append_entries(items, 1 << EPOCH_SHIFT)
    await replaced_archive.append_entries(late_items, 3)
    assert (await reopen_archive(files)).head == archive.head


@pytest.mark.parametrize("is_replaced", [False, True])
async def test_entries_that_may_be_acknowledged_stay_in_the_head(files, is_replaced):
    """Without a replacement, their writer is a clone. With one, the later epoch has only repaired an earlier entry."""
    first_items = create_chain(1)
    archive = await write_archive(files, first_items)
    later_archive = await reopen_archive(files)
    if is_replaced:
        await archive.claims.write_claim(Claim("primary", Incarnation(2, "token"), Location(("127.0.0.1:8700",))))
    await later_archive.write_entries(
        first_items if is_replaced else create_chain(1, "other", archive.head), 1 << EPOCH_SHIFT
    )
    await archive.append_entries(create_chain(3, "acknowledged", archive.head), 3)
    assert (await reopen_archive(files)).head == archive.head


async def test_new_generation_replaces_the_chain_only_when_it_is_complete(files):
    old_items, new_items = create_chain(5), create_chain(3, "other")
    successor = (await write_archive(files, old_items)).create_generation(b"branch")
    await successor.append_entries(new_items, 1)
    assert await read_chain(files) == old_items
    await successor.write_watermark(1)
    assert await read_chain(files) == new_items
    assert (await reopen_archive(files)).version == 5


async def test_damaged_or_unmounted_archive_raises_an_error(tmp_path):
    files, items = open_archive_files(str(tmp_path), "cluster"), create_chain(3)
    archive = await write_archive(files, items[:2])
    path = min(tmp_path.glob("*/*/*_entries_*/*"))
    path.write_bytes(path.read_bytes()[:-1] + b"\x01")
    assert await read_chain(files) == [items[1]]
    path.unlink()
    assert await read_chain(files) == [items[1]]
    shutil.rmtree(tmp_path / "cluster")
    with pytest.raises(UnavailableError):
        await archive.append_entries(items[2:], 3)
    assert not any(tmp_path.iterdir())


async def test_concurrent_writes_leave_one_change_number_and_remove_leaked_ones(files):
    archive = await write_archive(files, [])
    for change_number in (1, 2):
        await files.write_file(f"{archive.id}/changes/{change_number}", b"")
    archive = await reopen_archive(files)
    await asyncio.gather(*map(archive.write_change_number, (3, 5, 4)))
    await archive.delete_old_change_numbers()
    assert await files.list_names(f"{archive.id}/changes") == ["5"]
