"""Polls the leader for the assignment of this slot, runs its jobs in worker threads, and reports the results."""

import asyncio
import contextlib
import functools
import logging
import math
import secrets
import threading
import traceback
from collections import defaultdict, deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

from expunge.catalog import EnsembleDefinition, create_default_catalog, is_plug_in
from expunge.config import ProcessSettings
from expunge.control.state.deltas import compute_nodes_digest
from expunge.data.tombstones.index import TombstoneIndex
from expunge.errors import AttemptClosedError, ExpungeError, InvariantError, UnavailableError
from expunge.formats import LedgerHead, ObjectReference
from expunge.models.base import Model
from expunge.protocol import (
    MAX_ENDING_JOBS,
    AnnounceJobEnd,
    CommitCheckpoints,
    FailJob,
    FinishShardJob,
    Job,
    JobAssignment,
    OfferedJob,
    PollJobs,
    Request,
    is_worker_name,
)
from expunge.services.agent.client import AgentLeaderClient, AgentLedger, AgentLink
from expunge.services.ensemble_models import load_ensemble_model, select_built_in_specification
from expunge.services.identity import create_identity
from expunge.services.leader_client import LeaderCaller
from expunge.services.object_access import BlockingObjectAccess, LocalObjectAccess
from expunge.services.plug_ins.process import PlugInError
from expunge.services.sums.prefetch import ModelPrefetcher
from expunge.services.tombstone_follower import TombstoneFollower
from expunge.services.trainer.audit_ledger import AuditLedger
from expunge.services.trainer.compute_lock import ComputeLock
from expunge.services.trainer.plug_in_runner import PlugInJob, PlugInRunner, UnusableModelError, check_plug_in
from expunge.services.trainer.slot import Slot
from expunge.storage.objects.backends import open_object_store
from expunge.storage.objects.interface import ObjectStore
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.local_objects import LocalObjects
from expunge.training.audit_tombstones import AuditTombstones
from expunge.training.batch_reader import BatchIndexCache
from expunge.training.compilation import compile_kernels
from expunge.training.context import JobContext
from expunge.training.jobs import run_job
from expunge.training.training_state import LocalTrainingState, TrainingState
from expunge.transport.secrets_file import create_internal_pool

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 0.1
_COMMIT_TIMEOUT_SECONDS = 2
_RETIRED_ATTEMPT_COUNT = 1024
# The running jobs, and the results that a failed leader may not have committed.
_MAX_OFFER_COUNT = 2 * (1 + MAX_ENDING_JOBS)
_FILE_THREAD_COUNT = 2
# A thread that outlives the cancellation of its job by this long, as on a stalled disk, restarts the trainer.
CANCELLATION_TIMEOUT_SECONDS = 30
# A busy store sends a checkpoint within this time, and recomputing one costs far more CPU time than reading it.
MIN_CHECKPOINT_TIMEOUT_SECONDS = 0.25
# A job also reads its segments and writes its checkpoints.
_JOB_TO_TRAINING_TIME_RATIO = 2


def _select_io_class(job: Job, ensemble: EnsembleDefinition) -> IoClass:
    """No job of a build may use the disk reserve: its rewrites write a second copy of all records too."""
    if not ensemble.is_ready or job.kind not in ("train", "rewrite"):
        return IoClass.BACKGROUND
    return IoClass.PURGE if job.kind == "rewrite" else IoClass.INGEST


def _describe_error(error: Exception, job: Job) -> str:
    """The message of a foreign exception may quote a record."""
    if isinstance(error, PlugInError):
        return f"{error} in the {job.kind} job"
    return str(error) if isinstance(error, ExpungeError) else f"{type(error).__name__} in the {job.kind} job"


