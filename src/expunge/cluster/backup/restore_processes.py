"""The processes that a restore needs: it starts them for `expunge up`, and finds them for `expunge node --restore`."""

import asyncio
import contextlib
import dataclasses

from msgspec.structs import replace

from expunge.catalog import DEFAULT_ENSEMBLE_ID
from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.member_replacement import replace_lost_members
from expunge.cluster.backup.metadata_recovery import connect_to_metadata, rename_metadata, start_local_metadata
from expunge.cluster.backup.restoration import (
    Restoration,
    RestoreObserver,
    RestoreOptions,
    describe_disks,
)
from expunge.cluster.deployment import Deployment, read_model_version, read_stored_cluster, store_deployment
from expunge.cluster.identity import check_directory_identity
from expunge.cluster.ports import is_listening
from expunge.cluster.quorum_synchronizer import fetch_current_quorum
from expunge.cluster.supervisor import Supervisor
from expunge.cluster.validation import check_machine
from expunge.config import ProcessSettings, Quorum, Service
from expunge.control.quorum.changes import compute_majority_size
from expunge.data.tombstones.keys import compute_key_fingerprint
from expunge.errors import ConflictError, InvalidInputError, UnavailableError
from expunge.formats import ClusterIdentity
from expunge.models.registry import find_model_version
from expunge.recovery.plan import LOST_LEDGER_ADVICE
from expunge.services.store.identity_copy import read_bucket_identity
from expunge.storage.metadata.commit_log import LeadershipLostError, read_position
from expunge.storage.objects.backends import open_bucket
from expunge.storage.objects.inventory import find_last_attempt_id
from expunge.storage.objects.protocol import DiskDescription
from expunge.storage.quorum_view import ExchangeQuorum
from expunge.transport.rpc import RpcPool
from expunge.transport.secrets_file import create_internal_pool

EXCHANGE_TIMEOUT_SECONDS = 5


def restore_deployment(
    deployment: Deployment, backup: Backup | None, options: RestoreOptions, observer: RestoreObserver
) -> None:
    """Restore the cluster of `deployment`. For `expunge up`, the caller holds the lock of the data directory."""
    check_directory_identity(deployment)
    if backup is None and deployment.config.cluster.s3 and deployment.restore_mode == "copy":
        raise InvalidInputError("the records are in the original's bucket prefix, so --copy needs --backup")
    deployment = dataclasses.replace(deployment, is_restoring=True)
    stored_version = ""
    if backup:
        deployment = deployment.inherit_specification(backup.ledger.identity.specification)
    elif deployment.node_name:
        disk = asyncio.run(_fetch_surviving_disk(deployment))
        # The bucket comes first, because a start on empty disks stores the defaults of a new cluster even if it fails.
        source = asyncio.run(_fetch_bucket_identity(deployment, disk)) or disk
        deployment = deployment.inherit_specification(source.specification if source else None)
        stored_version = source.model_version if source else ""
    specification = deployment.config.get_specification()
    key_fingerprint = compute_key_fingerprint(bytes.fromhex(deployment.secrets.tombstone_key))
    model_version = stored_version or _find_model_version(deployment, backup)
    identity = ClusterIdentity(specification, model_version, key_fingerprint)
    if backup:
        _check_backup_identity(backup.ledger.identity, identity)
    if deployment.node_name:
        asyncio.run(_restore_with_running_processes(deployment, identity, backup, options, observer))
        return
    if not options.accepts_lost_ledger:
        _check_ledger_directories(deployment)
    check_machine(deployment.list_processes())
    asyncio.run(_restore_with_own_processes(deployment, identity, backup, options, observer))


def _find_model_version(deployment: Deployment, backup: Backup | None) -> str:
    """Return the version of the default ensemble's model, whose plug-in is needed only to restore that ensemble."""
    if backup and backup.catalog.find_ensemble(DEFAULT_ENSEMBLE_ID) is None:
        return backup.ledger.identity.model_version
    stored_version = "" if backup else read_model_version(deployment)
    return stored_version or find_model_version(deployment.config.get_specification())


async def _fetch_surviving_disk(deployment: Deployment) -> DiskDescription | None:
    """Return the disk that best knows the cluster. This machine's data directory may be another one, or empty."""
    settings = deployment.list_processes()[0]
    await _check_cluster_is_stopped(settings)
    async with _open_pool(settings) as pool:
        disks = (await describe_disks(pool, settings.config.cluster.nodes)).values()
    # A node with an empty disk has the defaults of a new cluster. With s3, a surviving disk may hold no object either.
    new_specification = deployment.inherit_specification(None).config.get_specification()
    return max(
        disks,
        key=lambda disk: (bool(disk.groups), disk.specification != new_specification, bool(disk.model_version)),
        default=None,
    )


async def _fetch_bucket_identity(deployment: Deployment, disk: DiskDescription | None) -> ClusterIdentity | None:
    """Raise InvalidInputError if the bucket has objects, and nothing says with which model they were trained."""
    if (bucket := open_bucket(deployment.list_processes()[0])) is None:
        return None
    if (identity := await read_bucket_identity(bucket)) or (disk and disk.model_version):
        return identity
    is_omitted = "model.version" in deployment.omitted_keys
    is_ambiguous = is_omitted and deployment.inherit_specification(None).config.model.name == "subword"
    if is_ambiguous and find_last_attempt_id(await bucket.list_keys()):
        raise InvalidInputError(
            "neither a disk nor the bucket names the cluster's model, and the default differs between releases. Pass"
            ' --backup, or set it under [model] on every node: name = "logistic" for the default of a cluster that'
            " 0.1.0 founded, version = 1 for 0.2.0, and version = 2 for a later release"
        )
    return None


