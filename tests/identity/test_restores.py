"""Which restores need a declaration, and which ledger archives each one reads and claims."""

import pytest

from expunge.cluster.identity import check_archive_claim
from expunge.errors import ClusterReplacedError, InvalidInputError
from tests.identity.test_starts import check_refusal, start_with_erasure
from tests.support import identities
from tests.support.disks import read_files
from tests.support.identities import Disks, write_old_archive


@pytest.mark.parametrize("hosts", ["abc", "xyz"])
async def test_restore_onto_empty_disks_needs_a_declaration(create_settings, hosts):
    original = await start_with_erasure(create_settings("abc"))
    with pytest.raises(InvalidInputError, match=r"--replace.*--copy"):
        await Disks(create_settings(hosts)).restore_backup(original, None)
    assert await original.restore_backup(original.take_snapshot(), None) == {"original"}
    assert (await original.client.read_record()).incarnation.number == 1


@pytest.mark.parametrize("has_backup", [False, True])
async def test_restore_onto_a_raw_copy_needs_a_declaration(create_settings, has_backup):
    original = await start_with_erasure(create_settings("abc"))
    with pytest.raises(InvalidInputError, match=r"last ran at a:8700.*--replace.*--copy"):
        await original.take_snapshot(create_settings("xyz")).restore_backup(original if has_backup else None, None)


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize("hosts", ["def", "uvw", "xyz"])
async def test_restore_into_a_newly_founded_cluster_needs_a_declaration(create_settings, tmp_path, hosts, is_old):
    settings = create_settings("abc")
    original = await (write_old_archive(settings, "old", "original") if is_old else start_with_erasure(settings))
    await (other := Disks(identities.create_settings(str(tmp_path / "other-archive"), hosts))).start_cluster()
    with pytest.raises(InvalidInputError, match="--replace"):
        await other.restore_backup(original, None)
    assert await other.restore_backup(original, "replace") == {"original"}


async def test_restore_that_replaces_most_members_needs_a_declaration(create_settings):
    original = await start_with_erasure(create_settings("abc"))
    assert await original.take_snapshot(create_settings("bcd", generation=2)).restore_backup(None, None) == {"original"}
    with pytest.raises(InvalidInputError, match=r"last ran at a:8700.*--replace"):
        await original.take_snapshot(create_settings("cde", generation=2)).restore_backup(None, None)


@pytest.mark.parametrize("is_from_disks", [False, True])
async def test_copy_only_reads_the_archive_of_its_original(create_settings, tmp_path, is_from_disks):
    original = await start_with_erasure(create_settings("abc"))
    backup, expected_files = original.take_snapshot(), read_files(tmp_path / "archive", "*/primary/*/*")
    for cluster_id in ("first", "second"):
        settings = create_settings("xyz", cluster_id=cluster_id)
        copy = backup.take_snapshot(settings) if is_from_disks else Disks(settings)
        assert await copy.restore_backup(None if is_from_disks else backup, "copy") == {"original"}
        await copy.start_cluster()
        await copy.erase_user(cluster_id)
    assert read_files(tmp_path / "archive", "*/primary/*/*") == expected_files != {}
    await original.erase_user("later")
    assert await copy.start_cluster() == {"second"}
    assert await copy.restore_backup(backup, "copy") == {"original", "later", "second"}
    assert await backup.take_snapshot().start_cluster() == {"original", "later"}
    assert await Disks(create_settings("xyz")).restore_backup(backup, "replace") == {"original", "later"}


@pytest.mark.parametrize(
    ("cluster_id", "mode", "expected_message"),
    [
        ("primary", "copy", "needs another id"),
        ("test", "copy", "belongs to the cluster at x:8700"),
        ("test", "replace", 'id = "primary"'),
        ("test", None, "Pass --copy"),
    ],
)
async def test_id_that_does_not_fit_the_mode_is_refused(create_settings, cluster_id, mode, expected_message):
    original = await start_with_erasure(create_settings("abc"))
    await start_with_erasure(create_settings("xyz", cluster_id="test"), "trial")
    with pytest.raises(InvalidInputError, match=expected_message):
        await Disks(create_settings("xyz", cluster_id=cluster_id)).restore_backup(original, mode)


@pytest.mark.parametrize("is_old", [False, True])
async def test_copy_is_refused_at_the_path_of_its_original(create_settings, tmp_path, is_old):
    settings = create_settings(tmp_path / "data")
    original = await (write_old_archive(settings, "old", "original") if is_old else start_with_erasure(settings))
    with pytest.raises(InvalidInputError, match="another --data-directory"):
        await Disks(create_settings(tmp_path / "data", cluster_id="test")).restore_backup(original, "copy")


