"""A store's part: it holds every base of the catalog, serves them, and deletes the others.

A base is no user's data, so no purge waits for it, and it is outside the object store and its sweeps. An absent one
counts as a missing copy, and a draining store serves its bases until the members have them.
"""

import asyncio
import contextlib
import math
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from expunge.catalog import create_default_catalog
from expunge.config import ProcessSettings
from expunge.control.replicas import REPLICA_COUNT
from expunge.errors import ExpungeError, InvalidInputError, NotFoundError
from expunge.models.bases import get_base_store, list_base_digests, verify_stored_base
from expunge.models.file_digests import list_files
from expunge.protocol import Request, SweepView
from expunge.services.bases.downloader import LIST_TIMEOUT_SECONDS, POLL_INTERVAL_SECONDS, BaseDownloader
from expunge.services.bases.protocol import BaseList, ListBases, ReadBasePart, StoreBase, WriteBasePart
from expunge.storage.base_files import PART_BYTES, BaseReader, BaseWriter
from expunge.storage.bucket.objects import Bucket
from expunge.storage.disk.device_reads import evict_file
from expunge.storage.disk.durability import create_disk_error
from expunge.transport.rpc import Handler, RpcPool

# An ensemble's creation stores its base before it changes the catalog, and takes far less time than this.
UNUSED_RETENTION_SECONDS = 3600
VERIFICATION_INTERVAL_SECONDS = 86400


def _get_bucket_key(digest: str, number: int) -> str:
    return f"base-{digest}-{number}"


