"""Linux reuses the inode number of a network namespace that has ended."""

import socket

import pytest

from expunge.storage.archive import challenges


def test_containers_with_the_same_namespace_number_have_different_boot_ids(monkeypatch):
    boot_ids = {challenges.read_boot_id(), challenges.read_boot_id()}
    assert len(boot_ids) == 1
    if not any(boot_ids):
        pytest.skip("this system has no /proc")
    for cookie in (b"first   ", b"second  "):
        monkeypatch.setattr(socket.socket, "getsockopt", lambda *arguments, cookie=cookie: cookie)
        boot_ids.add(challenges.read_boot_id())
    assert len(boot_ids) == 3
