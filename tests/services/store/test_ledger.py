import asyncio
import contextlib
import itertools
import shutil
import sqlite3
from pathlib import Path

import pytest
from msgspec import msgpack
from msgspec.structs import astuple

from expunge.errors import InvariantError, UnavailableError
from expunge.formats import (
    ErasureDetails,
    ErasureStatus,
    LedgerEntry,
    LedgerErasure,
    LedgerHead,
    VersionHistory,
    VoterRecord,
)
from expunge.services.gateway.backups import LAST_BACKUP_KEY, read_backup_time, write_backup_time
from expunge.services.ledger import node
from expunge.services.ledger.database import LedgerDatabase
from expunge.storage.ledger.client import Ledger
from expunge.storage.ledger.protocol import MAX_PAGE_ITEMS, create_item
from tests.support.store_cluster import StoreCluster, read_entries, run_store_cluster

EMPTY_HEAD = LedgerHead()


def create_entry(parent: LedgerHead, tombstones: bytes = b"", commit_number: int = 1) -> LedgerEntry:
    erasure = LedgerErasure("id", 1.0, tombstones, b"")
    return LedgerEntry(1, parent.sequence + 1, parent.digest, commit_number, b"key", [erasure])


async def append_entries(ledger: Ledger, head: LedgerHead, count: int, tombstones: bytes = b"") -> LedgerHead:
    for _ in range(count):
        head = await ledger.append_entry(create_entry(head, tombstones))
    return head


async def read_sequences(ledger: Ledger, head: LedgerHead) -> list[int]:
    return [entry.sequence for entry in await read_entries(ledger, 0, head)]


async def wait_for_entries(ledger: Ledger, head: LedgerHead) -> list[LedgerEntry]:
    async with asyncio.timeout(30):
        while True:
            with contextlib.suppress(UnavailableError):
                return await read_entries(ledger, 0, head)
            await asyncio.sleep(0.05)


async def test_scan_yields_every_item_once_across_pages(cluster: StoreCluster) -> None:
    ledger = cluster.open_ledger()
    items = [create_item(f"scanned/{index:05d}", 0, b"value") for index in range(2 * MAX_PAGE_ITEMS + 7)]
    await ledger.merge_items([*items, create_item("unrelated", 0, b"")])
    for reads_all_nodes in (False, True):
        pages = [page async for page in ledger.iterate_items("scanned/", reads_all_nodes=reads_all_nodes)]
        assert len(pages) == 3 and [item for page in pages for item in page] == items


@pytest.mark.parametrize("node_count", [1, 2, 3, 4])
async def test_entries_and_watermark_survive_a_restart(tmp_path: Path, node_count: int) -> None:
    async with run_store_cluster(tmp_path, node_count) as cluster:
        ledger = cluster.open_ledger()
        assert await ledger.read_watermark() == (0, EMPTY_HEAD)
        head = await append_entries(ledger, EMPTY_HEAD, 3)
        await ledger.write_watermark(7, head)
        await ledger.write_watermark(6, EMPTY_HEAD)
        await cluster.stop_nodes(*range(node_count))
        await cluster.start_nodes(*range(node_count))
        assert (await ledger.read_watermark(), await read_sequences(ledger, head)) == ((7, head), [1, 2, 3])


async def test_read_follows_the_hash_chain_across_pages_and_past_orphans(cluster: StoreCluster) -> None:
    ledger, heads, expected = cluster.open_ledger(), [EMPTY_HEAD], []
    for _ in range(6):
        await ledger.append_entry(create_entry(heads[-1], bytes(2_000_000), commit_number=1))
        expected.append(create_entry(heads[-1], bytes(2_000_000), commit_number=2))
        heads.append(await ledger.append_entry(expected[-1]))
    assert await read_entries(ledger, 0, heads[6]) == expected
    assert await read_entries(ledger, 2, heads[4]) == expected[2:4]
    with pytest.raises(UnavailableError):
        await read_entries(ledger, 0, LedgerHead(3, bytes(32)))


