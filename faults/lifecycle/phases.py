"""The phases of the run. Each uses only the probes and the commands that a platform's hooks would run."""

import asyncio
import contextlib
import logging
import sys
import time
from collections.abc import Iterator, Mapping
from typing import get_args

from expunge.cluster.rotation import SecretName
from faults.clients import GATEWAY_TIMEOUT_SECONDS
from faults.cluster import Node
from faults.history import Fault, History, PublicKey, Round
from faults.lifecycle.platform import MAX_NODE_COUNT, SEED_COUNT, Platform
from faults.lifecycle.search_process import RemoteSearcher
from faults.next_build import COUNT_WARNING_PREFIX, create_next_build
from faults.workload import RecoveryError, Workload

logger = logging.getLogger(__name__)

# A process checks its TLS files at most once a second.
_RELOAD_SECONDS = 3


class Lifecycle:
    def __init__(
        self, platform: Platform, workload: Workload, history: History, searchers: Mapping[Node, RemoteSearcher]
    ) -> None:
        self._searchers = searchers
        self._platform = platform
        self._workload = workload
        self._history = history

    @contextlib.contextmanager
    def _record_step(self, kind: str, detail: str, impaired_nodes: list[Node]) -> Iterator[None]:
        """Only the predictors of `impaired_nodes` may fail a request within the block, and the SDK none."""
        round_index, unix_time = len(list(self._history.select_events(Round))), time.time()
        round_ = Round(
            kinds=[kind],
            members=self._platform.list_member_names(),
            impaired_services={f"{node.name}/predictor" for node in impaired_nodes},
            started_at=time.monotonic(),
            ended_at=sys.float_info.max,
        )
        self._history.add_event(round_)
        yield
        round_.ended_at = time.monotonic()
        times = {"started_at": round_.started_at, "ended_at": round_.ended_at, "unix_time": unix_time}
        self._history.add_event(Fault(kind=kind, detail=detail, round_index=round_index, **times))
        logger.info("%s %s at %.1f took %.1f s", kind, detail, round_.started_at, round_.ended_at - round_.started_at)

    def route_clients(self) -> None:
        """Send the raw requests to the deployed nodes. The SDK knows every gateway's name, and routes by itself."""
        clients, platform = self._workload.clients, self._platform
        clients.gateway_urls = [platform.get_url(node, "gateway") for node in platform.deployed_nodes]
        absent_nodes = set(platform.nodes) - set(platform.deployed_nodes)
        self._workload.absent_urls = {platform.get_url(node, "predictor") for node in absent_nodes}

    async def _start_nodes(self, nodes: list[Node]) -> None:
        starts = asyncio.gather(*map(self._platform.start_node, nodes))
        await self._workload.wait_for(f"the readiness of {[node.name for node in nodes]}", starts)
        self.route_clients()

    async def _replace_machine(self, node: Node, is_crash: bool) -> None:
        is_leader = node.name == self._workload.clients.leader_node
        detail = f"{node.name}{' (leader)' * is_leader} after {'a crash' if is_crash else 'SIGTERM'}"
        with self._record_step("replace_machine", detail, [node]):
            await self._platform.stop_node(node, is_crash)
            await asyncio.to_thread(node.wipe_disk)
            await self._start_nodes([node])

    async def replace_machines(self) -> None:
        """Each node in turn gets an empty volume and a new address. Every second one crashes."""
        for index, node in enumerate(self._platform.deployed_nodes):
            await self._replace_machine(node, is_crash=index % 2 == 0)

    async def grow_cluster(self) -> None:
        nodes = [node for node in self._platform.nodes if node not in self._platform.deployed_nodes]
        with self._record_step("add_nodes", f"to {MAX_NODE_COUNT}", nodes):
            await self._start_nodes(nodes)
        await self.check_nodes()

    async def shrink_cluster(self) -> None:
        """The oldest nodes leave, so every seat of the quorum moves, and no seed remains."""
        platform = self._platform
        for node in platform.deployed_nodes[:-SEED_COUNT]:
            with self._record_step("drain_node", node.name, [node]):
                await self._workload.wait_for(f"the drain of {node.name}", platform.run_command("drain", node.name))
                platform.deployed_nodes.remove(node)
                self.route_clients()
                await platform.stop_node(node)
                search = await asyncio.to_thread(self._searchers[node].search_files, node.disk_directory)
                if paths := set(search.tokens.values()):
                    raise RecoveryError(f"the drained node {node.name} still has records in {sorted(paths)}")
                await asyncio.to_thread(node.wipe_disk)
        await self.check_nodes()

    async def rotate_secrets(self) -> None:
        """Replace every token, the receipt key, the certificate and its authority. No node restarts."""
        platform, clients = self._platform, self._workload.clients
        file_flag = f"--file={platform.secrets_path}"
        old_secrets, old_pids = platform.read_secrets(), await asyncio.to_thread(platform.list_supervisor_pids)
        with self._record_step("rotate_secrets", "tokens and receipt key", []):
            for step in ("add", "switch", "retire"):
                await platform.run_command("rotate-secrets", step, *get_args(SecretName), file_flag)
                await self._workload.wait_for(step, platform.run_command("wait-secrets", file_flag))
                if step == "add":
                    await self._reopen_clients(platform.read_secrets().next_values["token"])
            self._history.add_event(PublicKey(pem=(await clients.sdk.get_receipt_key()).public_key_pem))
        with self._record_step("rotate_secrets", "certificate and authority", []):
            old, new = platform.certificate_directory, await platform.issue_certificates()
            for certificate_directory, trusted_directories in ((old, [old, new]), (new, [old, new]), (new, [new])):
                platform.mount_tls_files(certificate_directory, trusted_directories)
                await asyncio.sleep(_RELOAD_SECONDS)
                await self._reopen_clients(platform.read_secrets().token)
        if (
            await platform.list_nodes_accepting(old_secrets.token)
            or await asyncio.to_thread(platform.list_supervisor_pids) != old_pids
        ):
            raise RecoveryError("a node accepts the retired token, or has restarted")
        await self.check_nodes()

    async def _reopen_clients(self, token: str) -> None:
        """Return once the calls of the previous clients have ended."""
        self._workload.clients.open_clients(token)
        await asyncio.sleep(GATEWAY_TIMEOUT_SECONDS)

    async def upgrade_cluster(self) -> None:
        """Roll out a build with a new message and a new stored field, finalize it, and see it use both."""
        platform = self._platform
        build_directory = await asyncio.to_thread(create_next_build, platform.run_directory / "next-build")
        platform.environment["PYTHONPATH"] = str(build_directory / "src")
        for node in platform.deployed_nodes:
            with self._record_step("upgrade_node", node.name, [node]):
                await platform.stop_node(node)
                await self._start_nodes([node])
        await self._workload.wait_for("the finalization", platform.run_command("finalize-upgrade"))
        await self._workload.wait_for("the new format", self._wait_for_counted_ingest())

    async def _wait_for_counted_ingest(self) -> None:
        while not any(
            warning.startswith(COUNT_WARNING_PREFIX) and warning != f"{COUNT_WARNING_PREFIX}0"
            for warning in (await self._workload.clients.sdk.get_status()).warnings
        ):
            await asyncio.sleep(1)

    async def check_nodes(self) -> None:
        """The cluster must become healthy, with exactly the deployed nodes and a full quorum."""
        command = self._platform.run_command("status", "--wait-healthy")
        status = await self._workload.wait_for("a healthy cluster", command)
        names, members = sorted(node["name"] for node in status["nodes"]), status["quorum"]["members"]
        if names != sorted(node.name for node in self._platform.deployed_nodes) or len(members) != SEED_COUNT:
            raise RecoveryError(f"the cluster has the nodes {names} and the members {members}")
