"""Two of three machines are lost, and their replacements start before the survivor."""

import shutil
from contextlib import ExitStack

import pytest

from faults.cluster import read_prefix_name
from tests.support.commands import run_expunge
from tests.support.disks import create_canary
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet


@pytest.fixture
def nodes(tmp_path, garage):
    """The replacements d and e run with --restore, and the survivor c is stopped."""
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.cluster_keys += garage.format_config().removeprefix("[cluster]\n")
        nodes.start_nodes("abc", "abc")
        with nodes.create_client() as client:
            client.ingest([create_canary("early")])
            nodes.run_command("backup", "--output", tmp_path / "backup")
            client.ingest([create_canary("late")])
        nodes.stop_nodes("abc")
        nodes.wipe_nodes("ab")
        shutil.rmtree(tmp_path / "c" / "c" / "etcd")
        nodes.launch_nodes("de", "cde", "--restore")
        wait_until(lambda: all("waiting for" in nodes.read_log(name) for name in "de"))
        yield nodes


def list_restore_arguments(nodes):
    directory = nodes.directory
    return [
        "restore",
        "--config",
        directory / "c.toml",
        "--backup",
        directory / "backup",
        "--allow-lost-ledger",
        "--replace",
    ]


def test_replacements_use_the_prefix_of_the_survivor(nodes):
    prefix_name = read_prefix_name(nodes.directory / "c")
    nodes.launch_nodes("c", "cde", "--restore")
    # The restore is refused until every node has started.
    wait_until(lambda: run_expunge(*list_restore_arguments(nodes)).returncode == 0, 400)
    nodes.stop_nodes("cde")
    assert [read_prefix_name(nodes.directory / name) for name in "cde"] == [prefix_name] * 3
    nodes.start_nodes("cde", "cde")
    with nodes.create_client() as client:
        assert client.erase(["early", "late"], wait="retrained").matched_records == 2
