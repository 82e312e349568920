"""The code of each earlier release, from the repository's history."""

import fcntl
import io
import os
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from expunge.client import bodies
from tests.support.machines import REPOSITORY_DIRECTORY

RELEASED_COMMITS = {
    "0.1.0": "37dd66a84e82ca24a89fbc1bab1805feb2e8976e",
    "0.2.0": "f3ac7f7a7fc758aeb77c54e9810eaf380a014e74",
    "0.3.0": "92ff6b74a40ec0368f8ebbd6133efdd0c60a026b",
    "0.7.0": "251309f7afd8e0eff986625e748a89d8a55993fe",
}
COMPILATION_CODE = """
import expunge.services.gateway.server
from expunge.config import ModelConfig, TrainingSpecification
from expunge.training.compilation import compile_kernels
compile_kernels(TrainingSpecification(model=ModelConfig("logistic")))
"""


def adapt_sdk_to_release(monkeypatch: pytest.MonkeyPatch, release: str) -> None:
    """Release 0.1.0 refuses two keys, which the SDK sends with their defaults."""
    encode_json = bodies.encode_json

    def encode_without_defaults(value, location):
        if isinstance(value, dict):
            value = {key: item for key, item in value.items() if key not in ("verbatim_ids", "ensemble") or item}
        return encode_json(value, location)

    if release == "0.1.0":
        monkeypatch.setattr(bodies, "encode_json", encode_without_defaults)


def prepare_released_build(release: str, tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Return the directory of `release`, which all workers of the test run share, with its kernels compiled.

    Each node of each test would otherwise compile them, for about 30 CPU-seconds.
    """
    run_directory = tmp_path_factory.getbasetemp()
    if "PYTEST_XDIST_WORKER" in os.environ:
        run_directory = run_directory.parent
    directory = run_directory / f"release-{release}"
    with open(f"{directory}.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not directory.exists():
            _extract_released_build(release, directory)
            environment = os.environ | {"PYTHONPATH": str(directory / "src")}
            subprocess.run([sys.executable, "-c", COMPILATION_CODE], env=environment, check=True)
    return directory


def _extract_released_build(release: str, output_directory: Path) -> None:
    command = ["git", "-C", REPOSITORY_DIRECTORY, "archive", RELEASED_COMMITS[release], "src", "deploy"]
    result = subprocess.run(command, capture_output=True, check=bool(os.environ.get("CI")))
    if result.returncode != 0:
        pytest.skip(f"this checkout lacks commit {RELEASED_COMMITS[release]}")
    with tarfile.open(fileobj=io.BytesIO(result.stdout)) as archive:
        archive.extractall(output_directory, filter="data")
