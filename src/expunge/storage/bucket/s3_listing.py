"""Lists one directory of a bucket, with evidence that the listing is complete.

obstore parses an error document with status 200 as an empty last page, and does not expose the document. Any page may
be short, so no reply shows that it is the last. A listing is therefore complete only once it has reached a key after
the directory: in its parent, or else in the configured prefix. If that has none, an empty object is added at its end,
which belongs to no cluster and is never deleted.

That may need permission to write, and obstore rejects a page in which another program has a key such as `a//b`. In
these two cases, weaker evidence suffices, which a short page and two error documents can imitate:

- A request that starts before the directory's last known key returns no later one.
- The entries of an ancestor do not include the directory.

All of this relies on the order of the keys, so each page is checked for it.
"""

import itertools
import math
from collections.abc import Generator, Sequence
from http import HTTPStatus
from typing import TYPE_CHECKING, Literal, NamedTuple

import obstore
from obstore.store import S3Store

from expunge.storage.bucket.s3_client import S3Error, translate_errors

if TYPE_CHECKING:
    from obstore import ListResult, ObjectMeta

# The name of every directory starts with a hexadecimal digit.
END_KEY = "zz-end-of-listing"
_PAGE_SIZE = 1000
# How obstore reports a key that it cannot parse.
_INVALID_KEY_MESSAGE = "invalid path"


class _Request(NamedTuple):
    """The reply is one page of the keys after `offset`, the entries directly in `path`, or empty for a write."""

    kind: Literal["page", "entries", "write"]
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
                elif request.kind == "entries":
                    reply = _get_entries(obstore.list_with_delimiter(root_store, request.path))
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
                elif request.kind == "entries":
                    reply = _get_entries(await obstore.list_with_delimiter_async(root_store, request.path))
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


def _get_entries(result: "ListResult[Sequence[ObjectMeta]]") -> list[str]:
    return [*(f"{prefix}/" for prefix in result["common_prefixes"]), *(item["path"] for item in result["objects"])]


def _generate_requests(directory: str, max_count: float) -> Generator[_Request, list[str], list[str]]:
    try:
        keys = yield from _list_until_later_key(directory, max_count)
    except S3Error as error:
        if error.status != HTTPStatus.FORBIDDEN and _INVALID_KEY_MESSAGE not in str(error):
            raise
        keys = yield from _list_until_repeated_key(directory, max_count)
        if not keys and not (yield from _is_absent(directory)):
            raise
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


def _list_until_repeated_key(directory: str, max_count: float) -> Generator[_Request, list[str], list[str]]:
    """Return no key if a reply is empty."""
    keys: list[str] = []
    while page := (yield _Request("page", directory, keys[-2] if len(keys) > 1 else None)):
        later_keys = [key for key in page if not keys or key > keys[-1]]
        keys += later_keys
        if not later_keys or len(keys) >= max_count:
            return keys
    return []


def _is_absent(directory: str) -> Generator[_Request, list[str], bool]:
    while directory:
        parent = directory.rpartition("/")[0]
        if entries := (yield _Request("entries", parent)):
            # After a full page, an error document may have ended the listing.
            is_complete = len(entries) % _PAGE_SIZE != 0 or max(entries) > f"{directory}/"
            return is_complete and f"{directory}/" not in entries
        directory = parent
    return False
