"""The identity under which a restore runs, and the ledger archives that it reads.

| Mode    | Cluster id   | The source's archives                                        |
|---------|--------------|--------------------------------------------------------------|
| None    | The disks'   | Read, if `judge_claim` lets the disks write them.            |
| replace | The source's | Claimed with a higher incarnation, and read after the wait.  |
| copy    | Another      | Only read. The copy's first start creates its own.           |

The *source* is the cluster of the backup, or without a backup that of the disks.
"""

import secrets
from collections.abc import Sequence

from msgspec import msgpack
from msgspec.structs import replace

from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.original_stop import STOP_ADVICE, OriginalProbe
from expunge.cluster.identity import describe_copy_in_place
from expunge.config import DEFAULT_CLUSTER_ID, ProcessSettings
from expunge.errors import (
    ClusterReplacedError,
    ConflictError,
    IdentityConflictError,
    InvalidInputError,
    UnavailableError,
)
from expunge.identity.claims import Claim, Incarnation, Location, RestoreMode, judge_claim, raise_incarnation
from expunge.identity.provisional_claims import create_provisional_claim, is_provisional
from expunge.recovery.evidence import ArchiveContents, BackupContents, LedgerContents
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.services.controller.archive_client import ArchiveClient
from expunge.storage.archive.claims import take_over
from expunge.storage.archive.ledger_archive import ARCHIVE_KEY, ArchiveRecord
from expunge.storage.archive.location import create_claim, read_location
from expunge.storage.archive.records import get_location_key
from expunge.storage.archive.search import ArchiveSearch, create_archive, find_archives
from expunge.storage.ledger.client import Ledger
from expunge.storage.objects.backends import open_prefix_claim

MODE_ADVICE = (
    "Pass --replace if this cluster takes its place: the other one then stops serving, and both have the same erasures."
    " Pass --copy for a test restore, which has its own id and does not affect it"
)


def read_archive_record(backup: Backup) -> ArchiveRecord | None:
    item = backup.find_ledger_item(ARCHIVE_KEY)
    return msgpack.decode(item.value, type=ArchiveRecord) if item else None


def read_cluster_id(backup: Backup) -> str | None:
    """Return None for a backup of a release before 0.8.0."""
    return record.cluster_id if (record := read_archive_record(backup)) else None


