"""The command works where neither its installation nor a home directory is writable."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import expunge
from expunge.cluster.kernel_cache import select_kernel_cache
from expunge.cluster.temporary import EXPUNGE_COMMAND


def test_kernels_compile_in_a_read_only_installation(tmp_path):
    installation, temporary_directory = tmp_path / "installation", tmp_path / "tmp"
    package_directory = Path(expunge.__file__).parent
    shutil.copytree(package_directory, installation / "expunge", ignore=shutil.ignore_patterns("__pycache__"))
    temporary_directory.mkdir()
    subprocess.run(["chmod", "-R", "a-w", installation], check=True)
    # File modes apply to root only without this capability.
    prefix = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"] if os.getuid() == 0 else []
    variables = {"PYTHONPATH": installation, "HOME": installation, "TMPDIR": temporary_directory}
    try:
        result = subprocess.run(
            [*prefix, *EXPUNGE_COMMAND, "generate", "--output", tmp_path / "records.parquet"],
            env=variables | {"PATH": os.environ["PATH"]},
            capture_output=True,
            text=True,
        )
    finally:
        subprocess.run(["chmod", "-R", "u+w", installation], check=True)
    assert result.returncode == 0, result.stderr
    assert list(temporary_directory.rglob("*.nbc")) and not list(installation.rglob("__pycache__"))


def test_cache_directory_that_others_can_write_is_not_used(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "environ", {})
    monkeypatch.setattr(os, "access", lambda path, mode: False)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    shared_directory = tmp_path / f"expunge-kernel-cache-{os.getuid()}"
    shared_directory.mkdir()
    shared_directory.chmod(0o777)
    select_kernel_cache()
    assert Path(os.environ["NUMBA_CACHE_DIR"]).stat().st_mode & 0o777 == 0o700
