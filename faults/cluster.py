"""The cluster under test: one `expunge node` for each node. A single node has SQLite in place of managed etcd."""

import asyncio
import contextlib
import itertools
import json
import logging
import os
import shutil
import signal
import ssl
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import aiohttp
import psutil

from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.ports import is_listening, reserve_ports
from expunge.config import PORTS_PER_NODE, NodeConfig, Service, load_config
from expunge.control.nodes.membership import MemberRecord
from expunge.control.quorum.grantor import RenewLease
from expunge.errors import ExpungeError
from expunge.protocol import GetErasures
from expunge.services.process_group import ProcessGroup
from expunge.storage.ledger.protocol import ReadItems
from expunge.storage.quorum_view import QUORUM_FILE_NAME, read_quorum_file
from expunge.transport.rpc import RpcPool
from faults import namespaces
from faults.backends import Backend, Bucket, ExistingEtcd
from faults.checks.disks import WORKER_DISK_PREFIX
from faults.hooks import CRASH_DIRECTORY_VARIABLE, DEFAULT_WRITE_DELAY_VARIABLE, PLANTED_BUG_VARIABLE

logger = logging.getLogger(__name__)

_PACKAGE_DIRECTORY = Path(__file__).resolve().parent
_NAMESPACE_BASE_PORT = 8700
# Version 0 gets no lease, so the probe delays no acknowledgment.
_PROBE_REQUESTS = {"ledger": ReadItems([]), "grantor": RenewLease("fault-harness", 0, proposed_version=0)}


class Backup(NamedTuple):
    directory: Path
    started_at: float


def read_prefix_name(data_directory: Path) -> str:
    """Return the name of the bucket prefix to which `data_directory` is bound."""
    return json.loads((data_directory / "specification.json").read_bytes())["bucket_prefix"]


