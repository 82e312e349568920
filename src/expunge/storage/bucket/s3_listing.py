"""Lists one directory of a bucket, with evidence that the listing is complete.

obstore parses an error document with status 200 as an empty last page, and does not expose the document. Any page may
be short, so no reply shows that it is the last. A listing is therefore complete only once it has reached a key after
the directory: in its parent, or else in the configured prefix. If that has none, an empty object is added at its end,
which belongs to no cluster and is never deleted.

That needs room and permission, and obstore rejects a page in which another program has a key such as `a//b`. In
these two cases, the directory is listed again with requests whose replies are parsed here (`s3_documents.py`). Each
distinct query needs a client of its own, so the other cases do not use them.

All of this relies on the order of the keys, so each page is checked for it.
"""

import asyncio
import itertools
import math
from collections.abc import Generator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING, Literal, NamedTuple

import obstore
from obstore.store import S3Store

from expunge.storage.bucket.s3_client import QUOTA_STATUSES, S3Error, translate_errors
from expunge.storage.bucket.s3_documents import fetch_document, get_key_prefix

if TYPE_CHECKING:
    from obstore import ObjectMeta

# The name of every directory starts with a hexadecimal digit.
END_KEY = "zz-end-of-listing"
_PAGE_SIZE = 1000
# How obstore reports a key that it cannot parse.
_INVALID_KEY_MESSAGE = "invalid path"


class _Request(NamedTuple):
    """The reply is one page of the keys after `offset`, all keys in `path`, or empty for a write."""

    kind: Literal["page", "documents", "write"]
    path: str
    offset: str | None = None


def list_directory(root_store: S3Store, directory: str, max_count: float = math.inf) -> list[str]:
    """Return the names below `directory`, or at least `max_count` of them. `root_store` has the configured prefix."""
    requests = _generate_requests(directory, max_count)
    request = next(requests)
    while True:
        reply: list[str] | S3Error = []
        try:
            with translate_errors():
                if request.kind == "page":
                    pages = obstore.list(root_store, request.path, offset=request.offset, chunk_size=_PAGE_SIZE)
                    reply = _get_keys(next(pages, []), request.offset)
                elif request.kind == "documents":
                    with ThreadPoolExecutor(1) as executor:  # The caller's thread may run an event loop.
                        listing = _list_from_documents(root_store, request.path, max_count)
                        reply = executor.submit(asyncio.run, listing).result()
                else:
                    obstore.put(root_store, request.path, b"")
        except S3Error as error:
            reply = error
        try:
            request = requests.throw(reply) if isinstance(reply, S3Error) else requests.send(reply)
        except StopIteration as result:
            return list(result.value)


async def list_directory_async(root_store: S3Store, directory: str) -> list[str]:
    """Unlike `list_directory` in a thread, this can be cancelled while the bucket stalls."""
    requests = _generate_requests(directory, math.inf)
    request = next(requests)
    while True:
        reply: list[str] | S3Error = []
        try:
            with translate_errors():
                if request.kind == "page":
                    pages = obstore.list(root_store, request.path, offset=request.offset, chunk_size=_PAGE_SIZE)
                    reply = _get_keys(await anext(pages, []), request.offset)
                elif request.kind == "documents":
                    reply = await _list_from_documents(root_store, request.path, math.inf)
                else:
                    await obstore.put_async(root_store, request.path, b"")
        except S3Error as error:
            reply = error
        try:
            request = requests.throw(reply) if isinstance(reply, S3Error) else requests.send(reply)
        except StopIteration as result:
            return list(result.value)


def check_key_order(keys: Sequence[str], offset: str | None = None) -> None:
    """Raise S3Error unless `keys` ascend from `offset`. In any other order, no key shows where a listing has ended."""
    for previous_key, key in itertools.pairwise([offset or "", *keys]):
        if previous_key > f"{key}/":  # obstore removes a trailing slash.
            raise S3Error(
                f"S3: the listing has {key!r} after {previous_key!r}. Expunge needs listings in ascending order of the"
                " keys' bytes, and the start-after parameter of ListObjectsV2"
            )


def _get_keys(page: "Sequence[ObjectMeta]", offset: str | None) -> list[str]:
    keys = [item["path"] for item in page]
    check_key_order(keys, offset)
    return keys


def _generate_requests(directory: str, max_count: float) -> Generator[_Request, list[str], list[str]]:
    try:
        keys = yield from _list_until_later_key(directory, max_count)
    except S3Error as error:
        if error.status not in QUOTA_STATUSES and _INVALID_KEY_MESSAGE not in str(error):
            raise
        keys = yield _Request("documents", directory)
    return [key.removeprefix(f"{directory}/") for key in keys if key.startswith(f"{directory}/")]


def _list_until_later_key(directory: str, max_count: float) -> Generator[_Request, list[str], list[str]]:
    prefix, parent = f"{directory}/", directory.rpartition("/")[0]
    keys: list[str] = []
    offset = f"{directory}."  # obstore removes a trailing slash, and "." is the character before it.
    for is_retry in (False, True):
        if is_retry:
            yield _Request("write", END_KEY)
        for path in ("", "") if is_retry else dict.fromkeys((parent, "")):
            page_size = _PAGE_SIZE
            while page_size >= _PAGE_SIZE and (page := (yield _Request("page", path, offset))):
                keys += [key for key in page if key.startswith(prefix) and key > offset]
                offset, page_size = max(offset, page[-1]), len(page)
                if len(keys) >= max_count or (offset > prefix and not offset.startswith(prefix)):
                    return keys
    raise S3Error(f"S3: the listing of {directory} is incomplete, because it lacks the key {END_KEY}")


async def _list_from_documents(root_store: S3Store, directory: str, max_count: float) -> list[str]:
    key_prefix, keys = get_key_prefix(root_store), list[str]()
    query = {"list-type": "2", "prefix": f"{key_prefix}{directory}/"}
    while True:
        document = await fetch_document(root_store, query, "ListBucketResult")
        page = [item.findtext("Key", "").removeprefix(key_prefix) for item in document.iterfind("Contents")]
        check_key_order(page, keys[-1] if keys else None)
        keys += [key for key in page if all(key.split("/"))]  # Expunge writes no key with an empty segment.
        token = document.findtext("NextContinuationToken")
        if len(keys) >= max_count or not (token or document.findtext("IsTruncated") == "true"):
            return keys
        if not token or token == query.get("continuation-token"):
            raise S3Error(f"S3: the listing of {directory} is incomplete, and has no new continuation token")
        query["continuation-token"] = token
