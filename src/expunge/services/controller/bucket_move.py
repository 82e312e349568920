"""Checks, at the first start with another `[cluster.s3]`, that the bucket has the objects of the control state.

The markers of `services/bucket_check.py` show a copy from before a stop, but a node that is killed writes none.
"""

import asyncio
import contextlib
from pathlib import Path

from expunge.config import ProcessSettings
from expunge.data.objects.checksums import matches_digest
from expunge.errors import RolledBackError
from expunge.recovery.evidence import OldState
from expunge.services.bucket_check import MARKER_FILE_NAME
from expunge.storage.bucket.objects import Bucket
from expunge.storage.disk.durability import replace_file
from expunge.storage.objects.backends import open_bucket
from expunge.training.manifests import decode_manifest

# In the node's directory. It names the bucket with which this controller last saw the cluster run.
LOCATION_FILE_NAME = "bucket-location"
_CONCURRENT_READ_COUNT = 32


class BucketMoveCheck:
    def __init__(self, settings: ProcessSettings) -> None:
        self._settings = settings
        s3 = settings.config.cluster.s3
        self._location = f"s3://{s3.bucket}/{s3.prefix} at {s3.endpoint}" if s3 else ""
        self._previous_location = ""
        with contextlib.suppress(OSError):
            self._previous_location = self._get_path().read_text(errors="replace") if s3 else ""

    async def check_objects(self, state: OldState) -> None:
        """Raise RolledBackError for an outdated copy. In the previous bucket, a lost object stops no erasure."""
        bucket = None if self._previous_location in ("", self._location) else open_bucket(self._settings)
        if bucket and (missing_keys := await _find_missing_keys(bucket, state)):
            raise RolledBackError(
                f"{self._location} lacks {len(missing_keys):,} object(s), such as {min(missing_keys)}, so it is an"
                f" outdated copy of {self._previous_location}. Stop every node, delete {MARKER_FILE_NAME} in each"
                " data directory, and copy the previous bucket again or return to it. If it is lost, run `expunge"
                " restore`."
            )
        self.record_location()

    def record_location(self) -> None:
        if self._location != self._previous_location:
            self._previous_location = self._location
            with contextlib.suppress(OSError):  # A full disk must not prevent an election.
                replace_file(str(self._get_path()), self._location.encode(), should_sync=True)

    def _get_path(self) -> Path:
        return Path(self._settings.node_directory, LOCATION_FILE_NAME)


async def _find_missing_keys(bucket: Bucket, state: OldState) -> set[str]:
    """Models and checkpoints can be recomputed, so only manifests and objects with records count."""
    present_keys, required_keys = set(await bucket.list_keys()), set(state.list_root_keys())
    references = [item for shard in state.shards if (item := shard.record.manifest) and item.key in present_keys]
    for start in range(0, len(references), _CONCURRENT_READ_COUNT):
        group = references[start : start + _CONCURRENT_READ_COUNT]
        contents = await asyncio.gather(*(bucket.read(item.key, 0, item.size) for item in group))
        for reference, data in zip(group, contents, strict=True):
            if matches_digest(data, reference.digest):
                manifest = decode_manifest(data, reference.key)
                required_keys.update(item.key for item in manifest.list_irreplaceable_objects())
            else:
                present_keys.discard(reference.key)
    return required_keys - present_keys
