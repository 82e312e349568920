"""Runs the trainer and the predictor of a node on the clients of a worker."""

import asyncio
import contextlib

from expunge.config import ProcessSettings
from expunge.data.tombstones.keys import RestrictedKey
from expunge.data.tombstones.runs import TombstoneRun
from expunge.errors import UnavailableError
from expunge.models.bases import get_base_store
from expunge.protocol import GetLedgerHead
from expunge.services.authorization import TokenDigests
from expunge.services.bases.downloader import BaseDownloader
from expunge.services.predictor.batcher import WaitLimits
from expunge.services.predictor.server import Predictor, prepare_predictor_process
from expunge.services.tombstone_follower import TombstoneFollower
from expunge.services.trainer.audit_ledger import AuditLedger
from expunge.services.trainer.server import Trainer
from expunge.services.worker.clients import (
    RelayClient,
    RelayedGrantors,
    RelayedLeader,
    RelayedLedger,
    RelayedMetadata,
    RelayedObjectStore,
)
from expunge.services.worker.protocol import Enrollment, GetTokenDigests
from expunge.transport.rpc import RpcPool

TOKEN_REFRESH_SECONDS = 1


class WorkerServices:
    """Holds no connection between calls, so a process may fork after `load_tombstones`."""

    def __init__(self, enrollment: Enrollment) -> None:
        self._relay_token = enrollment.relay_token
        self._key = RestrictedKey(enrollment.training_keys)
        self._downloading_role = "trainer" if enrollment.training_keys else "predictor"
        self._tombstone_runs: list[TombstoneRun] = []

    async def load_tombstones(self, settings: ProcessSettings, timeout_seconds: float) -> None:
        relay = self._create_relay_client(settings)
        async with relay.pool:
            tombstones = TombstoneFollower(RelayedLedger(relay), self._key, None)
            await tombstones.load_index(await RelayedLeader(relay).call(GetLedgerHead(), timeout_seconds))
            self._tombstone_runs = tombstones.runs

    async def run_trainer(self, settings: ProcessSettings, stop: asyncio.Event) -> None:
        relay = self._create_relay_client(settings)
        leader, ledger, objects = RelayedLeader(relay), RelayedLedger(relay), RelayedObjectStore(relay)
        follower = TombstoneFollower(ledger, self._key, None, self._tombstone_runs)
        async with asyncio.TaskGroup() as tasks:
            downloads = tasks.create_task(self._follow_bases(settings))
            await Trainer(settings, leader, objects, follower, AuditLedger(ledger)).run_until_stopped(stop)
            downloads.cancel()

    async def run_predictor(self, settings: ProcessSettings, stop: asyncio.Event) -> None:
        limits = prepare_predictor_process(settings)
        relay = self._create_relay_client(settings)
        token_digests = await _fetch_token_digests(relay)
        leader, metadata, objects = RelayedLeader(relay), RelayedMetadata(relay), RelayedObjectStore(relay)
        grantors = RelayedGrantors(relay, stop.set)  # The worker then starts a predictor without any model.
        predictor = Predictor(
            settings, leader, grantors, metadata, objects, relay.pool, limits, WaitLimits(), token_digests
        )
        async with asyncio.TaskGroup() as tasks:
            refresh = tasks.create_task(_follow_token_rotations(relay, predictor))
            downloads = tasks.create_task(self._follow_bases(settings))
            await predictor.serve(stop)
            refresh.cancel()
            downloads.cancel()

    async def download_bases(self, settings: ProcessSettings, digests: list[str]) -> None:
        async with self._create_relay_client(settings).pool as pool:
            downloader = BaseDownloader(get_base_store(settings.node_directory), pool)
            await downloader.try_downloads(digests, settings.config.cluster.nodes)

    async def _follow_bases(self, settings: ProcessSettings) -> None:
        """One process of a worker downloads the bases of new ensembles for all."""
        if (settings.role, settings.process_index) == (self._downloading_role, 0):
            async with self._create_relay_client(settings).pool as pool:
                downloader = BaseDownloader(get_base_store(settings.node_directory), pool)
                await downloader.follow_nodes(settings.config.cluster.nodes)

    def _create_relay_client(self, settings: ProcessSettings) -> RelayClient:
        cluster = settings.config.cluster
        return RelayClient(RpcPool(self._relay_token, cluster.tls), cluster.nodes)


async def _follow_token_rotations(relay: RelayClient, predictor: Predictor) -> None:
    while True:
        await asyncio.sleep(TOKEN_REFRESH_SECONDS)
        predictor.set_token_digests(await _fetch_token_digests(relay))


async def _fetch_token_digests(relay: RelayClient) -> TokenDigests:
    while True:
        with contextlib.suppress(UnavailableError):
            return await relay.call(GetTokenDigests())
        await asyncio.sleep(TOKEN_REFRESH_SECONDS)
