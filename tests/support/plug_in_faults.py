"""Starts and ends the faults of `hostile_plug_in`, without importing it."""

import contextlib
import sys

import psutil

HOSTILE_MODULE = "tests.support.hostile_plug_in"
HOSTILE_MODEL_NAME = f"{HOSTILE_MODULE}:HostileModel"


class FaultDirectory:
    def __init__(self, path):
        self._path = path
        (path / "steps").touch()

    def start_fault(self, step, action):
        (self._path / "fault").write_text(f"{step} {action}")

    def end_fault(self):
        (self._path / "fault").unlink(missing_ok=True)

    def list_pids(self, step):
        lines = (self._path / "steps").read_text().splitlines()
        return [int(line.split()[1]) for line in lines if line.startswith(f"{step} ")]


@contextlib.contextmanager
def open_fault_directory(path, monkeypatch):
    monkeypatch.setenv("HOSTILE_PLUG_IN_DIRECTORY", str(path))
    yield (directory := FaultDirectory(path))
    directory.end_fault()
    assert HOSTILE_MODULE not in sys.modules


def is_running(pid):
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    return False
