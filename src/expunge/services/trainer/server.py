"""Polls the leader for the assignment of this slot, runs its jobs in worker threads, and reports the results."""

import asyncio
import contextlib
import functools
import importlib
import logging
import secrets
import threading
import traceback
from collections import defaultdict, deque
from collections.abc import Iterator
from concurrent import futures
from concurrent.futures import ThreadPoolExecutor

from expunge.catalog import DEFAULT_ENSEMBLE_ID, MAX_ENSEMBLE_COUNT, EnsembleDefinition, resolve_catalog
from expunge.config import ProcessSettings
from expunge.errors import AttemptClosedError, ExpungeError, InvalidInputError, InvariantError, UnavailableError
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
from expunge.services.ensemble_models import find_initial_model, load_ensemble_model, select_preloaded_specification
from expunge.services.identity import create_identity
from expunge.services.leader_client import LeaderCaller, LeaderClient
from expunge.services.node_ledger import NodeLedger
from expunge.services.object_access import BlockingObjectAccess, LocalObjectAccess
from expunge.services.tombstone_follower import TombstoneFollower
from expunge.services.trainer.audit_ledger import AuditLedger
from expunge.services.trainer.segment_patches import SegmentPatcher
from expunge.services.trainer.watchdog import JobWatchdog, calls_plug_in, is_plug_in
from expunge.storage.ledger.client import Ledger
from expunge.storage.objects.backends import open_object_store
from expunge.storage.objects.interface import ObjectStore
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.local_objects import LocalObjects
from expunge.storage.quorum_view import open_quorum_view
from expunge.training.audit_tombstones import AuditTombstones
from expunge.training.batch_reader import BatchIndexCache
from expunge.training.compilation import compile_kernels
from expunge.training.context import JobContext
from expunge.training.jobs import run_job
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 0.1
_COMMIT_TIMEOUT_SECONDS = 2
_RETIRED_ATTEMPT_COUNT = 1024
# The running jobs, and the results that a failed leader may not have committed.
_MAX_OFFER_COUNT = 2 * (1 + MAX_ENDING_JOBS)
_FILE_THREAD_COUNT = 2


def _select_io_class(job: Job, ensemble: EnsembleDefinition) -> IoClass:
    if job.kind == "rewrite":
        return IoClass.PURGE
    return IoClass.INGEST if job.kind == "train" and ensemble.is_ready else IoClass.BACKGROUND


