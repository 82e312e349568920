"""The TOML configuration, and the settings that the supervisor passes to each process."""

import math
import re
from collections import Counter
from collections.abc import Mapping
from copy import copy
from datetime import date, time
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar, get_args

import msgspec
from msgspec import Meta, Struct, field

from expunge.errors import InvalidInputError
from expunge.identity.claims import Incarnation

DEFAULT_BASE_PORT = 8700
DEFAULT_CLUSTER_ID = "primary"
PORTS_PER_NODE = 50
MIN_QUORUM_SIZE = 3
MAX_QUORUM_SIZE = 5
FIRST_QUORUM_GENERATION = 1
MAX_LABEL_COUNT = 64
LABEL_NAME_PATTERN = r"\A[A-Za-z0-9][A-Za-z0-9_-]{0,62}\Z"

MAX_EXTRA_FEATURE_COUNT = 1024

Aggregation = Literal[
    "mean_logit", "mean_probability", "majority_vote", "confidence_weighted", "count_weighted", "mean_weights"
]
DeviceType = Literal["cpu", "cuda"]
Device = Annotated[str, Meta(pattern=r"^(cpu|cuda:(0|[1-9][0-9]{0,2}))\Z")]
ThreadCount = Annotated[int, Meta(ge=1, le=1024)]
IdType = Literal["auto", "string", "integer", "uuid", "phone", "email"]
Role = Literal["gateway", "controller", "trainer", "predictor", "store", "etcd"]
# In `--roles` and `cluster.json`, the role "store" covers the store, ledger, reducer, grantor and agent processes.
ProcessRole = Literal[Role, "ledger", "reducer", "grantor", "agent"]
# In port order, from the node's `base_port`.
Service = Literal[
    "gateway",
    "predictor",
    "controller",
    "store",
    "etcd",
    "etcd_peer",
    "supervisor",
    "ledger",
    "reducer",
    "grantor",
    "agent",
    "grpc",
]
QuorumAction = Literal["add", "remove"]
PositiveSeconds = Annotated[float, Meta(gt=0, le=1e9)]
NonNegativeSeconds = Annotated[float, Meta(ge=0, le=1e9)]
Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$")]
Share = Annotated[float, Meta(ge=0, le=1)]
Value = TypeVar("Value")


class Section(Struct, frozen=True, forbid_unknown_fields=True):
    """A TOML table. Unknown keys are refused."""


class SpecificationSection(Section, frozen=True, omit_defaults=True):
    """A table of the training specification, which is hashed and stored.

    A default here is the behavior of the first release; `cluster/defaults.py` has the defaults of a new cluster.
    Append a new field with a plain default. It is not encoded while it has that value, so the specification's digest
    stays the same.
    """

    def __post_init__(self) -> None:
        # `omit_defaults` compares by identity, and a decoded value is only equal to the default.
        for name, default in zip(self.__struct_fields__, self.__struct_defaults__, strict=True):  # type: ignore[attr-defined, unused-ignore]
            if getattr(self, name) == default:
                msgspec.structs.force_setattr(self, name, default)


def _define_encoded_default(value: Value) -> Value:
    """Return the default of a field of the first release. `omit_defaults` does not omit the result of a lambda."""
    return field(default_factory=lambda: copy(value))


