"""Asks the other supervisors which object store and ledger archive the cluster uses, so that no node uses another."""

import asyncio
from collections import Counter
from collections.abc import Iterable

from expunge.config import NodeConfig, ProcessSettings, Quorum
from expunge.control.quorum.changes import compute_majority_size
from expunge.errors import InvalidInputError
from expunge.formats import Message
from expunge.protocol import Request
from expunge.services.identity import describe_object_store
from expunge.storage.archive.records import create_archive_record
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.secrets_file import create_internal_pool

PEER_TIMEOUT_SECONDS = 2
POLL_INTERVAL_SECONDS = 0.5


class StorageReport(Message, frozen=True):
    quorum: Quorum
    # The result of `describe_object_store`.
    object_store: str
    archive_location: str


class GetStorageReport(Request[StorageReport], frozen=True):
    """A supervisor answers this."""


def create_storage_report(settings: ProcessSettings) -> StorageReport:
    return StorageReport(
        settings.get_initial_quorum(),
        describe_object_store(settings),
        create_archive_record(settings).location,
    )


async def fetch_storage_reports(settings: ProcessSettings, nodes: Iterable[NodeConfig]) -> list[StorageReport]:
    """Return the reports of those `nodes` that answer and belong to a founded cluster."""
    async with create_internal_pool(settings) as pool:
        reports = await pool.call_nodes(nodes, "supervisor", GetStorageReport(), PEER_TIMEOUT_SECONDS)
    return [report for report in reports.values() if report.quorum.is_bootstrapped()]


async def check_peer_archive(settings: ProcessSettings) -> None:
    """Raise InvalidInputError if a new node would, as the leader, move the archive of its running peers."""
    cluster, location = settings.config.cluster, create_archive_record(settings).location
    reports = await fetch_storage_reports(settings, set(cluster.nodes) - {settings.node})
    if reports and all(report.archive_location != location for report in reports):
        raise InvalidInputError(
            f"the cluster's ledger archive is at {reports[0].archive_location}, and this new node's is {location}: copy"
            " [cluster] ledger_archive from another node"
        )


async def check_peer_object_store(settings: ProcessSettings) -> None:
    """Wait until a majority of the members names one object store. Raise InvalidInputError if this node has another."""
    view, own_store = open_quorum_view(settings), describe_object_store(settings)
    while True:
        quorum = view.get_quorum()
        reports = await fetch_storage_reports(settings, quorum.members)
        for object_store, count in Counter(report.object_store for report in reports).items():
            if quorum.is_bootstrapped() and count >= compute_majority_size(len(quorum.members)):
                if object_store == own_store:
                    return
                raise InvalidInputError(
                    f"the cluster's object store is {object_store}, and this node's is {own_store}: copy [cluster]"
                    " object_store and [cluster.s3] from another node. For another object_store, or another last part"
                    " of that URL, also use an empty data directory"
                )
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