class Trainer:
    """One training slot. An attempt runs at most once, because its object keys must never be reused."""

    def __init__(
        self,
        settings: ProcessSettings,
        leader: LeaderCaller,
        object_store: ObjectStore,
        follower: TombstoneFollower,
        audit_ledger: AuditLedger,
        local_objects: LocalObjects | None = None,
        prefetcher: ModelPrefetcher | None = None,
    ) -> None:
        self._settings = settings
        self._leader = leader
        self._object_store = object_store
        self._follower = follower
        self._audit_ledger = audit_ledger
        self._local_objects = local_objects
        self._prefetcher = prefetcher
        self._id = f"{settings.node.name}/{settings.process_index}/{secrets.token_hex(8)}"
        self._configured_ensemble = create_default_catalog(settings.config.get_specification()).get_ensemble(None)
        self._identity = create_identity(settings)
        self._slot = Slot(settings)
        # By ensemble id: the built-in models, the plug-ins' processes, and the running conformance checks.
        self._models: dict[int, Model] = {}
        self._model_lock = threading.Lock()
        self._runners: dict[int, PlugInRunner] = {}
        self._checks: dict[int, asyncio.Task[None]] = {}
        self._stop = asyncio.Event()
        self._batch_indexes = BatchIndexCache()
        # By ensemble id: the last estimate of a retrain from nothing. The shards of an ensemble have similar sizes.
        self._full_training_seconds: dict[int, float] = {}
        # Rewrites have their own thread, so that purging never waits for a long retrain.
        self._training_executor = ThreadPoolExecutor(1 + MAX_ENDING_JOBS, "training")
        # By ensemble id, so that no job waits for the cancelled job of a slower ensemble.
        self._training_locks: dict[int, threading.Lock] = defaultdict(threading.Lock)
        self._compute_lock = ComputeLock()
        self._rewrite_executor = ThreadPoolExecutor(1, "rewrite")
        self._file_executor = ThreadPoolExecutor(_FILE_THREAD_COUNT, "files")
        # An attempt stays here after it is reported, until the assignment lacks it. Its result is the report.
        self._attempts: dict[int, asyncio.Task[Request[None]]] = {}
        self._retired_attempt_ids: deque[int] = deque(maxlen=_RETIRED_ATTEMPT_COUNT)
        # By attempt id, oldest first.
        self._offers: dict[int, OfferedJob] = {}
        self._nodes_digest = b""

    async def run_until_stopped(self, stop: asyncio.Event) -> None:
        """Run jobs until `stop` is set or a thread is stuck. The leader reassigns the jobs that are then abandoned."""
        self._stop = stop
        try:
            async with asyncio.TaskGroup() as tasks:
                polling = tasks.create_task(self._poll_assignments(tasks))
                await stop.wait()
                for task in (polling, *self._checks.values(), *self._attempts.values()):
                    task.cancel()
        finally:
            for runner in self._runners.values():
                runner.close()
            for executor in (self._training_executor, self._rewrite_executor, self._file_executor):
                executor.shutdown(wait=False, cancel_futures=True)

    async def _poll_assignments(self, tasks: asyncio.TaskGroup) -> None:
        should_offer = True
        while True:
            offers = tuple(self._offers.values()) if should_offer else None
            request = PollJobs(
                self._id,
                self._settings.node.name,
                list(self._attempts),
                offers,
                resources=self._slot.get_resources(),
                nodes_digest=self._nodes_digest,
            )
            try:
                assignment = await self._leader.call(request)
            except UnavailableError as error:
                logger.warning("cannot poll for jobs: %s", error)
                await asyncio.sleep(_RETRY_SECONDS)
            else:
                should_offer = assignment.requests_offers
                self._apply_assignment(assignment, tasks)
                for attempt_id in self._attempts.keys() & {offer.job.attempt_id for offer in offers or ()}:
                    self._attempts[attempt_id] = tasks.create_task(self._repeat_report(self._attempts[attempt_id]))

    def _apply_assignment(self, assignment: JobAssignment, tasks: asyncio.TaskGroup) -> None:
        if assignment.nodes:
            self._nodes_digest = compute_nodes_digest(assignment.nodes)
            self._object_store.set_nodes(assignment.nodes)
        for attempt_id in self._attempts.keys() - assignment.attempt_ids:
            self._attempts.pop(attempt_id).cancel()
            self._retired_attempt_ids.append(attempt_id)
        for job in assignment.new_jobs:
            if job.attempt_id in self._attempts:
                continue
            if job.attempt_id in self._retired_attempt_ids:
                attempt = self._send_report(FailJob(job.attempt_id, "the trainer had already ended this attempt"))
            else:
                attempt = self._run_attempt(job)
            self._attempts[job.attempt_id] = tasks.create_task(attempt)
        if not assignment.requests_offers:
            self._update_plug_ins(assignment, tasks)

    def _update_plug_ins(self, assignment: JobAssignment, tasks: asyncio.TaskGroup) -> None:
        for ensemble_id in self._runners.keys() - assignment.plug_in_ensemble_ids:
            self._runners.pop(ensemble_id).close()
        # An assignment has only ids. The trainer knows this definition before a job, which need not wait for the start.
        configured = self._configured_ensemble
        if configured.id in assignment.plug_in_ensemble_ids and self._slot.is_sufficient(configured):
            self._get_runner(configured)
        ensemble = assignment.unchecked_ensemble
        for ensemble_id in self._checks.keys() - {ensemble.id if ensemble else None}:
            self._checks.pop(ensemble_id).cancel()
        if ensemble and (ensemble.id not in self._checks or self._checks[ensemble.id].done()):
            self._checks[ensemble.id] = tasks.create_task(check_plug_in(ensemble, self._identity, self._leader))

    def _get_runner(self, ensemble: EnsembleDefinition) -> PlugInRunner:
        if ensemble.id not in self._runners:
            self._runners[ensemble.id] = PlugInRunner(ensemble, self._identity, self._leader)
        return self._runners[ensemble.id]

    async def _run_attempt(self, job: Job) -> Request[None]:
        try:
            with self._offer_job(job):
                report = await self._run_job(job)
                if job.kind == "train" and isinstance(report, FinishShardJob):
                    self._offers[job.attempt_id] = OfferedJob(job, report)
                    if report.full_training_seconds:
                        self._full_training_seconds[job.ensemble.id] = report.full_training_seconds
                    if self._prefetcher and report.model and job.ensemble.is_ready:
                        self._prefetcher.start_prefetch(report.model)
        except Exception as error:
            message = _describe_error(error, job)
            stack = "".join(traceback.format_tb(error.__traceback__))
            # A restart of a peer or a change of leader ends jobs, and the leader then assigns them again.
            level = logging.WARNING if isinstance(error, AttemptClosedError | UnavailableError) else logging.ERROR
            logger.log(
                level, "attempt %d on shard %d failed: %s\n%s", job.attempt_id, job.snapshot.shard_index, message, stack
            )
            try:
                return await self._send_report(FailJob(job.attempt_id, message, isinstance(error, UnavailableError)))
            finally:
                if isinstance(error, InvariantError):
                    raise error
        return await self._send_report(report)

    @contextlib.contextmanager
    def _offer_job(self, job: Job) -> Iterator[None]:
        """Offer `job` to a new leader while it runs, and afterwards unless it has failed or was cancelled."""
        if job.kind == "train":
            self._offers = dict([*self._offers.items(), (job.attempt_id, OfferedJob(job))][-_MAX_OFFER_COUNT:])
        try:
            yield
        except BaseException:
            self._offers.pop(job.attempt_id, None)
            raise

    async def _run_job(self, job: Job) -> Request[None]:
        loop = asyncio.get_running_loop()
        ensemble = job.ensemble

        has_state = job.kind in ("train", "audit")
        calls_plug_in = has_state and is_plug_in(ensemble.specification)
        if has_state:
            self._slot.check_job(job)
        if has_state and not calls_plug_in and ensemble.id not in self._models:
            await asyncio.to_thread(self._load_built_in_model, ensemble)
        # A second job means a backlog, during which the other trainers occupy the cores too.
        is_inline = len(self._attempts) > 1 or job.is_pipelined
        io_class = _select_io_class(job, ensemble)
        objects = BlockingObjectAccess(self._object_store, loop, io_class)
        if self._local_objects:
            objects = LocalObjectAccess(
                self._object_store,
                loop,
                self._local_objects,
                self._file_executor,
                is_inline,
                io_class,
                self._compute_checkpoint_timeout(job),
            )

        remaining_seconds = deque([0.0], maxlen=1)

        def commit_checkpoints(manifest: ObjectReference) -> None:
            request = CommitCheckpoints(job.attempt_id, manifest, remaining_seconds[0])
            objects.start_operation(self._leader.call(request, _COMMIT_TIMEOUT_SECONDS)).result()

        @functools.cache
        def announce_end() -> None:
            # If this call fails, the report frees the slot.
            objects.start_operation(self._leader.call(AnnounceJobEnd(job.attempt_id), _COMMIT_TIMEOUT_SECONDS))

        cancellation = threading.Event()
        plug_in_job = PlugInJob(self._get_runner(ensemble), ensemble, objects, cancellation) if calls_plug_in else None

        def open_local_state() -> contextlib.AbstractContextManager[TrainingState]:
            return contextlib.nullcontext(LocalTrainingState(ensemble.specification, self._models[ensemble.id]))

        tombstones, audit_tombstones = await self._load_tombstones(job)
        context = JobContext(
            job=job,
            specification=ensemble.specification,
            open_state=plug_in_job.open_state if plug_in_job else open_local_state,
            objects=objects,
            tombstones=tombstones,
            audit_tombstones=audit_tombstones,
            commit_checkpoints=commit_checkpoints,
            record_remaining_seconds=remaining_seconds.append,
            announce_end=announce_end if job.should_announce_end and not job.is_pipelined else lambda: None,
            # Pipelined jobs exclude each other by the compute lock, and a second shared lock could deadlock with it.
            training_lock=threading.Lock() if job.is_pipelined else self._training_locks[ensemble.id],
            yield_to_earlier_jobs=objects.yield_to_earlier_jobs,
            batch_indexes=self._batch_indexes,
            cancellation=cancellation,
            min_slice_seconds=self._settings.config.training.min_slice_seconds,
        )

        def run_in_thread() -> Request[None]:
            # A job that waits for a plug-in must not hold the compute lock, which other ensembles need.
            if calls_plug_in or not job.is_pipelined:
                return run_job(context)
            with objects.hold_compute_lock(self._compute_lock, job.attempt_id):
                return run_job(context)

        executor = self._rewrite_executor if job.kind == "rewrite" else self._training_executor
        future, report = executor.submit(run_in_thread), None
        try:
            report = await asyncio.wrap_future(future)
            return report
        except UnusableModelError as error:
            self._slot.refuse_ensemble(ensemble.id)
            # InvariantError ends a worker. A node's trainer would be restarted, and has other ensembles' jobs.
            error_type = InvariantError if is_worker_name(self._settings.node.name) else UnusableModelError
            raise error_type(f"on {self._settings.node.name}, {error}") from error
        finally:
            cancellation.set()
            objects.cancel_operations()
            if plug_in_job and report is None:
                plug_in_job.abort()
            if not future.done():
                loop.call_later(CANCELLATION_TIMEOUT_SECONDS, self._stop_if_running, future, job.attempt_id)

    def _compute_checkpoint_timeout(self, job: Job) -> float:
        """A job that waits as long as a retrain from nothing takes needs at most twice the better choice's time."""
        training_seconds = self._full_training_seconds.get(job.ensemble.id, math.inf)
        retrain_seconds = _JOB_TO_TRAINING_TIME_RATIO * training_seconds if job.kind == "train" else math.inf
        return max(MIN_CHECKPOINT_TIMEOUT_SECONDS, retrain_seconds)

    async def _load_tombstones(self, job: Job) -> tuple[TombstoneIndex, AuditTombstones]:
        head = job.snapshot.ledger_head
        if job.kind == "audit":
            return await self._follower.load_index(LedgerHead()), await self._audit_ledger.load_tombstones(head)
        if job.kind == "copy":  # It also filters the markers that the shard has inherited, which are of any user.
            return await self._follower.load_index(head), AuditTombstones()
        return await self._follower.load_shard_index(job.snapshot), AuditTombstones()

    def _stop_if_running(self, future: Future[Request[None]], attempt_id: int) -> None:
        if not future.done():
            message = "restarting, because attempt %d still runs %g s after its cancellation"
            logger.warning(message, attempt_id, CANCELLATION_TIMEOUT_SECONDS)
            self._stop.set()

    def _load_built_in_model(self, ensemble: EnsembleDefinition) -> None:
        """The kernels are compiled first, because the leader takes a job's duration as the cost of a retrain."""
        with self._model_lock:
            if ensemble.id not in self._models:
                model = load_ensemble_model(ensemble, self._identity)
                compile_kernels(ensemble.specification)
                self._models[ensemble.id] = model

    async def _repeat_report(self, attempt: asyncio.Task[Request[None]]) -> Request[None]:
        """The first report may have reached the old leader, or the new one before it adopted the attempt."""
        return await self._send_report(await attempt)

    async def _send_report(self, report: Request[None]) -> Request[None]:
        """Retry until the leader answers, or until this task is cancelled because the attempt is gone."""
        with contextlib.suppress(AttemptClosedError):
            while True:
                try:
                    await self._leader.call(report)
                    break
                except UnavailableError as error:
                    logger.warning("cannot send %s: %s", type(report).__name__, error)
                    await asyncio.sleep(_RETRY_SECONDS)
        return report


async def run_trainer(settings: ProcessSettings, stop: asyncio.Event) -> None:
    await asyncio.to_thread(compile_kernels, select_built_in_specification(settings.config.get_specification()))
    pool = create_internal_pool(settings)
    object_store = open_object_store(settings, pool)
    link = AgentLink(pool, settings)
    ledger = AgentLedger(pool, settings, link)
    audit_ledger = AuditLedger(ledger)
    follower = TombstoneFollower(ledger, bytes.fromhex(settings.secrets.tombstone_key), settings.node_directory)
    try:
        leader = AgentLeaderClient(pool, settings, link)
        # On a new node of an old cluster this takes minutes, during which a job would time out.
        waits = [asyncio.create_task(follower.catch_up(leader)), asyncio.create_task(stop.wait())]
        finished, pending = await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        for task in pending:
            task.cancel()
        await asyncio.gather(*finished)
        local_objects = LocalObjects(pool, settings.node, settings.node_directory)
        prefetcher = ModelPrefetcher(pool, settings.node)
        trainer = Trainer(settings, leader, object_store, follower, audit_ledger, local_objects, prefetcher)
        await trainer.run_until_stopped(stop)
    finally:
        await object_store.close()
        await pool.close()
