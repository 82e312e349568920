"""A start that misses another history of its cluster."""

from contextlib import suppress

import pytest

from expunge.errors import UnavailableError
from tests.identity.test_starts import start_with_erasure
from tests.support.identities import Disks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/new-machine-misses-unmounted-archive.md")
async def test_new_machine_founds_no_cluster_beside_its_unmounted_archive(create_settings, tmp_path, monkeypatch):
    await start_with_erasure(settings := create_settings(tmp_path / "data"))
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    (tmp_path / "archive").mkdir()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state-of-new-machine"))
    with suppress(UnavailableError):
        assert await Disks(settings).start_cluster() == {"original"}
