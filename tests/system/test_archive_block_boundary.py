"""The gap check of the ledger archive after a block boundary, on real processes."""

from expunge.storage.archive.ledger_archive import SEQUENCES_PER_BLOCK
from tests.support.waiting import wait_until
from tests.system.test_ledger_archive_recovery import create_archive_config


def test_gap_in_the_newest_entries_is_repaired_after_a_block_boundary(start_cluster, tmp_path):
    def list_entry_files(block_index):
        return sorted((tmp_path / "archive").glob(f"*/*/*_entries_{block_index:09d}/[!.]*"))

    def find_entry_files(block_index):
        """Return the files that hold the first entry of the block."""
        prefix = f"{block_index * SEQUENCES_PER_BLOCK + 1:012d}_"
        return [path for path in list_entry_files(block_index) if path.name.startswith(prefix)]

    cluster = start_cluster(create_archive_config(tmp_path / "archive"), node_count=1)
    with cluster.create_client() as client:
        for index in range(SEQUENCES_PER_BLOCK):
            client.erase([f"u{index}"], wait="queued")
        # Each acknowledged entry has its own file, and each file adds 2 s to the pause after a scrub.
        for index in range(30):
            client.erase([f"v{index}"])
    wait_until(lambda: len(list_entry_files(0)) == 1)
    for block_index in (1, 0):
        (path,) = find_entry_files(block_index)
        path.unlink()
        wait_until(lambda block_index=block_index: find_entry_files(block_index), 40)
