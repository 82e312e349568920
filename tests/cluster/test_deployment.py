"""How flags, the configuration and a data directory's stored state become a deployment."""

import json
import socket
from collections import Counter
from contextlib import ExitStack, nullcontext
from pathlib import Path

import pytest

from expunge.cluster.credentials import generate_secrets, read_secrets, write_secrets
from expunge.cluster.deployment import (
    resolve_local_deployment,
    resolve_node_deployment,
    store_deployment,
    write_quorum_file,
)
from expunge.cluster.files import lock_data_directory
from expunge.cluster.ports import reserve_ports
from expunge.cluster.validation import check_machine
from expunge.config import Quorum
from expunge.errors import InvalidInputError

NODE_KEYS = 'secrets_file = "secrets.json"\nledger_archive = "archive"\n'
NODES = 'nodes = [{name = "a", host = "127.0.0.1"}, {name = "b", host = "127.0.0.2"}]\n' + NODE_KEYS


@pytest.fixture
def write_config(tmp_path):
    def write_config(text):
        (tmp_path / "config.toml").write_text(text)
        return tmp_path / "config.toml"

    return write_config


@pytest.fixture
def stored_deployment(tmp_path, write_config):
    config_path = write_config("[ensemble]\nshard_count = 4\n[training]\nslots_per_node = 3")
    deployment = resolve_local_deployment(tmp_path / "data", config_path, 4, "etcd", 20000)
    store_deployment(deployment, "model-1")
    return deployment


def test_only_the_first_three_nodes_run_controllers_and_etcd(stored_deployment):
    role_counts = Counter(process.role for process in stored_deployment.list_processes())
    assert role_counts == {
        "gateway": 4,
        "store": 4,
        "ledger": 3,
        "grantor": 3,
        "reducer": 4,
        "agent": 4,
        "predictor": 4,
        "trainer": 12,
        "controller": 3,
        "etcd": 3,
    }


@pytest.mark.parametrize(
    ("node_count", "setting", "expected_count"),
    [(1, "", 1), (4, "", 3), (5, "", 5), (9, "", 5), (9, "quorum_size = 3", 3)],
)
def test_founding_quorum_size(tmp_path, write_config, node_count, setting, expected_count):
    deployment = resolve_local_deployment(tmp_path / "data", write_config(f"[cluster]\n{setting}"), node_count, "etcd")
    role_counts = Counter(process.role for process in deployment.list_processes())
    assert [role_counts[role] for role in ("controller", "ledger", "etcd")] == [expected_count] * 3


@pytest.mark.parametrize(("size", "message"), [(4, "quorum_size"), (5, "needs that many nodes")])
def test_invalid_quorum_size_is_refused(tmp_path, write_config, size, message):
    with pytest.raises(InvalidInputError, match=message):
        resolve_local_deployment(tmp_path / "data", write_config(f"[cluster]\nquorum_size = {size}"), 4)


@pytest.mark.parametrize("is_released_directory", [False, True])
def test_existing_cluster_keeps_its_quorum_as_it_grows(stored_deployment, is_released_directory):
    directory = stored_deployment.data_directory
    if is_released_directory:
        fields = json.loads((directory / "specification.json").read_text())
        del fields["has_quorum_file"]
        (directory / "specification.json").write_text(json.dumps(fields))
        (directory / "quorum.json").unlink()
    store_deployment(resolve_local_deployment(directory, node_count=7), "model-1")
    assert resolve_local_deployment(directory).read_quorum().members == stored_deployment.config.cluster.nodes[:3]


def test_resume_without_flags_reuses_everything(stored_deployment):
    assert resolve_local_deployment(stored_deployment.data_directory) == stored_deployment


def test_resume_can_add_nodes_and_change_tuning(stored_deployment, write_config):
    config_path = write_config(
        '[ensemble]\nshard_count = 4\naggregation = "count_weighted"\n[serving]\nthreshold = 0.9'
    )
    deployment = resolve_local_deployment(stored_deployment.data_directory, config_path, node_count=5)
    assert deployment.config.cluster.nodes[:4] == stored_deployment.config.cluster.nodes
    assert deployment.config.cluster.nodes[4].base_port == 20200
    assert (deployment.config.serving.threshold, deployment.config.cluster.metadata) == (0.9, "etcd")


@pytest.mark.parametrize(
    ("config_text", "flags", "message"),
    [
        ("[ensemble]\nshard_count = 8", {}, r"\[ensemble\] shard_count from 4 to 8"),
        ('[ensemble]\nshard_count = 4\n[model]\nname = "other"', {}, r"\[model\] name"),
        (None, {"metadata": "sqlite"}, "metadata from 'managed etcd' to 'sqlite'"),
        (None, {"node_count": 3}, "has 4 nodes"),
        (None, {"node_count": 0}, "must be positive"),
        (None, {"base_port": 65500}, "below 65536"),
        (None, {"base_port": 21000}, "addresses of its quorum"),
        ("[cluster]\n" + NODES, {}, "expunge node"),
    ],
)
def test_incompatible_resume_is_refused(stored_deployment, write_config, config_text, flags, message):
    with pytest.raises(InvalidInputError, match=message):
        resolve_local_deployment(stored_deployment.data_directory, config_text and write_config(config_text), **flags)


def test_other_model_version_or_format_version_is_refused(stored_deployment):
    with pytest.raises(InvalidInputError, match="model version 'model-1'"):
        store_deployment(stored_deployment, "model-2")
    path = stored_deployment.data_directory / "specification.json"
    path.write_text(json.dumps({"format_version": 99}))
    with pytest.raises(InvalidInputError, match="format_version=99"):
        resolve_local_deployment(stored_deployment.data_directory)


