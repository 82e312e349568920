"""Fills `[cluster] nodes` for a node whose configuration has `seeds`. Everything afterwards is as with a list.

| The node has                         | It starts                                                                   |
|--------------------------------------|-----------------------------------------------------------------------------|
| A quorum on its disk, at its address | At once, with the nodes that a running peer or else its own disk knows.     |
| An empty disk, or another address    | Once a running peer of a founded cluster answers.                           |
| An empty disk, and is a seed         | Also once every seed is empty, and the cluster id has no ledger archive.    |
| `--restore` or `--moved`             | Once every seed answers. The seeds are then the nodes.                      |

Only the third row leads to a founding, which `QuorumSynchronizer` commits. No timeout leads to one. The archive's claim
names the quorum's members, so a node finds a cluster whose seeds have all gone. A peer that is no seed must share one
with this node, or a second deployment with the same secrets and id would join the first.
See journal/decisions/seed-discovery.md.
"""

import asyncio
import dataclasses
import logging
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from expunge.cluster.addresses import format_address, list_seed_nodes
from expunge.cluster.dependencies import WaitReporter
from expunge.cluster.deployment import (
    Deployment,
    NodeOptions,
    check_node_changes,
    load_cluster_config,
    read_stored_cluster,
    resolve_node_deployment,
)
from expunge.cluster.peer_reports import ExchangePeerReport, PeerReport, create_peer_report, merge_nodes
from expunge.cluster.validation import check_cluster_config
from expunge.config import NodeConfig, ProcessSettings, Quorum
from expunge.errors import InvalidInputError, UnavailableError
from expunge.storage.archive.records import create_archive_record
from expunge.storage.archive.search import find_archive
from expunge.transport.rpc import RpcPool, RpcServer
from expunge.transport.secrets_file import watch_accepted_tokens

logger = logging.getLogger(__name__)

PEER_TIMEOUT_SECONDS = 1.0
ARCHIVE_TIMEOUT_SECONDS = 5.0
ROUND_INTERVAL_SECONDS = 0.5


class Discovery(NamedTuple):
    nodes: tuple[NodeConfig, ...]
    # That of a running peer.
    quorum: Quorum | None = None


class ArchiveState(NamedTuple):
    exists: bool = False
    # The addresses of the quorum's members in its highest claim.
    members: tuple[str, ...] = ()
    # Why the archive could not be read.
    error: str | None = None


def select_running_peer(own: PeerReport, reports: Mapping[str, PeerReport]) -> PeerReport | None:
    """Return the report with the newest quorum. `reports` are by the address that was called."""
    peers = [
        report
        for address, report in reports.items()
        if report.is_running and report.quorum.is_bootstrapped() and {address, *report.seeds} & set(own.seeds)
    ]
    return max(peers, key=lambda report: report.quorum.get_rank(), default=None)


def plan_discovery(
    own: PeerReport, has_moved: bool, reports: Mapping[str, PeerReport], archive: ArchiveState
) -> Discovery:
    """Raise UnavailableError with what the node waits for. `archive` was read after `reports` were received."""
    peer = select_running_peer(own, reports)
    has_current_peer = peer is not None and peer.quorum.get_rank() >= own.quorum.get_rank()
    if own.quorum.is_bootstrapped() and not has_moved and not has_current_peer:
        return Discovery(own.nodes)
    if peer:
        return Discovery(merge_nodes(own.node, peer.nodes), peer.quorum)
    if own.quorum.is_bootstrapped():
        raise UnavailableError(
            "this data directory last ran at another address, and no running node of its cluster answers. If the whole"
            " cluster has moved, start each node once with --moved"
        )
    if archive.error:
        raise UnavailableError(f"no running node answers, and the ledger archive cannot be read: {archive.error}")
    if archive.exists:
        raise UnavailableError(
            f"the cluster exists, and last ran at {list(archive.members)}, but no running node with one of these seeds"
            " answers. If its disks are lost, run `expunge restore`. For another cluster, set another [cluster] id"
        )
    if format_address(own.node) not in own.seeds:
        raise UnavailableError(f"the seeds {list(own.seeds)} have not founded the cluster, or do not answer")
    nodes = list_answering_seeds(own.seeds, reports)
    if addresses := [address for address in own.seeds if reports[address].quorum.is_bootstrapped()]:
        raise UnavailableError(f"the seeds {addresses} have a cluster's data, and have not started")
    return Discovery(nodes)


