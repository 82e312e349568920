"""The arithmetic of version 2, and the misclassifications of version 1 that it fixes."""

import random
import string
import unicodedata

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from expunge.data.records.schema import validate_records
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.base import pack_texts
from expunge.models.character_table import SKELETON_TABLE
from expunge.models.ensemble import create_ensemble
from expunge.models.fused_ensemble import SummedEnsemble
from expunge.models.incremental import create_row_bitmap
from expunge.models.kernels.feature_codes import CODE_COUNTS, CODE_WEIGHTS
from expunge.models.kernels.subword_text import create_subword_workspaces, list_block_features
from expunge.models.kernels.text import MAX_BLOCK_TEXTS
from expunge.models.metrics import compute_metrics
from expunge.models.registry import load_model
from expunge.models.weights import encode_weights
from expunge.training.audit import train_records
from tests.support.reference_subword import ReferenceSubwordTrainer, list_distinct_features, list_features
from tests.support.subword import create_specification, create_texts, train_state, train_voters

pytestmark = pytest.mark.xdist_group("subword_v2")

SPECIFICATION = create_specification(2)
MODEL = load_model(SPECIFICATION)
RANDOM_WEIGHTS = np.random.default_rng(0).integers(-(2**20), 2**20, MODEL.weight_count, np.int32)


def fingerprint_texts(texts):
    """Return a number for each text, which differs between texts with different features."""
    return MODEL.evaluate_inputs(RANDOM_WEIGHTS, 1.0, 0.0, False, pack_texts(texts)).tolist()


def train_ensemble(table):
    return create_ensemble(SPECIFICATION).replace_voters(train_records(table, SPECIFICATION))


@pytest.fixture(scope="module")
def ensemble():
    return train_ensemble(pa.concat_tables(SyntheticData(scale=0.0004, seed=0).iterate_chunks()))


def test_plain_number_is_not_read_as_a_word():
    state = train_state(MODEL, ["you ass", "see you in room 12", "kiss my ass", "meet me later"] * 20, [1, 0] * 40)
    ensemble = create_ensemble(SPECIFICATION).replace_voters({0: MODEL.export_weights(state)})
    texts = ["455", "room 455", "$455", "4 5 5", "a55", "@$$", "4 s 5"]
    assert (ensemble.compute_scores(pack_texts(texts)) >= 0.5).tolist() == [False] * 4 + [True] * 3


@pytest.mark.parametrize("separator", ["", " "])
def test_repetition_of_unseen_character_is_not_flagged(separator, ensemble):
    characters = list(map(chr, range(0x1F300, 0x1F600)))
    few_scores, many_scores = (
        ensemble.compute_scores(pack_texts([(character + separator) * count for character in characters]))
        for count in (3, 30)
    )
    assert np.mean(many_scores >= 0.5) < 0.02
    assert many_scores.tolist() == few_scores.tolist()


def test_every_character_has_the_features_of_its_decomposition():
    # This range omits the composed characters that were added after Unicode 14. No decomposition ever changes.
    characters = [chr(code) for code in range(0x11380) if not 0x105C0 <= code < 0x10600]
    texts = [f"ab{character}cd" for character in characters if unicodedata.normalize("NFD", character) != character]
    assert len(texts) > 12_000
    assert fingerprint_texts(texts) == fingerprint_texts([unicodedata.normalize("NFD", text) for text in texts])


@pytest.mark.parametrize(
    "text",
    [
        "çlåím thé frèé bönüs",
        unicodedata.normalize("NFD", "çlåím thé frèé bönüs"),
        "сlаіm thе frее bоnuѕ",  # Cyrillic lookalikes
        "CLΑΙΜ ΤΗΕ FRΕΕ ΒΟΝUS",  # Greek lookalikes
        "ᴄʟᴀɪᴍ ᴛʜᴇ ꜰʀᴇᴇ ʙᴏɴᴜꜱ",
        "🅲🅻🅰🅸🅼 🆃🅷🅴 🅕🅡🅔🅔 ⓑⓞⓝⓤⓢ",
        "cłaim the ƒree bønus",
        "".join(f"{character}\u0336" for character in "claim the free bonus"),
        "cl\U000e0041aim th\U000e0100e fr\u3164ee\u2800bonus",  # Invisible characters
    ],
)
def test_styled_text_has_the_features_of_the_plain_one(text):
    assert fingerprint_texts([text]) == fingerprint_texts(["claim the free bonus"])


@pytest.mark.parametrize(
    "texts",
    [("バカ", "ハカ"), ("바보", "바부"), ("дом", "том"), ("काम", "कम"), ("ดี", "ดู"), ("$5", "55"), ("ab™", "abtm")],
)
def test_different_words_keep_different_features(texts):
    assert len(set(fingerprint_texts(texts))) == 2