class EnsembleConfig(SpecificationSection, frozen=True):
    # Each shard trains its own model on a disjoint set of users. More shards retrain faster, and learn less each.
    shard_count: Annotated[int, Meta(ge=1, le=4096)] = _define_encoded_default(16)
    # Seeds the placement, the training order and the initial weights.
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = _define_encoded_default(0)
    # The period of one slice. An erasure retrains from the slice of the user's first record.
    slice_days: Annotated[int, Meta(ge=1, le=36500)] = _define_encoded_default(30)
    # Undated records fill this many leading slices, by their user's hash.
    undated_slice_count: Annotated[int, Meta(ge=1, le=256)] = _define_encoded_default(8)
    # `id_block` keeps consecutive decimal user ids in one shard, and hashes all others.
    placement: Literal["hash", "id_block"] = _define_encoded_default("hash")
    # The number of consecutive ids that `id_block` keeps together.
    id_block_size: Annotated[int, Meta(ge=1, le=2**40)] = _define_encoded_default(8192)
    # How the voters are combined. The default is `count_weighted` for `subword`, and `mean_weights` for `transformer`.
    # For other models it is `mean_logit`, or `confidence_weighted` with `id_block`.
    aggregation: Aggregation | None = _define_encoded_default(None)
    # Decides which user ids are valid, and which spellings are one id.
    user_id_type: IdType = _define_encoded_default("string")
    # The same for record ids.
    record_id_type: IdType = _define_encoded_default("string")
    # Above 0, records and predictions carry `features`, a vector of this length, in place of `text`.
    feature_count: Annotated[int, Meta(ge=0, le=16384)] = _define_encoded_default(0)
    # Above 0, a hash of each input selects this many of the voters, unless they are fused.
    voters_per_prediction: Annotated[int, Meta(ge=0, le=4096)] = 0
    # A regular expression that each canonical user id must match. It decides no hash, so it is the one key of this
    # table that may change.
    user_id_pattern: str | None = None
    # Expunge sets this for a cluster that has refused damaged ids since its creation. It scans the stored ids of an
    # older one once.
    has_checked_ids: bool = False
    # The model learns these names of a record's `labels`, in place of its `label`, and applies its `weight`.
    label_names: Annotated[tuple[str, ...], Meta(max_length=MAX_LABEL_COUNT)] = ()
    # The one of `label_names` for which a record's `label` counts, unless its `labels` has a value for that name.
    default_label_name: str | None = None
    # Above 0, records and predictions may carry `features`, a vector of this length, beside `text`. It needs
    # `label_names`.
    extra_feature_count: Annotated[int, Meta(ge=0, le=MAX_EXTRA_FEATURE_COUNT)] = 0

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.user_id_pattern == "":
            raise ValueError("user_id_pattern must not be empty")
        try:
            re.compile(self.user_id_pattern or "", re.ASCII)
        except re.error as error:
            raise ValueError(f"user_id_pattern is no regular expression: {error}") from None
        self._check_label_keys()

    def _check_label_keys(self) -> None:
        for name in self.label_names:
            if not re.match(LABEL_NAME_PATTERN, name):
                raise ValueError(
                    f"label_names has {name!r}, but a name has 1 to 63 letters, digits, underscores and hyphens, and"
                    " starts with a letter or a digit"
                )
            if self.label_names.count(name) > 1:
                raise ValueError(f"label_names has {name!r} more than once")
        if self.default_label_name not in (None, *self.label_names):
            raise ValueError(f"default_label_name is {self.default_label_name!r}, which is not in label_names")
        if self.extra_feature_count and (self.feature_count or not self.label_names):
            raise ValueError("extra_feature_count needs label_names, and feature_count = 0")

    def get_aggregation(self) -> Aggregation:
        return self.aggregation or ("confidence_weighted" if self.placement == "id_block" else "mean_logit")


class ModelConfig(SpecificationSection, frozen=True):
    # `subword`, `logistic`, `network`, `transformer`, or the import path of a plug-in as `package.module:ClassName`.
    # With vectors or `id_block` the default is `logistic`.
    name: str = _define_encoded_default("logistic")
    # The model's own settings.
    options: dict[str, Any] = _define_encoded_default({})
    # Selects among the versions of `subword`. Every other model has one.
    version: Annotated[int, Meta(ge=1)] = 1
    # The SHA-256 of the pretrained base that `options.base` names. Expunge sets it when it first fetches the base.
    base_digest: Annotated[str, Meta(pattern=r"^([0-9a-f]{64})?\Z")] = ""
    # With `cuda`, only the slots that have a GPU train and audit the model. Predictions always use the CPU.
    device: DeviceType = "cpu"
    # Only slots with at least this many threads train and audit the model. A PyTorch plug-in uses exactly this many.
    thread_count: ThreadCount = 1


class TrainingSpecification(Section, frozen=True):
    """Everything besides the records that determines the weights. It is fixed when the cluster is created."""

    ensemble: EnsembleConfig = EnsembleConfig()
    model: ModelConfig = field(default_factory=ModelConfig)


