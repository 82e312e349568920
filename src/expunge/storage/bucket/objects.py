"""The objects of one cluster in an S3 bucket."""

import asyncio
import contextlib
import logging
import math
import random
import time
import uuid
from collections.abc import Awaitable, Callable, Sequence
from http import HTTPStatus

import obstore
from obstore.store import S3Store

from expunge.config import S3Config
from expunge.errors import NotFoundError, UnavailableError
from expunge.storage.bucket import s3_client
from expunge.storage.bucket.rules import find_expiration_error, find_replication_error
from expunge.storage.bucket.s3_client import QUOTA_STATUSES, S3Error, delete_keys, translate_errors, watch_store
from expunge.storage.bucket.s3_listing import check_key_order, list_directory_async

logger = logging.getLogger(__name__)

SAFETY_CHECK_INTERVAL_SECONDS = 10
# Services limit the rate of requests for a bucket's configuration. A bucket with a rule gets the shorter interval.
RULE_CHECK_INTERVAL_SECONDS = 60
# Writes and deletions wait for the check.
RULE_CHECK_TIMEOUT_SECONDS = 5
# The timeout of a transfer grows with its size at this rate.
MIN_BYTES_PER_SECOND = 1e6
# obstore has one timeout for all requests of a client, so asyncio.timeout bounds each transfer instead.
_DISABLED_TIMEOUT_SECONDS = 86400
# The client errors after which a PUT was not applied, and a repetition may succeed.
_TRANSIENT_STATUSES = (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)
TRANSIENT_ERROR_CODES = ("RequestTimeout", "OperationAborted")
# The keys of empty, temporary objects. They sort after every other key of a cluster.
_PROBE_KEY_PREFIX = "versioning-check-"


def compute_transfer_timeout(size: int) -> float:
    """Return the seconds within which a read or a write of `size` bytes ends, retries included."""
    return s3_client.RETRY_TIMEOUT_SECONDS + _compute_request_timeout(size)


def _compute_request_timeout(size: int) -> float:
    return s3_client.REQUEST_TIMEOUT_SECONDS + size / MIN_BYTES_PER_SECOND


class ProbeRefusedError(S3Error):
    """The bucket refuses even an empty object, as it does at its quota. It may still list and delete."""


async def _write_probe(store: S3Store) -> tuple[str, str | None]:
    """Return the key and the version id of a new probe."""
    key = _PROBE_KEY_PREFIX + uuid.uuid4().hex
    try:
        with translate_errors():
            return key, (await obstore.put_async(store, key, b""))["version"]
    except S3Error as error:
        if error.status in QUOTA_STATUSES:
            raise ProbeRefusedError(str(error), error.status, error.error_code) from error
        raise


