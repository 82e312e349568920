"""Which bucket prefix a deployment gets, and what its data directory stores of the S3 configuration."""

import dataclasses
import itertools
import shutil
import socket
from contextlib import ExitStack, suppress

import pytest

from expunge.cluster.bucket_binding import BucketBinder
from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.deployment import (
    resolve_local_deployment,
    resolve_node_deployment,
    store_deployment,
    write_quorum_file,
)
from expunge.cluster.ports import reserve_ports
from expunge.config import PORTS_PER_NODE, BucketPrefix, ClusterConfig, NodeConfig, Quorum
from expunge.data.tombstones.keys import compute_key_fingerprint
from expunge.errors import InvalidInputError, UnavailableError
from expunge.storage.bucket.objects import Bucket
from expunge.storage.bucket.owners import OwnerRecords
from expunge.storage.objects.backends import open_bucket
from expunge.storage.owner import create_hosts_location
from tests.support.commands import get_json_output, run_expunge
from tests.support.garage import format_s3_config

SECRETS = generate_secrets()
LEGACY_NAME = compute_key_fingerprint(bytes.fromhex(SECRETS.tombstone_key)).hex()


@pytest.fixture
def nodes():
    with ExitStack() as reservations:
        port = reserve_ports(6, reservations)
        yield {name: NodeConfig(name, base_port=port + index * PORTS_PER_NODE) for index, name in enumerate("abcdef")}


@pytest.fixture
def bind_prefix(mock_s3, nodes, tmp_path):
    def create_cluster(names):
        return ClusterConfig(nodes=tuple(nodes[name] for name in names), s3=mock_s3.config)

    def bind_directory(directory_name, names="abc", node_name=None, stored_names=None, is_restoring=False):
        (tmp_path / directory_name).mkdir(exist_ok=True)
        stored_cluster = create_cluster(stored_names) if stored_names else None
        cluster = create_cluster(names)
        quorum = Quorum(0, cluster.list_initial_members())
        binder = BucketBinder(tmp_path / directory_name, cluster, SECRETS, node_name, stored_cluster, quorum)
        return binder.bind_prefix(is_restoring).name

    return bind_directory


@pytest.fixture
def record_quorum(mock_s3, nodes):
    """Return a function that updates an owner record as the leader does after a change of the quorum."""
    generations = itertools.count(2)

    def update_owner(prefix_name, names):
        quorum = Quorum(next(generations), tuple(nodes[name] for name in names))
        location = create_hosts_location(quorum, quorum.members)
        OwnerRecords(mock_s3.config, SECRETS).update_owner(BucketPrefix(prefix_name, ()), location)
        return quorum

    return update_owner


@pytest.fixture
def write_node_config(mock_s3, nodes, tmp_path):
    write_secrets(tmp_path / "secrets.json", SECRETS)

    def write_config(names):
        entries = ", ".join(f'{{name = "{name}", base_port = {nodes[name].base_port}}}' for name in names)
        table = f'[cluster]\nnodes = [{entries}]\nsecrets_file = "secrets.json"\nledger_archive = "archive"\n'
        (tmp_path / "nodes.toml").write_text(format_s3_config(mock_s3.config).replace("[cluster]\n", table))
        return tmp_path / "nodes.toml"

    return write_config


@pytest.fixture
def deployment(mock_s3, tmp_path):
    (tmp_path / "expunge.toml").write_text(format_s3_config(mock_s3.config))
    deployment = resolve_local_deployment(tmp_path / "data", tmp_path / "expunge.toml")
    store_deployment(deployment, "1")
    return deployment


def listen_as_store(node):
    return socket.create_server((node.host, node.get_port("store")))


def test_lost_directory_regains_its_prefix_only_at_its_path_on_its_machine(bind_prefix, tmp_path, monkeypatch):
    name = bind_prefix("data")
    shutil.rmtree(tmp_path / "data")
    assert bind_prefix("other") != name
    assert bind_prefix("data") == name
    shutil.rmtree(tmp_path / "data")
    monkeypatch.setattr(socket, "gethostname", lambda: "another-machine")
    assert bind_prefix("data") != name


def test_renamed_directory_keeps_its_prefix(bind_prefix, tmp_path):
    name = bind_prefix("data")
    (tmp_path / "data").rename(tmp_path / "renamed")
    assert bind_prefix("renamed", stored_names="abc") == name
    assert bind_prefix("data") != name


