"""Identifies what a plug-in has loaded: the digests of the files that it declares, and its results on fixed inputs.

Ensembles store the results (`pins.py`), so the probe inputs and the probe weights must never change.
"""

import contextlib
import mmap
import os
from collections.abc import Mapping
from pathlib import Path

import numpy as np
from blake3 import blake3

from expunge.catalog import ModelFingerprint, PinRole
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import (
    Array,
    Inputs,
    Labels,
    Model,
    Targets,
    TextsWithFeatures,
    Weights,
    fold_weights,
    get_logit_shape,
    has_mean_weights,
    pack_texts,
)
from expunge.models.context import takes_context
from expunge.models.file_digests import compute_path_digest, list_files
from expunge.models.registry import describe_environment
from expunge.models.weights import compute_weights_digest, decode_weights, list_encoded_parts

_PROBE_TEXTS = (
    "text",
    "Hello, are we still on for lunch at 12:30?",
    "FREE money!!! Claim your $1,000 prize at a.example/win",
    "привет, Straße, 免费 😀",
)
# Larger probe weights are generated for each probe, one set at a time.
_MAX_KEPT_WEIGHT_BYTES = 32 * 1024**2


class ModelProbe:
    """Scores the probe inputs with synthetic weights, which have only the layout of the model's.

    Initial weights are often zero, and would hide a frozen encoder behind them. Trained ones would need a predictor to
    train. One set is signed, which keeps sums from saturating, and one is positive, as counts and variances must be.
    """

    def __init__(self, specification: TrainingSpecification, model: Model) -> None:
        self._model = model
        self._ensemble = specification.ensemble
        # The probe weights ignore the values of floats, and zeros that nothing writes to use no memory.
        self._template = {
            name: np.zeros(array.shape, array.dtype) if array.dtype.kind == "f" else array
            for name, array in model.export_weights(model.create_state()).items()
        }
        is_kept = sum(array.nbytes for array in self._template.values()) <= _MAX_KEPT_WEIGHT_BYTES
        self._kept_weights = {is_signed: self._create_weights(is_signed) for is_signed in (True, False) if is_kept}

    def compute_logits(self) -> bytes:
        return b"".join(
            _compute_probe_logits(
                self._model, self._kept_weights.get(is_signed) or self._create_weights(is_signed), self._ensemble
            )
            for is_signed in (True, False)
        )

    def _create_weights(self, is_signed: bool) -> Weights:
        weights = _copy_aligned(self._template, is_writable=True)
        for name, array in weights.items():
            _fill_probe_array(name, array, is_signed)
            array.flags.writeable = False
        return weights


def compute_fingerprint(specification: TrainingSpecification, model: Model, role: PinRole) -> ModelFingerprint:
    """A result that two runs do not reproduce is left empty. The conformance checks report such a model."""
    logits = {ModelProbe(specification, model).compute_logits() for _ in range(2)}
    compute_digest = _compute_state_digest if role == "training" else _compute_initial_logits_digest
    digests = {compute_digest(specification, model) for _ in range(2)}
    environment = describe_environment(model)
    if role == "training" and specification.model.device != "cpu":
        # A GPU's kernels are selected by its type, the libraries and the shapes, so four inputs would show too little.
        digests = {blake3(digest + environment.encode()).digest() for digest in digests}
    is_parallel = role == "training" and specification.model.device == "cpu" and specification.model.thread_count > 1
    return ModelFingerprint(
        environment,
        compute_file_digests(model),
        logits.pop() if len(logits) == 1 else b"",
        digests.pop() if len(digests) == 1 else b"",
        is_parallel and hasattr(model, "selects_deterministic_kernels"),
    )


def check_constants(model: Model) -> None:
    """Call the optional method of this name, which raises InvalidInputError if a call has changed `model` itself."""
    if hasattr(model, "check_constants"):
        model.check_constants()


def compute_file_digests(model: Model) -> tuple[tuple[str, bytes], ...]:
    return tuple((name, compute_path_digest(path)) for name, path in get_model_paths(model).items())


def get_model_paths(model: Model) -> dict[str, Path]:
    """Return the optional attribute `model_files`, ordered by name. Raises InvalidInputError if it is not valid."""
    files = getattr(model, "model_files", {})
    if not isinstance(files, Mapping) or not all(
        isinstance(name, str) and isinstance(path, str | os.PathLike) for name, path in files.items()
    ):
        raise InvalidInputError('model_files must map names to paths, as in {"base": "/models/base"}')
    paths = {str(name): Path(files[name]) for name in sorted(files)}
    for name, path in paths.items():
        if not list_files(path):
            raise InvalidInputError(f"model_files[{name!r}] is {str(path)!r}, where there is no file")
    return paths


