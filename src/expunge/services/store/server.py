"""The store process that holds this node's objects."""

import asyncio
import contextlib
import functools
import itertools
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from expunge.config import ProcessSettings
from expunge.control.erasure.purge import compute_poll_pause_seconds
from expunge.control.state.deltas import apply_view_delta, compute_list_digest
from expunge.errors import ConflictError, ForbiddenError, InvalidInputError, StateChangedError, UnavailableError
from expunge.formats import is_model_key
from expunge.protocol import PollSweep, Request, SweepView
from expunge.services.address_check import find_start_ids
from expunge.services.bases.server import BaseServer
from expunge.services.bucket_check import BucketChecker
from expunge.services.identity import create_identity
from expunge.services.leader_client import LeaderClient
from expunge.services.secrets_state import find_reload_error
from expunge.services.store.bucket_directory import BucketDirectory
from expunge.services.store.bucket_scrubber import scrub_bucket
from expunge.services.store.bucket_verifier import BucketVerifier
from expunge.services.store.catalog_copy import CatalogWriter
from expunge.services.store.concurrency import repeat_forever, run_until_stopped
from expunge.services.store.directory import ObjectDirectory
from expunge.services.store.drainer import Drainer
from expunge.services.store.identity_copy import write_bucket_identity
from expunge.services.store.model_copies import ModelCopier
from expunge.services.store.node_directory import (
    DISK_LIST_FILE_NAME,
    DirectoryReplacedError,
    DirectoryWatcher,
    UnreadDataFile,
    ViewFile,
    find_node_disk_id,
    load_disk_id,
    may_hold_other_objects,
    read_copy_id,
)
from expunge.services.store.object_service import ObjectService
from expunge.services.store.options import BUFFER_MEMORY_SHARE, CACHE_MEMORY_SHARE, StoreOptions
from expunge.services.store.references import References
from expunge.services.store.repairer import Repairer
from expunge.services.store.restore_service import create_restore_handlers
from expunge.services.store.sweeper import Sweeper
from expunge.services.store.write_behind import WriteBehind
from expunge.services.sums.protocol import ClusterLayout, GetClusterLayout
from expunge.services.worker.relay import WorkerRelay, watch_relay_tokens
from expunge.storage.archive.location import create_claim
from expunge.storage.bucket.objects import SAFETY_CHECK_INTERVAL_SECONDS, Bucket
from expunge.storage.objects.backends import open_bucket, open_object_store, open_prefix_claim
from expunge.storage.objects.files import get_objects_directory
from expunge.storage.objects.inventory import RecoverBatches, RecoveredBatches, find_last_attempt_id
from expunge.storage.objects.protocol import GetCatchUpWaitReason, ReportCorruptCopy, UploadObject
from expunge.storage.objects.restore_files import delete_restore_files, write_restore_marker
from expunge.storage.objects.s3 import S3ObjectStore
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import Handler, RpcPool
from expunge.transport.secrets_file import create_internal_pool, create_internal_server
from expunge.transport.tls_identity import find_near_expiry

logger = logging.getLogger(__name__)

# A sweep that lasts longer than this does not stop the heartbeats.
_HEARTBEAT_INTERVAL_SECONDS = 0.5
# The leader answers at once while a purge waits, so a round that was not confirmed is not retried at once.
_RETRY_SECONDS = 0.2
_REMOVED_REASON = "was removed from the cluster"


