"""The predictor's routes as the OpenAPI document lists them. `routes.py` matches paths by hand, for speed."""

from typing import Any

from msgspec import Struct

from expunge.api import Liveness, Prediction, Readiness
from expunge.services.openapi import Contract, Operation
from expunge.services.predictor.open_inference import InferenceRequest
from expunge.services.predictor.predict_route import FeatureBody, TextBody

METRICS_CONTRACT = Contract("text/plain")
_VERSION_HEADER = {"Expunge-Min-Version": "The highest version seen, or 0. Without it, a request waits longer."}
_BINARY_HEADER = {"Inference-Header-Content-Length": "The size of the JSON part of a body with binary tensors."}


class ServerMetadata(Struct):
    name: str
    version: str
    extensions: list[str]
    models: list[str]


class TensorMetadata(Struct):
    name: str
    datatype: str
    shape: list[int]


class ModelMetadata(Struct):
    name: str
    versions: list[str]
    platform: str
    inputs: list[TensorMetadata]
    outputs: list[TensorMetadata]


class ModelState(Struct):
    name: str
    version: str
    state: str


class ModelReadiness(Readiness, frozen=True):
    name: str


class OutputTensor(TensorMetadata):
    data: list[float] | None = None
    parameters: dict[str, Any] | None = None


class InferenceResponse(Struct):
    model_name: str
    model_version: str
    outputs: list[OutputTensor]
    id: str | None = None
    parameters: dict[str, Any] | None = None


def list_operations(feature_count: int) -> list[Operation]:
    predict = Contract(Prediction, [FeatureBody if feature_count else TextBody], headers=_VERSION_HEADER)
    server_ready = Contract(ModelReadiness, other_statuses={400: "No lease, or no voter."})
    infer = Contract(
        InferenceResponse, [InferenceRequest, "application/octet-stream"], headers=_VERSION_HEADER | _BINARY_HEADER
    )
    operations = [
        Operation("POST", "/v1/predict", "predict", "predict_scores", "Score 1 to 1,024 inputs.", predict),
        Operation("GET", "/metrics", "monitor", "get_metrics", "Return Prometheus metrics.", METRICS_CONTRACT),
        Operation("GET", "/health/live", None, "check_liveness", "Succeed while the process runs.", Contract(Liveness)),
        Operation("GET", "/health/ready", None, "check_readiness", "Succeed with a lease.", Contract(Readiness)),
        Operation("GET", "/v2", "predict", "get_server_metadata", "Describe the server.", Contract(ServerMetadata)),
        Operation(
            "POST", "/v2/repository/index", "predict", "list_models", "List the models.", Contract(list[ModelState])
        ),
        Operation("GET", "/v2/health/live", None, "check_server_liveness", "As /health/live.", Contract(Liveness)),
        Operation("GET", "/v2/health/ready", None, "check_server_readiness", "Succeed with a voter.", server_ready),
    ]
    for noun, path in (("model", "/v2/models/{model}"), ("model_version", "/v2/models/{model}/versions/{version}")):
        operations += [
            Operation("GET", path, "predict", f"get_{noun}_metadata", "Describe the model.", Contract(ModelMetadata)),
            Operation(
                "GET", f"{path}/ready", "predict", f"check_{noun}_readiness", "Succeed with a voter.", server_ready
            ),
            Operation(
                "POST",
                f"{path}/infer",
                "predict",
                f"infer_{noun}",
                "Score with an ensemble. `expunge` is the promoted one.",
                infer,
            ),
        ]
    return operations
