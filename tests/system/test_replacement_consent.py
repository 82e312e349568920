"""A restore that replaces one lost member of three has read only two of the cluster's ledgers."""

from contextlib import ExitStack

import pytest

from tests.support.commands import run_expunge
from tests.support.disks import create_canary
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet

OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restore-lost-ledger-directory.md")


@pytest.mark.parametrize(
    ("names", "loses_disk"), [("bcd", True), ("abc", True), pytest.param("abc", False, marks=OPEN_BUG)]
)
def test_restore_with_a_replaced_member_needs_allow_two_ledgers(tmp_path, names, loses_disk):
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.cluster_keys = 'ledger_archive = "none"\n'
        nodes.start_nodes("abc", "abc")
        with nodes.create_client() as client:
            client.ingest([create_canary("u0")])
            client.erase(["u1"])
        if loses_disk:
            nodes.wipe_nodes("a")
        else:
            nodes.stop_nodes("a")
            for directory_name in ("ledger", "etcd"):
                (tmp_path / "a/a" / directory_name).rename(tmp_path / f"old-{directory_name}-a")
        nodes.stop_nodes("bc")
        for name in "bc":
            (tmp_path / name / name / "etcd").rename(tmp_path / f"old-etcd-{name}")
        nodes.launch_nodes(names, names, "--restore")
        wait_until(lambda: all(list((tmp_path / name).glob("*/logs/store.log")) for name in names))
        result = run_expunge("restore", "--config", tmp_path / "c.toml", "--from-disks")
        assert result.returncode == 1 and "--allow-two-ledgers" in result.stderr, result.stderr
        result = run_expunge("restore", "--config", tmp_path / "c.toml", "--from-disks", "--allow-two-ledgers")
        assert result.returncode == 0, result.stderr
