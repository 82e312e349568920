"""The processes that a restore needs: it starts them for `expunge up`, and finds them for `expunge node --restore`."""

import asyncio
import contextlib
import dataclasses
import logging
import shutil
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.ledger_history import LOST_LEDGER_ADVICE, LedgerLoss
from expunge.cluster.backup.restoration import RETRY_DELAY_SECONDS, Restoration, RestoreResult
from expunge.cluster.deployment import (
    Deployment,
    load_cluster_config,
    read_stored_cluster,
    resolve_local_deployment,
    resolve_node_deployment,
    store_deployment,
)
from expunge.cluster.files import lock_data_directory
from expunge.cluster.ports import is_listening
from expunge.cluster.supervisor import Supervisor
from expunge.cluster.validation import check_machine
from expunge.config import ProcessSettings, Service
from expunge.control.replicas import compute_quorum_size
from expunge.data.keys import compute_key_fingerprint
from expunge.errors import ExpungeError, InvalidInputError, UnavailableError
from expunge.models.registry import load_model
from expunge.storage.commit_log import LOG_END_KEY, LOG_START_KEY
from expunge.storage.metadata import MetadataStore
from expunge.storage.metadata_backends import open_metadata_store
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

METADATA_TIMEOUT_SECONDS = 20

ReportProgress = Callable[[int, int], None]


def restore_from_backup(
    backup_directory: Path,
    data_directory: Path,
    config_path: Path | None,
    accepted_loss: LedgerLoss,
    report_progress: ReportProgress,
) -> RestoreResult:
    """Restore the cluster that `config_path` lists, or else the stopped one of `expunge up` in `data_directory`."""
    stored = read_stored_cluster(data_directory)
    if config_path and (nodes := load_cluster_config(config_path).cluster.nodes):
        node_name = stored.node_name if stored and stored.node_name else nodes[0].name
        deployment = resolve_node_deployment(data_directory, config_path, node_name)
        backup, deployment = _open_backup(backup_directory, deployment)
        return asyncio.run(_restore_with_running_processes(deployment, backup, accepted_loss, report_progress))
    if stored is None or stored.node_name:
        raise InvalidInputError(
            f"{data_directory} holds no cluster of `expunge up`. Pass --data-directory, or the --config of a"
            " multi-machine cluster. If the directory is lost, see docs/backup.md"
        )
    with lock_data_directory(data_directory):
        deployment = dataclasses.replace(resolve_local_deployment(data_directory, config_path), is_restoring=True)
        backup, deployment = _open_backup(backup_directory, deployment)
        _check_ledger_directories(deployment, accepted_loss)
        check_machine(deployment.list_processes())
        return asyncio.run(_restore_with_own_processes(deployment, backup, accepted_loss, report_progress))


def _open_backup(directory: Path, deployment: Deployment) -> tuple[Backup, Deployment]:
    """Return the backup, and `deployment` with its omitted keys from the backup."""
    backup = Backup(directory)
    deployment = deployment.inherit_specification(backup.ledger.identity.specification)
    identity, specification = backup.ledger.identity, deployment.config.get_specification()
    if identity.key_fingerprint != compute_key_fingerprint(bytes.fromhex(deployment.secrets.tombstone_key)):
        raise InvalidInputError("the backup was made by a cluster with another tombstone_key")
    if identity.specification != specification:
        raise InvalidInputError(f"the backup has another specification: {identity.specification}, not {specification}")
    if identity.model_version != (model_version := load_model(specification).version):
        raise InvalidInputError(f"the backup has {identity.model_version=}, and this build has {model_version=}")
    return backup, deployment


def _check_ledger_directories(deployment: Deployment, accepted_loss: LedgerLoss) -> None:
    """An empty ledger node copies its peers when it starts, and could then no longer be told from a complete one."""
    nodes = deployment.config.cluster.get_quorum_nodes()
    names = [node.name for node in nodes if not any((deployment.data_directory / node.name).glob("ledger/*.sqlite"))]
    if accepted_loss != "all_nodes" and len(nodes) - len(names) < compute_quorum_size(len(nodes)):
        raise InvalidInputError(f"the ledger is missing on {names}: {LOST_LEDGER_ADVICE}")
    if accepted_loss == "none" and names:
        raise InvalidInputError(
            f"the ledger is missing on {names}: pass --allow-two-ledgers if neither other node was rolled back"
        )


