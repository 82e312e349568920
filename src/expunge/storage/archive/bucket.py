"""The S3 backend of the ledger archive. It holds no records, so its bucket may be versioned."""

import contextlib
from collections.abc import Iterator

import obstore

from expunge.config import S3Config
from expunge.errors import NotFoundError, UnavailableError
from expunge.storage.bucket.s3_client import delete_keys, translate_errors, watch_store
from expunge.storage.bucket.s3_listing import list_directory_async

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
        with _raise_unavailable():
            await obstore.put_async(self._get_store(), key, data, use_multipart=False)

    async def read_file(self, key: str) -> bytes:
        with _raise_unavailable():
            return bytes(await (await obstore.get_async(self._get_store(), key)).bytes_async())

    async def list_names(self, directory: str) -> list[str]:
        with _raise_unavailable():
            return await list_directory_async(self._get_root_store(), f"{self._prefix}/{directory}")

    async def delete_files(self, keys: list[str]) -> None:
        await delete_keys(self._get_store(), keys)


@contextlib.contextmanager
def _raise_unavailable() -> Iterator[None]:
    """A listed file is absent if it has been compacted since, and a new listing then finds its successor."""
    try:
        with translate_errors():
            yield
    except NotFoundError as error:
        raise UnavailableError(str(error)) from error
