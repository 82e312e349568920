"""`subword` with `label_names`."""

import numpy as np
import pytest
from msgspec.structs import replace

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.base import (
    UNKNOWN_LABEL,
    Targets,
    TextsWithFeatures,
    pack_texts,
    select_inputs,
    take_inputs,
    unpack_texts,
)
from expunge.models.conformance import CHECKS, create_slices, create_targets, train_slices
from expunge.models.ensemble import create_ensemble
from expunge.models.incremental import create_row_bitmap
from expunge.models.registry import load_model

SINGLE = TrainingSpecification(EnsembleConfig(aggregation="count_weighted"), ModelConfig("subword", version=2))


def create_specification(label_count, feature_count=0, **options):
    names = tuple(f"label-{index}" for index in range(label_count))
    ensemble = replace(SINGLE.ensemble, label_names=names, extra_feature_count=feature_count)
    return TrainingSpecification(ensemble, replace(SINGLE.model, options=options))


def train_ensemble(specification, inputs, labels):
    model = load_model(specification)
    return create_ensemble(specification).replace_voters(
        {0: model.export_weights(train_slices(model, [(inputs, labels)]))}
    )


@pytest.mark.parametrize("label_count", [1, 3, 11])
def test_each_label_gets_the_bits_of_a_single_label_model(label_count):
    # There are enough records for sampling, and texts without a word and with more features than one sum takes.
    table, specification = SyntheticData().generate_held_out(12_000), create_specification(label_count)
    inputs = pack_texts([*table["text"].to_pylist(), "", "?!", "ab " * 20_000, "x"])
    labels = create_targets(specification.ensemble, np.append(table["label"], np.int8([1, 0, 1, 0]))).labels
    model, single_model = load_model(specification), load_model(SINGLE)
    state = train_slices(model, [(inputs, Targets(labels, np.ones(len(labels), np.float32)))])
    weights, probe = model.export_weights(state), select_inputs(inputs, len(labels) - 100, len(labels))
    scores = create_ensemble(specification).replace_voters({0: weights, 1: weights}).compute_scores(probe)
    for index in range(label_count):
        rows = np.flatnonzero(labels[:, index] != UNKNOWN_LABEL)
        expected = train_slices(single_model, [(take_inputs(inputs, rows), labels[rows, index])])
        assert np.array_equal(state["rows"][:, index], expected["rows"])
        voter = single_model.export_weights(expected)
        assert np.array_equal(model.compute_logits(weights, probe)[:, index], single_model.compute_logits(voter, probe))
        expected_scores = create_ensemble(SINGLE).replace_voters({0: voter, 1: voter}).compute_scores(probe)
        assert np.array_equal(scores[:, index], expected_scores)


@pytest.mark.parametrize("check", ["state_update", "resumed_run", "predictions"])
def test_model_conforms(check):
    CHECKS[check](create_specification(3, 2, index_bits=14))


def test_ranges_give_the_bits_of_one_call_and_mark_each_changed_row():
    model = load_model(specification := create_specification(3, 2, index_bits=14))
    inputs, targets = create_slices(specification)[-1]
    state, rows = model.create_state(), np.r_[0:7, 9:10, 50:300]
    model.train_ranges(
        state, inputs, targets, np.array([[0, 7], [9, 10], [50, 300]]), marks := create_row_bitmap(model, state)
    )
    np.testing.assert_equal(state, train_slices(model, [(take_inputs(inputs, rows), targets[rows])]))
    assert np.array_equal(np.unpackbits(marks.view(np.uint8), bitorder="little"), state["rows"].any(axis=1))


def test_label_that_no_record_states_flags_nothing():
    specification, inputs = create_specification(2), pack_texts(["free money", "lunch today"])
    targets = Targets(np.int8([[1, UNKNOWN_LABEL], [0, UNKNOWN_LABEL]]), np.ones(2, np.float32))
    scores = train_ensemble(specification, inputs, targets).compute_scores(inputs)
    assert scores[0, 0] > scores[1, 0] and (scores[:, 1] < 1e-9).all()


@pytest.mark.parametrize("heavy_label", [0, 1])
def test_heavier_records_decide_a_contradiction(heavy_label):
    background = unpack_texts(get_inputs(SyntheticData().generate_held_out(400)))
    labels = np.arange(600, dtype=np.int8) % 2
    inputs = pack_texts([*background, *["claim your prize today"] * 200])
    record_weights = np.where((np.arange(600) >= 400) & (labels == heavy_label), 4, 1).astype(np.float32)
    ensembles = [
        train_ensemble(create_specification(1), inputs, Targets(labels[:, None], weights))
        for weights in (record_weights, np.ones(600, np.float32))
    ]
    weighted, plain = (ensemble.compute_scores(pack_texts(["claim your prize today"])).item() for ensemble in ensembles)
    assert weighted > plain if heavy_label else weighted < plain


def test_features_separate_equal_texts():
    texts = get_inputs(SyntheticData().generate_held_out(3000))
    generator = np.random.default_rng(0)
    features = generator.lognormal(3, 2, (3000, 3)).astype(np.float32)
    labels = (features[:, 1:2] < 2).astype(np.int8)
    inputs = TextsWithFeatures(texts, features, np.ones(3000, np.bool_))
    ensemble = train_ensemble(create_specification(1, 3), inputs, Targets(labels, np.ones(3000, np.float32)))
    probe = TextsWithFeatures(
        pack_texts(["see you at lunch"] * 3),
        np.float32([[9, 1.2, 9], [0, 0, 0], [9, 30, 9]]),
        np.array([True, False, True]),
    )
    new_account, unknown, old_account = ensemble.compute_scores(probe)[:, 0]
    assert new_account > unknown > old_account


def test_other_aggregation_is_refused():
    specification = create_specification(2)
    with pytest.raises(InvalidInputError, match="count_weighted"):
        load_model(replace(specification, ensemble=replace(specification.ensemble, aggregation="mean_logit")))
