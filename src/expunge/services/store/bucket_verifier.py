"""Finds out whether the objects that a listing or a read has missed in the bucket are lost or unreadable."""

import time

from expunge.errors import UnavailableError
from expunge.services.store.bucket_directory import BucketDirectory
from expunge.services.store.references import References, get_group
from expunge.services.store.repairer import Repairer
from expunge.storage.objects.client import ObjectLostError
from expunge.storage.objects.protocol import get_whole_range
from expunge.storage.objects.s3 import BucketReadError, S3ObjectStore

# A lost or unreadable object is read again at this interval, since the operator may put it back.
RECHECK_INTERVAL_SECONDS = 10


class BucketVerifier:
    def __init__(
        self, directory: BucketDirectory, references: References, objects: S3ObjectStore, repairer: Repairer
    ) -> None:
        """Others add to `directory.suspect_keys`. A key leaves it once it is readable or unreferenced."""
        self._suspect_keys = directory.suspect_keys
        self._read_errors = directory.read_errors
        self._references = references
        self._objects = objects
        self._repairer = repairer
        self._recheck_times: dict[str, float] = {}

    async def verify_keys(self) -> None:
        now = time.monotonic()
        self._recheck_times = {key: due_time for key, due_time in self._recheck_times.items() if due_time > now}
        for key in self._suspect_keys - self._recheck_times.keys():
            self._recheck_times[key] = time.monotonic() + RECHECK_INTERVAL_SECONDS
            try:
                await self._verify_key(key)
            except BucketReadError as error:
                self._read_errors[key] = str(error)
                continue
            except UnavailableError:
                pass  # A manifest of the key's group is lost or damaged.
            self._read_errors.pop(key, None)

    async def _verify_key(self, key: str) -> None:
        group = self._references.get_group(get_group(key))
        if key not in group.by_key:
            await group.read_manifests(self._objects)
        reference = group.by_key.get(key)
        try:
            if reference and reference.node:
                await self._objects.get(reference)
            elif reference:  # A node's copy of a model says nothing about the bucket.
                await self._objects.read_bucket_range(get_whole_range(reference))
        except ObjectLostError:
            self._repairer.record_lost_key(key)
        else:
            self._suspect_keys.discard(key)
            self._repairer.clear_lost_key(key)
