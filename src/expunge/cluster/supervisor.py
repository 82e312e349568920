"""Starts a deployment's processes, restarts those that die, and stops them in order."""

import asyncio
import dataclasses
import functools
import logging
import resource
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path
from typing import TYPE_CHECKING, get_args

import msgspec

from expunge.client.description import DESCRIPTION_FILE_NAME, ClusterDescription, ProcessDescription
from expunge.cluster.archive_location import check_archive_location
from expunge.cluster.bucket_confirmation import BucketConfirmer
from expunge.cluster.clean_stops import CleanStopClient
from expunge.cluster.defaults import fetch_leader_identity, wait_for_cluster_identity
from expunge.cluster.dependencies import retry_until_available
from expunge.cluster.deployment import Deployment, read_model_version, read_stored_cluster
from expunge.cluster.files import write_private_file
from expunge.cluster.identity import check_archive_claim, check_directory_identity, inherit_id_rules
from expunge.cluster.launcher import Launcher
from expunge.cluster.model_requirement import check_promoted_model, prepare_deployment
from expunge.cluster.processes import SupervisedProcess, SupervisedRole, create_launcher
from expunge.cluster.quorum_synchronizer import QuorumSynchronizer
from expunge.cluster.sqlite_lock import watch_write_lock
from expunge.cluster.supervisor_server import serve_supervisor_port
from expunge.cluster.validation import check_machine
from expunge.config import NodeConfig, ProcessRole, ProcessSettings, Role
from expunge.errors import ExpungeError
from expunge.services.peer_storage import check_peer_archive, check_peer_object_store
from expunge.services.process_group import ProcessGroup
from expunge.transport.listener import format_address
from expunge.transport.tls_identity import start_watching_identities, watch_identities
from expunge.transport.watched_files import follow_files

if TYPE_CHECKING:
    from expunge.cluster.etcd.member import ManagedEtcd

logger = logging.getLogger(__name__)

START_TIMEOUT_SECONDS = 120.0
MAX_START_FAILURES = 5
SECRETS_POLL_SECONDS = 0.5
MAX_OPEN_FILES = 65536
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
# Each stage drains with the help of the later ones: a predictor releases its lease at the grantors, for example.
STOP_STAGES: tuple[tuple[Role, ...], ...] = (("gateway", "predictor", "trainer"), ("controller",), ("store",))


