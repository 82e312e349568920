"""Copies between a real ledger and its archive that span several pages and blocks."""

import shutil

import pytest

from expunge.control.rollback import ArchiveRelation
from expunge.errors import LedgerRolledBackError
from expunge.formats import ErasureDetails, ErasureStatus, LedgerHead
from expunge.services.controller.archive_client import backfill_archive, compare_archive
from expunge.services.controller.ledger_check import find_missing_entry, repair_ledger
from expunge.storage.archive_files import open_archive_files
from expunge.storage.ledger import get_entry_head
from expunge.storage.ledger_archive import SEQUENCES_PER_BLOCK
from tests.storage.test_ledger_archive import create_chain, read_chain, write_archive
from tests.support.store_cluster import run_store_cluster


async def test_long_ledger_is_back_filled_and_a_gap_below_its_head_is_repaired(tmp_path):
    items = create_chain(2 * SEQUENCES_PER_BLOCK + 300)
    head, details = get_entry_head(items[-1]), ErasureDetails(ErasureStatus("erasure-1500", 1500, 1, 0), [])
    files = open_archive_files(str(tmp_path), "archive")
    archive = await write_archive(files, items[:7])
    foreign_archive = await write_archive(open_archive_files(str(tmp_path), "foreign"), create_chain(3, "other"))
    async with run_store_cluster(tmp_path / "nodes", 3) as cluster:
        ledger = cluster.open_ledger()
        await ledger.merge_items(items)
        await ledger.put_erasures([details])
        assert (await compare_archive(ledger, archive, head, 7)).relation is ArchiveRelation.BEHIND_OR_EQUAL
        assert (await compare_archive(ledger, foreign_archive, head, 7)).relation is ArchiveRelation.FORKED
        await backfill_archive(ledger, archive, head)
        assert await read_chain(files) == items
        comparison = await compare_archive(ledger, archive, get_entry_head(items[9]), 7)
        assert (comparison.relation, comparison.archive_items) == (ArchiveRelation.AHEAD, items[10:])

    shutil.rmtree(tmp_path / "nodes")
    async with run_store_cluster(tmp_path / "nodes", 3) as cluster:
        ledger = cluster.open_ledger()
        await ledger.merge_items(items[-1:])
        assert await find_missing_entry(ledger, head, 1) == get_entry_head(items[-2])
        with pytest.raises(LedgerRolledBackError):
            await repair_ledger(ledger, head, 1, [foreign_archive], [])
        await repair_ledger(ledger, head, 1, [foreign_archive, archive], [])
        assert len(await ledger.read_entries(LedgerHead(), head)) == len(items)
        assert await ledger.get_erasures([details.status.id]) == {details.status.id: details}
