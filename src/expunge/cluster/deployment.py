"""What one supervisor runs, resolved from flags, the configuration file and the state of its data directory."""

import dataclasses
import functools
import hashlib
import os
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from secrets import token_hex
from typing import Literal, get_args

import msgspec
from msgspec.structs import asdict, replace

from expunge.cluster.addresses import parse_ip_address, parse_node
from expunge.cluster.archive_location import get_default_archive_directory
from expunge.cluster.credentials import generate_secrets, read_secrets, write_secrets
from expunge.cluster.defaults import fill_omitted_keys, list_omitted_keys
from expunge.cluster.files import read_versioned_json, write_private_file
from expunge.cluster.resource_limits import compute_default_slot_count, count_usable_memory_bytes
from expunge.cluster.validation import check_cluster_config, check_plaintext_hosts
from expunge.config import (
    DEFAULT_BASE_PORT,
    DEFAULT_CLUSTER_ID,
    FIRST_QUORUM_GENERATION,
    MIN_QUORUM_SIZE,
    PORTS_PER_NODE,
    ClusterConfig,
    Config,
    NodeConfig,
    ProcessRole,
    ProcessSettings,
    Quorum,
    Role,
    S3Config,
    Secrets,
    TlsConfig,
    TrainingSpecification,
    check_json_values,
    load_config,
)
from expunge.control.quorum.changes import compute_majority_size
from expunge.control.scheduler import check_leases
from expunge.errors import InvalidInputError
from expunge.format_versions import CLUSTER_FILE_FORMAT, QUORUM_FILE_FORMAT
from expunge.formats import ClusterIdentity
from expunge.identity.claims import Location, RestoreMode
from expunge.storage.archive.location import create_directory_location, create_quorum_location
from expunge.storage.archive.records import NO_LOCATION
from expunge.storage.objects.restore_files import describe_pending_restore
from expunge.storage.quorum_view import QUORUM_FILE_NAME, QuorumFile, read_quorum_file
from expunge.transport.rpc import RpcPool
from expunge.transport.secrets_file import watch_internal_token, watch_secrets_file
from expunge.transport.watched_files import WatchedFiles

STORED_CLUSTER_FILE_NAME = "specification.json"
SECRETS_FILE_NAME = "secrets.json"
ALL_ROLES: tuple[Role, ...] = get_args(Role)
_ARCHIVE_LOCATIONS = (
    "a shared directory or a bucket outside the nodes' disks, by which the cluster detects that they were rolled back"
)


class StoredCluster(msgspec.Struct, frozen=True):
    """The configuration of the last start, and the values that must never change."""

    format_version: int
    model_version: str
    tombstone_key_digest: str
    # The node that `expunge node` runs here; None for a directory of `expunge up`.
    node_name: str | None
    config: Config
    omitted_keys: tuple[str, ...] = ()
    # The TOML file with the S3 keys, which `config` omits.
    config_file: str | None = None
    # False for a directory of release 0.1, whose quorum is its first three nodes.
    has_quorum_file: bool = False
    # None before release 0.8.0.
    cluster_id: str | None = None
    # Where a directory of `expunge up` last started.
    location: Location | None = None
    # See `ProcessSettings.bucket_prefix`. With it, a start does not need the bucket.
    bucket_prefix: str | None = None


@dataclass(frozen=True)
class NodeOptions:
    """What differs between the nodes that share one configuration, besides the name."""

    # HOST or HOST:BASE_PORT. With `[cluster] nodes`, the node's entry has this and the zone.
    advertised_address: str | None = None
    zone: str | None = None
    listen_host: str | None = None


DEFAULT_NODE_OPTIONS = NodeOptions()