async def test_one_frozen_node_is_tolerated_and_a_minority_confirms_nothing(cluster: StoreCluster) -> None:
    ledger = cluster.open_ledger()
    await cluster.freeze_node(1)
    head = await append_entries(ledger, EMPTY_HEAD, 2)
    assert await read_sequences(ledger, head) == [1, 2]
    await cluster.stop_nodes(2)
    with pytest.raises(UnavailableError):
        await cluster.open_ledger(0, 2).append_entry(create_entry(head))
    with pytest.raises(UnavailableError):
        await cluster.open_ledger(0, 2).read_watermark()


async def test_empty_disk_answers_only_after_merging_both_peers(cluster: StoreCluster) -> None:
    head = await append_entries(cluster.open_ledger(0, 1, 2), EMPTY_HEAD, 3, bytes(3_000_000))
    await cluster.stop_nodes(2)
    await cluster.open_ledger().write_watermark(5, head)  # Only nodes 0 and 1 have this.
    await cluster.wipe_nodes(0)
    await cluster.stop_nodes(1)
    await cluster.start_nodes(0, 2)
    with pytest.raises(UnavailableError, match="catching up"):
        await cluster.open_ledger().read_watermark()
    await cluster.start_nodes(1)
    assert await cluster.open_ledger(0).read_watermark() == (5, head)
    assert await read_sequences(cluster.open_ledger(0), head) == [1, 2, 3]


async def test_old_disk_does_not_believe_a_peer_that_is_as_old(cluster: StoreCluster, tmp_path: Path) -> None:
    await cluster.stop_nodes(0, 2)
    shutil.copytree(cluster.get_directory(0), tmp_path / "old")
    await cluster.start_nodes(0)
    head = await append_entries(cluster.open_ledger(), EMPTY_HEAD, 1)
    await cluster.open_ledger().write_watermark(5, head)  # Only nodes 0 and 1 have this.
    await cluster.wipe_nodes(0)
    await cluster.stop_nodes(1)
    shutil.copytree(tmp_path / "old", cluster.get_directory(0))
    cluster.start_id = "second"
    await cluster.start_nodes(0, 2)
    with pytest.raises(UnavailableError, match="catching up"):
        await cluster.open_ledger().read_watermark()
    await cluster.start_nodes(1)
    assert await cluster.open_ledger(0).read_watermark() == (5, head)


async def test_trusted_disks_restart_without_the_third_node(cluster: StoreCluster) -> None:
    head = await append_entries(cluster.open_ledger(), EMPTY_HEAD, 1)
    await cluster.stop_nodes(0, 1, 2)
    cluster.start_id, cluster.trusts_disk = "second", True
    await cluster.start_nodes(0, 1)
    assert len(await wait_for_entries(cluster.open_ledger(0), head)) == 1


async def test_old_disk_catches_up_and_its_peers_see_its_reused_rows(cluster: StoreCluster, tmp_path: Path) -> None:
    async def append_through_node(index: int, parent: LedgerHead, count: int) -> LedgerHead:
        head = await append_entries(cluster.open_ledger(index), parent, count)
        for other_index in cluster.tasks:
            await wait_for_entries(cluster.open_ledger(other_index), head)
        return head

    head = await append_through_node(0, EMPTY_HEAD, 1)
    await cluster.stop_nodes(0)
    shutil.copytree(cluster.get_directory(0), tmp_path / "old")
    await cluster.start_nodes(0)
    head = await append_through_node(0, head, 1)
    for commit_number in range(20):  # These advance the peers' cursors far beyond the rows of the old copy.
        await cluster.open_ledger(0).write_watermark(commit_number, head)
    head = await append_through_node(0, head, 1)
    await cluster.wipe_nodes(0)
    await cluster.stop_nodes(2)
    shutil.copytree(tmp_path / "old", cluster.get_directory(0))
    await cluster.start_nodes(0)
    assert await read_sequences(cluster.open_ledger(0), head) == [1, 2, 3]
    await append_through_node(0, head, 1)


