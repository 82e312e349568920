"""The client of the `s3` object store. Durable objects lie in a bucket; caches and checkpoints stay on the nodes.

A store process uploads each object, so that it can refuse the writes of closed attempts and its sweep can wait for the
uploads in progress. Reads go to the bucket directly. If that fails or is late, a model is read from the nodes, which
keep copies (`services/store/model_copies.py`).
"""

from collections.abc import Sequence

from expunge.config import NodeConfig
from expunge.data.objects.checksums import matches_digest
from expunge.errors import AttemptClosedError, NotFoundError, ObjectUnavailableError, UnavailableError
from expunge.formats import ObjectReference, is_model_key
from expunge.storage.bucket.objects import Bucket, compute_transfer_timeout
from expunge.storage.objects.client import EXPECTED_BYTES_PER_SECOND, ObjectClient, ObjectLostError
from expunge.storage.objects.protocol import ObjectRange, UploadObject
from expunge.transport.quorum import QuorumError, gather_quorum
from expunge.transport.rpc import RpcPool

_UPLOAD_HEDGE_SECONDS = 5
# A second upload competes with the first for bandwidth, so the hedge delay grows with the size at this rate.
_HEDGE_BYTES_PER_SECOND = 4e6
_MAX_UPLOADER_COUNT = 2
# The search for a copy of a model may ask every node, so it starts only after an unusually long read.
_MODEL_HEDGE_SECONDS = 0.5
_REPORT_TIMEOUT_SECONDS = 0.5


class BucketReadError(ObjectUnavailableError):
    """The bucket has refused or failed a read, so the object may still exist."""


class S3ObjectStore(ObjectClient):
    def __init__(
        self, pool: RpcPool, node: NodeConfig, node_directory: str, nodes: Sequence[NodeConfig], bucket: Bucket
    ) -> None:
        super().__init__(pool, node, node_directory, nodes)
        self._bucket = bucket

    async def _write_durable(self, reference: ObjectReference, data: memoryview) -> None:
        nodes = sorted(self._rank_nodes(reference.key), key=lambda node: node != self._node)
        nodes = self._pool.peers.sort_nodes(nodes, "store")
        timeout_seconds = compute_transfer_timeout(reference.size)
        try:
            await gather_quorum(
                lambda node: self._call(node, UploadObject(reference, data), reference.size, timeout_seconds),
                nodes[:_MAX_UPLOADER_COUNT],
                required_count=1,
                initial_count=1,
                hedge_seconds=_UPLOAD_HEDGE_SECONDS + reference.size / _HEDGE_BYTES_PER_SECOND,
            )
        except QuorumError as quorum_error:
            is_closed = any(isinstance(error, AttemptClosedError) for error in quorum_error.errors)
            raise (AttemptClosedError if is_closed else UnavailableError)(f"{reference.key}: {quorum_error}") from None

    async def _read_durable(self, object_range: ObjectRange) -> memoryview:
        if not is_model_key(object_range.key):
            return await self._read_from_bucket(object_range)

        async def read_source(is_bucket: bool) -> memoryview | ObjectLostError:
            if not is_bucket:
                return await self._read_from_peers(object_range, "")
            try:
                return await self._read_from_bucket(object_range)
            except ObjectLostError as error:
                return error  # A copy must not hide the loss, and a swept model has none.

        hedge_seconds = _MODEL_HEDGE_SECONDS + object_range.size / EXPECTED_BYTES_PER_SECOND
        try:
            result, *_ = await gather_quorum(
                read_source, [True, False], required_count=1, initial_count=1, hedge_seconds=hedge_seconds
            )
        except QuorumError as quorum_error:
            errors = quorum_error.errors
            raise next((error for error in errors if isinstance(error, BucketReadError)), quorum_error) from None
        if isinstance(result, ObjectLostError):
            raise result
        return result

    async def _read_from_bucket(self, object_range: ObjectRange) -> memoryview:
        try:
            return await self.read_bucket_range(object_range)
        except (ObjectLostError, BucketReadError):
            await self._report_corrupt_copy(object_range.key, _REPORT_TIMEOUT_SECONDS)
            raise

    async def read_bucket_range(self, object_range: ObjectRange) -> memoryview:
        """Return verified bytes from the bucket alone. A failure is not reported to this node's store."""
        try:
            data = await self._bucket.read(object_range.key, object_range.offset, object_range.size)
        except NotFoundError:
            raise ObjectLostError(f"{object_range.key} is not in the bucket") from None
        except UnavailableError as error:
            raise BucketReadError(f"{object_range.key}: {error}") from error
        if not await self._hash_bytes(matches_digest, data, object_range.digest):
            raise ObjectLostError(f"{object_range.key} in the bucket does not match its digest")
        return data