def test_copy_is_refused_until_a_restore_gives_it_a_new_prefix(deployment, tmp_path):
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    copy = resolve_local_deployment(tmp_path / "copy")
    with pytest.raises(InvalidInputError, match=f"adopt-prefix {deployment.bucket_prefix.name}"):
        copy.list_processes()
    name = dataclasses.replace(copy, is_restoring=True).list_processes()[0].bucket_prefix.name
    assert copy.bucket_prefix.name == name != deployment.bucket_prefix.name
    assert resolve_local_deployment(tmp_path / "data").bucket_prefix == deployment.bucket_prefix


def test_copy_cannot_be_restored_without_a_backup(deployment, tmp_path):
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    result = run_expunge("restore", "--from-disks", "--data-directory", tmp_path / "copy")
    assert result.returncode == 1 and f"adopt-prefix {deployment.bucket_prefix.name}" in result.stderr


async def test_adoption_stops_the_previous_owner(deployment, mock_s3, tmp_path):
    prefix = deployment.bucket_prefix
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    get_json_output("adopt-prefix", prefix.name, "--data-directory", tmp_path / "copy")
    assert resolve_local_deployment(tmp_path / "copy").bucket_prefix.name == prefix.name
    with pytest.raises(UnavailableError, match="now belongs to"):
        await Bucket(mock_s3.config, deployment.secrets, prefix).delete(["key"])
    with pytest.raises(InvalidInputError, match="belongs to the cluster at"):
        resolve_local_deployment(tmp_path / "data").list_processes()


def test_machines_are_added_and_replaced_one_at_a_time(bind_prefix, record_quorum):
    name = bind_prefix("a", "abc", "a")
    assert bind_prefix("rehearsal-1", "def", "d", is_restoring=True) != name
    for names in ("abcd", "bcd", "bce"):
        record_quorum(name, names)
        assert {bind_prefix(node_name, names, node_name) for node_name in reversed(names)} == {name}


def test_prefix_outlives_all_of_its_first_machines(bind_prefix, record_quorum):
    name = bind_prefix("a", "abc", "a")
    for names in ("bcd", "cde", "def"):
        record_quorum(name, names)
        assert {bind_prefix(node_name, names, node_name) for node_name in reversed(names)} == {name}
    with pytest.raises(InvalidInputError, match="belongs to the cluster at"):
        bind_prefix("a", "abc", "a")


async def test_running_store_follows_the_quorum(write_node_config, record_quorum, tmp_path):
    deployment = resolve_node_deployment(tmp_path, write_node_config("abc"), "c")
    bucket = open_bucket(deployment.list_processes()[0])
    for names in ("bcd", "cde"):
        write_quorum_file(deployment, record_quorum(deployment.bucket_prefix.name, names))
    await bucket.write("key", memoryview(b"data"), lambda: None)
    assert await bucket.list_keys() == ["key"]


@pytest.mark.parametrize("is_restoring", [False, True])
def test_empty_disks_at_most_of_the_addresses_need_an_adoption(bind_prefix, write_node_config, tmp_path, is_restoring):
    name = bind_prefix("c", "abc", "c")
    with pytest.raises(InvalidInputError, match=f"adopt-prefix {name}"):
        bind_prefix("a", "abd", "a", is_restoring=is_restoring)
    arguments = ["--config", write_node_config("abd"), "--data-directory", tmp_path / "a", "--skip-archive-check"]
    get_json_output("adopt-prefix", name, *arguments)
    assert bind_prefix("a", "abd", "a", is_restoring=is_restoring) == name
    with pytest.raises(InvalidInputError, match="belongs to the cluster at"):
        bind_prefix("c", "abc", "c")


@pytest.mark.parametrize("node_name", [None, "a"])
def test_released_cluster_keeps_its_prefix_after_a_rehearsal(bind_prefix, mock_s3, nodes, tmp_path, node_name):
    assert bind_prefix("rehearsal", "def", node_name and "d", is_restoring=True) != LEGACY_NAME
    if node_name is None:
        cluster = ClusterConfig(nodes=(nodes["a"],), s3=mock_s3.config)
        binder = BucketBinder(tmp_path / "data", cluster, SECRETS, None, cluster, Quorum(1, cluster.nodes))
        binder.adopt_prefix(LEGACY_NAME, lambda owner: False)
    assert bind_prefix("data", "abc", node_name, stored_names="abc") == LEGACY_NAME
    with pytest.raises(InvalidInputError, match="belongs to the cluster at"):
        bind_prefix("copy", "def", node_name and "d", stored_names="abc")


