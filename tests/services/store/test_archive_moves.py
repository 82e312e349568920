"""Moves of the ledger archive, and a member's view of it, with a real ledger."""

import shutil

import pytest
from msgspec.structs import replace

from expunge.errors import ArchiveForkedError
from expunge.services.controller.archive_client import ArchiveClient
from expunge.services.controller.archive_monitor import ArchiveAccess, ArchiveVerifier, VerifyArchiveAccess
from expunge.services.controller.incarnation import claim_archives
from expunge.storage.archive.ledger_archive import ArchiveRecord, OldOwner
from expunge.storage.archive.location import create_claim
from expunge.storage.archive.records import NO_LOCATION, get_id_rules, get_shard_layout
from expunge.storage.archive.search import find_archives
from tests.storage.archive.test_ledger_archive import create_chain
from tests.support.mock_s3 import run_mock_s3


def create_client(cluster, location, **changes):
    settings = cluster.create_settings(0)
    config = replace(settings.config, cluster=replace(settings.config.cluster, ledger_archive=location))
    return ArchiveClient(replace(settings, **{"config": config} | changes), cluster.open_ledger())


async def adopt_archive(client):
    await claim_archives(client, await client.find_archives(), is_at_rest=True)
    archive = await client.open_claimed_archive()
    return archive, await client.record_archive(archive)


async def test_move_between_buckets_of_one_endpoint_leaves_a_pointer(cluster, mock_s3):
    old_client = create_client(cluster, mock_s3.config)
    _, old_record = await adopt_archive(old_client)
    archive, record = await adopt_archive(create_client(cluster, replace(mock_s3.config, prefix="new")))
    await archive.write_watermark(7)
    search = await find_archives(old_client.settings, [old_record])
    assert (record.predecessors, search.error, [found.version for found in search.archives]) == ((), None, [7, 0])
    assert (record.bucket.access_key_id, record.bucket.secret_access_key) == ("", "")


async def test_bucket_without_keys_is_reported_until_the_override(cluster, mock_s3, tmp_path):
    _, old_record = await adopt_archive(create_client(cluster, mock_s3.config))
    client = create_client(cluster, str(tmp_path / "archive"))
    access = await ArchiveVerifier(client.settings).verify_access(VerifyArchiveAccess(old_record, 0, 0))
    assert not access.has_credentials
    assert "no credentials" in (await client.find_archives()).error
    _, record = await adopt_archive(client)
    assert (record.predecessors, list(client.pointer_errors)) == ((old_record,), [old_record.location])
    _, record = await adopt_archive(create_client(cluster, str(tmp_path / "archive"), skips_archive_check=True))
    assert record.predecessors == ()


async def test_unmounted_predecessor_gets_its_pointer_when_it_is_back(cluster, tmp_path):
    old_archive, _ = await adopt_archive(create_client(cluster, str(tmp_path / "old")))
    (tmp_path / "old").rename(tmp_path / "unmounted")
    client = create_client(cluster, str(tmp_path / "new"))
    archive, record = await adopt_archive(client)
    assert len(record.predecessors) == 1 and list(client.pointer_errors) == [str(tmp_path / "old")]
    # The flag declares it deleted, also for later starts.
    await adopt_archive(create_client(cluster, str(tmp_path / "new"), skips_archive_check=True))
    archive, record = await adopt_archive(client)
    assert len(record.predecessors) == 1 and not client.pointer_errors
    (tmp_path / "unmounted").rename(tmp_path / "old")
    assert (
        await client.record_archive(archive) == await old_archive.read_successor() == replace(record, predecessors=())
    )


async def test_archive_that_an_earlier_release_has_disabled_is_enabled_again(cluster, tmp_path):
    client = create_client(cluster, str(tmp_path / "archive"))
    archive, first_record = await adopt_archive(client)
    disabled_record = ArchiveRecord(NO_LOCATION, OldOwner(("a:1",)))
    await archive.write_successor(disabled_record)
    await client.write_record(disabled_record)
    assert (await client.find_archives()).error is None
    assert "without an archive" in (await find_archives(client.settings, [first_record])).error
    await adopt_archive(client)
    assert (await client.find_archives()).error is None