class Store:
    def __init__(
        self,
        settings: ProcessSettings,
        pool: RpcPool,
        poll_leader: Callable[[PollSweep], Awaitable[SweepView]],
        options: StoreOptions,
    ) -> None:
        node, cluster = settings.node, settings.config.cluster
        self._settings = settings
        self._pool = pool
        self._poll_leader = poll_leader
        self._options = options
        if settings.is_restoring and not Path(settings.node_directory, "disk_id").exists():
            write_restore_marker(Path(settings.node_directory).parent)
        self._disk_id = load_disk_id(Path(settings.node_directory))
        self._node_disk_id = find_node_disk_id(Path(settings.node_directory))
        self._copy_id = read_copy_id(Path(settings.node_directory))
        self._watcher = DirectoryWatcher(settings.node_directory, self._disk_id)
        self._disk_list = ViewFile(settings.node_directory, DISK_LIST_FILE_NAME)
        self._unread_data_file = UnreadDataFile(settings.node_directory)
        # The previous directories that this process has seen with objects.
        self._seen_directories: set[str] = set()
        self._objects = open_object_store(settings, pool)
        self._references = References()
        objects_directory = get_objects_directory(settings.node_directory)
        self._directory = ObjectDirectory(objects_directory, self._references, options)
        self._write_behind = WriteBehind(self._directory, self._references, options.write_delay_seconds)
        self._sweeper = Sweeper(self._directory, self._references, self._objects, self._disk_id)
        self._repairer = Repairer(node, self._directory, self._references, self._objects, pool, options)
        self._service = ObjectService(
            node.name, self._disk_id, self._directory, self._objects, self._repairer.record_lost_key, options
        )
        self._model_copier = ModelCopier(node.name, self._directory, self._references, self._objects)
        self._drainer = Drainer(self._directory, self._references, pool, holds_replicas=cluster.s3 is None)
        self._repair_task: asyncio.Task[None] | None = None
        self._is_draining = False
        self._swept_position = (0, 0)
        self._initial_attempt_id = 0
        handlers = self._service.get_handlers() | {GetClusterLayout: self._get_cluster_layout}
        if settings.is_restoring:
            handlers |= create_restore_handlers(settings, self._disk_id, self._directory, self._service.is_swept)
        self._quorum_view = open_quorum_view(settings)
        self._bucket_checker: BucketChecker | None = None
        if cluster.s3 and not settings.is_restoring and not settings.is_local_cluster:
            self._bucket_checker = BucketChecker(
                cluster.s3, settings.secrets, Path(settings.node_directory).parent, pool
            )
        # A restore makes the claim itself, since only it knows the incarnation.
        self._prefix_claim = open_prefix_claim(settings)
        self._bucket: tuple[BucketDirectory, Sweeper] | None = None
        if bucket := open_bucket(settings, None if settings.is_restoring else self._claim_prefix):
            directory = BucketDirectory(
                bucket,
                self._references,
                self._service.is_swept,
                Path(settings.node_directory),
                options.late_upload_seconds,
            )
            self._bucket = (directory, Sweeper(directory, self._references, self._objects))
            handlers[UploadObject] = functools.partial(self._upload_object, directory)
            handlers[ReportCorruptCopy] = functools.partial(self._record_suspect_key, directory)
        handlers[RecoverBatches] = functools.partial(self._recover_batches, bucket)
        self._bases = BaseServer(settings, pool, bucket, lambda: self._references.view)
        self._catalog_writer = CatalogWriter(settings.node_directory, bucket)
        # None once this process has written the cluster's identity to it.
        self._unidentified_bucket = bucket
        self.request_types = [*handlers, *self._bases.get_handlers()]
        handlers = {request_type: self._refuse_while_draining(handler) for request_type, handler in handlers.items()}
        handlers |= self._bases.get_handlers()  # A draining store may have the last copy of a base.
        handlers[GetCatchUpWaitReason] = self._get_catch_up_wait_reason
        self._server = create_internal_server(settings, handlers)
        self._relay = WorkerRelay(settings, pool, self._objects)
        worker_handlers = self._relay.get_handlers() | self._bases.get_worker_handlers()
        self._server.add_tokens(
            watch_relay_tokens(settings),
            {request_type: self._refuse_while_draining(handler) for request_type, handler in worker_handlers.items()},
        )

    async def run(self, stop: asyncio.Event) -> None:
        """Serve until `stop` is set. Raises ForbiddenError if this disk was removed from the cluster."""
        node = self._settings.node
        async with contextlib.AsyncExitStack() as stack:
            stack.callback(self._watcher.close)
            if self._bucket_checker is not None:
                stack.callback(self._bucket_checker.close)
            for resource in (self._objects, self._directory, self._write_behind, self._relay, self._server):
                stack.push_async_callback(resource.close)
            # The port is bound first, so that a second process of this node fails before it touches a file.
            await self._server.start(self._settings.get_listen_host(), node.get_port("store"))
            if self._bucket is not None:
                directory, _ = self._bucket
                directory.open()
                stack.push_async_callback(directory.close)
            try:
                await run_until_stopped(stop, self._maintain_objects())
            except ExceptionGroup as errors:
                raise _get_first_error(errors) from None

    async def _get_cluster_layout(self, request: GetClusterLayout) -> ClusterLayout:
        references = self._references
        swept_keys = frozenset(key for key in request.model_keys if not references.is_known_live(key))
        return ClusterLayout(references.view.nodes, references.view.catalog, swept_keys)

    async def _get_catch_up_wait_reason(self, request: GetCatchUpWaitReason) -> str | None:
        if self._is_draining:
            return _REMOVED_REASON
        if not self._service.is_swept.is_set() or self._settings.node not in self._references.view.nodes:
            return "has not joined the cluster"
        return (None if self._bucket else self._repairer.catch_up.wait_reason) or self._bases.get_wait_reason()

    async def _recover_batches(self, bucket: Bucket | None, request: RecoverBatches) -> RecoveredBatches:
        from expunge.services.store.batch_recovery import BatchRecovery  # Only this call needs Arrow and Numba.

        tombstone_key = bytes.fromhex(self._settings.secrets.tombstone_key)
        return await BatchRecovery(self._directory, bucket, self._disk_id, tombstone_key).recover_batches(request)

    async def _maintain_objects(self) -> None:
        await self._directory.open()
        if self._settings.is_restoring:
            self._service.is_swept.set()
            return
        self._initial_attempt_id = find_last_attempt_id(itertools.chain(*self._directory.sizes.values()))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._write_behind.run())
            tasks.create_task(self._bases.run(self._has_unread_data))
            if self._bucket is not None:
                self._start_bucket_checks(self._bucket[0], tasks)
            while True:
                view = await self._send_heartbeat()
                if view is None or not self._references.apply_view(view):
                    await asyncio.sleep(_RETRY_SECONDS)
                    continue
                if not self._service.is_swept.is_set():
                    delete_restore_files(Path(self._settings.node_directory))
                self._objects.set_nodes(view.nodes)
                if view.is_draining and not self._is_draining:
                    self._start_draining(tasks)
                sweep = tasks.create_task(self._sweep_objects())
                while not (await asyncio.wait([sweep], timeout=_HEARTBEAT_INTERVAL_SECONDS))[0]:
                    await self._send_heartbeat()
                if not self._service.is_swept.is_set():
                    # An incomplete sweep counts too: the manifest that it lacks may be on a peer in the same state.
                    self._service.is_swept.set()
                    if self._bucket is None and not self._is_draining:
                        self._repair_task = tasks.create_task(self._repairer.run())
                self._swept_position = sweep.result()
                if self._swept_position != (view.leader_term, view.round):
                    await asyncio.sleep(_RETRY_SECONDS)
                elif pause_seconds := compute_poll_pause_seconds(len(self._references.view.nodes)):
                    await asyncio.sleep(pause_seconds)

    def _start_bucket_checks(self, directory: BucketDirectory, tasks: asyncio.TaskGroup) -> None:
        assert isinstance(self._objects, S3ObjectStore)
        verifier = BucketVerifier(directory, self._references, self._objects, self._repairer)
        for step in (verifier.verify_keys, self._repairer.check_index_and_peers):
            tasks.create_task(repeat_forever(step, self._options.repair_interval_seconds))
        tasks.create_task(repeat_forever(directory.check_rules, SAFETY_CHECK_INTERVAL_SECONDS))
        scrub = functools.partial(scrub_bucket, self._settings.node.name, self._references, self._objects)
        tasks.create_task(repeat_forever(scrub, self._options.scrub_pause_seconds))
        copy_interval_seconds = max(self._options.repair_interval_seconds, self._options.write_delay_seconds / 2)
        tasks.create_task(repeat_forever(self._model_copier.fetch_owned_models, copy_interval_seconds))

    async def _claim_prefix(self) -> None:
        assert self._prefix_claim is not None
        await self._prefix_claim.claim_prefix(create_claim(self._settings, self._references.view.incarnation))

    async def _upload_object(self, directory: BucketDirectory, request: UploadObject) -> None:
        if self._bucket_checker is not None:
            try:
                await self._bucket_checker.confirm_bucket(self._quorum_view.get_quorum(), self._settings.node.name)
            except InvalidInputError as error:  # The supervisor stops this node, and the caller tries another store.
                raise UnavailableError(str(error)) from error
        await directory.upload_object(request)
        if is_model_key(request.reference.key):
            await self._model_copier.keep_uploaded_model(request.reference, request.data)

    async def _record_suspect_key(self, directory: BucketDirectory, request: ReportCorruptCopy) -> None:
        self._directory.invalidate_copy(request.key)
        directory.suspect_keys.add(request.key)

    def _start_draining(self, tasks: asyncio.TaskGroup) -> None:
        logger.warning("this disk was removed from the cluster, so its objects move to the members")
        self._is_draining = True
        if self._repair_task is not None:
            self._repair_task.cancel()
        tasks.create_task(repeat_forever(self._drainer.drain_objects, _RETRY_SECONDS))

    def _refuse_while_draining(self, handler: Handler) -> Handler:
        async def handle_request(request: Request[Any]) -> Any:
            if self._is_draining:
                raise UnavailableError(f"the disk of {self._settings.node.name} was removed from the cluster")
            return await handler(request)

        return handle_request

    def _list_sweepers(self) -> list[Sweeper]:
        return [self._sweeper, self._bucket[1]] if self._bucket else [self._sweeper]

    def _has_unread_data(self) -> bool:
        return any(sweeper.has_unread_data for sweeper in self._list_sweepers())

    def _is_drained(self) -> bool:
        has_uploads = self._bucket is not None and self._bucket[0].has_unfinished_uploads()
        has_objects = has_uploads or any(self._directory.sizes.values())
        return self._is_draining and not has_objects and self._bases.is_handed_over

    def _list_absent_directories(self) -> tuple[str, ...]:
        paths = set(self._references.view.previous_directories)
        present_paths = {path for path in paths if may_hold_other_objects(path, self._settings.node_directory)}
        self._seen_directories = self._seen_directories & paths | present_paths
        return tuple(paths - present_paths)

    async def _sweep_objects(self) -> tuple[int, int]:
        """Return the term and round of the last view whose garbage has left this disk and, with s3, the bucket."""
        await self._catalog_writer.save_catalog(self._references.view.catalog)
        if disk_list := self._references.view.disk_list:
            await self._disk_list.save_data(disk_list)
        await self._unread_data_file.save_value(self._references.view.unread_data)
        position = await self._sweeper.sweep()
        if self._bucket is None:
            return position
        directory, sweeper = self._bucket
        self._service.is_swept.set()  # Local copies are served while requests to the bucket are retried.
        try:
            accepts_probes = await directory.update_listing()
        except UnavailableError as error:
            logger.error("cannot list the bucket: %s", error)
            return self._swept_position
        if not accepts_probes:
            await sweeper.sweep()
            return self._swept_position
        bucket = self._unidentified_bucket
        if bucket and await write_bucket_identity(bucket, create_identity(self._settings)):
            self._unidentified_bucket = None
        return min(position, directory.late_uploads.confirm_sweep(await sweeper.sweep()))

    async def _send_heartbeat(self) -> SweepView | None:
        # P8: this check lies between a sweep and its confirmation.
        self._watcher.check_directory()
        absent_directories = self._list_absent_directories()
        config, roles = self._settings.config, self._settings.node_roles
        known_view = self._references.view
        listed_attempt_id = self._bucket[0].last_listed_attempt_id if self._bucket else 0
        missing_base_digests = tuple(self._bases.list_missing_digests())
        request = PollSweep(
            self._settings.node,
            self._disk_id,
            *self._swept_position,
            known_term=known_view.leader_term,
            known_round=known_view.round,
            disk_bytes_per_second=self._directory.disk.scheduler.controller.estimate_disk_speed(),
            certificate_expiry_time=find_near_expiry(config.cluster),
            reload_error=find_reload_error(self._settings),
            oldest_unwritten_seconds=self._directory.get_oldest_buffered_seconds(),
            missing_copy_count=self._repairer.get_missing_copy_count() + len(missing_base_digests),
            missing_base_digests=missing_base_digests,
            in_flight_copy_count=self._repairer.get_in_flight_copy_count(),
            lost_keys=self._repairer.list_lost_keys(holds_replicas=self._bucket is None),
            counted_node_names=None if self._bucket else self._repairer.counted_node_names,
            unreachable_nodes=self._repairer.probes.list_unreachable_nodes(),
            bucket_error=self._bucket[0].get_error() if self._bucket else "",
            free_bytes=self._directory.get_free_bytes(),
            model_error=self._settings.model_error,
            trainer_count=self._settings.trainer_count if "trainer" in roles else 0,
            predictor_count=config.serving.processes_per_node if "predictor" in roles else 0,
            has_gateway="gateway" in roles,
            directory="" if self._settings.is_local_cluster else self._settings.node_directory,
            copy_id=self._copy_id,
            node_disk_id=self._node_disk_id,
            is_address_unconfirmed=True,
            absent_directories=absent_directories,
            deleted_directories=tuple(self._seen_directories.intersection(absent_directories)),
            disk_list=self._disk_list.data,
            may_hold_objects=not self._is_drained(),
            is_disk_full=self._directory.is_full(),
            is_disk_failing=self._directory.is_failing(),
            needs_compaction=self._directory.needs_compaction(),
            has_unread_data=self._has_unread_data(),
            awaits_manifests=any(sweeper.awaits_manifests for sweeper in self._list_sweepers()),
            last_attempt_id=max(self._initial_attempt_id, listed_attempt_id, known_view.last_attempt_id),
        )
        try:
            return apply_view_delta(known_view, await self._poll_with_address_check(request))
        except UnavailableError as error:
            logger.warning("cannot reach the leader: %s", error)
            return None
        except ForbiddenError as error:
            raise ForbiddenError(
                f"the disk of {self._settings.node.name} was removed from the cluster:"
                f" delete the contents of {self._settings.node_directory} to rejoin ({error})"
            ) from error

    async def _poll_with_address_check(self, request: PollSweep) -> SweepView:
        """A disk that was superseded at this address may return only on the machine that the other nodes reach."""
        try:
            return await self._send_poll(request)
        except ConflictError as error:
            start_ids = await find_start_ids(self._settings, self._quorum_view.get_quorum(), self._pool)
            if self._settings.start_id not in start_ids:
                raise UnavailableError(f"no peer reaches this machine at {request.node.host}: {error}") from error
        return await self._send_poll(replace(request, is_address_unconfirmed=False))

    async def _send_poll(self, request: PollSweep) -> SweepView:
        """The disk list has 19 kB at 200 nodes, and a leader needs it only if it knows no disk of this node."""
        if request.known_term:
            digest = compute_list_digest(request.disk_list)
            with contextlib.suppress(StateChangedError):
                return await self._poll_leader(replace(request, disk_list=b"", disk_list_digest=digest))
        return await self._poll_leader(request)


