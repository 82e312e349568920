"""A copy of the cluster's identity in the bucket, from which a restore onto empty disks takes the founding model."""

import logging

import msgspec

from expunge.errors import ExpungeError, NotFoundError
from expunge.formats import ClusterIdentity
from expunge.storage.bucket.objects import Bucket

logger = logging.getLogger(__name__)

IDENTITY_FILE_NAME = "identity.json"
_MAX_FILE_BYTES = 1024**2


async def write_bucket_identity(bucket: Bucket, identity: ClusterIdentity) -> bool:
    """Return whether the write has succeeded. A failure must not stop the sweep."""
    data = memoryview(msgspec.json.encode(identity))
    try:
        await bucket.write(IDENTITY_FILE_NAME, data, report_unknown_outcome=lambda: None)
    except ExpungeError as error:
        logger.error("cannot save %s in the bucket: %s", IDENTITY_FILE_NAME, error)
        return False
    return True


async def read_bucket_identity(bucket: Bucket) -> ClusterIdentity | None:
    """Return None if the copy is damaged or absent. Releases through 0.5.0 wrote none."""
    try:
        return msgspec.json.decode(await bucket.read(IDENTITY_FILE_NAME, 0, _MAX_FILE_BYTES), type=ClusterIdentity)
    except (NotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return None
