"""The requests of an ordinary restart, beside the archives of earlier rehearsals."""

from expunge.recovery.evidence import OldState
from expunge.services.controller.unnamed_archives import check_replacements
from expunge.storage.archive.search import open_fork_index, open_location
from expunge.storage.owner import Owner
from tests.services.store.test_archive_moves import adopt_archive, create_client

REHEARSAL_COUNT = 12


async def test_ordinary_restart_reads_at_most_one_fork_record_of_each_archive(cluster, mock_s3):
    client = create_client(cluster, mock_s3.config)
    await adopt_archive(client)
    settings, record = client.settings, client.configured_record
    for index in range(REHEARSAL_COUNT):
        archive = await open_location(settings, record).create_archive(Owner((f"rehearsal-{index}:8700",), 1))
        await archive.write_marker("marker")
        await open_fork_index(settings, record, archive).record_forks("marker")
    search, keys = await client.find_archives(), []
    mock_s3.intercept_request = lambda request: keys.append(request.key)
    await check_replacements(client, search, OldState(settings.config, {}, 0))
    assert sum("/forks/" in key for key in keys) <= REHEARSAL_COUNT
