"""The phases of the run. Each uses only the probes and the commands that a platform's hooks would run."""

import asyncio
import contextlib
import logging
import sys
import time
from collections.abc import Awaitable, Iterator

from faults.cluster import Node
from faults.disk_search import DiskSearcher
from faults.history import Fault, History, Round
from faults.lifecycle.platform import MAX_NODE_COUNT, SEED_COUNT, Platform
from faults.workload import RecoveryError, Workload

logger = logging.getLogger(__name__)


class Lifecycle:
    def __init__(self, platform: Platform, workload: Workload, history: History) -> None:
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
        starts: Awaitable = asyncio.gather(*map(self._platform.start_node, nodes))
        await self._workload.wait_for(f"the readiness of {[node.name for node in nodes]}", starts)
        self.route_clients()

    async def _replace_machine(self, node: Node, is_crash: bool) -> None:
        is_leader = node.name == self._workload.clients.leader_node
        detail = f"{node.name}{' (leader)' * is_leader} after {'a crash' if is_crash else 'SIGTERM'}"
        with self._record_step("replace_machine", detail, [node]):
            await self._platform.stop_node(node, is_crash)
            node.wipe_disk()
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
                search = DiskSearcher(node.name, node.disk_directory).search_files(node.disk_directory)
                if paths := set(search.tokens.values()):
                    raise RecoveryError(f"the drained node {node.name} still has records in {sorted(paths)}")
                node.wipe_disk()
        await self.check_nodes()

    async def check_nodes(self) -> None:
        """The cluster must become healthy, with exactly the deployed nodes and a full quorum."""
        command = self._platform.run_command("status", "--wait-healthy")
        status = await self._workload.wait_for("a healthy cluster", command)
        names, members = sorted(node["name"] for node in status["nodes"]), status["quorum"]["members"]
        if names != sorted(node.name for node in self._platform.deployed_nodes) or len(members) != SEED_COUNT:
            raise RecoveryError(f"the cluster has the nodes {names} and the members {members}")
