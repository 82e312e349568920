"""In-process HTTP servers that imitate gateways and predictors, for tests of the SDK and the commands."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from typing import Any, NamedTuple

import msgspec
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from expunge.client.prediction_tokens import derive_prediction_token

TOKEN = "test-token"


class ReceivedRequest(NamedTuple):
    method: str
    path: str
    query: Mapping[str, str]
    headers: Mapping[str, str]
    body: bytes

    def decode_body(self) -> Any:
        return msgspec.json.decode(self.body)


Handler = Callable[[ReceivedRequest], Awaitable[web.StreamResponse]]


def create_reply(body: object, status: int = 200, headers: Mapping[str, str] | None = None) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, headers=headers)


def create_error_reply(status: int, code: str, retry_after_seconds: int = 0, message: str = "refused") -> web.Response:
    return create_reply({"error": message, "code": code}, status, {"Retry-After": str(retry_after_seconds)})


def create_prediction_reply(version: int, **fields: object) -> web.Response:
    body = {"version": version, "scores": [0.75], "labels": [1], "voting_shards": 2, "total_shards": 2}
    return create_reply(body | fields)


def create_erasure_reply(state: str, status: int = 200, erasure_id: str = "e1") -> web.Response:
    state_index = ("queued", "acknowledged", "retrained", "purged").index(state)
    timestamp = "2026-01-01T00:00:00Z"
    body = {
        "id": erasure_id,
        "state": state,
        "received_at": timestamp,
        "acknowledged_at": timestamp if state_index >= 1 else None,
        "retrained_at": timestamp if state_index >= 2 else None,
        "purged_at": timestamp if state_index >= 3 else None,
        "first_clean_version": 43 if state_index >= 1 else None,
        "matched_records": 7 if state_index >= 2 else None,
        "unmatched_count": 1 if state_index >= 2 else None,
    }
    return create_reply(body, status)


class FakeServer:
    """Records each request, then answers with the next of `replies`, or else with `handler`, unless it is frozen."""

    def __init__(self, handler: Handler) -> None:
        self.handler = handler
        self.replies: list[web.StreamResponse] = []
        self.requests: list[ReceivedRequest] = []
        self.is_frozen = False
        self.round_trip_seconds = 0
        self.url = ""
        self._server = RawTestServer(self._handle_request)

    async def start(self, tls: ssl.SSLContext | None = None) -> None:
        await self._server.start_server(ssl=tls)
        self.url = str(self._server.make_url(""))

    async def stop(self) -> None:
        await self._server.close()

    async def _handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        body = await request.content.read()
        received = ReceivedRequest(request.method, request.path, request.query, request.headers, body)
        self.requests.append(received)
        if self.is_frozen:
            await asyncio.Event().wait()
        if self.round_trip_seconds:
            await asyncio.sleep(self.round_trip_seconds)
        if request.path == "/health/live":
            return create_reply({})
        tokens = (TOKEN, derive_prediction_token(TOKEN)) if request.path == "/v1/predict" else (TOKEN,)
        if request.headers.get("Authorization") not in [f"Bearer {token}" for token in tokens]:
            return create_error_reply(401, "unauthorized")
        return self.replies.pop(0) if self.replies else await self.handler(received)


class FakeCluster:
    def __init__(self, node_count: int) -> None:
        self.version = 5
        self.gateways = [FakeServer(self._answer_gateway_request) for _ in range(node_count)]
        self.predictors = [FakeServer(self._answer_prediction) for _ in range(node_count)]
        self.listed_predictors = list(self.predictors)

    def get_gateway_urls(self) -> list[str]:
        return [gateway.url for gateway in self.gateways]

    def list_requests(self, path: str) -> list[ReceivedRequest]:
        servers = self.gateways + self.predictors
        return [request for server in servers for request in server.requests if request.path == path]

    async def _answer_prediction(self, request: ReceivedRequest) -> web.Response:
        return create_prediction_reply(max(self.version, int(request.headers.get("Expunge-Min-Version", 0))))

    async def _answer_gateway_request(self, request: ReceivedRequest) -> web.Response:
        if request.path == "/v1/predictors":
            return create_reply({"predictor_urls": [predictor.url for predictor in self.listed_predictors]})
        if request.path == "/v1/records":
            record_count = len(request.decode_body()["records"]) if request.body.startswith(b"{") else 1
            batch_number = len(self.list_requests("/v1/records"))
            return create_reply({"accepted": record_count, "suppressed": 0, "undated": 0, "batch_number": batch_number})
        if request.path == "/v1/erasure-previews":
            id_count = len(request.decode_body()["user_ids"])
            matches = {"matched_records": [0] * id_count, "is_already_erased": [False] * id_count}
            return create_reply(matches | {"total_matched_records": 0})
        if request.path == "/v1/id-checks":
            return create_reply({"user_ids": request.decode_body()["user_ids"]})
        if request.path == "/v1/damaged-id-searches":
            return create_reply({"damaged_ids": []})
        if request.path.startswith("/v1/erasures"):
            self.version = max(self.version, 43)
            return create_erasure_reply(request.query.get("wait", "acknowledged"))
        return create_error_reply(404, "not_found")


@contextlib.asynccontextmanager
async def run_fake_cluster(node_count: int, tls: ssl.SSLContext | None = None) -> AsyncIterator[FakeCluster]:
    cluster = FakeCluster(node_count)
    async with contextlib.AsyncExitStack() as stack:
        for server in cluster.gateways + cluster.predictors:
            await server.start(tls)
            stack.push_async_callback(server.stop)
        yield cluster
