"""Nodes that speak the real protocol and hold no data, so that only the control plane can be the limit.

Each runs the real agent, which its trainers and predictors call through the real clients, but without a socket. A
predictor runs the real lease, rounds and version polls, and a gateway the real queues and feed of erasures. Loads and
jobs are sleeps of fixed mean durations.
"""

import asyncio
import contextlib
import enum
import functools
import gc
import logging
import mmap
import os
import random
import secrets
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from types import SimpleNamespace
from typing import Any

import msgspec
import numpy as np
import uvloop

from expunge import protocol
from expunge.config import NodeConfig, ProcessSettings
from expunge.control.erasure.purge import compute_poll_pause_seconds
from expunge.control.quorum.lease import NO_VERSION, Lease
from expunge.control.state.deltas import compute_list_digest, compute_nodes_digest
from expunge.errors import ExpungeError, OverloadedError, UnavailableError
from expunge.formats import (
    ERASURE_ID_BYTES,
    ERASURE_STATES,
    TOMBSTONE_BYTES,
    BatchObject,
    ErasureStatus,
    Message,
    ModelReference,
    ObjectReference,
    ShardResult,
    VersionHeader,
)
from expunge.services.agent.client import AgentGrantorClient, AgentLeaderClient, AgentLink
from expunge.services.agent.server import Agent
from expunge.services.clock import read_lease_clock
from expunge.services.gateway.admission_window import AdmissionWindow
from expunge.services.gateway.erasure_feed import ErasureFeed
from expunge.services.gateway.erasures import (
    GROUP_ID_COUNT,
    MAX_QUEUED_IDS,
    MAX_SUBMITTED_GROUPS,
    SUBMIT_TIMEOUT_SECONDS,
)
from expunge.services.gateway.grouping import GroupQueue
from expunge.services.grantor.client import GrantorClient
from expunge.services.leader_client import LeaderCaller, LeaderClient
from expunge.services.predictor import version_poller
from expunge.services.predictor.rounds import RoundRunner
from expunge.storage import quorum_view
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport import rpc

# A shard of the `large` profile.
SHARD_RECORD_COUNT = 293_000
MODEL_BYTES = 262_144
INGEST_JOB_SECONDS = 0.03
REWRITE_SECONDS = 0.1
WAVE_REWRITE_SECONDS = 2
SLOW_NODE_FACTOR = 2
LOAD_SECONDS = 0.06
SWEEP_SECONDS = 0.01
BATCHES_PER_SECOND = 50
# The shard index of an erasure that has accounts in every shard.
ALL_SHARDS = -1
ERASURE_DTYPE = np.dtype(
    [
        ("shard_index", "i4"),
        ("id_count", "i4"),
        ("node_index", "i4"),
        # Monotonic times, or 0: the scheduled send, and the gateway's first sight of each of ERASURE_STATES.
        ("scheduled_time", "f8"),
        ("state_times", "f8", len(ERASURE_STATES)),
        ("is_late", "?"),
        # 0 until the gateway has a status.
        ("sequence", "i8"),
    ]
)
MAX_ERASURE_COUNT = 1_000_000


class Count(enum.IntEnum):
    ERASURE_JOBS = 0
    INGEST_JOBS = enum.auto()
    REWRITES = enum.auto()
    BATCHES = enum.auto()
    ROUNDS = enum.auto()
    VERSIONS = enum.auto()
    REFUSALS = enum.auto()
    FAILED_CALLS = enum.auto()
    TOKENLESS_REQUESTS = enum.auto()
    TOKENLESS_SECONDS = enum.auto()
    SAMPLES = enum.auto()
    STOPPED_SAMPLES = enum.auto()
    P2_VIOLATIONS = enum.auto()
    P3_VIOLATIONS = enum.auto()


def create_shared_array(shape: int | tuple[int, ...], dtype: Any) -> np.ndarray:
    """Return zeros that the processes forked later share."""
    return np.ndarray(shape, dtype, mmap.mmap(-1, int(np.prod(shape)) * np.dtype(dtype).itemsize))


