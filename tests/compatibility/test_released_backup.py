"""A backup of the first release is restored into a cluster that was founded with today's defaults."""

import json
import shutil
import tarfile
from pathlib import Path

from expunge.cluster.temporary import TemporaryCluster
from tests.support.commands import get_json_output
from tests.support.system import MODEL_TABLE, create_config, get_settled_digests
from tests.support.waiting import WAIT_SECONDS


def test_restore_takes_omitted_keys_from_the_backup(tmp_path):
    with tarfile.open(Path(__file__).with_name("format-1.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    (tmp_path / "new").mkdir()
    shutil.copy(tmp_path / "data" / "secrets.json", tmp_path / "new")
    with TemporaryCluster(tmp_path / "new", create_config().removeprefix(MODEL_TABLE), node_count=1) as cluster:
        with cluster.create_client() as client:
            client.wait_until_settled(WAIT_SECONDS)
            assert client.get_specification().ensemble.user_id_type == "auto"
            assert client.get_specification().model.name == "subword"
        cluster.stop()
        arguments = ("--data-directory", cluster.data_directory, "--backup", tmp_path / "backup")
        get_json_output("restore", *arguments, "--allow-lost-ledger")
        cluster.start()
        with cluster.create_client() as client:
            assert client.get_specification().ensemble.user_id_type == "string"
            assert get_settled_digests(client) == json.loads((tmp_path / "expected.json").read_text())["digests"]
