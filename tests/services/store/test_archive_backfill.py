"""Copies between a real ledger and its archive that span several pages and blocks."""

import asyncio
import dataclasses
import shutil
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from expunge.formats import ErasureDetails, ErasureStatus, LedgerHead
from expunge.recovery.evidence import Consent, LedgerContents
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.recovery.plan import plan_recovery
from expunge.services.controller import archive_monitor
from expunge.services.controller.archive_client import backfill_archive, is_archive_on_chain
from expunge.services.controller.archive_monitor import ArchiveMonitor, scrub_block
from expunge.storage.archive.backends import open_archive_files
from expunge.storage.archive.ledger_archive import SEQUENCES_PER_BLOCK
from expunge.storage.ledger.check import find_missing_entry
from expunge.storage.ledger.client import get_entry_head
from tests.storage.archive.test_ledger_archive import create_chain, read_chain, reopen_archive, write_archive
from tests.support.recovery import create_evidence
from tests.support.store_cluster import read_entries, run_store_cluster


async def test_long_ledger_is_back_filled_and_a_gap_below_its_head_is_repaired(tmp_path):
    items = create_chain(2 * SEQUENCES_PER_BLOCK + 300)
    head, details = get_entry_head(items[-1]), ErasureDetails(ErasureStatus("erasure-1500", 1500, 1, 0, 1, 1, 1, 1), [])
    files = open_archive_files(str(tmp_path), "archive")
    archive = await write_archive(files, items[:7])
    foreign_archive = await write_archive(open_archive_files(str(tmp_path), "foreign"), create_chain(3, "other"))
    async with run_store_cluster(tmp_path / "nodes", 3) as cluster:
        ledger = cluster.open_ledger()
        await ledger.merge_items(items)
        await ledger.put_erasures([details])
        assert await is_archive_on_chain(ledger, archive, head)
        assert not await is_archive_on_chain(ledger, foreign_archive, head)
        await backfill_archive(ledger, archive, head)
        assert await read_chain(files) == items
        assert not await is_archive_on_chain(ledger, archive, get_entry_head(items[9]))

    shutil.rmtree(tmp_path / "nodes")
    async with run_store_cluster(tmp_path / "nodes", 3) as cluster:
        ledger = cluster.open_ledger()
        await ledger.merge_items(items[-1:])
        assert await find_missing_entry(ledger, head, 1) == get_entry_head(items[-2])
        copies = LedgerCopies(key_fingerprint=b"")
        nodes = await copies.read_nodes(ledger, reads_all_nodes=False)
        evidence = dataclasses.replace(create_evidence(nodes, metadata=LedgerContents({}, 1, head)), consent=Consent())
        assert plan_recovery(evidence).refusal
        evidence = dataclasses.replace(evidence, archives=[await copies.read_archive(archive)])
        await copies.write_chain(ledger, evidence, plan_recovery(evidence))
        assert len(await read_entries(ledger, 0, head)) == len(items)
        assert await ledger.get_erasures([details.status.id]) == {details.status.id: details}


@pytest.mark.parametrize("damage", [Path.unlink, lambda path: path.write_bytes(path.read_bytes()[:-1])])
async def test_scrub_repairs_entries_and_finished_erasures_of_every_block(tmp_path, damage):
    items = create_chain(SEQUENCES_PER_BLOCK + 3)
    erasures = [
        ErasureDetails(ErasureStatus(f"erasure-{sequence}", sequence, 1, 0, 1, 1, 1, 1), []) for sequence in (1, 2)
    ]
    files = open_archive_files(str(tmp_path), "archive")
    archive = await write_archive(files, items[:3])
    await archive.append_entries(items[3:], 4)
    for details in erasures:
        await archive.put_erasures([details])
    entry_paths = sorted(tmp_path.glob("archive/*/*_entries_*/*"))
    for path in (entry_paths[1], entry_paths[-1], min(tmp_path.glob("archive/*/*_erasures_*/*"))):
        damage(path)
    async with run_store_cluster(tmp_path / "nodes", 3) as cluster:
        ledger = cluster.open_ledger()
        await ledger.merge_items(items)
        await ledger.put_erasures(erasures)
        for expected_counts in ([3, 2], [0, 0]):
            last_result = await scrub_block(ledger, archive, archive.head)
            first_result = await scrub_block(ledger, archive, last_result.next_head)
            assert [last_result.repaired_count, first_result.repaired_count] == expected_counts
            assert first_result.next_head == LedgerHead()
    assert await read_chain(files) == items
    assert len(await anext(archive.iterate_erasures(1, 2))) == 2