def list_answering_seeds(seeds: Sequence[str], reports: Mapping[str, PeerReport]) -> tuple[NodeConfig, ...]:
    """Return the node at each of `seeds`. Raise UnavailableError unless all have answered, with the same `seeds`."""
    if addresses := [address for address in seeds if address not in reports]:
        raise UnavailableError(f"the seeds {addresses} do not answer")
    for address in seeds:
        if (advertised_address := format_address(reports[address].node)) != address:
            raise UnavailableError(f"the seed {address} advertises another address, {advertised_address}")
        if reports[address].seeds != tuple(seeds):
            raise UnavailableError(f"the seed {address} has other [cluster] seeds: {list(reports[address].seeds)}")
    return tuple(reports[address].node for address in seeds)


class _NodeFinder:
    """The state of one call of `discover_nodes`."""

    def __init__(self, deployment: Deployment, pool: RpcPool) -> None:
        self._deployment = deployment
        self._pool = pool
        self._own = create_peer_report(deployment, deployment.read_quorum(), is_running=False)
        stored = read_stored_cluster(deployment.data_directory)
        self._has_moved = stored is not None and self._own.node not in stored.config.cluster.nodes
        self._lists_only_seeds = deployment.is_restoring or deployment.is_moved
        # A seed that has finished does not answer while it compiles its kernels, so its last report is kept.
        self._reports = {format_address(self._own.node): self._own}
        if self._lists_only_seeds and format_address(self._own.node) not in self._own.seeds:
            raise InvalidInputError("with --restore or --moved, [cluster] seeds must have the address of every node")

    async def find_nodes(self) -> Discovery:
        deployment, reporter = self._deployment, WaitReporter()
        tokens = watch_accepted_tokens(deployment.watch_secrets())
        server = RpcServer(tokens, deployment.config.cluster.tls, {ExchangePeerReport: self._handle_exchange})
        try:
            await server.start(deployment.get_listen_host(), self._own.node.get_port("supervisor"))
            while True:
                try:
                    return await self._run_round()
                except UnavailableError as error:
                    refusal = self._pool.find_refusal(map(_create_peer, self._own.seeds), "supervisor")
                    reporter.report_reason(f"{error} ({refusal})" if refusal else error)
                await asyncio.sleep(ROUND_INTERVAL_SECONDS)
        finally:
            await server.close()

    async def _handle_exchange(self, request: ExchangePeerReport) -> PeerReport:
        if request.sender and request.sender.node != self._own.node:
            self._reports[format_address(request.sender.node)] = request.sender
        return self._own

    async def _run_round(self) -> Discovery:
        own = self._own
        await self._call_peers(own.seeds)
        if self._lists_only_seeds:
            return Discovery(list_answering_seeds(own.seeds, self._reports))
        reports, archive = dict(self._reports), ArchiveState(error="it was not needed")
        if select_running_peer(own, reports) is None:
            archive = await self._read_archive()
            reports |= await self._call_peers(set(archive.members) - set(own.seeds))
        return plan_discovery(own, self._has_moved, reports, archive)

    async def _call_peers(self, addresses: Collection[str]) -> dict[str, PeerReport]:
        addresses = set(addresses) - {format_address(self._own.node)}
        reports = await _fetch_reports(self._pool, addresses, self._own)
        self._reports |= reports
        return reports

    async def _read_archive(self) -> ArchiveState:
        deployment, own = self._deployment, self._own
        # `list_processes` would choose the bucket prefix, which depends on the nodes.
        settings = ProcessSettings(
            role="store",
            node=own.node,
            node_directory=str(deployment.data_directory / own.node.name),
            config=deployment.config,
            secrets=deployment.watch_secrets().get_value(),
            quorum=Quorum(0, tuple(map(_create_peer, own.seeds))),
            cluster_id=deployment.cluster_id,
        )
        record = create_archive_record(settings)
        can_start = own.quorum.is_bootstrapped() and not self._has_moved
        try:
            async with asyncio.timeout(PEER_TIMEOUT_SECONDS if can_start else ARCHIVE_TIMEOUT_SECONDS):
                archive = await find_archive(settings, record)
                claim = await archive.read_claim() if archive else None
        except (UnavailableError, TimeoutError) as error:
            return ArchiveState(error=f"{record.location}: {str(error) or 'timeout'}")
        # The location of a cluster of `expunge up` has generation 0, and is a path.
        return ArchiveState(archive is not None, claim.location.members if claim and claim.location.generation else ())