class ErasureConfig(Section, frozen=True):
    # No prediction uses the records of an erasure for longer than this after its receipt.
    deadline_seconds: PositiveSeconds = 900
    # The share of the promoted shards with records that keeps voting in a wave. The deadline, a restore, a power loss
    # or a failed audit overrides it.
    min_voting_share: Share = 0.75


class RetentionConfig(Section, frozen=True):
    # Older records leave the models and the disks.
    max_age_days: Annotated[int, Meta(ge=1, le=36500)] | None = None


class ServingConfig(Section, frozen=True):
    # A label is 1 from this score up, unless its ensemble has a threshold for it. The leader's value is part of the
    # version.
    threshold: Share = 0.5
    # The longest that a predictor without a long lease answers without reaching the quorum. A dead one delays an
    # acknowledgment by up to 5% more, which must fit in `deadline_seconds` less the margin for a failover: a quarter of
    # that, or 60 s.
    lease_seconds: Annotated[float, Meta(ge=0.5, le=60)] = 5
    # The number of predictor processes on each node.
    processes_per_node: Annotated[int, Meta(ge=1, le=256)] = 1
    # After SIGTERM, gateways and predictors fail readiness and keep serving for this long.
    drain_seconds: Annotated[float, Meta(ge=0, le=5)] = 0.25
    # Gateways and predictors close a connection that is idle for this long. A load balancer must close it sooner, or
    # it may send a request on a connection that is closing. The default is above Google Cloud's 600 s.
    idle_timeout_seconds: Annotated[float, Meta(ge=1, le=86400)] = 620
    # Lets a plug-in that fails `check-model` be created and promoted. It is off because such a model can break P3 and
    # P5 (journal/decisions/plug-in-determinism.md). Turn it on while developing a plug-in.
    allow_nonconforming_model: bool = False
    # A node's predictors also serve the Open Inference Protocol over gRPC, on `base_port` + 11. It is off because it
    # opens a port, and a request costs several times what it does over HTTP (journal/decisions/grpc.md). Turn it on
    # where the clients speak only gRPC.
    grpc: bool = False
    # The lease of the predictors of `expunge worker --long-lease`, which then answer requests with a version token for
    # this long while they are cut off. It is off because acknowledgments wait as long, as do restarted grantors,
    # changes of the quorum and replacements (journal/decisions/long-leases.md). Turn it on for remote workers.
    long_lease_seconds: NonNegativeSeconds = 0

    def get_max_lease_seconds(self) -> float:
        return max(self.lease_seconds, self.long_lease_seconds)


class TrainingConfig(Section, frozen=True):
    # The number of shards that a node trains at once. By default it follows the usable CPUs, which `expunge up` divides
    # among its nodes.
    slots_per_node: Annotated[int, Meta(ge=1, le=256)] | None = None
    # Makes each slice take at least this long, to simulate a slower model. The weights do not change.
    min_slice_seconds: NonNegativeSeconds = 0
    # Each shard is audited in the background at this interval. 0 disables background audits.
    audit_interval_seconds: NonNegativeSeconds = 86400
    # Linux only: trainers run under SCHED_IDLE. On saturated CPUs that cuts the prediction p99 during a wave to a
    # quarter. It is off because the wave then takes about 1.7 times as long
    # (journal/decisions/predictor-tail-latency.md). Turn it on where predictors share busy CPUs with trainers, and
    # latency matters more than recovery time.
    idle_priority: bool = False
    # The device of each slot of this node, such as `cuda:0` or `cpu`. The list repeats if there are more slots, and its
    # length is the default of `slots_per_node`.
    devices: tuple[Device, ...] = ()
    # The threads that each slot offers to `transformer` and to PyTorch plug-ins. The default number of slots is divided
    # by it.
    threads_per_slot: ThreadCount = 1

    def get_slot_device(self, slot_index: int) -> str:
        return self.devices[slot_index % len(self.devices)] if self.devices else "cpu"


