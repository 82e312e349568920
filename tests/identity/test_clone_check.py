"""A missing answer to a challenge permits a start only if a leader could have answered, and none has before."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from expunge.errors import IdentityConflictError, UnavailableError
from expunge.services.controller import archive_client
from expunge.services.controller.archive_client import ArchiveSession
from expunge.services.controller.archive_monitor import ArchiveMonitor
from expunge.services.controller.clone_check import BOOT_ID_FILE_NAME, CloneCheck
from expunge.storage.archive import challenges
from tests.identity.test_other_histories import open_session
from tests.support.identities import Disks
from tests.support.waiting import wait_until_async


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
        await check.check_original(search, lambda: clone.archive.challenges.answer_challenges(AsyncMock()))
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
            await clone.archive.challenges.answer_challenges(AsyncMock())

    assert await clone.archive.challenges.send_challenge(answer_after_stall)


@pytest.mark.parametrize("can_commit", [False, True])
async def test_only_a_leader_that_can_commit_answers(clone, tmp_path, can_commit):
    """A deposed leader that is cut off from its peers waits in its commit, and still reaches the archive."""
    session, has_listed, answer_task = ArchiveSession(clone.client), asyncio.Event(), None
    session.archive = clone.archive

    async def confirm_leadership():
        has_listed.set()
        if not can_commit:
            await asyncio.Future()

    async def start_leader():
        nonlocal answer_task
        if answer_task is None:
            answer_task = asyncio.create_task(ArchiveMonitor(session)._answer_challenges(confirm_leadership))
            await wait_until_async(lambda: has_listed.is_set() or any(tmp_path.glob("archive/**/*_answer")))

    try:
        assert await clone.archive.challenges.send_challenge(start_leader) == can_commit
    finally:
        answer_task.cancel()


async def test_empty_disks_are_refused_beside_a_leader_on_another_machine(clone, monkeypatch):
    monkeypatch.setattr(archive_client, "read_boot_id", lambda: b"another machine")
    await open_session(clone)
    twin = Disks(clone.client.settings)
    (path := Path(twin.client.settings.node_directory, BOOT_ID_FILE_NAME)).unlink()
    check, search = CloneCheck(twin.client), await twin.client.find_archives()
    with pytest.raises(IdentityConflictError):
        await check.check_original(search, lambda: clone.archive.challenges.answer_challenges(AsyncMock()))
    assert not path.exists()


@pytest.mark.parametrize("has_local_leader", [False, True])
async def test_empty_disks_send_no_challenge_that_no_leader_could_answer(clone, has_local_leader):
    """The last leader ran on this machine, or was of release 0.8.0."""
    if has_local_leader:
        await open_session(clone)
    (path := Path(clone.client.settings.node_directory, BOOT_ID_FILE_NAME)).unlink()
    await CloneCheck(clone.client).check_original(await clone.client.find_archives(), check_election := AsyncMock())
    assert not check_election.called and path.read_bytes() == challenges.read_boot_id()
