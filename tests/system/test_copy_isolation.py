"""A rehearsal or a copy affects neither its original nor the original's replacement."""

import shutil
from contextlib import ExitStack

import pytest

from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.ports import reserve_ports
from tests.support.commands import get_json_output, run_expunge
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import count_suppressed_records
from tests.system.test_ledger_archive_recovery import create_archive_config, ingest_records


@pytest.mark.xfail(reason="journal/bug-identity-replacement-at-rehearsal-path.md", raises=AssertionError, strict=True)
def test_restore_keeps_erasures_of_a_replacement_at_the_path_of_a_rehearsal(start_cluster, tmp_path):
    write_secrets(tmp_path / "secrets.json", generate_secrets())
    config_text = create_archive_config(tmp_path / "archive") + f'secrets_file = "{tmp_path / "secrets.json"}"\n'
    (tmp_path / "restore.toml").write_text(config_text)

    def restore_backup(name):
        with ExitStack() as resources:
            arguments = ["--backup", tmp_path / "backup", "--allow-lost-ledger", "--config", tmp_path / "restore.toml"]
            arguments += ["--nodes", "1", "--base-port", str(reserve_ports(1, resources))]
            return run_expunge("restore", *arguments, "--data-directory", tmp_path / name)

    original = start_cluster(config_text, node_count=1)
    ingest_records(original)
    (owner_path,) = tmp_path.glob("archive/*/owners/[!.]*")
    get_json_output("backup", "--output", tmp_path / "backup", "--data-directory", original.data_directory)
    restore_backup("cluster-1").check_returncode()
    standby = start_cluster(config_text, node_count=1)
    wait_until(lambda: list(tmp_path.glob(f"archive/*/{owner_path.name}/forks/[!.]*")))
    for cluster in (standby, original):
        cluster.stop()
        shutil.rmtree(cluster.data_directory)
    restore_backup("cluster-1").check_returncode()
    standby.start()
    with standby.create_client() as client:
        client.erase(["u1"])
    standby.stop()
    shutil.rmtree(standby.data_directory)
    result = restore_backup("cluster-2")
    if not (result.returncode and "--include-archive" in result.stderr):
        result.check_returncode()
        assert count_suppressed_records(start_cluster(config_text, node_count=1), "u1") == 1