@dataclass(frozen=True)
class FleetSize:
    shards: int
    nodes: int
    slots_per_node: int
    predictors_per_node: int
    job_seconds: float
    # The jobs of the last this many nodes take SLOW_NODE_FACTOR times as long.
    slow_nodes: int = 0


class SharedState:
    """What the driver and the processes of the stand-ins share. Each element has one writer at a time."""

    def __init__(self, size: FleetSize, process_count: int) -> None:
        self.size, self.process_count = size, process_count
        self.counts = create_shared_array((process_count, len(Count)), "f8")
        # By process: the highest version that was acknowledged, and that answered a request without a token.
        self.acknowledged_versions = create_shared_array(process_count, "i8")
        self.answered_versions = create_shared_array(process_count, "i8")
        self.erasures = create_shared_array(MAX_ERASURE_COUNT, ERASURE_DTYPE)
        # By shard, the number of `erasures` that its last train job and its last rewrite have seen.
        self.trained_counts = create_shared_array(size.shards, "i8")
        self.clean_counts = create_shared_array(size.shards, "i8")
        self.is_cut_off = create_shared_array(size.nodes, "?")
        self.controls = create_shared_array(
            1, [("erasure_count", "i8"), ("record_rate", "f8"), ("tokenless_predictors", "i8"), ("stop_reason", "U100")]
        )[0]

    def schedule_erasure(self, shard_index: int, id_count: int, node_index: int, send_time: float) -> int:
        index = int(self.controls["erasure_count"])
        self.erasures[index] = (shard_index, id_count, node_index, send_time, 0, False, 0)
        self.controls["erasure_count"] = index + 1
        return index

    def find_erasures(self, shard_index: int, start: int, end: int) -> np.ndarray:
        shard_indexes = self.erasures["shard_index"][start:end]
        return start + np.flatnonzero((shard_indexes == shard_index) | (shard_indexes == ALL_SHARDS))


def format_erasure_id(index: int) -> str:
    return f"{index:0{2 * ERASURE_ID_BYTES}x}"


@functools.lru_cache(maxsize=16)
def _has_dropped_voter(page_deltas: bytes) -> bool:
    """A prefetched group does not cover the fences of its version."""
    deltas = msgspec.msgpack.decode(page_deltas, type=dict[int, tuple[msgspec.Raw, list[int]]])
    return any(dropped_indexes for _, dropped_indexes in deltas.values())


def skip_large_fields() -> None:
    """Leave the large fields of replies undecoded, so that a few processes can play thousands."""
    skipped_names = {
        protocol.VersionUpdate: {"pages", "announced_voters", "page_deltas", "repeated_indexes", "omitted_indexes"},
        protocol.IngestAttempt: {"nodes"},
        protocol.SweepView: {"open_attempt_ids", "shards", "batches", "delta", "nodes"},
    }
    create_decoder = rpc._create_reply_decoder

    @functools.cache
    def create_partial_decoder(request_type: type) -> msgspec.msgpack.Decoder[Any]:
        decoder = create_decoder(request_type)
        if (names := skipped_names.get(decoder.type)) is None:
            return decoder
        fields = [
            (item.name, msgspec.Raw if item.name in names else item.type, None)
            for item in msgspec.structs.fields(decoder.type)
        ]
        return msgspec.msgpack.Decoder(msgspec.defstruct(decoder.type.__name__, fields, bases=(Message,), frozen=True))

    rpc._create_reply_decoder = create_partial_decoder
    version_poller.apply_page_deltas = lambda pages, update: _has_dropped_voter(bytes(update.page_deltas))


class AgentConnection:
    """Replaces the RPC pool between a process and its node's agent."""

    def __init__(self, agent: Agent) -> None:
        self._handlers = agent.get_handlers()

    async def call(self, host: str, port: int, request: protocol.Request[Any], timeout_seconds: float) -> Any:
        reply = await self._handlers[type(request)](request)
        return rpc._create_reply_decoder(type(request)).decode(reply) if isinstance(reply, msgspec.Raw) else reply


