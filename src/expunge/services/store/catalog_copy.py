"""A copy of the catalog beside the objects, so that a restore without the metadata knows their ensembles.

A store saves the catalog of a sweep view before it sweeps by that view. So once the objects of a deleted ensemble are
gone, the copy names the ensemble that has the records. A store may have to keep those objects (`sweep_guard.py`), and
no restore can read them without their specification, so a second file has every ensemble that has left the copy.
"""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import msgspec

from expunge.catalog import Catalog, EnsembleDefinition
from expunge.errors import ExpungeError
from expunge.storage.disk.durability import replace_file

if TYPE_CHECKING:
    from expunge.storage.bucket.objects import Bucket

logger = logging.getLogger(__name__)

CATALOG_FILE_NAME = "ensembles.json"
DELETED_ENSEMBLES_FILE_NAME = "deleted-ensembles.json"

Value = TypeVar("Value")


class CatalogWriter:
    def __init__(self, node_directory: str, bucket: "Bucket | None") -> None:
        self._node_directory = node_directory
        self._bucket = bucket
        self._saved_catalog: Catalog | None = None

    async def save_catalog(self, catalog: Catalog | None) -> None:
        """A failure is retried with the next view. It does not stop the sweep, which is what frees a full disk."""
        # The founding catalog of cluster version 1 has only the specification, which `identity_copy.py` saves.
        if catalog is None or (not catalog.revision and catalog.cluster_version == 1) or catalog == self._saved_catalog:
            return
        data = msgspec.json.encode(catalog)
        try:
            await asyncio.to_thread(self._write_files, catalog, data)
            if self._bucket is not None:
                # Each revision has its own key, so neither a late PUT nor a lagging store replaces a later catalog.
                # `last_id` distinguishes it from the same revision of a lost history, whose objects may be unread.
                key = f"{catalog.revision}-{catalog.last_id}-{CATALOG_FILE_NAME}"
                await self._bucket.write(key, memoryview(data), report_unknown_outcome=lambda: None)
        except (OSError, ExpungeError) as error:
            logger.error("cannot save the catalog of ensembles: %s", error)
        else:
            self._saved_catalog = catalog

    def _write_files(self, catalog: Catalog, data: bytes) -> None:
        directory = self._node_directory
        previous = read_disk_catalog(directory) or catalog
        if deleted := [ensemble for ensemble in previous.ensembles if not catalog.find_ensemble(ensemble.id)]:
            deleted_data = msgspec.json.encode([*read_deleted_ensembles(directory), *deleted])
            replace_file(str(Path(directory, DELETED_ENSEMBLES_FILE_NAME)), deleted_data, should_sync=True)
        replace_file(str(Path(directory, CATALOG_FILE_NAME)), data, should_sync=True)


def read_disk_catalog(node_directory: str) -> Catalog | None:
    with contextlib.suppress(FileNotFoundError):
        return _decode_file(CATALOG_FILE_NAME, Path(node_directory, CATALOG_FILE_NAME).read_bytes(), Catalog)
    return None


def read_deleted_ensembles(node_directory: str) -> tuple[EnsembleDefinition, ...]:
    with contextlib.suppress(FileNotFoundError):
        data = Path(node_directory, DELETED_ENSEMBLES_FILE_NAME).read_bytes()
        return _decode_file(DELETED_ENSEMBLES_FILE_NAME, data, tuple[EnsembleDefinition, ...]) or ()
    return ()


async def read_bucket_catalogs(bucket: "Bucket", keys: list[str]) -> list[Catalog]:
    """Return the catalogs among the listed `keys`. Releases before 0.4.0 wrote one, without a revision in its key."""
    keys = [key for key in keys if key.endswith(CATALOG_FILE_NAME)]
    catalogs = [_decode_file(key, await bucket.read(key, 0, 1024**2), Catalog) for key in keys]
    return list(filter(None, catalogs))


def _decode_file(file_name: str, data: bytes | memoryview, value_type: type[Value]) -> Value | None:
    try:
        return msgspec.json.decode(data, type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        logger.warning("ignoring a damaged %s: %s", file_name, error)
        return None
