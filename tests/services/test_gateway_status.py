"""The verdict that a gateway supplies when the leader does not."""

import json
from unittest.mock import AsyncMock

from expunge.errors import RolledBackError
from expunge.services.gateway.status import StatusQuery, create_status_response


async def test_rollback_keeps_its_error_code_and_is_the_problem():
    leader = AsyncMock(**{"call.side_effect": RolledBackError("run `expunge restore`")})
    response = await create_status_response(leader, StatusQuery())
    body = json.loads(response.body)
    assert (response.status_code, body["code"], body["health"]) == (503, RolledBackError.code, "down")
    assert body["problems"] == [{"code": RolledBackError.code, "message": "run `expunge restore`", "severity": "down"}]
