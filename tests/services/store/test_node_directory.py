"""The id of a disk whose objects directory is a mount of its own."""

import contextlib

import pytest

from expunge.services.store.node_directory import DirectoryReplacedError, DirectoryWatcher, load_disk_id


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_mount_point_and_mounted_objects_directory_each_keep_their_id(tmp_path, is_upgraded):
    node_directory = tmp_path / "node"
    objects_directory = node_directory / "objects"
    if is_upgraded:
        objects_directory.mkdir(parents=True)
        (node_directory / "disk_id").write_text("old-id")
    disk_id = load_disk_id(node_directory)
    assert (disk_id == "old-id") == is_upgraded
    objects_directory.rename(tmp_path / "unmounted")
    objects_directory.mkdir()
    mount_point_id = load_disk_id(node_directory)
    assert load_disk_id(node_directory) == mount_point_id != disk_id
    objects_directory.rename(tmp_path / "mount-point")
    (tmp_path / "unmounted").rename(objects_directory)
    assert load_disk_id(node_directory) == disk_id


def test_watcher_detects_the_deletion_of_the_id_of_the_objects_directory(tmp_path):
    with contextlib.closing(DirectoryWatcher(str(tmp_path), load_disk_id(tmp_path))) as watcher:
        watcher.check_directory()
        (tmp_path / "objects" / ".directory_id").unlink()
        with pytest.raises(DirectoryReplacedError):
            watcher.check_directory()
