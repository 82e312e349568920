"""Starts, restores and leaders that miss another history of their cluster."""

from contextlib import suppress

import pytest

from expunge.control import events
from expunge.errors import IdentityConflictError, UnavailableError
from expunge.formats import EPOCH_SHIFT, LedgerHead
from expunge.services.controller.archive_client import ArchiveSession, RollbackSuspectedError
from tests.identity.test_starts import start_with_erasure
from tests.support import identities
from tests.support.identities import Disks


async def start_leader(disks):
    """Return the session of a leader that has written version 1 to its archive."""
    await disks.start_cluster()
    session = ArchiveSession(disks.client)
    await session.execute_command(events.AppendToArchive(LedgerHead(), 1, []))
    return session


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/new-machine-misses-unmounted-archive.md")
async def test_new_machine_founds_no_cluster_beside_its_unmounted_archive(create_settings, tmp_path, monkeypatch):
    await start_with_erasure(settings := create_settings(tmp_path / "data"))
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    (tmp_path / "archive").mkdir()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state-of-new-machine"))
    with suppress(UnavailableError):
        assert await Disks(settings).start_cluster() == {"original"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restore-misses-archive-without-pointer.md")
async def test_restore_applies_the_erasures_after_a_move_without_a_pointer(create_settings, tmp_path):
    original = await start_with_erasure(create_settings("abc"), "before")
    backup = original.take_snapshot()
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    moved = original.take_snapshot(identities.create_settings(str(tmp_path / "new"), "abc"))
    moved.archive = await moved.client.open_claimed_archive()
    await moved.client.record_archive(moved.archive)
    await moved.erase_user("after")
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    copy = Disks(create_settings("xyz", cluster_id="test"))
    assert await copy.restore_backup(backup, "copy") == {"before", "after"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/leader-misses-second-archive-writer.md")
async def test_leader_stops_writing_an_archive_that_has_another_writer(create_settings):
    session = await start_leader(disks := Disks(create_settings("abc")))
    await disks.archive.write_watermark(1 << EPOCH_SHIFT)
    await disks.erase_user("other writer")
    with suppress(RollbackSuspectedError):
        assert not isinstance(await session.execute_command(events.WriteArchiveVersion(2)), events.ArchiveUpdated)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/clone-starts-beside-running-original.md")
async def test_clone_writes_no_erasure_into_the_archive_of_a_running_original(create_settings):
    session = await start_leader(original := Disks(create_settings("abc")))
    clone = original.take_snapshot()
    await session.execute_command(events.WriteArchiveVersion(2))
    with suppress(IdentityConflictError):
        await clone.start_cluster()
        await clone.erase_user("trial")
    assert await original.start_cluster() == set()