class RestoreArchives:
    """`nodes` is the ledger of the quorum's members, and `disk_ledgers` are those of the other disks."""

    def __init__(
        self,
        settings: ProcessSettings,
        mode: RestoreMode | None,
        nodes: LedgerContents,
        backup: BackupContents | None,
        disk_ledgers: Sequence[LedgerContents],
    ) -> None:
        self._settings = settings
        self._mode = mode
        self._nodes = nodes
        self._backup = backup
        self._disk_records = [ledger.archive_record for ledger in disk_ledgers if ledger.archive_record]
        # A source from a release before 0.8.0 has no id.
        self._default_id = DEFAULT_CLUSTER_ID if mode == "copy" else settings.cluster_id
        self._source_id = self._get_cluster_id((backup.ledger if backup else nodes).archive_record)
        self._search = ArchiveSearch()
        self._prefix_claim = open_prefix_claim(settings)
        self._has_own_ledger = False
        # That of the restored cluster. A first one is chosen at its start.
        self.incarnation = Incarnation()
        if (record := nodes.archive_record) and self._get_cluster_id(record) == settings.cluster_id:
            self._has_own_ledger, self.incarnation = True, record.incarnation

    def check_cluster_ids(self, has_objects: bool) -> None:
        """Raise InvalidInputError unless the mode fits the ids. `has_objects` is whether any disk holds an object."""
        cluster_id, source_id, record = self._settings.cluster_id, self._source_id, self._nodes.archive_record
        for disk_id in {self._get_cluster_id(item) for item in (record, *self._disk_records) if item}:
            if disk_id not in (cluster_id, source_id):
                raise InvalidInputError(f'a disk belongs to the cluster "{disk_id}": restore into empty directories')
        if self._mode == "copy":
            if cluster_id == source_id:
                raise InvalidInputError(
                    f'a copy needs another id than "{source_id}": set [cluster] id on each node, and start them with'
                    " empty directories"
                )
        elif cluster_id != source_id:
            raise InvalidInputError(
                f'the source of this restore is the cluster "{source_id}", and this one is "{cluster_id}". Pass --copy,'
                f' or for a replacement set [cluster] id = "{source_id}" and use empty directories'
            )
        elif self._mode is None and self._backup and not (self._nodes.commit_number or has_objects):
            raise InvalidInputError(f"these are not the disks of the backup's cluster. {MODE_ADVICE}")

    async def read_archives(self, copies: LedgerCopies) -> tuple[list[ArchiveContents], bool]:
        """Return the contents of the archives, and whether one is unreadable. This writes nothing."""
        search = self._search = await self._find_archives(self._settings.cluster_id)
        self._check_claims(search)
        own_archives, other_archives, error = [*search.archives], search.unchosen_archives, search.error
        conflict = search.conflict
        if self._mode == "copy":
            source = await self._find_archives(self._source_id)
            other_archives, error = [*source.archives, *source.unchosen_archives], error or source.error
            conflict = conflict or source.conflict
            self._check_copy_location(source.get_highest_claim())
        if conflict:
            raise InvalidInputError(
                "the cluster was founded again with other [ensemble] keys than those of this restore, so its later"
                f" erasures would match none of the restored records. Restore a backup from after that."
                " Otherwise move that archive away, restore as without one, and send its erasures again before any"
                f" traffic. ({conflict})"
            )
        if not own_archives and not other_archives:
            # Only an archive shows that no erasure is missing: the ledgers may be emptied, and a backup is older.
            error = error or "none was found"
        # --allow-lost-ledger does not skip it, because the archive matters most when the nodes' ledgers are lost.
        if error and not self._settings.skips_archive_check:
            raise UnavailableError(
                f"cannot read the ledger archive ({error}), so erased users could return. Make it available, or pass"
                " --skip-archive-check if it is lost"
            )
        contents = [await copies.read_archive(archive, is_own=True) for archive in own_archives]
        contents += [await copies.read_archive(archive, is_own=False) for archive in other_archives]
        return contents, error is not None

    async def list_running_originals(self, probe: OriginalProbe) -> list[Location]:
        """Raises InvalidInputError if a cluster that may run with the source's id could not confirm its stop."""
        if self._search.error or not self._search.archives:
            raise InvalidInputError(f"without its ledger archive the original cannot be found, so {STOP_ADVICE}")
        locations = []
        for archive in self._search.list_last_archives():
            claims = [claim for claim in await archive.claims.read_claims() if not is_provisional(claim)]
            if claim := claims[-1] if claims else await archive.read_initial_claim():
                locations.append(claim.location)
        return await probe.list_running(locations)

    async def replace_cluster(self, ledger: Ledger, probe: OriginalProbe | None) -> None:
        """Fence the source, and record the new incarnation in `ledger`. Then call `read_archives` again.

        `probe` is None if the operator has declared that the source is stopped.
        """
        client, search = ArchiveClient(self._settings, ledger), self._search
        local = create_claim(self._settings, self.incarnation)
        # The archive with the highest claim may be lost.
        claims = [search.get_highest_claim(), await self._prefix_claim.read_claim() if self._prefix_claim else None]
        stored = max(filter(None, claims), key=lambda claim: claim.incarnation, default=None)
        claim = raise_incarnation(local, stored, secrets.token_hex(8))
        archives = search.list_last_archives() or [await create_archive(self._settings)]
        try:
            for archive in archives:
                await archive.write_link()
            if probe and (locations := await self.list_running_originals(probe)):
                for archive in archives:
                    await archive.claims.write_claim(create_provisional_claim(claim))
                await probe.wait_until_stopped(locations)
            await take_over([archive.claims for archive in archives], claim)
        except ClusterReplacedError as error:
            raise ConflictError("another replacement has claimed the ledger archive meanwhile") from error
        self.incarnation = claim.incarnation
        record = self._add_predecessors(next(iter(search.archives.values()), client.configured_record))
        await client.write_record(replace(record, cluster_id=claim.cluster_id, incarnation=claim.incarnation))

    async def record_predecessors(self, ledger: Ledger) -> None:
        """Call this in a restore without a mode, whose backup may name an archive that the disks do not know."""
        record = self._nodes.archive_record
        if record and (extended := self._add_predecessors(record)) != record:
            await ArchiveClient(self._settings, ledger).write_record(extended)

    def _add_predecessors(self, record: ArchiveRecord) -> ArchiveRecord:
        """Return `record` with every other archive of the search. The first leader leaves a pointer in each."""
        others = (replace(item, predecessors=()) for item in self._search.archives.values())
        predecessors = {get_location_key(item): item for item in (*record.predecessors, *others)}
        predecessors.pop(get_location_key(record), None)
        return replace(record, predecessors=tuple(predecessors.values()))

    async def claim_bucket_prefix(self) -> None:
        """Call this before the first write of an object. The stores of a restore make no check of their own."""
        if self._prefix_claim:
            await self._prefix_claim.claim_prefix(create_claim(self._settings, self.incarnation))

    async def record_copy(self, ledger: Ledger) -> None:
        """Call this after the commit of a copy. Until then, a ledger that names the source lets no controller lead."""
        if not self._has_own_ledger:
            client = ArchiveClient(self._settings, ledger)
            await client.write_record(client.configured_record)

    def _check_copy_location(self, source_claim: Claim | None) -> None:
        """The source's directory may be emptied, or from a release that did not store its path."""
        is_local = self._settings.is_local_cluster
        if is_local and source_claim and source_claim.location.members == read_location(self._settings).members:
            raise InvalidInputError(describe_copy_in_place(self._source_id, source_claim.location))

    def _check_claims(self, search: ArchiveSearch) -> None:
        # Empty disks that do not find their archive found a cluster, whose claim may be above that of the backup's.
        is_backup_unknown = self._backup is not None and not self._backup.is_known
        for claim in search.claims if is_backup_unknown else filter(None, [search.get_highest_claim()]):
            cluster_id, location = self._settings.cluster_id, claim.location.describe_members()
            # The restore may have replaced most members, which must not pass for a committed change of the quorum.
            local = create_claim(self._settings, self.incarnation)
            verdict = judge_claim(replace(local, location=replace(local.location, generation=0)), claim)
            if self._mode == "copy" and not (self._has_own_ledger and verdict.permits_writes):
                raise InvalidInputError(f'the id "{cluster_id}" belongs to the cluster at {location}: set another one')
            if self._mode is None and not verdict.permits_writes:
                raise InvalidInputError(f'the cluster "{cluster_id}" last ran at {location}. {MODE_ADVICE}')

    async def _find_archives(self, cluster_id: str) -> ArchiveSearch:
        backup, nodes_record = self._backup, self._nodes.archive_record
        records, superseded_records = [nodes_record], [*self._disk_records]
        if backup and backup.ledger.archive_record:
            # The archive of a former member or of an older backup may have been moved and deleted since.
            is_superseded = backup.is_known and nodes_record and self._get_cluster_id(nodes_record) == self._source_id
            (superseded_records if is_superseded else records).append(backup.ledger.archive_record)
        try:
            return await find_archives(
                replace(self._settings, cluster_id=cluster_id),
                [record for record in records if record and self._get_cluster_id(record) == cluster_id],
                [record for record in superseded_records if self._get_cluster_id(record) == cluster_id],
            )
        except IdentityConflictError as error:
            raise InvalidInputError(str(error)) from error

    def _get_cluster_id(self, record: ArchiveRecord | None) -> str:
        return (record.cluster_id if record else None) or self._default_id
