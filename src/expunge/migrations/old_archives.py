"""The ledger archives that a release before 0.8.0 created. They stay in place, and a link gives one a cluster id.

    LAYOUT/ID/...              an archive; LAYOUT is a hash of the tombstone key and the shard layout
    LAYOUT/owners/ID           its OldOwner, as JSON
    KEY/layouts/LAYOUT         that ShardLayout, as JSON; since release 0.4.0
    KEY/_links/CLUSTER_ID      an _ArchiveLink, as JSON; written before the archive's first claim

An original, its copies and its replacements each wrote one, and nothing in them says which is which. So the operator
chooses among several, with `[cluster] migrated_archive_id`. A cluster that returns to an earlier release writes one
more, so the key overrides the link, and a cluster without its disks asks again.
"""

import os
import socket

import msgspec
from msgspec.structs import replace

from expunge.config import DEFAULT_CLUSTER_ID, FIRST_QUORUM_GENERATION, ProcessSettings
from expunge.errors import IdentityConflictError
from expunge.identity.claims import Claim, Incarnation, Location, judge_claim
from expunge.storage.archive.backends import ArchiveFiles
from expunge.storage.archive.json_files import read_json
from expunge.storage.archive.ledger_archive import ArchiveRecord, LedgerArchive, OldOwner, ShardLayout
from expunge.storage.archive.location import create_claim
from expunge.storage.archive.records import describe_location, get_shard_layout, open_files

# No cluster id starts with "_".
LINKS_DIRECTORY = "_links"
_NO_ARCHIVE_ID = "none"


class _ArchiveLink(msgspec.Struct, frozen=True):
    layout: ShardLayout
    archive_id: str
    owner: OldOwner
    # The archives that existed, and were not chosen. Release 0.8.0 recorded none.
    rejected_ids: tuple[str, ...] = ()

    def get_target(self) -> tuple[ShardLayout, str]:
        return self.layout, self.archive_id


class OldArchive(LedgerArchive):
    def __init__(self, settings: ProcessSettings, record: ArchiveRecord, link: _ArchiveLink) -> None:
        super().__init__(open_files(settings, record, link.layout), link.archive_id)
        self._key_files = open_files(settings, record)
        self._cluster_id = settings.cluster_id
        self.link = link
        # Whether `migrated_archive_id` names this archive, so that its link replaces another.
        self.is_chosen = False

    async def read_claim(self) -> Claim:
        return await super().read_claim() or await self.read_initial_claim()

    async def read_initial_claim(self) -> Claim:
        """Until the first claim, the owner record gives the location of incarnation 0."""
        owner = self.link.owner
        if os.path.isabs(path := owner.locations[0]):
            location = Location((f"{owner.host_name or socket.gethostname()}:{path}",))
        else:
            location = Location(owner.locations, max(owner.generation, FIRST_QUORUM_GENERATION))
        return Claim(self._cluster_id, Incarnation(), location)

    async def has_fenced_leader(self) -> bool:
        """A replaced cluster without a claim is of a release before 0.8.0, and may have acknowledged late entries."""
        numbers = {item.number for item in await self.claims.list_incarnations()}
        return 1 in numbers and len(numbers) > 1

    async def read_layout(self) -> ShardLayout:
        return await super().read_layout() or self.link.layout

    async def write_link(self) -> int:
        stored = (await _read_links(self._key_files)).get(self._cluster_id)
        if stored and not (self.is_chosen and stored != self.link):
            return 0
        await self.write_layout(await self.read_layout())
        await self._key_files.create_directory(LINKS_DIRECTORY)
        await self._key_files.write_file(f"{LINKS_DIRECTORY}/{self._cluster_id}", msgspec.json.encode(self.link))
        self.is_chosen = False  # A later choice must prevail.
        return 1


