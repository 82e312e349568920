"""Which archives a cluster reads and writes after its machines have changed, with a real ledger."""

import asyncio
import shutil
import socket
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from expunge.cluster import archive_location
from expunge.config import NodeConfig, Quorum
from expunge.errors import InvalidInputError
from expunge.formats import EPOCH_SHIFT
from expunge.recovery.history import SKIPPED_EPOCH_COUNT
from expunge.storage.archive.ledger_archive import ArchiveRecord
from expunge.storage.archive.search import find_archives, get_id_rules, open_location
from expunge.storage.owner import Owner
from expunge.storage.quorum_view import QUORUM_FILE_NAME
from tests.services.store.test_archive_moves import adopt_archive, create_client
from tests.storage.archive.test_ledger_archive import create_chain

RESTORED_VERSION = (SKIPPED_EPOCH_COUNT + 1) << EPOCH_SHIFT


@pytest.fixture
def create_hosts_client(cluster, tmp_path):
    def create_client_on_hosts(hosts, generation=1, **changes):
        nodes, config = tuple(NodeConfig(host, host) for host in hosts), cluster.create_settings(0).config
        config = replace(config, cluster=replace(config.cluster, nodes=nodes, ledger_archive=str(tmp_path / "archive")))
        changes |= {"config": config, "quorum": Quorum(generation, nodes), "node_directory": str(tmp_path / "data/a")}
        return create_client(cluster, None, **changes)

    return create_client_on_hosts


@pytest.fixture
def create_directory_client(cluster, tmp_path):
    def create_client_in_directory(name, record=None, **changes):
        """The clients share one ledger, so `record` stands for the archive record in the directory `name`."""
        changes |= {"is_local_cluster": True, "node_directory": str(tmp_path / name / "node-0")}
        client = create_client(cluster, str(tmp_path / "archive"), **changes)
        client.read_record = AsyncMock(return_value=(record, 0))
        return client

    return create_client_in_directory


async def create_released_archive(client, hosts, items, version):
    """Write an archive as release 0.3.0 did, whose owner records had only the addresses in `nodes`."""
    owner = Owner(tuple(f"{host}:8700" for host in hosts))
    archive = await open_location(client.settings, client.configured_record).create_archive(owner)
    await archive.write_marker(hosts)
    await (archive.append_entries(items, version) if items else archive.write_watermark(version))
    return ArchiveRecord(client.configured_record.location, owner, marker=hosts)


async def list_head_sequences(client, records):
    search = await find_archives(client.settings, records)
    assert search.error is None
    return sorted(archive.head.sequence for archive in search.archives)


async def test_leader_keeps_the_archive_after_every_machine_was_replaced(create_hosts_client):
    first_archive, backup_record = await adopt_archive(create_hosts_client("abc"))
    archive, _ = await adopt_archive(create_hosts_client("def", generation=19))
    assert archive.id == first_archive.id
    await archive.append_entries(create_chain(2), 5)
    assert await list_head_sequences(create_hosts_client("def"), []) == [2]
    assert await list_head_sequences(create_hosts_client("abc"), [backup_record]) == [2]
    assert await list_head_sequences(create_hosts_client("xyz", is_restoring=True), [backup_record]) == [2]
    assert await list_head_sequences(create_hosts_client("abc"), []) == []


@pytest.mark.parametrize(
    ("first_entry_count", "second_hosts", "first_version"), [(0, "cde", 3), (1, "def", 3), (1, "cde", RESTORED_VERSION)]
)
async def test_both_parts_of_a_split_archive_are_read(
    create_hosts_client, first_entry_count, second_hosts, first_version
):
    client, items = create_hosts_client("abc"), create_chain(2)
    first_record = await create_released_archive(client, "abc", items[:first_entry_count], first_version)
    await create_released_archive(client, second_hosts, items, first_version + 2)
    for _ in ("before the upgrade", "after it"):
        assert await list_head_sequences(client, [first_record]) == [first_entry_count, 2]
        assert await list_head_sequences(create_hosts_client(second_hosts), []) == [first_entry_count, 2]
        await adopt_archive(create_hosts_client(second_hosts, generation=13))


@pytest.mark.parametrize(("original_version", "copy_hosts"), [(3, "cxy"), (3, "xyz"), (RESTORED_VERSION, "xyz")])
async def test_released_archive_of_a_rehearsal_is_not_read(create_hosts_client, original_version, copy_hosts):
    client, items = create_hosts_client("abc"), create_chain(2)
    record = await create_released_archive(client, "abc", items[:1], original_version)
    await create_released_archive(client, copy_hosts, items, RESTORED_VERSION + 5)
    assert await list_head_sequences(client, [record]) == [1]


