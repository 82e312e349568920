"""The gateway's routes that create, promote, list and delete ensembles."""

import asyncio
import hashlib
import sys
import time

import msgspec
from msgspec import Struct
from starlette.requests import Request
from starlette.responses import Response

from expunge import api, protocol
from expunge.catalog import Catalog, EnsembleDefinition, check_ensemble_name
from expunge.config import TrainingSpecification
from expunge.errors import EnsembleBusyError, InvalidInputError, NotFoundError, PromotionPendingError, UnavailableError
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.http import (
    Endpoint,
    QueryInteger,
    create_json_response,
    decode_body,
    decode_query,
    read_body,
)
from expunge.services.openapi import Contract

MAX_BODY_BYTES = 16 * 1024
# A promotion or a deletion waits this long for loads and copies. A pending promotion also gets the erasure deadline.
BUSY_TIMEOUT_SECONDS = 30
BUSY_RETRY_SECONDS = 0.05


class EnsembleQuery(Struct):
    # None stands for the promoted ensemble.
    ensemble: str | None = None


class RevisionQuery(Struct):
    # The `revision` of GET /v1/ensembles. The request is refused if another has since changed the same ensemble, or
    # for a promotion, has promoted any. None stands for the revision at which the gateway starts to handle it.
    revision: QueryInteger | None = None


class DeletionQuery(RevisionQuery):
    # Without it, the deletion is refused while the stores report lost records of the promoted ensemble.
    accept_loss: bool = False


class _StatusFields(Struct):
    ensembles: list[api.EnsembleStatus]


async def fetch_requested_shard(context: GatewayContext, request: Request) -> tuple[EnsembleDefinition, int]:
    """Return the ensemble of the query, and the cluster-wide index of the shard in the path."""
    ensemble = await context.fetch_ensemble(decode_query(request, EnsembleQuery).ensemble)
    if request.path_params["index"] >= len(ensemble.shard_indexes):
        raise NotFoundError(f"the shard index must be below {len(ensemble.shard_indexes)}")
    return ensemble, ensemble.shard_indexes[request.path_params["index"]]


