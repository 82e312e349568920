"""Archives that no disk or backup names, so that only a location or the operator identifies them."""

import shutil
import socket
from contextlib import nullcontext, suppress

import pytest

from expunge.cluster.backup.archive_selection import RestoreSource, detach_archive, select_archives
from expunge.errors import ArchiveForkedError, ArchiveUnreadableError, InvalidInputError
from expunge.formats import LedgerHead
from expunge.recovery.evidence import OldState
from expunge.services.controller.archive_hosts import record_archive_host
from expunge.services.controller.unnamed_archives import check_replacements, check_unnamed_archives
from expunge.storage.archive.search import find_archives, open_fork_index
from expunge.storage.quorum_view import QUORUM_FILE_NAME
from tests.services.store.test_archive_moves import adopt_archive, create_client
from tests.services.store.test_archive_ownership import RESTORED_VERSION
from tests.storage.archive.test_ledger_archive import create_chain


@pytest.fixture
def create_path_client(cluster, tmp_path):
    def create_client_at_path(name, **changes):
        changes |= {"is_local_cluster": True, "node_directory": str(tmp_path / name / "node-0")}
        return create_client(cluster, str(tmp_path / "archive"), **changes)

    return create_client_at_path


@pytest.fixture
def select_for_restore(create_path_client):
    async def select_at_path(name, record, included_ids=(), ignored_ids=(), erasure_ids=()):
        settings = create_path_client(name, is_restoring=True).settings
        search = await find_archives(settings, [record] if record else [])
        source = RestoreSource(record, 2, set(erasure_ids))
        return await select_archives(settings, search, source, included_ids, ignored_ids)

    return select_at_path


async def archive_erasure(client, version, label="erasure"):
    archive = await client.open_archive()
    await archive.append_entries(create_chain(1, label), version)
    return archive


async def record_forks(client, archive, record):
    await open_fork_index(client.settings, record, archive).record_forks(record.marker)


def count_entries(search):
    return sum(archive.head.sequence for archive in search.archives)


async def test_backup_from_before_the_archive_gets_no_erasure_of_a_copied_directory(
    create_path_client, select_for_restore
):
    archive = await archive_erasure(create_path_client("copy"), 3)
    with pytest.raises(InvalidInputError, match=f"{archive.id} in .*/copy on .* has 1"):
        await select_for_restore("original", None)
    assert not (await select_for_restore("original", None, ignored_ids=[archive.id])).included
    for options in ({"included_ids": [archive.id]}, {"erasure_ids": ["erasure-1"]}):
        assert [item.id for item in (await select_for_restore("original", None, **options)).included] == [archive.id]
    with pytest.raises(InvalidInputError, match="is not among"):
        await select_for_restore("original", None, included_ids=["misspelled"])


async def test_fork_record_of_a_cluster_that_was_founded_for_a_restore_hides_no_original(
    create_path_client, select_for_restore
):
    original_archive = await archive_erasure(create_path_client("original"), 3)
    archive, record = await adopt_archive(create_path_client("new"))
    await record_forks(create_path_client("new"), archive, record)
    with pytest.raises(InvalidInputError, match=original_archive.id):
        await select_for_restore("new", None)


async def test_disks_from_before_the_archive_get_its_erasures_or_are_refused(create_path_client):
    archive = await archive_erasure(create_path_client("original"), 3)
    await archive_erasure(create_path_client("rehearsal"), RESTORED_VERSION + 2, "trial")
    client = create_path_client("original")
    search = await client.find_archives()
    await check_unnamed_archives(client, search, 2, LedgerHead())
    assert count_entries(search) == 1
    client = create_path_client("elsewhere")
    search = await client.find_archives()
    with pytest.raises(ArchiveUnreadableError, match=archive.id) as refusal:
        await check_unnamed_archives(client, search, 2, LedgerHead())
    assert "/rehearsal" not in str(refusal.value)
    # These disks have the archive's entries, and these were written by a restore.
    await check_unnamed_archives(client, search, 2, archive.head)
    await check_unnamed_archives(client, search, RESTORED_VERSION + 1, LedgerHead())


async def test_rehearsal_gets_no_erasure_of_an_earlier_one(create_path_client, select_for_restore):
    client = create_path_client("rehearsal")
    fork = await archive_erasure(client, RESTORED_VERSION)
    archive, backup_record = await adopt_archive(create_path_client("original"))
    await record_forks(create_path_client("original"), archive, backup_record)
    selection = await select_for_restore("new-path", backup_record)
    assert not selection.included and not selection.displaced
    with pytest.raises(InvalidInputError, match=fork.id):
        await select_for_restore("rehearsal", backup_record)
    (displaced,) = (await select_for_restore("rehearsal", backup_record, ignored_ids=[fork.id])).displaced
    await detach_archive(displaced)
    assert count_entries(await find_archives(client.settings, [])) == 0


async def test_replacement_at_the_path_of_a_deleted_fork_is_no_fork(create_path_client, select_for_restore, tmp_path):
    fork = await create_path_client("second").open_archive()
    archive, backup_record = await adopt_archive(create_path_client("original"))
    (tmp_path / "original").mkdir()
    (tmp_path / "original" / QUORUM_FILE_NAME).touch()
    await record_forks(create_path_client("original"), archive, backup_record)
    (owner_path,) = (tmp_path / "archive").glob(f"*/owners/{fork.id}")
    owner_path.unlink()
    shutil.rmtree(owner_path.parents[1] / fork.id)
    await record_forks(create_path_client("original"), archive, backup_record)
    assert (await archive_erasure(create_path_client("second"), RESTORED_VERSION)).id == fork.id
    for name in ("original", "third"):
        with pytest.raises(InvalidInputError, match=fork.id):
            await select_for_restore(name, backup_record)


