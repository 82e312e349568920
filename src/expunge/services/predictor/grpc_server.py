"""The Open Inference Protocol over gRPC. Its predictions join those over HTTP in the batcher.

Only a predictor with `[serving] grpc` imports this module.
"""

import asyncio
import contextlib
import errno
import os
import socket
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, NamedTuple

import grpc
from google.protobuf.message import DecodeError

from expunge.config import ProcessSettings, TlsConfig
from expunge.errors import ExpungeError, InvalidInputError, NotFoundError, UnavailableError
from expunge.services.authorization import Authorizer
from expunge.services.predictor import grpc_inference
from expunge.services.predictor.batcher import PredictionBatcher
from expunge.services.predictor.grpc_limits import SERVER_OPTIONS, CallLimiter
from expunge.services.predictor.grpc_messages import MESSAGE_CLASSES, PACKAGE_NAME
from expunge.services.predictor.metrics import PredictorMetrics
from expunge.services.predictor.model_status import (
    PredictorStatus,
    describe_served_model,
    is_model_ready,
    list_model_states,
)
from expunge.services.predictor.open_inference import describe_server
from expunge.transport.listener import HANDSHAKE_TIMEOUT_SECONDS, format_address
from expunge.transport.tls_identity import watch_identity

SERVICE_PATH = f"/{PACKAGE_NAME}.GRPCInferenceService/"
MIN_PING_INTERVAL_MILLISECONDS = 5000
DRAIN_POLL_SECONDS = 0.005
# By HTTP status.
_STATUS_CODES = {
    400: grpc.StatusCode.INVALID_ARGUMENT,
    401: grpc.StatusCode.UNAUTHENTICATED,
    403: grpc.StatusCode.PERMISSION_DENIED,
    404: grpc.StatusCode.NOT_FOUND,
    409: grpc.StatusCode.FAILED_PRECONDITION,
    429: grpc.StatusCode.RESOURCE_EXHAUSTED,
    503: grpc.StatusCode.UNAVAILABLE,
}
# The status's message travels in a header, whose size clients limit. It may list the outputs of 64 labels.
_MAX_DETAILS_LENGTH = 500


class _Request(NamedTuple):
    message: Any
    metadata: dict[str, Any]
    size: int


# Returns the encoded response.
_Method = Callable[[_Request], Awaitable[bytes]]


class _Call:
    """The `Responder` of one call. gRPC cancels the future if the client does, or if its deadline passes."""

    def __init__(self) -> None:
        self.response: asyncio.Future[bytes | ExpungeError] = asyncio.get_running_loop().create_future()

    def send_response(self, index: int, response: bytes | ExpungeError) -> None:
        if not self.response.done():
            self.response.set_result(response)

    def send_error(self, index: int, error: ExpungeError) -> None:
        self.send_response(index, error)

    def is_closing(self) -> bool:
        return self.response.done()


def _encode_message(class_name: str, **fields: Any) -> bytes:
    return bytes(MESSAGE_CLASSES[class_name](**fields).SerializeToString())


