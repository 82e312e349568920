"""What an orchestrator gives a node: a DNS name, an address that changes, a volume, mounted files and probes."""

import asyncio
import contextlib
import itertools
import os
import ssl
import subprocess
import sys
import tempfile
from pathlib import Path

import aiohttp
from msgspec.structs import replace

from expunge.cluster.credentials import read_secrets
from expunge.cluster.deployment import load_cluster_config
from expunge.config import NodeConfig, Secrets
from expunge.services.process_group import ProcessGroup
from expunge.storage.quorum_view import QUORUM_FILE_NAME, read_quorum_file
from faults import namespaces
from faults.backends import Bucket
from faults.cluster import Node
from faults.commands import create_environment, run_command
from faults.workload import RecoveryError

DOMAIN = "nodes.expunge.test"
SEED_COUNT = 5
MAX_NODE_COUNT = 12
ZONE_COUNT = 3
# As in the Helm chart.
MIN_READY_SECONDS = 10
# A started machine is not yet in DNS for this long.
DNS_DELAY_SECONDS = 3
_PROBE_INTERVAL_SECONDS = 0.5
_HOSTS_LINE_LENGTH = 64
_CONFIG_TEMPLATE = """
[ensemble]
shard_count = 24
aggregation = "count_weighted"
[model]
name = "subword"
version = 2
[training]
slots_per_node = 1
[cluster]
seeds = {seeds}
secrets_file = "secrets.json"
{storage_keys}
replaced_volumes_are_destroyed = true
[cluster.tls]
ca_file = "tls/ca.pem"
certificate_file = "tls/certificate.pem"
key_file = "tls/key.pem"
"""