@dataclass(frozen=True)
class Deployment:
    data_directory: Path
    config: Config
    # As of the start. `watch_secrets` has the current tokens.
    secrets: Secrets
    # The only node that runs on this machine; None if all do.
    node_name: str | None = None
    roles: tuple[Role, ...] = ALL_ROLES
    is_restoring: bool = False
    trusts_disk: bool = False
    skips_archive_check: bool = False
    # `[cluster] id`, or else the id in the data directory.
    cluster_id: str = DEFAULT_CLUSTER_ID
    # The operator states that the cluster has stopped at its last location, and continues at this one.
    is_moved: bool = False
    restore_mode: RestoreMode | None = None
    model_error: str = ""
    # Why this machine lacks the default ensemble's model in the cluster's version. That ensemble may be deleted.
    missing_model_error: str = ""
    # See `ProcessSettings.lacks_base_digest`.
    lacks_base_digest: bool = False
    # The version of that model, if it was read from the peers. It overrides that of the data directory.
    inherited_model_version: str = ""
    start_id: str = field(default_factory=lambda: token_hex(16), compare=False)
    # The keys of the training specification that the configuration file does not set, as in "ensemble.seed".
    omitted_keys: tuple[str, ...] = ()
    config_file: str | None = field(default=None, compare=False)
    listen_host: str | None = None
    # The record of the running peer through which this node has found its cluster.
    peer_quorum: Quorum | None = None

    def find_secrets_file(self) -> str | None:
        """Return None before the first start of `expunge up` has written the file."""
        path = self.data_directory / SECRETS_FILE_NAME
        return self.config.cluster.secrets_file or (str(path) if os.path.exists(path) else None)

    def watch_secrets(self) -> WatchedFiles[Secrets]:
        """Return the secrets for connections between the processes of this cluster."""
        initial = self.secrets.bind_to_cluster(self.cluster_id)
        return watch_secrets_file(self.find_secrets_file(), self.cluster_id, initial)

    def create_internal_pool(self) -> RpcPool:
        return RpcPool(watch_internal_token(self.watch_secrets()), self.config.cluster.tls)

    @functools.cached_property
    def bucket_prefix(self) -> str | None:
        """The prefix of the `s3` object store. A first start looks for one that an earlier release has created."""
        cluster, stored = self.config.cluster, read_stored_cluster(self.data_directory)
        if cluster.s3 is None:
            return None
        if stored and stored.bucket_prefix and stored.cluster_id == self.cluster_id:
            return stored.bucket_prefix
        from expunge.migrations.old_prefixes import OldPrefixes  # Other deployments need not import obstore.

        location, last_location = create_directory_location(self.data_directory), None
        if self.node_name:
            location = create_quorum_location(self.read_quorum(), cluster.nodes)
            last_location = create_quorum_location(Quorum(1, stored.config.cluster.nodes), ()) if stored else None
        prefixes = OldPrefixes(cluster.s3, self.secrets, self.cluster_id, location)
        if stored is None or stored.bucket_prefix or self.restore_mode == "copy":
            return prefixes.link_empty_directory(cluster.migrated_bucket_prefix, self.is_restoring)
        is_moved = self.is_moved or self.restore_mode == "replace"
        return prefixes.link_directory(self.data_directory, last_location, is_moved, cluster.migrated_bucket_prefix)

    @functools.cached_property
    def trainer_count(self) -> int:
        """The trainer processes of each node."""
        training = self.config.training
        default_count = compute_default_slot_count(self._count_local_nodes() * training.threads_per_slot)
        return training.slots_per_node or len(training.devices) or default_count

    def _count_local_nodes(self) -> int:
        return 1 if self.node_name else len(self.config.cluster.nodes)

    def inherit_specification(self, source: TrainingSpecification | None) -> "Deployment":
        """Return this deployment with `omitted_keys` from the `source` of an existing cluster, or of a new one."""
        return dataclasses.replace(self, config=fill_omitted_keys(self.config, self.omitted_keys, source))

    def inherit_identity(self, identity: ClusterIdentity) -> "Deployment":
        """Return this deployment with the omitted keys of a running cluster, and its version of the same model."""
        inherited = self.inherit_specification(identity.specification)
        if inherited.config.get_specification() != identity.specification:
            return inherited
        return dataclasses.replace(inherited, inherited_model_version=identity.model_version)

    def get_own_node(self) -> NodeConfig:
        """Only a deployment of `expunge node` has one."""
        return next(node for node in self.config.cluster.nodes if node.name == self.node_name)

    def get_listen_host(self) -> str:
        return self.listen_host or self.get_own_node().host

    def is_new_copy(self, stored: StoredCluster) -> bool:
        """Return whether this restore makes a second cluster of a copied directory of `expunge up`."""
        is_elsewhere = self.node_name is None and stored.location != create_directory_location(self.data_directory)
        return self.restore_mode == "copy" and is_elsewhere

    def get_sqlite_path(self) -> Path | None:
        is_embedded = self.config.cluster.metadata == "sqlite"
        return self.data_directory / "metadata" / "metadata.sqlite3" if is_embedded else None

    def read_quorum(self) -> Quorum:
        """Return the record in the data directory, or else the one with which a new cluster would be founded."""
        cluster, stored = self.config.cluster, read_stored_cluster(self.data_directory)
        content = read_quorum_file(self.data_directory / QUORUM_FILE_NAME)
        if content and content.quorum.is_bootstrapped():
            quorum = content.quorum
        elif stored and not stored.has_quorum_file:
            quorum = Quorum(FIRST_QUORUM_GENERATION, stored.config.cluster.nodes[:MIN_QUORUM_SIZE])
        elif self.peer_quorum:
            return self.peer_quorum
        else:
            # One machine of several cannot tell a new cluster from a lost disk, so it must ask its peers.
            is_only_machine = self.node_name is None or len(cluster.seeds or cluster.nodes) == 1
            return Quorum(FIRST_QUORUM_GENERATION if is_only_machine else 0, cluster.list_initial_members())
        # Managed etcd stores the addresses, and only the restore of a copied directory founds it again.
        if stored is None or (cluster.has_managed_etcd() and not self.is_new_copy(stored)):
            return quorum
        # The higher generation of a move replaces the peers' records, and owns the archive and the bucket prefix.
        # The location of `expunge up` is its path, so its addresses confer no ownership.
        has_new_ports = self.node_name is None and set(quorum.members).isdisjoint(cluster.nodes)
        if not has_new_ports and not self.is_moved:
            return quorum
        edited_nodes = {
            node.name: node for node in cluster.nodes if self.is_moved or node not in stored.config.cluster.nodes
        }
        moved = replace(quorum, members=tuple(edited_nodes.get(node.name, node) for node in quorum.members))
        if change := quorum.change:
            moved = replace(moved, change=replace(change, node=edited_nodes.get(change.node.name, change.node)))
        return moved if moved == quorum else quorum.create_next_generation(moved.members, moved.change)

    def list_processes(self, quorum: Quorum | None = None) -> list[ProcessSettings]:
        quorum = quorum or self.read_quorum()
        sqlite_path, stored = self.get_sqlite_path(), read_stored_cluster(self.data_directory)
        memory_bytes = count_usable_memory_bytes() // self._count_local_nodes()
        default_archive = None if self.node_name else str(get_default_archive_directory(self.data_directory))
        secrets, secrets_file = self.watch_secrets().get_value(), self.find_secrets_file()
        return [
            ProcessSettings(
                role=role,
                process_index=process_index,
                node=node,
                node_directory=str(self.data_directory / node.name),
                sqlite_path=str(sqlite_path) if sqlite_path else None,
                config=self.config,
                secrets=secrets,
                secrets_file=secrets_file,
                model_version=stored.model_version if stored else "",
                model_error=self.model_error,
                lacks_base_digest=self.lacks_base_digest,
                is_restoring=self.is_restoring,
                start_id=self.start_id,
                omitted_keys=self.omitted_keys,
                node_roles=self.roles,
                trainer_count=self.trainer_count,
                memory_bytes=memory_bytes,
                quorum=quorum,
                bucket_prefix=self.bucket_prefix,
                is_local_cluster=self.node_name is None,
                default_ledger_archive=default_archive,
                skips_archive_check=self.skips_archive_check,
                is_moved=self.is_moved,
                cluster_id=self.cluster_id,
                listen_host=self.listen_host,
                # A restore replaces the metadata, and decides by itself how many ledger nodes it needs.
                trusts_disk=self.trusts_disk or self.is_restoring,
            )
            for node in self.config.cluster.nodes
            if self.node_name in (None, node.name)
            for role in self._list_process_roles()
            for process_index in range(self._count_processes(role, is_quorum_node=node in quorum.list_nodes()))
        ]

    def _list_process_roles(self) -> tuple[ProcessRole, ...]:
        return (*self.roles, "ledger", "reducer", "grantor", "agent") if "store" in self.roles else self.roles

    def _count_processes(self, role: ProcessRole, is_quorum_node: bool) -> int:
        cluster = self.config.cluster
        return {
            "gateway": 1,
            "store": 1,
            "reducer": int(not self.is_restoring),
            "agent": int(not self.is_restoring),
            "ledger": int(is_quorum_node),
            "grantor": int(is_quorum_node and not self.is_restoring),
            "controller": int(is_quorum_node),
            "etcd": int(is_quorum_node and cluster.has_managed_etcd()),
            "trainer": self.trainer_count,
            "predictor": self.config.serving.processes_per_node,
        }[role]


