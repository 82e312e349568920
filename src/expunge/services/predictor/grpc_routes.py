"""The methods of the Open Inference Protocol over gRPC. Its predictions join those over HTTP in the batcher."""

from collections.abc import Callable
from functools import partial
from typing import Any

from google.protobuf.message import DecodeError

from expunge.errors import InvalidInputError, NotFoundError
from expunge.services.authorization import Authorizer
from expunge.services.predictor import grpc_inference
from expunge.services.predictor.batcher import PredictionBatcher
from expunge.services.predictor.connections import MAX_CACHED_HEAD_COUNT
from expunge.services.predictor.grpc_connections import CallHead, GrpcCall, Route
from expunge.services.predictor.grpc_messages import MESSAGE_CLASSES, PACKAGE_NAME
from expunge.services.predictor.http2_frames import UnimplementedError, UnsupportedMediaTypeError
from expunge.services.predictor.inputs import parse_version
from expunge.services.predictor.model_status import (
    PredictorStatus,
    describe_served_model,
    is_model_ready,
    list_model_states,
)
from expunge.services.predictor.open_inference import describe_server

SERVICE_PATH = f"/{PACKAGE_NAME}.GRPCInferenceService/"
_PUBLIC_METHODS = ("ServerLive", "ServerReady")
_CONTENT_TYPES = (b"application/grpc", b"application/grpc+proto")


def _decode_message(class_name: str, data: bytes) -> Any:
    try:
        return MESSAGE_CLASSES[class_name].FromString(data)
    except DecodeError:
        raise InvalidInputError("the request is no valid Protocol Buffers message") from None


def _handle_query(
    request_class: str, response_class: str, answer: Callable[[Any], dict[str, Any]], call: GrpcCall, data: bytes
) -> None:
    fields = answer(_decode_message(request_class, data))
    call.send_response(0, MESSAGE_CLASSES[response_class](**fields).SerializeToString())


class GrpcRoutes:
    def __init__(
        self, authorizer: Authorizer, batcher: PredictionBatcher, status: PredictorStatus, feature_count: int
    ) -> None:
        self._authorizer = authorizer
        self._batcher = batcher
        self._status = status
        self._feature_count = feature_count
        # A cached head is not authorized again.
        self.head_cache: dict[CallHead, Route] = {}
        # The classes of the request and of the response, and the function that returns the response's fields.
        self._queries: dict[str, tuple[str, str, Callable[[Any], dict[str, Any]]]] = {
            "ServerLive": ("Empty", "Status", lambda _: {"is_true": True}),
            "ServerReady": ("Empty", "Status", lambda _: {"is_true": is_model_ready(status, None)}),
            "ServerMetadata": ("Empty", "ServerMetadata", lambda _: describe_server()),
            "ModelReady": ("ModelName", "Status", self._report_model_readiness),
            "ModelMetadata": ("ModelName", "ModelMetadata", self._report_model_metadata),
            "RepositoryIndex": ("RepositoryIndexRequest", "RepositoryIndex", self._report_model_index),
        }

    def route_call(self, head: CallHead) -> Route:
        """Authorize a call from its head alone, and select its handler."""
        if route := self.head_cache.get(head):
            return route
        http_method, path, content_type, encoding, authorization, version_token = head
        if http_method != b"POST" or (content_type or b"").partition(b";")[0] not in _CONTENT_TYPES:
            raise UnsupportedMediaTypeError("this port serves only gRPC")
        method = (path or b"").decode("latin-1").removeprefix(SERVICE_PATH)
        if method != "ModelInfer" and method not in self._queries:
            raise UnimplementedError(f"a predictor has only the methods ModelInfer, {', '.join(self._queries)}")
        if needs_token := method not in _PUBLIC_METHODS:
            self._authorizer.check_scope(authorization, "predict")
        if encoding not in (None, b"identity", b"gzip"):
            raise UnimplementedError("grpc-encoding must be gzip or identity")
        if method in self._queries:
            return Route(partial(_handle_query, *self._queries[method]), needs_token)
        if len(self.head_cache) >= MAX_CACHED_HEAD_COUNT:
            self.head_cache.clear()
        min_version = None if version_token is None else parse_version(version_token, "expunge-min-version")
        route = self.head_cache[head] = Route(partial(self._handle_inference, min_version), is_authorized=True)
        return route

    def _handle_inference(self, min_version: int | None, call: GrpcCall, data: bytes) -> None:
        request = _decode_message("InferRequest", data)
        ensemble_name, version = grpc_inference.parse_model_name(request.model_name, request.model_version)
        min_version = grpc_inference.read_min_version(request, min_version)
        inputs = grpc_inference.read_inputs(request, self._feature_count, self._batcher.get_extra_feature_count())
        encoder = partial(grpc_inference.encode_inference, request, ensemble_name, version)
        self._batcher.submit_request(call, 0, inputs, len(data), min_version, encoder, ensemble_name)

    def _report_model_readiness(self, request: Any) -> dict[str, Any]:
        model = grpc_inference.parse_model_name(request.name, request.version)
        try:
            return {"is_true": is_model_ready(self._status, *model)}
        except NotFoundError:  # As Triton does. Its client would raise an exception for the error.
            return {"is_true": False}

    def _report_model_metadata(self, request: Any) -> dict[str, Any]:
        return describe_served_model(self._status, *grpc_inference.parse_model_name(request.name, request.version))

    def _report_model_index(self, request: Any) -> dict[str, Any]:
        models = list_model_states(self._status)
        return {"models": [model for model in models if model["state"] == "READY" or not request.ready]}
