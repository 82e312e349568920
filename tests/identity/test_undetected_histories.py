"""Starts, restores and leaders that miss another history of their cluster."""

import shutil
from contextlib import suppress
from pathlib import Path

import pytest

from expunge.control import events
from expunge.errors import UnavailableError
from expunge.formats import EPOCH_SHIFT
from expunge.services.controller.archive_client import RollbackSuspectedError
from expunge.storage.archive import used_directories
from tests.identity.test_other_histories import move_from_unmounted_archive, open_session, permits_acknowledgments
from tests.identity.test_starts import start_with_erasure
from tests.support import identities
from tests.support.identities import Disks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/new-machine-misses-unmounted-archive.md")
async def test_new_machine_founds_no_cluster_beside_its_unmounted_archive(create_settings, tmp_path, monkeypatch):
    await start_with_erasure(settings := create_settings(tmp_path / "data"))
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    (tmp_path / "archive").mkdir()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state-of-new-machine"))
    with suppress(UnavailableError):
        assert await Disks(settings).start_cluster() == {"original"}


async def test_new_machine_founds_no_cluster_below_a_missing_mount_of_its_fstab(create_settings, tmp_path, monkeypatch):
    settings, row = create_settings(tmp_path / "data"), f"server:/export {tmp_path.resolve()} nfs nofail 0 0\n"
    monkeypatch.setattr(used_directories, "FSTAB_PATH", fstab_path := tmp_path / "fstab")
    monkeypatch.setattr(used_directories, "MOUNTS_PATH", mounts_path := tmp_path / "mounts")
    fstab_path.write_text(f"{row}#server:/old {tmp_path.resolve()}/archive nfs\n/dev/sdz /other ext4\n")
    mounts_path.write_text("")
    with pytest.raises(UnavailableError, match="is not mounted"):
        await Disks(settings).start_cluster()
    assert not list(tmp_path.glob("archive/*"))
    mounts_path.write_text(row)
    assert await Disks(settings).start_cluster() == set()


@pytest.mark.parametrize("is_enabled", [False, True])
def test_enabled_mount_unit_shows_a_missing_mount(tmp_path, monkeypatch, is_enabled):
    (tmp_path / "empty").touch()
    (tmp_path / "remote-fs.target.wants").mkdir()
    (tmp_path / ("remote-fs.target.wants" if is_enabled else "") / r"mnt-ledger\x2darchive.mount").touch()
    monkeypatch.setattr(used_directories, "SYSTEMD_DIRECTORY", tmp_path)
    for name in ("FSTAB_PATH", "MOUNTS_PATH"):
        monkeypatch.setattr(used_directories, name, tmp_path / "empty")
    settings = identities.create_settings("/mnt/ledger-archive/expunge", "abc")
    assert used_directories.find_missing_mount(settings) == (Path("/mnt/ledger-archive") if is_enabled else None)


@pytest.mark.parametrize(
    ("location", "fstab_paths", "mounted_paths", "expected_path"),
    [
        ("mnt/archive", ["mnt", "mnt/archive"], ["mnt/archive"], None),
        ("mnt/archive", ["mnt", "mnt/archive"], ["mnt"], "mnt/archive"),
        ("link/archive", ["link/archive"], [], "mnt/archive"),
        ("link/archive", ["link/archive"], ["mnt/archive"], None),
        ("link/archive", ["mnt/archive"], [], "mnt/archive"),
        ("mnt/archive", ["link/archive"], [], "mnt/archive"),
        ("mnt/archive", ["link"], [], "mnt"),
    ],
)
def test_deepest_resolved_mount_point_decides(
    tmp_path, monkeypatch, location, fstab_paths, mounted_paths, expected_path
):
    (root := tmp_path.resolve()).joinpath("mnt").mkdir()
    (root / "link").symlink_to("mnt")
    for name, paths in (("FSTAB_PATH", fstab_paths), ("MOUNTS_PATH", mounted_paths)):
        (root / name).write_text("".join(f"server:/export {root / path} nfs\n" for path in paths))
        monkeypatch.setattr(used_directories, name, root / name)
    settings = identities.create_settings(str(root / location), "abc")
    assert used_directories.find_missing_mount(settings) == (expected_path and root / expected_path)


async def test_leader_stops_writing_an_archive_that_has_another_writer(create_settings):
    await (disks := Disks(create_settings("abc"))).start_cluster()
    session = await open_session(disks)
    await disks.archive.write_watermark(1 << EPOCH_SHIFT)
    await disks.erase_user("other writer")
    with suppress(RollbackSuspectedError):
        assert not isinstance(await session.execute_command(events.WriteArchiveVersion(2)), events.ArchiveUpdated)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restore-misses-archive-without-pointer.md")
async def test_no_erasure_is_acknowledged_in_the_copy_of_an_archive_without_a_pointer(create_settings, tmp_path):
    await (original := Disks(create_settings("abc"))).start_cluster()
    shutil.copytree(tmp_path / "archive", tmp_path / "new")
    assert not permits_acknowledgments(await open_session(await move_from_unmounted_archive(original, tmp_path)))