async def find_old_archive(settings: ProcessSettings, record: ArchiveRecord, verifies_link: bool) -> OldArchive | None:
    """Return the old archive of `settings.cluster_id` at `record.location`. This writes nothing.

    Raises IdentityConflictError if the operator must choose, with `verifies_link` also if an archive is newer than the
    link.
    """
    links, chosen_id = await _read_links(open_files(settings, record)), settings.config.cluster.migrated_archive_id
    link, is_default = links.pop(settings.cluster_id, None), settings.cluster_id == DEFAULT_CLUSTER_ID
    if link and not (is_default and (verifies_link or chosen_id not in (None, link.archive_id))):
        return await _open_archive(settings, record, link)
    taken_targets = [item.get_target() for item in links.values()]
    archives = [item for item in await _list_archives(settings, record) if item.link.get_target() not in taken_targets]
    if not is_default:  # An old copy that has been given an id keeps the archive it names.
        return await _find_named_archive(archives, record)
    if len(chosen_archives := [archive for archive in archives if archive.id == chosen_id]) == 1:
        (chosen,) = chosen_archives
        chosen.link = replace(chosen.link, rejected_ids=tuple(item.id for item in archives if item is not chosen))
        chosen.is_chosen = True
        return chosen
    if link and not (verifies_link and {item.id for item in archives} - {link.archive_id, *link.rejected_ids}):
        return await _open_archive(settings, record, link)
    if not link and (not archives or chosen_id == _NO_ARCHIVE_ID):
        return None
    # A start is judged by its location later. A restore may run anywhere.
    verdict = judge_claim(create_claim(settings, Incarnation()), await archives[0].read_claim())
    if not link and len(archives) == 1 and (record.old_owner or verdict.permits_writes or not settings.is_restoring):
        return archives[0]
    descriptions = [await _describe_archive(archive) for archive in archives]
    raise IdentityConflictError(
        f"{describe_location(record)} has ledger archives that an earlier release wrote for these secrets:"
        f" {'; '.join(descriptions)}. Which one did the cluster write last? That is its replacement's if it was"
        " replaced or restored, and never that of a test restore. Set [cluster] migrated_archive_id to that id, or to"
        f' "{_NO_ARCHIVE_ID}". If this cluster is itself a test restore, set [cluster] id instead'
    )


async def find_named_archive(settings: ProcessSettings, record: ArchiveRecord) -> OldArchive | None:
    """Return the archive that `record` names, even if the operator has chosen another."""
    return await _find_named_archive(await _list_archives(settings, record), record)


async def _find_named_archive(archives: list[OldArchive], record: ArchiveRecord) -> OldArchive | None:
    for archive in archives if record.is_written() else ():
        # Release 0.2.0 recorded only the addresses.
        has_addresses = record.old_owner and record.old_owner.locations == archive.link.owner.locations
        if await archive.has_marker(record.marker) if record.marker else has_addresses:
            return archive
    return None


async def _read_links(files: ArchiveFiles) -> dict[str, _ArchiveLink]:
    names = await files.list_names(LINKS_DIRECTORY)
    return {name: await read_json(files, f"{LINKS_DIRECTORY}/{name}", _ArchiveLink) for name in names}


async def _list_archives(settings: ProcessSettings, record: ArchiveRecord) -> list[OldArchive]:
    key_files, archives = open_files(settings, record), []
    layouts = [
        await read_json(key_files, f"layouts/{name}", ShardLayout) for name in await key_files.list_names("layouts")
    ]
    for layout in dict.fromkeys([get_shard_layout(settings.config), *layouts]):
        files = open_files(settings, record, layout)
        for archive_id in sorted(await files.list_names("owners")):
            link = _ArchiveLink(layout, archive_id, await read_json(files, f"owners/{archive_id}", OldOwner))
            archives.append(await _open_archive(settings, record, link))
    return archives


async def _open_archive(settings: ProcessSettings, record: ArchiveRecord, link: _ArchiveLink) -> OldArchive:
    archive = OldArchive(settings, record, link)
    await archive.load_position()
    return archive


async def _describe_archive(archive: OldArchive) -> str:
    location = (await archive.read_claim()).location.describe_members()
    return f"{archive.id} (at {location}, with {archive.last_sequence:,} entries and version {archive.version})"