async def test_rehearsal_on_most_addresses_of_a_released_record_only_reads_that_archive(create_hosts_client):
    copy = create_hosts_client("abx")
    record = await create_released_archive(copy, "abc", create_chain(1), 3)
    assert await list_head_sequences(copy, []) == [1]
    archive, _ = await adopt_archive(copy)
    await archive.append_entries(create_chain(3)[archive.head.sequence :], RESTORED_VERSION)
    assert await list_head_sequences(create_hosts_client("abc"), [record]) == [1]


async def test_rehearsal_at_the_addresses_of_an_abandoned_part_does_not_write_it(create_hosts_client):
    copy, items = create_hosts_client("abc"), create_chain(3)
    await create_released_archive(copy, "abc", items[:1], 3)
    record = await create_released_archive(copy, "def", items[:2], 5)
    assert await list_head_sequences(copy, []) == [1, 2]
    archive, _ = await adopt_archive(copy)
    await archive.append_entries(items[archive.head.sequence :], RESTORED_VERSION)
    assert await list_head_sequences(create_hosts_client("def", generation=19), [record]) == [1, 2]


async def test_scrub_does_not_undo_a_change_of_the_owner(create_hosts_client):
    client = create_hosts_client("abc")
    archive, record = await adopt_archive(client)
    owner, id_rules = Owner(("d:8700",), generation=2), get_id_rules(client.settings.config)
    _, repaired_count = await asyncio.gather(archive.write_owner(owner), archive.repair_identity(record, id_rules))
    assert (repaired_count, await archive.repair_identity(record, id_rules)) == (0, 0)
    assert await open_location(client.settings, record).read_owners() == {archive.id: owner}


async def test_cluster_that_grows_onto_the_hosts_of_a_rehearsal_ignores_its_archive(create_hosts_client):
    copy_archive = await create_hosts_client("xyz").open_archive()
    await copy_archive.append_entries(create_chain(1), RESTORED_VERSION)
    _, record = await adopt_archive(create_hosts_client("abc"))
    assert await list_head_sequences(create_hosts_client("xyz", generation=19), [record]) == [0]


async def test_new_directory_at_the_same_path_on_another_machine_only_reads_the_archive(cluster, tmp_path, monkeypatch):
    client = create_client(cluster, str(tmp_path / "archive"), is_local_cluster=True)
    original_archive = await client.open_archive()
    await original_archive.append_entries(create_chain(1), 3)
    with monkeypatch.context() as patch:
        patch.setattr(socket, "gethostname", lambda: "another-machine")
        assert await list_head_sequences(client, []) == [1]
        assert (await client.open_archive()).id != original_archive.id
    assert await list_head_sequences(client, []) == [1]


@pytest.mark.parametrize("is_restoring", [False, True])
@pytest.mark.parametrize("variant", ["default location", "another path", "release 0.2.0"])
async def test_absent_archive_is_an_error(cluster, tmp_path, variant, is_restoring):
    location = str(tmp_path / "archive")
    configured_location = None if variant == "default location" else location
    client = create_client(cluster, configured_location, is_local_cluster=True, default_ledger_archive=location)
    _, record = await adopt_archive(client)
    shutil.rmtree(location)
    settings = replace(client.settings, is_restoring=is_restoring)
    if variant == "another path":
        settings = replace(settings, node_directory=str(tmp_path / "snapshot" / "node-0"))
    elif variant == "release 0.2.0":
        record, settings = replace(record, marker=""), replace(settings, config=cluster.create_settings(0).config)
    assert "is not there" in ((await find_archives(settings, [record])).error or "")


@pytest.mark.parametrize("changes", [{"user_id_type": "auto"}, {"shard_count": 5}], ids=str)
async def test_backup_is_refused_after_its_cluster_was_founded_again_with_other_values(create_hosts_client, changes):
    client = create_hosts_client("abc")
    _, backup_record = await adopt_archive(client)
    config = client.settings.config
    config = replace(config, ensemble=replace(config.ensemble, **changes))
    client.settings = replace(client.settings, config=config, skips_archive_check=True)
    await (await client.open_archive()).append_entries(create_chain(1), 3)
    search = await find_archives(create_hosts_client("xyz", is_restoring=True).settings, [backup_record])
    assert f"{next(iter(changes))} = " in (search.error or "")
    assert not any(archive.last_sequence for archive in search.archives)


