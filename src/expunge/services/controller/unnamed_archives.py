"""The start of disks from before their cluster had a ledger archive, so that their ledger names none."""

from expunge.errors import ArchiveUnreadableError
from expunge.formats import EPOCH_SHIFT, LedgerHead
from expunge.recovery.history import get_first_version_limit
from expunge.services.controller.archive_client import ArchiveClient, is_archive_on_chain
from expunge.storage.archive_search import NO_LOCATION, ArchiveSearch, describe_archive, list_other_archives


async def check_unnamed_archives(client: ArchiveClient, search: ArchiveSearch, version: int, head: LedgerHead) -> None:
    """Raise ArchiveUnreadableError if an archive of another location may continue the state at `version` and `head`.

    These disks may be a snapshot of that archive's cluster, or the original of which that cluster is a copy.
    """
    epoch_start, (record, _) = version >> EPOCH_SHIFT << EPOCH_SHIFT, await client.read_record()
    # A restore commits the first version of a new epoch, and has made this decision.
    is_restored = 0 < epoch_start == version - 1
    if is_restored or (record and record.location != NO_LOCATION):
        return
    limit = get_first_version_limit(version)
    if any([await archive.read_first_version() < limit for archive in search.archives]):
        return
    others = await list_other_archives(client.settings, search, [client.configured_record])
    descriptions = [
        describe_archive(archive, record)
        for archive, record in others.items()
        if epoch_start <= await archive.read_first_version() < limit
        and not await is_archive_on_chain(client.ledger, archive, head)
    ]
    if descriptions:
        raise ArchiveUnreadableError(
            f"these disks name no ledger archive, and lack entries of {'; '.join(descriptions)}. If they are an earlier"
            " state of that cluster, run `expunge restore --from-disks --include-archive ID`. If it is a copy or"
            " another cluster, start once with --skip-archive-check."
        )
