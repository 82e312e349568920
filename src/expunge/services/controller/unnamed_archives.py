"""Checks, at a start from rest, for erasures of this cluster's history in archives that its ledger does not name."""

from expunge.config import ProcessSettings
from expunge.errors import ArchiveUnreadableError
from expunge.formats import EPOCH_SHIFT, LedgerHead
from expunge.recovery.evidence import OldState
from expunge.recovery.history import get_first_version_limit
from expunge.services.controller.archive_client import ArchiveClient, is_archive_on_chain
from expunge.storage.archive.forks import read_erasure_ids
from expunge.storage.archive.ledger_archive import ArchiveRecord, LedgerArchive
from expunge.storage.archive.search import (
    NO_LOCATION,
    ArchiveSearch,
    describe_archive,
    describe_missing_erasures,
    list_other_archives,
    open_fork_index,
    read_fork_heads,
)
from expunge.storage.owner import read_cluster_location


async def check_replacements(client: ArchiveClient, search: ArchiveSearch, state: OldState) -> None:
    """Raise ArchiveUnreadableError if the disks may be a snapshot, and lack erasures of their cluster's replacement.

    Disks with their cluster's last state are an ordinary restart, unless another cluster has seen them to be absent,
    or has run at their path.
    """
    settings, epoch = client.settings, state.version_history.version >> EPOCH_SHIFT
    # A restore starts a new epoch, and has made this decision.
    if all(archive.version >> EPOCH_SHIFT < epoch for archive in search.archives):
        return
    history = {archive: search.records[archive] for archive in search.archives}
    await _check_located_forks(settings, {item: history[item] for item in history if item in search.located})
    candidates = await list_other_archives(settings, search, [client.configured_record, *history.values()])
    if not any(state.is_behind(archive.version, archive.change_number) for archive in history):
        history_ids = {archive.id for archive in history}
        absences = {
            (fork_id, fork.absent_version)
            for other, record in candidates.items()
            for fork_id, fork in (await open_fork_index(settings, record, other).read_forks(history_ids)).items()
        }
        if not any((archive.id, archive.version) in absences for archive in history):
            # Under a new host name, the cluster may have continued at this path with an emptied volume.
            owner = read_cluster_location(settings).owner
            has_new_host = any(archive.owner.host_name != owner.host_name for archive in history if archive.is_own)
            candidates = {
                other: record
                for other, record in candidates.items()
                if has_new_host and other.owner.locations == owner.locations
            }
    fork_heads = await read_fork_heads(settings, history, candidates)
    if description := await describe_missing_erasures(candidates, fork_heads, history):
        raise ArchiveUnreadableError(
            f"these disks may be a snapshot, and other ledger archives have erasures that they lack: {description}. If"
            " that cluster has replaced this one, run `expunge restore` with --include-archive ID. If it is a rehearsal"
            " or another cluster, start once with --skip-archive-check."
        )


async def _check_located_forks(settings: ProcessSettings, located: dict[LedgerArchive, ArchiveRecord]) -> None:
    """Raise ArchiveUnreadableError if empty disks would merge two clusters that ran at their path at the same time."""
    for archive, record in located.items():
        others = {other: item for other, item in located.items() if other is not archive}
        for other, heads in (await read_fork_heads(settings, {archive: record}, others)).items():
            recorded_ids = await read_erasure_ids(other) - await read_erasure_ids(other, heads) if heads else set()
            if recorded_ids and recorded_ids - await read_erasure_ids(archive):
                raise ArchiveUnreadableError(
                    f"the ledger archives {describe_archive(archive, record)} and"
                    f" {describe_archive(other, others[other])} belong to two clusters at this path. Delete the"
                    " directory ID and the file owners/ID of the one that belongs to a rehearsal."
                )


async def check_unnamed_archives(client: ArchiveClient, search: ArchiveSearch, version: int, head: LedgerHead) -> None:
    """Raise ArchiveUnreadableError if an archive of another location may continue the state at `version` and `head`.

    Disks from before their cluster had an archive may be a snapshot of that archive's cluster, or its original.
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
