import errno
import sys
from pathlib import Path

import pytest

from expunge.storage.disk.file_groups import FileGroups


@pytest.fixture(params=["native", "portable"] if sys.platform == "linux" else ["portable"])
def groups(request: pytest.FixtureRequest) -> FileGroups:
    groups = FileGroups()
    if request.param == "native":
        groups.start_loading_native_calls().join()
        assert groups._apply_changes is not None
    return groups


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_group_is_written_privately_and_deleted(groups: FileGroups, tmp_path: Path) -> None:
    files = {"empty": b"", "é": b"data" * 100_000, "kept": b"x"}
    groups.write_files(str(tmp_path), {str(tmp_path / name): data for name, data in files.items()})
    assert (read_files(tmp_path), (tmp_path / "kept").stat().st_mode & 0o777) == (files, 0o600)
    groups.delete_files(str(tmp_path), {str(tmp_path / name): 0 for name in ("empty", "absent", "é")})
    groups.delete_files(str(tmp_path / "absent"), {str(tmp_path / "absent/file"): 0})
    assert read_files(tmp_path) == {"kept": b"x"}


def test_failure_stops_the_group_and_leaves_no_temporary_file(groups: FileGroups, tmp_path: Path) -> None:
    (tmp_path / "directory").mkdir()
    with pytest.raises(IsADirectoryError):
        groups.write_files(str(tmp_path), {str(tmp_path / name): b"x" for name in ("first", "directory", "last")})
    assert sorted(path.name for path in tmp_path.iterdir()) == ["directory", "first"]
    with pytest.raises((IsADirectoryError, PermissionError)):
        groups.delete_files(str(tmp_path), {str(tmp_path / "directory"): 0})


@pytest.mark.skipif(sys.platform != "linux", reason="needs /dev/full")
def test_full_disk_is_reported_with_its_error_number(groups: FileGroups, tmp_path: Path) -> None:
    (tmp_path / ".file").symlink_to("/dev/full")
    with pytest.raises(OSError, match=f"Errno {errno.ENOSPC}"):
        groups.write_files(str(tmp_path), {str(tmp_path / "file"): b"x"})
    assert list(tmp_path.iterdir()) == []
