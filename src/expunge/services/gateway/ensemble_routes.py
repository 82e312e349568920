"""The gateway's routes that create, promote, list and delete ensembles."""

import asyncio
import sys
import time

import msgspec
from msgspec import Struct
from starlette.requests import Request
from starlette.responses import Response

from expunge import api, protocol
from expunge.catalog import Catalog, EnsembleDefinition, check_ensemble_name
from expunge.config import TrainingSpecification
from expunge.errors import EnsembleBusyError, InvalidInputError, NotFoundError
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.http import Endpoint, create_json_response, decode_body, decode_query, read_body
from expunge.services.openapi import Contract

MAX_BODY_BYTES = 16 * 1024
# A promotion or a deletion waits this long for retrains, loads and copies to finish.
BUSY_TIMEOUT_SECONDS = 30
BUSY_RETRY_SECONDS = 0.05


class EnsembleQuery(Struct):
    # None stands for the promoted ensemble.
    ensemble: str | None = None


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
                Contract(api.EnsembleStatus, [api.EnsembleBody]),
            ),
            Endpoint("POST", "/v1/ensembles/{name}/promotion", "admin", self.promote_ensemble, Contract(api.Promotion)),
            Endpoint("DELETE", "/v1/ensembles/{name}", "admin", self.delete_ensemble, Contract(api.DeletedEnsemble)),
        ]

    async def list_ensembles(self, request: Request) -> Response:
        """List the ensembles, with the progress of their builds."""
        return create_json_response(api.EnsembleList(await self._fetch_statuses()))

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
        tables = {"ensemble": await self._fetch_inherited_values(name) | body.ensemble, "model": body.model}
        try:
            msgspec.convert(tables, TrainingSpecification)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"invalid ensemble: {error}") from None
        await self._fetch_statuses()
        async with self._preparation_lock:
            specification, model_version = await self._prepare_ensemble(tables)
        await self._context.leader.call(protocol.CreateEnsemble(name, specification, model_version))
        return await self.get_ensemble(request)

    async def promote_ensemble(self, request: Request) -> Response:
        """Make an ensemble answer the predictions that name none, from one version on."""
        name = request.path_params["name"]
        await self._context.fetch_ensemble(name)
        catalog = await self._change_catalog(protocol.PromoteEnsemble(name))
        return create_json_response(api.Promotion(name, catalog.revision))

    async def delete_ensemble(self, request: Request) -> Response:
        """Delete an unpromoted ensemble, with its models and its copy of the records."""
        ensemble = await self._context.fetch_ensemble(request.path_params["name"])
        await self._change_catalog(protocol.DeleteEnsemble(ensemble.id))
        return create_json_response(api.DeletedEnsemble(ensemble.name))

    async def _fetch_inherited_values(self, name: str) -> dict[str, object]:
        """Return the values of the `[ensemble]` keys that the creation of `name` omits."""
        catalog = await self._context.fetch_catalog()
        # A repeated request must give the same specification, also after another ensemble was promoted.
        source = next((item for item in catalog.ensembles if item.name == name), catalog.get_ensemble(None))
        values = msgspec.structs.asdict(source.specification.ensemble)
        del values["aggregation"]  # Its default depends on the new model.
        return values

    async def _fetch_statuses(self) -> list[api.EnsembleStatus]:
        status = msgspec.json.decode(await self._context.leader.call(protocol.GetClusterStatus()), type=_StatusFields)
        return status.ensembles

    async def _change_catalog(self, request: protocol.Request[Catalog]) -> Catalog:
        deadline = time.monotonic() + BUSY_TIMEOUT_SECONDS
        while True:
            try:
                return await self._context.leader.call(request)
            except EnsembleBusyError:
                if time.monotonic() >= deadline:
                    raise
            await asyncio.sleep(BUSY_RETRY_SECONDS)

    async def _prepare_ensemble(self, tables: dict[str, dict[str, object]]) -> tuple[TrainingSpecification, str]:
        """Return the complete specification and the model's version. A subprocess keeps plug-in code out of here."""
        pipe, module = asyncio.subprocess.PIPE, "expunge.cluster.ensemble_preparation"
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", module, stdin=pipe, stdout=pipe, stderr=pipe
        )
        try:
            output, errors = await process.communicate(
                msgspec.json.encode(tables | {"serving": self._context.settings.config.serving})
            )
        finally:
            if process.returncode is None:
                process.kill()
        if process.returncode != 0:
            raise InvalidInputError(errors.decode(errors="replace").strip()[-2000:])
        return msgspec.json.decode(output.splitlines()[-1], type=tuple[TrainingSpecification, str])