async def test_fork_needs_a_decision_only_for_the_entries_after_its_record(create_path_client, select_for_restore):
    fork, items = await create_path_client("standby").open_archive(), create_chain(3)
    await fork.append_entries(items[:2], RESTORED_VERSION)
    archive, backup_record = await adopt_archive(client := create_path_client("original"))
    await record_forks(client, archive, backup_record)
    assert not (await select_for_restore("third", backup_record)).included
    await fork.append_entries(items[2:], RESTORED_VERSION + 1)
    with pytest.raises(InvalidInputError, match=f"{fork.id} in .* has 1\\."):
        await select_for_restore("third", backup_record)
    await record_forks(client, archive, backup_record)
    assert not (await select_for_restore("third", backup_record)).included


@pytest.mark.parametrize("fault", ["archive is written again", "record is from release 0.5.0"])
async def test_fork_record_hides_no_entry_that_it_does_not_name(
    create_path_client, select_for_restore, tmp_path, fault
):
    fork = await archive_erasure(create_path_client("second"), RESTORED_VERSION + 9, "trial")
    archive, backup_record = await adopt_archive(client := create_path_client("original"))
    await record_forks(client, archive, backup_record)
    (record_path,) = (tmp_path / "archive").glob(f"*/{archive.id}/forks/{fork.id}")
    if fault == "archive is written again":
        (tmp_path / "original").mkdir()
        (tmp_path / "original" / QUORUM_FILE_NAME).touch()
        (record_path.parents[2] / "owners" / fork.id).unlink()
        shutil.rmtree(record_path.parents[2] / fork.id)
        assert (await archive_erasure(create_path_client("second"), RESTORED_VERSION)).id == fork.id
    else:
        record_path.write_bytes(b"")
    with pytest.raises(InvalidInputError, match=fork.id):
        await select_for_restore("third", backup_record)


async def test_restore_finds_a_replacement_in_its_own_archive_location(cluster, select_for_restore, tmp_path):
    changes = {"is_local_cluster": True, "node_directory": str(tmp_path / "replacement" / "node-0")}
    archive = await archive_erasure(create_client(cluster, str(tmp_path / "archive"), **changes), RESTORED_VERSION)
    _, backup_record = await adopt_archive(create_client(cluster, str(tmp_path / "archive-of-the-original")))
    with pytest.raises(InvalidInputError, match=archive.id):
        await select_for_restore("third", backup_record)


async def test_original_that_ran_beside_its_clone_is_refused(create_path_client, monkeypatch):
    archive, _ = await adopt_archive(client := create_path_client("data"))
    state = OldState(client.settings.config, {}, 0)
    with monkeypatch.context() as patch:
        patch.setattr(socket, "gethostname", lambda: "clone")
        await record_archive_host(client.settings, await client.find_archives(), state)
    # The owner record names the original, whose leader repairs it.
    await archive.append_entries(create_chain(1), 0)
    with pytest.raises(ArchiveForkedError, match="at this path on clone"):
        await record_archive_host(client.settings, await client.find_archives(), state)


@pytest.mark.parametrize("is_emptied", [False, True])
@pytest.mark.parametrize("is_recorded", [False, True])
async def test_new_container_beside_another_archive_of_its_path(
    create_path_client, monkeypatch, is_emptied, is_recorded
):
    client = create_path_client("data")
    monkeypatch.setattr(socket, "gethostname", lambda: "second")
    other = await archive_erasure(client, 0)
    monkeypatch.setattr(socket, "gethostname", lambda: "first")
    archive, record = await adopt_archive(client)
    if is_recorded:
        await record_forks(client, archive, record)
    monkeypatch.setattr(socket, "gethostname", lambda: "third")
    search = await find_archives(client.settings, [] if is_emptied else [record])
    assert count_entries(search) == is_emptied
    # Empty disks apply a successor's erasures, and disks that name their archive ignore a fork's.
    is_ambiguous = is_emptied == is_recorded
    with pytest.raises(ArchiveUnreadableError, match=other.id) if is_ambiguous else nullcontext():
        await check_replacements(client, search, OldState(client.settings.config, {}, 0))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/archive-snapshot-misses-replacement.md")
async def test_snapshot_of_a_replaced_cluster_gets_the_later_erasures_or_is_refused(create_path_client):
    """The snapshot has the cluster's last state, and the replacement has not seen its directory to be absent."""
    await archive_erasure(create_path_client("replacement"), RESTORED_VERSION)
    await adopt_archive(client := create_path_client("original"))
    search = await client.find_archives()
    with suppress(ArchiveUnreadableError):
        await check_replacements(client, search, OldState(client.settings.config, {}, 0))
        assert search.error or count_entries(search) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/archive-empty-volume-applies-rehearsal.md")
async def test_empty_volume_applies_no_unrecorded_erasure_of_a_rehearsal(create_path_client, monkeypatch):
    client = create_path_client("data")
    await client.open_archive()
    monkeypatch.setattr(socket, "gethostname", lambda: "rehearsal")
    await archive_erasure(client, RESTORED_VERSION)
    monkeypatch.setattr(socket, "gethostname", lambda: "new-container")
    search = await client.find_archives()
    with suppress(ArchiveUnreadableError):
        await check_replacements(client, search, OldState(client.settings.config, {}, 0))
        assert count_entries(search) == 0
