"""Authorizes a request from its head alone, and selects its handler."""

import re
from collections.abc import Callable

from expunge.catalog import PROMOTED_MODEL_NAME
from expunge.errors import InvalidInputError, NotFoundError, UnavailableError
from expunge.services.authorization import Authorizer
from expunge.services.content_encoding import is_gzip_encoded, iterate_gzip_chunks
from expunge.services.predictor import open_inference
from expunge.services.predictor.batcher import PredictionBatcher
from expunge.services.predictor.connections import Body, Handler, HttpConnection
from expunge.services.predictor.inputs import parse_version
from expunge.services.predictor.model_status import (
    PredictorStatus,
    describe_served_model,
    is_model_ready,
    list_model_states,
)
from expunge.services.predictor.predict_route import create_predict_handler
from expunge.services.predictor.responses import MethodNotAllowedError, encode_json_response, encode_response

MODEL_PATH_PATTERN = re.compile(rb"/v2/models/([^/]+)(?:/versions/([^/]+))?(/infer|/ready)?")
# The scheme and the authority of a target in absolute form, which a server must accept (RFC 9112, 3.2.2).
ORIGIN_PATTERN = re.compile(rb"^https?://[^/?]*", re.IGNORECASE)
# The Open Inference Protocol reports "not ready" with a 4xx status.
NOT_READY_STATUS = 400
# Decompression runs on the event loop, where other predictions wait for it.
MAX_DECOMPRESSED_BYTES = 1024**2


def create_get_handler(method: bytes, create_response: Callable[[], bytes]) -> Handler:
    check_method(method, b"GET")

    def handle_request(connection: HttpConnection, index: int, body: Body) -> None:
        connection.send_response(index, create_response())

    return handle_request


def check_method(method: bytes, expected_method: bytes) -> None:
    if method != expected_method:
        raise MethodNotAllowedError(expected_method.decode())


def read_min_version(method: bytes, headers: dict[bytes, bytes]) -> int | None:
    """Validate the head of a prediction, and return its version token."""
    check_method(method, b"POST")
    token = headers.get(b"expunge-min-version")
    return None if token is None else parse_version(token, "Expunge-Min-Version")


def add_decompression(handler: Handler, headers: dict[bytes, bytes]) -> Handler:
    def handle_compressed_request(connection: HttpConnection, index: int, body: Body) -> None:
        handler(connection, index, b"".join(iterate_gzip_chunks(body, MAX_DECOMPRESSED_BYTES)))

    return handle_compressed_request if is_gzip_encoded(headers.get(b"content-encoding", b"")) else handler


class Routes:
    def __init__(
        self, authorizer: Authorizer, batcher: PredictionBatcher, status: PredictorStatus, feature_count: int
    ) -> None:
        self._authorizer = authorizer
        self._batcher = batcher
        self._status = status
        self._feature_count = feature_count
        self._probes: dict[bytes, Callable[[], bytes]] = {
            b"/health/live": self._report_liveness,
            b"/health/ready": self._report_readiness,
            b"/v2/health/live": self._report_liveness,
            b"/v2/health/ready": lambda: self._report_model_readiness(None, None),
        }

    def route_request(self, method: bytes, target: bytes, headers: dict[bytes, bytes]) -> Handler:
        path = ORIGIN_PATTERN.sub(b"", target).partition(b"?")[0].rstrip(b"/")
        if path in self._probes:
            return create_get_handler(method, self._probes[path])
        if path == b"/metrics":
            self._authorizer.check_scope(headers.get(b"authorization"), "monitor")
            return create_get_handler(method, self._report_metrics)
        self._authorizer.check_scope(headers.get(b"authorization"), "predict")
        if path == b"/v1/predict":
            # The gateway's routes take it in the query. Other parameters, such as a proxy's, change no score.
            if b"?" in target and b"&ensemble=" in target.replace(b"?", b"&"):
                raise InvalidInputError("give `ensemble` in the body, not as a query parameter")
            handler = create_predict_handler(self._batcher, self._feature_count, read_min_version(method, headers))
            return add_decompression(handler, headers)
        if path == b"/v2":
            return create_get_handler(method, self._report_server_metadata)
        if path == b"/v2/repository/index":
            check_method(method, b"POST")
            return lambda connection, index, body: connection.send_response(index, self._report_model_index())
        if match := MODEL_PATH_PATTERN.fullmatch(path):
            return self._route_model_request(method, headers, *match.groups())
        raise NotFoundError("a predictor has no such route; records, erasures and status are served by the gateway")

    def _route_model_request(
        self, method: bytes, headers: dict[bytes, bytes], name: bytes, version_text: bytes | None, action: bytes | None
    ) -> Handler:
        ensemble_name = None if name == PROMOTED_MODEL_NAME.encode() else name.decode("latin-1")
        version = None if version_text is None else parse_version(version_text, "the model version")
        if action == b"/infer":
            min_version = read_min_version(method, headers)
            json_size = headers.get(b"inference-header-content-length")
            handler = open_inference.create_infer_handler(
                self._batcher, self._feature_count, min_version, ensemble_name, version, json_size
            )
            return add_decompression(handler, headers)
        if action == b"/ready":
            return create_get_handler(method, lambda: self._report_model_readiness(ensemble_name, version))
        return create_get_handler(method, lambda: self._report_model_metadata(ensemble_name, version))

    def _report_liveness(self) -> bytes:
        return encode_json_response(200, {"live": True})

    def _report_readiness(self) -> bytes:
        """An empty vote does not count: it affects every predictor, and clients should see `no_clean_model`."""
        if not self._status.is_serving():
            raise UnavailableError("this predictor holds no lease, or is shutting down")
        return encode_json_response(200, {"ready": True})

    def _report_server_metadata(self) -> bytes:
        model_names = [model["name"] for model in list_model_states(self._status)]
        fields = {"extensions": ["binary_tensor_data"], "models": model_names}
        return encode_json_response(200, open_inference.describe_server() | fields)

    def _report_model_index(self) -> bytes:
        return encode_json_response(200, list_model_states(self._status))

    def _report_model_readiness(self, ensemble_name: str | None, version: int | None) -> bytes:
        is_ready = is_model_ready(self._status, ensemble_name, version)
        body = {"name": ensemble_name or PROMOTED_MODEL_NAME, "ready": is_ready}
        return encode_json_response(200 if is_ready else NOT_READY_STATUS, body)

    def _report_model_metadata(self, ensemble_name: str | None, version: int | None) -> bytes:
        return encode_json_response(200, describe_served_model(self._status, ensemble_name, version))

    def _report_metrics(self) -> bytes:
        return encode_response(200, self._status.encode_metrics(), b"text/plain; version=0.0.4; charset=utf-8")
