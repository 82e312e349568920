import random

import numpy as np
import pyarrow as pa
import pytest

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.data.synthetic import SyntheticData
from expunge.errors import InvalidInputError
from expunge.models.arrow_inputs import get_inputs
from expunge.models.base import pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.fused_ensemble import SummedEnsemble
from expunge.models.incremental import create_row_bitmap, is_incremental
from expunge.models.registry import load_model
from expunge.training.audit import train_records
from tests.support.reference_subword import ReferenceSubwordTrainer, compute_subword_features

WORDS = [f"Word{index}" for index in range(100)] + [
    "ПРИВЕТ,",
    "я",
    "ж",
    "免费",
    "😀!",
    "x" * 40,
    "a.b-c",
    "L",
    "$5",
    "?",
]


def create_specification(shard_count=16, aggregation="count_weighted"):
    return TrainingSpecification(EnsembleConfig(shard_count, aggregation=aggregation), ModelConfig("subword"))


MODEL = load_model(create_specification())


def create_texts(seed, count=400):
    generator = random.Random(seed)
    texts = [" ".join(generator.choices(WORDS, k=generator.randrange(20))) for _ in range(count)]
    texts += ["", "a", "b", "", "ab", "!", "abc", "c d"]
    return texts, np.array(["Word1 " in text for text in texts], np.int8)


def train_state(texts, labels):
    state = MODEL.create_state()
    MODEL.train_slice(state, pack_texts(texts), np.array(labels, np.int8))
    return state


@pytest.fixture(scope="module")
def voters():
    return {seed: MODEL.export_weights(train_state(*create_texts(seed))) for seed in range(4)}


def test_training_equals_reference_trainer():
    texts, labels = create_texts(0)
    # These texts exceed a block, grow in normalization, and make the counts of one 5-gram overflow for each label.
    texts += ["z" * 20_000, "z " * 34_000, "z" * 30_000, "免" * 3000]
    labels = [*labels.tolist(), 0, 1, 0, 1]
    reference = ReferenceSubwordTrainer()
    for text, label in zip(texts, labels, strict=True):
        reference.train_text(text, label)
    expected = np.zeros(MODEL.weight_count, "<f4,<u2,<u2")
    for index, counts in reference.counts.items():
        expected[index] = reference.weights[index], *counts

    state = train_state(texts, labels)

    assert np.array_equal(state["parameters"].ravel(), expected.view(np.uint32))
    assert state["bias"].tolist() == [reference.bias, reference.bias_accumulator]
    assert state["label_totals"].tolist() == reference.label_totals


def test_ranges_skip_records_and_mark_exactly_the_written_rows():
    texts, labels = create_texts(1)
    ranges = np.array([[1, 7], [8, 9], [30, 250], [399, 403]])
    rows = np.concatenate([np.arange(*bounds) for bounds in ranges])
    expected = train_state([texts[row] for row in rows], labels[rows])
    state = MODEL.create_state()
    changed_rows = create_row_bitmap(MODEL, state)

    MODEL.train_ranges(state, pack_texts(texts), labels, ranges[:2], changed_rows)
    MODEL.train_ranges(state, pack_texts(texts), labels, ranges[2:], changed_rows)

    assert is_incremental(MODEL)
    assert all(np.array_equal(state[name], expected[name]) for name in expected)
    assert np.array_equal(np.unpackbits(changed_rows.view(np.uint8), bitorder="little"), state["parameters"].any(1))


@pytest.mark.parametrize(("shard_count", "idf_power"), [(7, 1), (8, 2), (4096, 2)])
def test_scores_follow_formula(shard_count, idf_power, voters):
    weights, negatives, positives, record_counts = (
        sum(voter[name].astype(float) for voter in voters.values())
        for name in ("weights", "negative_counts", "positive_counts", "record_counts")
    )
    share = (positives.sum() + 1) / (positives.sum() + negatives.sum() + 2)
    log_ratio = np.log((positives + 16 * share) / (negatives + 16 * (1 - share))) - np.log(share / (1 - share))
    idf = np.log1p(record_counts.sum() / (1 + negatives + positives))
    offset = 0.25 + record_counts.sum() / len(voters) * shard_count / 1e6
    merged = np.sign(weights) * abs(weights) ** 0.75 * (offset + abs(log_ratio)) * idf**idf_power
    merged *= 0.7 / np.sqrt(np.average(merged**2, weights=negatives))
    texts = create_texts(9, 50)[0]
    expected_logits = np.log((record_counts[1] + 1) / (record_counts[0] + 1)) + [
        merged[2 * words + pairs + ngrams].sum() / np.sqrt(len(words + pairs + ngrams) + 32)
        for words, pairs, ngrams in map(compute_subword_features, texts)
    ]
    scores = create_ensemble(create_specification(shard_count)).replace_voters(voters).compute_scores(pack_texts(texts))
    np.testing.assert_allclose(np.log(scores / (1 - scores)), expected_logits, atol=0.01)