def test_copies_of_a_few_spam_texts_do_not_hide_other_abuse():
    generator = random.Random(0)
    common_words, abusive_words, spam_words = (
        ["".join(generator.choices(string.ascii_lowercase, k=generator.randrange(3, 9))) for _ in range(count)]
        for count in (3000, 50, 2000)
    )
    cumulative_weights = np.cumsum(1 / np.arange(1, 3001)).tolist()
    labels = [int(generator.random() < 0.1) for _ in range(30_000)]
    texts = [
        " ".join(
            generator.choices(common_words, cum_weights=cumulative_weights, k=generator.randrange(3, 50))
            + generator.choices(abusive_words, k=label or int(generator.random() < 0.01))
        )
        for label in labels
    ]

    def measure_recall(spam_texts):
        columns = {"text": texts[10_000:] + spam_texts, "label": labels[10_000:] + [1] * len(spam_texts)}
        table = pa.table(columns | {"user_id": list(map(str, range(len(columns["text"]))))})
        ensemble = train_ensemble(validate_records(table, SPECIFICATION.ensemble))
        scores = ensemble.compute_scores(pack_texts(texts[:10_000]))
        return compute_metrics(labels[:10_000], scores).recall_at_1_percent_fpr

    spam_texts = [" ".join(generator.choices(spam_words, k=25)) for _ in range(100)]
    assert measure_recall(spam_texts * 90) > 0.9 * measure_recall([]) > 0.8


def test_campaign_in_the_last_slice_is_flagged():
    data = SyntheticData(scale=0.0004, seed=0)
    campaign, held_out = data.generate_campaign(600), data.generate_held_out(20_000)
    ensemble = train_ensemble(pa.concat_tables([*data.iterate_chunks(), campaign.records]))
    metrics = compute_metrics(held_out["label"], ensemble.compute_scores(get_inputs(held_out)))
    scores = ensemble.compute_scores(get_inputs(campaign.held_out))
    assert np.mean(scores >= metrics.threshold_at_1_percent_fpr) > 0.75


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.lists(st.text() | st.text("aL@$150 .é世я", max_size=200), min_size=1, max_size=20))
def test_logits_equal_reference(texts):
    expected = [
        sum(value * int(RANDOM_WEIGHTS[index]) for index, value in features.items()) / np.sqrt(len(features) + 12)
        for features in map(list_distinct_features, texts)
    ]
    assert fingerprint_texts(texts) == pytest.approx(expected, rel=1e-12)


def test_letters_are_joined_at_every_position_of_a_chunk():
    generator = random.Random(0)
    tokens = ["a", "b", "5", "$", "я", "ab", "яa", "世", "x" * 8, "y" * 16, "z" * 17]
    gaps = ["", " ", " ", " ", ".", "  ", " - ", " " * 63, " " * 64, "." * 130]
    texts = [
        "".join(generator.choice(gaps) + generator.choice(tokens) for _ in range(generator.randrange(12)))
        + generator.choice(gaps)
        for _ in range(3000)
    ]
    labels = [int(generator.random() < 0.1) for _ in texts]
    reference, state = ReferenceSubwordTrainer(0.9, 10**6), MODEL.create_state()
    for text, label in zip(texts, labels, strict=True):
        reference.train_text(text, label)
    state["record_counts"][0] = 10**6

    MODEL.train_slice(state, pack_texts(texts), np.array(labels, np.int8))

    weights = {index: int(state["rows"][index]) >> 16 for index in np.flatnonzero(state["rows"]).tolist()}
    assert weights == {index: reference.weights[index] for index in reference.counts}
    assert state["bias"].tolist() == [reference.bias, reference.bias_accumulator]


@pytest.mark.parametrize("earlier_negative_count", [0, 3900, 10**6])
def test_training_equals_reference_trainer(earlier_negative_count):
    texts, labels = create_texts(0)
    # These texts exceed a block, and grow in normalization.
    texts += ["z" * 20_000, "z " * 34_000, "1" * 9000 + "z", "免" * 3000, "が" * 3000]
    labels = [*labels.tolist(), 0, 1, 0, 1, 0]
    reference = ReferenceSubwordTrainer(0.9, earlier_negative_count)
    for text, label in zip(texts, labels, strict=True):
        reference.train_text(text, label)
    expected = np.zeros(MODEL.weight_count, "<u2,<i2")
    for index, count in reference.counts.items():
        expected[index] = count, reference.weights[index]

    state = MODEL.create_state()
    state["record_counts"][0] = earlier_negative_count

    MODEL.train_slice(state, pack_texts(texts), np.array(labels, np.int8))

    assert (reference.omitted_count > 0) == (earlier_negative_count > 0)
    assert np.array_equal(state["rows"], expected.view(np.int32))
    assert state["bias"].tolist() == [reference.bias, reference.bias_accumulator]
    assert state["record_counts"].tolist() == [earlier_negative_count + labels.count(0), labels.count(1)]


