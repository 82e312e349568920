"""The cluster's status as this gateway serves it: with a health verdict, whether or not a leader supplies one."""

from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from starlette.responses import Response

from expunge.api import ClusterStatus, Health
from expunge.control.health import add_verdict, create_status_error
from expunge.errors import OverloadedError, UnavailableError
from expunge.protocol import GetClusterStatus
from expunge.services.gateway.http import create_json_response
from expunge.services.leader_client import LeaderClient


class StatusQuery(Struct):
    # How long to wait for a leader.
    timeout_seconds: Annotated[float, Meta(ge=0, le=30)] = 10
    # None stands for the promoted ensemble.
    ensemble: str | None = None


class _HealthField(Struct):
    health: Health | None = None


async def read_status_json(leader: LeaderClient, timeout_seconds: float, ensemble_name: str | None = None) -> bytes:
    data = await leader.call(GetClusterStatus(ensemble_name), timeout_seconds)
    if msgspec.json.decode(data, type=_HealthField).health is not None:
        return data
    # During a rolling upgrade, the leader may run a release that computes no verdict.
    return msgspec.json.encode(add_verdict(msgspec.json.decode(data, type=ClusterStatus)))


async def create_status_response(leader: LeaderClient, query: StatusQuery) -> Response:
    try:
        return Response(
            await read_status_json(leader, query.timeout_seconds, query.ensemble), media_type="application/json"
        )
    except (UnavailableError, OverloadedError) as error:
        response = create_json_response(create_status_error(error), error.http_status)
        response.headers["Retry-After"] = "1"
        return response
