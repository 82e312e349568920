"""Lists one directory of a bucket, with proof that the listing is complete.

obstore parses an error document with status 200 as an empty last page, and does not expose the document. A listing
therefore starts at the directory, is not limited to it, and is complete only once it has returned a later key. If the
configured prefix has none, an empty object is added at its end, which belongs to no cluster and is never deleted.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

import obstore
from obstore.store import S3Store

from expunge.storage.s3_client import S3Error, translate_errors

# The name of every directory starts with a hexadecimal digit.
END_KEY = "zz-end-of-listing"


@dataclass
class _Listing:
    directory: str
    max_count: float = math.inf
    names: list[str] = field(default_factory=list)

    def get_offset(self) -> str:
        """obstore removes a trailing slash, and "." is the character before it."""
        return f"{self.directory}."

    def add_keys(self, keys: Iterable[str]) -> bool:
        """Return whether `names` is complete."""
        prefix = f"{self.directory}/"
        for key in keys:
            if key.startswith(prefix):
                self.names.append(key.removeprefix(prefix))
            elif key > prefix:
                return True
        return len(self.names) >= self.max_count

    def create_error(self) -> S3Error:
        return S3Error(f"S3: the listing of {self.directory} is incomplete, because it lacks the key {END_KEY}")


def list_directory(root_store: S3Store, directory: str, max_count: float = math.inf) -> list[str]:
    """Return the names below `directory`, or at least `max_count` of them. `root_store` has the configured prefix."""
    with translate_errors():
        for is_retry in (False, True):
            if is_retry:
                obstore.put(root_store, END_KEY, b"")
            listing = _Listing(directory, max_count)
            for page in obstore.list(root_store, offset=listing.get_offset()):
                if listing.add_keys(item["path"] for item in page):
                    return listing.names
    raise listing.create_error()


async def list_directory_async(root_store: S3Store, directory: str) -> list[str]:
    """Unlike `list_directory` in a thread, this can be cancelled while the bucket stalls."""
    with translate_errors():
        for is_retry in (False, True):
            if is_retry:
                await obstore.put_async(root_store, END_KEY, b"")
            listing = _Listing(directory)
            async for page in obstore.list(root_store, offset=listing.get_offset()):
                if listing.add_keys(item["path"] for item in page):
                    return listing.names
    raise listing.create_error()