async def test_member_with_a_copy_of_the_directory_is_found_after_the_next_write(cluster, tmp_path):
    archive, record = await adopt_archive(create_client(cluster, str(tmp_path / "archive")))
    shutil.copytree(tmp_path / "archive", tmp_path / "copy")
    verifier = ArchiveVerifier(create_client(cluster, str(tmp_path / "copy")).settings)
    record = replace(record, location=str(tmp_path / "copy"))
    assert await verifier.verify_access(VerifyArchiveAccess(record, 0, 0)) == ArchiveAccess()
    await archive.append_entries(create_chain(1), 1)
    assert "old copy" in (await verifier.verify_access(VerifyArchiveAccess(record, 1, 1))).error


async def test_lost_claim_watermark_and_settings_are_written_again(cluster, tmp_path):
    client = create_client(cluster, str(tmp_path / "archive"))
    archive, record = await adopt_archive(client)
    await archive.append_entries(create_chain(1), 1)
    await archive.write_watermark(9)
    for pattern in ("*/*/claims/*", "*/*/watermarks/*", "*/*/settings/id-rules", "*/*/settings/layout"):
        (path,) = (tmp_path / "archive").glob(pattern)
        path.unlink()
    config = client.settings.config
    claim = create_claim(client.settings, record.incarnation)
    arguments = (record.marker, claim, get_id_rules(config), get_shard_layout(config))
    assert [await archive.repair_identity(*arguments) for _ in range(2)] == [4, 0]
    next((tmp_path / "archive").glob("*/*/claims/*")).write_bytes(b"{")
    assert (await archive.repair_identity(*arguments), await archive.read_claim()) == (1, claim)
    assert (await client.open_archive()).version == 9
    other_config = replace(config, ensemble=replace(config.ensemble, user_id_type="auto"))
    with pytest.raises(ArchiveForkedError, match='user_id_type = "string"'):
        await create_client(cluster, str(tmp_path / "archive"), config=other_config).open_claimed_archive()


@pytest.mark.parametrize("is_copied", [False, True])
async def test_move_to_the_same_bucket_name_at_another_endpoint_leaves_a_pointer(cluster, mock_s3, is_copied):
    old_client = create_client(cluster, mock_s3.config)
    _, old_record = await adopt_archive(old_client)
    with run_mock_s3() as other_s3:
        other_s3.objects.update(mock_s3.objects if is_copied else {})
        archive, record = await adopt_archive(create_client(cluster, other_s3.config))
        await archive.write_watermark(7)
        search = await find_archives(old_client.settings, [old_record])
        assert (record.predecessors, search.error, [found.version for found in search.archives]) == ((), None, [7, 0])
        other_s3.objects.clear()
        assert other_s3.config.endpoint in (await find_archives(old_client.settings, [old_record])).error


async def test_alias_of_the_endpoint_keeps_the_archive(cluster, mock_s3):
    first_archive, first_record = await adopt_archive(create_client(cluster, mock_s3.config))
    alias = replace(mock_s3.config, endpoint=mock_s3.config.endpoint.replace("127.0.0.1", "localhost"))
    for config in (alias, mock_s3.config, alias):
        archive, record = await adopt_archive(client := create_client(cluster, config))
        assert (archive.id, record.predecessors, client.pointer_errors) == (first_archive.id, (), {})
        assert (await client.find_archives()).error is None
    unreachable_record = replace(first_record, bucket=replace(first_record.bucket, endpoint="http://127.0.0.1:1"))
    search = await find_archives(client.settings, [unreachable_record])
    # The configured endpoint may have a lagging replica, which has the marker too.
    assert "http://127.0.0.1:1" in search.error and [found.id for found in search.archives] == [archive.id]


async def test_missing_pointer_is_reported_during_each_further_attempt(cluster, tmp_path, monkeypatch):
    await adopt_archive(create_client(cluster, str(tmp_path / "old")))
    (tmp_path / "old").rename(tmp_path / "unmounted")
    archive, _ = await adopt_archive(client := create_client(cluster, str(tmp_path / "new")))
    reported_locations = []

    async def find_no_archive(settings, record):
        reported_locations.append(list(client.pointer_errors))

    monkeypatch.setattr("expunge.services.controller.archive_client.find_marked_archive", find_no_archive)
    await client.record_archive(archive)
    assert reported_locations == [[str(tmp_path / "old")]]