def _check_backup_identity(backup: ClusterIdentity, cluster: ClusterIdentity) -> None:
    if backup.key_fingerprint != cluster.key_fingerprint:
        raise InvalidInputError("the backup was made by a cluster with another tombstone_key")
    if backup.specification != cluster.specification:
        raise InvalidInputError(
            f"the backup has another specification: {backup.specification}, not {cluster.specification}"
        )
    if backup.model_version != cluster.model_version:
        raise InvalidInputError(f"{backup.model_version=}, and this build has model_version={cluster.model_version!r}")


def _check_ledger_directories(deployment: Deployment) -> None:
    """An empty ledger node copies its peers when it starts, and could then no longer be told from a complete one."""
    nodes = deployment.read_quorum().members
    names = [node.name for node in nodes if not any((deployment.data_directory / node.name).glob("ledger/*.sqlite"))]
    if len(nodes) - len(names) < compute_majority_size(len(nodes)):
        raise InvalidInputError(f"the ledger is missing on {names}, so {LOST_LEDGER_ADVICE}")


async def _check_cluster_is_stopped(settings: ProcessSettings) -> None:
    roles: tuple[Service, ...] = ("controller", "grantor", "predictor", "gateway")
    services = [(node, role) for node in settings.config.cluster.nodes for role in roles]
    answers = await asyncio.gather(*(is_listening(node, role) for node, role in services))
    if names := [f"{node.name}/{role}" for (node, role), answer in zip(services, answers, strict=True) if answer]:
        raise InvalidInputError(f"the cluster is running ({', '.join(names)}): restart each node with --restore")


async def _check_etcd_prefix_is_unused(settings: ProcessSettings) -> None:
    """Every cluster of `expunge up` is on loopback, so the stored addresses cannot identify the prefix's owner."""
    async with connect_to_metadata(settings) as store:
        if (await read_position(store)).commit_number:
            raise InvalidInputError(
                f"[cluster] etcd_prefix {settings.config.cluster.etcd_prefix!r} holds the cluster of another data"
                " directory: give this one another etcd_prefix"
            )


async def _restore_with_running_processes(
    deployment: Deployment,
    identity: ClusterIdentity,
    backup: Backup | None,
    options: RestoreOptions,
    observer: RestoreObserver,
) -> None:
    quorum = await fetch_current_quorum(deployment)
    settings = deployment.list_processes(quorum)[0]
    await _check_cluster_is_stopped(settings)
    async with contextlib.AsyncExitStack() as stack:
        pool = await stack.enter_async_context(_open_pool(settings))

        def create_restoration(record: Quorum) -> Restoration:
            record_settings = deployment.list_processes(record)[0]
            return Restoration(record_settings, identity, pool, backup, options, deployment.restore_mode)

        quorum = await replace_lost_members(
            pool,
            deployment.config.cluster,
            quorum,
            options.accepts_lost_ledger,
            lambda record: create_restoration(record).check_identity(),
        )
        settings, restoration = deployment.list_processes(quorum)[0], create_restoration(quorum)
        try:
            store = await stack.enter_async_context(connect_to_metadata(settings))
        except UnavailableError as error:
            await restoration.read_sources()  # Its errors are more specific: a node may merely not have been started.
            raise UnavailableError(
                f"{error}. If managed etcd has lost its majority, stop the quorum's members, rename the `etcd`"
                " directory of each, and start them again with --restore"
            ) from error
        # No lock excludes a restore on another machine, so the position must precede the listing of the disks.
        position = await read_position(store)
        await restoration.read_sources()
        try:
            await restoration.restore_cluster(store, position, observer)
        except LeadershipLostError as error:
            raise ConflictError(
                f"this restore did not commit: {error}. If another restore is running, let it finish. Unless the"
                " cluster then starts, run one restore again"
            ) from error
        if not quorum.is_bootstrapped():  # The nodes had not founded their quorum when this restore began.
            quorum = await fetch_current_quorum(deployment)
        # The members' record must outrank that of a replaced disk even before a leader has committed the incarnation.
        quorum = replace(quorum, incarnation=max(quorum.incarnation, restoration.archives.incarnation))
        await pool.call_nodes(
            deployment.config.cluster.nodes, "supervisor", ExchangeQuorum(quorum), EXCHANGE_TIMEOUT_SECONDS
        )
    restoration.check_deletions()


async def _restore_with_own_processes(
    deployment: Deployment,
    identity: ClusterIdentity,
    backup: Backup | None,
    options: RestoreOptions,
    observer: RestoreObserver,
) -> None:
    settings, stored = deployment.list_processes()[0], read_stored_cluster(deployment.data_directory)
    has_managed_etcd = deployment.config.cluster.has_managed_etcd()
    is_new_copy = stored is not None and deployment.is_new_copy(stored)
    if (stored is None or is_new_copy) and deployment.config.cluster.etcd_endpoints:
        await _check_etcd_prefix_is_unused(settings)
    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(Supervisor(dataclasses.replace(deployment, roles=("store",))).run_processes())
        pool = await stack.enter_async_context(_open_pool(settings))
        restoration = Restoration(settings, identity, pool, backup, options, deployment.restore_mode)
        # The checks precede the start of the metadata store, which may replace it.
        await restoration.read_sources(stored.config.get_specification() if stored else None)
        if stored and is_new_copy and settings.node not in stored.config.cluster.nodes and has_managed_etcd:
            rename_metadata(deployment)  # Its members would call the original's ports.
        store_deployment(deployment, identity.model_version)
        store = await stack.enter_async_context(
            start_local_metadata(deployment, replaces_metadata=options.replaces_metadata)
        )
        await restoration.restore_cluster(store, await read_position(store), observer)
    restoration.check_deletions()


def _open_pool(settings: ProcessSettings) -> RpcPool:
    return create_internal_pool(settings)
