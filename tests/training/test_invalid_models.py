"""Invalid weights are never published, and a retrain from nothing repairs a model that differs from its audit."""

import math

import pytest
from msgspec.structs import replace

from expunge.errors import InvalidInputError
from expunge.models.logistic import LogisticModel
from expunge.training import jobs, training_state


class FixedBiasModel(LogisticModel):
    def __init__(self, specification, bias):
        super().__init__(specification)
        self.bias = bias

    def train_slice(self, state, inputs, labels):
        super().train_slice(state, inputs, labels)
        state["bias"][0] = self.bias


@pytest.mark.parametrize("bias", [math.nan, math.inf, -math.inf, 1e308, -1e30, 1e7])
def test_invalid_bias_is_not_published_and_its_checkpoints_are_not_resumed(shard, bias):
    shard.erase(erasure=["s1-u1"])
    with pytest.raises(InvalidInputError, match="not published"):
        shard.train(model=FixedBiasModel(shard.specification, bias), progress_interval_seconds=0)
    assert [key for key in shard.objects.data if "model" in key] == [shard.model.reference.key]
    shard.train()
    assert shard.audit().computed_digest == shard.model.weights_digest


def test_invalid_model_of_the_first_release_fails_its_audit(shard, monkeypatch):
    model = FixedBiasModel(shard.specification, 1e30)
    shard.erase(erasure=["s0-u1"])
    with monkeypatch.context() as patch:
        patch.setattr(training_state, "find_weights_error", lambda *arguments: None)
        shard.train(model=model)
    outcome = shard.audit(model=model)
    assert outcome.served_digest != outcome.computed_digest
    assert "logit" in outcome.note


def test_job_that_ignores_checkpoints_repairs_a_wrong_checkpoint(shard):
    shard.erase(erasure=["s1-u1"])
    shard.train(model=FixedBiasModel(shard.specification, 3))
    expected_digest = shard.audit().computed_digest
    assert shard.train().model.weights_digest != expected_digest
    job = shard.create_job("train")
    job = replace(job, snapshot=replace(job.snapshot, ignores_checkpoints=True))
    report = jobs.run_job(shard.create_context(job))
    assert report.model.weights_digest == expected_digest
    shard.manifest = report.manifest
    assert shard.train().model.weights_digest == expected_digest
