"""The checks of a data directory before any process starts."""

import contextlib
import dataclasses
import shutil
import socket

import pytest

from expunge.cluster.deployment import resolve_local_deployment, store_deployment
from expunge.cluster.identity import apply_restore_mode, check_directory_identity
from expunge.errors import InvalidInputError
from expunge.storage.objects.restore_files import write_restore_marker


def start_directory(directory, config_path=None, is_moved=False, mode=None, backup_id=None):
    """Return the cluster id with which the processes would start."""
    deployment = dataclasses.replace(resolve_local_deployment(directory, config_path), is_moved=is_moved)
    deployment = apply_restore_mode(deployment, mode, backup_id)
    check_directory_identity(deployment)
    store_deployment(deployment, "1")
    return deployment.cluster_id


@pytest.mark.parametrize("change", ["copy", "rename", "clone on another machine"])
def test_directory_at_another_location_needs_the_flag_once(tmp_path, monkeypatch, change):
    start_directory(directory := tmp_path / "data")
    if change == "clone on another machine":
        monkeypatch.setattr(socket, "gethostname", lambda: "clone")
    else:
        directory = (shutil.copytree if change == "copy" else type(directory).rename)(directory, tmp_path / "other")
    with pytest.raises(InvalidInputError, match=r"last ran at .*/data\..*--moved.*--copy"):
        start_directory(directory)
    assert start_directory(directory, is_moved=True) == start_directory(directory) == "primary"


def test_snapshot_at_the_same_location_needs_no_flag(tmp_path):
    start_directory(directory := tmp_path / "data")
    shutil.copytree(directory.rename(tmp_path / "original"), directory)
    assert start_directory(directory) == "primary"


def test_each_copy_gets_an_id_and_keeps_it(tmp_path):
    first_id = start_directory(first := tmp_path / "first", mode="copy", backup_id="primary")
    assert first_id == start_directory(first, mode="copy", backup_id="primary") == start_directory(first) != "primary"
    assert start_directory(shutil.copytree(first, tmp_path / "second"), mode="copy") not in (first_id, "primary")
    assert start_directory(tmp_path / "third", mode="replace", backup_id=first_id) == first_id


@pytest.mark.parametrize("config_text", ["", '[cluster]\nid = "test"\n'])
def test_copy_is_refused_in_the_directory_of_its_original(tmp_path, config_text):
    start_directory(directory := tmp_path / "data")
    (config_path := tmp_path / "expunge.toml").write_text(config_text)
    with pytest.raises(InvalidInputError, match="another --data-directory"):
        start_directory(directory, config_path, mode="copy", backup_id="primary")
    assert start_directory(directory) == "primary"


@pytest.mark.parametrize("state", ["used", "copied", "awaits a restore"])
def test_etcd_prefix_changes_only_before_a_cluster_has_run_with_it(tmp_path, state):
    config_text = '[cluster]\netcd_endpoints = ["http://127.0.0.1:1"]\netcd_prefix = "/{}/"\n'
    (config_path := tmp_path / "expunge.toml").write_text(config_text.format("first"))
    start_directory(directory := tmp_path / "data", config_path)
    config_path.write_text(config_text.format("second"))
    if state == "copied":
        directory = shutil.copytree(directory, tmp_path / "copy")
    elif state == "awaits a restore":
        write_restore_marker(directory)
    with pytest.raises(InvalidInputError, match="etcd_prefix") if state == "used" else contextlib.nullcontext():
        resolve_local_deployment(directory, config_path, restore_mode="copy")


def test_configured_id_is_stored_and_cannot_change(tmp_path):
    (config_path := tmp_path / "expunge.toml").write_text('[cluster]\nid = "staging"\n')
    assert start_directory(tmp_path / "data", config_path) == start_directory(tmp_path / "data") == "staging"
    config_path.write_text('[cluster]\nid = "other"\n')
    with pytest.raises(InvalidInputError, match='belongs to the cluster "staging"'):
        start_directory(tmp_path / "data", config_path)
