"""The values and the default of `[cluster] ledger_archive`."""

import socket
from contextlib import ExitStack

import pytest

from expunge.cluster.archive_location import check_archive_location
from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.deployment import resolve_local_deployment, resolve_node_deployment
from expunge.cluster.ports import reserve_ports
from expunge.config import PORTS_PER_NODE
from expunge.errors import InvalidInputError
from expunge.storage.archive.search import create_archive_record


def resolve_local_settings(directory, cluster_keys):
    config_path = directory / "expunge.toml"
    config_path.write_text(f"[cluster]\n{cluster_keys}")
    return resolve_local_deployment(directory / "data", config_path).list_processes()[0]


@pytest.mark.parametrize(
    ("cluster_keys", "expected_path"),
    [("", "state/expunge/ledger-archive"), ('ledger_archive = "shared"', "shared"), ('ledger_archive = "none"', None)],
)
def test_up_uses_the_configured_location_or_the_state_directory(tmp_path, monkeypatch, cluster_keys, expected_path):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    location = create_archive_record(resolve_local_settings(tmp_path, cluster_keys)).location
    assert location == (str(tmp_path / expected_path) if expected_path else "none")


@pytest.mark.parametrize(
    ("cluster_keys", "expected_message"),
    [
        ("", "set XDG_STATE_HOME"),
        ('ledger_archive = ""', "ledger_archive"),
        ('ledger_archive = "s3://bucket/prefix"', "takes no URL"),
        ('ledger_archive = {endpoint = "https://127.0.0.1", bucket = "archive"}', "source of credentials"),
    ],
)
def test_unusable_location_is_refused(tmp_path, monkeypatch, cluster_keys, expected_message):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "expunge.toml"))
    with pytest.raises(InvalidInputError, match=expected_message):
        check_archive_location(resolve_local_settings(tmp_path, cluster_keys), is_new_directory=True)


def test_only_a_node_that_founds_a_cluster_must_set_the_location(tmp_path):
    with ExitStack() as resources:
        base_port = reserve_ports(2, resources)
        nodes = f'{{name = "a", base_port = {base_port}}}, {{name = "b", base_port = {base_port + PORTS_PER_NODE}}}'
        config_path = tmp_path / "expunge.toml"
        config_path.write_text(f'[cluster]\nsecrets_file = "secrets.json"\nnodes = [{nodes}]\n')
        write_secrets(tmp_path / "secrets.json", generate_secrets())
        settings = resolve_node_deployment(tmp_path / "data", config_path, "a").list_processes()[0]
        with pytest.raises(InvalidInputError, match="a new cluster must set"):
            check_archive_location(settings, is_new_directory=True)
        check_archive_location(settings, is_new_directory=False)
        peer = settings.config.cluster.nodes[1]
        with socket.create_server((peer.host, peer.get_port("store"))):
            check_archive_location(settings, is_new_directory=True)
