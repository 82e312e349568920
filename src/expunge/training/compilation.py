"""Compiles the Numba kernels, or loads them from their cache, before the first request needs them."""

import importlib

import numpy as np
import pyarrow as pa
from numba.core.event import install_recorder

from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.objects.batches import encode_batch
from expunge.data.records.json_limits import check_value_count
from expunge.data.records.schema import get_input_field, validate_records
from expunge.data.tombstones.index import TombstoneIndex
from expunge.models.ensemble import create_ensemble
from expunge.models.kernels.byte_planes import split_byte_planes
from expunge.models.validation import create_probe_input
from expunge.models.weights import decode_weights, encode_weights
from expunge.training.audit import train_records
from expunge.training.state_delta import DeltaEncoder, apply_delta, copy_state

# Together these import the kernels of `logistic` and of both versions of `subword`.
_MODEL_MODULE_NAMES = ("logistic", "subword_fusion", "subword_v1_fusion")


def compile_kernels(specification: TrainingSpecification) -> None:
    """Load the kernels of `specification`. If the cache lacks one, also compile those of the other built-in models.

    A serving process that loads an ensemble of another model then finds its kernels in the cache.
    """
    with install_recorder("numba:compile") as compilations:
        _run_kernels(specification)
    if compilations.buffer:
        for name in _MODEL_MODULE_NAMES:
            importlib.import_module(f"expunge.models.{name}")


def _run_kernels(specification: TrainingSpecification) -> None:
    """Run every kernel of ingest, training and prediction once, on one placeholder record."""
    check_value_count(b"[0]", 1)
    split_byte_planes(np.zeros(1, np.int64), np.empty((8, 1), np.uint8))
    ensemble = specification.ensemble
    value = [1.0] * ensemble.feature_count if ensemble.feature_count else "placeholder text"
    record = {"user_id": "placeholder", get_input_field(ensemble): value, "label": 1}
    records = pa.Table.from_pylist([record | {"labels": dict.fromkeys(ensemble.label_names, 1)}])
    table = validate_records(
        records, EnsembleConfig(feature_count=ensemble.feature_count, label_names=ensemble.label_names)
    )
    key = bytes(32)
    encode_batch(table, {0: ensemble}, key, TombstoneIndex(key), 0)

    (weights,) = train_records(table, specification).values()
    apply_delta(copy_state(weights), DeltaEncoder(weights).encode_delta(weights))

    served_weights = decode_weights(encode_weights(weights))
    voters = create_ensemble(specification).replace_voters({0: served_weights})
    voters.compute_scores(create_probe_input(ensemble))
    voters.replace_voters({0: None})
