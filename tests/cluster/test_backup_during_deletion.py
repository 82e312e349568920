"""A backup during which an ensemble is deleted."""

import threading

import pytest

from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.download import create_backup
from tests.support.ensembles import build_ensemble
from tests.support.system import create_config, create_records
from tests.support.waiting import WAIT_SECONDS

RECORDS = create_records(48)


@pytest.mark.parametrize("deleted_name", ["default", "second"])
def test_backup_omits_an_ensemble_that_is_deleted_meanwhile(start_cluster, tmp_path, monkeypatch, deleted_name):
    (kept_name,) = {"default", "second"} - {deleted_name}
    with start_cluster(create_config(), node_count=1).create_client() as client:
        client.ingest(RECORDS)
        build_ensemble(client, "second")
        client.wait_until_settled(WAIT_SECONDS)
        download_archive, lock, downloaded_names = client.download_backup_archive, threading.Lock(), []

        def delete_after_first_shard(shard_index, file, ensemble=None):
            with lock:
                download_archive(shard_index, file, ensemble=ensemble)
                downloaded_names.append(ensemble)
                if ensemble == deleted_name and downloaded_names.count(ensemble) == 1:
                    client.promote_ensemble(kept_name)
                    client.delete_ensemble(deleted_name)

        monkeypatch.setattr(client, "download_backup_archive", delete_after_first_shard)
        summary = create_backup(client, tmp_path / "backup", lambda count, total: None)
    assert summary.record_count == len(RECORDS)
    assert [ensemble.name for ensemble in Backup(tmp_path / "backup").catalog.ensembles] == [kept_name]
    assert {path.name for path in (tmp_path / "backup").iterdir()} == {"backup.json", *summary.digests}
