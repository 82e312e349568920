"""No version number is used twice, even if the ledger archive has not received the last ones."""

import shutil

import pytest

from expunge.errors import NotFoundError
from expunge.formats import EPOCH_SHIFT
from tests.support.commands import get_json_output
from tests.support.disks import create_canary, replace_directory
from tests.support.waiting import WAIT_SECONDS
from tests.system.test_ledger_archive_recovery import TEXTS, create_archive_config, ingest_records


@pytest.mark.parametrize("is_restored", [False, True])
def test_versions_rise_when_one_snapshot_starts_twice_behind_a_lagging_archive(start_cluster, tmp_path, is_restored):
    cluster = start_cluster(create_archive_config(tmp_path / "archive"), node_count=1)
    ingest_records(cluster)
    with cluster.create_client() as client:
        old_version = client.get_version(client.predict(TEXTS).version)
    cluster.stop()
    if is_restored:
        get_json_output("restore", "--data-directory", cluster.data_directory, "--from-disks")
    shutil.copytree(cluster.data_directory, tmp_path / "snapshot")
    last_versions = [old_version.version - 1]
    for user_id in ("first", "second"):
        cluster.stop()
        replace_directory(cluster.data_directory, tmp_path / "snapshot")
        if (tmp_path / "unmounted").exists():
            (tmp_path / "unmounted").rename(tmp_path / "archive")
        cluster.start()
        with cluster.create_client() as client:
            assert client.get_status().version > last_versions[-1]
            (tmp_path / "archive").rename(tmp_path / "unmounted")
            client.ingest([create_canary(user_id)])
            client.wait_until_settled(WAIT_SECONDS)
            last_versions.append(client.predict(TEXTS).version)
            assert client.get_version(old_version.version).voters == old_version.voters
        # The archive has received nothing since the start.
        for path in (tmp_path / "unmounted").glob("*/*/watermarks/[!.]*"):
            snapshot_version = (1 << EPOCH_SHIFT) + 1 if is_restored else old_version.version
            path.replace(path.with_name(f"{path.name.rpartition('_')[0]}_{snapshot_version}"))
    with cluster.create_client() as client, pytest.raises(NotFoundError):
        client.get_version(last_versions[1])
