"""A recovery from before `finalize-upgrade` does not admit the previous release to entries that it cannot read."""

import pytest

from expunge.formats import TOMBSTONE_BYTES, LedgerEntry, LedgerErasure
from expunge.recovery.evidence import LedgerContents
from expunge.recovery.ledger_merge import compute_head
from tests.support.control import ControlDriver
from tests.support.recovery import collect_evidence, create_archive, create_backup, execute_plan, plan_restore


@pytest.mark.parametrize(("format_version", "cluster_version"), [(1, 1), (2, 2)])
@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_recovered_cluster_version_covers_the_formats_of_the_archived_entries(source, format_version, cluster_version):
    driver = ControlDriver()
    driver.machine.ensembles.set_cluster_version(1)
    driver.run_iteration()
    erasure = LedgerErasure("erasure", driver.now, bytes(TOMBSTONE_BYTES), bytes(2))
    entry = LedgerEntry(format_version, 1, b"", driver.commit_number + 1, b"", [erasure])
    head = compute_head(entry)
    evidence = collect_evidence(
        driver,
        archives=[create_archive(LedgerContents({head: entry}, entry.commit_number, head))],
        backup=create_backup(driver) if source == "backup" else None,
    )
    execute_plan(driver, plan_restore(evidence)[0] if source == "backup" else evidence)
    assert driver.machine.shards.catalog.cluster_version == cluster_version
    assert driver.machine.versions.header.catalog.cluster_version == cluster_version
    # A restore has written every segment again.
    needs_migration = cluster_version == 2 and source == "snapshot"
    assert {shard.record.needs_migration for shard in driver.machine.shards} == {needs_migration}
