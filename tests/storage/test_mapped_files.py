import os
import sys
from pathlib import Path

import pytest

from expunge.errors import ObjectUnavailableError
from expunge.formats import ObjectReference
from expunge.storage.mapped_files import MIN_MAPPED_BYTES, MappedFiles
from expunge.storage.objects import compute_digest

DATA = b"x" * MIN_MAPPED_BYTES
REFERENCE = ObjectReference("shard-0/1-segment", len(DATA), compute_digest(DATA))


def write_old_file(directory: Path, data: bytes) -> str:
    (directory / "segment").write_bytes(data)
    os.utime(directory / "segment", (0, 0))
    return str(directory / "segment")


@pytest.mark.parametrize("data", [b"", DATA[:-1], DATA[:-1] + b"y"], ids=["empty", "truncated", "corrupt"])
def test_damaged_file_is_not_mapped(tmp_path: Path, data: bytes) -> None:
    assert MappedFiles().map_file(write_old_file(tmp_path, data), REFERENCE) is None


@pytest.mark.skipif(sys.platform != "linux", reason="files are mapped only on Linux")
def test_damage_after_the_verification_fails_the_check(tmp_path: Path) -> None:
    files, path = MappedFiles(), write_old_file(tmp_path, DATA)
    data = files.map_file(path, REFERENCE)
    files.check_files()
    assert data == DATA
    with open(path, "r+b") as file:
        file.write(b"y")
    assert data != DATA
    with pytest.raises(ObjectUnavailableError, match="changed"):
        files.check_files()
