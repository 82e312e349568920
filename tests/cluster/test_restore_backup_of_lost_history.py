"""If a rollback includes the ledger archive, a backup of the lost history can have the higher catalog revision."""

import shutil

from tests.support.commands import get_json_output
from tests.support.disks import create_canary, replace_directory
from tests.support.ensembles import build_ensemble
from tests.support.system import create_config, create_records
from tests.support.waiting import WAIT_SECONDS


def test_backup_of_a_lost_history_does_not_promote_a_deleted_ensemble(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    arguments = ("--data-directory", cluster.data_directory)
    with cluster.create_client() as client:
        client.ingest(create_records(48))
        build_ensemble(client, "second")
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    shutil.copytree(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        for index in range(30):  # The lost history gets the higher revision.
            client.ingest([create_canary(f"late{index}")])
            client.wait_until_settled(WAIT_SECONDS)
        build_ensemble(client, "trial")
    get_json_output("backup", "--output", tmp_path / "backup", *arguments)
    cluster.stop()
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    with cluster.create_client() as client:
        client.wait_until_settled(WAIT_SECONDS)
        client.promote_ensemble("second")
        client.delete_ensemble("default")
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    result = get_json_output("restore", "--backup", tmp_path / "backup", "--allow-lost-ledger", *arguments)
    assert result["report"]["ensemble"] == "second"
