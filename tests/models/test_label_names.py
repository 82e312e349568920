"""The model interface of ensembles with `label_names`."""

import numpy as np
import pytest
from msgspec.structs import replace

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import count_inputs, pack_records, select_inputs, take_inputs, unpack_records
from expunge.models.conformance import CHECKS, create_slices, train_slices
from expunge.models.ensemble import create_ensemble
from expunge.models.fingerprints import compute_fingerprint
from expunge.models.registry import load_model
from expunge.models.weights import decode_weights, encode_weights
from expunge.training.slice_training import join_parts, split_slices

ENSEMBLE = EnsembleConfig(shard_count=4, label_names=("spam", "scam", "abuse"), extra_feature_count=2)


def create_specification(class_name, **settings):
    model = ModelConfig(f"tests.support.label_plug_ins:{class_name}")
    return TrainingSpecification(replace(ENSEMBLE, **settings), model)


@pytest.mark.parametrize("class_name", ["LinearLabelCounts", "StackedLabelCounts"])
def test_plug_in_with_label_names_conforms(class_name):
    specification = create_specification(class_name)
    for name in ("state_update", "predictions", "ensemble"):
        CHECKS[name](specification)
    logits = np.frombuffer(compute_fingerprint(specification, load_model(specification), "training").probe_logits)
    assert len(logits) == 2 * 4 * 3 and np.isfinite(logits).all()


def test_one_logit_for_several_labels_is_refused():
    with pytest.raises(InvalidInputError, match=r"must return the shape \(1, 3\)"):
        CHECKS["state_update"](create_specification("OneLogit"))


def test_plug_in_must_declare_its_support():
    with pytest.raises(InvalidInputError, match="supports_label_names"):
        load_model(TrainingSpecification(ENSEMBLE, ModelConfig("expunge.models.network:NetworkModel")))


@pytest.mark.parametrize("class_name", ["LabelCounts", "LinearLabelCounts", "StackedLabelCounts"])
@pytest.mark.parametrize("voters_per_prediction", [0, 2])
def test_ensemble_scores_each_label(class_name, voters_per_prediction):
    specification = create_specification(class_name, voters_per_prediction=voters_per_prediction)
    model, slices = load_model(specification), create_slices(specification)
    weights, inputs = model.export_weights(train_slices(model, slices[:1])), select_inputs(slices[2][0], 0, 20)
    scores = create_ensemble(specification).replace_voters(dict.fromkeys(range(3), weights)).compute_scores(inputs)
    np.testing.assert_allclose(scores, 1 / (1 + np.exp(-model.compute_logits(weights, inputs))), atol=1e-6)


def test_joined_parts_keep_the_fields_of_each_record():
    inputs, targets = create_slices(create_specification("LabelCounts"))[2]
    erased_rows = np.array([0, 5, 6])
    (buffer,) = join_parts(split_slices(inputs, targets, [0], [0], erased_rows))
    sent_arrays = decode_weights(encode_weights(pack_records(*buffer.get_records())))
    rows = np.delete(np.arange(count_inputs(inputs)), erased_rows)
    expected = pack_records(take_inputs(inputs, rows), targets[rows])
    np.testing.assert_equal(pack_records(*unpack_records(sent_arrays)), expected)
