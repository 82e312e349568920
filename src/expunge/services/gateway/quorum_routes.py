"""The gateway's routes that change the quorum. `/v1/status` shows its members."""

from msgspec import Struct
from starlette.requests import Request
from starlette.responses import Response

from expunge import api, protocol
from expunge.config import QuorumAction
from expunge.control.quorum.changes import create_quorum_status
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.http import Endpoint, QueryInteger, create_json_response, decode_query
from expunge.services.openapi import Contract


class QuorumQuery(Struct):
    # The request is refused unless the quorum has this `generation`.
    generation: QueryInteger | None = None


_CONTRACT = Contract(
    api.QuorumStatus, query=QuorumQuery, other_statuses={202: "A change is in progress. Repeat the request until 200."}
)


class QuorumRoutes:
    def __init__(self, context: GatewayContext) -> None:
        self._context = context

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint("PUT", "/v1/quorum/{name}", "admin", self.add_quorum_member, _CONTRACT),
            Endpoint("DELETE", "/v1/quorum/{name}", "admin", self.remove_quorum_member, _CONTRACT),
        ]

    async def add_quorum_member(self, request: Request) -> Response:
        """Make a running node a member of the quorum."""
        return await self._change_quorum("add", request)

    async def remove_quorum_member(self, request: Request) -> Response:
        """Remove a node from the quorum. It keeps its other roles."""
        return await self._change_quorum("remove", request)

    async def _change_quorum(self, action: QuorumAction, request: Request) -> Response:
        generation = decode_query(request, QuorumQuery).generation
        change = protocol.ChangeQuorum(action, request.path_params["name"], generation)
        progress = await self._context.submit_change(request, change)
        return create_json_response(create_quorum_status(progress), 202 if progress.quorum.change else 200)
