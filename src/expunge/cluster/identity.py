"""The checks of a deployment's identity that precede its processes. The controllers repeat them with the ledger."""

import asyncio
import dataclasses
import logging
from collections.abc import Collection
from secrets import token_hex

from msgspec.structs import asdict, replace

from expunge.cluster.deployment import Deployment, read_stored_cluster
from expunge.cluster.ports import is_listening
from expunge.config import DEFAULT_CLUSTER_ID, Config, ProcessSettings
from expunge.errors import ExpungeError, IdentityConflictError, InvalidInputError, RolledBackError, UnavailableError
from expunge.identity.claims import Incarnation, Location, RestoreMode, judge_claim
from expunge.protocol import ProbeLeader
from expunge.storage.archive.claims import create_replaced_error
from expunge.storage.archive.ledger_archive import IdRules, ShardLayout
from expunge.storage.archive.location import create_claim, create_directory_location, describe_other_location
from expunge.storage.archive.records import create_archive_record
from expunge.storage.archive.search import (
    UNKNOWN_ID_RULES_MESSAGE,
    check_default_id,
    describe_conflict,
    find_archive,
    find_archives,
)
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.secrets_file import create_internal_pool

logger = logging.getLogger(__name__)

# An existing directory starts without its archive, and its health then names the fault.
ARCHIVE_TIMEOUT_SECONDS = 2
REFUSAL_POLL_SECONDS = 1


def check_directory_identity(deployment: Deployment) -> None:
    """Raise InvalidInputError if the data directory has another cluster id, or is a raw copy. This writes nothing."""
    stored, directory = read_stored_cluster(deployment.data_directory), deployment.data_directory
    if stored is None or stored.cluster_id is None:
        return
    if stored.cluster_id != deployment.cluster_id and not deployment.is_new_copy(stored):
        if deployment.restore_mode == "copy" and stored.location:
            raise InvalidInputError(describe_copy_in_place(stored.cluster_id, stored.location))
        raise InvalidInputError(
            f'{directory} belongs to the cluster "{stored.cluster_id}", not to "{deployment.cluster_id}": correct'
            " [cluster] id, or use an empty directory"
        )
    is_declared = deployment.is_moved or deployment.restore_mode
    if stored.location and stored.location != create_directory_location(directory) and not is_declared:
        raise InvalidInputError(describe_other_location(stored.cluster_id, stored.location))


def describe_copy_in_place(cluster_id: str, location: Location) -> str:
    return (
        f'{location.describe_members()} is the directory of the cluster "{cluster_id}", which --copy would turn into'
        " another one. For a test restore, pass another --data-directory. To restore that cluster, omit --copy"
    )


def apply_restore_mode(deployment: Deployment, mode: RestoreMode | None, backup_id: str | None) -> Deployment:
    """Return `deployment` with its cluster id after a restore. `backup_id` is that of the backup, if it has one."""
    deployment = dataclasses.replace(deployment, restore_mode=mode)
    # The running nodes of `expunge node` already have their id.
    if deployment.node_name or deployment.config.cluster.id:
        return deployment
    stored = read_stored_cluster(deployment.data_directory)
    if mode == "copy":
        # A repeated restore keeps its id, or it would leave records under the bucket prefix of the first.
        is_in_place = stored and stored.location == create_directory_location(deployment.data_directory)
        if not is_in_place or deployment.cluster_id in (DEFAULT_CLUSTER_ID, backup_id):
            return dataclasses.replace(deployment, cluster_id=f"copy-{token_hex(4)}")
    elif stored is None and backup_id:
        return dataclasses.replace(deployment, cluster_id=backup_id)
    return deployment


async def check_archive_claim(settings: ProcessSettings, is_new_directory: bool) -> None:
    """Under `expunge up`, raise InvalidInputError if the archive belongs to another location."""
    if not settings.is_local_cluster or settings.is_moved:
        return
    try:
        async with asyncio.timeout(ARCHIVE_TIMEOUT_SECONDS):
            # A restore claims only the last archive, to which the configured one may merely point.
            claim = (await find_archives(settings, [])).get_highest_claim()
    except IdentityConflictError as error:
        raise InvalidInputError(str(error)) from error
    except TimeoutError:
        return
    if claim and not judge_claim(create_claim(settings, Incarnation()), claim).permits_writes:
        if claim.incarnation.number > 1 and not is_new_directory:
            raise InvalidInputError(str(create_replaced_error(claim)))
        raise InvalidInputError(describe_other_location(settings.cluster_id, claim.location))


async def report_start_refusals(settings: ProcessSettings) -> None:
    """Log each kind of refusal by a controller once, and return when one leads.

    The processes keep running, because a service manager would restart a clone until its original had no leader.
    """
    reported_codes = set()
    async with create_internal_pool(settings) as pool:
        while True:
            await asyncio.sleep(REFUSAL_POLL_SECONDS)
            for node in open_quorum_view(settings).get_quorum().members:
                try:
                    await pool.call(node.host, node.get_port("controller"), ProbeLeader(), REFUSAL_POLL_SECONDS)
                    return
                except ExpungeError as error:
                    if isinstance(error, RolledBackError) and error.code not in reported_codes:
                        reported_codes.add(error.code)
                        logger.error("the cluster serves nothing (%s): %s", error.code, error)


async def inherit_id_rules(settings: ProcessSettings, omitted_keys: Collection[str]) -> Config:
    """Return the configuration of an empty data directory, with the id rules and the shard layout of its archive.

    A cluster that has lost every disk looks like a new one, and the defaults of a new one may be other values.
    """
    config, record = settings.config, create_archive_record(settings)
    # Any other node takes its omitted keys from the leader, and need not reach the archive.
    if settings.is_restoring or settings.node not in settings.get_initial_quorum().members:
        return config
    is_type_omitted = "ensemble.user_id_type" in omitted_keys
    try:
        if (archive := await find_archive(settings, record, has_lost_disks=True)) is None:
            await check_default_id(settings)
    except IdentityConflictError as error:
        raise InvalidInputError(str(error)) from error
    except UnavailableError as error:
        if is_type_omitted and not settings.skips_archive_check:
            message = f"cannot read the id rules from the ledger archive: {record.location}: {error}"
            raise UnavailableError(message) from error
        return config
    if archive is None or not archive.last_sequence:
        return config
    id_rules = await archive.read_id_rules()
    # Beside a peer, this node inherits the rules from the metadata. If that is lost too, no controller leads.
    if id_rules is None and is_type_omitted and not await _has_running_peer(settings):
        raise InvalidInputError(f"{record.location}: {UNKNOWN_ID_RULES_MESSAGE}")
    for source in filter(None, [await archive.read_layout(), id_rules]):
        config = _fill_ensemble_keys(config, omitted_keys, source)
    if conflict := await describe_conflict(archive, config):
        raise InvalidInputError(f"{record.location}: {conflict}")
    return config


def _fill_ensemble_keys(config: Config, omitted_keys: Collection[str], source: IdRules | ShardLayout) -> Config:
    values = {name: value for name, value in asdict(source).items() if f"ensemble.{name}" in omitted_keys}
    return replace(config, ensemble=replace(config.ensemble, **values))


async def _has_running_peer(settings: ProcessSettings) -> bool:
    peers = [node for node in settings.config.cluster.nodes if node != settings.node]
    return any(await asyncio.gather(*(is_listening(node, "store") for node in peers)))