@pytest.mark.parametrize("damage", ["value", "header", "truncation"])
async def test_corrupt_database_is_rebuilt_from_peers(cluster: StoreCluster, damage: str) -> None:
    head = await append_entries(cluster.open_ledger(), EMPTY_HEAD, 5, b"TOMBSTONE" * 100)
    expected = await wait_for_entries(cluster.open_ledger(0), head)
    await cluster.stop_nodes(0)
    path = cluster.get_directory(0) / "ledger" / "ledger.sqlite"
    data = path.read_bytes()
    damaged_data = {
        "value": data.replace(b"TOMBSTONE", b"XOMBSTONE"),
        "header": b"x" * 100 + data[100:],
        "truncation": data[:8192],
    }
    path.write_bytes(damaged_data[damage])
    await cluster.start_nodes(0)
    assert await wait_for_entries(cluster.open_ledger(0), head) == expected


async def test_only_copy_is_not_discarded_when_corrupt(tmp_path: Path) -> None:
    async with run_store_cluster(tmp_path, 1) as cluster:
        await cluster.stop_nodes(0)
        path = cluster.get_directory(0) / "ledger" / "ledger.sqlite"
        path.write_bytes(b"x" * 4096)
        await cluster.start_nodes(0)
        with pytest.raises(InvariantError, match="no other node has a copy"):
            await cluster.tasks.pop(0)
        assert path.read_bytes() == b"x" * 4096


async def test_finished_erasures_are_found_by_id_and_by_time(cluster: StoreCluster) -> None:
    ledger = cluster.open_ledger()
    erasures = [ErasureDetails(ErasureStatus(f"id-{i}", i, 1, 1e9 + i, 1, 1.0, 2.0, 3.0), []) for i in range(2500)]
    await ledger.put_erasures(erasures)
    await ledger.put_erasures([ErasureDetails(ErasureStatus("id-5", 5, 1, 1e9 + 5), [])])  # An earlier state loses.
    expected = {details.status.id: details for details in erasures}
    assert await ledger.get_erasures(["absent", *expected]) == expected
    assert await ledger.list_erasure_statuses(1e9 + 5, 1e9 + 2400) == [details.status for details in erasures[5:2400]]
    assert len(await ledger.list_erasure_statuses(float("-inf"), float("inf"))) == 2500
    await cluster.wipe_nodes(0)
    await cluster.start_nodes(0)
    assert await cluster.open_ledger(0).get_erasures(list(expected)) == expected


def get_tombstone_key(cluster: StoreCluster) -> bytes:
    return bytes.fromhex(cluster.create_settings(0).secrets.tombstone_key)


async def test_newest_version_histories_are_kept(tmp_path: Path) -> None:
    async with run_store_cluster(tmp_path, 1) as cluster:
        ledger, key = cluster.open_ledger(), get_tombstone_key(cluster)
        for version in range(10, 4030, 10):
            await ledger.put_versions(VersionHistory(version, {}, {}))
        assert (await ledger.get_versions(1, key)).version == 10  # Each start stores a short part.
        for version in range(10, 4030, 10):
            await ledger.put_versions(VersionHistory(version, {}, {step: {} for step in range(256)}))
        assert [(await ledger.get_versions(version, key)).version for version in (1, 100, 101)] == [30, 100, 110]
        assert await ledger.get_versions(4021, key) is None


async def test_backup_time_replaces_a_later_one_from_a_wrong_clock(cluster: StoreCluster) -> None:
    ledger = cluster.open_ledger()
    await ledger.merge_items([create_item(LAST_BACKUP_KEY, 3000, b"")])  # As release 0.3.0 stored it.
    assert await read_backup_time(ledger) == 3000
    for unix_time in (2000, 1000, 4000):
        await write_backup_time(ledger, unix_time)
        assert await read_backup_time(ledger) == unix_time


def create_version_history(version: int) -> VersionHistory:
    return VersionHistory(version, {}, {version: {4096 + 17: VoterRecord(b"digest of version %d" % version, 1)}})


def read_ledger_files(cluster: StoreCluster) -> bytes:
    return b"".join(path.read_bytes() for path in cluster.get_directory(0).parent.glob("*/ledger/*"))