async def test_comparison_and_plan_skip_gaps(tmp_path):
    items, files = create_chain(6), open_archive_files(str(tmp_path), "archive")
    await (await write_archive(files, items)).write_watermark(6)
    entry_paths = sorted(tmp_path.glob("archive/*/*_entries_*/*"))
    for sequence in (1, 4, 6):
        entry_paths[sequence - 1].unlink()
    archive = await reopen_archive(files)
    async with run_store_cluster(tmp_path / "nodes", 3) as cluster:
        await cluster.open_ledger().merge_items(items[:2])
        assert not await is_archive_on_chain(cluster.open_ledger(), archive, get_entry_head(items[1]))
        copies = LedgerCopies(key_fingerprint=b"")
        nodes = await copies.read_nodes(cluster.open_ledger(), reads_all_nodes=False)
    plan = plan_recovery(dataclasses.replace(create_evidence(nodes), archives=[await copies.read_archive(archive)]))
    assert list(plan.erasures.erasures) == [f"erasure-{sequence}" for sequence in (1, 2, 3, 5)]
    assert plan.refusal and plan.record.report.lost_sequence == 4


async def test_scrub_repairs_the_later_record_of_an_erasure_that_was_purged_twice(tmp_path):
    items = create_chain(1)
    archive = await write_archive(open_archive_files(str(tmp_path), "archive"), items)
    first, second = (ErasureDetails(ErasureStatus("erasure-1", 1, 1, 0, purged_at=time), []) for time in (10, 20))
    await archive.put_erasures([first])
    async with run_store_cluster(tmp_path / "nodes", 3) as cluster:
        ledger = cluster.open_ledger()
        await ledger.put_erasures([second])
        assert [(await scrub_block(ledger, archive, archive.head)).repaired_count for _ in range(2)] == [1, 0]
    assert await anext(archive.iterate_erasures(1, 1)) == [second]


@pytest.mark.parametrize("damage", [Path.unlink, lambda path: path.write_bytes(b"")])
async def test_block_is_repaired_before_its_compaction(tmp_path, monkeypatch, damage):
    monkeypatch.setattr(archive_monitor, "CHECK_INTERVAL_SECONDS", 0.01)
    items, files = create_chain(SEQUENCES_PER_BLOCK + 1), open_archive_files(str(tmp_path), "archive")
    earlier_archive = await write_archive(files, items[:10])
    archive = await reopen_archive(files)
    await archive.append_entries(items[10:], 11)
    archive.repair_identity = AsyncMock(return_value=0)
    (directory,) = tmp_path.glob("archive/*/*_entries_000000000")
    damage(sorted(directory.iterdir())[5])
    async with run_store_cluster(tmp_path / "nodes", 3) as cluster:
        session = Mock(archive=earlier_archive)
        session.client.ledger, session.client.settings = cluster.open_ledger(), cluster.create_settings(0)
        await session.client.ledger.merge_items(items)
        task = asyncio.create_task(ArchiveMonitor(session)._maintain_blocks())
        await asyncio.sleep(0)  # The task reads the index of the open block in its first step.
        session.archive = archive
        async with asyncio.timeout(120):
            while len(list(directory.iterdir())) > 1:
                await asyncio.sleep(0.01)
        task.cancel()
        await asyncio.wait([task])
    assert await read_chain(files) == items
