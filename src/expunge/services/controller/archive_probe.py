"""Finds out whether the ledger archive fails on the leader alone, which then acknowledges no erasure and must resign.

Every controller makes the same write. So an outage of the archive itself causes no election, and neither does a long
back-fill after it.
"""

import asyncio
import contextlib

from expunge.config import ProcessSettings
from expunge.control.erasure.archive_progress import ArchiveProgress
from expunge.errors import UnavailableError
from expunge.protocol import Request
from expunge.services.controller.archive_client import ArchiveClient
from expunge.storage.archive.ledger_archive import ArchiveRecord
from expunge.storage.archive.records import create_archive_record
from expunge.storage.archive.search import ABSENT_ARCHIVE_MESSAGE, find_marked_archive, relocate_record
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.quorum import gather_quorum
from expunge.transport.rpc import RpcPool
from expunge.transport.secrets_file import create_internal_pool

PROBE_INTERVAL_SECONDS = 2
PROBE_TIMEOUT_SECONDS = 5
# The grace period, in consecutive probes that succeed on another member and then fail on the leader.
MAX_FAILED_PROBE_COUNT = 3


class ProbeArchiveWrite(Request[None], frozen=True):
    """Asks a controller to write to the archive of `record`, which has at least `sequence` and `version`."""

    record: ArchiveRecord
    sequence: int
    version: int


async def probe_archive_write(settings: ProcessSettings, request: ProbeArchiveWrite) -> None:
    """Raise UnavailableError unless this controller could continue the archive as the leader."""
    if (configured := create_archive_record(settings)).location != request.record.location:
        raise UnavailableError(f"the configured ledger archive is not {request.record.location}")
    archive = await find_marked_archive(settings, relocate_record(request.record, configured))
    if archive is None or archive.last_sequence < request.sequence or archive.version < request.version:
        raise UnavailableError(ABSENT_ARCHIVE_MESSAGE)
    await archive.write_probe()


async def wait_for_local_archive_failure(client: ArchiveClient, progress: ArchiveProgress) -> None:
    """Return once another member has been able to write to the archive for the grace period, and the leader has not."""
    settings, failed_count = client.settings, 0
    async with create_internal_pool(settings) as pool:
        while failed_count < MAX_FAILED_PROBE_COUNT:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            is_failing = progress.error is not None and await _is_failure_local(client, progress, pool)
            failed_count = failed_count + 1 if is_failing else 0


async def _is_failure_local(client: ArchiveClient, progress: ArchiveProgress, pool: RpcPool) -> bool:
    settings = client.settings
    peers = [node for node in open_quorum_view(settings).get_quorum().members if node.name != settings.node.name]
    try:
        record = await client.read_record()
        if record is None or not record.is_written():
            return False
        request = ProbeArchiveWrite(record, progress.sequence, progress.version)
        await gather_quorum(
            lambda node: pool.call(node.host, node.get_port("controller"), request, PROBE_TIMEOUT_SECONDS),
            peers,
            required_count=1,
            initial_count=len(peers),
        )
    except UnavailableError:
        return False
    with contextlib.suppress(UnavailableError, TimeoutError):
        await asyncio.wait_for(probe_archive_write(settings, request), PROBE_TIMEOUT_SECONDS)
        return False
    return progress.error is not None