class Bucket:
    """Every method raises UnavailableError if the bucket does not answer."""

    def __init__(
        self,
        config: S3Config,
        prefix_name: str,
        check_claim: Callable[[], Awaitable[None]] | None = None,
        replicates_deletions: bool = False,
    ) -> None:
        """`check_claim` precedes writes and deletions, at most every SAFETY_CHECK_INTERVAL_SECONDS."""
        self._replicates_deletions = replicates_deletions
        self._check_claim = check_claim
        self._prefix_name = prefix_name
        self._get_store = watch_store(config, prefix_name)
        self._get_root_store = watch_store(config, "")
        self._get_read_store = watch_store(config, prefix_name, _DISABLED_TIMEOUT_SECONDS)
        # obstore's own retries would hide a PUT whose outcome is unknown.
        self._get_write_store = watch_store(config, prefix_name, _DISABLED_TIMEOUT_SECONDS, retry_timeout_seconds=0)
        self._safety_check_lock = asyncio.Lock()
        self._safety_check_time = -math.inf
        # Why the last check found the bucket versioned. Each check leaves a version there.
        self._versioning_error: str | None = None
        # The keys that were deleted while no probe could show that the bucket keeps no versions.
        self._unconfirmed_keys: set[str] = set()
        self._rule_check_time = -math.inf
        self._rule_error: str | None = None

    async def write(self, key: str, data: memoryview, report_unknown_outcome: Callable[[], None]) -> None:
        """Call `report_unknown_outcome` for each failed PUT that may still be applied, even if a retry succeeds."""
        await self._check_safety()
        retry_deadline = time.monotonic() + s3_client.RETRY_TIMEOUT_SECONDS
        backoff_seconds = s3_client.INITIAL_BACKOFF_SECONDS
        while True:
            try:
                with translate_errors():
                    async with asyncio.timeout(_compute_request_timeout(len(data))):
                        # The parts of an abandoned multipart upload are not listed, so no sweep would remove them.
                        await obstore.put_async(self._get_write_store(), key, data, use_multipart=False)
                return
            except S3Error as error:
                is_client_error = error.status // 100 == 4
                # A 503 without the error code may come from a proxy that has forwarded the request.
                if not is_client_error and error.error_code != "SlowDown":
                    report_unknown_outcome()
                is_transient = error.status in _TRANSIENT_STATUSES or error.error_code in TRANSIENT_ERROR_CODES
                if (is_client_error and not is_transient) or time.monotonic() + backoff_seconds > retry_deadline:
                    raise
            await asyncio.sleep(random.uniform(backoff_seconds / 2, backoff_seconds))
            backoff_seconds = min(2 * backoff_seconds, s3_client.MAX_BACKOFF_SECONDS)

    async def read(self, key: str, offset: int, size: int) -> memoryview:
        """Return up to `size` bytes from `offset`, or raise NotFoundError."""
        try:
            with translate_errors():
                async with asyncio.timeout(compute_transfer_timeout(size)):
                    # HTTP has no empty range, and a HEAD response cannot tell NoSuchKey from NoSuchBucket.
                    data = await obstore.get_range_async(self._get_read_store(), key, start=offset, length=max(size, 1))
        except S3Error as error:
            if error.status != HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE:
                raise
            return memoryview(b"")  # The object ends before `offset`.
        return memoryview(data)[:size]

    async def list_keys(self) -> list[str]:
        """obstore parses an error document with status 200 as an empty last page, so a listing must reach a probe."""
        probe_key, _ = await _write_probe(self._get_store())
        try:
            with translate_errors():
                keys = [
                    item["path"] async for page in obstore.list(self._get_store(), chunk_size=1000) for item in page
                ]
        finally:
            await delete_keys(self._get_store(), [probe_key])
        check_key_order(keys)
        if probe_key not in keys:
            raise S3Error(f"S3: the listing of {len(keys)} keys is incomplete, because it lacks {probe_key=}")
        return [key for key in keys if not key.startswith(_PROBE_KEY_PREFIX)]

    async def list_keys_without_probe(self) -> list[str]:
        """For use after ProbeRefusedError."""
        return await list_directory_async(self._get_root_store(), self._prefix_name)

    async def delete(self, keys: Sequence[str]) -> None:
        """Delete `keys`, some of which may be absent. After ProbeRefusedError, versions of them may remain."""
        try:
            await self._check_safety()
        except ProbeRefusedError:
            if self._versioning_error or not (new_keys := list(set(keys) - self._unconfirmed_keys)):
                raise
            await delete_keys(self._get_store(), new_keys)  # This may make room for the probe.
            self._unconfirmed_keys.update(new_keys)
            await self._check_safety()
        await delete_keys(self._get_store(), keys, is_verified=True)
        self._unconfirmed_keys.difference_update(keys)

    async def check_rules(self) -> None:
        """Raise UnavailableError if a rule copies or expires the objects. This writes nothing."""
        if time.monotonic() >= self._rule_check_time + RULE_CHECK_INTERVAL_SECONDS:
            await self._check_rules()
        if self._rule_error:
            raise UnavailableError(self._rule_error)

    async def _check_safety(self) -> None:
        async with self._safety_check_lock:
            if time.monotonic() >= self._safety_check_time + SAFETY_CHECK_INTERVAL_SECONDS:
                if self._check_claim is not None:
                    await self._check_claim()
                self._versioning_error = await find_versioning_error(self._get_store())
                if self._rule_error or time.monotonic() >= self._rule_check_time + RULE_CHECK_INTERVAL_SECONDS:
                    await self._check_rules()
                self._safety_check_time = time.monotonic()
        if error := self._versioning_error or self._rule_error:
            raise UnavailableError(error)

    async def _check_rules(self) -> None:
        """A failed request keeps the last result, because the objects may be available without the configuration."""
        store = self._get_store()
        try:
            async with asyncio.timeout(RULE_CHECK_TIMEOUT_SECONDS):
                error = await find_expiration_error(store)
                if not error and not self._replicates_deletions:
                    error = await find_replication_error(store)
        except (UnavailableError, TimeoutError) as failure:
            logger.warning("cannot check the rules of the bucket: %r", failure)
        else:
            self._rule_error, self._rule_check_time = error, time.monotonic()


async def find_versioning_error(store: S3Store) -> str | None:
    """Return an error message if a deleted object stays readable, because no purge could then be true (P8).

    A version id alone proves nothing: some services return one although they keep no versions.
    """
    key, version = await _write_probe(store)
    await delete_keys(store, [key])
    if version in (None, "null"):
        return None
    with contextlib.suppress(NotFoundError):
        try:
            with translate_errors():
                await obstore.get_async(store, key, options={"version": str(version)})
        except S3Error as error:
            if error.status != HTTPStatus.FORBIDDEN:
                raise
            return f"S3: the bucket returns version ids; turn versioning off, or allow s3:GetObjectVersion ({error})"
        return "S3: the bucket keeps deleted objects as versions; turn versioning off"
    return None
