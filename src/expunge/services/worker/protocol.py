"""What a worker receives when it joins, and its calls besides those in `agent.protocol.FORWARDED_REQUEST_TYPES`."""

import hashlib
import hmac
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from expunge.catalog import EnsembleDefinition
from expunge.config import Config, Secrets
from expunge.control.quorum.grantor import LeaseReply, RenewLease
from expunge.errors import InvalidInputError
from expunge.format_versions import MAX_CLUSTER_VERSION
from expunge.formats import ByteRange, ClusterIdentity, ObjectReference
from expunge.protocol import Request
from expunge.services.authorization import Caller, TokenDigests, iterate_tokens
from expunge.transport.rpc import BulkRequest

ENROLLMENT_PATH = "/v1/worker-enrollments"


class EnrollmentRequest(Struct, frozen=True):
    # Release 0.2.0 states none.
    protocol_version: int = 2
    has_trainers: bool = True
    # The address or DNS name of the worker's predictors, if it runs any.
    predictor_host: Annotated[str, Meta(pattern=r"^[A-Za-z0-9._:-]{1,253}$")] | None = None
    max_cluster_version: int = MAX_CLUSTER_VERSION


class EnrollmentHeader(Struct, frozen=True, kw_only=True):
    """The part of an enrollment that every release can decode."""

    protocol_version: int


class Enrollment(EnrollmentHeader, frozen=True, kw_only=True):
    # Of the `cluster` section, only `nodes` and `allow_plaintext` are set.
    config: Config
    model_version: str
    ensembles: tuple[EnsembleDefinition, ...]
    # See `derive_relay_token`.
    relay_salt: str
    training_keys: dict[str, bytes]
    # PEM. All are empty without TLS, and the last two for a worker without predictors.
    ca_certificate: str = ""
    predictor_certificate: str = ""
    predictor_key: str = ""
    # The authority of `predictor_certificate` is that of the caller's token. Otherwise the finalization revokes it.
    has_token_authority: bool = False

    def __repr__(self) -> str:
        return "Enrollment(...)"


def check_worker_protocol(cluster_version: int, worker_version: int) -> None:
    """Both sides check, because the older one may be unable to decode the other's message."""
    if cluster_version != worker_version:
        raise InvalidInputError(
            f"the cluster has protocol version {cluster_version}, and this worker has {worker_version}: install the"
            " cluster's release on the worker"
        )


def compute_relay_salt(identity: ClusterIdentity, cluster_id: str) -> str:
    """A worker outlives restarts of its cluster. If that returns with another id, model or key, its salt differs."""
    values = [identity.specification, identity.model_version, identity.key_fingerprint, cluster_id]
    return hashlib.sha256(msgspec.json.encode(values, order="sorted")).hexdigest()


def list_relay_salts(cluster_salt: str, secrets: Secrets, caller: Caller) -> list[str]:
    """Return the salts that the relays accept with the token of `caller`, the one for a new worker first.

    An admin token serves only together with `worker_token`, so that retiring that also ends such workers.
    """
    if "worker" in caller.scopes:
        return [cluster_salt]
    worker_tokens = secrets.list_accepted_values("worker_token") if caller.has_scope("worker") else []
    # The message differs from that of a relay token, or the worker would get the one of `worker_token`.
    return [
        hmac.digest(token.encode(), f"expunge admin salt {cluster_salt}".encode(), "sha256").hex()
        for token in worker_tokens
    ]


def derive_relay_token(token: str, relay_salt: str) -> str:
    """Return what a worker presents to the relays. They accept it while `token` has the worker scope."""
    return hmac.digest(token.encode(), f"expunge relay token {relay_salt}".encode(), "sha256").hex()


def list_relay_tokens(cluster_salt: str, secrets: Secrets) -> list[str]:
    """Return each token that the relays accept."""
    return [
        derive_relay_token(token, salt)
        for token, caller in iterate_tokens(secrets)
        for salt in list_relay_salts(cluster_salt, secrets, caller)
    ]


class GetObjectRange(BulkRequest[memoryview], frozen=True):
    reference: ObjectReference
    # None for the whole object.
    byte_range: ByteRange | None


class PutObject(BulkRequest[ObjectReference], frozen=True):
    """`ObjectStore.put` on the relay's node, for an object of a shard."""

    reference: ObjectReference
    is_durable: bool
    data: memoryview


class ReadServingKeys(Request[list[bytes | None]], frozen=True):
    """`MetadataStore.read` of the version or its voters."""

    keys: list[str]


class RelayRound(Request[list[LeaseReply]], frozen=True):
    """Send `request` to every grantor. The relay never caches or merges rounds, because each must start anew (I7)."""

    request: RenewLease


class GetTokenDigests(Request[TokenDigests], frozen=True):
    pass


class GetAuthorities(Request[str], frozen=True):
    """Return the certificates of the node's `ca_file`, as PEM."""