class InterruptiblePool(rpc.RpcPool):
    """While its node is cut off, a call sends nothing and receives nothing."""

    def __init__(self, token: str, is_cut_off: Callable[[], bool]) -> None:
        super().__init__(token, None)
        self._is_cut_off = is_cut_off

    async def call(self, host: str, port: int, request: protocol.Request[Any], timeout_seconds: float) -> Any:
        if not self._is_cut_off():
            reply = await super().call(host, port, request, timeout_seconds)
            if not self._is_cut_off():
                return reply
        await asyncio.sleep(min(timeout_seconds, 3))
        raise UnavailableError("the node is cut off")


class StandInLoader:
    """The part of `VersionLoader` that the rounds and the polls use."""

    unreadable_keys = ()

    def __init__(self, lease: Lease, check_version: Callable[[], None]) -> None:
        self.announcement = SimpleNamespace(number=0, restore_omitted_voters=lambda update: update)
        self.applied_count = 0
        self.progress_listeners: list[Callable[[], None]] = []
        self.failure_listeners: list[Callable[[], None]] = []
        self._lease = lease
        self._check_version = check_version
        self._known_version = NO_VERSION
        self._loaded_prefetch_number = 0
        self._is_prefetched = False

    def get_known_pages(self) -> dict[int, Any]:
        return {}

    def get_known_version(self) -> int:
        return self._known_version

    def get_loaded_prefetch_number(self) -> int:
        return self._loaded_prefetch_number

    def get_confirmed_version(self) -> int:
        return self._lease.applied_version

    def list_loaded_ensemble_ids(self) -> tuple[int, ...]:
        return (0,)

    def list_model_errors(self) -> tuple[()]:
        return ()

    def revoke_blocking_pins(self, now: float) -> None:
        """A stand-in computes no prediction, so it pins no version."""

    def apply_permitted_version(self) -> None:
        if self._lease.select_applicable_version() > self._lease.applied_version:
            self._apply_version()

    def add_version(self, header: VersionHeader, drops_voters: bool) -> None:
        lease, version = self._lease, header.version
        if (
            version > self._known_version
            or lease.select_proposal() < version == lease.active_version < self._known_version
        ):
            self._known_version = max(self._known_version, version)
            self._start_load(
                0 if self._is_prefetched and not drops_voters else LOAD_SECONDS, self._finish_load, version
            )
            self._is_prefetched = False

    def prefetch_models(self, update: protocol.VersionUpdate) -> None:
        if update.prefetch_number != self.announcement.number:
            self.announcement.number = update.prefetch_number
            self._start_load(LOAD_SECONDS, self._finish_prefetch, update.prefetch_number)

    def _start_load(self, seconds: float, finish: Callable[[int], None], number: int) -> None:
        """The predictors of a node wait for the same sum, so they finish at about the same time."""
        asyncio.get_running_loop().call_later(seconds * random.uniform(0.97, 1.03), finish, number)

    def _finish_load(self, version: int) -> None:
        self._lease.record_load(version)
        self._apply_version()

    def _finish_prefetch(self, number: int) -> None:
        self._loaded_prefetch_number, self._is_prefetched = max(self._loaded_prefetch_number, number), True
        self._call_listeners()

    def _apply_version(self) -> None:
        if (version := self._lease.select_applicable_version()) > self._lease.applied_version:
            self._check_version()  # The last moment of the old version is the most likely to break P2.
            self._lease.apply_version(version)
            self.applied_count += 1
        self._call_listeners()

    def _call_listeners(self) -> None:
        for listener in self.progress_listeners:
            listener()