class NodeConfig(Section, frozen=True):
    """Equality ignores `zone`: a node that gets one stays the same member of the quorum and of the cluster."""

    # Identifies the node in commands and in the status.
    name: Name
    # The name or address at which the other nodes reach it.
    host: str = "127.0.0.1"
    # The first of its 50 ports.
    base_port: Annotated[int, Meta(ge=1, le=65536 - PORTS_PER_NODE)] = DEFAULT_BASE_PORT
    # Its failure domain. The copies of an object go to different zones.
    zone: Name | None = None

    def get_port(self, service: Service) -> int:
        return self.base_port + get_args(Service).index(service)

    def get_zone(self) -> str:
        """A node without a zone is its own, under a name that no configured zone can have."""
        return self.zone or f"node:{self.name}"

    def _get_identity(self) -> tuple[str, str, int]:
        return self.name, self.host, self.base_port

    def __eq__(self, other: object) -> bool:
        return isinstance(other, NodeConfig) and self._get_identity() == other._get_identity()

    def __ne__(self, other: object) -> bool:
        return not self == other  # Struct has its own, which compares every field.

    def __hash__(self) -> int:
        return hash(self._get_identity())


class QuorumChange(Struct, frozen=True):
    action: QuorumAction
    node: NodeConfig


class Quorum(Struct, frozen=True):
    """The nodes that run the controllers, ledger, grantors and managed etcd. `control/quorum/` changes the record."""

    # Orders the records of one history. 0 is the proposal of a node with an empty disk, which its peers may overrule.
    generation: int
    # The nodes that count towards a majority.
    members: tuple[NodeConfig, ...]
    change: QuorumChange | None = None
    # Orders the histories that a rollback creates, whose generations are unrelated. Only a commit to the metadata store
    # raises it: to the Unix time in milliseconds at each start of a managed etcd member, or else to the epoch.
    history_number: int = 0
    # The incarnation whose quorum this is. The leader commits it, so it is the default until the first has led.
    incarnation: Incarnation = Incarnation()
    # The member that was removed after `replacement_timeout_seconds`, until another node has its seat. A next
    # generation omits it unless the caller sets it, so an operator's change ends the replacement.
    vacancy: NodeConfig | None = None
    # A second removed member, whose address the successor of `vacancy` has. It becomes the next `vacancy`.
    next_vacancy: NodeConfig | None = None
    # The node that is chosen for `vacancy`. The removal takes effect only once the archive's claim names it.
    successor: NodeConfig | None = None

    def create_next_generation(self, members: tuple[NodeConfig, ...], change: QuorumChange | None) -> "Quorum":
        return Quorum(self.generation + 1, members, change, self.history_number, self.incarnation)

    def get_rank(self) -> tuple[int, int, int]:
        """Return the key by which a newer record is greater."""
        return self.incarnation.number, self.history_number, self.generation

    def is_bootstrapped(self) -> bool:
        return self.generation >= FIRST_QUORUM_GENERATION

    def list_nodes(self) -> tuple[NodeConfig, ...]:
        """Return the nodes that run the quorum's processes: the members, and one that is joining or leaving."""
        if self.change is None or self.change.node in self.members:
            return self.members
        return (*self.members, self.change.node)


class TlsConfig(Section, frozen=True):
    # This node's certificate chain, in PEM.
    certificate_file: str
    # Its private key.
    key_file: str
    # The authorities that are trusted.
    ca_file: str


class S3Config(Section, frozen=True):
    """Except `ca_file` and `credentials_file`, the names are obstore's. Exactly one of S3_CREDENTIAL_SOURCES is set."""

    # The URL of the service.
    endpoint: str
    # The name of the bucket.
    bucket: str
    # Static credentials, with `secret_access_key`.
    access_key_id: str = ""
    # The secret of `access_key_id`.
    secret_access_key: str = ""
    # The region for which requests are signed.
    region: str = "us-east-1"
    # Starts every key.
    prefix: str = "expunge"
    # Takes the credentials of an EC2 instance role from this URL.
    metadata_endpoint: str = ""
    # Takes the credentials of EKS Pod Identity from this URL.
    container_credentials_full_uri: str = ""
    # The token for `container_credentials_full_uri`.
    container_authorization_token_file: str = ""
    # Exchanges a web identity for credentials at this URL.
    sts_endpoint: str = ""
    # The role that `sts_endpoint` is asked for.
    role_arn: str = ""
    # The token for `sts_endpoint`.
    web_identity_token_file: str = ""
    # A PEM file with authorities that are trusted for `endpoint`, besides those of the system.
    ca_file: str = ""
    # A JSON file with `access_key_id` and `secret_access_key`. It is read again when it changes.
    credentials_file: str = ""

    def __repr__(self) -> str:
        return f"S3Config({self.endpoint}/{self.bucket}/{self.prefix})"


