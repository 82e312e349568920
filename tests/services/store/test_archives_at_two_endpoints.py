"""One bucket name at two endpoints, after the ledger archive has moved from one to the other."""

from expunge.cluster.backup.archive_selection import RestoreSource, select_archives
from expunge.errors import InvalidInputError
from expunge.storage.archive.search import find_archives
from tests.services.store.test_archive_moves import adopt_archive, create_client
from tests.services.store.test_archive_of_copies import archive_erasure
from tests.services.store.test_archive_ownership import RESTORED_VERSION
from tests.storage.archive.test_ledger_archive import create_chain
from tests.support.mock_s3 import run_mock_s3


async def test_backup_from_before_the_move_asks_about_a_replacement_at_the_new_endpoint(cluster, mock_s3, tmp_path):
    def create_path_client(name, server, **changes):
        changes |= {"is_local_cluster": True, "node_directory": str(tmp_path / name / "node-0")}
        return create_client(cluster, server.config, **changes)

    with run_mock_s3() as new_s3:
        replacement = await archive_erasure(create_path_client("replacement", new_s3), RESTORED_VERSION)
        _, backup_record = await adopt_archive(create_path_client("original", mock_s3))
        moved_archive, _ = await adopt_archive(create_path_client("original", new_s3))
        await moved_archive.write_watermark(7)
        settings = create_path_client("third", new_s3, is_restoring=True).settings
        search, refusal = await find_archives(settings, [backup_record]), ""
        try:
            await select_archives(settings, search, RestoreSource(backup_record, 2, set()), (), ())
        except InvalidInputError as error:
            refusal = str(error)
        assert replacement.id in refusal


async def test_lagging_replica_does_not_stand_for_an_unreachable_archive(cluster, mock_s3):
    archive, record = await adopt_archive(create_client(cluster, mock_s3.config))
    with run_mock_s3() as replica_s3:
        replica_s3.objects.update(mock_s3.objects)
        await archive.append_entries(create_chain(1), 3)
        mock_s3.intercept_request = lambda request: (403, "AccessDenied")
        search = await find_archives(create_client(cluster, replica_s3.config, is_restoring=True).settings, [record])
        assert search.error
