import signal
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = """
import signal, sys
from pathlib import Path
from expunge.cli.private_file import create_private_file
signal_number = int(sys.argv[2])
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


def test_ignored_signal_stays_ignored(tmp_path: Path) -> None:
    assert write_file_and_raise_signal(tmp_path / "output", signal.SIGHUP, "SIG_IGN") == 0
    assert (tmp_path / "output").read_text() == "records"