def read_stored_cluster(data_directory: Path) -> StoredCluster | None:
    path = data_directory / STORED_CLUSTER_FILE_NAME
    if not path.exists():
        return None
    try:
        return read_versioned_json(path, StoredCluster, CLUSTER_FILE_FORMAT)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error


def resolve_local_deployment(
    data_directory: Path,
    config_path: Path | None = None,
    node_count: int | None = None,
    metadata: Literal["sqlite", "etcd"] | None = None,
    base_port: int | None = None,
    zone_count: int | None = None,
    restore_mode: RestoreMode | None = None,
) -> Deployment:
    """Return the deployment of `expunge up`. An argument that is None takes its stored value, or else its default."""
    stored = read_stored_cluster(data_directory)
    config = stored.config if stored else Config()
    stored_nodes = config.cluster.nodes
    config = replace(config, cluster=replace(config.cluster, id=None))  # `StoredCluster.cluster_id` has it.
    if config.cluster.ledger_archive == NO_LOCATION:  # Stored by a release before 0.8.0.
        config = replace(config, cluster=replace(config.cluster, ledger_archive=None))
    if stored and stored.config_file and not config_path:
        config = _reload_s3_keys(config, Path(stored.config_file))
    if config_path:
        config = load_cluster_config(config_path)
        if config.cluster.nodes or config.cluster.seeds:
            raise InvalidInputError(f"{config_path} lists [cluster] nodes or seeds: start each with `expunge node`")
        metadata = metadata or tomllib.loads(config_path.read_text("utf-8-sig")).get("cluster", {}).get("metadata")
    if metadata is None:
        metadata = stored.config.cluster.metadata if stored else "etcd" if config.cluster.etcd_endpoints else "sqlite"
    if node_count is None:
        node_count = len(stored_nodes) or MIN_QUORUM_SIZE
    if base_port is None:
        base_port = stored_nodes[0].base_port if stored_nodes else DEFAULT_BASE_PORT
    if node_count < 1 or base_port < 1 or base_port + node_count * PORTS_PER_NODE > 65536:
        raise InvalidInputError(
            f"--nodes {node_count} and --base-port {base_port} must be positive, "
            f"and leave {PORTS_PER_NODE} ports a node below 65536"
        )
    if node_count < len(stored_nodes):
        raise InvalidInputError(f"--nodes {node_count} would drop data: the cluster has {len(stored_nodes)} nodes")
    if zone_count is None:
        zone_count = len({node.zone for node in stored_nodes} - {None})
    elif not 1 <= zone_count <= node_count:
        raise InvalidInputError(f"--zones {zone_count} must be from 1 to the number of nodes, {node_count}")
    nodes = [
        NodeConfig(
            f"node-{index}",
            base_port=base_port + index * PORTS_PER_NODE,
            zone=f"zone-{index % zone_count}" if zone_count else None,
        )
        for index in range(node_count)
    ]
    config = replace(config, cluster=replace(config.cluster, nodes=tuple(nodes), metadata=metadata))
    secrets_path = Path(config.cluster.secrets_file or data_directory / SECRETS_FILE_NAME)
    has_secrets = stored or config.cluster.secrets_file or secrets_path.exists()
    secrets = read_secrets(secrets_path) if has_secrets else generate_secrets()
    deployment = Deployment(data_directory.resolve(), config, secrets, restore_mode=restore_mode)
    return _complete_deployment(deployment, config_path, stored)


