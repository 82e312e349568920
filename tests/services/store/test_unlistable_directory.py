"""The object directory is the root of an ext4 file system, whose `lost+found` only root may list."""

import os
from contextlib import closing, suppress

from expunge.services.store.object_disk import ObjectDisk


def test_scan_skips_a_directory_that_is_no_group(tmp_path, monkeypatch):
    def scan_as_other_user(path, scan_directory=os.scandir):
        if str(path).endswith("lost+found"):
            raise PermissionError(path)
        return scan_directory(path)

    (tmp_path / "objects" / "lost+found").mkdir(parents=True)
    monkeypatch.setattr(os, "scandir", scan_as_other_user)
    sizes = None
    with closing(ObjectDisk(str(tmp_path / "objects"))) as disk, suppress(PermissionError):
        sizes = disk.scan_files()
    monkeypatch.undo()
    assert sizes == {}