class StandInNode:
    def __init__(
        self, settings: ProcessSettings, shared: SharedState, index: int, node: NodeConfig, disk_id: str
    ) -> None:
        self._settings = settings
        self._shared = shared
        self._index = index
        self._node = node
        self._disk_id = disk_id
        self._process_index = index % shared.process_count
        self._counts = shared.counts[self._process_index]
        self._tasks = asyncio.TaskGroup()
        self._view = open_quorum_view(settings)
        self._gateway_leader = self._create_leader_client()
        # By id, the indexes of this gateway's erasures whose client still waits.
        self._awaited_indexes: dict[str, int] = {}
        self._feed = ErasureFeed(self._gateway_leader, self._awaited_indexes)
        self._window = AdmissionWindow()
        self._submissions = GroupQueue(self._submit_group, GROUP_ID_COUNT, MAX_QUEUED_IDS, MAX_SUBMITTED_GROUPS)
        self._agent: Any = AgentConnection(Agent(settings, self._create_pool(), self._tasks))

    async def run_processes(self) -> None:
        size = self._shared.size
        async with self._tasks:
            for coroutine in (
                self._run_store(),
                self._follow_erasures(),
                self._submissions.process_groups(),
                self._run_ingest(),
                *(self._run_trainer() for _ in range(size.slots_per_node)),
                *(self._run_predictor(index) for index in range(size.predictors_per_node)),
            ):
                self.start_task(coroutine)

    def start_task(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        return self._tasks.create_task(coroutine)

    def _create_pool(self) -> rpc.RpcPool:
        return InterruptiblePool(self._settings.secrets.internal_token, lambda: self._shared.is_cut_off[self._index])

    def _create_leader_client(self) -> LeaderCaller:
        return LeaderClient(self._create_pool(), self._settings)

    async def _try_call(self, leader: LeaderCaller, request: protocol.Request[protocol.Reply]) -> protocol.Reply | None:
        try:
            return await leader.call(request, 20)
        except ExpungeError as error:
            self._counts[Count.REFUSALS if isinstance(error, OverloadedError) else Count.FAILED_CALLS] += 1
            await asyncio.sleep(0.1)
            return None

    # The store

    async def _run_store(self) -> None:
        leader, size = self._create_leader_client(), self._shared.size
        poll = protocol.PollSweep(
            self._node,
            self._disk_id,
            counted_node_names=frozenset(f"node-{index}" for index in range(size.nodes)),
            free_bytes=10**12,
            trainer_count=size.slots_per_node,
            predictor_count=size.predictors_per_node,
            may_hold_objects=True,
        )
        while True:
            if view := await self._try_call(leader, poll):
                await asyncio.sleep(SWEEP_SECONDS + compute_poll_pause_seconds(size.nodes))
                poll = msgspec.structs.replace(
                    poll,
                    swept_term=view.leader_term,
                    swept_round=view.round,
                    known_term=view.leader_term,
                    known_round=view.round,
                    disk_list_digest=compute_list_digest(view.disk_list) if view.disk_list else poll.disk_list_digest,
                )

    # The gateway

    async def submit_erasure(self, index: int) -> None:
        """Repeat the request after a refusal, as the SDK does."""
        shard_index, id_count = (int(self._shared.erasures[name][index]) for name in ("shard_index", "id_count"))
        generator, erasure_id = np.random.default_rng(index), format_erasure_id(index)
        shard_indexes = (
            generator.integers(0, self._shared.size.shards, id_count) if shard_index == ALL_SHARDS else [shard_index]
        )
        tombstones = generator.bytes(TOMBSTONE_BYTES * id_count)
        erasure = protocol.ErasureRequest(erasure_id, 0, tombstones, np.asarray(shard_indexes, "<u2").tobytes())
        while True:
            try:
                with self._window.track_request(self._shared.size.nodes):
                    self._awaited_indexes[erasure_id] = index
                    self._feed.report_new_id()
                    return await self._submissions.submit_item(erasure, id_count)
            except ExpungeError as error:
                self._counts[Count.REFUSALS if isinstance(error, OverloadedError) else Count.FAILED_CALLS] += 1
                await asyncio.sleep(1)

    async def _submit_group(self, erasures: list[protocol.ErasureRequest]) -> list[None]:
        request = protocol.SubmitErasures(erasures)
        self._record_statuses(await self._gateway_leader.call(request, SUBMIT_TIMEOUT_SECONDS))
        return [None] * len(erasures)

    async def _follow_erasures(self) -> None:
        while True:
            with contextlib.suppress(ExpungeError):
                statuses = (await self._feed.poll_changes()).statuses
                if statuses is None:
                    statuses = await self._try_call(
                        self._gateway_leader, protocol.GetErasures([*self._awaited_indexes])
                    )
                self._record_statuses(statuses or [])

    def _record_statuses(self, statuses: list[ErasureStatus]) -> None:
        """A client waits for `retrained`. The driver learns of the purges from the cluster's status."""
        for status in statuses:
            if (index := self._awaited_indexes.get(status.id)) is None:
                continue
            times = self._shared.erasures["state_times"][index, : ERASURE_STATES.index(status.get_state()) + 1]
            times[times == 0] = time.monotonic()
            self._shared.erasures["sequence"][index] = status.sequence
            if status.acknowledged_at is not None:
                versions = self._shared.acknowledged_versions
                versions[self._process_index] = max(versions[self._process_index], status.first_clean_version)
                is_late = status.acknowledged_at > status.received_at + status.deadline_seconds
                self._shared.erasures["is_late"][index] = is_late or status.late_acknowledged_at is not None
            if status.retrained_at is not None:
                del self._awaited_indexes[status.id]

    async def _run_ingest(self) -> None:
        leader, size, generator = self._gateway_leader, self._shared.size, np.random.default_rng(self._index)
        while True:
            await asyncio.sleep(
                (self._index / BATCHES_PER_SECOND - time.monotonic()) % (size.nodes / BATCHES_PER_SECOND)
            )
            record_count = int(self._shared.controls["record_rate"] / BATCHES_PER_SECOND)
            if record_count and (attempt := await self._try_call(leader, protocol.OpenIngest())):
                await asyncio.sleep(0.005)
                shard_indexes = np.unique(generator.integers(0, size.shards, record_count))
                commit = create_batch_commit(attempt.attempt_id, shard_indexes, record_count, is_bulk=False)
                is_committed = await self._try_call(leader, commit) is not None
                self._counts[Count.BATCHES] += is_committed

    # Trainers

    async def _run_trainer(self) -> None:
        leader = AgentLeaderClient(self._create_pool(), self._settings, AgentLink(self._agent, self._settings))
        trainer_id, nodes_digest = f"{self._node.name}/{secrets.token_hex(8)}", b""
        attempts: dict[int, asyncio.Task[None]] = {}
        offers: dict[int, protocol.OfferedJob] = {}
        should_offer, core_lock = True, asyncio.Lock()
        while True:
            offered = tuple(offers.values()) if should_offer else None
            poll = protocol.PollJobs(trainer_id, self._node.name, list(attempts), offered, nodes_digest=nodes_digest)
            if assignment := await self._try_call(leader, poll):
                should_offer = assignment.requests_offers
                nodes_digest = compute_nodes_digest(assignment.nodes) if assignment.nodes else nodes_digest
                for attempt_id in attempts.keys() - assignment.attempt_ids:
                    attempts.pop(attempt_id).cancel()
                    offers.pop(attempt_id, None)
                for job in assignment.new_jobs:
                    attempts[job.attempt_id] = self.start_task(self._run_job(leader, job, offers, core_lock))

    async def _run_job(
        self, leader: LeaderCaller, job: protocol.Job, offers: dict[int, protocol.OfferedJob], core_lock: asyncio.Lock
    ) -> None:
        shared, snapshot = self._shared, job.snapshot
        shard_index, fields = snapshot.shard_index, {}

        def create_reference(name: str) -> ObjectReference:
            return ObjectReference(f"shard-{shard_index}/{job.attempt_id}-{name}", MODEL_BYTES, random.randbytes(32))

        trained_count = int(shared.trained_counts[shard_index])
        if job.kind == "rewrite":
            indexes = shared.find_erasures(shard_index, shared.clean_counts[shard_index], trained_count)
            follows_wave = (shared.erasures["shard_index"][indexes] == ALL_SHARDS).any()
            await asyncio.sleep(WAVE_REWRITE_SECONDS if follows_wave else REWRITE_SECONDS)
            shared.clean_counts[shard_index] = trained_count
            self._counts[Count.REWRITES] += 1
        else:
            offers[job.attempt_id] = protocol.OfferedJob(job)
            indexes = shared.find_erasures(shard_index, trained_count, shared.controls["erasure_count"])
            is_due = shared.erasures["scheduled_time"][indexes] <= time.monotonic()
            seconds = shared.size.job_seconds if is_due.any() else INGEST_JOB_SECONDS
            seconds *= SLOW_NODE_FACTOR if self._index >= shared.size.nodes - shared.size.slow_nodes else 1
            async with core_lock:  # A trainer's pipelined jobs share its core.
                self._counts[Count.ERASURE_JOBS if is_due.any() else Count.INGEST_JOBS] += 1
                await asyncio.sleep(0.9 * seconds * random.uniform(0.85, 1.15))
            if job.should_announce_end and not job.is_pipelined:
                self.start_task(self._try_call(leader, protocol.AnnounceJobEnd(job.attempt_id)))
            await asyncio.sleep(0.1 * seconds)
            # The next job of the shard sees the erasures again that this one may not cover.
            is_covered = (sequences := shared.erasures["sequence"][indexes]) > 0
            is_covered &= sequences <= snapshot.erasure_sequence
            if len(indexes):
                shared.trained_counts[shard_index] = indexes[-1] + 1 if is_covered.all() else indexes[~is_covered][0]
            id_counts = np.maximum(shared.erasures["id_count"][indexes] // shared.size.shards, 1)
            fields = {
                "model": ModelReference(
                    create_reference("model"),
                    random.randbytes(32),
                    snapshot.erasure_sequence,
                    snapshot.batch_number,
                    SHARD_RECORD_COUNT,
                    random.getrandbits(63),
                ),
                "results": tuple(
                    ShardResult(format_erasure_id(index), shard_index, 3 * id_count, bytes(4 * id_count), 0)
                    for index, id_count in zip(indexes[is_due].tolist(), id_counts[is_due].tolist(), strict=True)
                ),
                "slice_count": 36,
                "trained_slice_count": 36 if is_due.any() else 1,
                "full_training_seconds": 0.1,
            }
        has_erased_records = bool(fields.get("results")) or bool(
            len(shared.find_erasures(shard_index, shared.clean_counts[shard_index], shared.trained_counts[shard_index]))
        )
        report = protocol.FinishShardJob(
            job.attempt_id,
            snapshot.ledger_head,
            create_reference("manifest"),
            SHARD_RECORD_COUNT,
            has_erased_records,
            **fields,
        )
        if job.kind == "train":
            offers[job.attempt_id] = protocol.OfferedJob(job, report)
        await self._try_call(leader, report)

    # Predictors

    async def _run_predictor(self, predictor_index: int) -> None:
        shared, counts = self._shared, self._counts
        lease = Lease(secrets.token_hex(16), self._settings.config.serving.lease_seconds)
        # For each request without a token: its round number, its arrival time, and the version of an earlier reply.
        waiting: list[tuple[int, float, int]] = []

        def check_version() -> None:
            min_version = max(shared.acknowledged_versions.tolist())
            if lease.applied_version < min_version and lease.is_held(read_lease_clock()):
                counts[Count.P2_VIOLATIONS] += 1

        def answer_requests() -> None:
            while waiting and lease.can_answer(None, waiting[0][0], read_lease_clock()):
                _, arrival_time, min_version = waiting.pop(0)
                counts[Count.TOKENLESS_REQUESTS] += 1
                counts[Count.TOKENLESS_SECONDS] += time.monotonic() - arrival_time
                counts[Count.P3_VIOLATIONS] += lease.applied_version < min_version
                versions = shared.answered_versions
                versions[self._process_index] = max(versions[self._process_index], lease.applied_version)
            if is_tokenless:
                rounds.request_round()  # Another request always waits, and only a sample is timed.

        # It may be stopped from a cut until it has a lease again.
        is_excused = False
        is_tokenless, counted_round_number, counted_version_count = False, 0, 0
        loader, pool = StandInLoader(lease, check_version), self._create_pool()
        link = AgentLink(self._agent, self._settings)
        rounds = RoundRunner(lease, loader, GrantorClient(pool, self._view), AgentGrantorClient(link, self._node.name))
        rounds.set_cluster_size(shared.size.nodes, shared.size.predictors_per_node)
        rounds.finish_listeners.append(answer_requests)
        loader.progress_listeners.append(answer_requests)
        leader = AgentLeaderClient(pool, self._settings, link)
        poller = version_poller.VersionPoller(
            lease, loader, rounds, leader, self._node.name, "", lambda nodes: None, self._tasks
        )
        poller.start_polling()
        rounds.start_renewals()
        while True:
            await asyncio.sleep(random.uniform(0.3, 0.7))
            rounds.update_stop_reason()
            check_version()
            counts[Count.ROUNDS] += lease.started_round_number - counted_round_number
            counts[Count.VERSIONS] += (loader.applied_count - counted_version_count) * (
                self._index == predictor_index == 0
            )
            counted_round_number, counted_version_count = lease.started_round_number, loader.applied_count
            counts[Count.SAMPLES] += 1
            is_stopped = rounds.stop_reason or not rounds.has_lease
            is_excused = shared.is_cut_off[self._index] or (is_excused and is_stopped)
            if is_stopped and not is_excused:
                counts[Count.STOPPED_SAMPLES] += 1
                shared.controls["stop_reason"] = rounds.stop_reason or "it has not started"
            if is_tokenless := predictor_index < shared.controls["tokenless_predictors"]:
                waiting.append((lease.started_round_number, time.monotonic(), shared.answered_versions.max()))
                rounds.request_round()


def create_batch_commit(
    attempt_id: int, shard_indexes: np.ndarray, record_count: int, is_bulk: bool
) -> protocol.CommitBatch:
    reference = ObjectReference(f"batches/{attempt_id}-batch", 200 * record_count, random.randbytes(32))
    batch = BatchObject(reference, 4000, random.randbytes(32))
    user_prefixes = None if is_bulk else random.randbytes(4 * record_count)
    return protocol.CommitBatch(attempt_id, batch, {0: shard_indexes.astype("<u2").tobytes()}, is_bulk, user_prefixes)


async def _run_nodes(
    settings: ProcessSettings, shared: SharedState, process_index: int, disks: list[tuple[NodeConfig, str]]
) -> None:
    nodes: dict[int, StandInNode] = {}
    parent_pid, sent_count = os.getppid(), 0
    async with asyncio.TaskGroup() as tasks:
        for index in range(process_index, len(disks), shared.process_count):
            nodes[index] = StandInNode(settings, shared, index, *disks[index])
            tasks.create_task(nodes[index].run_processes())
            await asyncio.sleep(0.05)
        loop = asyncio.get_running_loop()
        while os.getppid() == parent_pid:
            end = int(shared.controls["erasure_count"])
            for index in range(sent_count, end):
                if node := nodes.get(shared.erasures["node_index"][index]):
                    delay_seconds = shared.erasures["scheduled_time"][index] - time.monotonic()
                    loop.call_later(max(delay_seconds, 0), lambda n=node, i=index: n.start_task(n.submit_erasure(i)))
            sent_count = end
            await asyncio.sleep(0.01)
        os._exit(1)


def run_stand_ins(
    settings: ProcessSettings, shared: SharedState, process_index: int, disks: list[tuple[NodeConfig, str]]
) -> None:
    """Play every `process_count`-th of `disks`, which are nodes and their disk ids, until the parent process ends."""
    logging.disable(logging.CRITICAL)
    random.seed()
    gc.freeze()
    gc.set_threshold(50_000)
    skip_large_fields()
    quorum_view._READ_INTERVAL_SECONDS = 3600  # Each of this process's thousands of views would reread the file.
    with contextlib.suppress(KeyboardInterrupt):
        uvloop.run(_run_nodes(settings, shared, process_index, disks))