class InferenceService(grpc.GenericRpcHandler):  # type: ignore[misc]
    def __init__(
        self,
        authorizer: Authorizer,
        batcher: PredictionBatcher,
        status: PredictorStatus,
        metrics: PredictorMetrics,
        feature_count: int,
    ) -> None:
        self._authorizer = authorizer
        self._batcher = batcher
        self._status = status
        self._metrics = metrics
        self._feature_count = feature_count
        self._limiter = CallLimiter()
        self._is_stopping = False
        methods: dict[str, tuple[str, _Method]] = {
            "ServerMetadata": ("Empty", self._report_server_metadata),
            "ModelReady": ("ModelName", self._report_model_readiness),
            "ModelMetadata": ("ModelName", self._report_model_metadata),
            "RepositoryIndex": ("RepositoryIndexRequest", self._report_model_index),
            "ModelInfer": ("InferRequest", self._infer),
        }
        self._methods = {SERVICE_PATH + name: method for name, method in methods.items()}
        self._probes: dict[str, Callable[[], bool]] = {
            SERVICE_PATH + "ServerLive": lambda: True,
            SERVICE_PATH + "ServerReady": partial(is_model_ready, status, None),
        }

    def service(self, call_details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler | None:
        """Authorize a call from its metadata alone. The handler of a stream reads no message by itself."""
        path = call_details.method
        if path not in self._methods and path not in self._probes:
            return None
        metadata = dict(call_details.invocation_metadata)
        try:
            if path not in self._probes:
                self._authorizer.check_scope(metadata.get("authorization", "").encode(errors="replace"), "predict")
            if self._is_stopping:
                raise UnavailableError("this predictor is shutting down; repeat the call at another one")
        except ExpungeError as error:
            return grpc.stream_unary_rpc_method_handler(partial(self._refuse_call, error))
        if path in self._probes:
            return grpc.stream_unary_rpc_method_handler(partial(self._answer_probe, self._probes[path]))
        return grpc.stream_unary_rpc_method_handler(partial(self._handle_call, *self._methods[path], metadata))

    async def drain_calls(self, timeout_seconds: float) -> None:
        """Refuse new calls, and wait up to `timeout_seconds` for the open ones."""
        self._is_stopping = True
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await asyncio.sleep(DRAIN_POLL_SECONDS)  # A call that `service` has just accepted is not counted yet.
                while self._limiter.open_call_count:
                    await asyncio.sleep(DRAIN_POLL_SECONDS)
                await asyncio.sleep(DRAIN_POLL_SECONDS)  # gRPC's core writes the last responses.
        self._limiter.stop_monitor()

    async def _refuse_call(self, error: ExpungeError, _: object, context: grpc.aio.ServicerContext) -> None:
        """A client's retry policy repeats only a status that no header or message has preceded."""
        self._metrics.count_responses(error.http_status)
        code = _STATUS_CODES.get(error.http_status, grpc.StatusCode.INTERNAL)
        await context.abort(code, str(error)[:_MAX_DETAILS_LENGTH], (("expunge-code", error.code),))

    async def _handle_call(
        self, class_name: str, method: _Method, metadata: dict[str, Any], _: object, context: grpc.aio.ServicerContext
    ) -> bytes | None:
        refusal: ExpungeError
        try:
            data = await self._limiter.open_call(context)
            try:
                return await method(_Request(MESSAGE_CLASSES[class_name].FromString(data), metadata, len(data)))
            finally:
                self._limiter.close_call(data)
                del data
        except DecodeError:
            refusal = InvalidInputError("the request is no valid message")
        except ExpungeError as error:
            # The exception of `abort` is in a reference cycle, which must not keep the frames with the message.
            refusal = error.with_traceback(None)
        await self._refuse_call(refusal, None, context)
        return None

    async def _infer(self, request: _Request) -> bytes:
        message = request.message
        ensemble_name, version = grpc_inference.parse_model_name(message.model_name, message.model_version)
        min_version = grpc_inference.read_min_version(message, request.metadata.get("expunge-min-version"))
        inputs = grpc_inference.read_inputs(message, self._feature_count, self._batcher.get_extra_feature_count())
        call, encoder = _Call(), partial(grpc_inference.encode_inference, message, ensemble_name, version)
        self._batcher.submit_request(call, 0, inputs, request.size, min_version, encoder, ensemble_name)
        if isinstance(response := await call.response, ExpungeError):
            raise response.with_traceback(None)  # Many calls share one instance.
        return response

    async def _answer_probe(self, is_passing: Callable[[], bool], _: object, context: object) -> bytes:
        """Its message is empty and needs no token, so it is not read, and no limit applies."""
        return _encode_message("Status", is_true=is_passing())

    async def _report_server_metadata(self, request: _Request) -> bytes:
        return _encode_message("ServerMetadata", **describe_server())

    async def _report_model_readiness(self, request: _Request) -> bytes:
        model = grpc_inference.parse_model_name(request.message.name, request.message.version)
        try:
            return _encode_message("Status", is_true=is_model_ready(self._status, *model))
        except NotFoundError:  # As Triton does. Its client would raise an exception for the error.
            return _encode_message("Status", is_true=False)

    async def _report_model_metadata(self, request: _Request) -> bytes:
        model = grpc_inference.parse_model_name(request.message.name, request.message.version)
        return _encode_message("ModelMetadata", **describe_served_model(self._status, *model))

    async def _report_model_index(self, request: _Request) -> bytes:
        models = [
            model for model in list_model_states(self._status) if model["state"] == "READY" or not request.message.ready
        ]
        return _encode_message("RepositoryIndex", models=models)


def _create_credentials(tls: TlsConfig) -> grpc.ServerCredentials:
    """Each handshake uses the last valid content of the files."""
    identity = watch_identity(tls)
    get_key_pair = identity.derive_value(lambda value: (value.credentials.key, value.credentials.certificate))
    used_key_pair = get_key_pair()

    def fetch_changed_configuration() -> grpc.ServerCertificateConfiguration | None:
        nonlocal used_key_pair
        if (key_pair := get_key_pair()) is used_key_pair:
            return None
        used_key_pair = key_pair
        return grpc.ssl_server_certificate_configuration([key_pair])

    configuration = grpc.ssl_server_certificate_configuration([used_key_pair])
    return grpc.dynamic_ssl_server_credentials(configuration, fetch_changed_configuration)


async def start_grpc_server(
    settings: ProcessSettings, service: InferenceService, max_connection_count: int
) -> grpc.aio.Server:
    serving, tls, host = settings.config.serving, settings.config.cluster.tls, settings.get_listen_host()
    options = SERVER_OPTIONS | {
        "grpc.so_reuseport": int(serving.processes_per_node > 1),
        "grpc.max_allowed_incoming_connections": max_connection_count,
        "grpc.max_connection_idle_ms": round(1000 * serving.idle_timeout_seconds),
        "grpc.server_handshake_timeout_ms": 1000 * HANDSHAKE_TIMEOUT_SECONDS,
        "grpc.keepalive_permit_without_calls": 1,
        "grpc.http2.min_ping_interval_without_data_ms": MIN_PING_INTERVAL_MILLISECONDS,
    }
    server = grpc.aio.server(handlers=[service], options=list(options.items()))
    address = format_address(host, settings.node.get_port("grpc"))
    try:
        server.add_secure_port(address, _create_credentials(tls)) if tls else server.add_insecure_port(address)
    except RuntimeError:
        raise OSError(errno.EADDRINUSE, f"the gRPC server cannot listen on {address}") from None
    await server.start()
    return server


async def stop_grpc_server(server: grpc.aio.Server, port: int) -> None:
    """End every remaining call with UNAVAILABLE, which clients repeat.

    `Server.stop` ends those that it has not yet accepted with CANCELLED (github.com/grpc/grpc/issues/41785), and gRPC
    has no other means to close a connection. So this first ends the output of each socket on the server's `port`.
    """
    with contextlib.ExitStack() as stack:
        # Clients reconnect at once, so the search of all descriptors comes before the first shutdown.
        sockets = [_duplicate_socket(int(name), port) for name in os.listdir("/dev/fd")]
        for connection in map(stack.enter_context, filter(None, sockets)):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_WR)
    await server.stop(0)


def _duplicate_socket(descriptor: int, port: int) -> socket.socket | None:
    """Return a duplicate of `descriptor`, which gRPC's threads may close at any time, if it is bound to `port`."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        stack.callback(os.close, duplicate := os.dup(descriptor))
        connection = socket.socket(fileno=duplicate)
        stack.callback(connection.detach)
        if connection.family in (socket.AF_INET, socket.AF_INET6) and connection.getsockname()[1] == port:
            stack.pop_all()
            return connection
    return None
