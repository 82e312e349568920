"""The runbook "etcd majority loss", when the replacements have other addresses than the lost members."""

from contextlib import ExitStack

from expunge.storage.quorum_view import QUORUM_FILE_NAME, read_quorum_file
from tests.support.commands import run_expunge
from tests.support.disks import create_canary
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet, count_suppressed_records


def test_restore_succeeds_after_two_of_three_members_are_replaced_at_new_addresses(tmp_path):
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.start_nodes("abc", "abc")
        with nodes.create_client() as client:
            client.ingest([create_canary("u0")])
            client.erase(["u1"])
        nodes.wipe_nodes("ab")
        nodes.stop_nodes("c")
        (tmp_path / "c" / "c" / "etcd").rename(tmp_path / "old-etcd")
        nodes.launch_nodes("cde", "cde", "--restore")
        # The survivor does not finish its start. The command waits for the ledger and the metadata store.
        wait_until(lambda: all(list((tmp_path / name).glob("*/logs/store.log")) for name in "de"))
        arguments = ["restore", "--config", tmp_path / "c.toml", "--from-disks", "--allow-lost-ledger"]
        # A record with d and e would stop a and b if they were only cut off, so a refusal must not store one.
        result = run_expunge(*arguments)
        assert result.returncode == 1 and "Pass --replace" in result.stderr, result.stderr
        quorum = read_quorum_file(tmp_path / "c" / QUORUM_FILE_NAME).quorum
        assert [node.name for node in quorum.members] == ["a", "b", "c"]
        result = run_expunge(*arguments, "--replace")
        assert result.returncode == 0, result.stderr
        nodes.stop_nodes("cde")
        nodes.start_nodes("cde", "cde")
        assert count_suppressed_records(nodes, "u1") == 1
        with nodes.create_client() as client:
            assert client.get_status().quorum.members == ["c", "d", "e"]
