"""Asks the other supervisors which object store and ledger archive the cluster uses, so that no node uses another."""

import asyncio
from collections import Counter
from collections.abc import Iterable

from expunge.config import BucketPrefix, ClusterConfig, NodeConfig, ProcessSettings, Quorum, Secrets
from expunge.control.quorum import compute_majority_size
from expunge.errors import InvalidInputError
from expunge.formats import Message
from expunge.protocol import Request
from expunge.services.identity import describe_object_store
from expunge.storage.archive_search import NO_LOCATION, create_archive_record
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import RpcPool

PEER_TIMEOUT_SECONDS = 2
POLL_INTERVAL_SECONDS = 0.5


class StorageReport(Message, frozen=True):
    quorum: Quorum
    # The result of `describe_object_store`.
    object_store: str
    bucket_prefix: BucketPrefix | None
    archive_location: str


class GetStorageReport(Request[StorageReport], frozen=True):
    """A supervisor answers this."""


def create_storage_report(settings: ProcessSettings) -> StorageReport:
    archive_location = create_archive_record(settings).location
    return StorageReport(
        settings.get_initial_quorum(), describe_object_store(settings), settings.bucket_prefix, archive_location
    )


async def fetch_storage_reports(
    cluster: ClusterConfig, secrets: Secrets, nodes: Iterable[NodeConfig]
) -> list[StorageReport]:
    """Return the reports of those `nodes` that answer and belong to a founded cluster."""
    async with RpcPool(secrets.internal_token, cluster.tls) as pool:
        reports = await pool.call_nodes(nodes, "supervisor", GetStorageReport(), PEER_TIMEOUT_SECONDS)
    return [report for report in reports.values() if report.quorum.is_founded()]


async def check_peer_archive(settings: ProcessSettings) -> None:
    """Raise InvalidInputError if a new node would, as the leader, move or disable the archive of its running peers."""
    cluster, location = settings.config.cluster, create_archive_record(settings).location
    reports = await fetch_storage_reports(cluster, settings.secrets, set(cluster.nodes) - {settings.node})
    if reports and all(report.archive_location not in (location, NO_LOCATION) for report in reports):
        raise InvalidInputError(
            f"the cluster's ledger archive is at {reports[0].archive_location}, and this new node's is {location}: copy"
            " [cluster] ledger_archive from another node"
        )


async def wait_for_cluster_storage(settings: ProcessSettings) -> StorageReport:
    """Return a report with the object store that a majority of the quorum's members uses."""
    view = open_quorum_view(settings)
    while True:
        quorum = view.get_quorum()
        reports = await fetch_storage_reports(settings.config.cluster, settings.secrets, quorum.members)
        counts = Counter(report.object_store for report in reports)
        for report in reports:
            if quorum.is_founded() and counts[report.object_store] >= compute_majority_size(len(quorum.members)):
                return report
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