async def _check_cluster_is_stopped(settings: ProcessSettings) -> None:
    roles: tuple[Service, ...] = ("controller", "predictor", "gateway")
    services = [(node, role) for node in settings.config.cluster.nodes for role in roles]
    answers = await asyncio.gather(*(is_listening(node, role) for node, role in services))
    if names := [f"{node.name}/{role}" for (node, role), answer in zip(services, answers, strict=True) if answer]:
        raise InvalidInputError(f"the cluster is running ({', '.join(names)}): restart each node with --restore")


async def _restore_with_running_processes(
    deployment: Deployment, backup: Backup, accepted_loss: LedgerLoss, report_progress: ReportProgress
) -> RestoreResult:
    settings = deployment.list_processes()[0]
    await _check_cluster_is_stopped(settings)
    async with _open_restoration(settings, backup, accepted_loss) as restoration:
        await restoration.read_ledger()
        try:
            store = await asyncio.wait_for(_wait_for_metadata(settings), METADATA_TIMEOUT_SECONDS)
        except TimeoutError:
            raise UnavailableError(
                "the metadata store does not answer. If managed etcd has lost its majority, stop the first three"
                " nodes, delete the `etcd` directory of each, and start them again with --restore"
            ) from None
        try:
            return await restoration.restore_cluster(store, settings.config.serving.lease_seconds, report_progress)
        finally:
            await store.close()


async def _restore_with_own_processes(
    deployment: Deployment, backup: Backup, accepted_loss: LedgerLoss, report_progress: ReportProgress
) -> RestoreResult:
    settings = deployment.list_processes()[0]
    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(Supervisor(dataclasses.replace(deployment, roles=("store",))).run_processes())
        restoration = await stack.enter_async_context(_open_restoration(settings, backup, accepted_loss))
        # The checks precede the start of the metadata store, which may replace it.
        await restoration.read_ledger()
        store_deployment(deployment, settings.model_version)
        try:
            store = await stack.enter_async_context(_start_metadata(deployment))
        except (TimeoutError, ExpungeError) as error:
            if deployment.config.cluster.etcd_endpoints:
                raise UnavailableError("the etcd cluster of [cluster] etcd_endpoints does not answer") from error
            logger.warning("the metadata store does not start, and is replaced with an empty one")
            _delete_metadata(deployment)
            store = await stack.enter_async_context(_start_metadata(deployment))
        return await restoration.restore_cluster(store, 0, report_progress)


@contextlib.asynccontextmanager
async def _open_restoration(
    settings: ProcessSettings, backup: Backup, accepted_loss: LedgerLoss
) -> AsyncIterator[Restoration]:
    pool = RpcPool(settings.secrets.internal_token, settings.config.cluster.tls)
    try:
        yield Restoration(settings, pool, backup, accepted_loss)
    finally:
        await pool.close()


@contextlib.asynccontextmanager
async def _start_metadata(deployment: Deployment) -> AsyncIterator[MetadataStore]:
    async with contextlib.AsyncExitStack() as stack:
        async with asyncio.timeout(METADATA_TIMEOUT_SECONDS):
            await stack.enter_async_context(
                Supervisor(dataclasses.replace(deployment, roles=("etcd",))).run_processes()
            )
            store = await _wait_for_metadata(deployment.list_processes()[0])
        stack.push_async_callback(store.close)
        yield store


async def _wait_for_metadata(settings: ProcessSettings) -> MetadataStore:
    """Return the store once its whole log is readable."""
    store = open_metadata_store(settings)
    try:
        while True:
            try:
                await store.read_range(LOG_START_KEY, LOG_END_KEY)
                return store
            except UnavailableError:
                if settings.sqlite_path:
                    raise
                await asyncio.sleep(RETRY_DELAY_SECONDS)
    except BaseException:
        await store.close()
        raise


def _delete_metadata(deployment: Deployment) -> None:
    sqlite_path = deployment.get_sqlite_path()
    etcd_directories = [deployment.data_directory / node.name / "etcd" for node in deployment.config.cluster.nodes]
    for directory in [sqlite_path.parent] if sqlite_path else etcd_directories:
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(directory)