class Supervisor:
    """The caller holds the lock of the data directory. `Deployment.roles` selects the processes."""

    def __init__(self, deployment: Deployment, launcher: Launcher | None = None) -> None:
        self._deployment = deployment
        self._launcher = launcher or create_launcher(deployment)
        # Each process, with the task that restarts it.
        self._processes: dict[SupervisedProcess, asyncio.Task[None]] = {}
        self._etcd_members: dict[NodeConfig, ManagedEtcd] = {}
        self._synchronizer = QuorumSynchronizer(deployment)
        self._bucket_confirmer = BucketConfirmer(deployment, self._synchronizer)
        self._clean_stops = CleanStopClient(deployment, self._synchronizer)
        self._secrets = deployment.watch_secrets()
        self._description_changed = asyncio.Event()

    @asynccontextmanager
    async def run_processes(self) -> AsyncIterator[None]:
        """Run the processes for the duration of the block, which starts when they are listening."""
        group, servers = ProcessGroup(), AsyncExitStack()
        try:
            servers.enter_context(self._launcher)
            servers.push_async_callback(self._synchronizer.pool.close)
            for node in self._list_served_nodes():
                server = serve_supervisor_port(
                    self._deployment,
                    node,
                    self._synchronizer,
                    self._bucket_confirmer,
                    self._clean_stops,
                    self._etcd_members.get,
                )
                await servers.enter_async_context(server)
            await servers.enter_async_context(self._bucket_confirmer)
            await self._clean_stops.claim_last_stop()
            jobs = [self._bucket_confirmer.repeat_checks(), self._rotate_logs(), self._follow_secrets()]
            jobs.append(follow_files(*watch_identities(self._deployment.config.cluster)))
            jobs.append(self._clean_stops.revoke_last_stop())
            if self._deployment.node_name is not None:
                jobs.append(self._synchronizer.follow_peers())
            sqlite_path = self._deployment.get_sqlite_path()
            if sqlite_path and "controller" in self._deployment.roles:
                jobs.append(self._kill_stuck_writers(sqlite_path))
            async with asyncio.TaskGroup() as task_group:
                self._start_missing_processes(task_group, group)
                tasks = [task_group.create_task(job) for job in (*jobs, self._follow_quorum(task_group, group))]
                await self._wait_until_listening()
                yield
                for task in (*tasks, *self._processes.values()):
                    task.cancel()
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from errors
        finally:
            try:
                await self._stop_processes(list(self._processes))
            finally:
                group.kill_members()
                await servers.aclose()
            await self._clean_stops.record_stop(
                any(member.has_current_disk() for member in self._etcd_members.values())
            )

    async def maintain_description(self, on_ready: Callable[[ClusterDescription], None]) -> None:
        """Keep `cluster.json` current until this task is cancelled."""
        path = self._deployment.data_directory / DESCRIPTION_FILE_NAME
        try:
            write_private_file(path, msgspec.json.encode(self.describe_cluster()), is_durable=False)
            on_ready(self.describe_cluster())
            while True:
                await self._description_changed.wait()
                self._description_changed.clear()
                try:
                    write_private_file(path, msgspec.json.encode(self.describe_cluster()), is_durable=False)
                except OSError as error:
                    logger.error("cannot update %s: %s", path, error)
        finally:
            path.unlink(missing_ok=True)

    def kill_processes(self) -> None:
        for process in self._processes:
            process.send_signal(signal.SIGKILL)

    def describe_cluster(self) -> ClusterDescription:
        cluster, secrets = self._deployment.config.cluster, self._secrets.get_value()
        grpc_nodes = cluster.nodes if self._deployment.config.serving.grpc else ()
        return ClusterDescription(
            gateway_urls=cluster.list_urls("gateway"),
            predictor_urls=cluster.list_urls("predictor"),
            grpc_addresses=[format_address(node.host, node.get_port("grpc")) for node in grpc_nodes],
            token=secrets.token,
            predict_token=secrets.predict_token,
            ingest_token=secrets.ingest_token,
            erase_token=secrets.erase_token,
            monitor_token=secrets.monitor_token,
            export_token=secrets.export_token,
            worker_token=secrets.worker_token,
            ca_file=cluster.tls.ca_file if cluster.tls else None,
            processes=self._describe_processes(set(get_args(ProcessRole)) - {"grantor", "agent"}),
            grantors=tuple(self._describe_processes({"grantor"})),
            agents=tuple(self._describe_processes({"agent"})),
        )

    def _describe_processes(self, roles: set[ProcessRole]) -> list[ProcessDescription]:
        return [
            ProcessDescription(process.settings.get_public_role(), process.settings.node.name, pid)
            for process in self._processes
            if process.settings.role in roles and (pid := process.get_pid())
        ]

    def _list_served_nodes(self) -> list[NodeConfig]:
        deployment = self._deployment
        # A restore under `expunge up` has one supervisor for the stores and one for etcd, which needs the ports.
        if deployment.node_name is None and "etcd" not in deployment.roles:
            return []
        return [node for node in deployment.config.cluster.nodes if deployment.node_name in (None, node.name)]

    def _start_missing_processes(self, task_group: asyncio.TaskGroup, group: ProcessGroup) -> None:
        running_roles = {(process.settings.node, process.settings.role) for process in self._processes}
        for settings in self._deployment.list_processes(self._synchronizer.quorum):
            if (settings.node, settings.role) not in running_roles:
                process = self._create_process(settings, group)
                self._processes[process] = task_group.create_task(process.run_with_restarts())

    async def _follow_quorum(self, task_group: asyncio.TaskGroup, group: ProcessGroup) -> None:
        """Start the quorum's processes on a node that joins it, and stop them on one that has left it."""
        abandoned_record_count = 0
        while True:
            await self._synchronizer.has_changed.wait()
            self._synchronizer.has_changed.clear()
            roles = {
                (settings.node, settings.role)
                for settings in self._deployment.list_processes(self._synchronizer.quorum)
            }
            if abandoned_record_count != self._synchronizer.abandoned_record_count:
                # Leases and ledger calls rely on a generation that only increases, so every process restarts.
                abandoned_record_count, roles = self._synchronizer.abandoned_record_count, set()
            obsolete = [item for item in self._processes if (item.settings.node, item.settings.role) not in roles]
            for process in obsolete:
                self._processes[process].cancel()
                self._etcd_members.pop(process.settings.node, None)
            await self._stop_processes(obsolete)
            for process in obsolete:
                del self._processes[process]
                self._description_changed.set()
            self._start_missing_processes(task_group, group)

    def _create_process(self, settings: ProcessSettings, group: ProcessGroup) -> SupervisedProcess:
        if settings.role != "etcd":
            return SupervisedRole(settings, group.id, self._description_changed.set, self._launcher)
        from expunge.cluster.etcd.member import ManagedEtcd  # gRPC takes about 0.3 s to import.

        self._etcd_members[settings.node] = ManagedEtcd(
            settings, group.id, self._description_changed.set, self._synchronizer
        )
        return self._etcd_members[settings.node]

    async def _wait_until_listening(self) -> None:
        # One machine of several waits without a timeout for its peers, without which its etcd member cannot start.
        is_whole_cluster = self._deployment.node_name is None
        deadline = time.monotonic() + START_TIMEOUT_SECONDS + len(self._processes)
        abandoned_record_count = self._synchronizer.abandoned_record_count
        for process in list(self._processes):
            while self._must_listen(process) and not await process.is_listening():
                failed = [other for other in self._processes if other.failure_count >= MAX_START_FAILURES]
                if failed or (is_whole_cluster and time.monotonic() > deadline):
                    failed_process = failed[0] if failed else process
                    raise ExpungeError(
                        f"{failed_process.name} did not start. The end of {failed_process.log_path}:\n"
                        f"{failed_process.read_log_tail()}"
                    )
                await asyncio.sleep(0.05)
        if abandoned_record_count != self._synchronizer.abandoned_record_count:
            await self._wait_until_listening()

    def _must_listen(self, process: SupervisedProcess) -> bool:
        # The etcd member of a node that is joining or leaving may never start.
        is_optional = process.settings.role == "etcd" and process.settings.node not in self._synchronizer.quorum.members
        return process in self._processes and not is_optional

    async def _stop_processes(self, processes: list[SupervisedProcess]) -> None:
        for roles in STOP_STAGES:
            await asyncio.gather(
                *(process.stop() for process in processes if process.settings.get_public_role() in roles)
            )
        # One at a time: a leader that stops hands over to a peer, and would wait for one that is stopping too.
        for process in processes:
            if process.settings.role == "etcd":
                await process.stop()

    async def _follow_secrets(self) -> None:
        while True:
            described_secrets = self._secrets.get_value()
            while self._secrets.get_value() is described_secrets:
                await asyncio.sleep(SECRETS_POLL_SECONDS)
            self._description_changed.set()

    async def _rotate_logs(self) -> None:
        while True:
            await asyncio.sleep(1)
            for process in self._processes:
                process.rotate_log()

    async def _kill_stuck_writers(self, sqlite_path: Path) -> None:
        lease_seconds = self._deployment.config.serving.lease_seconds
        async for pid in watch_write_lock(sqlite_path, lease_seconds):
            logger.warning("process %d has held SQLite's write lock for over %g s", pid, lease_seconds)
            for process in self._processes:
                if process.get_pid() == pid:
                    process.send_signal(signal.SIGKILL)


