"""The arithmetic of version 1. test_subword.py has the behavior that both versions share."""

import numpy as np
import pytest

from expunge.models.base import pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.fused_ensemble import SummedEnsemble
from expunge.models.registry import load_model
from tests.support.reference_subword import ReferenceSubwordTrainerV1, compute_subword_features
from tests.support.subword import create_specification, create_texts, train_state, train_voters

MODEL = load_model(create_specification(1))


def test_training_equals_reference_trainer():
    texts, labels = create_texts(0)
    # These texts exceed a block, grow in normalization, and make the counts of one 5-gram overflow for each label.
    texts += ["z" * 20_000, "z " * 34_000, "z" * 30_000, "免" * 3000]
    labels = [*labels.tolist(), 0, 1, 0, 1]
    reference = ReferenceSubwordTrainerV1()
    for text, label in zip(texts, labels, strict=True):
        reference.train_text(text, label)
    expected = np.zeros(MODEL.weight_count, "<f4,<u2,<u2")
    for index, counts in reference.counts.items():
        expected[index] = reference.weights[index], *counts

    state = train_state(MODEL, texts, labels)

    assert np.array_equal(state["parameters"].ravel(), expected.view(np.uint32))
    assert state["bias"].tolist() == [reference.bias, reference.bias_accumulator]
    assert state["label_totals"].tolist() == reference.label_totals


@pytest.mark.parametrize(("shard_count", "idf_power"), [(7, 1), (8, 2), (4096, 2)])
def test_scores_follow_formula(shard_count, idf_power):
    voters = train_voters(1)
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
    scores = (
        create_ensemble(create_specification(1, shard_count)).replace_voters(voters).compute_scores(pack_texts(texts))
    )
    np.testing.assert_allclose(np.log(scores / (1 - scores)), expected_logits, atol=0.01)


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("counts", [0x00000001, 0x7FFF0001, 0x7FFF7FFF])
def test_largest_terms_do_not_overflow_at_4096_shards(counts, sign):
    state = MODEL.create_state()
    state["parameters"][:] = np.float32(sign * 1e30).view(np.uint32), counts
    state["label_totals"][:] = 2**27
    single = create_ensemble(create_specification(1)).replace_voters({0: MODEL.export_weights(state)})
    ensemble = SummedEnsemble(single.fusion, {name: 4096 * terms for name, terms in single.accumulators.items()}, 4096)
    # "word" has 4 features, whose values sum to 5 / sqrt(4 + 32). Normalization makes every weight 0.7.
    assert ensemble.compute_scores(pack_texts(["word"]))[0] == pytest.approx(1 / (1 + np.exp(-sign * 0.7 * 5 / 6)))
