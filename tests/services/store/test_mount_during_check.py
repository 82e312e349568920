"""A store writes no id into a directory that takes the place of its own."""

import contextlib

from expunge.services.store import node_directory
from expunge.services.store.node_directory import DirectoryWatcher, load_disk_id


def test_unmount_directly_after_a_check_creates_no_id(tmp_path, monkeypatch):
    directory, read_disk_id = tmp_path / "node", node_directory._read_disk_id

    def read_and_unmount(path):
        disk_id = read_disk_id(path)
        directory.rename(tmp_path / "unmounted")
        return disk_id

    with contextlib.closing(DirectoryWatcher(str(directory), load_disk_id(directory))) as watcher:
        monkeypatch.setattr(node_directory, "_read_disk_id", read_and_unmount)
        watcher.check_directory()
    assert [path.name for path in tmp_path.iterdir()] == ["unmounted"]