def run_deployment(deployment: Deployment, on_ready: Callable[[ClusterDescription], None]) -> None:
    """Run `deployment` until a stop signal arrives. A second one skips the draining."""
    # A supervisor that was killed leaves its description behind.
    (deployment.data_directory / DESCRIPTION_FILE_NAME).unlink(missing_ok=True)
    check_directory_identity(deployment)
    nodes = [deployment.get_own_node()] if deployment.node_name else deployment.config.cluster.nodes
    start_watching_identities(deployment.config, {node.host for node in nodes})
    is_new_directory = read_stored_cluster(deployment.data_directory) is None
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    open_file_limit = MAX_OPEN_FILES if hard_limit == resource.RLIM_INFINITY else min(MAX_OPEN_FILES, hard_limit)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, open_file_limit), hard_limit))
    check_start = functools.partial(_check_start, deployment, is_new_directory)
    next_deployment: Deployment | None
    next_deployment, is_new_cluster = retry_until_available(check_start) if deployment.node_name else check_start()
    while next_deployment:
        with create_launcher(next_deployment) as launcher:
            is_joining = is_new_directory and not is_new_cluster
            next_deployment = prepare_deployment(next_deployment, launcher, is_new_cluster, is_joining)
            next_deployment = asyncio.run(_supervise_until_signal(next_deployment, launcher, on_ready))