def test_lost_or_replaced_secrets_are_refused(stored_deployment):
    path = stored_deployment.data_directory / "secrets.json"
    with pytest.raises(InvalidInputError, match="never replaced"):
        write_secrets(path, generate_secrets())
    path.unlink()
    with pytest.raises(InvalidInputError, match="cannot read the secrets"):
        resolve_local_deployment(stored_deployment.data_directory)
    write_secrets(path, generate_secrets())
    with pytest.raises(InvalidInputError, match="another tombstone_key"):
        resolve_local_deployment(stored_deployment.data_directory)


@pytest.mark.parametrize("change", [{"token": ""}, {"token": "x" * 20, "erase_token": "x" * 20}, {"receipt_key": "zz"}])
def test_weak_secrets_are_refused(tmp_path, change):
    path = tmp_path / "secrets.json"
    write_secrets(path, generate_secrets())
    path.write_text(json.dumps(json.loads(path.read_text()) | change))
    with pytest.raises(InvalidInputError, match="must"):
        read_secrets(path)


@pytest.mark.parametrize(
    ("cluster_text", "message"),
    [
        (NODES.replace("127.0.0.2", "b.example"), "allow_plaintext"),
        (NODES + 'etcd_endpoints = ["http://etcd.example:2379"]', "allow_plaintext"),
        (NODES + 'etcd_endpoints = ["localhost:2379"]', "https://HOST:PORT"),
        (NODES.replace("127.0.0.2", "127.0.0.1"), "overlap"),
        (NODES.replace('"b"', '"a"'), "twice"),
        (NODES.replace('"a"', '"c"'), "not among"),
        (NODES + 'metadata = "sqlite"', "cannot share SQLite"),
        (NODES + 'object_store = "s3"', "must be set together"),
        (NODES + 'tls = {certificate_file = "x", key_file = "x", ca_file = "x"}', "cannot load"),
        (NODES.splitlines()[0], "init-secrets"),
    ],
)
def test_invalid_node_configuration_is_refused(tmp_path, write_config, cluster_text, message):
    write_secrets(tmp_path / "secrets.json", generate_secrets())
    with pytest.raises(InvalidInputError, match=message):
        resolve_node_deployment(tmp_path / "data", write_config("[cluster]\n" + cluster_text), "a")


def test_node_runs_only_its_own_roles_in_its_own_directory(tmp_path, write_config):
    write_secrets(tmp_path / "secrets.json", generate_secrets())
    config_path = write_config("[cluster]\nallow_plaintext = true\n" + NODES.replace("127.0.0.2", "b.example"))
    deployment = resolve_node_deployment(tmp_path / "data", config_path, "a", ("store", "predictor"))
    processes = [(process.node.name, process.role) for process in deployment.list_processes()]
    assert processes == [("a", role) for role in ("store", "predictor", "ledger", "reducer", "grantor", "agent")]
    store_deployment(deployment, "model-1")
    with pytest.raises(InvalidInputError, match="belongs to `expunge node --name a`"):
        resolve_node_deployment(tmp_path / "data", config_path, "b")


def test_busy_port_and_missing_etcd_are_named(tmp_path, monkeypatch):
    with ExitStack() as resources:
        base_port = reserve_ports(3, resources)
        processes = resolve_local_deployment(tmp_path, metadata="etcd", base_port=base_port).list_processes()
        check_machine(processes)
        resources.enter_context(socket.create_server(("127.0.0.1", base_port + 51), reuse_port=True))
        with pytest.raises(InvalidInputError, match=f"predictor of node-1 cannot listen on 127.0.0.1:{base_port + 51}"):
            check_machine(processes)
        monkeypatch.setenv("PATH", str(tmp_path))
        with pytest.raises(InvalidInputError, match="`etcd` is not on PATH"):
            check_machine(processes)


def test_data_directory_has_one_owner(tmp_path):
    with (
        lock_data_directory(tmp_path),
        pytest.raises(InvalidInputError, match="already running"),
        lock_data_directory(tmp_path),
    ):
        pass
    with lock_data_directory(tmp_path):
        pass


def test_secrets_are_written_to_a_bare_file_name(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    secrets = generate_secrets()
    write_secrets(Path("secrets.json"), secrets)
    assert read_secrets(tmp_path / "secrets.json") == secrets
    assert [(path.name, path.stat().st_mode & 0o777) for path in tmp_path.iterdir()] == [("secrets.json", 0o600)]


@pytest.mark.parametrize(
    ("member_names", "generation", "can_grow"), [("ab", 1, False), ("ab", 4, True), ("abd", 7, True)]
)
def test_two_listed_nodes_can_grow_unless_they_founded_the_cluster(
    tmp_path, write_config, member_names, generation, can_grow
):
    def resolve_deployment(names):
        nodes = ", ".join(f'{{name = "{name}", host = "127.0.0.{ord(name)}"}}' for name in names)
        config_path = write_config(f"[cluster]\nnodes = [{nodes}]\n{NODE_KEYS}")
        return resolve_node_deployment(tmp_path / "data", config_path, "a")

    write_secrets(tmp_path / "secrets.json", generate_secrets())
    quorum = Quorum(generation, resolve_deployment(member_names).config.cluster.nodes)
    store_deployment(deployment := resolve_deployment("ab"), "model-1")
    write_quorum_file(deployment, quorum)
    with nullcontext() if can_grow else pytest.raises(InvalidInputError, match="fewer than 3 nodes"):
        assert len(resolve_deployment("abd").config.cluster.nodes) == 3
