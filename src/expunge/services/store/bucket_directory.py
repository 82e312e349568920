"""This store's share of the work on an S3 bucket: uploads and sweeps.

A listing takes too long for every sweep round. So each store sweeps the keys that it has uploaded itself, and those of
its last listing. A purge needs every member's sweep, and a store lists the bucket when it starts and when the members
change, so no key is left without a sweeper. A periodic listing catches an upload that landed after its timeout.
"""

import asyncio
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable

from expunge.errors import NotFoundError, UnavailableError
from expunge.services.readiness import Readiness
from expunge.services.store.references import References, get_group
from expunge.storage.bucket import Bucket
from expunge.storage.object_files import KEY_PATTERN
from expunge.storage.object_protocol import UploadObject
from expunge.storage.objects import check_digest

LISTING_INTERVAL_SECONDS = 300


class BucketDirectory:
    def __init__(self, bucket: Bucket, references: References, is_swept: Readiness) -> None:
        # The keys that may exist, by group, as the sweeper expects them. The sizes are not used.
        self.sizes: dict[str, dict[str, int]] = defaultdict(dict)
        self.change_counts: Counter[str] = Counter()
        self._bucket = bucket
        self._references = references
        self._is_swept = is_swept
        self._uploads: dict[asyncio.Task[None], str] = {}
        self._listing_time = -math.inf
        self._listed_node_names: set[str] = set()

    async def upload_object(self, request: UploadObject) -> None:
        await self._is_swept.wait()
        await asyncio.to_thread(check_digest, request.reference, request.data)
        key = request.reference.key
        # No await lies between this check and the registration of the upload, for which a later sweep waits.
        self._references.check_write(request.reference)
        self._add_key(key)
        upload = asyncio.create_task(self._bucket.write(key, request.data))
        self._uploads[upload] = key
        upload.add_done_callback(self._uploads.pop)
        try:
            await asyncio.shield(upload)
        except NotFoundError as error:
            raise UnavailableError(f"the bucket does not exist: {error}") from error

    async def update_listing(self) -> None:
        """List the bucket if that is due. After UnavailableError or NotFoundError, no sweep is complete."""
        node_names = {node.name for node in self._references.view.nodes}
        if node_names != self._listed_node_names or time.monotonic() > self._listing_time + LISTING_INTERVAL_SECONDS:
            for key in filter(KEY_PATTERN.fullmatch, await self._bucket.list_keys()):
                self._add_key(key)
            self._listing_time, self._listed_node_names = time.monotonic(), node_names

    async def wait_for_operations(self, is_selected: Callable[[str], bool]) -> None:
        if uploads := [upload for upload, key in self._uploads.items() if is_selected(key)]:
            await asyncio.wait(uploads)

    async def delete(self, group: str, keys: Iterable[str]) -> None:
        keys = list(keys)
        try:
            await self._bucket.delete(keys)
        except NotFoundError as error:
            raise UnavailableError(f"the bucket does not exist: {error}") from error
        for key in keys:
            del self.sizes[group][key]
        self.change_counts[group] += 1

    def _add_key(self, key: str) -> None:
        self.sizes[get_group(key)][key] = 0
        self.change_counts[get_group(key)] += 1
