"""Empty disks start with the defaults of a new cluster, which differ from those of an upgraded one."""

import shutil

from tests.support.disks import create_canary
from tests.support.restores import RECORDS, run_backup, run_restore
from tests.support.system import create_config


def test_backup_without_checked_ids_is_merged_with_the_records_since_an_empty_start(start_cluster, tmp_path):
    config_text = create_config()
    cluster = start_cluster(config_text.replace("[ensemble]\n", "[ensemble]\nhas_checked_ids = false\n"), node_count=1)
    assert cluster.config_text != config_text
    with cluster.create_client() as client:
        client.ingest(RECORDS)
    run_backup(cluster, tmp_path / "backup")
    cluster.stop()
    for name in ("node-0", "metadata"):
        shutil.rmtree(cluster.data_directory / name)
    (cluster.data_directory / "specification.json").unlink()
    cluster.config_text = config_text
    cluster.start()
    with cluster.create_client() as client:
        client.ingest([create_canary("late")])
    cluster.stop()
    assert run_restore(cluster, tmp_path / "backup", "--allow-lost-ledger")["record_count"] == len(RECORDS) + 1
