import errno
import os
import signal
import subprocess
import sys
from contextlib import nullcontext
from pathlib import Path

import pytest

from expunge.cli import private_file
from expunge.cli.private_file import create_private_file

SCRIPT = """
import signal, sys
from pathlib import Path
from expunge.cli.private_file import create_private_file
signal_number = int(sys.argv[2])
if signal_number != signal.SIGKILL:
    signal.signal(signal_number, signal.Handlers[sys.argv[3]])
with create_private_file(Path(sys.argv[1])) as temporary_path:
    temporary_path.write_text("records")
    signal.raise_signal(signal_number)
"""


def write_file_and_raise_signal(path: Path, signal_number: int, handler_name: str) -> int:
    return subprocess.run([sys.executable, "-c", SCRIPT, path, str(int(signal_number)), handler_name]).returncode


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP])
def test_termination_removes_the_temporary_file(tmp_path: Path, signal_number: int) -> None:
    assert write_file_and_raise_signal(tmp_path / "output", signal_number, "SIG_DFL") == -signal_number
    assert list(tmp_path.iterdir()) == []


@pytest.mark.skipif(sys.platform != "linux", reason="needs O_TMPFILE")
def test_killed_process_leaves_only_the_previous_file(tmp_path: Path) -> None:
    (tmp_path / "output").write_text("previous")
    assert write_file_and_raise_signal(tmp_path / "output", signal.SIGKILL, "SIG_DFL") == -signal.SIGKILL
    assert [path.read_text() for path in tmp_path.iterdir()] == ["previous"]


@pytest.mark.parametrize("has_unnamed_files", [True, False])
def test_file_is_replaced_and_never_hidden(tmp_path: Path, monkeypatch, has_unnamed_files: bool) -> None:
    if not has_unnamed_files:
        monkeypatch.delattr(os, "O_TMPFILE", raising=False)
    path = tmp_path / "output"
    path.write_text("previous")
    with create_private_file(path) as temporary_path:
        temporary_path.write_text("records")
        assert list(tmp_path.glob(".*")) == []
    assert (list(tmp_path.iterdir()), path.read_text(), path.stat().st_mode & 0o777) == ([path], "records", 0o600)


def test_ignored_signal_stays_ignored(tmp_path: Path) -> None:
    assert write_file_and_raise_signal(tmp_path / "output", signal.SIGHUP, "SIG_IGN") == 0
    assert (tmp_path / "output").read_text() == "records"


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EINVAL, errno.EIO])
def test_only_a_disk_error_in_the_flush_of_the_directory_is_raised(tmp_path, monkeypatch, error_number):
    def sync_path(path):
        if path.is_dir():
            raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr(private_file, "sync_path", sync_path)
    expectation = pytest.raises(OSError, match="Input/output") if error_number == errno.EIO else nullcontext()
    with expectation, create_private_file(tmp_path / "output") as path:
        path.write_text("records")
    assert (tmp_path / "output").read_text() == "records"
