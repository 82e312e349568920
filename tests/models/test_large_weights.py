"""Weights above the sizes at which a fusion works in chunks, and a probe keeps no weights."""

import numpy as np

from expunge.config import Config, EnsembleConfig, ModelConfig
from expunge.models import fingerprints
from expunge.models.linear_fusion import LinearFusion
from expunge.models.registry import load_model

MODEL = ModelConfig("benchmarks.harness.large_model:LargeLinearModel", options={"megabytes": 1.2})
SPECIFICATION = Config(ensemble=EnsembleConfig(aggregation="mean_logit"), model=MODEL).get_specification()


def test_terms_of_every_chunk_are_the_rounded_weights():
    fusion, weights = LinearFusion(load_model(SPECIFICATION)), np.random.default_rng(0).random(300_000, np.float32)
    fusion.add_terms(accumulators := fusion.create_accumulators(), {"weights": weights}, 1)
    np.testing.assert_array_equal(accumulators["weights"], np.rint(weights.astype(np.float64) * 2**30))


def test_regenerated_probe_weights_give_the_same_logits(monkeypatch):
    model = load_model(SPECIFICATION)
    expected = fingerprints.ModelProbe(SPECIFICATION, model).compute_logits()
    monkeypatch.setattr(fingerprints, "_MAX_KEPT_WEIGHT_BYTES", 0)
    assert fingerprints.ModelProbe(SPECIFICATION, model).compute_logits() == expected
    assert np.isfinite(np.frombuffer(expected)).all()
