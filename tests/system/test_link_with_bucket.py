"""The data directory of `up` is behind a symbolic link, and its records are in a bucket."""

import shutil

import pytest

from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import ExpungeError
from tests.support.commands import get_json_output
from tests.support.garage import format_s3_config
from tests.system.test_cluster_identity import count_suppressed_records
from tests.system.test_ledger_archive_checks import purge_user_without_records
from tests.system.test_ledger_archive_recovery import create_archive_config, ingest_records


def test_empty_directory_that_takes_the_archive_takes_the_bucket_prefix(tmp_path, mock_s3):
    link_path, old_target, new_target = tmp_path / "data", tmp_path / "old-disk", tmp_path / "new-disk"
    old_target.mkdir()
    link_path.symlink_to(old_target)
    bucket_keys = format_s3_config(mock_s3.config).removeprefix("[cluster]\n")
    with TemporaryCluster(link_path, create_archive_config(tmp_path / "archive") + bucket_keys, 1) as cluster:
        ingest_records(cluster)
        purge_user_without_records(cluster, "u1")
        cluster.stop()
        new_target.mkdir()
        shutil.copy(old_target / "secrets.json", new_target)
        shutil.rmtree(old_target)
        link_path.unlink()
        link_path.symlink_to(new_target)
        with pytest.raises(ExpungeError, match="--moved"):
            cluster.start()
        cluster.start("--moved")
        cluster.stop()
        arguments = ["restore", "--from-disks", "--allow-lost-ledger", "--replace", "--data-directory", link_path]
        assert get_json_output(*arguments)["record_count"] > 0
        assert len([key for key in mock_s3.objects.copy() if "-claims/" in key]) == 1
        cluster.start()
        assert count_suppressed_records(cluster, "u1") == 1
