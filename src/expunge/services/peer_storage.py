"""Asks the other supervisors which object store and ledger archive the cluster uses, so that no node uses another."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterable

from expunge.config import BucketPrefix, ClusterConfig, NodeConfig, ProcessSettings, Quorum, Secrets
from expunge.control.quorum.changes import compute_majority_size
from expunge.errors import InvalidInputError, UnavailableError
from expunge.formats import Message
from expunge.protocol import Request
from expunge.services.identity import describe_object_store
from expunge.storage.archive.records import create_archive_record
from expunge.storage.owner import read_cluster_location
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
    return StorageReport(
        settings.get_initial_quorum(),
        describe_object_store(settings),
        settings.bucket_prefix,
        create_archive_record(settings).location,
    )


async def fetch_storage_reports(
    cluster: ClusterConfig, secrets: Secrets, nodes: Iterable[NodeConfig]
) -> list[StorageReport]:
    """Return the reports of those `nodes` that answer and belong to a founded cluster."""
    async with RpcPool(secrets.internal_token, cluster.tls) as pool:
        reports = await pool.call_nodes(nodes, "supervisor", GetStorageReport(), PEER_TIMEOUT_SECONDS)
    return [report for report in reports.values() if report.quorum.is_bootstrapped()]


async def check_peer_archive(settings: ProcessSettings) -> None:
    """Raise InvalidInputError if a new node would, as the leader, move the archive of its running peers."""
    cluster, location = settings.config.cluster, create_archive_record(settings).location
    reports = await fetch_storage_reports(cluster, settings.secrets, set(cluster.nodes) - {settings.node})
    if reports and all(report.archive_location != location for report in reports):
        raise InvalidInputError(
            f"the cluster's ledger archive is at {reports[0].archive_location}, and this new node's is {location}: copy"
            " [cluster] ledger_archive from another node"
        )


async def wait_for_cluster_storage(settings: ProcessSettings) -> StorageReport:
    """Return a report with the object store that a majority of the quorum's members uses.

    A restore may follow the loss of that majority. One survivor whose bucket prefix has the objects then suffices.
    """
    view = open_quorum_view(settings)
    while True:
        quorum = view.get_quorum()
        reports = await fetch_storage_reports(settings.config.cluster, settings.secrets, quorum.members)
        counts = Counter(report.object_store for report in reports)
        for report in reports:
            if quorum.is_bootstrapped() and counts[report.object_store] >= compute_majority_size(len(quorum.members)):
                return report
        with contextlib.suppress(UnavailableError):
            if settings.is_restoring and (survivor_report := await _find_survivor_report(settings, quorum)):
                return survivor_report
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def _find_survivor_report(settings: ProcessSettings, quorum: Quorum) -> StorageReport | None:
    """Return the report of a peer in `quorum` whose bucket prefix has objects, if this node's prefix has none."""
    cluster, own_prefix = settings.config.cluster, settings.bucket_prefix
    if cluster.s3 is None or own_prefix is None:
        return None
    from expunge.storage.bucket.owners import OwnerRecords

    for report in await fetch_storage_reports(cluster, settings.secrets, cluster.nodes):
        prefix = report.bucket_prefix
        if prefix and prefix.name != own_prefix.name and report.quorum.members == quorum.members:
            records = OwnerRecords(cluster.s3, settings.secrets, PEER_TIMEOUT_SECONDS)
            if await asyncio.to_thread(records.has_objects, own_prefix.name):
                return None
            if await asyncio.to_thread(records.has_objects, prefix.name):
                await asyncio.to_thread(records.verify_owner, prefix, read_cluster_location(settings))
                return report
    return None


async def check_common_prefix(settings: ProcessSettings, pool: RpcPool) -> None:
    """Raise InvalidInputError if the nodes and a restore with `settings` disagree on which prefix has the objects."""
    cluster = settings.config.cluster
    if cluster.s3 is None:
        return
    from expunge.storage.bucket.owners import OwnerRecords

    reports = await pool.call_nodes(cluster.nodes, "supervisor", GetStorageReport(), PEER_TIMEOUT_SECONDS)
    prefixes = {"this command": settings.bucket_prefix} | {node.name: reports[node].bucket_prefix for node in reports}
    names = {holder: prefix.name for holder, prefix in prefixes.items() if prefix}
    records = OwnerRecords(cluster.s3, settings.secrets)
    if len(set(names.values())) > 1 and await asyncio.to_thread(any, map(records.has_objects, names.values())):
        raise InvalidInputError(
            f"the nodes use different bucket prefixes: {names}. A node whose prefix is empty joins the other within"
            " seconds, so run the restore again. After `expunge adopt-prefix`, first restart each node with --restore."
            " Otherwise stop each node with a wrong prefix, and start it with an empty data directory beside a node"
            " that has the right one"
        )
