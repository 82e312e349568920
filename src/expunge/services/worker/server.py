"""Runs the trainer and the predictor of a node on the clients of a worker."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path

from expunge.client.tokens import Token, watch_token
from expunge.config import ProcessSettings
from expunge.data.tombstones.keys import RestrictedKey
from expunge.data.tombstones.runs import TombstoneRun
from expunge.errors import ExpungeError, UnauthorizedError, UnavailableError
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
from expunge.services.worker.protocol import Enrollment, GetAuthorities, GetTokenDigests, derive_relay_token
from expunge.storage.disk.durability import replace_file
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

REFRESH_INTERVAL_SECONDS = 1
# Enrolls with the given token, gateway URLs and `ca_file`.
FetchEnrollment = Callable[[str, list[str], str], Awaitable[Enrollment]]


class WorkerServices:
    """Holds no connection between calls, so a process may fork after `load_tombstones`."""

    def __init__(self, enrollment: Enrollment, token: Token, fetch_enrollment: FetchEnrollment) -> None:
        self._token, self._fetch_enrollment = watch_token(token), fetch_enrollment
        self._get_relay_token = self._token.derive_value(lambda value: derive_relay_token(value, enrollment.relay_salt))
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
            downloads = tasks.create_task(self._follow_nodes(settings, relay))
            await Trainer(settings, leader, objects, follower, AuditLedger(ledger)).run_until_stopped(stop)
            downloads.cancel()

    async def run_predictor(self, settings: ProcessSettings, stop: asyncio.Event) -> None:
        limits = prepare_predictor_process(settings)
        relay = self._create_relay_client(settings)
        token_digests = await _fetch_token_digests(relay)

        async def follow_token_rotations() -> None:
            nonlocal token_digests
            while True:
                await asyncio.sleep(REFRESH_INTERVAL_SECONDS)
                if (new_digests := await _fetch_token_digests(relay)) != token_digests:
                    token_digests = new_digests

        leader, metadata, objects = RelayedLeader(relay), RelayedMetadata(relay), RelayedObjectStore(relay)
        grantors = RelayedGrantors(relay, stop.set)  # The worker then starts a predictor without any model.
        predictor = Predictor(
            settings, leader, grantors, metadata, objects, relay.pool, limits, WaitLimits(), lambda: token_digests
        )
        async with asyncio.TaskGroup() as tasks:
            refresh = tasks.create_task(follow_token_rotations())
            downloads = tasks.create_task(self._follow_nodes(settings, relay))
            renewals = tasks.create_task(self._renew_certificates(settings, relay))
            await predictor.serve(stop)
            renewals.cancel()
            refresh.cancel()
            downloads.cancel()

    async def download_bases(self, settings: ProcessSettings, digests: list[str]) -> None:
        async with self._create_relay_client(settings).pool as pool:
            downloader = BaseDownloader(get_base_store(settings.node_directory), pool)
            await downloader.try_downloads(digests, settings.config.cluster.nodes)

    async def _follow_nodes(self, settings: ProcessSettings, relay: RelayClient) -> None:
        """One process of a worker downloads the bases of new ensembles, and the authorities, for all."""
        if (settings.role, settings.process_index) == (self._downloading_role, 0):
            async with self._create_relay_client(settings).pool as pool, asyncio.TaskGroup() as tasks:
                if tls := settings.config.cluster.tls:
                    tasks.create_task(_follow_authorities(relay, Path(tls.ca_file)))
                downloader = BaseDownloader(get_base_store(settings.node_directory), pool)
                await downloader.follow_nodes(settings.config.cluster.nodes)

    async def _renew_certificates(self, settings: ProcessSettings, relay: RelayClient) -> None:
        """A certificate is valid only as long as the token that obtained it. One predictor renews it for all."""
        if (tls := settings.config.cluster.tls) is None or settings.process_index != 0:
            return
        enrolled_token = None
        while True:
            if (token := self._token.get_value()) != enrolled_token:
                # The gateways and the authorities of the worker's start may have changed.
                urls = [settings.config.cluster.get_url(node, "gateway") for node in relay.list_nodes()]
                try:
                    if (enrollment := await self._fetch_enrollment(token, urls, tls.ca_file)).has_token_authority:
                        write_predictor_credentials(tls.certificate_file, enrollment)
                        enrolled_token = token
                except (ExpungeError, OSError) as error:
                    logger.warning("cannot renew the predictors' certificate: %s", error)
            await asyncio.sleep(REFRESH_INTERVAL_SECONDS)

    def _create_relay_client(self, settings: ProcessSettings) -> RelayClient:
        cluster = settings.config.cluster
        return RelayClient(RpcPool(self._get_relay_token, cluster.tls), cluster.nodes)


def write_predictor_credentials(path: str, enrollment: Enrollment) -> None:
    """The certificate and its key share a file, so that one rename replaces both."""
    replace_file(path, (enrollment.predictor_certificate + enrollment.predictor_key).encode(), should_sync=False)


async def _follow_authorities(relay: RelayClient, ca_path: Path) -> None:
    """Copy a node's authorities to `ca_path`, from which each process of the worker reloads them."""
    while True:
        await asyncio.sleep(REFRESH_INTERVAL_SECONDS)
        with contextlib.suppress(UnavailableError, UnauthorizedError, OSError):
            if (certificates := await relay.call(GetAuthorities())) != ca_path.read_text():
                replace_file(str(ca_path), certificates.encode(), should_sync=False)


async def _fetch_token_digests(relay: RelayClient) -> TokenDigests:
    while True:
        with contextlib.suppress(UnavailableError):
            return await relay.call(GetTokenDigests())
        await asyncio.sleep(REFRESH_INTERVAL_SECONDS)