def _create_peer(address: str) -> NodeConfig:
    host, _, base_port = address.rpartition(":")
    return NodeConfig(address, host, int(base_port))


async def _fetch_reports(pool: RpcPool, addresses: Collection[str], sender: PeerReport | None) -> dict[str, PeerReport]:
    peers = map(_create_peer, addresses)
    reports = await pool.call_nodes(peers, "supervisor", ExchangePeerReport(sender), PEER_TIMEOUT_SECONDS)
    return {peer.name: report for peer, report in reports.items()}


def _apply_discovery(deployment: Deployment, discovery: Discovery) -> Deployment:
    cluster = replace(deployment.config.cluster, nodes=discovery.nodes)
    check_cluster_config(cluster)
    config = replace(deployment.config, cluster=cluster)
    deployment = dataclasses.replace(deployment, config=config, peer_quorum=discovery.quorum)
    check_node_changes(deployment)
    return deployment


async def discover_nodes(deployment: Deployment) -> Deployment:
    """Return `deployment` with its cluster's nodes. This waits without a timeout, and writes nothing."""
    if not deployment.config.cluster.seeds:
        return deployment
    async with deployment.create_internal_pool() as pool:
        return _apply_discovery(deployment, await _NodeFinder(deployment, pool).find_nodes())


async def resolve_restore_deployment(data_directory: Path, config_path: Path) -> Deployment:
    """Return the deployment of `expunge restore` beside nodes that run with `--restore`."""
    cluster, stored = load_cluster_config(config_path).cluster, read_stored_cluster(data_directory)
    stored_name = stored.node_name if stored else None
    if not cluster.seeds:
        return resolve_node_deployment(data_directory, config_path, stored_name or cluster.nodes[0].name)
    options = NodeOptions(advertised_address=cluster.seeds[0])
    deployment = resolve_node_deployment(data_directory, config_path, stored_name or "seed", options=options)
    seeds = list(map(format_address, list_seed_nodes(cluster)))
    async with deployment.create_internal_pool() as pool:
        reports = await _fetch_reports(pool, seeds, None)
    try:
        nodes = list_answering_seeds(seeds, reports)
    except UnavailableError as error:
        raise UnavailableError(f"{error}: make every node a seed, and start it with --restore") from error
    known_names = {node.name for report in reports.values() for node in report.nodes}
    if unread_names := sorted(known_names - {node.name for node in nodes}):
        logger.warning(
            "the restore does not read the disks of %s, which are no seeds. If they survive, add them to [cluster]"
            " seeds, start them with --restore, and run `expunge restore --from-disks`",
            unread_names,
        )
    if stored_name not in (None, *(node.name for node in nodes)):
        raise InvalidInputError(f"{data_directory} belongs to the node {stored_name}, which is not among the seeds")
    return _apply_discovery(dataclasses.replace(deployment, node_name=stored_name or nodes[0].name), Discovery(nodes))