def resolve_node_deployment(
    data_directory: Path,
    config_path: Path,
    node_name: str,
    roles: tuple[Role, ...] = ALL_ROLES,
    is_moved: bool = False,
    options: NodeOptions = DEFAULT_NODE_OPTIONS,
) -> Deployment:
    """Return the deployment of `expunge node`. With seeds, it lists only this node until `discover_nodes`."""
    config = load_cluster_config(config_path)
    nodes = _list_configured_nodes(config.cluster, config_path, node_name, options)
    config = replace(config, cluster=replace(config.cluster, nodes=nodes))
    if options.listen_host and not config.cluster.tls:
        check_plaintext_hosts(config.cluster, [options.listen_host])
    if config.cluster.metadata == "sqlite" and len(config.cluster.seeds or nodes) > 1:
        raise InvalidInputError(f'{config_path}: machines cannot share SQLite; set [cluster] metadata = "etcd"')
    if config.cluster.secrets_file is None:
        raise InvalidInputError(f"{config_path}: set [cluster] secrets_file to a file from `expunge init-secrets`")
    if config.cluster.ledger_archive is None:
        raise InvalidInputError(f"{config_path}: set [cluster] ledger_archive to {_ARCHIVE_LOCATIONS}")
    if "store" not in roles:
        raise InvalidInputError("--roles must include store, which owns the node's disk")
    secrets = read_secrets(Path(config.cluster.secrets_file))
    roles = tuple(dict.fromkeys(roles))
    deployment = Deployment(
        data_directory.resolve(), config, secrets, node_name, roles, is_moved=is_moved, listen_host=options.listen_host
    )
    return _complete_deployment(deployment, config_path, read_stored_cluster(data_directory))