# Static keys, keys in a file, an EC2 instance role, EKS Pod Identity, and a web identity. No endpoint has a default.
S3_CREDENTIAL_SOURCES = (
    ("access_key_id", "secret_access_key"),
    ("credentials_file",),
    ("metadata_endpoint",),
    ("container_credentials_full_uri", "container_authorization_token_file"),
    ("sts_endpoint", "role_arn", "web_identity_token_file"),
)


class ClusterConfig(Section, frozen=True):
    """Where the cluster runs. `expunge up` fills `nodes` and `metadata` from its flags."""

    # Every machine of the cluster, unless `seeds` is set. `expunge up` fills this from its flags.
    nodes: tuple[NodeConfig, ...] = ()
    # The metadata store. SQLite works on one machine only, and is the default of `expunge up`.
    metadata: Literal["sqlite", "etcd"] = "etcd"
    # Client URLs of an existing etcd cluster. Without them, Expunge runs its own members.
    etcd_endpoints: tuple[str, ...] = ()
    # Starts every key. Clusters that share an etcd need different prefixes.
    etcd_prefix: str = "/expunge/"
    # The certificates for `etcd_endpoints`.
    etcd_tls: TlsConfig | None = None
    # The file from `expunge init-secrets`, the same on every node. `expunge node` requires it.
    secrets_file: str | None = None
    # The certificates for all connections to this node and from it.
    tls: TlsConfig | None = None
    # Allows hosts and endpoints beyond loopback without TLS. Tokens and records then cross the network unencrypted.
    allow_plaintext: bool = False
    # `replicated` keeps three copies on the nodes' disks.
    object_store: Literal["replicated", "s3"] = "replicated"
    # The bucket of the `s3` object store.
    s3: S3Config | None = None
    # A directory or a bucket. `expunge up` has a default, and `expunge node` requires it.
    ledger_archive: Annotated[str, Meta(min_length=1)] | S3Config | None = None
    # The members of a new cluster's quorum. By default it is 5, if five nodes can have no majority in one zone.
    quorum_size: Literal[3, 5] | None = None
    # Distinguishes the clusters that share a `tombstone_key`, such as an original and its copy.
    id: Name | None = None
    # Which of several ledger archives of a release before 0.8.0 this cluster continues, or "none".
    migrated_archive_id: str | None = None
    # The bucket prefix from a release before 0.8.0 that empty disks take, or "none". A refused start lists the names.
    migrated_bucket_prefix: Name | None = None
    # A running node takes the seat of a member of the quorum that has not answered for this long. 0 disables that.
    replacement_timeout_seconds: NonNegativeSeconds = 300
    # Purges stop waiting for a node's old disk once the node runs on a new one and its copies are repaired, without
    # `remove-node`. It is off because P8 then relies on this statement (journal/decisions/automatic-replacement.md).
    # Turn it on where the platform destroys a machine's volume with the machine.
    replaced_volumes_are_destroyed: bool = False
    # In place of `nodes`: three or more addresses, as HOST or HOST:BASE_PORT. These nodes found a new cluster together,
    # and any other node joins through them.
    seeds: tuple[str, ...] = ()
    # Declares that each deletion in the bucket of `s3` reaches its replicas. Otherwise a replication rule is refused.
    bucket_replicates_deletions: bool = False

    def list_initial_members(self) -> tuple[NodeConfig, ...]:
        """Return the members with which a new cluster is founded. `QuorumView` has those of a running one."""
        counts, zone_positions = Counter[str](), {}
        for node in self.nodes:
            zone_positions[node] = counts[node.get_zone()]
            counts[node.get_zone()] += 1
        # The first node of each zone, then the second of each, and so on.
        candidates = sorted(self.nodes, key=zone_positions.__getitem__)
        size = self.quorum_size or MIN_QUORUM_SIZE
        if self.quorum_size is None and len(candidates) >= MAX_QUORUM_SIZE:
            has_majority_zone = zone_positions[candidates[MAX_QUORUM_SIZE - 1]] >= MAX_QUORUM_SIZE // 2
            # With fewer than three zones, no size avoids that, and five members tolerate more lost nodes.
            if not has_majority_zone or len(counts) < MIN_QUORUM_SIZE:
                size = MAX_QUORUM_SIZE
        return tuple(node for node in self.nodes if node in candidates[:size])

    def has_managed_etcd(self) -> bool:
        return self.metadata == "etcd" and not self.etcd_endpoints

    def get_url(self, node: NodeConfig, service: Literal["gateway", "predictor", "etcd", "etcd_peer"]) -> str:
        host = f"[{node.host}]" if ":" in node.host else node.host
        return f"{'https' if self.tls else 'http'}://{host}:{node.get_port(service)}"

    def list_urls(self, service: Literal["gateway", "predictor"]) -> list[str]:
        return [self.get_url(node, service) for node in self.nodes]


