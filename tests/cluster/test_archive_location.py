"""The values and the default of `[cluster] ledger_archive`."""

import dataclasses

import pytest
from msgspec.structs import replace

from expunge.cluster.archive_location import check_archive_location
from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.deployment import resolve_local_deployment, resolve_node_deployment, store_deployment
from expunge.errors import InvalidInputError
from expunge.storage.archive.records import create_archive_record


def resolve_local_settings(directory, cluster_keys):
    config_path = directory / "expunge.toml"
    config_path.write_text(f"[cluster]\n{cluster_keys}")
    return resolve_local_deployment(directory / "data", config_path).list_processes()[0]


@pytest.mark.parametrize(
    ("cluster_keys", "expected_path"),
    [("", "state/expunge/ledger-archive"), ('ledger_archive = "shared"', "shared")],
)
def test_up_uses_the_configured_location_or_the_state_directory(tmp_path, monkeypatch, cluster_keys, expected_path):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    location = create_archive_record(resolve_local_settings(tmp_path, cluster_keys)).location
    assert location == str(tmp_path / expected_path)


@pytest.mark.parametrize(
    ("cluster_keys", "expected_message"),
    [
        ("", "set XDG_STATE_HOME"),
        ('ledger_archive = "none"', 'cannot be "none"'),
        ('ledger_archive = ""', "ledger_archive"),
        ('ledger_archive = "s3://bucket/prefix"', "takes no URL"),
        ('ledger_archive = {endpoint = "https://127.0.0.1", bucket = "archive"}', "source of credentials"),
    ],
)
def test_unusable_location_is_refused(tmp_path, monkeypatch, cluster_keys, expected_message):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "expunge.toml"))
    with pytest.raises(InvalidInputError, match=expected_message):
        check_archive_location(resolve_local_settings(tmp_path, cluster_keys))


def test_node_must_set_the_location(tmp_path):
    config_path = tmp_path / "expunge.toml"
    config_path.write_text('[cluster]\nsecrets_file = "secrets.json"\nnodes = [{name = "a"}]\n')
    write_secrets(tmp_path / "secrets.json", generate_secrets())
    with pytest.raises(InvalidInputError, match=r"set \[cluster\] ledger_archive to a shared directory"):
        resolve_node_deployment(tmp_path / "data", config_path, "a")


def test_directory_that_has_disabled_its_archive_resumes_with_the_default(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    deployment = resolve_local_deployment(tmp_path)
    config = replace(deployment.config, cluster=replace(deployment.config.cluster, ledger_archive="none"))
    store_deployment(dataclasses.replace(deployment, config=config), "1")
    settings = resolve_local_deployment(tmp_path).list_processes()[0]
    assert create_archive_record(settings).location == str(tmp_path / "state/expunge/ledger-archive")
