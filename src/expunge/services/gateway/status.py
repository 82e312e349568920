"""The cluster's status as this gateway serves it: with a health verdict, whether or not a leader supplies one."""

from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace
from starlette.responses import Response

from expunge.api import ClusterStatus
from expunge.control.status.health import create_status_error
from expunge.errors import OverloadedError, UnavailableError
from expunge.protocol import GetClusterStatus
from expunge.services.gateway.http import create_json_response
from expunge.services.leader_client import LeaderClient


class StatusQuery(Struct):
    # How long to wait for a leader.
    timeout_seconds: Annotated[float, Meta(ge=0, le=30)] = 10
    # None stands for the promoted ensemble.
    ensemble: str | None = None


def _redact_shards(status: ClusterStatus) -> ClusterStatus:
    """Placement is a public hash, so the shards that one erasure has changed in several layouts identify its user.

    The result has the shards of one layout at most, without the counters that would outlast a promotion.
    """
    is_promoted = any(item.name == status.ensemble and item.state == "promoted" for item in status.ensembles)
    shards = [
        replace(shard, erasure_sequence=0, training_count=0, last_trained_slice_count=0)
        for shard in (status.shards if is_promoted else ())
    ]
    return replace(status, shards=shards)


async def create_status_response(leader: LeaderClient, query: StatusQuery, is_admin: bool = False) -> Response:
    try:
        data = await leader.call(GetClusterStatus(query.ensemble), query.timeout_seconds)
        if not is_admin:
            return create_json_response(_redact_shards(msgspec.json.decode(data, type=ClusterStatus)))
        return Response(data, media_type="application/json")
    except (UnavailableError, OverloadedError) as error:
        response = create_json_response(create_status_error(error), error.http_status)
        response.headers["Retry-After"] = "1"
        return response
