"""Empty objects with random names, which no earlier copy of the bucket has. See `services/bucket_check.py`.

PREFIX/FINGERPRINT-probes/RANDOM     exists while a node checks that a peer sees its bucket
PREFIX/FINGERPRINT-markers/RANDOM    is never deleted, because a node may return to a snapshot that names it
"""

import contextlib
from collections.abc import AsyncIterator
from secrets import token_hex

import obstore

from expunge.config import S3Config, Secrets
from expunge.errors import NotFoundError, UnavailableError
from expunge.storage.bucket.prefixes import format_key_fingerprint
from expunge.storage.bucket.s3_client import delete_keys, format_url, translate_errors, watch_store


class BucketProbes:
    """Every method raises UnavailableError if the bucket does not answer."""

    def __init__(self, config: S3Config, secrets: Secrets, timeout_seconds: float) -> None:
        self.url = format_url(config)
        self._fingerprint = format_key_fingerprint(secrets)
        self._get_store = watch_store(config, "", timeout_seconds, retry_timeout_seconds=0)

    @contextlib.asynccontextmanager
    async def create_probe(self) -> AsyncIterator[str]:
        name = token_hex(16)
        key = f"{self._fingerprint}-probes/{name}"
        try:
            await self._write_object(key)
            yield name
        finally:
            with contextlib.suppress(UnavailableError):
                await delete_keys(self._get_store(), [key])

    async def has_probe(self, name: str) -> bool:
        return await self._has_object(f"{self._fingerprint}-probes/{name}")

    async def create_marker(self) -> str:
        name = token_hex(16)
        await self._write_object(f"{self._fingerprint}-markers/{name}")
        return name

    async def has_marker(self, name: str) -> bool:
        return await self._has_object(f"{self._fingerprint}-markers/{name}")

    async def _write_object(self, key: str) -> None:
        with translate_errors():
            await obstore.put_async(self._get_store(), key, b"")

    async def _has_object(self, key: str) -> bool:
        try:
            with translate_errors():
                await obstore.get_async(self._get_store(), key)
        except NotFoundError:
            return False
        return True
