"""This store's share of the work on an S3 bucket: uploads and sweeps.

A listing takes too long for every sweep round. So each store sweeps the keys that it has uploaded itself, and those of
its last listing. A purge needs every member's sweep, and a store lists the bucket when it starts and when the members
change, so no key is left without a sweeper. `late_uploads.py` covers the PUTs whose outcome is unknown.
"""

import asyncio
import contextlib
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from pathlib import Path

from expunge.errors import NotFoundError, UnavailableError
from expunge.services.readiness import Readiness
from expunge.services.store.late_uploads import LateUploads
from expunge.services.store.references import References, get_group
from expunge.storage.bucket.objects import SAFETY_CHECK_INTERVAL_SECONDS, Bucket, ProbeRefusedError
from expunge.storage.disk.durability import sync_path
from expunge.storage.objects.files import KEY_PATTERN
from expunge.storage.objects.interface import check_digest
from expunge.storage.objects.inventory import find_last_attempt_id
from expunge.storage.objects.protocol import UploadObject

# Exists in the node directory only while the store is stopped, and only if none of its PUTs had an unknown outcome.
CLEAN_SHUTDOWN_FILE_NAME = "uploads_finished"
_SHUTDOWN_TIMEOUT_SECONDS = 2


class BucketDirectory:
    def __init__(
        self, bucket: Bucket, references: References, is_swept: Readiness, node_directory: Path, delay_seconds: float
    ) -> None:
        # The keys that may exist, by group, as the sweeper expects them. The sizes are not used.
        self.sizes: dict[str, dict[str, int]] = defaultdict(dict)
        self.change_counts: Counter[str] = Counter()
        self.late_uploads = LateUploads(delay_seconds)
        self.last_listed_attempt_id = 0
        # The last failure of a write, a listing or a deletion.
        self._error = ""
        self._error_time = 0.0
        # The keys that a listing has not found or a read has not returned, for `BucketVerifier`.
        self.suspect_keys: set[str] = set()
        # By suspect key, why the bucket has failed the last read of `BucketVerifier`.
        self.read_errors: dict[str, str] = {}
        self._bucket = bucket
        self._references = references
        self._is_swept = is_swept
        self._shutdown_path = node_directory / CLEAN_SHUTDOWN_FILE_NAME
        # The previous process, perhaps on another disk, may have died during a PUT.
        self._may_follow_crash = True
        self._is_closed = False
        self._uploads: dict[asyncio.Task[None], str] = {}
        self._listed_node_names: set[str] = set()
        # The bucket has refused the probe of the listing that is due, and has been listed without one.
        self._is_listed_without_probe = False

    def open(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._shutdown_path.unlink()
            sync_path(str(self._shutdown_path.parent))
            self._may_follow_crash = False

    async def close(self) -> None:
        self._is_closed = True
        if self._uploads:
            await asyncio.wait(self._uploads, timeout=_SHUTDOWN_TIMEOUT_SECONDS)
        if not self.has_unfinished_uploads():
            with contextlib.suppress(OSError):  # Without the file, the next process only delays its first purge.
                self._shutdown_path.touch()

    def get_error(self) -> str:
        """See `PollSweep.bucket_error`."""
        return self._error or next(iter(self.read_errors.values()), "")

    def has_unfinished_uploads(self) -> bool:
        return bool(self._uploads) or self._may_follow_crash or self.late_uploads.has_unknown_outcome

    async def upload_object(self, request: UploadObject) -> None:
        await self._is_swept.wait()
        await asyncio.to_thread(check_digest, request.reference, request.data)
        if self._is_closed:
            raise UnavailableError("the store is stopping")
        key = request.reference.key
        # No await lies between this check and the registration of the upload, for which a later sweep waits.
        self._references.check_write(request.reference)
        self._add_key(key)
        upload = asyncio.create_task(self._write_object(key, request.data))
        self._uploads[upload] = key
        upload.add_done_callback(self._uploads.pop)
        await asyncio.shield(upload)

    async def _write_object(self, key: str, data: memoryview) -> None:
        with self._record_errors():
            await self._bucket.write(key, data, self._record_unknown_outcome)

    async def check_rules(self) -> None:
        """An expiration rule also deletes the objects of a cluster that writes nothing."""
        with contextlib.suppress(UnavailableError), self._record_errors():
            await self._bucket.check_rules()

    async def update_listing(self) -> bool:
        """List the bucket if that is due. After UnavailableError, no sweep is complete.

        Return False if the bucket refuses probes. A sweep then frees space, but is not complete either.
        """
        view = self._references.view
        node_names = {node.name for node in view.nodes}
        # Nothing is uploaded before a cluster's first attempt. A removed node may have died during a PUT.
        if (self._may_follow_crash and view.last_attempt_id > 0) or self._listed_node_names - node_names:
            self._record_unknown_outcome()
        self._may_follow_crash = False
        start_time = time.monotonic()
        is_listing_due = node_names != self._listed_node_names or self.late_uploads.is_listing_due(start_time)
        try:
            if self._error and start_time >= self._error_time + SAFETY_CHECK_INTERVAL_SECONDS:
                with self._record_errors():
                    await self._bucket.delete([])  # Checks the owner, a write and a deletion.
                self._error = ""
            if is_listing_due:
                await self._add_listed_keys(self._bucket.list_keys())
                self._listed_node_names, self._is_listed_without_probe = node_names, False
                self.late_uploads.record_listing(start_time, time.monotonic(), (view.leader_term, view.round))
        except ProbeRefusedError:
            if is_listing_due and not self._is_listed_without_probe:
                await self._add_listed_keys(self._bucket.list_keys_without_probe())
                self._is_listed_without_probe = True
            return False
        return True

    async def _add_listed_keys(self, listing: Awaitable[list[str]]) -> None:
        with self._record_errors():
            keys = list(filter(KEY_PATTERN.fullmatch, await listing))
        references = (item for group in self._references.groups.values() for item in group.by_key.values())
        self.suspect_keys |= {item.key for item in references if not item.node}.difference(keys)
        for key in keys:
            self._add_key(key)
        self.last_listed_attempt_id = find_last_attempt_id(keys)

    async def wait_for_operations(self, is_selected: Callable[[str], bool]) -> None:
        if uploads := [upload for upload, key in self._uploads.items() if is_selected(key)]:
            await asyncio.wait(uploads)

    async def delete(self, group: str, keys: Iterable[str]) -> None:
        keys = list(keys)
        with self._record_errors():
            await self._bucket.delete(keys)
        for key in keys:
            del self.sizes[group][key]
        self.change_counts[group] += 1

    @contextlib.contextmanager
    def _record_errors(self) -> Iterator[None]:
        try:
            yield
        except (UnavailableError, NotFoundError) as error:
            self._error, self._error_time = str(error), time.monotonic()
            if isinstance(error, NotFoundError):
                raise UnavailableError(f"the bucket does not exist: {error}") from error
            raise

    def _record_unknown_outcome(self) -> None:
        self.late_uploads.record_unknown_outcome(time.monotonic())

    def _add_key(self, key: str) -> None:
        self.sizes[get_group(key)][key] = 0
        self.change_counts[get_group(key)] += 1
