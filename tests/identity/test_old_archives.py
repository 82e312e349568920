"""The migration of ledger archives that a release before 0.8.0 wrote."""

import shutil

import pytest
from msgspec.structs import replace

from expunge.cluster.identity import inherit_id_rules
from expunge.errors import ClusterReplacedError, IdentityConflictError, InvalidInputError, UnavailableError
from expunge.storage.archive.location import create_claim
from expunge.storage.archive.records import get_id_rules, get_shard_layout
from tests.identity.test_starts import check_refusal
from tests.support import identities
from tests.support.disks import read_files
from tests.support.identities import Disks, write_old_archive

RELEASES = ["0.2.0", "0.3.0", "0.7.0"]


def choose_archive(archive_id):
    return {"cluster_keys": {"migrated_archive_id": archive_id}}


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize("is_empty", [False, True])
async def test_only_archive_is_continued_in_place(create_settings, tmp_path, release, is_local, is_empty):
    settings = create_settings(tmp_path / "data" if is_local else "abc")
    old = await write_old_archive(settings, "old", "before", release)
    await check_refusal(old.take_snapshot(create_settings(tmp_path / "copy" if is_local else "xyz")), tmp_path)
    upgraded = Disks(settings) if is_empty else old.take_snapshot()
    assert await upgraded.start_cluster() == {"before"}
    await upgraded.erase_user("after")
    assert upgraded.archive.id == "old"
    for disks in (Disks(settings), old.take_snapshot(), upgraded):
        assert await disks.start_cluster() == {"before", "after"}
    assert await Disks(create_settings("xyz")).restore_backup(old, "replace") == {"before", "after"}
    await check_refusal(upgraded, tmp_path, ClusterReplacedError)


@pytest.mark.parametrize("release", RELEASES)
async def test_copy_writes_nothing_into_an_old_location(create_settings, tmp_path, release):
    old = await write_old_archive(create_settings("abc"), "old", "before", release)
    expected_paths = set(tmp_path.rglob("*"))
    copy = Disks(create_settings("xyz", cluster_id="test"))
    assert await copy.restore_backup(old, "copy") == {"before"}
    assert set(tmp_path.rglob("*")) == expected_paths
    await copy.start_cluster()
    await copy.erase_user("trial")
    assert await old.start_cluster() == {"before"}


@pytest.mark.parametrize("release", RELEASES)
async def test_operator_chooses_among_an_original_its_test_restore_and_its_replacement(
    create_settings, tmp_path, release
):
    original = await write_old_archive(create_settings("abc"), "original", "original", release)
    test_restore = await write_old_archive(create_settings("uvw"), "test", "trial", release)
    replacement = await write_old_archive(create_settings("xyz"), "replacement", "replacement", release)
    question = r"original \(at a:8700.*replacement \(at x:8700.*test \(at u:8700.*migrated_archive_id"
    for disks in (original, test_restore, replacement, Disks(create_settings("abc"))):
        with pytest.raises(IdentityConflictError, match=question):
            await disks.start_cluster()
    for cluster_id, mode in (("primary", "replace"), ("copy", "copy")):
        with pytest.raises(InvalidInputError, match=question):
            await Disks(create_settings("def", cluster_id=cluster_id)).restore_backup(original, mode)
    await check_refusal(original.take_snapshot(create_settings("abc", **choose_archive("misspelled"))), tmp_path)

    upgraded = replacement.take_snapshot(create_settings("xyz", **choose_archive("replacement")))
    assert await upgraded.start_cluster() == {"replacement"}
    # The choice is stored, so the key is needed only once.
    assert await Disks(create_settings("xyz")).start_cluster() == {"replacement"}
    for disks, hosts in ((original, "abc"), (test_restore, "uvw")):
        for is_moved in (False, True):
            await check_refusal(disks.take_snapshot(create_settings(hosts, is_moved=is_moved)), tmp_path)
    assert await test_restore.take_snapshot(create_settings("uvw", cluster_id="test")).start_cluster() == {"trial"}
    assert await Disks(create_settings("def")).restore_backup(original, "replace") == {"original", "replacement"}


