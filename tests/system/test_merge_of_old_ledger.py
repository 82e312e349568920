"""If the archive is lost or behind, only the ledger of an old member has the erasures from after the backup."""

import shutil
from contextlib import ExitStack

import pytest

from tests.support.commands import run_expunge
from tests.support.disks import create_canary, replace_directory
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet, count_suppressed_records


def restore_on_new_machines(nodes, *extra_flags):
    """Restore the directory `backup` on d, e and x, which keep running with `--restore`."""
    nodes.client_name = "d"
    nodes.start_nodes("dex", "dex", "--restore")
    flags = ["--backup", nodes.directory / "backup", "--replace", "--allow-lost-ledger", *extra_flags]
    run_expunge("restore", "--config", nodes.directory / "d.toml", *flags).check_returncode()


@pytest.mark.parametrize("is_archive_lost", [True, False], ids=["lost archive", "archive that lagged"])
def test_merge_applies_the_erasures_of_an_old_member(tmp_path, is_archive_lost):
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.start_nodes("abc", "abc")
        with nodes.create_client() as client:
            client.ingest([create_canary("kept"), create_canary("erased")])
            client.erase(["other"], wait="purged")
            nodes.run_command("backup", "--output", tmp_path / "backup")
        if not is_archive_lost:
            nodes.stop_nodes("abc")
            shutil.copytree(tmp_path / "archive", tmp_path / "old-archive")
            nodes.start_nodes("abc", "abc")
        with nodes.create_client() as client:
            client.erase(["erased"], wait="purged")
        nodes.stop_nodes("abc")
        replace_directory(tmp_path / "archive", None if is_archive_lost else tmp_path / "old-archive")
        restore_on_new_machines(nodes, *["--skip-archive-check", "--original-stopped"] * is_archive_lost)
        nodes.stop_nodes("dex")
        nodes.launch_nodes("a", "dexa", "--restore")
        nodes.start_nodes("dex", "dexa", "--restore")
        wait_until(lambda: "members are d, e, x" in nodes.read_log("a"))
        run_expunge("restore", "--config", tmp_path / "d.toml", "--from-disks").check_returncode()
        nodes.stop_nodes("dexa")
        nodes.start_nodes("dexa", "dexa")
        assert count_suppressed_records(nodes, "erased") == 1