def _import_plug_in(ensemble: EnsembleDefinition) -> None:
    """An import may be slow, so no other job waits for it. The load of the model reports its failure."""
    with contextlib.suppress(Exception, SystemExit):
        importlib.import_module(ensemble.specification.model.name.partition(":")[0])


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
    ) -> None:
        self._settings = settings
        self._leader = leader
        self._object_store = object_store
        self._follower = follower
        self._audit_ledger = audit_ledger
        self._local_objects = local_objects
        self._id = f"{settings.node.name}/{settings.process_index}/{secrets.token_hex(8)}"
        self._default_ensemble = resolve_catalog(None, settings.config).get_ensemble(None)
        initial_model = find_initial_model(create_identity(settings))
        # By ensemble id, oldest first.
        self._models = {} if initial_model is None else {DEFAULT_ENSEMBLE_ID: initial_model}
        self._model_lock = threading.Lock()
        # The plug-in ensembles that are loaded, and have yet to train a placeholder record.
        self._uncompiled_ids: set[int] = set()
        self._warm_up_lock = threading.Lock()
        self._batch_indexes = BatchIndexCache()
        # Rewrites have their own thread, so that purging never waits for a long retrain.
        self._training_executor = ThreadPoolExecutor(1 + MAX_ENDING_JOBS, "training")
        # By ensemble id, so that no job waits for the cancelled job of a slower ensemble.
        self._training_locks: dict[int, threading.Lock] = defaultdict(threading.Lock)
        self._watchdog = JobWatchdog(self._id)
        self._compute_lock = threading.Lock()
        self._rewrite_executor = ThreadPoolExecutor(1, "rewrite")
        self._file_executor = ThreadPoolExecutor(_FILE_THREAD_COUNT, "files")
        # An attempt stays here after it is reported, until the assignment lacks it. Its result is the report.
        self._attempts: dict[int, asyncio.Task[Request[None]]] = {}
        self._retired_attempt_ids: deque[int] = deque(maxlen=_RETIRED_ATTEMPT_COUNT)
        # By attempt id, oldest first.
        self._offers: dict[int, OfferedJob] = {}

    async def run_until_stopped(self, stop: asyncio.Event) -> None:
        """Run jobs until `stop` is set or a thread is stuck. The leader reassigns the jobs that are then abandoned."""
        try:
            async with asyncio.TaskGroup() as tasks:
                polling = tasks.create_task(self._poll_assignments(tasks))
                monitoring = tasks.create_task(self._watchdog.stop_on_stuck_thread(stop))
                await stop.wait()
                for task in (polling, monitoring, *self._attempts.values()):
                    task.cancel()
        finally:
            for executor in (self._training_executor, self._rewrite_executor, self._file_executor):
                executor.shutdown(wait=False, cancel_futures=True)

    async def _poll_assignments(self, tasks: asyncio.TaskGroup) -> None:
        should_offer = True
        while True:
            offers = tuple(self._offers.values()) if should_offer else None
            poll_delays = self._watchdog.measure_poll_delays()
            request = PollJobs(self._id, self._settings.node.name, list(self._attempts), offers, poll_delays)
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

    async def _run_attempt(self, job: Job) -> Request[None]:
        try:
            with self._offer_job(job):
                report = await self._run_job(job)
                if job.kind == "train" and isinstance(report, FinishShardJob):
                    self._offers[job.attempt_id] = OfferedJob(job, report)
        except Exception as error:
            # The message of a foreign exception, from a plug-in model for example, may quote a record.
            message = str(error) if isinstance(error, ExpungeError) else f"{type(error).__name__} in the {job.kind} job"
            stack = "".join(traceback.format_tb(error.__traceback__))
            # A restart of a peer or a change of leader ends jobs, and the leader then assigns them again.
            level = logging.WARNING if isinstance(error, AttemptClosedError | UnavailableError) else logging.ERROR
            logger.log(
                level, "attempt %d on shard %d failed: %s\n%s", job.attempt_id, job.snapshot.shard_index, message, stack
            )
            try:
                return await self._send_report(FailJob(job.attempt_id, message))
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
        ensemble = job.ensemble or self._default_ensemble

        @functools.cache
        def load_model() -> Model:
            return self._models.get(ensemble.id) or self._load_model(ensemble)

        if ensemble.id not in self._models:
            await asyncio.to_thread(_import_plug_in if is_plug_in(ensemble) else self._load_model, ensemble)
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
                SegmentPatcher() if job.kind == "rewrite" else None,
                io_class,
            )

        def commit_checkpoints(manifest: ObjectReference) -> None:
            request = CommitCheckpoints(job.attempt_id, manifest)
            objects.start_operation(self._leader.call(request, _COMMIT_TIMEOUT_SECONDS)).result()

        @functools.cache
        def announce_end() -> None:
            # If this call fails, the report frees the slot.
            objects.start_operation(self._leader.call(AnnounceJobEnd(job.attempt_id), _COMMIT_TIMEOUT_SECONDS))

        head, is_audit = job.snapshot.ledger_head, job.kind == "audit"
        context = JobContext(
            job=job,
            specification=ensemble.specification,
            load_model=load_model,
            objects=objects,
            tombstones=await self._follower.load_index(LedgerHead() if is_audit else head),
            audit_tombstones=await self._audit_ledger.load_tombstones(head) if is_audit else AuditTombstones(),
            commit_checkpoints=commit_checkpoints,
            announce_end=announce_end if job.should_announce_end and not job.is_pipelined else lambda: None,
            # Pipelined jobs exclude each other by the compute lock, and a second shared lock could deadlock with it.
            training_lock=threading.Lock() if job.is_pipelined else self._training_locks[ensemble.id],
            batch_indexes=self._batch_indexes,
            cancellation=threading.Event(),
            min_slice_seconds=self._settings.config.training.min_slice_seconds,
        )

        conflicting_threads = self._watchdog.list_conflicting_threads(ensemble, job)

        def run_in_thread() -> Request[None]:
            while futures.wait(conflicting_threads, _RETRY_SECONDS).not_done:
                context.check_cancellation()
            if calls_plug_in(ensemble, job):
                self._watchdog.write_heartbeat(ensemble.id)
                self._warm_up_plug_in(ensemble)
            with objects.hold_compute_lock(self._compute_lock) if job.is_pipelined else contextlib.nullcontext():
                return run_job(context)

        executor = self._rewrite_executor if job.kind == "rewrite" else self._training_executor
        future = executor.submit(run_in_thread)
        self._watchdog.add_thread(future, ensemble, context)
        try:
            return await asyncio.wrap_future(future)
        finally:
            context.cancellation.set()
            objects.cancel_operations()

    def _warm_up_plug_in(self, ensemble: EnsembleDefinition) -> None:
        """The warm-up trains another instance of the plug-in, so it must not overlap any job of `ensemble`."""
        with self._warm_up_lock:
            if ensemble.id in self._uncompiled_ids or ensemble.id not in self._models:
                with self._watchdog.protect_warm_up(ensemble.id):
                    self._load_model(ensemble)
                    compile_kernels(ensemble.specification)
                self._uncompiled_ids.discard(ensemble.id)

    def _load_model(self, ensemble: EnsembleDefinition) -> Model:
        """The kernels are compiled first, because the leader takes a job's duration as the cost of a retrain."""
        with self._model_lock:
            if ensemble.id not in self._models:
                try:
                    model = load_ensemble_model(ensemble, create_identity(self._settings))
                except InvalidInputError as error:
                    # InvariantError ends a worker. A node's trainer would be restarted, and has other ensembles' jobs.
                    error_type = InvariantError if is_worker_name(self._settings.node.name) else InvalidInputError
                    raise error_type(f"on {self._settings.node.name}, {error}") from error
                if is_plug_in(ensemble):  # Its warm-up must not run beside another plug-in.
                    self._uncompiled_ids.add(ensemble.id)
                else:
                    compile_kernels(ensemble.specification)
                if len(self._models) > MAX_ENSEMBLE_COUNT:
                    del self._models[next(key for key in self._models if key != DEFAULT_ENSEMBLE_ID)]
                self._models[ensemble.id] = model
            return self._models[ensemble.id]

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
    await asyncio.to_thread(compile_kernels, select_preloaded_specification(create_identity(settings)))
    cluster = settings.config.cluster
    pool = RpcPool(settings.secrets.internal_token, cluster.tls)
    object_store = open_object_store(settings, pool)
    view = open_quorum_view(settings)
    ledger, audit_ledger = NodeLedger(pool, view, settings.node), AuditLedger(Ledger(pool, view))
    follower = TombstoneFollower(ledger, bytes.fromhex(settings.secrets.tombstone_key), settings.node_directory)
    try:
        leader = LeaderClient(pool, settings)
        # On a new node of an old cluster this takes minutes, during which a job would time out.
        waits = [asyncio.create_task(follower.catch_up(leader)), asyncio.create_task(stop.wait())]
        finished, pending = await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        for task in pending:
            task.cancel()
        await asyncio.gather(*finished)
        local_objects = LocalObjects(pool, settings.node, settings.node_directory)
        await Trainer(settings, leader, object_store, follower, audit_ledger, local_objects).run_until_stopped(stop)
    finally:
        await object_store.close()
        await pool.close()
