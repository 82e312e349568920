"""A backup: one archive for each built shard, each base and the ledger, and a summary written last."""

import itertools
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Protocol, TypeVar

import msgspec
from msgspec.structs import replace

from expunge.catalog import Catalog
from expunge.cluster.backup.ledger_copy import LedgerCut
from expunge.cluster.files import read_versioned_json
from expunge.config import TrainingSpecification
from expunge.data.kernels.parallel import map_in_threads
from expunge.data.objects.shard_manifest import ShardManifest
from expunge.errors import (
    InvalidInputError,
)
from expunge.format_versions import BACKUP_FORMAT
from expunge.formats import ShardCopy
from expunge.migrations.old_catalogs import add_missing_catalog
from expunge.models.bases import list_base_digests
from expunge.storage.backup_files import ArchiveReader, LedgerCopy
from expunge.storage.ledger.protocol import LedgerItem
from expunge.training.manifests import decode_manifest

SUMMARY_FILE_NAME = "backup.json"
LEDGER_FILE_NAME = "ledger.archive"
Contents = TypeVar("Contents")


class BackupSummary(msgspec.Struct, frozen=True):
    format_version: int
    # Every record that was acknowledged before this time is in the backup, unless it was erased.
    started_at: datetime
    specification: TrainingSpecification
    model_version: str
    key_fingerprint: str
    record_count: int
    model_count: int
    size_bytes: int
    # By file name.
    digests: dict[str, str]


def get_shard_file_name(shard_index: int) -> str:
    return f"shard-{shard_index:04d}.archive"


def get_base_file_name(base_digest: str) -> str:
    return f"base-{base_digest}.archive"


def get_catalog(ledger: LedgerCopy) -> Catalog:
    return add_missing_catalog(ledger.catalog, ledger.identity.specification)


class BackupFiles(Protocol):
    # Names the backup in messages.
    location: str

    def open_archive(self, file_name: str, contents_type: type[Contents]) -> ArchiveReader[Contents]: ...


class BackupDirectory:
    """Implements `BackupFiles`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.location = str(path)

    def open_archive(self, file_name: str, contents_type: type[Contents]) -> ArchiveReader[Contents]:
        return ArchiveReader(self.path / file_name, contents_type)


class Backup:
    """A backup whose bytes, references and ledger were verified. The constructor raises InvalidInputError otherwise."""

    def __init__(
        self, files: Path | BackupFiles, summary: BackupSummary | None = None, *, are_parts_verified: bool = False
    ) -> None:
        """Without `summary`, `files` must be the directory of a complete backup."""
        if isinstance(files, Path):
            summary, files = summary or _read_summary(files), BackupDirectory(files)
        assert summary is not None
        self._files, self.summary, self._are_parts_verified = files, summary, are_parts_verified
        self.ledger = self._verify_archive(LEDGER_FILE_NAME, LedgerCopy)
        self.catalog = self._create_catalog()
        self.base_digests = list_base_digests(self.catalog.ensembles)
        for base_digest in self.base_digests:
            self._verify_archive(get_base_file_name(base_digest), str)
        shard_indexes = [index for item in self.catalog.ensembles if item.is_ready for index in item.shard_indexes]
        verified_shards = list(map_in_threads(self._verify_shard, shard_indexes))
        self.shards = [shard for shard, _ in verified_shards]
        if [shard.shard_index for shard in self.shards] != shard_indexes:
            raise InvalidInputError(f"the backup is damaged: the shard files in {files.location} were renamed")
        # By shard index.
        self.manifests = {shard.shard_index: manifest for shard, manifest in verified_shards}
        self._cut = LedgerCut(
            itertools.chain.from_iterable(self._read_ledger_pages()),
            [shard.ledger_head for shard in self.shards],
            self.ledger.identity.key_fingerprint,
        )
        erasures = [item for item in self.ledger.unfinished_erasures if item.status.id in self._cut.erasure_ids]
        self.ledger = replace(self.ledger, unfinished_erasures=erasures)

    def _create_catalog(self) -> Catalog:
        """The catalog is that of the backup's end. An ensemble that was built only by then has no archives."""
        catalog = get_catalog(self.ledger)
        ensembles = tuple(
            item
            if get_shard_file_name(item.shard_indexes[0]) in self.summary.digests
            else replace(item, ready_sequence=None)
            for item in catalog.ensembles
        )
        catalog = replace(catalog, ensembles=ensembles)
        if not catalog.get_ensemble(None).is_ready:
            raise InvalidInputError("the backup lacks the promoted ensemble, which was built while it ran; repeat it")
        return catalog

    def open_shard(self, shard_index: int) -> ArchiveReader[ShardCopy]:
        return self._files.open_archive(get_shard_file_name(shard_index), ShardCopy)

    def open_base(self, base_digest: str) -> ArchiveReader[str]:
        return self._files.open_archive(get_base_file_name(base_digest), str)

    def iterate_ledger_pages(self) -> Iterator[list[LedgerItem]]:
        """Yield a consistent state of the ledger, as non-empty pages in key order."""
        for page in self._read_ledger_pages():
            if items := list(self._cut.select_items(page)):
                yield items

    def find_ledger_item(self, key: str) -> LedgerItem | None:
        items = (item for page in self.iterate_ledger_pages() for item in page if item.key >= key)
        item = next(items, None)
        return item if item and item.key == key else None

    def _read_ledger_pages(self) -> Iterator[list[LedgerItem]]:
        with self._files.open_archive(LEDGER_FILE_NAME, LedgerCopy) as archive:
            for part in archive.parts.values():
                yield msgspec.msgpack.decode(archive.read_part(part), type=list[LedgerItem])

    def _verify_shard(self, shard_index: int) -> tuple[ShardCopy, ShardManifest]:
        with self.open_shard(shard_index) as archive:
            self._verify_bytes(get_shard_file_name(shard_index), archive)
            return archive.contents, self._verify_references(archive)

    def _verify_references(self, archive: ArchiveReader[ShardCopy]) -> ShardManifest:
        shard = archive.contents
        manifest = decode_manifest(archive.start_get(shard.manifest).result(), shard.manifest.key, InvalidInputError)
        for reference in manifest.list_references() + ([shard.model.reference] if shard.model else []):
            part = archive.parts.get(reference.key)
            if part is None or part.digest != reference.digest:
                raise InvalidInputError(f"the backup is damaged: it lacks the object {reference.key}")
        return manifest

    def _verify_archive(self, file_name: str, contents_type: type[Contents]) -> Contents:
        with self._files.open_archive(file_name, contents_type) as archive:
            self._verify_bytes(file_name, archive)
            return archive.contents

    def _verify_bytes(self, file_name: str, archive: ArchiveReader[Contents]) -> None:
        if archive.digest.hex() != self.summary.digests.get(file_name):
            raise InvalidInputError(f"the backup is damaged: {file_name} is not the file in {SUMMARY_FILE_NAME}")
        if not self._are_parts_verified:
            archive.verify_parts()


def _read_summary(directory: Path) -> BackupSummary:
    path = directory / SUMMARY_FILE_NAME
    if not path.is_file():
        raise InvalidInputError(f"{directory} is not a complete backup: it has no {SUMMARY_FILE_NAME}")
    try:
        return read_versioned_json(path, BackupSummary, BACKUP_FORMAT)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"the backup is damaged: {path}: {error}") from error
