"""`POST /v1/archive-checks`: which erasures the ledger archive has. In a wave, it has them long before they are
acknowledged, so a caller can drop its own copy of a request earlier.
"""

from collections.abc import Awaitable, Callable

from expunge.formats import ErasureStatus
from expunge.privacy.bodies import ArchiveCheck
from expunge.protocol import ReadFeed
from expunge.services.gateway.erasures import ERASURE_ID_PATTERN
from expunge.services.leader_client import LeaderCaller


async def check_archived_erasures(
    leader: LeaderCaller, fetch_statuses: Callable[[list[str]], Awaitable[list[ErasureStatus]]], erasure_ids: list[str]
) -> ArchiveCheck:
    # The sequence is read first. A recovery in between keeps the archive's entries, and numbers new ones after them.
    archived_sequence = (await leader.call(ReadFeed(None))).archived_sequence
    statuses = await fetch_statuses(list(filter(ERASURE_ID_PATTERN.fullmatch, erasure_ids)))
    known_ids = {status.id for status in statuses}
    return ArchiveCheck(
        [item.id for item in statuses if item.sequence <= archived_sequence or item.acknowledged_at is not None],
        [erasure_id for erasure_id in erasure_ids if erasure_id not in known_ids],
    )
