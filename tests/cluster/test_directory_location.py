"""A directory of `expunge up` at the same path on a machine with another name."""

import shutil
import socket
from contextlib import suppress
from unittest.mock import Mock

import pytest

from expunge.cli.commands import up
from expunge.errors import InvalidInputError


@pytest.fixture
def start_directory(tmp_path, monkeypatch):
    (tmp_path / "config.toml").write_text('[cluster]\nledger_archive = "archive"\n')

    def start_on_host(host_name, directory_name="data", **options):
        """Return whether the command has reached the start of the processes."""
        monkeypatch.setattr(socket, "gethostname", lambda: host_name)
        monkeypatch.setattr(up, "run_in_foreground", run_processes := Mock())
        up.run_up(data_directory=tmp_path / directory_name, config=tmp_path / "config.toml", **options)
        return run_processes.called

    return start_on_host


def replace_with_copy(directory):
    shutil.copytree(directory.rename(directory.with_name("original")), directory)


def test_copy_at_the_same_path_on_another_machine_is_refused(start_directory, tmp_path):
    start_directory("first")
    replace_with_copy(tmp_path / "data")
    with pytest.raises(InvalidInputError, match=r"same path on first.*--moved"):
        start_directory("second")
    shutil.copytree(tmp_path / "data", tmp_path / "another-path")
    assert start_directory("second", "another-path")
    assert start_directory("second", moved=True)
    assert start_directory("second")


def test_new_container_and_snapshot_start_without_a_flag(start_directory, tmp_path):
    start_directory("first")
    assert start_directory("second")
    replace_with_copy(tmp_path / "data")
    assert start_directory("second")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/archive-cloned-disk.md")
def test_cloned_disk_on_another_machine_is_refused(start_directory):
    start_directory("first")
    with suppress(InvalidInputError):
        assert not start_directory("second")  # A clone has the same path and inode.
