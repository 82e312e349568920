"""A copy of the catalog beside the objects, so that a restore without the metadata knows their ensembles.

A store saves the catalog of a sweep view before it sweeps by that view. So once the objects of a deleted ensemble are
gone, the copy names the ensemble that has the records.
"""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from expunge.catalog import Catalog
from expunge.errors import ExpungeError, NotFoundError
from expunge.storage.durability import replace_file

if TYPE_CHECKING:
    from expunge.storage.bucket import Bucket

logger = logging.getLogger(__name__)

CATALOG_FILE_NAME = "ensembles.json"


class CatalogWriter:
    def __init__(self, node_directory: str, bucket: "Bucket | None") -> None:
        self._path = str(Path(node_directory, CATALOG_FILE_NAME))
        self._bucket = bucket
        self._saved_catalog: Catalog | None = None

    async def save_catalog(self, catalog: Catalog | None) -> None:
        """A failure is retried with the next view. It does not stop the sweep, which is what frees a full disk."""
        if catalog is None or catalog == self._saved_catalog:
            return
        data = msgspec.json.encode(catalog)
        try:
            await asyncio.to_thread(replace_file, self._path, data, should_sync=True)
            if self._bucket is not None:
                # A late PUT is harmless, because the catalog holds no records.
                await self._bucket.write(CATALOG_FILE_NAME, memoryview(data), report_unknown_outcome=lambda: None)
        except (OSError, ExpungeError) as error:
            logger.error("cannot save the catalog of ensembles: %s", error)
        else:
            self._saved_catalog = catalog


def read_disk_catalog(node_directory: str) -> Catalog | None:
    with contextlib.suppress(FileNotFoundError):
        return _decode_catalog(Path(node_directory, CATALOG_FILE_NAME).read_bytes())
    return None


async def read_bucket_catalog(bucket: "Bucket") -> Catalog | None:
    with contextlib.suppress(NotFoundError):
        return _decode_catalog(await bucket.read(CATALOG_FILE_NAME, 0, 1024**2))
    return None


def _decode_catalog(data: bytes | memoryview) -> Catalog | None:
    try:
        return msgspec.json.decode(data, type=Catalog)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        logger.warning("ignoring a damaged %s: %s", CATALOG_FILE_NAME, error)
        return None