@pytest.mark.parametrize(("label", "weight"), [(1, 2**15 - 1), (0, 1 - 2**15)])
def test_weights_and_counts_saturate(label, weight):
    state = MODEL.create_state()
    state["rows"][:] = weight << 16 | 2**16 - 3
    expected = state["rows"].copy()
    expected[list(list_distinct_features("free money"))] += 1
    state["bias"][0] = -weight
    MODEL.train_slice(state, pack_texts(["free money"] * 3), np.full(3, label, np.int8))
    assert np.array_equal(state["rows"], expected)


def test_large_call_marks_every_written_row():
    texts, labels = create_texts(0, 3000)
    state = MODEL.create_state()
    changed_rows = create_row_bitmap(MODEL, state)
    MODEL.train_ranges(state, pack_texts(texts), labels, np.array([[0, len(texts)]]), changed_rows)
    assert np.unpackbits(changed_rows.view(np.uint8), bitorder="little")[state["rows"] != 0].all()


def test_export_rounds_to_the_nearest_levels_in_one_byte():
    state = MODEL.create_state()
    weights, counts = np.arange(MODEL.weight_count) % 65535 - 32767, np.arange(MODEL.weight_count) * 7 % 65534 + 1
    state["rows"][:] = weights << 16 | counts
    exported = MODEL.export_weights(state)
    for values, levels in [(weights, CODE_WEIGHTS), (counts, CODE_COUNTS)]:
        expected_errors = abs(values[:, np.newaxis] - np.unique(levels)).min(1)
        assert np.array_equal(abs(levels[exported["codes"]] - values), expected_errors)
    assert len(encode_weights(exported)) < MODEL.weight_count + 1024


def test_scores_follow_formula():
    voters = train_voters(2)
    weights, counts = (
        sum(levels[voter["codes"]] for voter in voters.values()) for levels in (CODE_WEIGHTS, CODE_COUNTS)
    )
    negative_count, positive_count = sum(voter["record_counts"] for voter in voters.values())
    merged = (
        weights * (counts / 32 + np.where(weights < 0, 16, 10) * len(voters)) / (counts / 32 + 8 * len(voters) / 16)
    )
    merged *= 0.5 / np.sqrt(np.average(merged**2, weights=counts))
    bias = 0.3 * np.log((positive_count + 1) / (negative_count + 1))
    margin = 0.13 + 0.7 * max(np.average(merged, weights=counts), -0.15)
    bias -= margin * np.sqrt(counts.sum() / (32 * negative_count + positive_count))
    merged = merged.clip(-12, 12)
    texts = create_texts(9, 50)[0]
    expected_logits = [
        bias + sum(value * merged[index] for index, value in features.items()) / np.sqrt(len(features) + 12)
        for features in map(list_distinct_features, texts)
    ]
    scores = create_ensemble(SPECIFICATION).replace_voters(voters).compute_scores(pack_texts(texts))
    np.testing.assert_allclose(np.log(scores / (1 - scores)), expected_logits, atol=0.02)


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("count", [1, 2**16 - 2])
def test_largest_terms_do_not_overflow_at_4096_shards(count, sign):
    state = MODEL.create_state()
    state["rows"][:] = sign * (2**15 - 1) << 16 | count
    state["record_counts"][:] = 2**40
    single = create_ensemble(SPECIFICATION).replace_voters({0: MODEL.export_weights(state)})
    ensemble = SummedEnsemble(single.fusion, {name: 4096 * terms for name, terms in single.accumulators.items()}, 4096)
    # "word" has 3 features, whose values sum to 4 / sqrt(3 + 12). Normalization makes every weight 0.5.
    expected_score = 1 / (1 + np.exp(-sign * 0.5 * 4 / np.sqrt(15)))
    assert ensemble.compute_scores(pack_texts(["word"]))[0] == pytest.approx(expected_score, abs=0.01)


@pytest.mark.parametrize(
    "texts", [[""] * 300, ["a"] * 300, ["ab"] * 300, ["が" * 5000], ["ab " * 1365, "각" * 9000], ["½" * 2000] * 3]
)
def test_features_stay_within_their_buffers(texts):
    inputs = pack_texts(texts)
    guarded_buffers = [
        [np.full(len(array) + 512, 77, array.dtype) for array in workspace]
        for workspace in create_subword_workspaces(inputs.offsets)
    ]
    workspaces = [tuple(array[:-512] for array in arrays) for arrays in guarded_buffers]
    spans, first_row = np.empty((MAX_BLOCK_TEXTS, 3), np.int64), 0
    while first_row < len(texts):
        text_count = list_block_features(*inputs, SKELETON_TABLE, first_row, *workspaces, spans)
        for text, (start, _, end) in zip(texts[first_row:], spans[:text_count], strict=False):
            assert workspaces[1][0][start:end].tolist() == [index for index, _ in list_features(text)]
        first_row += text_count
    assert all((array[-512:] == 77).all() for arrays in guarded_buffers for array in arrays)
