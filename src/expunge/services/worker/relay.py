"""Everything that `worker_token` permits. Each store answers these calls, and a worker connects to nothing else.

A worker therefore needs no credential for the controllers, the grantors, the ledger, the metadata store or the bucket.
"""

import asyncio
from collections.abc import Callable
from typing import Any

from expunge import protocol
from expunge.config import ProcessSettings
from expunge.errors import ForbiddenError
from expunge.formats import ObjectReference, parse_shard_group
from expunge.protocol import Reply, Request
from expunge.services.agent.client import AgentLeaderClient
from expunge.services.agent.protocol import FORWARDED_REQUEST_TYPES
from expunge.services.authorization import TokenDigests, compute_predictor_digests
from expunge.services.grantor.client import GrantorClient
from expunge.services.identity import create_identity
from expunge.services.node_ledger import NodeLedger, ReadCachedAncestors
from expunge.services.worker.protocol import (
    GetAuthorities,
    GetObjectRange,
    GetTokenDigests,
    PutObject,
    ReadServingKeys,
    RelayRound,
    compute_relay_salt,
    list_relay_tokens,
)
from expunge.storage.ledger.protocol import SelectTombstones
from expunge.storage.metadata.backends import open_metadata_store
from expunge.storage.metadata.interface import MetadataStore
from expunge.storage.objects.interface import ObjectStore, check_digest
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import Handler, RpcPool
from expunge.transport.secrets_file import watch_secrets
from expunge.transport.tls_identity import watch_identity

SERVING_KEY_PREFIX = "serving/"
LEADER_TIMEOUT_SECONDS = 2


def watch_relay_tokens(settings: ProcessSettings) -> Callable[[], list[str]]:
    cluster_salt = compute_relay_salt(create_identity(settings), settings.cluster_id)
    return watch_secrets(settings).derive_value(lambda secrets: list_relay_tokens(cluster_salt, secrets))


class WorkerRelay:
    """Opens no connection until a worker calls."""

    def __init__(self, settings: ProcessSettings, pool: RpcPool, objects: ObjectStore) -> None:
        self._settings = settings
        self._objects = objects
        self._leader = AgentLeaderClient(pool, settings)
        # In a wave, hundreds of slots ask for the same entries, and the ledger must stay free for acknowledgments.
        self._ledger = NodeLedger(pool, open_quorum_view(settings), settings.node)
        self._grantors = GrantorClient(pool, open_quorum_view(settings))
        self._metadata_store: MetadataStore | None = None
        self._get_digests = watch_secrets(settings).derive_value(compute_predictor_digests)

    def get_handlers(self) -> dict[type[Request[Any]], Handler]:
        return {
            **dict.fromkeys(FORWARDED_REQUEST_TYPES, self._call_leader),
            GetObjectRange: self._get_object_range,
            PutObject: self._put_object,
            ReadCachedAncestors: lambda request: self._ledger.read_ancestors(request.after_sequence, request.head),
            SelectTombstones: self._ledger.select_tombstones,
            ReadServingKeys: self._read_serving_keys,
            RelayRound: lambda round_: self._grantors.collect_replies(round_.request),
            GetTokenDigests: self._get_token_digests,
            GetAuthorities: self._get_authorities,
        }

    async def close(self) -> None:
        if self._metadata_store is not None:
            await self._metadata_store.close()

    async def _call_leader(self, request: Request[Reply]) -> Reply:
        if isinstance(request, protocol.PollJobs | protocol.PollVersion) and not protocol.is_worker_name(
            request.node_name
        ):
            raise ForbiddenError(f"a worker's name must start with {protocol.WORKER_NAME_PREFIX!r}")
        return await self._leader.call(request, LEADER_TIMEOUT_SECONDS)

    async def _get_object_range(self, request: GetObjectRange) -> memoryview:
        if (part := request.byte_range) is None:
            return memoryview(await self._objects.get(request.reference))
        return memoryview(await self._objects.get_range(request.reference, part.offset, part.size, part.digest))

    async def _put_object(self, request: PutObject) -> ObjectReference:
        key = request.reference.key
        if parse_shard_group(key.partition("/")[0]) is None:
            raise ForbiddenError(f"a worker may write only the objects of a shard: {key=}")
        await asyncio.to_thread(check_digest, request.reference, request.data)
        return await self._objects.put(key, request.data, is_durable=request.is_durable)

    async def _read_serving_keys(self, request: ReadServingKeys) -> list[bytes | None]:
        if not all(key.startswith(SERVING_KEY_PREFIX) for key in request.keys):
            raise ForbiddenError(f"a worker may read only the keys under {SERVING_KEY_PREFIX}")
        self._metadata_store = self._metadata_store or open_metadata_store(self._settings)
        return await self._metadata_store.read(request.keys)

    async def _get_token_digests(self, request: GetTokenDigests) -> TokenDigests:
        return self._get_digests()

    async def _get_authorities(self, request: GetAuthorities) -> str:
        tls = self._settings.config.cluster.tls
        return watch_identity(tls).get_value().authorities.certificates if tls else ""