def _list_configured_nodes(
    cluster: ClusterConfig, config_path: Path, node_name: str, options: NodeOptions
) -> tuple[NodeConfig, ...]:
    if options.listen_host and not parse_ip_address(options.listen_host):
        raise InvalidInputError(f"--listen-address {options.listen_host!r} is not an IP address without a port")
    if cluster.seeds and cluster.nodes:
        raise InvalidInputError(f"{config_path}: set [cluster] nodes or seeds, not both")
    if cluster.seeds:
        if options.advertised_address is None:
            raise InvalidInputError(f"{config_path} has [cluster] seeds, so pass this node's --advertise-address")
        setting_name = f"--name {node_name!r}, --zone {options.zone or ''!r}, --advertise-address"
        return (parse_node(node_name, options.advertised_address, options.zone, setting_name),)
    if options.advertised_address or options.zone:
        raise InvalidInputError(f"--advertise-address and --zone need [cluster] seeds in {config_path}, and no nodes")
    if node_name not in (node_names := [node.name for node in cluster.nodes]):
        raise InvalidInputError(f"--name {node_name} is not among the [cluster] nodes of {config_path}: {node_names}")
    return cluster.nodes


def read_model_version(deployment: Deployment) -> str:
    """Return the cluster's version of the default ensemble's model, or an empty string if it is unknown."""
    stored = read_stored_cluster(deployment.data_directory)
    # An omitted model name or version changes when a new directory inherits it from its peers or from a backup.
    stored_version = stored.model_version if stored and stored.config.model == deployment.config.model else ""
    return deployment.inherited_model_version or stored_version


def check_stored_model_version(deployment: Deployment, model_version: str) -> None:
    if (expected_version := read_model_version(deployment)) not in ("", model_version):
        raise InvalidInputError(
            f"the cluster was trained with model version {expected_version!r}, and this build has {model_version!r}"
        )


def store_deployment(deployment: Deployment, model_version: str) -> None:
    """Record `deployment` in its data directory, or raise InvalidInputError if `model_version` has changed."""
    stored = read_stored_cluster(deployment.data_directory)
    check_stored_model_version(deployment, model_version)
    secrets_path = deployment.data_directory / SECRETS_FILE_NAME
    if deployment.config.cluster.secrets_file is None and not secrets_path.exists():
        write_secrets(secrets_path, deployment.secrets)
    key_digest = _compute_key_digest(deployment.secrets)
    current = StoredCluster(
        CLUSTER_FILE_FORMAT.version, model_version, key_digest, deployment.node_name, deployment.config
    )
    current = replace(current, omitted_keys=deployment.omitted_keys, has_quorum_file=True)
    location = None if deployment.node_name else create_directory_location(deployment.data_directory)
    current = replace(
        current, cluster_id=deployment.cluster_id, location=location, bucket_prefix=deployment.bucket_prefix
    )
    # A directory of release 0.1 that is resumed without --config has no other copy of its keys.
    if deployment.config_file and _list_s3_sections(deployment.config):
        current = replace(current, config=_remove_s3_keys(deployment.config), config_file=deployment.config_file)
    # The equality of nodes ignores their zones.
    if deployment.is_moved or msgspec.to_builtins(current) != msgspec.to_builtins(stored):
        # The quorum comes first, because `read_quorum` derives it from the configuration that is replaced next.
        write_quorum_file(deployment, deployment.read_quorum())
        data = msgspec.json.format(msgspec.json.encode(current))
        write_private_file(deployment.data_directory / STORED_CLUSTER_FILE_NAME, data)