class EnsembleRoutes:
    def __init__(self, context: GatewayContext) -> None:
        self._context = context
        self._preparation_lock = asyncio.Lock()

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint("GET", "/v1/ensembles", "monitor", self.list_ensembles, Contract(api.EnsembleList)),
            Endpoint("GET", "/v1/ensembles/{name}", "monitor", self.get_ensemble, Contract(api.EnsembleStatus)),
            Endpoint(
                "PUT",
                "/v1/ensembles/{name}",
                "admin",
                self.create_ensemble,
                Contract(api.EnsembleStatus, [api.EnsembleBody], query=RevisionQuery),
            ),
            Endpoint(
                "POST",
                "/v1/ensembles/{name}/promotion",
                "admin",
                self.promote_ensemble,
                Contract(api.Promotion, query=RevisionQuery),
            ),
            Endpoint(
                "POST",
                "/v1/ensembles/{name}/thresholds",
                "admin",
                self.set_thresholds,
                Contract(api.ThresholdChange, [api.ThresholdsBody], query=RevisionQuery),
            ),
            Endpoint(
                "DELETE",
                "/v1/ensembles/{name}",
                "admin",
                self.delete_ensemble,
                Contract(api.DeletedEnsemble, query=DeletionQuery),
            ),
            Endpoint(
                "DELETE",
                "/v1/ensembles/{name}/pins",
                "admin",
                self.unpin_ensemble,
                Contract(api.EnsembleStatus, query=RevisionQuery),
            ),
        ]

    async def list_ensembles(self, request: Request) -> Response:
        """List the ensembles, with the progress of their builds."""
        revisions = await self._context.leader.call(protocol.GetEnsembleRevisions())
        return create_json_response(api.EnsembleList(await self._fetch_statuses(), revisions.current))

    async def get_ensemble(self, request: Request) -> Response:
        """Return the state of one ensemble."""
        for status in await self._fetch_statuses():
            if status.name == request.path_params["name"]:
                return create_json_response(status)
        raise NotFoundError("the cluster has no such ensemble")

    async def create_ensemble(self, request: Request) -> Response:
        """Start to build an ensemble from the records of the promoted one."""
        name = request.path_params["name"]
        check_ensemble_name(name)
        body = decode_body(await read_body(request, MAX_BODY_BYTES), api.EnsembleBody)
        revision = await self._fetch_revision(request)
        catalog = await self._context.fetch_catalog()
        try:
            digest = hashlib.sha256(msgspec.msgpack.encode(body, order="sorted")).digest()
        except OverflowError:
            raise InvalidInputError("every integer in the body must fit in 64 bits") from None
        # A repeated request must give the same specification, also after another ensemble was promoted.
        repeated_ensembles = (item for item in catalog.ensembles if item.name == name and item.request_digest == digest)
        source = next(repeated_ensembles, catalog.get_ensemble(None))
        async with self._preparation_lock:
            specification, model_version = await self._prepare_ensemble(body, source.specification)
        if base_digest := specification.model.base_digest:
            await self._context.replicate_base(base_digest)
        await self._change_catalog(
            request, protocol.CreateEnsemble(name, specification, model_version, revision, digest)
        )
        return await self.get_ensemble(request)

    async def promote_ensemble(self, request: Request) -> Response:
        """Make an ensemble answer the predictions that name none, from one version on."""
        name, revision = request.path_params["name"], await self._fetch_revision(request)
        catalog = await self._change_catalog(request, protocol.PromoteEnsemble(name, revision))
        await self._wait_until_served(catalog.revision, f"promotes ensemble {name}", "ensemble answers")
        return create_json_response(api.Promotion(name, catalog.revision))

    async def set_thresholds(self, request: Request) -> Response:
        """Change the scores from which an ensemble's labels are 1. No shard is retrained."""
        changes = decode_body(await read_body(request, MAX_BODY_BYTES), api.ThresholdsBody).thresholds
        name, revision = request.path_params["name"], await self._fetch_revision(request)
        ensemble = await self._context.fetch_ensemble(name)
        if not changes.keys() <= (names := ensemble.get_thresholds(0).keys()):
            raise InvalidInputError(f"ensemble {name} has thresholds only for: {', '.join(names)}")
        thresholds = sorted(
            (key, value) for key, value in (dict(ensemble.thresholds) | changes).items() if value is not None
        )
        catalog = await self._change_catalog(request, protocol.SetThresholds(name, tuple(thresholds), revision))
        await self._wait_until_served(catalog.revision, f"has the thresholds of ensemble {name}", "thresholds apply")
        current_thresholds = catalog.get_ensemble(name).get_thresholds(self._context.settings.config.serving.threshold)
        return create_json_response(api.ThresholdChange(name, current_thresholds, catalog.revision))

    async def delete_ensemble(self, request: Request) -> Response:
        """Delete an unpromoted ensemble, with its models and its copy of the records."""
        name, revision = request.path_params["name"], await self._fetch_revision(request)
        query = decode_query(request, DeletionQuery)
        try:
            ensemble = await self._context.fetch_ensemble(name)
        except NotFoundError:
            # The repeat of a deletion succeeds.
            revisions = await self._context.leader.call(protocol.GetEnsembleRevisions())
            if revisions.by_name.get(name, 0) <= (query.revision or 0):
                raise
        else:
            await self._change_catalog(request, protocol.DeleteEnsemble(ensemble.id, revision, query.accept_loss))
        return create_json_response(api.DeletedEnsemble(name))

    async def unpin_ensemble(self, request: Request) -> Response:
        """Let the next trainer and the next predictor pin an ensemble's plug-in again."""
        name, revision = request.path_params["name"], await self._fetch_revision(request)
        await self._change_catalog(request, protocol.UnpinEnsemble(name, revision))
        return await self.get_ensemble(request)

    async def _fetch_revision(self, request: Request) -> int:
        """Return the precondition of `request`. Every attempt of this gateway states the same one."""
        if (revision := decode_query(request, RevisionQuery).revision) is not None:
            return revision
        return (await self._context.leader.call(protocol.GetEnsembleRevisions())).current

    async def _fetch_statuses(self) -> list[api.EnsembleStatus]:
        status = msgspec.json.decode(await self._context.leader.call(protocol.GetClusterStatus()), type=_StatusFields)
        return status.ensembles

    async def _change_catalog(self, request: Request, change: protocol.Request[Catalog]) -> Catalog:
        deadline = time.monotonic() + BUSY_TIMEOUT_SECONDS
        retrain_deadline = deadline + self._context.settings.config.erasure.deadline_seconds
        while True:
            try:
                return await self._context.submit_change(request, change)
            except PromotionPendingError as error:
                if time.monotonic() >= retrain_deadline:
                    raise EnsembleBusyError(str(error)) from None
                deadline = time.monotonic() + BUSY_TIMEOUT_SECONDS
            except EnsembleBusyError:
                if time.monotonic() >= deadline:
                    raise
            await asyncio.sleep(BUSY_RETRY_SECONDS)

    async def _wait_until_served(self, version: int, change: str, previous_state: str) -> None:
        deadline = time.monotonic() + BUSY_TIMEOUT_SECONDS
        while not await self._context.leader.call(protocol.CheckVersionServed(version)):
            if time.monotonic() >= deadline:
                raise UnavailableError(
                    f"version {version} {change}, but no predictor has loaded it, and the previous {previous_state}"
                    " until then; `expunge status` shows the cause"
                )
            await asyncio.sleep(BUSY_RETRY_SECONDS)

    async def _prepare_ensemble(
        self, body: api.EnsembleBody, source: TrainingSpecification
    ) -> tuple[TrainingSpecification, str]:
        """Return the complete specification and the model's version. A subprocess keeps plug-in code out of here."""
        settings = self._context.settings
        arguments = body, source, settings.config.serving.allow_nonconforming_model, settings.node_directory
        pipe, module = asyncio.subprocess.PIPE, "expunge.cluster.ensemble_preparation"
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", module, stdin=pipe, stdout=pipe, stderr=pipe
        )
        try:
            output, errors = await process.communicate(msgspec.json.encode(arguments))
        finally:
            if process.returncode is None:
                process.kill()
        if process.returncode != 0:
            raise InvalidInputError(errors.decode(errors="replace").strip()[-2000:])
        return msgspec.json.decode(output.splitlines()[-1], type=tuple[TrainingSpecification, str])
