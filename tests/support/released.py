"""The code of release 0.1.0, from the repository's history."""

import io
import os
import subprocess
import tarfile
from pathlib import Path

import pytest

from tests.support.machines import REPOSITORY_DIRECTORY

RELEASED_COMMIT = "37dd66a84e82ca24a89fbc1bab1805feb2e8976e"


def extract_released_build(output_directory: Path) -> Path:
    command = ["git", "-C", REPOSITORY_DIRECTORY, "archive", RELEASED_COMMIT, "src", "deploy"]
    result = subprocess.run(command, capture_output=True, check=bool(os.environ.get("CI")))
    if result.returncode != 0:
        pytest.skip(f"this checkout lacks commit {RELEASED_COMMIT}")
    with tarfile.open(fileobj=io.BytesIO(result.stdout)) as archive:
        archive.extractall(output_directory, filter="data")
    return output_directory
