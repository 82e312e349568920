"""Lets a restore read this node's ledger, and list, read and delete its objects. Only a restoring store answers."""

import asyncio
import logging
from pathlib import Path
from typing import Any

from expunge.config import ProcessSettings
from expunge.errors import NotFoundError
from expunge.formats import BATCH_GROUP
from expunge.protocol import Request
from expunge.services.ledger.database import DamagedLedgerError, read_intact_items
from expunge.services.readiness import Readiness
from expunge.services.store.catalog_copy import read_deleted_ensembles, read_disk_catalog
from expunge.services.store.directory import ObjectDirectory
from expunge.services.store.node_directory import UnreadDataFile
from expunge.storage.ledger.protocol import ItemPage, ReadDiskLedger
from expunge.storage.objects.files import get_object_path, get_objects_directory
from expunge.storage.objects.overlays import read_object_range
from expunge.storage.objects.protocol import (
    DeleteObjects,
    DescribeDisk,
    DiskDescription,
    ListObjects,
    ReadUnverifiedObject,
    SaveRestoreAttempt,
)
from expunge.storage.objects.restore_files import describe_pending_restore, read_restore_attempt, write_restore_attempt
from expunge.transport.rpc import Handler

logger = logging.getLogger(__name__)


def create_restore_handlers(
    settings: ProcessSettings, disk_id: str, directory: ObjectDirectory, is_open: Readiness
) -> dict[type[Request[Any]], Handler]:
    node_directory = Path(settings.node_directory)

    async def describe_disk(request: DescribeDisk) -> DiskDescription:
        await is_open.wait()
        groups = [group for group, sizes in directory.sizes.items() if sizes]
        attempt = read_restore_attempt(node_directory)
        return DiskDescription(
            disk_id,
            attempt.specification if attempt else settings.config.get_specification(),
            groups,
            read_disk_catalog(settings.node_directory),
            read_deleted_ensembles(settings.node_directory),
            attempt,
            directory.get_free_bytes(),
            Path(directory.disk.path).stat().st_dev,
            directory.get_min_reserve_bytes(),
            "" if describe_pending_restore(node_directory.parent) else settings.model_version,
            dict(directory.sizes.get(BATCH_GROUP, {})),
            UnreadDataFile(settings.node_directory).read_value(),
        )

    async def list_objects(request: ListObjects) -> list[str]:
        await is_open.wait()
        return list(directory.sizes.get(request.group, ()))

    async def read_object(request: ReadUnverifiedObject) -> memoryview:
        path = get_object_path(get_objects_directory(settings.node_directory), request.key)
        try:
            return await asyncio.to_thread(read_object_range, path)
        except OSError as error:
            raise NotFoundError(f"{settings.node.name} cannot read {request.key}: {error.strerror}") from error

    async def read_ledger(request: ReadDiskLedger) -> ItemPage:
        try:
            return await asyncio.to_thread(read_intact_items, node_directory / "ledger", request.after_key)
        except DamagedLedgerError as error:
            logger.warning("the restore treats the rest of this disk's ledger as lost: %s", error)
            return ItemPage([], is_truncated=False)

    async def delete_objects(request: DeleteObjects) -> None:
        await directory.delete(request.group, directory.sizes[request.group].keys() & request.keys)

    async def save_attempt(request: SaveRestoreAttempt) -> None:
        write_restore_attempt(node_directory, request.attempt)

    return {
        DescribeDisk: describe_disk,
        ListObjects: list_objects,
        ReadUnverifiedObject: read_object,
        ReadDiskLedger: read_ledger,
        DeleteObjects: delete_objects,
        SaveRestoreAttempt: save_attempt,
    }
