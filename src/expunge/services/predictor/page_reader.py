"""Reads a committed version from the metadata store, when the grantors require one that no leader has sent."""

import asyncio
import logging

from expunge.control.quorum.lease import Lease
from expunge.control.state.deltas import Pages
from expunge.control.versions.activation import VersionSnapshot
from expunge.control.versions.earlier_versions import find_earlier_version
from expunge.data.objects.checksums import compute_checksum
from expunge.errors import UnavailableError
from expunge.formats import (
    EARLIER_VERSIONS_KEY,
    VERSION_CHECKSUM_KEY,
    VERSION_KEY,
    VersionHeader,
    decode_voter_page,
    get_voter_page_key,
)
from expunge.services.predictor.committed_versions import EMPTY_PAGE
from expunge.services.predictor.rounds import RoundRunner
from expunge.services.predictor.versions import VersionLoader
from expunge.storage.metadata.interface import MetadataReader
from expunge.storage.metadata.version_header import decode_version_header

logger = logging.getLogger(__name__)

# A leader gets this long to send the version.
READ_DELAY_SECONDS = 0.1
READ_TIMEOUT_SECONDS = 2


async def read_version_pages(
    store: MetadataReader, indexes: list[int], preferred_version: int | None = None
) -> tuple[VersionHeader, Pages]:
    """Return the committed header and its pages of `indexes`. Neither etcd nor SQLite verifies what it reads.

    If `indexes` names every page and the store still has the earlier `preferred_version`, return that instead.
    """
    keys = [EARLIER_VERSIONS_KEY, VERSION_CHECKSUM_KEY, VERSION_KEY, *map(get_voter_page_key, indexes)]
    earlier_value, header_checksum, header_value, *page_values = await store.read(keys)
    header, pages = decode_version_header(header_value, header_checksum), {}
    for index, value in zip(indexes, page_values, strict=True):
        if header.page_checksums.get(index) not in (None, compute_checksum([value or b""])):
            raise UnavailableError(f"{get_voter_page_key(index)} does not match its checksum in the metadata store")
        pages[index] = EMPTY_PAGE if value is None else decode_voter_page(value)
    committed = VersionSnapshot(header, pages)
    if earlier_value and preferred_version is not None and len(pages) == len(header.page_versions):
        return find_earlier_version(earlier_value, committed, preferred_version) or committed
    return committed


class PageReader:
    def __init__(self, lease: Lease, loader: VersionLoader, rounds: RoundRunner, store: MetadataReader) -> None:
        self._lease = lease
        self._loader = loader
        self._store = store
        self._is_read_due = asyncio.Event()
        # A model of the known version may have been swept, in which case a later version exists.
        self._failed_version: int | None = None
        rounds.finish_listeners.append(self._request_read)
        loader.failure_listeners.append(self._record_failure)

    async def read_required_versions(self) -> None:
        """Run until cancelled."""
        while True:
            await self._is_read_due.wait()
            known_version = self._loader.get_known_version()
            await asyncio.sleep(READ_DELAY_SECONDS)
            self._is_read_due.clear()
            if self._loader.get_known_version() == known_version and self._is_version_missing():
                self._failed_version = None
                try:
                    async with asyncio.timeout(READ_TIMEOUT_SECONDS):
                        await self._read_version()
                except (UnavailableError, TimeoutError) as error:
                    logger.warning("cannot read version %d: %r", self._lease.required_version, error)
            self._request_read()

    def _is_version_missing(self) -> bool:
        lease, known_version = self._lease, self._loader.get_known_version()
        has_failed = self._failed_version == known_version and lease.required_version > lease.applied_version
        return lease.required_version > known_version or has_failed

    def _request_read(self) -> None:
        if self._is_version_missing():
            self._is_read_due.set()

    def _record_failure(self) -> None:
        """After any other failure, each predictor would add the sum of another version to the reducers' overload."""
        if self._loader.unreadable_keys or self._loader.list_model_errors():
            self._failed_version = self._loader.get_known_version()
            self._request_read()

    async def _read_version(self) -> None:
        """Start to load the required version if the store has it, and otherwise the committed one."""
        header, pages = await read_version_pages(self._store, [])
        all_indexes, required_version = list(range(len(header.page_versions))), self._lease.required_version
        if self._loader.get_known_version() < required_version < header.version:
            header, pages = await read_version_pages(self._store, all_indexes, required_version)
        # More pages may change between two reads.
        for indexes in (self._loader.list_changed_pages(header), all_indexes):
            if self._loader.add_version(header, pages):
                return
            header, pages = await read_version_pages(self._store, indexes)
        self._loader.add_version(header, pages)