class BaseServer:
    def __init__(
        self, settings: ProcessSettings, pool: RpcPool, bucket: Bucket | None, get_view: Callable[[], SweepView]
    ) -> None:
        self._settings = settings
        self._pool = pool
        self._bucket = bucket
        self._get_view = get_view
        self._store = get_base_store(settings.node_directory)
        self._downloader = BaseDownloader(self._store, pool)
        self._default_catalog = create_default_catalog(settings.config.get_specification())
        self._verification_times: dict[str, float] = {}
        self._uploaded_digests: set[str] = set()
        # By name, since when each entry of the base store has been unused.
        self._unused_times: dict[str, float] = {}
        self._restored_base: BaseWriter | None = None
        # Whether a download of each base of the catalog has been tried, and whether none was missing afterwards.
        self._has_tried_downloads = self._has_caught_up = False
        # This store is draining, and the cluster no longer needs its bases.
        self.is_handed_over = False

    def list_missing_digests(self) -> list[str]:
        catalog = self._get_view().catalog
        digests = list_base_digests(catalog.ensembles) if catalog else []
        return [digest for digest in digests if not (self._store / digest).is_dir()]

    def get_wait_reason(self) -> str | None:
        """As with objects, a store that has started does not wait for a base that no reachable peer supplies."""
        is_waiting = not self._has_tried_downloads or bool(self._downloader.active_digests)
        return "lacks a base" if is_waiting and not self._has_caught_up and self.list_missing_digests() else None

    def get_worker_handlers(self) -> dict[type[Request[Any]], Handler]:
        return {ListBases: self._list_bases, ReadBasePart: self._read_part}

    def get_handlers(self) -> dict[type[Request[Any]], Handler]:
        if self._settings.is_restoring:
            return {WriteBasePart: self._write_part}
        return self.get_worker_handlers() | {StoreBase: self._store_base}

    async def run(self, has_unread_data: Callable[[], bool]) -> None:
        """Run until cancelled. Unread data may belong to a deleted ensemble, whose base a restore would need."""
        while True:
            view, listing = self._get_view(), await self._list_bases(ListBases())
            should_upload = view.is_draining or view.nodes[:1] == [self._settings.node]
            for digest in listing.digests:
                try:
                    await self._keep_base(digest, should_upload=should_upload)
                except (ExpungeError, OSError) as error:
                    self._downloader.log_error(digest, error)
            if view.catalog is not None:
                self._has_tried_downloads = True
                self._has_caught_up = self._has_caught_up or not self.list_missing_digests()
            if view.is_draining:
                held_digests = set(listing.digests).difference(self.list_missing_digests())
                self.is_handed_over = all([await self._has_enough_copies(digest, view) for digest in held_digests])
            if view.catalog is not None and not has_unread_data():
                await asyncio.to_thread(self._delete_unused_entries, listing.digests)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _has_enough_copies(self, digest: str, view: SweepView) -> bool:
        if digest in self._uploaded_digests:
            return True
        holders = await self._pool.call_nodes(view.nodes, "store", ReadBasePart(digest, 0), LIST_TIMEOUT_SECONDS)
        return len(holders) >= min(REPLICA_COUNT, len(view.nodes))

    async def _list_bases(self, request: ListBases) -> BaseList:
        view = self._get_view()
        digests = list_base_digests((view.catalog or self._default_catalog).ensembles)
        return BaseList(
            digests, [node.get_config() for node in view.nodes] or list(self._settings.config.cluster.nodes)
        )

    async def _read_part(self, request: ReadBasePart) -> memoryview:
        try:
            return memoryview(await asyncio.to_thread(self._read_local_part, request.digest, request.number))
        except (OSError, InvalidInputError) as error:
            raise NotFoundError(f"{self._settings.node.name} has no base {request.digest}") from error

    def _read_local_part(self, digest: str, number: int) -> bytes:
        return BaseReader(self._store / digest).read_part(number)

    async def _store_base(self, request: StoreBase) -> None:
        self._unused_times.pop(request.digest, None)
        self._verification_times.pop(request.digest, None)
        try:
            await self._keep_base(request.digest, should_upload=True)
        except OSError as error:
            raise create_disk_error(error) from error

    async def _write_part(self, request: WriteBasePart) -> None:
        try:
            if request.number == 0:
                if self._restored_base is not None:
                    self._restored_base.close()
                await asyncio.to_thread(verify_stored_base, self._store, request.digest)  # It removes a damaged copy.
                self._restored_base = BaseWriter(self._store, request.digest)
            if self._restored_base is None or self._restored_base.next_number != request.number:
                raise InvalidInputError(f"part {request.number} of base {request.digest} is out of order")
            await asyncio.to_thread(self._restored_base.add_part, request.data)
        except OSError as error:
            raise create_disk_error(error) from error
        if self._restored_base.is_complete:
            self._restored_base.close()

    async def _keep_base(self, digest: str, should_upload: bool) -> None:
        now = time.monotonic()
        if now >= self._verification_times.get(digest, -math.inf) + VERIFICATION_INTERVAL_SECONDS:
            await asyncio.to_thread(self._verify_on_device, digest)
            self._verification_times[digest] = now
        nodes = [*(await self._list_bases(ListBases())).nodes, *self._get_view().draining_nodes]
        peers = [node for node in nodes if node != self._settings.node]
        await self._downloader.download_base(digest, peers, self._read_bucket_part if self._bucket else None)
        if self._bucket and should_upload and digest not in self._uploaded_digests:
            await self._upload_base(self._bucket, digest)
            self._uploaded_digests.add(digest)

    def _verify_on_device(self, digest: str) -> None:
        with contextlib.suppress(OSError):
            for path in list_files(self._store / digest):
                evict_file(path)
        verify_stored_base(self._store, digest)

    async def _read_bucket_part(self, digest: str, number: int) -> memoryview:
        assert self._bucket is not None
        return await self._bucket.read(_get_bucket_key(digest, number), 0, PART_BYTES)

    async def _upload_base(self, bucket: Bucket, digest: str) -> None:
        """Part 0 is written last, so that it marks a complete copy."""
        with contextlib.suppress(NotFoundError):
            await self._read_bucket_part(digest, 0)
            return
        reader = await asyncio.to_thread(BaseReader, self._store / digest)
        for number in reversed(range(reader.part_count)):
            data = memoryview(await asyncio.to_thread(reader.read_part, number))
            await bucket.write(_get_bucket_key(digest, number), data, report_unknown_outcome=lambda: None)

    def _delete_unused_entries(self, digests: list[str]) -> None:
        now = time.monotonic()
        names = {path.name for path in self._store.glob("*")}.difference(digests)
        self._unused_times = {name: self._unused_times.get(name, now) for name in names}
        for name, unused_time in list(self._unused_times.items()):
            if now >= unused_time + UNUSED_RETENTION_SECONDS:
                shutil.rmtree(Path(self._store, name), ignore_errors=True)
