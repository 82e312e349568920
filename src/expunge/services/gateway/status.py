"""The cluster's status as this gateway serves it: with a health verdict, whether or not a leader supplies one."""

from typing import Annotated

from msgspec import Meta, Struct
from starlette.responses import Response

from expunge.control.health import create_status_error
from expunge.errors import OverloadedError, UnavailableError
from expunge.protocol import GetClusterStatus
from expunge.services.gateway.http import create_json_response
from expunge.services.leader_client import LeaderClient


class StatusQuery(Struct):
    # How long to wait for a leader.
    timeout_seconds: Annotated[float, Meta(ge=0, le=30)] = 10
    # None stands for the promoted ensemble.
    ensemble: str | None = None


async def create_status_response(leader: LeaderClient, query: StatusQuery) -> Response:
    try:
        data = await leader.call(GetClusterStatus(query.ensemble), query.timeout_seconds)
        return Response(data, media_type="application/json")
    except (UnavailableError, OverloadedError) as error:
        response = create_json_response(create_status_error(error), error.http_status)
        response.headers["Retry-After"] = "1"
        return response