async def test_directory_that_is_renamed_to_a_lost_path_supersedes_its_archive(create_directory_client):
    lost_archive, lost_record = await adopt_archive(create_directory_client("data"))
    await lost_archive.append_entries(create_chain(1), 3)
    _, record = await adopt_archive(create_directory_client("restored"))
    archive, record = await adopt_archive(create_directory_client("data", record))
    await archive.append_entries(create_chain(2), RESTORED_VERSION)
    empty_client = create_directory_client("data")
    assert await list_head_sequences(empty_client, []) == [2]
    assert (await empty_client.open_archive()).id == archive.id != lost_archive.id
    assert await list_head_sequences(empty_client, [record]) == [2]
    assert await list_head_sequences(create_directory_client("data", is_restoring=True), [lost_record]) == [1, 2]
    # A snapshot of the lost directory returns to its path, and continues its own archive.
    lost_archive, _ = await adopt_archive(create_directory_client("data", lost_record))
    await lost_archive.append_entries(create_chain(3)[1:], RESTORED_VERSION + 1)
    assert await list_head_sequences(empty_client, []) == [3]
    assert await list_head_sequences(empty_client, [record]) == [2, 3]


async def test_cluster_that_moves_to_the_path_of_a_rehearsal_ignores_its_archive(create_directory_client):
    _, record = await adopt_archive(create_directory_client("data"))
    copy_archive, _ = await adopt_archive(create_directory_client("rehearsal"))
    await copy_archive.append_entries(create_chain(1), RESTORED_VERSION)
    client = create_directory_client("rehearsal", record)
    await adopt_archive(client)
    assert await list_head_sequences(client, [record]) == await list_head_sequences(client, []) == [0]


async def test_directory_behind_a_symbolic_link_at_its_old_path_keeps_the_archive(create_directory_client, tmp_path):
    archive, record = await adopt_archive(create_directory_client("data"))
    (tmp_path / "moved").mkdir()
    (tmp_path / "data").symlink_to(tmp_path / "moved")
    client, copy = create_directory_client("data", record), create_directory_client("copy", record)
    (tmp_path / "moved" / QUORUM_FILE_NAME).touch()
    assert (await client.open_archive()).id == archive.id
    assert (await copy.open_archive()).id != archive.id


async def test_directory_that_has_its_own_archive_reads_an_adopted_one(create_directory_client, tmp_path):
    lost_archive, _ = await adopt_archive(create_directory_client("data"))
    await lost_archive.append_entries(create_chain(2), 3)
    client = create_directory_client("new")
    _, record = await adopt_archive(client)
    for owner_name in ("data", "new"):  # The second call repeats the command.
        prefix_owner = Owner((f"{socket.gethostname()}:{tmp_path / owner_name}",))
        assert await archive_location.adopt_archive(client.settings, prefix_owner)
        assert await list_head_sequences(client, [record]) == [0, 2]
        assert await list_head_sequences(client, []) == [2]


@pytest.mark.parametrize("is_behind_link", [False, True])
async def test_empty_directory_asks_which_lost_directory_it_replaces(create_directory_client, tmp_path, is_behind_link):
    for entry_count, name in enumerate(["data", "rehearsal"][: 1 + is_behind_link], start=1):
        archive, _ = await adopt_archive(create_directory_client(name))
        await archive.append_entries(create_chain(entry_count), 3)
    client = create_directory_client("new")
    with pytest.raises(InvalidInputError, match=f"{archive.id}.*symbolic link"):
        await archive_location.claim_lost_archive(client.settings, is_behind_link)
    await archive_location.claim_lost_archive(replace(client.settings, skips_archive_check=True), is_behind_link)
    assert await list_head_sequences(client, []) == []
    (tmp_path / "data").symlink_to(tmp_path / "new")
    await archive_location.claim_lost_archive(client.settings, is_behind_link)
    assert await list_head_sequences(client, []) == [1]


async def test_empty_directory_behind_a_link_takes_no_archive_of_an_existing_one(create_directory_client, tmp_path):
    archive, _ = await adopt_archive(create_directory_client("data"))
    await archive.append_entries(create_chain(1), 3)
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / QUORUM_FILE_NAME).touch()
    client = create_directory_client("new")
    await archive_location.claim_lost_archive(client.settings, is_behind_link=True)
    assert await list_head_sequences(client, []) == []
