"""Enrolls workers, and lists the predictors of nodes and workers."""

import contextlib
import functools

from msgspec.structs import replace
from starlette.requests import Request
from starlette.responses import Response

from expunge.api import PredictorList
from expunge.catalog import check_cluster_version
from expunge.config import ClusterConfig
from expunge.data.tombstones.keys import derive_key, derive_training_keys
from expunge.errors import ForbiddenError, InvalidInputError, OutdatedReleaseError, UnavailableError
from expunge.format_versions import PROTOCOL_VERSION
from expunge.services.authorization import Caller, parse_bearer_token
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.http import Endpoint, create_json_response, decode_body, get_caller, read_body
from expunge.services.identity import create_identity
from expunge.services.openapi import Contract
from expunge.services.worker.protocol import (
    ENROLLMENT_PATH,
    Enrollment,
    EnrollmentRequest,
    check_worker_protocol,
    compute_relay_salt,
    derive_relay_token,
    list_relay_salts,
    list_relay_tokens,
)
from expunge.transport.certificates import CertificateAuthority
from expunge.transport.secrets_file import get_secrets
from expunge.transport.tls_identity import watch_identity

MAX_BODY_BYTES = 4096
CATALOG_TIMEOUT_SECONDS = 2
TOKEN_AUTHORITY_CLUSTER_VERSION = 2


@functools.lru_cache(maxsize=4096)
def _create_authority(tombstone_key: bytes, relay_token: str) -> CertificateAuthority:
    """Each relay token has an authority, so retiring a token revokes the certificates that were issued for it.

    The empty `relay_token` gives the only authority of release 0.8.0. No node has the secret of the cluster's own
    authority, and a worker must not be able to pose as a node.
    """
    return CertificateAuthority(derive_key(tombstone_key, "worker certificates", 32).hex() + relay_token)


class WorkerRoutes:
    def __init__(self, context: GatewayContext) -> None:
        self._context = context
        self._settings = context.settings
        self._cluster_salt = compute_relay_salt(create_identity(self._settings), self._settings.cluster_id)

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint("GET", "/v1/predictors", "predict", self.list_predictors, Contract(PredictorList)),
            Endpoint("POST", ENROLLMENT_PATH, "worker", self.enroll_worker, Contract(Enrollment, [EnrollmentRequest])),
        ]

    def _has_token_authorities(self) -> bool:
        return self._context.catalog.cluster_version >= TOKEN_AUTHORITY_CLUSTER_VERSION

    def _format_authorities(self) -> str:
        relay_tokens = list_relay_tokens(self._cluster_salt, get_secrets(self._settings))
        if not self._has_token_authorities():
            relay_tokens.append("")
        authorities = (_create_authority(self._context.tombstone_key, token) for token in relay_tokens)
        return "".join(authority.certificate.decode() for authority in authorities)

    async def list_predictors(self, request: Request) -> Response:
        """List the predictors' URLs. This needs no leader."""
        cluster, worker_urls = self._settings.config.cluster, list(self._context.worker_predictor_urls)
        urls = [cluster.get_url(node, "predictor") for node in self._context.nodes]
        if cluster.tls and worker_urls:
            return create_json_response(PredictorList(urls, worker_urls, self._format_authorities()))
        return create_json_response(PredictorList(urls + worker_urls, worker_urls))

    async def enroll_worker(self, request: Request) -> Response:
        """Return the configuration and the credentials with which `expunge worker` joins. This changes no state."""
        body = decode_body(await read_body(request, MAX_BODY_BYTES), EnrollmentRequest)
        check_worker_protocol(PROTOCOL_VERSION, body.protocol_version)
        settings = self._settings
        with contextlib.suppress(UnavailableError):  # A worker's predictors can start without a leader.
            await self._context.fetch_catalog(CATALOG_TIMEOUT_SECONDS)
        try:
            check_cluster_version(self._context.catalog.cluster_version, body.max_cluster_version)
        except OutdatedReleaseError as error:
            raise InvalidInputError(str(error)) from error
        cluster = ClusterConfig(tuple(self._context.nodes), allow_plaintext=settings.config.cluster.allow_plaintext)
        enrollment = Enrollment(
            protocol_version=PROTOCOL_VERSION,
            config=replace(settings.config, cluster=cluster),
            model_version=settings.model_version,
            ensembles=self._context.catalog.ensembles,
            relay_salt=self._select_relay_salt(get_caller(request)),
            training_keys=derive_training_keys(self._context.tombstone_key) if body.has_trainers else {},
        )
        if tls := settings.config.cluster.tls:
            enrollment = replace(enrollment, ca_certificate=watch_identity(tls).get_value().authorities.certificates)
            if body.predictor_host:
                enrollment = self._add_predictor_credentials(enrollment, request, body.predictor_host)
        return create_json_response(enrollment)

    def _add_predictor_credentials(self, enrollment: Enrollment, request: Request, host: str) -> Enrollment:
        token = parse_bearer_token(request.headers["Authorization"].encode("latin-1")).decode()
        relay_token = derive_relay_token(token, enrollment.relay_salt) if self._has_token_authorities() else ""
        credentials = _create_authority(self._context.tombstone_key, relay_token).issue_credentials("worker", [host])
        return replace(
            enrollment,
            predictor_certificate=credentials.certificate.decode(),
            predictor_key=credentials.key.decode(),
            has_token_authority=bool(relay_token),
        )

    def _select_relay_salt(self, caller: Caller) -> str:
        if not (salts := list_relay_salts(self._cluster_salt, get_secrets(self._settings), caller)):
            raise ForbiddenError("the cluster has no worker_token; create one with `expunge rotate-secrets`")
        return salts[0]