def write_quorum_file(deployment: Deployment, quorum: Quorum, is_disk_declared_current: bool = False) -> None:
    content = QuorumFile(QUORUM_FILE_FORMAT.version, quorum, deployment.start_id if is_disk_declared_current else None)
    write_private_file(deployment.data_directory / QUORUM_FILE_NAME, msgspec.json.format(msgspec.json.encode(content)))


def load_cluster_config(path: Path) -> Config:
    """Load the configuration at `path`. Relative file names in it are resolved against its directory."""
    config = load_config(path)
    cluster = config.cluster

    def resolve_path(file_name: str) -> str:
        try:
            return str(path.absolute().parent / Path(file_name).expanduser())
        except (RuntimeError, ValueError):
            raise InvalidInputError(f"{path}: {file_name!r} names the home directory of an unknown user") from None

    def resolve_tls(tls: TlsConfig | None) -> TlsConfig | None:
        return TlsConfig(*map(resolve_path, msgspec.structs.astuple(tls))) if tls else None

    if cluster.ledger_archive == NO_LOCATION:
        raise InvalidInputError(
            f'{path}: [cluster] ledger_archive cannot be "none": set it to {_ARCHIVE_LOCATIONS}. For the default of'
            " `expunge up`, remove the key"
        )
    if isinstance(cluster.ledger_archive, str):
        if "://" in cluster.ledger_archive:
            raise InvalidInputError(
                f"{path}: [cluster] ledger_archive takes no URL. For a bucket, write a [cluster.ledger_archive] table"
                " with the keys of [cluster.s3]"
            )
        cluster = replace(cluster, ledger_archive=resolve_path(cluster.ledger_archive))
    for name, section in _list_s3_sections(config).items():
        paths = {
            key: resolve_path(value) for key in ("ca_file", "credentials_file") if (value := getattr(section, key))
        }
        cluster = replace(cluster, **{name: replace(section, **paths)})
    secrets_file = resolve_path(cluster.secrets_file) if cluster.secrets_file else None
    tls, etcd_tls = resolve_tls(cluster.tls), resolve_tls(cluster.etcd_tls)
    return replace(config, cluster=replace(cluster, secrets_file=secrets_file, tls=tls, etcd_tls=etcd_tls))


def _list_s3_sections(config: Config) -> dict[str, S3Config]:
    return {name: value for name, value in asdict(config.cluster).items() if isinstance(value, S3Config)}


def _remove_s3_keys(config: Config) -> Config:
    sections = _list_s3_sections(config)
    sections = {name: replace(section, access_key_id="", secret_access_key="") for name, section in sections.items()}
    return replace(config, cluster=replace(config.cluster, **sections))


def _reload_s3_keys(config: Config, path: Path) -> Config:
    try:
        sources = _list_s3_sections(load_config(path))
    except InvalidInputError as error:
        raise InvalidInputError(f"the data directory stores no S3 keys, so pass --config: {error}") from error
    sections = {
        name: replace(section, access_key_id=source.access_key_id, secret_access_key=source.secret_access_key)
        for name, section in _list_s3_sections(config).items()
        if (source := sources.get(name))
    }
    return replace(config, cluster=replace(config.cluster, **sections))


def _compute_key_digest(secrets: Secrets) -> str:
    return hashlib.sha256(secrets.tombstone_key.encode()).hexdigest()


def _list_fixed_values(config: Config) -> dict[str, object]:
    specification, cluster = config.get_specification(), config.cluster
    return {
        **{f"[ensemble] {name}": value for name, value in asdict(specification.ensemble).items()},
        **{f"[model] {name}": value for name, value in asdict(specification.model).items()},
        "metadata": "managed etcd" if cluster.has_managed_etcd() else cluster.metadata,
        "[cluster] etcd_prefix": cluster.etcd_prefix,
        "[cluster] object_store": cluster.object_store,
    }


