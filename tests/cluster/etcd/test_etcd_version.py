"""The checks of the `etcd` program's version."""

import pytest

from expunge.cluster.etcd.version import EtcdVersion, check_joining_version, list_version_flags, read_etcd_version
from expunge.errors import InvalidInputError


@pytest.mark.parametrize(("output", "message"), [("etcd Version: 3.3.25", "install 3.4"), ("usage", "no version")])
def test_unusable_program_is_refused(tmp_path, monkeypatch, output, message):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho '{output}'\n")
    (tmp_path / "etcd").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(InvalidInputError, match=message):
        read_etcd_version()


def test_new_member_needs_the_version_of_the_oldest_peer_or_the_next():
    peer_versions = [EtcdVersion(3, 5), EtcdVersion(3, 6)]
    for version in peer_versions:
        check_joining_version(version, peer_versions)
    for minor in (4, 7):
        with pytest.raises(InvalidInputError, match=r"install 3\.5"):
            check_joining_version(EtcdVersion(3, minor), peer_versions)


def test_later_versions_get_no_removed_flag():
    assert list(list_version_flags(EtcdVersion(3, 7))) == ["peer-skip-client-san-verification"]