@pytest.mark.parametrize("mode", [None, "replace"])
async def test_backup_of_a_copy_is_not_restored_into_its_original(create_settings, mode):
    original = await start_with_erasure(create_settings("abc"))
    copy = await start_with_erasure(create_settings("xyz", cluster_id="test"), "trial")
    with pytest.raises(InvalidInputError, match='the cluster "test"'):
        await original.restore_backup(copy, mode)


@pytest.mark.parametrize("archive_name", ["archive", "new-archive"])
async def test_every_state_of_a_replaced_cluster_gets_the_later_erasures_or_is_refused(
    create_settings, tmp_path, archive_name
):
    original = await start_with_erasure(create_settings("abc"))
    backup = original.take_snapshot()
    replacement = Disks(identities.create_settings(str(tmp_path / archive_name), "xyz"))
    assert await replacement.restore_backup(backup, "replace") == {"original"}
    await replacement.start_cluster()
    await replacement.erase_user("replacement")
    await check_refusal(original, tmp_path, ClusterReplacedError)
    with pytest.raises(InvalidInputError, match="last ran at x:8700"):
        await original.restore_backup(backup, None)
    expected_labels = {"original", "replacement"}
    assert await Disks(create_settings("uvw", cluster_id="test")).restore_backup(backup, "copy") == expected_labels
    assert await original.restore_backup(None, "replace") == expected_labels
    assert await original.start_cluster() == expected_labels
    await check_refusal(replacement, tmp_path, ClusterReplacedError)


async def test_backup_from_before_a_move_finds_a_replacement_at_the_new_endpoint(mock_s3, other_mock_s3):
    original = await start_with_erasure(identities.create_settings(mock_s3.config, "abc"))
    await (moved := original.take_snapshot(identities.create_settings(other_mock_s3.config, "abc"))).start_cluster()
    replacement = Disks(identities.create_settings(other_mock_s3.config, "def"))
    await replacement.restore_backup(moved, "replace")
    await replacement.start_cluster()
    await replacement.erase_user("replacement")
    third = Disks(identities.create_settings(other_mock_s3.config, "xyz"))
    assert await third.restore_backup(original, "replace") == {"original", "replacement"}


async def test_replacement_needs_no_write_to_a_location_that_the_archive_has_left(mock_s3, other_mock_s3):
    original = await start_with_erasure(identities.create_settings(mock_s3.config, "abc"))
    await (moved := original.take_snapshot(identities.create_settings(other_mock_s3.config, "abc"))).start_cluster()
    mock_s3.intercept_request = lambda request: (403, "AccessDenied") if request.command == "PUT" else None
    replacement = Disks(identities.create_settings(other_mock_s3.config, "xyz"))
    assert await replacement.restore_backup(original, "replace") == {"original"}
    for disks in (original, moved):
        with pytest.raises(ClusterReplacedError):
            await disks.start_cluster()


@pytest.mark.parametrize(("mode", "hosts"), [("replace", "xyz"), (None, "abc")])
async def test_restore_leaves_a_pointer_although_its_own_archive_has_the_higher_version(
    create_settings, tmp_path, mode, hosts
):
    original = await start_with_erasure(create_settings("abc"))
    restored = Disks(identities.create_settings(str(tmp_path / "new-archive"), hosts))
    await restored.start_cluster()
    await restored.archive.write_watermark(1000)
    await restored.restore_backup(original, mode)
    await restored.start_cluster()
    await restored.erase_user("later")
    assert await original.restore_backup(None, "replace") == {"original", "later"}


async def test_up_starts_after_a_return_from_a_replacement_with_another_archive(create_settings, tmp_path):
    original = await start_with_erasure(settings := create_settings(tmp_path / "original"))
    replacement = Disks(identities.create_settings(str(tmp_path / "new-archive"), tmp_path / "replacement"))
    await replacement.restore_backup(original, "replace")
    await replacement.start_cluster()
    with pytest.raises(InvalidInputError, match="was replaced"):
        await check_archive_claim(settings, is_new_directory=False)
    await original.restore_backup(None, "replace")
    await check_archive_claim(settings, is_new_directory=False)


@pytest.mark.parametrize("skips_check", [False, True])
@pytest.mark.parametrize("changes", [{"user_id_type": "auto"}, {"shard_count": 5}], ids=str)
async def test_backup_is_refused_after_its_cluster_was_founded_again_with_other_values(
    create_settings, changes, skips_check
):
    await (original := Disks(create_settings("abc"))).start_cluster()
    await start_with_erasure(create_settings("abc", ensemble_keys=changes))
    with pytest.raises(InvalidInputError, match=f"founded again.*{next(iter(changes))} = "):
        await Disks(create_settings("xyz", skips_archive_check=skips_check)).restore_backup(original, "replace")
