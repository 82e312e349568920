"""A missing answer to a challenge permits a start only if a leader could have answered, and none has before."""

import asyncio
from pathlib import Path

import pytest

from expunge.errors import IdentityConflictError, UnavailableError
from expunge.services.controller.clone_check import BOOT_ID_FILE_NAME, CloneCheck
from expunge.storage.archive import challenges
from tests.support.identities import Disks


@pytest.fixture
async def clone(create_settings, tmp_path, monkeypatch):
    """Disks that last ran on another machine. Their archive has no running leader."""
    monkeypatch.setattr(challenges, "ANSWER_TIMEOUT_SECONDS", 1.5)
    await (disks := Disks(create_settings(tmp_path / "data"))).start_cluster()
    (directory := Path(disks.client.settings.node_directory)).mkdir(parents=True, exist_ok=True)
    (directory / BOOT_ID_FILE_NAME).write_bytes(b"another machine")
    return disks


async def test_clone_stays_refused_once_its_original_has_answered(clone):
    check, search = CloneCheck(clone.client), await clone.client.find_archives()
    with pytest.raises(IdentityConflictError):
        await check.check_original(search, clone.archive.challenges.answer_challenges)
    with pytest.raises(IdentityConflictError):
        await check.check_original(search, lambda: asyncio.sleep(0))
    await CloneCheck(clone.client).check_original(search, lambda: asyncio.sleep(0))


async def test_challenge_fails_if_the_archive_becomes_absent(clone, tmp_path):
    async def unmount_archive():
        if (tmp_path / "archive").exists():
            (tmp_path / "archive").rename(tmp_path / "unmounted")

    with pytest.raises(UnavailableError, match="challenge"):
        await CloneCheck(clone.client).check_original(await clone.client.find_archives(), unmount_archive)
    assert Path(clone.client.settings.node_directory, BOOT_ID_FILE_NAME).read_bytes() == b"another machine"


async def test_stall_does_not_use_up_the_timeout_of_a_challenge(clone):
    poll_count = 0

    async def answer_after_stall():
        nonlocal poll_count
        poll_count += 1
        if poll_count == 1:
            await asyncio.sleep(challenges.ANSWER_TIMEOUT_SECONDS)
        else:
            await clone.archive.challenges.answer_challenges()

    assert await clone.archive.challenges.send_challenge(answer_after_stall)
