"""The connections that the parts of a gateway share."""

from expunge.config import ProcessSettings
from expunge.services.leader_client import LeaderClient
from expunge.services.tombstone_follower import TombstoneFollower
from expunge.storage.ledger import Ledger
from expunge.storage.object_backends import open_object_store
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import RpcPool


class GatewayContext:
    def __init__(self, settings: ProcessSettings) -> None:
        self.settings = settings
        # The members, as the leader last reported them.
        self.nodes = list(settings.config.cluster.nodes)
        self.worker_predictor_urls: tuple[str, ...] = ()
        self.ensemble = settings.config.get_specification().ensemble
        self.tombstone_key = bytes.fromhex(settings.secrets.tombstone_key)
        self._pool = RpcPool(settings.secrets.internal_token, settings.config.cluster.tls)
        self.leader = LeaderClient(self._pool, settings)
        self.ledger = Ledger(self._pool, open_quorum_view(settings))
        self.objects = open_object_store(settings, self._pool)
        self.tombstones = TombstoneFollower(self.ledger, self.tombstone_key, settings.node_directory)

    async def close(self) -> None:
        await self.objects.close()
        await self._pool.close()