def test_mean_logit_is_the_mean_of_the_voters(voters):
    inputs = pack_texts(create_texts(9, 50)[0])
    mean_logits = np.mean([MODEL.compute_logits(weights, inputs) for weights in voters.values()], axis=0)
    ensemble = create_ensemble(create_specification(aggregation="mean_logit")).replace_voters(voters)
    np.testing.assert_allclose(ensemble.compute_scores(inputs), 1 / (1 + np.exp(-mean_logits)), rtol=1e-7)


def test_dropped_voter_leaves_no_trace_in_scores(voters):
    texts = create_texts(9, 50)[0]
    empty = create_ensemble(create_specification())
    settled = empty.replace_voters(voters)
    expected = empty.replace_voters({3: voters[3], 0: voters[0]})
    expected_scores = [expected.compute_scores(pack_texts([text]))[0] for text in texts]
    assert settled.replace_voters({1: None, 2: None}).compute_scores(pack_texts(texts)).tolist() == expected_scores
    assert settled.compute_scores(pack_texts(texts)).tolist() != expected_scores


def test_obfuscated_text_scores_like_the_original():
    state = train_state(["free money", "see you later", "free lunch"] * 20, [1, 0, 0] * 20)
    ensemble = create_ensemble(create_specification()).replace_voters({0: MODEL.export_weights(state)})
    scores = ensemble.compute_scores(pack_texts(["free money", "fr33 m0ney", "f r e e  m o n e y", "FREE m.0.n.3.y!"]))
    assert len(set(scores.tolist())) == 1
    scores = ensemble.compute_scores(pack_texts(["free money", "freee moneyyy", "see you"]))
    assert (scores >= 0.5).tolist() == [True, True, False]


@pytest.mark.parametrize("text", ["", "free money"])
@pytest.mark.parametrize("label", [0, 1])
def test_records_with_one_label_predict_that_label(label, text):
    weights = MODEL.export_weights(train_state([text], [label]))
    scores = (
        create_ensemble(create_specification()).replace_voters({0: weights}).compute_scores(pack_texts([text, "hi"]))
    )
    assert np.rint(scores).tolist() == [label, label]


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("counts", [0x00000001, 0x7FFF0001, 0x7FFF7FFF])
def test_largest_terms_do_not_overflow_at_4096_shards(counts, sign):
    state = MODEL.create_state()
    state["parameters"][:] = np.float32(sign * 1e30).view(np.uint32), counts
    state["label_totals"][:] = 2**27
    single = create_ensemble(create_specification()).replace_voters({0: MODEL.export_weights(state)})
    ensemble = SummedEnsemble(single.fusion, {name: 4096 * terms for name, terms in single.accumulators.items()}, 4096)
    # "word" has 4 features, whose values sum to 5 / sqrt(4 + 32). Normalization makes every weight 0.7.
    assert ensemble.compute_scores(pack_texts(["word"]))[0] == pytest.approx(1 / (1 + np.exp(-sign * 0.7 * 5 / 6)))


def test_vectors_are_refused(voters):
    with pytest.raises(InvalidInputError, match="the model takes texts"):
        create_ensemble(create_specification()).replace_voters(voters).compute_scores(np.zeros((2, 3), np.float32))


def test_default_threshold_holds_while_voters_drop():
    data = SyntheticData(scale=0.001, seed=0)
    voters = train_records(pa.concat_tables(data.iterate_chunks()), create_specification())
    settled = create_ensemble(create_specification()).replace_voters(voters)
    held_out = data.generate_held_out(30_000)
    labels, inputs = held_out["label"].to_numpy(), get_inputs(held_out)
    settled_recall = np.mean(settled.compute_scores(inputs)[labels == 1] >= 0.5)
    assert settled_recall > 0.5
    for dropped_count in (0, 4, 8):
        is_flagged = settled.replace_voters(dict.fromkeys(range(dropped_count))).compute_scores(inputs) >= 0.5
        assert is_flagged[labels == 1].mean() > 0.9 * settled_recall
        assert is_flagged[labels == 0].mean() < 0.04