class Config(Section, frozen=True):
    ensemble: EnsembleConfig = EnsembleConfig()
    model: ModelConfig = field(default_factory=ModelConfig)
    erasure: ErasureConfig = ErasureConfig()
    serving: ServingConfig = ServingConfig()
    training: TrainingConfig = TrainingConfig()
    cluster: ClusterConfig = ClusterConfig()
    retention: RetentionConfig = RetentionConfig()

    def get_specification(self) -> TrainingSpecification:
        """Return the training specification with its defaults resolved."""
        ensemble = msgspec.structs.replace(
            self.ensemble, aggregation=self.ensemble.get_aggregation(), user_id_pattern=None
        )
        return TrainingSpecification(ensemble, self.model)


Scope = Literal["predict", "ingest", "erase", "monitor", "export", "worker", "admin"]


class NamedToken(Struct, frozen=True, forbid_unknown_fields=True):
    """The token of one caller."""

    scopes: Annotated[tuple[Scope, ...], Meta(min_length=1)]
    # Every value is accepted. The last is the newest, and there are several only during a rotation.
    values: Annotated[tuple[str, ...], Meta(min_length=1)]

    def __repr__(self) -> str:
        return f"NamedToken({self.scopes})"


class Secrets(Struct, frozen=True, kw_only=True):
    """Generated once for a cluster and the same on every node. The keys are 32 bytes in hexadecimal."""

    format_version: int = 1
    token: str
    predict_token: str
    ingest_token: str
    erase_token: str
    internal_token: str
    tombstone_key: str
    receipt_key: str
    monitor_token: str | None = None
    export_token: str | None = None
    worker_token: str | None = None
    # During a rotation, by field name: values that are accepted, but not yet used, and no longer used.
    next_values: dict[str, str] = field(default_factory=dict)
    previous_values: dict[str, str] = field(default_factory=dict)
    # The fields with a finished rotation. For any other, `retire` is out of order, and not a repeat.
    rotated_names: tuple[str, ...] = ()
    # In PEM, the public part of each earlier `receipt_key`, oldest first.
    retired_receipt_keys: tuple[str, ...] = ()
    # By the name that an erasure stores as `requested_by`.
    named_tokens: dict[Name, NamedToken] = field(default_factory=dict)

    def list_accepted_values(self, name: str) -> list[str]:
        """Return the value of the field `name`, if it has one, and then the other values of its rotation."""
        values = (getattr(self, name), self.next_values.get(name), self.previous_values.get(name))
        return [value for value in values if value is not None]

    def bind_to_cluster(self, cluster_id: str) -> "Secrets":
        """Return the secrets that processes present to each other, and from which managed etcd's authority derives.

        A copy has its original's file, so the tokens of connections also name its `cluster_id`.
        """
        suffix = "" if cluster_id == DEFAULT_CLUSTER_ID else f"/{cluster_id}"

        def bind_values(values: dict[str, str]) -> dict[str, str]:
            return {name: value + suffix if name == "internal_token" else value for name, value in values.items()}

        return msgspec.structs.replace(
            self,
            internal_token=self.internal_token + suffix,
            next_values=bind_values(self.next_values),
            previous_values=bind_values(self.previous_values),
        )

    def __repr__(self) -> str:
        return "Secrets(...)"


