"""Asks the other supervisors which object store and ledger archive the cluster uses, so that no node uses another."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import msgspec

from expunge.config import BucketPrefix, ClusterConfig, NodeConfig, ProcessSettings, Quorum, Secrets
from expunge.control.quorum.changes import compute_majority_size
from expunge.errors import InvalidInputError, UnavailableError
from expunge.formats import Message
from expunge.protocol import Request
from expunge.services.identity import describe_object_store
from expunge.storage.archive.search import create_archive_record
from expunge.storage.owner import read_cluster_location
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import RpcPool

PEER_TIMEOUT_SECONDS = 2
POLL_INTERVAL_SECONDS = 0.5
PROBE_TIMEOUT_SECONDS = 1.5
# Uploads wait for this probe, so it must pass on a slow bucket too.
UPLOAD_PROBE_TIMEOUT_SECONDS = 10
# In the data directory. It holds a BucketConfirmation, as JSON.
CONFIRMED_BUCKET_FILE_NAME = "confirmed-bucket"
PROBE_RETRY_SECONDS = 5


class StorageReport(Message, frozen=True):
    quorum: Quorum
    # The result of `describe_object_store`.
    object_store: str
    bucket_prefix: BucketPrefix | None
    archive_location: str
    bucket_endpoint: str | None
    node_name: str


class BucketConfirmation(msgspec.Struct, frozen=True):
    """The last probe that a majority has seen. It holds until this node or one of those peers changes its endpoint."""

    bucket: str
    # By the name of each peer that saw the probe.
    peer_endpoints: dict[str, str | None]


class GetStorageReport(Request[StorageReport], frozen=True):
    """A supervisor answers this."""


class FindBucketProbe(Request[bool], frozen=True):
    """Asks a supervisor whether its bucket has the probe `name`."""

    name: str
    timeout_seconds: float


def create_storage_report(settings: ProcessSettings) -> StorageReport:
    s3 = settings.config.cluster.s3
    return StorageReport(
        settings.get_initial_quorum(),
        describe_object_store(settings),
        settings.bucket_prefix,
        create_archive_record(settings).location,
        s3.endpoint if s3 else None,
        settings.node.name,
    )


async def fetch_storage_reports(
    cluster: ClusterConfig, secrets: Secrets, nodes: Iterable[NodeConfig]
) -> list[StorageReport]:
    """Return the reports of those `nodes` that answer and belong to a founded cluster."""
    async with RpcPool(secrets.internal_token, cluster.tls) as pool:
        reports = await pool.call_nodes(nodes, "supervisor", GetStorageReport(), PEER_TIMEOUT_SECONDS)
    return [report for report in reports.values() if report.quorum.is_bootstrapped()]


async def _fetch_peer_reports(settings: ProcessSettings) -> list[StorageReport]:
    """The members of the quorum are asked too, because every configured peer may have been replaced."""
    nodes = {*settings.config.cluster.nodes, *open_quorum_view(settings).get_quorum().members} - {settings.node}
    return await fetch_storage_reports(settings.config.cluster, settings.secrets, nodes)


async def check_peer_archive(settings: ProcessSettings) -> None:
    """Raise InvalidInputError if a new node would, as the leader, move the archive of its running peers."""
    cluster, location = settings.config.cluster, create_archive_record(settings).location
    reports = await fetch_storage_reports(cluster, settings.secrets, set(cluster.nodes) - {settings.node})
    if reports and all(report.archive_location != location for report in reports):
        raise InvalidInputError(
            f"the cluster's ledger archive is at {reports[0].archive_location}, and this new node's is {location}: copy"
            " [cluster] ledger_archive from another node"
        )


async def find_bucket_probe(cluster: ClusterConfig, secrets: Secrets, request: FindBucketProbe) -> bool:
    if cluster.s3 is None:
        raise UnavailableError("this node has no [cluster.s3]")
    from expunge.storage.bucket.owners import BucketProbes  # Only clusters with a bucket import obstore.

    return await BucketProbes(cluster.s3, secrets, request.timeout_seconds).has_probe(request.name)


async def check_peer_bucket(settings: ProcessSettings, timeout_seconds: float = PROBE_TIMEOUT_SECONDS) -> bool:
    """Return whether a majority of the quorum sees this node's bucket, or raise InvalidInputError if none can.

    The configuration cannot show that, because an endpoint has aliases, and two endpoints may have one bucket name.
    """
    cluster = settings.config.cluster
    if cluster.s3 is None or settings.is_local_cluster or len(cluster.nodes) == 1:
        return True
    from expunge.storage.bucket.owners import BucketProbes

    if not (reports := await _fetch_peer_reports(settings)):
        return False
    members = max((report.quorum for report in reports), key=Quorum.get_rank).members
    peers, majority_size = set(members) - {settings.node}, compute_majority_size(len(members))
    try:
        async with (
            BucketProbes(cluster.s3, settings.secrets, timeout_seconds).create_probe() as name,
            RpcPool(settings.secrets.internal_token, cluster.tls) as pool,
        ):
            request = FindBucketProbe(name, timeout_seconds)
            replies = await pool.call_nodes(peers, "supervisor", request, timeout_seconds + POLL_INTERVAL_SECONDS)
    except UnavailableError:
        return False
    if len(names := sorted(node.name for node in replies if not replies[node])) > len(members) - majority_size:
        raise InvalidInputError(
            f"{', '.join(names)} cannot see this node's objects in {cluster.s3}, so they use another bucket: copy"
            " [cluster.s3] from another node"
        )
    if sum(replies.values()) + (settings.node in members) < majority_size:
        return False
    endpoints = {report.node_name: report.bucket_endpoint for report in reports}
    peer_endpoints = {node.name: endpoints.get(node.name) for node in replies if replies[node]}
    data = msgspec.json.encode(BucketConfirmation(str(cluster.s3), peer_endpoints))
    with contextlib.suppress(OSError):  # Without the file, the store repeats the probe.
        path = Path(settings.node_directory).with_name(CONFIRMED_BUCKET_FILE_NAME)
        await asyncio.to_thread(path.write_bytes, data)
    return True


def _read_bucket_confirmation(settings: ProcessSettings) -> BucketConfirmation | None:
    path = Path(settings.node_directory).with_name(CONFIRMED_BUCKET_FILE_NAME)
    with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode(path.read_bytes(), type=BucketConfirmation)
    return None


async def check_upload_endpoint(settings: ProcessSettings, endpoint: str) -> None:
    """Raise UnavailableError if a peer has another endpoint, until a probe shows that both lead to one bucket."""
    cluster = settings.config.cluster
    reports = await _fetch_peer_reports(settings)
    confirmation = await asyncio.to_thread(_read_bucket_confirmation, settings)
    # Silent peers may have changed their endpoints, so each case needs a report.
    if confirmation and confirmation.bucket == str(cluster.s3):
        recorded = confirmation.peer_endpoints
        endpoints = {report.node_name: report.bucket_endpoint for report in reports if report.node_name in recorded}
        if endpoints and endpoints.items() <= recorded.items():
            return
    has_evidence = bool(reports) or open_quorum_view(settings).get_quorum().members == (settings.node,)
    if has_evidence and all(report.bucket_endpoint == endpoint for report in reports):
        return
    # The supervisor reports a failed probe, and stops the node.
    with contextlib.suppress(InvalidInputError):
        if await check_peer_bucket(settings, UPLOAD_PROBE_TIMEOUT_SECONDS):
            return
    raise UnavailableError(f"no majority of the quorum has seen the probe of {settings.node.name} in {cluster.s3}")


async def wait_for_peer_bucket(settings: ProcessSettings) -> None:
    """Repeat `check_peer_bucket` until it has a result. The peers or the bucket may be down at a node's start."""
    while True:
        await wait_for_cluster_storage(settings)
        if await check_peer_bucket(settings):
            return
        await asyncio.sleep(PROBE_RETRY_SECONDS)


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
