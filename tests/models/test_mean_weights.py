"""The aggregation `mean_weights`, and the base that a model gets."""

import contextlib
import importlib.util
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.errors import InvalidInputError, ObjectUnavailableError
from expunge.models import bases
from expunge.models.base import pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.file_digests import compute_path_digest
from expunge.models.fingerprints import compute_fingerprint
from expunge.models.registry import find_model_version, load_model
from expunge.models.validation import find_weights_error
from expunge.storage import base_files
from tests.support.base_plug_ins import MODEL_NAME, write_base

ENSEMBLE = EnsembleConfig(aggregation="mean_weights")


@pytest.fixture
def specification(tmp_path):
    return TrainingSpecification(ENSEMBLE, ModelConfig(MODEL_NAME, {"base": str(write_base(tmp_path / "base", 0.5))}))


def test_mean_is_folded_once_for_each_version_and_a_dropped_voter_leaves_no_bit(specification):
    model, inputs = load_model(specification), pack_texts(["ab"])
    voters = {index: {"slope": np.float32([slope])} for index, slope in enumerate([1 / 3, 0.25, 2.75])}
    ensemble = create_ensemble(specification, model).replace_voters(voters).replace_voters({0: None})
    scores = [ensemble.compute_scores(inputs)[0] for _ in range(3)]
    assert model.fold_count == 2
    assert scores == [pytest.approx(1 / (1 + np.exp(-np.tanh(1.5))))] * 3
    del voters[0]
    assert create_ensemble(specification).replace_voters(voters).compute_scores(inputs)[0] == scores[0]


def test_weights_that_the_sums_cannot_hold_are_refused(specification):
    model = load_model(specification)
    assert "exceeds" in find_weights_error(model, {"slope": np.float32([2**21])}, ENSEMBLE)
    assert "initial layout" in find_weights_error(model, {"slope": np.float32([1, 1])}, ENSEMBLE)


@pytest.mark.parametrize(
    ("ensemble", "model", "expected_text"),
    [
        (ENSEMBLE, ModelConfig("network"), "works only with"),
        (EnsembleConfig(), ModelConfig("logistic", device="cuda"), "one thread of a CPU"),
        (EnsembleConfig(), ModelConfig("transformer", {"base": "/base"}, device="cuda"), "trains on CPUs"),
        (EnsembleConfig(), ModelConfig("logistic", base_digest=64 * "0"), "loads no base"),
        (ENSEMBLE, ModelConfig(MODEL_NAME, {"base": 3}), "must be a hub name or a directory"),
        (ENSEMBLE, ModelConfig(MODEL_NAME, {"base": "./absent"}), "is no directory"),
    ],
)
def test_invalid_settings_are_refused(ensemble, model, expected_text):
    with pytest.raises(InvalidInputError, match=expected_text):
        load_model(TrainingSpecification(ensemble, model))


def test_source_with_another_digest_is_refused_and_the_version_needs_no_base(specification):
    specification = replace(specification, model=replace(specification.model, base_digest=64 * "0"))
    with pytest.raises(InvalidInputError, match="has SHA-256"):
        load_model(specification)
    assert find_model_version(specification) == "1"


def test_process_of_a_cluster_reads_only_an_intact_stored_base(specification, tmp_path, monkeypatch):
    store = tmp_path / "store"
    monkeypatch.setattr(base_files, "PART_BYTES", 4)
    monkeypatch.setattr(bases, "BASE_TIMEOUT_SECONDS", 0)
    monkeypatch.setenv("EXPUNGE_BASE_STORE", str(store))
    digest = base_files.import_base(store, specification.model)
    assert digest == compute_path_digest(tmp_path / "base").hex()
    pinned = replace(specification, model=replace(specification.model, base_digest=digest))
    write_base(store / digest, 9)
    with pytest.raises(InvalidInputError, match="no node has supplied"):
        load_model(pinned)
    base_files.import_base(store, pinned.model)
    write_base(tmp_path / "base", 9)
    assert load_model(pinned).scale == 0.5


@pytest.mark.parametrize("parts", [[b'[["a", 1]]', b"x"], [b'[["../a", 1]]'], [b"[]"], [b"\xff"]])
def test_invalid_copy_never_gets_the_name_of_a_base(tmp_path, parts):
    writer = base_files.BaseWriter(tmp_path / "store", 64 * "0")
    with contextlib.closing(writer), pytest.raises(ObjectUnavailableError):
        for data in parts:
            writer.add_part(data)
    assert list(tmp_path.rglob("*")) == [tmp_path / "store"]


def test_slot_that_cannot_train_has_no_fingerprint(specification, monkeypatch):
    model = load_model(specification)
    monkeypatch.setattr(model, "train_slice", lambda *arguments: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        compute_fingerprint(specification, model, "training")


def test_transformer_without_its_library_names_the_extra(monkeypatch):
    monkeypatch.setattr(importlib.util, "find_spec", lambda name: None)
    with pytest.raises(InvalidInputError, match=r"expunge\[torch\]"):
        find_model_version(TrainingSpecification(ENSEMBLE, ModelConfig("transformer", {"base": "owner/name"})))


def test_roles_import_nothing_of_the_extra():
    roles = ("controller", "gateway", "predictor", "reducer", "store", "trainer", "worker")
    imports = ", ".join(["sys", "expunge.cluster.supervisor", *(f"expunge.services.{role}.server" for role in roles)])
    code = f"import {imports}; assert not {{'torch', 'tokenizers', 'huggingface_hub'}} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
