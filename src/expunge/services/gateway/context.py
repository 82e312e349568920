"""The connections that the parts of a gateway share."""

from msgspec.structs import replace
from starlette.requests import Request as HttpRequest

from expunge.catalog import Catalog, EnsembleDefinition, create_default_catalog
from expunge.config import ProcessSettings
from expunge.errors import UnavailableError
from expunge.protocol import GetCatalog, GetLedgerHead, Reply, Request
from expunge.services.agent.client import AgentLedger, AgentLink
from expunge.services.bases.client import STORE_TIMEOUT_SECONDS, replicate_base
from expunge.services.bases.protocol import StoreBase
from expunge.services.gateway.store_probe import probe_stores
from expunge.services.leader_client import LeaderClient
from expunge.services.tombstone_follower import TombstoneFollower
from expunge.storage.ledger.check import find_missing_entry
from expunge.storage.ledger.client import Ledger
from expunge.storage.objects.backends import open_object_store
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.secrets_file import create_internal_pool


class GatewayContext:
    def __init__(self, settings: ProcessSettings) -> None:
        self.settings = settings
        # The members, as the leader last reported them.
        self.nodes = list(settings.config.cluster.nodes)
        self.worker_predictor_urls: tuple[str, ...] = ()
        self.running_removed_names: tuple[str, ...] = ()
        # The layout in the cluster's identity. It has the id types and the input, and gives the ledger's shard indexes.
        self.ensemble = replace(
            settings.config.get_specification().ensemble, user_id_pattern=settings.config.ensemble.user_id_pattern
        )
        # It may be outdated. The leader refuses an erasure that was routed by one that lacks an ensemble.
        self.catalog = create_default_catalog(settings.config.get_specification())
        self.tombstone_key = bytes.fromhex(settings.secrets.tombstone_key)
        self._pool = create_internal_pool(settings)
        self.leader = LeaderClient(self._pool, settings)
        self.ledger = AgentLedger(self._pool, settings, AgentLink(self._pool, settings))
        # The node's cache may still have entries that the ledger has lost.
        self._uncached_ledger = Ledger(self._pool, open_quorum_view(settings))
        self.objects = open_object_store(settings, self._pool)
        self.tombstones = TombstoneFollower(self.ledger, self.tombstone_key, settings.node_directory)

    async def fetch_catalog(self, timeout_seconds: float = 10) -> Catalog:
        """Return a catalog with every change that was answered before this call."""
        self.catalog = await self.leader.call(GetCatalog(), timeout_seconds)
        return self.catalog

    async def fetch_ensemble(self, name: str | None = None) -> EnsembleDefinition:
        """Return the ensemble `name`, or the promoted one. Raises NotFoundError."""
        return (await self.fetch_catalog()).get_ensemble(name)

    async def submit_change(self, http_request: HttpRequest, change: Request[Reply]) -> Reply:
        """Send an operator's `change` to the leader, unless the client has abandoned `http_request`."""
        # A gateway that was paused reads the end of the connection during this call, which also waits for a leader.
        await self.leader.call(GetLedgerHead())
        if await http_request.is_disconnected():
            raise UnavailableError("the client has closed the connection, so the request was not applied")
        return await self.leader.call(change)

    async def probe_stores(self) -> None:
        """Raise UnavailableError if too few stores run to confirm a write. With a bucket, a write needs none."""
        if self.settings.config.cluster.s3 is None:
            await probe_stores(self._pool, self.nodes)

    async def replicate_base(self, digest: str) -> None:
        await replicate_base(self._pool, self.nodes, digest)

    async def store_base(self, digest: str) -> None:
        """Return once this node has a verified copy of the base."""
        node = self.settings.node
        await self._pool.call(node.host, node.get_port("store"), StoreBase(digest), STORE_TIMEOUT_SECONDS)

    async def check_ledger(self) -> None:
        """Raise UnavailableError if the ledger awaits a repair. It may then lack finished erasures."""
        if head := await find_missing_entry(self._uncached_ledger, await self.leader.call(GetLedgerHead())):
            raise UnavailableError(f"the ledger lacks the entry with sequence={head.sequence}, and awaits its repair")

    async def close(self) -> None:
        await self.objects.close()
        await self._pool.close()