def _check_start(deployment: Deployment, is_new_directory: bool) -> tuple[Deployment, bool]:
    """Return `deployment` with the keys that it inherits, and whether its cluster may be new."""
    processes = deployment.list_processes()
    check_machine(processes)
    check_archive_location(processes[0])
    asyncio.run(check_archive_claim(processes[0], is_new_directory))
    is_new_cluster = is_new_directory
    if deployment.node_name and is_new_cluster:
        asyncio.run(check_peer_archive(processes[0]))
        # Without an answer, the node starts with the defaults of a new cluster, and restarts if they prove wrong.
        source = asyncio.run(fetch_leader_identity(deployment.list_processes()[0]))
        deployment = deployment.inherit_identity(source) if source else deployment.inherit_specification(None)
        is_new_cluster = source is None
    if is_new_cluster:
        config = asyncio.run(inherit_id_rules(deployment.list_processes()[0], deployment.omitted_keys))
        deployment = dataclasses.replace(deployment, config=config)
    return deployment, is_new_cluster


async def _find_inherited_deployment(deployment: Deployment) -> Deployment | None:
    """Return `deployment` with its omitted keys from its peers, or None if that changes nothing."""
    if deployment.node_name:
        await check_peer_object_store(deployment.list_processes()[0])
    if deployment.node_name is None or deployment.is_restoring:
        return None
    identity = await wait_for_cluster_identity(deployment.list_processes()[0])
    specification, inherited = identity.specification, deployment.inherit_identity(identity)
    # If a configured key differs too, this may be another cluster. The processes then refuse to join it.
    is_changed = deployment.config.get_specification() != specification == inherited.config.get_specification()
    has_other_version = read_model_version(inherited) not in ("", read_model_version(deployment))
    return inherited if is_changed or has_other_version else None


async def _supervise_until_signal(
    deployment: Deployment, launcher: Launcher, on_ready: Callable[[ClusterDescription], None]
) -> Deployment | None:
    """Return None after a stop signal, or the deployment to run instead if the cluster has another specification."""
    supervisor = Supervisor(deployment, launcher)
    next_deployment: Deployment | None = None
    refusal: ExpungeError | None = None
    # `task.cancelling()` would not do: in Python 3.11, it stays set after a handled failure in a TaskGroup.
    is_stopping = False

    async def follow_peers(check: Callable[[], Awaitable[Deployment | None]]) -> None:
        nonlocal next_deployment, refusal, is_stopping
        try:
            inherited = await check()
        except ExpungeError as error:
            inherited, refusal = None, error
        if (inherited or refusal) and not is_stopping:
            if inherited:
                logger.info("restarting with the cluster's values for the keys that the configuration omits")
            next_deployment, is_stopping = inherited, True
            task.cancel()

    async def supervise_processes() -> None:
        async with supervisor.run_processes():
            await check_promoted_model(deployment)
            await supervisor.maintain_description(on_ready)

    def handle_stop_signal() -> None:
        nonlocal next_deployment, is_stopping
        next_deployment = None
        if is_stopping:
            supervisor.kill_processes()
        else:
            logger.info("stopping")
            is_stopping = True
            task.cancel()

    task = asyncio.create_task(supervise_processes())
    for signal_number in STOP_SIGNALS:
        # A signal that the parent disabled, as `nohup` does, stays disabled.
        if signal_number != signal.SIGHUP or signal.getsignal(signal_number) != signal.SIG_IGN:
            asyncio.get_running_loop().add_signal_handler(signal_number, handle_stop_signal)
    async with asyncio.TaskGroup() as task_group:
        followers = [task_group.create_task(follow_peers(lambda: _find_inherited_deployment(deployment)))]
        await asyncio.wait([task])
        for follower in followers:
            follower.cancel()
    if refusal:
        raise refusal
    if not task.cancelled():
        task.result()
    return next_deployment
