"""The default of `[cluster] ledger_archive`, and the checks of that setting before any process starts."""

import asyncio
import os
import secrets
from collections.abc import Collection
from pathlib import Path

from msgspec.structs import asdict, replace

from expunge.cluster.files import create_private_directory
from expunge.cluster.ports import is_listening
from expunge.config import Config, ProcessSettings
from expunge.errors import InvalidInputError, UnavailableError
from expunge.storage.archive.ledger_archive import IdRules, ShardLayout
from expunge.storage.archive.ownership import is_archive_superseded, is_owner_directory_absent, supersede_archives
from expunge.storage.archive.search import (
    UNKNOWN_ID_RULES_MESSAGE,
    create_archive_record,
    describe_archive,
    describe_id_rule_conflict,
    describe_layout_conflict,
    find_archives_by_key,
    find_nonempty_archives,
    get_id_rules,
    get_shard_layout,
    open_location,
)
from expunge.storage.owner import ClusterLocation, Owner, read_cluster_location
from expunge.storage.quorum_view import QUORUM_FILE_NAME

# A temporary cluster creates this in its data directory, so that it leaves nothing behind elsewhere.
TEMPORARY_ARCHIVE_NAME = "temporary-ledger-archive"


def get_default_archive_directory(data_directory: Path) -> Path:
    """Return the location for a cluster of `expunge up` that does not set `ledger_archive`."""
    if (data_directory / TEMPORARY_ARCHIVE_NAME).is_dir():
        return data_directory / TEMPORARY_ARCHIVE_NAME
    state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state_directory, "expunge", "ledger-archive").absolute()


def check_archive_location(settings: ProcessSettings, is_new_directory: bool) -> None:
    """Raise InvalidInputError if the deployment of `settings` uses the default location, and cannot create it."""
    if settings.config.cluster.ledger_archive is None and settings.default_ledger_archive is not None:
        try:
            create_private_directory(Path(settings.default_ledger_archive))
        except OSError as error:
            raise InvalidInputError(
                f"cannot create the ledger archive ({error}): set XDG_STATE_HOME, or [cluster] ledger_archive"
            ) from error


async def claim_lost_archive(settings: ProcessSettings, is_behind_link: bool) -> None:
    """Give an empty directory of `expunge up` the archive of the lost directory that it replaces on this machine.

    Raises InvalidInputError if it is unclear whether it replaces one that has erasures.
    """
    if not settings.is_local_cluster or settings.is_restoring or settings.skips_archive_check:
        return
    owner, record = read_cluster_location(settings).owner, create_archive_record(settings)
    try:
        # A detached archive has no path.
        found = await find_archives_by_key(
            settings, lambda _, other: other.host_name == owner.host_name and os.path.isabs(other.locations[0])
        )
    except UnavailableError as error:
        raise UnavailableError(f"cannot read the ledger archive: {record.location}: {error}") from error
    if any(archive.owner.locations == owner.locations for _, archive in found):
        return
    archives = [archive for _, archive in found if not await is_archive_superseded(archive)]
    lost = [archive for archive in archives if is_owner_directory_absent(archive.owner, owner.host_name)]
    # The owner record has the resolved path, so it does not show which link has led there.
    matches = [archive for archive in lost if os.path.realpath(archive.owner.locations[0]) in owner.locations]
    matches = matches or (lost if is_behind_link and len(archives) == 1 else [])
    # Unlike `lost`, this includes a directory on a disk that fails every access.
    unclear_archives = [
        archive
        for archive in archives
        if archive.last_sequence and not os.path.exists(Path(archive.owner.locations[0], QUORUM_FILE_NAME))
    ]
    names = "; ".join(describe_archive(archive, record) for archive in matches or unclear_archives)
    if names and settings.config.cluster.s3:
        raise InvalidInputError(
            f"this directory is empty, and may replace a lost one with the ledger archive {names}. Start once with"
            " --skip-archive-check. If it replaces that one, stop it before any ingest, and run `expunge adopt-prefix`"
            " with that cluster's bucket prefix"
        )
    if len(matches) == 1:
        await matches[0].write_owner(replace(owner, legacy_locations=matches[0].owner.get_legacy_locations()))
    elif names:
        raise InvalidInputError(
            "this directory is empty, and clusters with its secrets whose directories are gone or unreadable have"
            f" erasures in the ledger archives {names}. If it replaces one, unmount any failed disk and make"
            " that cluster's path a symbolic link to this directory, or restore a backup. For a new cluster, start once"
            " with --skip-archive-check"
        )


