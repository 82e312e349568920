"""A predictor's gRPC port. Only a predictor with `[serving] grpc` imports this module."""

from functools import partial

from expunge.config import ProcessSettings
from expunge.services.predictor.connections import HttpServer
from expunge.services.predictor.grpc_connections import GrpcConnection
from expunge.services.predictor.grpc_routes import GrpcRoutes
from expunge.transport.listener import Listener
from expunge.transport.tls import create_server_context


class GrpcServer:
    """Listens from its construction until `close`. Its connections are among those of `http`."""

    def __init__(self, settings: ProcessSettings, http: HttpServer, routes: GrpcRoutes) -> None:
        self.routes = routes
        self._http = http
        self._listener = Listener(
            partial(GrpcConnection, http, routes.route_call),
            settings.get_listen_host(),
            settings.node.get_port("grpc"),
            create_server_context(settings.config.cluster.tls, alpn_protocol="h2"),
            settings.config.serving.processes_per_node > 1,
            http.count_free_slots,
        )

    def close(self) -> None:
        """Stop listening, and tell the clients to send their further calls elsewhere."""
        self._listener.close()
        for connection in self._http.connections:
            if isinstance(connection, GrpcConnection):
                connection.begin_drain()
