"""Opens the metadata store for a restore, and under `expunge up` replaces one that is lost.

The old metadata may be the only evidence that the ledger was rolled back. So a store that merely does not answer is
never replaced without the operator's consent, and a replaced one is renamed, not deleted. It holds no records.
"""

import asyncio
import contextlib
import dataclasses
import logging
import sqlite3
from collections.abc import AsyncIterator
from datetime import UTC, datetime
from pathlib import Path

from expunge.cluster.deployment import Deployment
from expunge.cluster.supervisor import Supervisor
from expunge.config import ProcessSettings
from expunge.errors import ExpungeError, UnavailableError
from expunge.storage.metadata.backends import open_metadata_store
from expunge.storage.metadata.commit_log import LOG_END_KEY, LOG_START_KEY, CorruptPositionError, read_position
from expunge.storage.metadata.interface import MetadataStore

logger = logging.getLogger(__name__)

METADATA_TIMEOUT_SECONDS = 20
_RETRY_DELAY_SECONDS = 0.1


@contextlib.asynccontextmanager
async def connect_to_metadata(settings: ProcessSettings) -> AsyncIterator[MetadataStore]:
    """Yield the store once its whole log is readable and it accepts a transaction, or raise UnavailableError."""
    store = open_metadata_store(settings)
    try:
        try:
            await asyncio.wait_for(_wait_until_usable(store, settings), METADATA_TIMEOUT_SECONDS)
        except TimeoutError:
            raise UnavailableError(f"the metadata store does not answer within {METADATA_TIMEOUT_SECONDS} s") from None
        yield store
    finally:
        await store.close()


@contextlib.asynccontextmanager
async def start_local_metadata(deployment: Deployment, *, replaces_metadata: bool) -> AsyncIterator[MetadataStore]:
    """Yield the metadata store of `expunge up`. With `replaces_metadata`, any store that fails is replaced."""
    async with contextlib.AsyncExitStack() as stack:
        if _is_metadata_lost(deployment):
            rename_metadata(deployment)
        try:
            store = await stack.enter_async_context(_start_metadata(deployment))
        except ExpungeError as error:
            if deployment.config.cluster.etcd_endpoints:
                raise UnavailableError(f"the etcd cluster of [cluster] etcd_endpoints: {error}") from error
            if not replaces_metadata:
                raise UnavailableError(
                    f"{error}. Nothing was changed: remove the cause, or pass --replace-metadata if the store is lost"
                ) from error
            rename_metadata(deployment)
            store = await stack.enter_async_context(_start_metadata(deployment))
        yield store


@contextlib.asynccontextmanager
async def _start_metadata(deployment: Deployment) -> AsyncIterator[MetadataStore]:
    supervisor = Supervisor(dataclasses.replace(deployment, roles=("etcd",)))
    async with contextlib.AsyncExitStack() as stack:
        try:
            async with asyncio.timeout(METADATA_TIMEOUT_SECONDS):
                await stack.enter_async_context(supervisor.run_processes())
        except TimeoutError:
            raise UnavailableError(f"managed etcd does not start within {METADATA_TIMEOUT_SECONDS} s") from None
        yield await stack.enter_async_context(connect_to_metadata(deployment.list_processes()[0]))


async def _wait_until_usable(store: MetadataStore, settings: ProcessSettings) -> None:
    while True:
        try:
            await store.read_range(LOG_START_KEY, LOG_END_KEY)
            await read_position(store)
            # SQLite answers reads while another process holds its write lock.
            await store.compare_and_write({}, {})
            return
        except UnavailableError as error:
            if settings.sqlite_path or isinstance(error, CorruptPositionError):
                raise
            await asyncio.sleep(_RETRY_DELAY_SECONDS)


def _is_sqlite_corrupt(path: Path) -> bool:
    """Return False for a file that is absent, locked or forbidden."""
    try:
        with contextlib.closing(sqlite3.connect(f"{path.as_uri()}?mode=rw", timeout=0, uri=True)) as connection:
            return connection.execute("PRAGMA quick_check").fetchall() != [("ok",)]
    except sqlite3.DatabaseError as error:
        return error.sqlite_errorcode & 0xFF in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)


def _list_metadata_directories(deployment: Deployment) -> list[Path]:
    if sqlite_path := deployment.get_sqlite_path():
        return [sqlite_path.parent]
    return [deployment.data_directory / node.name / "etcd" for node in deployment.read_quorum().members]


def _is_metadata_lost(deployment: Deployment) -> bool:
    if sqlite_path := deployment.get_sqlite_path():
        return _is_sqlite_corrupt(sqlite_path)
    if not deployment.config.cluster.has_managed_etcd():
        return False
    directories = _list_metadata_directories(deployment)
    return sum((directory / "member").is_dir() for directory in directories) <= len(directories) // 2


def rename_metadata(deployment: Deployment) -> None:
    suffix = datetime.now(UTC).strftime(".replaced-%Y%m%dT%H%M%S%f")
    for directory in filter(Path.exists, _list_metadata_directories(deployment)):
        logger.warning("the metadata store is replaced; the old one is %s", directory.rename(f"{directory}{suffix}"))