class Platform:
    """It needs private network and mount namespaces. All nodes have one configuration, which never changes."""

    def __init__(self, run_directory: Path, has_bucket: bool, resources: contextlib.ExitStack) -> None:
        self.run_directory = run_directory
        self.config_path = run_directory / "expunge.toml"
        self.secrets_path = run_directory / "secrets.json"
        self._process_group = resources.enter_context(ProcessGroup())
        configs = [
            NodeConfig(f"node-{index}", f"node-{index}.{DOMAIN}", zone=f"zone-{index % ZONE_COUNT}")
            for index in range(MAX_NODE_COUNT)
        ]
        # A change applies to a node at its next start.
        self.environment = create_environment({"EXPUNGE_LISTEN_ADDRESS": "0.0.0.0"})
        command = [sys.executable, "-m", "expunge", "node", "--config", str(self.config_path), "--log-to-stdout"]
        self.nodes = [
            Node(
                config,
                run_directory,
                [*namespaces.get_command_prefix(config.name), *command, "--advertise-address", config.host],
                self.environment,
            )
            for config in configs
        ]
        # Those that the platform keeps running.
        self.deployed_nodes: list[Node] = []
        self._address_indexes = itertools.count(MAX_NODE_COUNT)
        self._hosts_path = run_directory / "hosts"
        self._create_machines()
        self.bucket, storage_keys = None, 'ledger_archive = "ledger-archive"'
        if has_bucket:
            self.bucket = Bucket(run_directory / "bucket", namespaces.CLIENT_ADDRESS, resources)
            storage_keys = f"{self.bucket.format_keys()}allow_plaintext = true"
        seeds = [item.host for item in configs[:SEED_COUNT]]
        self.config_path.write_text(_CONFIG_TEMPLATE.format(seeds=seeds, storage_keys=storage_keys))
        config = load_cluster_config(self.config_path)
        # For the clients and the checker, which need the address of every node that may exist.
        self.config = replace(config, cluster=replace(config.cluster, nodes=tuple(configs)))

    def _create_machines(self) -> None:
        namespaces.create_network(node.name for node in self.nodes)
        self._hosts_path.write_text("127.0.0.1 localhost".ljust(_HOSTS_LINE_LENGTH - 1) + "\n")
        (self.run_directory / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
        for name in ("hosts", "nsswitch.conf"):
            subprocess.run(["mount", "--bind", self.run_directory / name, f"/etc/{name}"], check=True)
        for node in self.nodes:
            namespaces.create_disk(node.name, node.disk_directory)
            self._release_address(node)

    def _write_dns_record(self, node: Node, address: str | None) -> None:
        """Each node has a line of fixed length, so a reader never finds the file truncated."""
        line = (f"{address} {node.config.host}" if address else "").ljust(_HOSTS_LINE_LENGTH - 1) + "\n"
        with self._hosts_path.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), line.encode(), (self.nodes.index(node) + 1) * _HOSTS_LINE_LENGTH)

    def _release_address(self, node: Node) -> None:
        subprocess.run(["ip", "-n", node.name, "address", "flush", "dev", "eth0"], check=True)
        self._write_dns_record(node, None)

    async def issue_certificates(self) -> Path:
        """Return the directory with the nodes' files from a new authority."""
        directory = Path(tempfile.mkdtemp(prefix="authority-", dir=self.run_directory))
        arguments = ["--config", self.config_path, "--output", directory, "--shared-name", f"*.{DOMAIN}"]
        await run_command(["init-certificates", *arguments], {})
        return directory / "shared"

    def mount_tls_files(self, certificate_directory: Path, trusted_directories: list[Path]) -> None:
        """Replace all three files at once, through a link, as a kubelet does."""
        self.certificate_directory = certificate_directory
        directory = Path(tempfile.mkdtemp(prefix="tls-", dir=self.run_directory))
        for name in ("certificate.pem", "key.pem"):
            (directory / name).write_bytes((certificate_directory / name).read_bytes())
        (directory / "ca.pem").write_bytes(b"".join((item / "ca.pem").read_bytes() for item in trusted_directories))
        (link_path := self.run_directory / "next-tls").symlink_to(directory)
        link_path.replace(self.run_directory / "tls")

    def read_secrets(self) -> Secrets:
        return read_secrets(self.secrets_path)

    def list_member_names(self) -> list[str]:
        """Return the quorum's members by the newest record on any disk, or the seeds."""
        contents = filter(None, (read_quorum_file(node.disk_directory / QUORUM_FILE_NAME) for node in self.nodes))
        quorum = max((item.quorum for item in contents), key=lambda quorum: quorum.generation, default=None)
        return [node.name for node in (quorum.members if quorum else self.nodes[:SEED_COUNT])]

    def get_url(self, node: Node, service: str) -> str:
        return self.config.cluster.get_url(node.config, service)

    async def run_command(self, *arguments: object) -> dict:
        variables = {
            "EXPUNGE_GATEWAY_URLS": ",".join(self.get_url(node, "gateway") for node in self.deployed_nodes),
            "EXPUNGE_TOKEN": self.read_secrets().token,
            "EXPUNGE_CA_FILE": self.config.cluster.tls.ca_file,
        }
        return await run_command(arguments, variables)

    async def start_node(self, node: Node) -> None:
        """Start `node` at a new address, and return once both probes have passed for MIN_READY_SECONDS."""
        if node not in self.deployed_nodes:
            self.deployed_nodes.append(node)
        address = namespaces.get_node_address(next(self._address_indexes))
        command = ["ip", "-n", node.name, "address", "add", f"{address}/24", "dev", "eth0"]
        await asyncio.to_thread(subprocess.run, command, check=True)
        await asyncio.to_thread(node.start, self._process_group, "--zone", node.config.zone)
        await asyncio.sleep(DNS_DELAY_SECONDS)
        await asyncio.to_thread(self._write_dns_record, node, address)
        loop = asyncio.get_running_loop()
        unready_time = loop.time()
        while loop.time() < unready_time + MIN_READY_SECONDS:
            if node.has_exited():
                raise RecoveryError(f"{node.name} has exited; see its supervisor.log")
            if not await self._is_ready(node):
                unready_time = loop.time()
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)

    async def stop_node(self, node: Node, is_crash: bool = False) -> None:
        """After a crash, no peer gets the end of its connections."""

        async def stop_processes() -> None:
            if not is_crash:
                await node.stop()
            self._release_address(node)
            await node.kill()

        # Listing a node's processes reads all of /proc, which must not block the clients' event loop.
        await asyncio.to_thread(asyncio.run, stop_processes())

    def list_supervisor_pids(self) -> list[int]:
        return [process.pid for node in self.deployed_nodes for process in node.list_processes()[:1]]

    async def list_nodes_accepting(self, token: str) -> list[Node]:
        urls = {node: f"{self.get_url(node, 'gateway')}/v1/predictors" for node in self.deployed_nodes}
        return [node for node, url in urls.items() if await self._fetch_status(url, token) != 401]

    async def _is_ready(self, node: Node) -> bool:
        urls = [f"{self.get_url(node, service)}/health/ready" for service in ("predictor", "gateway")]
        return {await self._fetch_status(url) for url in urls} == {200}

    async def _fetch_status(self, url: str, token: str | None = None) -> int | None:
        """Return the HTTP status of a GET on a new connection, or None without a response."""
        context = ssl.create_default_context(cafile=self.config.cluster.tls.ca_file)
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with (
                aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=2)) as session,
                session.get(url, headers=headers, ssl=context) as response,
            ):
                return response.status
        return None

    async def close(self) -> None:
        for node in self.nodes:
            await node.kill()
