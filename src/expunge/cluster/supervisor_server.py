"""The calls that a supervisor answers on a node's `supervisor` port."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import TYPE_CHECKING

from expunge.cluster.bucket_confirmation import BucketConfirmer
from expunge.cluster.clean_stops import ClaimCleanStop, CleanStopClient, RecordCleanStop, StopWitness
from expunge.cluster.deployment import Deployment
from expunge.cluster.etcd.start_counters import ExchangeCounter, GetMemberState
from expunge.cluster.peer_reports import ExchangePeerReport, PeerReport, create_peer_report
from expunge.cluster.quorum_synchronizer import PEER_TIMEOUT_SECONDS, QuorumSynchronizer
from expunge.config import NodeConfig
from expunge.errors import UnavailableError
from expunge.services.peer_storage import GetStorageReport, StorageReport, create_storage_report
from expunge.services.secrets_state import GetSecretsState, SecretsState
from expunge.storage.quorum_view import DeclareDiskCurrent, ExchangeQuorum, FindStartId, SupervisorReport
from expunge.transport.rpc import RpcServer
from expunge.transport.secrets_file import compute_secrets_fingerprint, watch_accepted_tokens

if TYPE_CHECKING:
    from expunge.cluster.etcd.member import ManagedEtcd


@asynccontextmanager
async def serve_supervisor_port(
    deployment: Deployment,
    node: NodeConfig,
    synchronizer: QuorumSynchronizer,
    bucket_confirmer: BucketConfirmer,
    clean_stops: CleanStopClient,
    find_etcd: Callable[[NodeConfig], "ManagedEtcd | None"],
) -> AsyncIterator[None]:
    def get_etcd() -> "ManagedEtcd":
        if (etcd := find_etcd(node)) is None:
            raise UnavailableError(f"{node.name} runs no etcd member")
        return etcd

    async def exchange_quorum(request: ExchangeQuorum) -> SupervisorReport:
        await synchronizer.receive_quorum(request.quorum)
        etcd = find_etcd(node)
        return SupervisorReport(node.name, synchronizer.quorum, etcd.wait_reason if etcd else None, deployment.start_id)

    async def exchange_counter(request: ExchangeCounter) -> int:
        witness.exchange_count += 1
        return await get_etcd().counters.handle_exchange(request)

    async def find_start_id(request: FindStartId) -> str:
        async with deployment.create_internal_pool() as pool:
            exchange = ExchangeQuorum(synchronizer.quorum)
            reports = await pool.call_nodes([request.node], "supervisor", exchange, PEER_TIMEOUT_SECONDS)
        return reports[request.node].start_id if reports else ""

    def accepts_host(host: str) -> bool:
        """A seed may be any alias of this node, so only the hosts of the other members are refused."""
        return host == node.host or all(
            member.host != host
            for member in synchronizer.quorum.list_nodes()
            if member.name != node.name and member.base_port == node.base_port
        )

    def check_nodes_can_join() -> None:
        if deployment.node_name is None:
            raise UnavailableError("no other node can join a cluster of `expunge up`")

    async def get_peer_report(request: ExchangePeerReport) -> PeerReport:
        check_nodes_can_join()
        return await asyncio.to_thread(create_peer_report, deployment, synchronizer.quorum, is_running=True)

    async def get_storage_report(request: GetStorageReport) -> StorageReport:
        check_nodes_can_join()
        return create_storage_report(deployment.list_processes(synchronizer.quorum)[0])

    async def get_secrets_state(request: GetSecretsState) -> SecretsState:
        restarts = etcd.restarts if (etcd := find_etcd(node)) else None
        return SecretsState(
            compute_secrets_fingerprint(secrets.get_value()),
            secrets.get_error(),
            has_outdated_etcd=restarts is not None and restarts.is_outdated(),
            claims_etcd_restart=restarts is not None and restarts.has_claim,
        )

    secrets, witness = deployment.watch_secrets(), StopWitness(node, synchronizer.pool)
    server = RpcServer(
        watch_accepted_tokens(secrets),
        deployment.config.cluster.tls,
        {
            ExchangeQuorum: exchange_quorum,
            FindStartId: find_start_id,
            ExchangePeerReport: get_peer_report,
            GetStorageReport: get_storage_report,
            GetSecretsState: get_secrets_state,
            **bucket_confirmer.get_handlers(),
            DeclareDiskCurrent: clean_stops.declare_disk_current,
            RecordCleanStop: witness.record_stop,
            ClaimCleanStop: witness.claim_stop,
            ExchangeCounter: exchange_counter,
            GetMemberState: lambda _: get_etcd().read_member_state(),
        },
        accepts_host,
    )
    try:
        await server.start(deployment.listen_host or node.host, node.get_port("supervisor"))
        yield
    finally:
        await server.close()