def signal_processes(processes: list[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


class Node:
    def __init__(
        self, config: NodeConfig, run_directory: Path, command: list[str], environment: dict[str, str]
    ) -> None:
        self.config = config
        self.name = config.name
        self.disk_directory = run_directory / "disks" / config.name
        self.node_directory = self.disk_directory / config.name
        self.objects_directory = self.node_directory / "objects"
        self.snapshot_directory = run_directory / "snapshots" / config.name
        # Disk id -> whether its `remove-node` was confirmed. A confirmed one must be refused, an unlisted one never.
        self.removed_disk_ids: dict[str, bool] = {}
        # The NAME@ID of each disk that the harness has emptied or replaced.
        self.destroyed_directory_ids: set[str] = set()
        # Incremented when the harness starts to replace the disk, and again when the node has recovered from that.
        self.disk_change_count = 0
        # Files into which the harness has written another object, or weights that no record produced.
        self.forged_paths: set[Path] = set()
        self._log_directory = run_directory / "logs" / config.name
        self._command = [*command, "--name", config.name, "--data-directory", str(self.disk_directory)]
        self._environment = environment
        self._supervisor: subprocess.Popen[bytes] | None = None
        self.disk_directory.mkdir(parents=True)
        self._log_directory.mkdir(parents=True)

    def start(self, group: ProcessGroup, *flags: str) -> None:
        with (self._log_directory / "supervisor.log").open("ab") as log_file:
            self._supervisor = subprocess.Popen(
                [*self._command, *flags],
                env=self._environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                process_group=group.id,
            )

    def set_config_path(self, path: Path) -> None:
        """Use `path` from the next start on."""
        self._command[self._command.index("--config") + 1] = str(path)

    def has_exited(self) -> bool:
        return self._supervisor is None or self._supervisor.poll() is not None

    def list_processes(self, role: str | None = None) -> list[psutil.Process]:
        """Without `role`, include the supervisor. Its guards are left out, so that they can always end the others."""
        return self.group_processes([role or ""])[role or ""]

    def group_processes(self, roles: Sequence[str]) -> dict[str, list[psutil.Process]]:
        """Return `list_processes` for each of `roles`. A call reads every process of the machine, in the event loop."""
        if self.has_exited():
            return {role: [] for role in roles}
        supervisor = psutil.Process(self._supervisor.pid)
        processes = {role: [] if role else [supervisor] for role in roles}
        for process in supervisor.children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess, IndexError):
                label = get_process_label(process).removeprefix(f"{self.name}/")
                for role in roles:
                    if label.startswith(role) and label != "expunge-guard":
                        processes[role].append(process)
        return processes

    async def kill(self) -> None:
        """Freeze all processes first, so that none observes the death of another."""
        signal_processes(self.list_processes(), signal.SIGSTOP)
        processes = self.list_processes()
        signal_processes(processes, signal.SIGKILL)
        while not self.has_exited() or any(map(_has_live_threads, processes)):
            await asyncio.sleep(0.02)

    async def stop(self) -> None:
        signal_processes(self.list_processes()[:1], signal.SIGTERM)
        while not self.has_exited():
            await asyncio.sleep(0.05)

    def archive_logs(self) -> None:
        """Append the logs of a stopped node to the run's, and empty them."""
        for path in (self.node_directory / "logs").glob("*.log"):
            with (self._log_directory / path.name).open("ab") as archive:
                archive.write(path.read_bytes())
            path.unlink()

    def flush_disk(self) -> None:
        """Make the harness's own changes durable, so that a later power loss does not undo them."""
        if os.path.ismount(self.disk_directory):
            subprocess.run(["sync", "--file-system", self.disk_directory], check=True)

    def read_disk_id(self) -> str | None:
        path = self.node_directory / "disk_id"
        return path.read_text() if path.exists() else None

    def forget_other_disks(self) -> None:
        """A restore makes every node a member again, and a disk that it did not read would block every purge."""
        self.removed_disk_ids.clear()
        path = self.snapshot_directory / self.name / "disk_id"
        if path.exists() and path.read_text() != self.read_disk_id():
            shutil.rmtree(self.snapshot_directory)

    def has_refused_disk(self) -> bool:
        path = self.node_directory / "logs" / "store.log"
        return path.exists() and b"was removed from the cluster" in path.read_bytes()

    def list_directory_ids(self) -> list[str]:
        """Return each NAME@ID of the current disk. A restore records a disk without its `directory`."""
        disk_id, directories = self.read_disk_id(), (str(self.node_directory.resolve()), "")
        return [MemberRecord(self.config, disk_id, item).get_directory_id() for item in directories] if disk_id else []

    def record_destroyed_disk(self) -> None:
        self.destroyed_directory_ids.update(self.list_directory_ids())

    def wipe_disk(self) -> None:
        self.record_destroyed_disk()
        self.archive_logs()
        for path in self.disk_directory.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.flush_disk()


class Worker(Node):
    """`expunge worker`. Its disk is its home and temporary directory, and holds its log."""

    def __init__(self, config: NodeConfig, run_directory: Path, prefix: list[str], environment: dict[str, str]) -> None:
        super().__init__(config, run_directory, [], environment)
        self.fault_lock = asyncio.Lock()
        self._log_directory = self.disk_directory
        self._environment = environment | dict.fromkeys(("HOME", "TMPDIR"), str(self.disk_directory))
        self._command = [*prefix, sys.executable, "-m", "expunge", "worker", "--slots=2", "--predictors=1"]
        self._command += ["--host", config.host, "--port", str(config.get_port("predictor"))]


def get_process_label(process: psutil.Process) -> str:
    """Return "etcd", or the last word of the command line, which is "node/role" for a role."""
    words = " ".join(process.cmdline()).split()
    return "etcd" if words[0] == "etcd" else words[-1]


def _has_live_threads(process: psutil.Process) -> bool:
    try:
        return process.is_running() and (process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1)
    except psutil.NoSuchProcess:
        return False


class Cluster:
    def __init__(
        self,
        run_directory: Path,
        config_text: str,
        node_count: int,
        backend: Backend,
        has_namespaces: bool,
        planted_bug: str | None,
        worker_count: int = 0,
        disk_bytes: int = namespaces.DISK_BYTES,
        zone_count: int = 0,
        quorum_size: int | None = None,
        has_default_write_delay: bool = False,
    ) -> None:
        self.run_directory = run_directory
        self.config_path = config_path = run_directory / "expunge.toml"
        self.crash_directory = run_directory / "crash-points"
        self.crash_directory.mkdir(parents=True)
        self.secrets = generate_secrets()
        self._resources = ExitStack()
        self.process_group = self._resources.enter_context(ProcessGroup())
        write_secrets(run_directory / "secrets.json", self.secrets)
        config_text += '\n[cluster]\nsecrets_file = "secrets.json"\nallow_plaintext = true\n'
        config_text += f"quorum_size = {quorum_size}\n" if quorum_size else ""
        worker_names = [f"{WORKER_DISK_PREFIX}{index}" for index in range(worker_count)]
        if has_namespaces:
            namespaces.create_network([*(f"node-{index}" for index in range(node_count)), *worker_names])
        config_text += self._start_backend(backend, namespaces.CLIENT_ADDRESS if has_namespaces else "127.0.0.1")
        config_text += f'metadata = "{"sqlite" if node_count == 1 and not self.existing_etcd else "etcd"}"\n'
        base_port = (
            _NAMESPACE_BASE_PORT if has_namespaces else reserve_ports(node_count + worker_count, self._resources)
        )
        self._config_text, self._node_tables = config_text, {}
        for index in range(node_count):
            host = namespaces.get_node_address(index) if has_namespaces else "127.0.0.1"
            port = base_port + index * PORTS_PER_NODE
            table = f'[[cluster.nodes]]\nname = "node-{index}"\nhost = "{host}"\nbase_port = {port}\n'
            table += f'zone = "zone-{index % zone_count}"\n' if zone_count else ""
            self._node_tables[f"node-{index}"] = table
        self.write_config([])
        self.config = load_config(config_path)
        import_paths = [_PACKAGE_DIRECTORY / "site", _PACKAGE_DIRECTORY.parent, os.environ.get("PYTHONPATH")]
        environment = os.environ | {
            "PYTHONPATH": os.pathsep.join(str(path) for path in import_paths if path),
            CRASH_DIRECTORY_VARIABLE: str(self.crash_directory),
            PLANTED_BUG_VARIABLE: planted_bug or "",
            DEFAULT_WRITE_DELAY_VARIABLE: "1" * has_default_write_delay,
        }
        command = [sys.executable, "-m", "expunge", "node", "--config", str(config_path)]
        self.nodes = [
            Node(node, run_directory, namespaces.get_command_prefix(node.name) * has_namespaces + command, environment)
            for node in self.config.cluster.nodes
        ]
        environment = environment | {
            "EXPUNGE_GATEWAY_URLS": ",".join(self.config.cluster.list_urls("gateway")),
            "EXPUNGE_TOKEN": self.secrets.worker_token,
        }
        self.workers: list[Worker] = []
        for index, name in enumerate(worker_names, node_count):
            host = namespaces.get_node_address(index) if has_namespaces else "127.0.0.1"
            config = NodeConfig(name, host, base_port + index * PORTS_PER_NODE)
            prefix = namespaces.get_command_prefix(name) * has_namespaces
            self.workers.append(Worker(config, run_directory, prefix, environment))
        self.unready_services: list[str] = []
        # `start_nodes` leaves this one off.
        self.absent_node: Node | None = None
        self.backups: list[Backup] = []
        # When most copies of the ledger were last lost. It has no record of an earlier backup.
        self.ledger_lost_at = 0.0
        if has_namespaces:
            for node in self.nodes:
                namespaces.create_disk(node.name, node.disk_directory, disk_bytes)

    def _start_backend(self, backend: Backend, host: str) -> str:
        """Start the services outside the nodes, and return their keys of [cluster]."""
        self.bucket = self.existing_etcd = None
        if backend == "s3":
            self.bucket = Bucket(self.run_directory / "bucket", host, self._resources)
            return self.bucket.format_keys()
        keys = 'ledger_archive = "ledger-archive"\n'
        if backend == "existing_etcd":
            self.existing_etcd = ExistingEtcd(self.run_directory / "etcd", host, self.process_group, self._resources)
            keys += self.existing_etcd.format_keys()
        return keys

    def write_config(self, first_nodes: list[Node]) -> None:
        """List `first_nodes` before the others, so that empty disks would make them the members."""
        names = dict.fromkeys([*(node.name for node in first_nodes), *self._node_tables])
        self.config_path.write_text(self._config_text + "".join(self._node_tables[name] for name in names))

    def list_present_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node is not self.absent_node]

    def list_quorum_nodes(self) -> list[Node]:
        """Return the members by the newest record on any disk."""
        contents = (read_quorum_file(node.disk_directory / QUORUM_FILE_NAME) for node in self.nodes)
        quorum = max((item.quorum for item in contents if item), key=lambda quorum: quorum.generation, default=None)
        members = quorum.members if quorum else load_config(self.config_path).cluster.list_initial_members()
        return [node for node in self.nodes if node.config in members]

    def list_zone_nodes(self, node: Node) -> list[Node]:
        return [other for other in self.nodes if other.config.get_zone() == node.config.get_zone()]

    def list_processes(self, role: str | None = None) -> list[psutil.Process]:
        return [process for node in self.nodes for process in node.list_processes(role)]

    def list_metadata_directories(self) -> list[Path]:
        if self.existing_etcd:
            return [self.existing_etcd.directory]
        if self.config.cluster.metadata == "sqlite":
            return [self.nodes[0].disk_directory / "metadata"]
        return [node.node_directory / "etcd" for node in self.list_quorum_nodes()]

    @contextlib.contextmanager
    def suspend_searches(self, nodes: list[Node]) -> Iterator[None]:
        """Discard the searches of the disks of `nodes` that overlap the block."""
        for node in nodes:
            node.disk_change_count += 1
        yield
        for node in nodes:
            node.disk_change_count += 1

    async def wait_until_listening(self, service: Service) -> None:
        for node in self.list_present_nodes():
            while not await is_listening(node.config, service):
                await asyncio.sleep(0.1)

    def start_nodes(self, nodes: list[Node], *flags: str) -> None:
        for node in nodes:
            if node is not self.absent_node:
                node.start(self.process_group, *flags)

    async def close(self) -> None:
        with self._resources:
            for node in self.nodes + self.workers:
                await node.kill()
                node.archive_logs()

    async def wait_until_ready(self, nodes: list[Node] | None = None) -> None:
        """Wait until every gateway, predictor, ledger, grantor and etcd member answers. See `unready_services`."""
        pool = RpcPool(self.secrets.internal_token, None)
        try:
            async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=2)) as session:
                while True:
                    unrefused_disks = await self._empty_removed_disks()
                    probes = {
                        f"{node.name}/{service}": self._probe_service(session, pool, node, service)
                        for node in nodes or self.nodes
                        for service in ("gateway", "predictor", "etcd", "ledger", "grantor")
                        if service in ("gateway", "predictor") or node in self.list_quorum_nodes()
                    }
                    # As a service manager would. A worker also exits by itself if no cluster answers at its start.
                    self.start_nodes([worker for worker in self.workers if worker.has_exited()])
                    for worker in self.workers:
                        probes[f"{worker.name}/predictor"] = self._probe_service(session, pool, worker, "predictor")
                    results = await asyncio.gather(*probes.values())
                    self.unready_services = unrefused_disks + [
                        name for name, is_ready in zip(probes, results, strict=True) if not is_ready
                    ]
                    if not self.unready_services:
                        return
                    await asyncio.sleep(0.25)
        finally:
            await pool.close()

    async def _empty_removed_disks(self) -> list[str]:
        """Empty each removed disk that its store has refused, as its runbook says. Return the missing refusals."""
        missing_refusals = []
        for node in self.nodes:
            if (disk_id := node.read_disk_id()) not in node.removed_disk_ids:
                continue
            if node.has_refused_disk():
                logger.info("%s has refused its removed disk, which is emptied", node.name)
                await node.stop()
                node.wipe_disk()
                self.start_nodes([node])
            elif node.removed_disk_ids[disk_id]:
                missing_refusals.append(f"{node.name}/refusal of its removed disk")
        return missing_refusals

    async def wait_until_archived(self, erasure_id: str) -> None:
        """Wait until the leader no longer holds the erasure. A standby refuses the call."""
        pool = RpcPool(self.secrets.internal_token, None)
        try:
            for node in itertools.cycle(node.config for node in self.list_quorum_nodes()):
                with contextlib.suppress(ExpungeError):
                    if not await pool.call(node.host, node.get_port("controller"), GetErasures([erasure_id]), 2):
                        return
                await asyncio.sleep(0.1)
        finally:
            await pool.close()

    async def _probe_service(self, session: aiohttp.ClientSession, pool: RpcPool, node: Node, service: str) -> bool:
        host, port = node.config.host, node.config.get_port(service)
        try:
            if request := _PROBE_REQUESTS.get(service):
                await pool.call(host, port, request, 2)
                return True
            if service == "etcd":
                if not self.config.cluster.has_managed_etcd():
                    return True
                request = session.get(f"https://{host}:{port}/health", ssl=_create_etcd_context(node))
            else:
                request = session.get(f"http://{host}:{port}/health/ready")
            async with request as response:
                return response.status == 200
        except (ExpungeError, aiohttp.ClientError, OSError):
            return False


def _create_etcd_context(node: Node) -> ssl.SSLContext:
    directory = node.node_directory / "etcd-tls"
    context = ssl.create_default_context(cafile=directory / "trusted-ca.pem")
    context.check_hostname = False
    context.load_cert_chain(directory / "cert.pem", directory / "key.pem")
    return context
