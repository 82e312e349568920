"""If the archive is lost, only the ledger of an old member has the erasures from after the backup."""

import shutil
from contextlib import ExitStack

import pytest

from tests.support.commands import run_expunge
from tests.support.disks import create_canary
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet, count_suppressed_records


def restore_on_new_machines(nodes, *extra_flags):
    """Restore the directory `backup` on d, e and x, which keep running with `--restore`."""
    nodes.client_name = "d"
    nodes.start_nodes("dex", "dex", "--restore")
    flags = ["--backup", nodes.directory / "backup", "--allow-lost-ledger", *extra_flags]
    run_expunge("restore", "--config", nodes.directory / "d.toml", *flags).check_returncode()


@pytest.fixture
def merged_nodes(tmp_path):
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.start_nodes("abc", "abc")
        with nodes.create_client() as client:
            client.ingest([create_canary("kept"), create_canary("erased")])
            nodes.run_command("backup", "--output", tmp_path / "backup")
            client.erase(["erased"], wait="purged")
        nodes.stop_nodes("abc")
        shutil.rmtree(tmp_path / "archive")
        restore_on_new_machines(nodes, "--skip-archive-check")
        nodes.stop_nodes("dex")
        nodes.launch_nodes("a", "dexa", "--restore")
        nodes.start_nodes("dex", "dexa", "--restore")
        wait_until(lambda: "is waiting" in nodes.read_log("a"))
        run_expunge("restore", "--config", tmp_path / "d.toml", "--from-disks").check_returncode()
        nodes.stop_nodes("dexa")
        nodes.start_nodes("dexa", "dexa")
        yield nodes


def test_merge_applies_the_erasures_of_an_old_member(merged_nodes):
    assert count_suppressed_records(merged_nodes, "erased") == 1