@pytest.mark.parametrize("has_disks", [False, True])
async def test_archive_from_a_return_to_an_earlier_release_is_chosen_again(create_settings, has_disks):
    settings, chosen_settings = create_settings("abc"), create_settings("abc", **choose_archive("second"))
    backup = await write_old_archive(settings, "first", "first")
    await (upgraded := backup.take_snapshot()).start_cluster()
    returned = await write_old_archive(settings, "second", "second")
    await upgraded.take_snapshot().start_cluster()  # The new archive may be a test restore's.
    with pytest.raises(InvalidInputError, match=r"first \(at.*second \(at.*migrated_archive_id"):
        await Disks(settings).restore_backup(backup, "replace")
    with pytest.raises(InvalidInputError, match="migrated_archive_id"):
        await inherit_id_rules(settings, ())
    with pytest.raises(IdentityConflictError, match="migrated_archive_id"):
        await returned.start_cluster()
    if has_disks:
        assert await returned.take_snapshot(chosen_settings).start_cluster() == {"second"}
    else:
        assert await Disks(chosen_settings).restore_backup(backup, "replace") == {"first", "second"}
    # The new choice is stored.
    for source in (backup, upgraded):
        assert await Disks(settings).restore_backup(source, "replace") == {"first", "second"}
    with pytest.raises(IdentityConflictError, match="continues another"):
        await upgraded.start_cluster()


async def test_raw_copy_with_a_new_id_does_not_take_the_archive_of_its_original(create_settings, tmp_path):
    old = await write_old_archive(create_settings("abc"), "old", "before")
    await check_refusal(old.take_snapshot(create_settings("xyz", cluster_id="test")), tmp_path)


async def test_source_that_names_no_archive_gets_no_erasure_without_a_choice(create_settings, tmp_path):
    await write_old_archive(create_settings("uvw"), "other", "other")
    backup = Disks(create_settings("abc"))
    await check_refusal(backup.take_snapshot(), tmp_path)
    with pytest.raises(InvalidInputError, match="migrated_archive_id"):
        await Disks(create_settings("xyz", cluster_id="test")).restore_backup(backup, "copy")
    for archive_id, expected_labels in (("other", {"other"}), ("none", set())):
        settings = create_settings("xyz", cluster_id="test", **choose_archive(archive_id))
        copy = Disks(replace(settings, skips_archive_check=archive_id == "none"))
        assert await copy.restore_backup(backup, "copy") == expected_labels
    assert await Disks(create_settings("abc", **choose_archive("none"))).start_cluster() == set()


async def test_archive_of_another_layout_is_found_and_refused(create_settings):
    await write_old_archive(create_settings("abc", ensemble_keys={"shard_count": 5}), "old", "before")
    with pytest.raises(UnavailableError, match="shard_count = 5"):
        await Disks(create_settings("abc")).start_cluster()


async def test_move_during_the_upgrade_leaves_a_pointer(create_settings, tmp_path):
    old = await write_old_archive(create_settings("abc"), "old", "before")
    moved = old.take_snapshot(identities.create_settings(str(tmp_path / "new-archive"), "abc"))
    assert await moved.start_cluster() == {"before"}
    await moved.erase_user("after")
    assert await old.start_cluster() == {"before", "after"}


@pytest.mark.parametrize("release", RELEASES)
async def test_absent_archive_is_an_error(create_settings, tmp_path, release):
    old = await write_old_archive(create_settings("abc"), "old", "before", release)
    shutil.rmtree(tmp_path / "archive")
    with pytest.raises(UnavailableError, match="is not there"):
        await old.start_cluster()


async def test_lost_link_is_written_again(create_settings, tmp_path):
    disks = await write_old_archive(settings := create_settings("abc"), "old", "before")
    await disks.start_cluster()
    expected_files, record = read_files(tmp_path / "archive", "*/_links/*"), await disks.client.read_record()
    next(tmp_path.glob("archive/*/_links/primary")).unlink()
    claim, config = create_claim(settings, record.incarnation), settings.config
    assert (
        await disks.archive.repair_identity(record.marker, claim, get_id_rules(config), get_shard_layout(config)) == 1
    )
    assert read_files(tmp_path / "archive", "*/_links/*") == expected_files
