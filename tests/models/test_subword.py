"""The behavior that both versions of `subword` share."""

import numpy as np
import pyarrow as pa
import pytest

from expunge.errors import InvalidInputError
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.base import pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.incremental import create_row_bitmap, is_incremental
from expunge.models.registry import load_model
from expunge.training.audit import train_records
from tests.support.subword import create_specification, create_texts, train_state, train_voters


@pytest.fixture(params=[1, 2])
def version(request):
    return request.param


@pytest.fixture
def model(version):
    return load_model(create_specification(version))


def test_ranges_skip_records_and_mark_exactly_the_written_rows(model):
    texts, labels = create_texts(1)
    ranges = np.array([[1, 7], [8, 9], [30, 250], [399, 403]])
    rows = np.concatenate([np.arange(*bounds) for bounds in ranges])
    expected = train_state(model, [texts[row] for row in rows], labels[rows])
    state = model.create_state()
    changed_rows = create_row_bitmap(model, state)

    model.train_ranges(state, pack_texts(texts), labels, ranges[:2], changed_rows)
    model.train_ranges(state, pack_texts(texts), labels, ranges[2:], changed_rows)

    is_written = state[model.sparse_array_names[0]].reshape(model.weight_count, -1).any(1)
    assert is_incremental(model)
    assert all(np.array_equal(state[name], expected[name]) for name in expected)
    assert np.array_equal(np.unpackbits(changed_rows.view(np.uint8), bitorder="little"), is_written)


def test_mean_logit_is_the_mean_of_the_voters(version, model):
    voters = train_voters(version)
    inputs = pack_texts(create_texts(9, 50)[0])
    mean_logits = np.mean([model.compute_logits(weights, inputs) for weights in voters.values()], axis=0)
    ensemble = create_ensemble(create_specification(version, aggregation="mean_logit")).replace_voters(voters)
    np.testing.assert_allclose(ensemble.compute_scores(inputs), 1 / (1 + np.exp(-mean_logits)), rtol=1e-7)


def test_dropped_voter_leaves_no_trace_in_scores(version):
    voters = train_voters(version)
    texts = create_texts(9, 50)[0]
    empty = create_ensemble(create_specification(version))
    settled = empty.replace_voters(voters)
    expected = empty.replace_voters({3: voters[3], 0: voters[0]})
    expected_scores = [expected.compute_scores(pack_texts([text]))[0] for text in texts]
    assert settled.replace_voters({1: None, 2: None}).compute_scores(pack_texts(texts)).tolist() == expected_scores
    assert settled.compute_scores(pack_texts(texts)).tolist() != expected_scores


def test_obfuscated_text_scores_like_the_original(version, model):
    state = train_state(model, ["free money", "see you later", "free lunch"] * 20, [1, 0, 0] * 20)
    ensemble = create_ensemble(create_specification(version)).replace_voters({0: model.export_weights(state)})
    scores = ensemble.compute_scores(pack_texts(["free money", "fr33 m0ney", "f r e e  m o n e y", "FREE m.0.n.3.y!"]))
    assert len(set(scores.tolist())) == 1
    scores = ensemble.compute_scores(pack_texts(["free money", "freee moneyyy", "see you"]))
    assert (scores >= 0.5).tolist() == [True, True, False]


@pytest.mark.parametrize("text", ["", "free money"])
@pytest.mark.parametrize("label", [0, 1])
def test_records_with_one_label_predict_that_label(label, text, version, model):
    weights = model.export_weights(train_state(model, [text], [label]))
    scores = (
        create_ensemble(create_specification(version))
        .replace_voters({0: weights})
        .compute_scores(pack_texts([text, "hi"]))
    )
    assert np.rint(scores).tolist() == [label, label]


def test_vectors_are_refused(version):
    voters = train_voters(version)
    with pytest.raises(InvalidInputError, match="the model takes texts"):
        create_ensemble(create_specification(version)).replace_voters(voters).compute_scores(
            np.zeros((2, 3), np.float32)
        )


def test_default_threshold_holds_while_voters_drop(version):
    data = SyntheticData(scale=0.001, seed=0)
    voters = train_records(pa.concat_tables(data.iterate_chunks()), create_specification(version))
    settled = create_ensemble(create_specification(version)).replace_voters(voters)
    held_out = data.generate_held_out(30_000)
    labels, inputs = held_out["label"].to_numpy(), get_inputs(held_out)
    settled_recall = np.mean(settled.compute_scores(inputs)[labels == 1] >= 0.5)
    assert settled_recall > 0.5
    for dropped_count in (0, 4, 8):
        is_flagged = settled.replace_voters(dict.fromkeys(range(dropped_count))).compute_scores(inputs) >= 0.5
        assert is_flagged[labels == 1].mean() > 0.9 * settled_recall
        assert is_flagged[labels == 0].mean() < 0.04
