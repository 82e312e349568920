"""Copies whose disks or backups name no archive, so that only a location identifies them."""

import pytest

from expunge.formats import EPOCH_SHIFT
from expunge.recovery.history import SKIPPED_EPOCH_COUNT
from expunge.storage.archive_search import find_archives
from tests.services.store.test_archive_moves import adopt_archive, create_client
from tests.services.store.test_archive_ownership import RESTORED_VERSION
from tests.storage.test_ledger_archive import create_chain


@pytest.fixture
def create_path_client(cluster, tmp_path):
    def create_client_at_path(name, **changes):
        changes |= {"is_local_cluster": True, "node_directory": str(tmp_path / name / "node-0")}
        return create_client(cluster, str(tmp_path / "archive"), **changes)

    return create_client_at_path


async def archive_erasure(client, version):
    archive = await client.open_archive()
    await archive.append_entries(create_chain(1), version)


def count_entries(search):
    return sum(archive.head.sequence for archive in search.archives)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-archive-old-backup-reads-copy.md")
async def test_backup_from_before_the_archive_gets_no_erasure_of_a_copied_directory(create_path_client):
    await archive_erasure(create_path_client("copy"), 3)
    settings = create_path_client("original", is_restoring=True).settings
    search = await find_archives(settings, [], first_version_limit=(SKIPPED_EPOCH_COUNT << EPOCH_SHIFT) // 2)
    assert count_entries(search) == 0


@pytest.mark.parametrize(
    "name",
    [
        "original",
        pytest.param(
            "elsewhere",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bug-archive-older-disks-elsewhere.md"
            ),
        ),
    ],
)
async def test_disks_from_before_the_archive_get_its_erasures_or_are_refused(create_path_client, name):
    await archive_erasure(create_path_client("original"), 3)
    search = await create_path_client(name).find_archives()
    assert search.error or count_entries(search) == 1


@pytest.mark.parametrize(
    "name",
    [
        "new-path",
        pytest.param(
            "rehearsal",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bug-archive-second-rehearsal.md"
            ),
        ),
    ],
)
async def test_rehearsal_gets_no_erasure_of_an_earlier_one(create_path_client, name):
    await archive_erasure(create_path_client("rehearsal", is_restoring=True), RESTORED_VERSION)
    _, backup_record = await adopt_archive(create_path_client("original"))
    search = await find_archives(create_path_client(name, is_restoring=True).settings, [backup_record])
    assert count_entries(search) == 0
