"""What a leader's session knows of an earlier archive without a pointer, and of another writer in its own."""

import asyncio
import shutil
from contextlib import suppress
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from expunge.control import events
from expunge.errors import NotLeaderError
from expunge.formats import EPOCH_SHIFT, LedgerHead
from expunge.services.controller import archive_monitor
from expunge.services.controller.archive_client import ArchiveSession, RollbackSuspectedError
from expunge.services.controller.archive_monitor import ArchiveMonitor
from expunge.services.controller.incarnation import claim_archives
from expunge.storage.archive import used_directories
from tests.identity.test_starts import start_with_erasure
from tests.support import identities
from tests.support.identities import Disks


async def open_session(disks, version=1):
    session = ArchiveSession(disks.client)
    event = await session.execute_command(events.AppendToArchive(LedgerHead(), version, []))
    assert isinstance(event, events.ArchiveUpdated)
    return session


def permits_acknowledgments(session):
    monitor = ArchiveMonitor(session)
    monitor.is_archive_verified = True
    return monitor.is_archive_shared()


async def move_from_unmounted_archive(original, tmp_path):
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    moved = original.take_snapshot(identities.create_settings(str(tmp_path / "new"), "abc"))
    await moved.client.read_record()
    assert not permits_acknowledgments(ArchiveSession(moved.client))
    return moved


async def test_no_erasure_is_acknowledged_until_a_restore_from_before_the_move_finds_it(create_settings, tmp_path):
    original = await start_with_erasure(create_settings("abc"), "before")
    backup, moved = original.take_snapshot(), await move_from_unmounted_archive(original, tmp_path)
    assert not permits_acknowledgments(await open_session(moved))
    session = await open_session(next_leader := moved.take_snapshot())
    assert not permits_acknowledgments(session)
    next_leader.archive = session.archive
    await next_leader.erase_user("after")
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    await ArchiveMonitor(session)._record_archive(session.archive)
    assert permits_acknowledgments(session)
    copy = Disks(create_settings("xyz", cluster_id="test"))
    assert await copy.restore_backup(backup, "copy") == {"before", "after"}


async def test_start_on_empty_disks_still_awaits_the_pointer(create_settings, tmp_path):
    original = await start_with_erasure(create_settings("abc"), "before")
    backup, moved = original.take_snapshot(), await move_from_unmounted_archive(original, tmp_path)
    await open_session(moved)
    client = (empty_disks := Disks(moved.client.settings)).client
    await claim_archives(client, await client.find_archives(), is_at_rest=True)
    empty_disks.archive = await client.prepare_archive(LedgerHead(), 1, [])
    assert not permits_acknowledgments(ArchiveSession(client))
    session = await open_session(empty_disks)
    assert not permits_acknowledgments(session)
    await empty_disks.erase_user("after")
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    await ArchiveMonitor(session)._record_archive(session.archive)
    assert permits_acknowledgments(session)
    assert await Disks(create_settings("xyz", cluster_id="test")).restore_backup(backup, "copy") == {"before", "after"}
    shutil.rmtree(tmp_path / "archive")
    await (later_disks := Disks(moved.client.settings)).start_cluster()
    assert not (await later_disks.client.read_record()).awaits_pointer


@pytest.mark.parametrize("trace", ["mount point", "fstab", None])
async def test_copy_of_an_archive_awaits_the_pointer_unless_the_directory_is_gone(
    create_settings, tmp_path, monkeypatch, trace
):
    await (original := Disks(create_settings("abc"))).start_cluster()
    shutil.copytree(tmp_path / "archive", tmp_path / "new")
    moved = await move_from_unmounted_archive(original, tmp_path)
    monkeypatch.setattr(used_directories, "FSTAB_PATH", tmp_path / "fstab")
    (tmp_path / "fstab").write_text(f"server:/export {tmp_path.resolve()} nfs\n" if trace == "fstab" else "")
    if trace == "mount point":
        (tmp_path / "archive").mkdir()
    assert permits_acknowledgments(await open_session(moved)) == (trace is None)


async def test_upgrade_after_a_move_without_a_pointer_stops_no_acknowledgment(create_settings, tmp_path):
    moved = await move_from_unmounted_archive(await start_with_erasure(create_settings("abc")), tmp_path)
    record = (await open_session(moved)).record
    await moved.client.write_record(replace(record, awaits_pointer=False))
    session = await open_session(moved)
    assert moved.client.pointer_errors and permits_acknowledgments(session)


@pytest.mark.parametrize("is_unmounted", [False, True])
async def test_move_awaits_no_pointer_that_was_already_missing(create_settings, tmp_path, is_unmounted):
    moved = await move_from_unmounted_archive(await start_with_erasure(create_settings("abc")), tmp_path)
    await moved.client.write_record(replace((await open_session(moved)).record, awaits_pointer=False))
    if is_unmounted:
        (tmp_path / "new").rename(tmp_path / "also-unmounted")
    moved_again = moved.take_snapshot(identities.create_settings(str(tmp_path / "third"), "abc"))
    assert permits_acknowledgments(await open_session(moved_again)) == (not is_unmounted)
    assert moved_again.client.pointer_errors


async def test_start_whose_watermark_is_lost_is_no_second_writer(create_settings, tmp_path):
    await (disks := Disks(create_settings("abc"))).start_cluster()
    await disks.archive.write_watermark(1 << EPOCH_SHIFT)
    (path,) = tmp_path.glob("archive/*/*/watermarks/*")
    path.rename(path.with_name("000000_0_0"))
    assert await (await open_session(disks)).archive.read_start_version() == 1 << EPOCH_SHIFT


async def test_deposed_leader_does_not_take_its_successor_for_a_second_writer(create_settings):
    await (disks := Disks(create_settings("abc"))).start_cluster()
    session = await open_session(disks)
    session.confirm_leadership = AsyncMock(side_effect=NotLeaderError("deposed"))
    await disks.archive.write_watermark(1 << EPOCH_SHIFT)
    assert isinstance(await session.execute_command(events.WriteArchiveVersion(2)), events.ArchiveCommandFailed)


@pytest.mark.parametrize("write", ["version", "entry"])
async def test_leader_notices_another_writer(create_settings, write):
    await (disks := Disks(create_settings("abc"))).start_cluster()
    session = await open_session(disks)
    await session.execute_command(events.WriteArchiveVersion(2))
    assert await session.describe_other_writer(session.archive) is None
    await (disks.erase_user("other writer") if write == "entry" else disks.archive.write_watermark(1 << EPOCH_SHIFT))
    assert "another leader" in await session.describe_other_writer(session.archive)


async def test_periodic_check_ends_the_term_beside_a_writer_that_has_made_no_start(create_settings, monkeypatch):
    monkeypatch.setattr(archive_monitor, "POSITION_CHECK_INTERVAL_SECONDS", 0.001)
    await (disks := Disks(create_settings("abc"))).start_cluster()
    monitor = ArchiveMonitor(await open_session(disks))
    monitor._verify_members = monitor._maintain_blocks = AsyncMock()
    await disks.erase_user("other writer")
    with pytest.RaisesGroup(RollbackSuspectedError), suppress(TimeoutError):
        await asyncio.wait_for(monitor.run_checks(confirm_leadership := AsyncMock()), 20)
    confirm_leadership.assert_awaited_once()
