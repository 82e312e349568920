"""The S3 backend of the ledger archive. It holds no records, so its bucket may be versioned."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import obstore

from expunge.config import S3Config
from expunge.errors import NotFoundError, UnavailableError
from expunge.storage.bucket.objects import TRANSIENT_ERROR_CODES
from expunge.storage.bucket.s3_client import (
    INITIAL_BACKOFF_SECONDS,
    S3Error,
    delete_keys,
    translate_errors,
    watch_store,
)
from expunge.storage.bucket.s3_listing import list_directory_async

Result = TypeVar("Result")

# For each request, since an operation can have thousands. After this time the caller reports the outage, and repeats
# the operation without a limit.
RETRY_TIMEOUT_SECONDS = 5


class BucketFiles:
    """Implements ArchiveFiles."""

    def __init__(self, config: S3Config, prefix: str) -> None:
        self._get_store = watch_store(config, prefix, retry_timeout_seconds=RETRY_TIMEOUT_SECONDS)
        self._get_root_store = watch_store(config, "", retry_timeout_seconds=RETRY_TIMEOUT_SECONDS)
        self._prefix = prefix

    async def create_directory(self, directory: str) -> None:
        """A bucket has no directories."""

    async def write_file(self, key: str, data: bytes) -> None:
        await _send_request(lambda: obstore.put_async(self._get_store(), key, data, use_multipart=False))

    async def read_file(self, key: str) -> bytes:
        async def read_object() -> bytes:
            return bytes(await (await obstore.get_async(self._get_store(), key)).bytes_async())

        return await _send_request(read_object)

    async def list_names(self, directory: str) -> list[str]:
        return await _send_request(lambda: list_directory_async(self._get_root_store(), f"{self._prefix}/{directory}"))

    async def delete_files(self, keys: list[str]) -> None:
        await _send_request(lambda: delete_keys(self._get_store(), keys))


async def _send_request(send: Callable[[], Awaitable[Result]]) -> Result:
    """obstore retries by the HTTP status, and this by the transient error codes that come with a client error's."""
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while True:
        try:
            with translate_errors():
                return await send()
        except NotFoundError as error:
            # A listed file is absent if it has been compacted since, and a new listing then finds its successor.
            raise UnavailableError(str(error)) from error
        except S3Error as error:
            if error.error_code not in TRANSIENT_ERROR_CODES or time.monotonic() > deadline:
                raise
        await asyncio.sleep(INITIAL_BACKOFF_SECONDS)
