"""The gateway's routes for operators: health probes, metrics, the status page and the OpenAPI document."""

import asyncio
from collections.abc import Callable
from importlib.resources import files

from msgspec import Struct
from starlette.requests import Request
from starlette.responses import Response

from expunge.api import ActivityHistory, Liveness, Readiness, StopPermission
from expunge.errors import NotFoundError, UnavailableError
from expunge.services.gateway.activity import ActivityRecorder
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.http import Endpoint, create_json_response, decode_query
from expunge.services.gateway.metrics import GatewayMetrics
from expunge.services.gateway.node_readiness import NodeReadiness
from expunge.services.gateway.stop_probe import StopProbe
from expunge.services.openapi import Contract, create_document
from expunge.services.predictor.operations import METRICS_CONTRACT, list_operations

PAGE_MEDIA_TYPES = {
    "index.html": "text/html",
    "icon.svg": "image/svg+xml",
    "status.css": "text/css",
    **dict.fromkeys(("status.js", "charts.js", "format.js", "shards.js", "wave.js"), "text/javascript"),
}
PAGE_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


class ActivityQuery(Struct, forbid_unknown_fields=True):
    after_unix_time: float = 0


class MonitoringRoutes:
    def __init__(
        self,
        context: GatewayContext,
        other_endpoints: list[Endpoint],
        has_leader: Callable[[], bool],
        stop: asyncio.Event,
    ) -> None:
        self._context = context
        self._has_leader = has_leader
        self._stop = stop
        page_directory = files(__package__) / "status_page"
        self._page_files = {name: (page_directory / name).read_bytes() for name in PAGE_MEDIA_TYPES}
        self.node_readiness = NodeReadiness(context.settings, lambda: context.nodes)
        self._stop_probe = StopProbe(context.leader, context.settings.node)
        self.activity = ActivityRecorder(context.leader, context.settings.node.name)
        self.metrics = GatewayMetrics(context.leader, context.ledger, context.settings)
        self.endpoints = [
            *other_endpoints,
            Endpoint("GET", "/health/live", None, self.check_liveness, Contract(Liveness)),
            Endpoint("GET", "/health/ready", None, self.check_readiness, Contract(Readiness)),
            Endpoint("GET", "/health/stoppable", None, self.check_stop_permission, Contract(StopPermission)),
            Endpoint("GET", "/metrics", "monitor", self.metrics.get_metrics, METRICS_CONTRACT),
            Endpoint(
                "GET", "/v1/activity", "monitor", self.get_activity, Contract(ActivityHistory, query=ActivityQuery)
            ),
            Endpoint("GET", "/openapi.json", "monitor", self.get_openapi_document, Contract(dict)),
            Endpoint("GET", "/", None, self.get_status_page, Contract("text/html")),
            Endpoint("GET", "/static/{name}", None, self.get_page_file, Contract("*/*")),
        ]

    async def check_liveness(self, request: Request) -> Response:
        """Succeed while the process runs."""
        return create_json_response(Liveness(True))

    async def check_readiness(self, request: Request) -> Response:
        """Succeed unless draining: a predictor with a lease, or a gateway with a leader and a caught-up node."""
        if self._stop.is_set():
            raise UnavailableError("the gateway is draining")
        if not self._has_leader():
            raise UnavailableError("the gateway reaches no leader")
        if reason := self.node_readiness.get_wait_reason():
            raise UnavailableError(f"the node has not caught up: {reason}")
        return create_json_response(Readiness(True))

    async def check_stop_permission(self, request: Request) -> Response:
        """Succeed while the cluster keeps serving, and keeps two copies of everything, if this node stops."""
        if reason := await self._stop_probe.find_blocker():
            raise UnavailableError(f"the node must keep running: {reason}")
        return create_json_response(StopPermission(True))

    async def get_activity(self, request: Request) -> Response:
        """Return the voters, the erasure queue and the prediction rate for each second of up to the last hour."""
        return create_json_response(self.activity.get_history(decode_query(request, ActivityQuery).after_unix_time))

    async def get_openapi_document(self, request: Request) -> Response:
        """Return this document."""
        context = self._context
        cluster = context.settings.config.cluster
        operations = {
            "gateway": [endpoint.describe_operation() for endpoint in self.endpoints],
            "predictor": list_operations(context.ensemble.feature_count),
        }
        server_urls = {
            "gateway": [cluster.get_url(node, "gateway") for node in context.nodes],
            "predictor": [cluster.get_url(node, "predictor") for node in context.nodes],
        }
        return create_json_response(create_document(operations, server_urls))

    async def get_status_page(self, request: Request) -> Response:
        """Return the status page. It holds no data, and asks for a token."""
        return self._create_file_response("index.html")

    async def get_page_file(self, request: Request) -> Response:
        """Return a script, the style sheet or the icon of the status page."""
        return self._create_file_response(request.path_params["name"])

    def _create_file_response(self, name: str) -> Response:
        if name not in self._page_files:
            raise NotFoundError("the status page has no such file")
        return Response(self._page_files[name], headers=PAGE_HEADERS, media_type=PAGE_MEDIA_TYPES[name])