def list_model_files(model: Model) -> list[Path]:
    return [file_path for path in get_model_paths(model).values() for file_path in list_files(path)]


def read_file_statuses(paths: list[Path]) -> list[tuple[int, int, int] | None]:
    """The result changes if a file is written, replaced or deleted."""
    statuses: list[tuple[int, int, int] | None] = []
    for path in paths:
        try:
            status = os.stat(path)
            statuses.append((status.st_ino, status.st_size, status.st_ctime_ns))
        except OSError:
            statuses.append(None)
    return statuses


def _compute_state_digest(specification: TrainingSpecification, model: Model) -> bytes:
    """A plug-in may refuse the probe inputs. The state that it leaves is compared like any other."""
    state, labels = model.create_state(), _create_probe_labels(specification.ensemble)
    try:
        model.train_slice(state, _create_probe_inputs(specification.ensemble), labels)
    except Exception:
        if takes_context(model):  # A fault of this slot's device must not become the pin of all slots.
            raise
        return blake3(compute_weights_digest(state)).digest()
    return compute_weights_digest(state)


def _compute_initial_logits_digest(specification: TrainingSpecification, model: Model) -> bytes:
    """Synthetic weights attenuate the inputs in each layer of a deep model, and pretrained ones do not."""
    weights = {
        name: np.where(array == 0, _create_probe_array(name, array, True), array)
        for name, array in model.export_weights(model.create_state()).items()
    }
    ensemble, weights = specification.ensemble, _copy_aligned(weights)
    return blake3(_compute_probe_logits(model, weights, ensemble, has_mean_weights(model, ensemble))).digest()


def _compute_probe_logits(model: Model, weights: Weights, ensemble: EnsembleConfig, is_folded: bool = False) -> bytes:
    """A plug-in may refuse the inputs or the weights. That result is NaN, and is compared like any other."""
    logits = np.full(get_logit_shape(ensemble, len(_PROBE_TEXTS)), np.nan, "<f8")
    with contextlib.suppress(Exception), np.errstate(all="ignore"):
        inputs = _create_probe_inputs(ensemble)
        logits[:] = fold_weights(model, weights)(inputs) if is_folded else model.compute_logits(weights, inputs)
    logits[np.isnan(logits)] = np.nan  # NaN has many encodings.
    return logits.tobytes()


def _create_probe_labels(ensemble: EnsembleConfig) -> Labels:
    labels = (np.indices(get_logit_shape(ensemble, len(_PROBE_TEXTS))).sum(axis=0) % 2).astype(np.int8)
    return Targets(labels, np.ones(len(labels), np.float32)) if ensemble.label_names else labels


def _create_probe_inputs(ensemble: EnsembleConfig) -> Inputs:
    if not (feature_count := ensemble.feature_count or ensemble.extra_feature_count):
        return pack_texts(_PROBE_TEXTS)
    features = _create_probe_array("features", np.zeros((len(_PROBE_TEXTS), feature_count), np.float32), True)
    features = _copy_aligned({"features": 8 * features}, is_writable=True)["features"]
    if ensemble.feature_count:
        return features
    return TextsWithFeatures(pack_texts(_PROBE_TEXTS), features, np.ones(len(features), np.bool_))


def _create_probe_array(name: str, template: Array, is_signed: bool) -> Array:
    _fill_probe_array(name, array := template.copy(), is_signed)
    return array


def _fill_probe_array(name: str, array: Array, is_signed: bool) -> None:
    """Floats are multiples of 1/64, so a model that rounds to fixed point keeps its exact sums.

    An integer may be an index or a size, so it changes only from 0 to 1.
    """
    noise = np.frombuffer(blake3(name.encode()).digest(array.size), np.int8).reshape(array.shape)
    if array.dtype.kind != "f":
        array[...] = np.where(array == 0, noise & 1, array)
    else:
        array[...] = (noise >> 5) | 1 if is_signed else (noise & 3) + 1
        array /= 64


def _copy_aligned(arrays: Weights, is_writable: bool = False) -> Weights:
    """BLAS rounds by the alignment of its arguments, which the allocator would vary between processes."""
    parts = list_encoded_parts(arrays)
    memory = mmap.mmap(-1, sum(map(len, parts)), mmap.MAP_PRIVATE)
    for part in parts:
        memory.write(part)
    return decode_weights(memoryview(memory) if is_writable else memoryview(memory).toreadonly())
