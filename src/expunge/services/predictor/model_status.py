"""What the Open Inference Protocol reports about a predictor's ensembles, over HTTP and over gRPC."""

from typing import Any, Protocol

from expunge.catalog import PROMOTED_MODEL_NAME, Catalog
from expunge.services.predictor.open_inference import check_served_version, describe_model


class PredictorStatus(Protocol):
    def is_serving(self) -> bool: ...
    def count_voters(self, ensemble_name: str | None) -> int: ...
    def get_catalog(self) -> Catalog: ...
    def get_version(self) -> int: ...
    def encode_metrics(self) -> bytes: ...


def is_model_ready(status: PredictorStatus, ensemble_name: str | None, version: int | None = None) -> bool:
    return status.count_voters(ensemble_name) > 0 and status.is_serving() and version in (None, status.get_version())


def list_model_states(status: PredictorStatus) -> list[dict[str, str]]:
    return [
        {
            "name": name or PROMOTED_MODEL_NAME,
            "version": str(status.get_version()),
            "state": "READY" if is_model_ready(status, name) else "UNAVAILABLE",
        }
        for name in (None, *(ensemble.name for ensemble in status.get_catalog().ensembles))
    ]


def describe_served_model(status: PredictorStatus, ensemble_name: str | None, version: int | None) -> dict[str, Any]:
    config = status.get_catalog().get_ensemble(ensemble_name).specification.ensemble
    check_served_version(version, status.get_version())
    return describe_model(ensemble_name, config, status.get_version())