def _get_first_error(error: Exception) -> Exception:
    return _get_first_error(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error


async def _wait_for_empty_disk(
    settings: ProcessSettings, request_types: list[type[Request[Any]]], stop: asyncio.Event
) -> None:
    """Refuse every call. The port stays open, so that the supervisor counts this process as started."""

    async def refuse_call(request: object) -> None:
        raise UnavailableError(f"the disk of {settings.node.name} was removed from the cluster")

    async def get_wait_reason(request: GetCatchUpWaitReason) -> str:
        return _REMOVED_REASON

    handlers: dict[type[Request[Any]], Handler] = dict.fromkeys(request_types, refuse_call)
    handlers[GetCatchUpWaitReason] = get_wait_reason
    server = create_internal_server(settings, handlers)
    await server.start(settings.get_listen_host(), settings.node.get_port("store"))
    while not stop.is_set() and Path(settings.node_directory, "disk_id").exists():
        await asyncio.sleep(_RETRY_SECONDS)
    await server.close()


async def run_store(settings: ProcessSettings, stop: asyncio.Event) -> None:
    pool = create_internal_pool(settings)
    # A restore's checkpoints have no later job to replace them, so they go to the disk at once.
    buffer_bytes = 0 if settings.is_restoring else int(settings.memory_bytes * BUFFER_MEMORY_SHARE)
    cache_bytes = int(settings.memory_bytes * CACHE_MEMORY_SHARE)
    options = StoreOptions(buffer_bytes=buffer_bytes, cache_bytes=cache_bytes, is_restoring=settings.is_restoring)
    store = Store(settings, pool, LeaderClient(pool, settings).call, options)
    try:
        await store.run(stop)
    except DirectoryReplacedError as error:
        logger.error("restarting, because %s", error)
    except ForbiddenError as error:
        logger.error("%s", error)
        await _wait_for_empty_disk(settings, store.request_types, stop)
    finally:
        await pool.close()
