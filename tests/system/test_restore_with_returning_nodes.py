"""A node of the lost quorum starts during a restore."""

import shutil
import subprocess
import sys
from contextlib import ExitStack

import pytest

from tests.support.disks import create_canary
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet

# Extends the 10 s for which `replace_lost_members` waits for the nodes, until stdin is closed.
PAUSING_COMMAND = """
import sys
from expunge.cli.main import run_command
from expunge.cluster.backup import restore_processes
replace_lost_members = restore_processes.replace_lost_members
def pause_and_replace(*arguments):
    print("paused", flush=True)
    sys.stdin.read()
    return replace_lost_members(*arguments)
restore_processes.replace_lost_members = pause_and_replace
sys.exit(run_command(sys.argv[1:]))
"""


@pytest.fixture
def nodes(tmp_path):
    with ExitStack() as resources:
        yield NodeSet(tmp_path, resources)


def back_up_and_lose_majority(nodes):
    """Return the arguments of a restore on d."""
    directory = nodes.directory
    nodes.start_nodes("abc", "abc")
    with nodes.create_client() as client:
        client.ingest([create_canary("early")])
        nodes.run_command("backup", "--output", directory / "backup")
        client.ingest([create_canary("late")])
    nodes.stop_nodes("abc")
    nodes.wipe_nodes("ab")
    return [
        "restore",
        "--config",
        directory / "d.toml",
        "--backup",
        directory / "backup",
        "--allow-lost-ledger",
        "--replace",
    ]


def test_restore_keeps_the_records_of_a_survivor_that_starts_after_the_command(garage, nodes):
    nodes.cluster_keys += garage.format_config().removeprefix("[cluster]\n")
    arguments = [*back_up_and_lose_majority(nodes), "--skip-archive-check", "--original-stopped"]
    shutil.rmtree(nodes.directory / "archive")
    command = [sys.executable, "-c", PAUSING_COMMAND, *arguments]
    nodes.launch_nodes("de", "cde")
    wait_until(lambda: all((nodes.directory / name / "specification.json").exists() for name in "de"))
    nodes.launch_nodes("c", "cde")
    wait_until(lambda: all("members are a, b, c" in nodes.read_log(name) for name in "de"))
    nodes.stop_nodes("cde")
    shutil.rmtree(nodes.directory / "c" / "c" / "etcd")
    nodes.start_nodes("de", "cde", "--restore")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        process.stdout.readline()
        nodes.launch_nodes("c", "cde", "--restore")
        wait_until(lambda: "is waiting" in nodes.read_log("c"))
        output, _ = process.communicate(timeout=300)
    assert process.returncode == 0 and "Restored 2 records" in output, output
