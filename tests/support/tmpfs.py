"""Runs a function on a small file system, in a private mount namespace."""

import contextlib
import shutil
import subprocess
import sys
from pathlib import Path

import pytest


def run_on_tmpfs(function, directory, *arguments):
    """Call `function(directory, *arguments)` in a process that has a tmpfs of 1 GiB at `directory`."""
    shell_command = 'mount -t tmpfs -o size=1g tmpfs "$0" && exec "$@"'
    mount = ["unshare", "--map-root-user", "--mount", "sh", "-c", shell_command, directory]
    if shutil.which("unshare") is None or subprocess.run([*mount, "true"], capture_output=True).returncode != 0:
        pytest.skip("this machine does not permit a private tmpfs")
    call = f"{function.__name__}(pathlib.Path({str(directory)!r}), *{arguments!r})"
    script = f"import pathlib; from {function.__module__} import {function.__name__}; {call}"
    subprocess.run([*mount, sys.executable, "-c", script], cwd=Path(__file__).parents[2], check=True, timeout=400)


def fill_disk(path, free_bytes):
    assert shutil.disk_usage(path.parent).total <= 2**30, f"{path} is not on the private tmpfs"
    with path.open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while (byte_count := shutil.disk_usage(path).free - free_bytes) > 0 or free_bytes == 0:
            file.write(bytes(min(max(byte_count, 4096), 2**20)))
