"""Large files are written and deleted in steps."""

import os

import pytest

from expunge.storage.disk.durability import MAX_STEP_BYTES, delete_file_in_steps, replace_file


@pytest.mark.parametrize("size", [0, MAX_STEP_BYTES, 2 * MAX_STEP_BYTES + 1])
def test_file_is_written_whole_and_deleted(tmp_path, size):
    path, data = tmp_path / "object", os.urandom(size)
    replace_file(str(path), data, should_sync=True)
    assert path.read_bytes() == data
    delete_file_in_steps(str(path))
    assert list(tmp_path.iterdir()) == []


def test_deletion_keeps_the_content_of_another_hard_link(tmp_path):
    path, link, data = tmp_path / "object", tmp_path / "link", os.urandom(2 * MAX_STEP_BYTES)
    path.write_bytes(data)
    link.hardlink_to(path)
    delete_file_in_steps(str(path))
    assert (path.exists(), link.read_bytes()) == (False, data)
