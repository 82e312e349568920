"""A restore onto empty disks at new addresses, with an existing etcd that has a quorum record of the old ones."""

import subprocess
import sys
from contextlib import ExitStack

import pytest

from expunge.storage.quorum_view import QUORUM_FILE_NAME, read_quorum_file
from tests.cluster.test_restore import CRASHING_COMMAND
from tests.support.commands import run_expunge
from tests.support.disks import create_canary
from tests.support.restores import start_etcd
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet


def read_quorum(nodes):
    return read_quorum_file(nodes.directory / "c" / QUORUM_FILE_NAME).quorum


def restore_and_start(nodes, names, *flags, crash_point=None):
    """Return once the first leader has published its quorum record."""
    nodes.start_nodes(names, names, "--restore")
    arguments = ["restore", "--config", nodes.directory / "c.toml", *flags]
    if crash_point:
        assert subprocess.run([sys.executable, "-c", CRASHING_COMMAND, crash_point, *arguments]).returncode == 9
    else:
        run_expunge(*arguments).check_returncode()
    nodes.stop_nodes(names)
    history_number = read_quorum(nodes).history_number
    nodes.launch_nodes(names, names)
    wait_until(lambda: read_quorum(nodes).history_number > history_number)


@pytest.mark.parametrize("crash_point", [None, "expunge.cli.commands.restore.print_result"])
def test_second_restore_onto_empty_disks_keeps_the_configured_members(tmp_path, crash_point):
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.cluster_keys += f'etcd_endpoints = ["{start_etcd(tmp_path / "etcd", resources)}"]\n'
        nodes.start_nodes("abc", "abc")
        with nodes.create_client() as client:
            client.ingest([create_canary("u0")])
        nodes.run_command("backup", "--output", tmp_path / "backup")
        nodes.stop_nodes("abc")
        restore_and_start(nodes, "abc", "--from-disks")
        nodes.wipe_nodes("abc")
        restore_and_start(
            nodes, "cde", "--backup", tmp_path / "backup", "--allow-lost-ledger", "--replace", crash_point=crash_point
        )
        assert [node.name for node in read_quorum(nodes).members] == ["c", "d", "e"]