async def inherit_id_rules(settings: ProcessSettings, omitted_keys: Collection[str]) -> Config:
    """Return the configuration of an empty data directory, with the id rules and the shard layout of its archive.

    A cluster that has lost every disk looks like a new one, and the defaults of a new one may be other values.
    """
    config, record = settings.config, create_archive_record(settings)
    # Any other node takes its omitted keys from the leader, and need not reach the archive.
    if settings.is_restoring or settings.node not in settings.get_initial_quorum().members:
        return config
    cluster, is_type_omitted = read_cluster_location(settings), "ensemble.user_id_type" in omitted_keys
    try:
        candidates = await find_nonempty_archives(settings, lambda _, owner: cluster.compute_overlap(owner) > 0)
    except UnavailableError as error:
        if is_type_omitted and not settings.skips_archive_check:
            message = f"cannot read the id rules from the ledger archive: {record.location}: {error}"
            raise UnavailableError(message) from error
        return config
    if not candidates:
        return config
    layout, archive = max(candidates, key=lambda candidate: cluster.compute_overlap(candidate[1].owner))
    if not cluster.has_majority_of(archive.owner):
        if settings.skips_archive_check:
            return config
        raise InvalidInputError(
            f"the ledger archive {archive.id} at {record.location} has the erasures of a cluster at"
            f" {', '.join(archive.owner.locations)}, and [cluster] nodes has only some of these addresses. If that is"
            " this cluster, list them all in `nodes`, or restore a backup. Otherwise start once with"
            " --skip-archive-check"
        )
    config = _fill_ensemble_keys(config, omitted_keys, layout)
    if get_shard_layout(config) != layout:
        raise InvalidInputError(describe_layout_conflict(layout, archive, record))
    if (id_rules := await archive.read_id_rules()) is None:
        # Beside a peer, this node inherits the rules from the metadata. If that is lost too, no controller leads.
        if is_type_omitted and not await _has_running_peer(settings):
            raise InvalidInputError(f"{record.location}: {UNKNOWN_ID_RULES_MESSAGE}")
        return config
    config = _fill_ensemble_keys(config, omitted_keys, id_rules)
    if get_id_rules(config) != id_rules:
        raise InvalidInputError(describe_id_rule_conflict(id_rules, record))
    return config


async def adopt_archive(settings: ProcessSettings, prefix_owner: Owner) -> bool:
    """Make the cluster of `settings` the owner of the archive of `prefix_owner`. Return False if there is none."""
    cluster = read_cluster_location(settings)
    # Under `expunge up`, a prefix's owner is "HOST_NAME:PATH", and an archive's is the path.
    paths = tuple(location.partition(":")[2] for location in prefix_owner.locations)
    previous = ClusterLocation(prefix_owner, paths)
    archives = await find_archives_by_key(
        settings, lambda _, owner: previous.has_majority_of(owner) or owner.locations == cluster.owner.locations
    )
    if archives:
        # The other parts of a split archive are found through this one.
        ranks = [(previous.compute_overlap(item.owner), not await is_archive_superseded(item)) for _, item in archives]
        layout, archive = archives[ranks.index(max(ranks))]
        await archive.write_owner(replace(cluster.owner, legacy_locations=archive.owner.get_legacy_locations()))
        if settings.is_local_cluster:  # Its ledger may name the archive that its first start has created.
            record = replace(create_archive_record(settings), marker=secrets.token_hex(16))
            await archive.write_marker(record.marker)
            await supersede_archives(open_location(settings, record, layout), archive.id, record)
    return bool(archives)


def _fill_ensemble_keys(config: Config, omitted_keys: Collection[str], source: IdRules | ShardLayout) -> Config:
    values = {name: value for name, value in asdict(source).items() if f"ensemble.{name}" in omitted_keys}
    return replace(config, ensemble=replace(config.ensemble, **values))


async def _has_running_peer(settings: ProcessSettings) -> bool:
    peers = [node for node in settings.config.cluster.nodes if node != settings.node]
    return any(await asyncio.gather(*(is_listening(node, "store") for node in peers)))
