"""The agent process. It holds no state that matters, and its callers do without it while it does not answer."""

import asyncio
import math
from typing import Any

import msgspec

from expunge import protocol
from expunge.config import ProcessSettings
from expunge.control.leader.poll_batches import PollPredictors, PollTrainers
from expunge.formats import ClusterIdentity
from expunge.protocol import Reply, Request
from expunge.services.agent.polls import PollBatcher
from expunge.services.agent.protocol import FORWARDED_REQUEST_TYPES, ForwardRound, ProbeAgent
from expunge.services.agent.reports import ReportBatcher
from expunge.services.agent.rounds import RoundBatcher
from expunge.services.grantor.client import GrantorClient
from expunge.services.identity import create_identity, describe_object_store
from expunge.services.leader_client import LeaderClient
from expunge.services.store.concurrency import repeat_forever, run_until_stopped
from expunge.storage.ledger.client import Ledger
from expunge.storage.ledger.protocol import SelectTombstones
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import Handler, RpcPool
from expunge.transport.secrets_file import create_internal_pool, create_internal_server

# The batches a second that the leader gets from all agents. A slot is idle while its poll waits, so those have more.
MAX_PREDICTOR_BATCH_RATE = 4000
MAX_TRAINER_BATCH_RATE = 8000
# Each job makes the leader examine its trainer's whole batch again, so a node with more slots has several.
MAX_BATCH_TRAINER_COUNT = 8
# This replaces the connection to a ledger node that has restarted, before a wave needs it.
LEDGER_PING_INTERVAL_SECONDS = 20


class Agent:
    def __init__(self, settings: ProcessSettings, pool: RpcPool, tasks: asyncio.TaskGroup) -> None:
        self._identity = create_identity(settings), describe_object_store(settings)
        self._leader = LeaderClient(pool, settings)
        self.ledger = Ledger(pool, open_quorum_view(settings))
        self._tasks = tasks
        self._trainer_batchers: list[PollBatcher] = []
        self._predictors = PollBatcher(self._leader, PollPredictors, MAX_PREDICTOR_BATCH_RATE, tasks)
        self._reports = ReportBatcher(self._leader, self._count_nodes, tasks)
        self._rounds = RoundBatcher(
            GrantorClient(pool, open_quorum_view(settings)),
            settings.config.serving.processes_per_node,
            self._count_nodes,
            tasks,
        )

    def get_handlers(self) -> dict[type[Request[Any]], Handler]:
        return {
            **dict.fromkeys(FORWARDED_REQUEST_TYPES, self._forward_request),
            protocol.PollJobs: self._hold_job_poll,
            protocol.AnnounceJobEnd: self._reports.forward_report,
            protocol.FinishShardJob: self._reports.forward_report,
            protocol.PollVersion: self._predictors.hold_version_poll,
            protocol.ReleasePredictor: self._release_predictor,
            SelectTombstones: self.ledger.select_tombstones,
            ForwardRound: self._rounds.forward_round,
            ProbeAgent: self._get_identity,
        }

    def _count_nodes(self) -> int:
        return max(batcher.node_count for batcher in (self._predictors, *self._trainer_batchers))

    def _hold_job_poll(self, request: protocol.PollJobs) -> asyncio.Future[msgspec.Raw]:
        batchers = self._trainer_batchers
        if all(batcher.count_polls() >= MAX_BATCH_TRAINER_COUNT for batcher in batchers):
            batchers.append(PollBatcher(self._leader, PollTrainers, MAX_TRAINER_BATCH_RATE, self._tasks))
        return next(item for item in batchers if item.count_polls() < MAX_BATCH_TRAINER_COUNT).hold_poll(request)

    async def _forward_request(self, request: Request[Reply]) -> Reply:
        return await self._leader.call(request)

    async def _release_predictor(self, request: protocol.ReleasePredictor) -> None:
        self._predictors.drop_version_polls(request.predictor_id, math.inf)  # A later batch would register it again.
        await self._forward_request(request)

    async def _get_identity(self, request: ProbeAgent) -> tuple[ClusterIdentity, str]:
        return self._identity


async def _serve_node(settings: ProcessSettings) -> None:
    node = settings.node
    async with create_internal_pool(settings) as pool, asyncio.TaskGroup() as tasks:
        agent = Agent(settings, pool, tasks)
        server = create_internal_server(settings, agent.get_handlers())
        try:
            await server.start(settings.get_listen_host(), node.get_port("agent"))
            await repeat_forever(agent.ledger.open_connections, LEDGER_PING_INTERVAL_SECONDS)
        finally:
            await server.close()


async def run_agent(settings: ProcessSettings, stop: asyncio.Event) -> None:
    await run_until_stopped(stop, _serve_node(settings))