async def test_no_ledger_file_shows_which_shards_a_version_changed(cluster: StoreCluster) -> None:
    """Nodes get such items from a leader, from an old backup, and from the database of an earlier release."""
    await cluster.open_ledger().put_versions(create_version_history(30))
    await cluster.stop_nodes(0, 1, 2)
    assert b"digest of version" not in read_ledger_files(cluster)
    for index in range(3):
        with contextlib.closing(sqlite3.connect(cluster.get_directory(index) / "ledger/ledger.sqlite")) as connection:
            connection.executescript("PRAGMA user_version = 1; PRAGMA secure_delete = OFF")
            for version in (10, 20):
                item = create_item(f"version/{version:020d}", 1, msgpack.encode(create_version_history(version)))
                connection.execute("INSERT INTO items VALUES (NULL, ?, ?, ?, ?)", astuple(item))
            connection.execute("DELETE FROM items WHERE key = ?", [f"version/{10:020d}"])
            connection.commit()
    assert b"digest of version 10" in read_ledger_files(cluster)
    await cluster.start_nodes(0, 1, 2)
    for index, version in itertools.product(range(3), (20, 30)):
        history = await cluster.open_ledger(index).get_versions(version, get_tombstone_key(cluster))
        assert history == create_version_history(version)
    assert b"digest of version" not in read_ledger_files(cluster)


async def test_node_confirms_no_write_to_a_deleted_database(cluster: StoreCluster) -> None:
    head, ledger = await append_entries(cluster.open_ledger(), EMPTY_HEAD, 1), cluster.open_ledger(0)
    await wait_for_entries(ledger, head)
    (cluster.get_directory(0) / "ledger" / "ledger.sqlite").unlink()
    with pytest.raises(UnavailableError):
        await append_entries(ledger, head, 1)
    with contextlib.suppress(UnavailableError, ExceptionGroup):  # The node may already have failed.
        await cluster.stop_nodes(0)
    await cluster.start_nodes(0)
    assert await wait_for_entries(ledger, head)


@pytest.mark.parametrize("is_interrupted", [False, True])
async def test_empty_disk_copies_a_file_and_no_node_lists_the_old_items_again(
    cluster: StoreCluster, monkeypatch: pytest.MonkeyPatch, is_interrupted: bool
) -> None:
    head = await append_entries(cluster.open_ledger(), EMPTY_HEAD, 3, bytes(3_000_000))
    for index in range(3):
        await wait_for_entries(cluster.open_ledger(index), head)
    cluster.start_id = "second"
    await cluster.stop_nodes(0, 1, 2)
    await cluster.start_nodes(0, 1, 2)
    for index in range(3):  # A node answers after it has merged both peers, and a write saves its cursors.
        await cluster.open_ledger(index).write_watermark(1, head)
    await cluster.wipe_nodes(0)

    listed_keys, late_items = [], []
    find_missing_keys, download_snapshot = LedgerDatabase.find_missing_keys, node.download_snapshot

    def record_listed_keys(database, headers):
        listed_keys.extend(header.key for header in headers)
        return find_missing_keys(database, headers)

    async def download_during_writes(snapshot, read_part, path):
        for index in (1, 2):  # Each write is large enough for SQLite to checkpoint, and only one node confirms it.
            late_items.append(create_item(f"late/{len(late_items)}", 0, bytes(5_000_000)))
            await cluster.open_ledger(index).merge_items(late_items[-1:])
        await download_snapshot(snapshot, read_part, path)
        if is_interrupted and len(late_items) == 2:
            raise UnavailableError("the connection was lost")

    monkeypatch.setattr(LedgerDatabase, "find_missing_keys", record_listed_keys)
    monkeypatch.setattr(node, "download_snapshot", download_during_writes)
    await cluster.start_nodes(0)
    assert len(await wait_for_entries(cluster.open_ledger(0), head)) == 3
    assert len(late_items) == 2 + 2 * is_interrupted
    assert await cluster.open_ledger(0).read_items([item.key for item in late_items]) == late_items
    head = await append_entries(cluster.open_ledger(0), head, 1)
    for index in (1, 2):
        await wait_for_entries(cluster.open_ledger(index), head)
    assert not [key for key in listed_keys if key.startswith(f"entry/{1:020d}")]