@pytest.mark.parametrize(
    ("node_name", "has_owner_record", "expected_cause"),
    [
        (None, False, "recorded no owner of the bucket prefix"),
        (None, True, "belongs to the cluster at"),
        ("d", False, "belongs to the cluster at"),
        ("d", True, "belongs to the cluster at"),
    ],
)
def test_copy_of_a_running_released_cluster_is_refused(
    bind_prefix, mock_s3, nodes, tmp_path, node_name, has_owner_record, expected_cause
):
    if has_owner_record:
        assert bind_prefix("data", "abc", "a", stored_names="abc") == LEGACY_NAME
    records = OwnerRecords(mock_s3.config, SECRETS)
    expected_owners, pattern = records.read_owners(), f"{expected_cause}.*adopt-prefix {LEGACY_NAME}"
    with listen_as_store(nodes["a"]), pytest.raises(InvalidInputError, match=pattern):
        bind_prefix("copy", "def", node_name, stored_names="abc")
    assert records.read_owners() == expected_owners
    assert not list((tmp_path / "copy").iterdir())


@pytest.mark.parametrize("names", ["def", "abc"])
def test_copy_of_a_stopped_released_cluster_does_not_take_its_prefix(bind_prefix, mock_s3, names):
    with suppress(InvalidInputError):
        bind_prefix("copy", names, stored_names="abc")
    assert LEGACY_NAME not in OwnerRecords(mock_s3.config, SECRETS).read_owners()


@pytest.mark.parametrize("is_restoring", [False, True])
@pytest.mark.parametrize("base_port", [None, 9700])
def test_released_directory_starts_after_adopt_prefix(deployment, mock_s3, tmp_path, base_port, is_restoring):
    # Release 0.1.0 wrote neither a binding nor an owner record.
    OwnerRecords(mock_s3.config, deployment.secrets).delete_owner(deployment.bucket_prefix.name)
    (tmp_path / "data" / "bucket.json").unlink()
    name = deployment.bucket_prefix.name.partition("-")[0]
    released = resolve_local_deployment(tmp_path / "data", base_port=base_port)
    with pytest.raises(InvalidInputError, match=f"adopt-prefix {name}"):
        released.create_bucket_binder().bind_prefix(is_restoring)
    get_json_output("adopt-prefix", name, "--data-directory", tmp_path / "data")
    assert released.create_bucket_binder().bind_prefix(is_restoring).name == name


def test_wiped_node_that_started_first_does_not_displace_the_released_prefix(bind_prefix, mock_s3):
    mock_s3.objects[f"expunge/{LEGACY_NAME}/shard-0/1-segment"] = b"records"
    bind_prefix("a", "abc", "a")
    assert bind_prefix("b", "abc", "b", stored_names="abc") == LEGACY_NAME
    assert bind_prefix("a", "abc", "a", stored_names="abc") == LEGACY_NAME


def test_only_a_bound_directory_starts_while_the_bucket_fails(bind_prefix, mock_s3):
    name = bind_prefix("data")
    mock_s3.intercept_request = lambda request: (403, "InvalidAccessKeyId")
    assert bind_prefix("data") == name
    with pytest.raises(UnavailableError, match="InvalidAccessKeyId"):
        bind_prefix("other")


def test_keys_stay_in_the_configuration_file(deployment, mock_s3, tmp_path):
    secret_key = mock_s3.config.secret_access_key.encode()
    assert not [path for path in (tmp_path / "data").rglob("*") if path.is_file() and secret_key in path.read_bytes()]
    resumed = resolve_local_deployment(tmp_path / "data")
    assert resumed.config.cluster.s3 == mock_s3.config
    store_deployment(resumed, "1")
    assert secret_key not in (tmp_path / "data" / "specification.json").read_bytes()
    (tmp_path / "expunge.toml").unlink()
    with pytest.raises(InvalidInputError, match="pass --config"):
        resolve_local_deployment(tmp_path / "data")
