"""Checks, with a few temporary objects, each behavior of an S3 service on which Expunge relies.

`objects.py` checks versioning and replication, which an archive's bucket may have. Expunge needs neither DeleteObjects,
multipart uploads nor conditional writes.
"""

import asyncio
import contextlib
import logging
from secrets import token_hex

import obstore
from obstore.store import S3Store

from expunge.config import S3Config
from expunge.errors import InvalidInputError, NotFoundError, UnavailableError
from expunge.storage.bucket.rules import find_expiration_error
from expunge.storage.bucket.s3_client import create_store, delete_keys, format_url, translate_errors, watch_store

logger = logging.getLogger(__name__)

# An outage of the bucket delays a start by this.
REQUEST_TIMEOUT_SECONDS = 2
# In ascending order of their bytes, which is not the order of a file system's walk, of numbers or of a locale.
_KEYS = ["10", "9", "a-b", "a/b", "a/c", "a0", "a_b", "b"]
_WRITE_ORDER = (4, 7, 1, 5, 0, 3, 6, 2)


async def check_bucket_features(section: str, config: S3Config) -> None:
    """Raise InvalidInputError if the bucket of `[cluster.SECTION]` lacks a feature. An outage only logs a warning."""
    store = create_store(config, f"feature-check-{token_hex(8)}", REQUEST_TIMEOUT_SECONDS, retry_timeout_seconds=0)
    written_keys: list[str] = []
    try:
        with translate_errors():
            feature = await _find_missing_feature(store, written_keys)
    except NotFoundError:
        feature = "reads that find an object as soon as its PUT has returned"
    except UnavailableError as error:
        logger.warning("cannot check the bucket of [cluster.%s]: %s", section, error)
        return
    finally:
        with contextlib.suppress(UnavailableError):
            await delete_keys(store, written_keys)
    if feature:
        raise InvalidInputError(
            f"[cluster.{section}] {format_url(config)} lacks a feature that Expunge needs: {feature}"
        )
    # Each store checks the rules of [cluster.s3] while it runs.
    if section == "ledger_archive" and (rule_error := await ArchiveRuleCheck(config).find_error()):
        raise InvalidInputError(f"[cluster.ledger_archive] {format_url(config)} would lose erasures. {rule_error}")


class ArchiveRuleCheck:
    """An erasure that has expired from the archive would be missing in a restore."""

    def __init__(self, config: S3Config) -> None:
        self._get_store = watch_store(config, "")
        self._error: str | None = None

    async def find_error(self) -> str | None:
        """Return an error message if a rule expires the archive. A failed request keeps the last result."""
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                self._error = await find_expiration_error(self._get_store(), "ledger-")
        except (UnavailableError, TimeoutError) as failure:
            logger.warning("cannot check the rules of [cluster.ledger_archive]: %r", failure)
        return self._error


async def _find_missing_feature(store: S3Store, written_keys: list[str]) -> str | None:
    """Keeps the keys that remain to be deleted in `written_keys`."""

    async def list_keys(offset: str | None = None) -> list[str]:
        if keys := [item["path"] for item in await obstore.list(store, offset=offset).collect_async()]:
            return keys
        raise UnavailableError("the listing is empty, which is how obstore parses an error document with status 200")

    async def write_object(key: str, data: bytes) -> None:
        await obstore.put_async(store, key, data)
        written_keys.append(key)

    for index in _WRITE_ORDER:
        await write_object(_KEYS[index], b"first")
    await obstore.put_async(store, _KEYS[0], b"second")
    if bytes(await (await obstore.get_async(store, _KEYS[0])).bytes_async()) != b"second":
        return "reads that return the last PUT of a key"
    if sorted(keys := await list_keys()) != _KEYS:
        return "listings that have an object as soon as its PUT has returned"
    if keys != _KEYS:
        return "listings in ascending order of the keys' bytes"
    if await list_keys(offset=_KEYS[3]) != _KEYS[4:]:
        return "the start-after parameter of ListObjectsV2"
    entries = await obstore.list_with_delimiter_async(store)
    if any("/" in item["path"] for item in entries["objects"]):
        return "the delimiter parameter of ListObjectsV2"
    try:
        if bytes(await obstore.get_range_async(store, _KEYS[0], start=1, length=3)) != b"eco":
            return "the Range header of GET"
    except obstore.exceptions.BaseError as error:
        if "non-partial response" not in str(error):
            raise
        return "the Range header of GET"
    await delete_keys(store, _KEYS[:1])
    if _KEYS[0] in await list_keys():
        return "listings that lack an object as soon as its DELETE has returned"
    with contextlib.suppress(NotFoundError), translate_errors():
        await obstore.get_async(store, _KEYS[0])
        return "reads that fail as soon as an object's DELETE has returned"
    return None
