"""A node of an earlier release has its records in a bucket, and is upgraded."""

import shutil

import pytest

from tests.support.commands import get_json_output
from tests.support.disks import create_canary
from tests.support.machines import REPOSITORY_DIRECTORY, MachineCluster
from tests.support.released import adapt_sdk_to_release, prepare_released_build
from tests.support.system import compute_expected_digests, create_records, get_settled_digests, remove_users
from tests.system.test_s3 import find_objects


class RestorableCluster(MachineCluster):
    flags = ()

    def list_node_arguments(self, name):
        return [*super().list_node_arguments(name), *self.flags]


# Release 0.1.0 recorded no owner of its prefix, and all later ones did.
@pytest.mark.parametrize("release", ["0.1.0", "0.3.0"])
def test_upgraded_and_emptied_node_keeps_its_bucket_prefix(tmp_path, tmp_path_factory, monkeypatch, garage, release):
    adapt_sdk_to_release(monkeypatch, release)
    records, canary = create_records(), create_canary("ann")
    expected_digests = compute_expected_digests(remove_users(records, ["u0"]))
    tables = garage.format_config().removeprefix('[cluster]\nobject_store = "s3"\n') + '[model]\nname = "logistic"\n'
    build_directory = prepare_released_build(release, tmp_path_factory)
    with RestorableCluster(tmp_path, 'object_store = "s3"\n', tables, build_directory, "a") as cluster:
        cluster.start_nodes()
        with cluster.create_client() as client:
            client.ingest([*records, canary])
            client.erase(["u0"], wait="retrained")
            get_settled_digests(client)
        (prefix_name,) = {key.partition("/")[0] for key in find_objects(garage, canary["text"].encode())}
        cluster.stop_node("a")

        config_path = tmp_path / "a" / "etc" / "expunge.toml"
        if "\nledger_archive" not in (text := config_path.read_text()):
            config_path.write_text(text.replace("[cluster]\n", '[cluster]\nledger_archive = "archive"\n'))
        cluster.build_directory = REPOSITORY_DIRECTORY
        cluster.start_nodes()
        with cluster.create_client() as client:
            assert client.erase(["ann"], wait="purged").matched_records == 1
            assert get_settled_digests(client) == expected_digests
        assert not find_objects(garage, canary["text"].encode())
        cluster.stop_node("a")

        shutil.rmtree(cluster.get_data_directory("a"))
        cluster.flags = ["--restore"]
        cluster.start_nodes()
        arguments = ["--config", config_path, "--data-directory", cluster.get_data_directory("a")]
        get_json_output("restore", *arguments, "--from-disks", "--allow-lost-ledger")
        cluster.stop_node("a")
        cluster.flags = ()
        cluster.start_nodes()
        with cluster.create_client() as client:
            assert get_settled_digests(client) == expected_digests
        cluster.stop_node("a")
        assert {key.partition("/")[0] for key in garage.read_objects() if "segment" in key} == {prefix_name}
