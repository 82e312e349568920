"""The gateway's routes that change the quorum. `/v1/status` shows its members."""

from starlette.requests import Request
from starlette.responses import Response

from expunge import api, protocol
from expunge.config import QuorumAction
from expunge.control.quorum import create_quorum_status
from expunge.services.gateway.http import Endpoint, create_json_response
from expunge.services.leader_client import LeaderClient
from expunge.services.openapi import Contract

_CONTRACT = Contract(api.QuorumStatus, other_statuses={202: "A change is in progress. Repeat the request until 200."})


class QuorumRoutes:
    def __init__(self, leader: LeaderClient) -> None:
        self._leader = leader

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
        progress = await self._leader.call(protocol.ChangeQuorum(action, request.path_params["name"]))
        return create_json_response(create_quorum_status(progress), 202 if progress.quorum.change else 200)