class ProcessSettings(Struct, frozen=True, kw_only=True):
    """Everything that one process needs. The supervisor sends it as one line of JSON on standard input."""

    role: ProcessRole
    # Distinguishes the trainer and predictor processes of one node.
    process_index: int = 0
    node: NodeConfig
    node_directory: str
    # Set only when `config.cluster.metadata` is "sqlite".
    sqlite_path: str | None = None
    config: Config
    # As of the start of the process. `transport.secrets_file.get_secrets` returns the current tokens.
    secrets: Secrets
    # The last valid content of the files of `tls` and `etcd_tls` at the start of the process.
    credentials: tuple[tuple[bytes, bytes, bytes], ...] = ()
    # The `version` of the model in this machine's build.
    model_version: str = ""
    # The first check that the plug-in failed when this machine started, if any.
    model_error: str = ""
    # The model has a base whose digest this machine does not know, so its specification must not found the cluster.
    lacks_base_digest: bool = False
    # The store accepts the writes of `expunge restore` without a leader, and sweeps nothing.
    is_restoring: bool = False
    # Random, and the same for all processes of one start of a supervisor.
    start_id: str = ""
    # The disk is known not to be an old copy, so etcd and the ledger start with one of their two peers.
    trusts_disk: bool = False
    # The name of the cluster's part of the bucket, below `S3Config.prefix`. Set only with `config.cluster.s3`.
    bucket_prefix: str | None = None
    # `expunge up` runs every node in one data directory, which is moved and copied as a whole.
    is_local_cluster: bool = False
    # Under `expunge up`, the directory that applies if `config.cluster.ledger_archive` is not set.
    default_ledger_archive: str | None = None
    # The operator accepts a start without the ledger archive, if that is unreachable or lost.
    skips_archive_check: bool = False
    # The operator states that the data directory is no copy, although its cluster last ran elsewhere.
    is_moved: bool = False
    # The keys of the training specification that the configuration file does not set, as in "ensemble.seed".
    omitted_keys: tuple[str, ...] = ()
    # The roles that this node runs.
    node_roles: tuple[Role, ...] = ()
    # The trainer processes of this node, if it has that role.
    trainer_count: int = 0
    # This node's share of the memory that the machine's processes may use. 0 is unknown.
    memory_bytes: int = 0
    # The record when the supervisor created this process. `open_quorum_view` follows later changes.
    quorum: Quorum | None = None
    # `[cluster] id`, or else the id in the data directory.
    cluster_id: str = DEFAULT_CLUSTER_ID
    # The address to which the process binds its ports, if that is not `node.host`.
    listen_host: str | None = None
    # The file from which `secrets` are reloaded. A worker has none.
    secrets_file: str | None = None

    def get_listen_host(self) -> str:
        return self.listen_host or self.node.host

    def get_initial_quorum(self) -> Quorum:
        return self.quorum or Quorum(FIRST_QUORUM_GENERATION, self.config.cluster.list_initial_members())

    def get_public_role(self) -> Role:
        """Return the role under which `--roles` selects this process and `cluster.json` lists it."""
        match self.role:
            case "ledger" | "reducer" | "grantor" | "agent":
                return "store"
        return self.role


def drop_unknown_keys(tables: dict[str, Any]) -> None:
    """Make `tables`, a Config that a later release has encoded, decodable. The training specification stays strict."""
    for table in msgspec.structs.fields(Config):
        if not issubclass(table.type, SpecificationSection):
            values = tables.get(table.name, {})
            tables[table.name] = {key: values[key] for key in table.type.__struct_fields__ if key in values}


def check_json_values(value: object, location: str) -> None:
    """Refuse the TOML values that JSON would replace with null or with a string."""
    if isinstance(value, Mapping):
        for key, item in value.items():
            check_json_values(item, f"{location}.{key}")
    elif isinstance(value, list | tuple):
        for item in value:
            check_json_values(item, location)
    elif isinstance(value, date | time) or (isinstance(value, float) and not math.isfinite(value)):
        raise InvalidInputError(f"{location} = {value}: a date, a time, inf or nan must be given as a string")


def load_config(path: Path) -> Config:
    """Parse the TOML file at `path`, or raise InvalidInputError that names the key."""
    try:
        return msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=Config)
    except (OSError, ValueError, RecursionError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
