"""`restore --copy` of a copied directory of `expunge up` leaves the original's etcd alone."""

import shutil
from contextlib import ExitStack, closing

import pytest

from expunge.cluster.temporary import TemporaryCluster
from tests.support.commands import get_json_output, run_expunge
from tests.support.restores import RECORDS, start_etcd
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS


@pytest.mark.parametrize("is_managed", [False, True])
def test_copied_directory_gets_metadata_of_its_own(tmp_path, is_managed):
    with ExitStack() as resources:
        keys = f'[cluster]\nmetadata = "etcd"\nledger_archive = "{tmp_path / "archive"}"\n'
        if not is_managed:
            keys += f'etcd_endpoints = ["{start_etcd(tmp_path / "etcd", resources)}"]\n'
        original, copy = (
            resources.enter_context(
                closing(TemporaryCluster(tmp_path / name, create_config(extra=keys), node_count=1, metadata="etcd"))
            )
            for name in ("original", "copy")
        )
        original.start()
        with original.create_client() as client:
            client.ingest(RECORDS)
        original.stop()
        shutil.copytree(original.data_directory, copy.data_directory)
        arguments = ["restore", "--from-disks", "--copy", "--data-directory", copy.data_directory]
        if not is_managed:
            assert "another etcd_prefix" in run_expunge(*arguments).stderr
            copy.config_text = create_config(extra=keys + 'etcd_prefix = "/copy/"\n')
            (tmp_path / "copy.toml").write_text(copy.config_text)
            arguments += ["--config", tmp_path / "copy.toml"]
        original.start()
        get_json_output(*arguments, "--base-port", copy.base_port)
        copy.start()
        for cluster in (original, copy):
            with cluster.create_client() as client:
                assert client.wait_until_settled(WAIT_SECONDS).record_count == len(RECORDS)
