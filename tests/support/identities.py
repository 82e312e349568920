"""Clusters that consist only of their settings and their ledger's record, beside real ledger archives."""

import socket

import msgspec
from msgspec.structs import replace

from expunge.cluster.backup.restore_archives import RestoreArchives
from expunge.cluster.credentials import generate_secrets
from expunge.config import ClusterConfig, Config, NodeConfig, ProcessSettings, Quorum
from expunge.errors import UnavailableError
from expunge.recovery.evidence import BackupContents, LedgerContents
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.services.controller.archive_client import ArchiveClient
from expunge.services.controller.incarnation import claim_archives
from expunge.storage.archive.ledger_archive import ArchiveRecord, LedgerArchive, OldOwner
from expunge.storage.archive.records import get_shard_layout, open_files
from tests.storage.archive.test_ledger_archive import create_chain

SECRETS = generate_secrets()


class MemoryLedger:
    def __init__(self, items=()):
        self.items = dict(items)

    async def read_items(self, keys):
        return [self.items[key] for key in keys if key in self.items]

    def take_entry_item(self, entry):
        raise NotImplementedError("this ledger holds no entries")

    async def merge_items(self, items):
        for item in items:
            self.items[item.key] = max(self.items.get(item.key, item), item, key=lambda item: (item.rank, item.value))


def create_settings(archive_location, location, generation=1, cluster_keys=None, ensemble_keys=None, **changes):
    """`location` is the Path of a directory of `expunge up`, or a string with one letter for each host."""
    is_local = not isinstance(location, str)
    nodes = tuple(NodeConfig(host, host) for host in ("a" if is_local else location))
    config = Config(cluster=ClusterConfig(nodes=nodes, ledger_archive=archive_location, **cluster_keys or {}))
    return ProcessSettings(
        role="controller",
        node=nodes[0],
        node_directory=str(location / "a") if is_local else "/nonexistent/a",
        config=replace(config, ensemble=replace(config.ensemble, **ensemble_keys or {})),
        secrets=SECRETS,
        quorum=Quorum(generation, nodes),
        is_local_cluster=is_local,
        **changes,
    )


def list_labels(contents):
    """Return the labels that `Disks.erase_user` gave the erasures in `contents`, a list of ArchiveContents."""
    entries = (entry for item in contents for entry in item.ledger.entries.values())
    return {erasure.id.rpartition("-")[0] for entry in entries for erasure in entry.erasures}


class Disks:
    """The disks of a cluster. A backup is a snapshot, of which a restore uses the record."""

    def __init__(self, settings, ledger=None):
        self.client = ArchiveClient(settings, ledger or MemoryLedger())
        self.archive = None

    def take_snapshot(self, settings=None):
        return Disks(settings or self.client.settings, MemoryLedger(self.client.ledger.items))

    async def start_cluster(self):
        """Do what a start and its first leader do, and return the labels of the erasures that they apply."""
        client = self.client
        search = await client.find_archives()
        if search.error and not client.settings.skips_archive_check:
            raise UnavailableError(search.error)
        if await claim_archives(client, search, is_at_rest=True):
            search = await client.find_archives()
        self.archive = await client.open_claimed_archive()
        await client.record_archive(self.archive)
        return list_labels([await LedgerCopies(b"").read_archive(archive) for archive in search.archives])

    async def erase_user(self, label):
        await self.archive.append_entries(create_chain(1, label, self.archive.head), self.archive.version + 1)

    async def restore_backup(self, backup, mode, probe=None):
        """Return the labels of the erasures that the restore applies. `backup` is None for `--from-disks`."""
        record, contents = await self.client.read_record(), None
        nodes = LedgerContents(archive_record=record, commit_number=int(record is not None))
        if backup:
            ledger = LedgerContents(archive_record=await backup.client.read_record())
            contents = BackupContents(ledger, None, [], 0, is_known=False)
        archives = RestoreArchives(replace(self.client.settings, is_restoring=True), mode, nodes, contents, [])
        archives.check_cluster_ids(has_objects=False)
        contents, _ = await archives.read_archives(LedgerCopies(b""))
        if mode == "replace":
            await archives.replace_cluster(self.client.ledger, probe)
            contents, _ = await archives.read_archives(LedgerCopies(b""))
        elif mode == "copy":
            await archives.record_copy(self.client.ledger)
        else:
            await archives.record_predecessors(self.client.ledger)
        return list_labels(contents)


async def write_old_archive(settings, archive_id, label=None, release="0.7.0"):
    """Write the archive of the cluster of `settings` as `release` did, and return disks that name it."""
    disks, layout = Disks(settings), get_shard_layout(settings.config)
    configured = disks.client.configured_record
    if settings.is_local_cluster:
        owner = OldOwner((settings.node_directory.removesuffix("/a"),), 1, socket.gethostname())
    else:
        owner = OldOwner(tuple(f"{node.host}:8700" for node in settings.quorum.members), settings.quorum.generation)
    owner = owner if release >= "0.4.0" else OldOwner(owner.locations)
    files, key_files = open_files(settings, configured, layout), open_files(settings, configured)
    archive = disks.archive = LedgerArchive(files, archive_id)
    await archive.create_directory()
    await files.write_file(f"owners/{archive_id}", msgspec.json.encode(owner))
    if marker := f"marker-of-{archive_id}" if release >= "0.3.0" else "":
        await archive.write_marker(marker)
    if release >= "0.4.0":
        await key_files.create_directory("layouts")
        await key_files.write_file(f"layouts/{layout.shard_count}", msgspec.json.encode(layout))
    if label:
        await disks.erase_user(label)
    await disks.client.write_record(ArchiveRecord(configured.location, owner, marker, configured.bucket))
    return disks
