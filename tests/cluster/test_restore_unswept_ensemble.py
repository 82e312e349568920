"""A restore without the metadata, while a disk still has the objects of a deleted ensemble."""

import os
import shutil

from tests.cluster.test_restore_after_losses import restore_from_disks
from tests.support.ensembles import build_ensemble
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS
from tests.system.test_plug_in_versions import PLUG_IN_CONFIG, RECORDS, install_plug_in


def test_restore_needs_no_plug_in_of_an_unswept_ensemble(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(install_plug_in(tmp_path / "plug-ins", "1")), prepend=os.pathsep)
    cluster = start_cluster(create_config(), node_count=1)
    objects_directory = cluster.data_directory / "node-0" / "objects"
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        build_ensemble(client, "trial", PLUG_IN_CONFIG)
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    shutil.copytree(objects_directory, tmp_path / "unswept")
    cluster.start()
    with cluster.create_client() as client:
        client.delete_ensemble("trial")
        client.erase(["other"], wait="purged")
    cluster.stop()
    shutil.copytree(tmp_path / "unswept", objects_directory, dirs_exist_ok=True)
    shutil.rmtree(cluster.data_directory / "metadata")
    install_plug_in(tmp_path / "plug-ins", None)
    error = restore_from_disks(cluster, expected_status=1)["error"]
    assert "deleted ensemble trial" in error and "--discard-unread" in error
    result = restore_from_disks(cluster, "--discard-unread")
    assert (result["record_count"], result["report"]["undeleted_ensembles"]) == (len(RECORDS), [])