def _complete_deployment(deployment: Deployment, config_path: Path | None, stored: StoredCluster | None) -> Deployment:
    omitted_keys = stored.omitted_keys if stored and not config_path else list_omitted_keys(config_path)
    config_file = str(config_path.absolute()) if config_path else stored.config_file if stored else None
    cluster_id = deployment.config.cluster.id or (stored.cluster_id if stored else None) or DEFAULT_CLUSTER_ID
    deployment = dataclasses.replace(
        deployment, omitted_keys=omitted_keys, config_file=config_file, cluster_id=cluster_id
    )
    source = TrainingSpecification(stored.config.ensemble, stored.config.model) if stored else None
    return _check_deployment(deployment.inherit_specification(source), stored)


def _check_deployment(deployment: Deployment, stored: StoredCluster | None) -> Deployment:
    check_cluster_config(deployment.config.cluster)
    check_leases(deployment.config)
    if stored is None:
        check_json_values(deployment.config.model.options, "model.options")
        return deployment
    directory = deployment.data_directory
    if stored.node_name != deployment.node_name:
        command = f"expunge node --name {stored.node_name}" if stored.node_name else "expunge up"
        raise InvalidInputError(f"{directory} belongs to `{command}`")
    if stored.tombstone_key_digest != _compute_key_digest(deployment.secrets):
        raise InvalidInputError(f"the secrets have another tombstone_key than the cluster in {directory}")
    stored_values = _list_fixed_values(stored.config)
    # No cluster has run with the metadata of such a directory, and a restore may demand another prefix.
    if deployment.is_new_copy(stored) or describe_pending_restore(directory):
        stored_values["[cluster] etcd_prefix"] = deployment.config.cluster.etcd_prefix
    changes = [
        f"{name} from {stored_values[name]!r} to {value!r}"
        for name, value in _list_fixed_values(deployment.config).items()
        if value != stored_values[name]
    ]
    if changes:
        message = f"the cluster in {directory} cannot change {', or '.join(changes)}"
        if stored.config.get_specification() != deployment.config.get_specification():
            message += ". For another model or shard layout, keep the old values and run `expunge ensemble create`"
        raise InvalidInputError(message)
    if not deployment.config.cluster.seeds:
        check_node_changes(deployment)
    return deployment


def check_node_changes(deployment: Deployment) -> None:
    """Raise InvalidInputError if the cluster in the data directory cannot continue with the nodes of `deployment`."""
    nodes, directory = deployment.config.cluster.nodes, deployment.data_directory
    if (stored := read_stored_cluster(directory)) is None:
        return
    stored_nodes = stored.config.cluster.nodes
    stored_names, names = [node.name for node in stored_nodes], [node.name for node in nodes]
    quorum = deployment.read_quorum()
    # `nodes` may also be short while a lost member of a larger cluster is being replaced.
    was_larger = len(quorum.members) + (quorum.generation > FIRST_QUORUM_GENERATION) >= MIN_QUORUM_SIZE
    has_fixed_nodes = not (quorum.is_bootstrapped() and was_larger) and len(stored_nodes) < MIN_QUORUM_SIZE
    if has_fixed_nodes and names != stored_names:
        raise InvalidInputError(
            f"the cluster in {directory} has fewer than {MIN_QUORUM_SIZE} nodes, and cannot change them from"
            f" {stored_names} to {names}"
        )
    checked_nodes = {node for node in nodes if has_fixed_nodes or deployment.node_name in (None, node.name)}
    has_moved = any(node.name in stored_names and node not in stored_nodes for node in checked_nodes)
    members = max(quorum, deployment.peer_quorum or quorum, key=Quorum.get_rank).members
    # In a larger cluster, a node that keeps its address may only have missed the changes, and learns them later.
    if has_moved and len(set(members) & set(nodes)) < compute_majority_size(len(members)):
        addresses = [f"{node.name} at {node.host}:{node.base_port}" for node in members]
        message = (
            f"the cluster in {directory} cannot change the addresses of its quorum, {addresses}, in its configuration"
        )
        if not has_fixed_nodes:  # `quorum add` needs a majority without the moved member.
            message += ": move one member at a time, with `expunge quorum add`"
        if not deployment.config.cluster.has_managed_etcd():
            message += (
                ". If the stopped cluster has moved, start each node once with --moved. For a copy, restore a backup"
                " into empty directories instead, because --moved takes the original's ledger archive and bucket prefix"
            )
        raise InvalidInputError(message)
