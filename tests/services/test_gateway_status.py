"""The verdict that a gateway supplies when the leader does not."""

import json
from unittest.mock import AsyncMock

import msgspec

from expunge.control.status import create_status
from expunge.errors import RolledBackError
from expunge.services.gateway.status import StatusQuery, create_status_response
from tests.support.control import ControlDriver


async def test_status_of_a_leader_without_a_verdict_gets_one():
    fields = msgspec.to_builtins(create_status(ControlDriver().machine, "node-0", 0))
    for name in ("health", "problems", "leader_uptime_seconds", "wave", "estimated_recovery_seconds"):
        del fields[name]
    leader = AsyncMock(**{"call.return_value": json.dumps(fields).encode()})
    body = json.loads((await create_status_response(leader, StatusQuery())).body)
    assert body["health"] == "down"
    assert [problem["code"] for problem in body["problems"]] == ["no_predictors", "store_down"]


async def test_rollback_keeps_its_error_code_and_is_the_problem():
    leader = AsyncMock(**{"call.side_effect": RolledBackError("run `expunge restore`")})
    response = await create_status_response(leader, StatusQuery())
    body = json.loads(response.body)
    assert (response.status_code, body["code"], body["health"]) == (503, RolledBackError.code, "down")
    assert body["problems"] == [{"code": RolledBackError.code, "message": "run `expunge restore`", "severity": "down"}]
