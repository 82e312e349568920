import json
import os
import platform
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models import bases
from expunge.models.base import Targets, TextsWithFeatures, pack_texts
from expunge.models.context import ModelContext
from expunge.models.ensemble import create_ensemble
from expunge.models.file_digests import compute_path_digest
from expunge.models.fingerprints import ModelProbe
from expunge.models.fused_ensemble import FusedEnsemble
from expunge.models.linear_fusion import LinearFusion
from expunge.models.metrics import compute_metrics
from expunge.models.registry import load_model
from expunge.models.transformer.model import TransformerModel
from expunge.models.weights import compute_weights_digest, decode_weights, encode_weights
from tests.support.tiny_encoders import create_texts, create_transformer

pytestmark = pytest.mark.xdist_group("transformer")

DIGEST_SCRIPT = """
import sys
from expunge.models.base import pack_texts
from expunge.models.weights import compute_weights_digest
from tests.support.tiny_encoders import create_texts, create_transformer

model, (texts, labels) = create_transformer(sys.argv[1]), create_texts(60)
state = model.create_state()
model.train_slice(state, pack_texts(texts), labels)
logits = model.compute_logits(model.export_weights(state), pack_texts(texts))
assert "torch" not in sys.modules
print(compute_weights_digest(state | {"logits": logits}).hex())
"""
# If a change alters this after a release, raise the model's `version`: stored checkpoints no longer apply.
EXPECTED_DIGEST = "577955564b310852a4d9efcd20749326c3a6f25656eba4fb0253d8ece750482c"


def train_texts(model, texts, labels, state=None):
    state = state or model.create_state()
    model.train_slice(state, pack_texts(texts), labels)
    return state


def score_shards(model, shards, texts):
    voters = {index: model.export_weights(train_texts(model, *shard)) for index, shard in enumerate(shards)}
    return FusedEnsemble(LinearFusion(model)).replace_voters(voters).compute_scores(pack_texts(texts))


@pytest.mark.parametrize("cpu_name", ["host", "generic"])
def test_weights_and_scores_do_not_depend_on_cpu(base_directory, cpu_name, tmp_path):
    environment = dict(os.environ)
    if cpu_name != "host":
        if platform.machine() != "x86_64":
            pytest.skip("the generic target is tested on x86-64")
        environment |= {"NUMBA_CPU_NAME": cpu_name, "NUMBA_CPU_FEATURES": "", "NUMBA_CACHE_DIR": str(tmp_path)}
    output = subprocess.check_output([sys.executable, "-c", DIGEST_SCRIPT, base_directory], env=environment, text=True)
    assert output.strip() == EXPECTED_DIGEST


def test_run_resumed_with_other_thread_count_equals_straight_run(base_directory):
    texts, labels = create_texts(120)
    model = create_transformer(base_directory, pass_count=2)
    state = train_texts(model, texts[:50], labels[:50])
    checkpoint = {name: array.copy() for name, array in decode_weights(encode_weights(state)).items()}
    train_texts(model, texts[50:], labels[50:], state)
    train_texts(create_transformer(base_directory, thread_count=3, pass_count=2), texts[50:], labels[50:], checkpoint)
    assert compute_weights_digest(checkpoint) == compute_weights_digest(state)


def test_text_has_one_logit_in_any_batch_and_thread(base_directory):
    texts, labels = create_texts(140, max_word_count=140)
    model = create_transformer(base_directory)
    compute_logits = model.fold_weights(model.export_weights(train_texts(model, texts[:30], labels[:30])))
    expected = np.concatenate([compute_logits(pack_texts([text])) for text in texts])
    orders = [np.random.default_rng(seed).permutation(len(texts)) for seed in range(4)]
    with ThreadPoolExecutor(4) as executor:
        results = list(executor.map(lambda order: compute_logits(pack_texts([texts[i] for i in order])), orders))
    assert len(set(expected)) > 100
    assert all(logits.tobytes() == expected[order].tobytes() for logits, order in zip(results, orders, strict=True))
    assert compute_logits(pack_texts([])).shape == (0,)


def test_mean_of_shards_learns_the_label(base_directory):
    texts, labels = create_texts(900, max_word_count=12)
    model = create_transformer(base_directory, step_token_count=128, pass_count=3, subword_share=0)
    shards = [(texts[start:800:2], labels[start:800:2]) for start in range(2)]
    scores = score_shards(model, shards, texts[800:])
    assert compute_metrics(labels[800:], scores).average_precision > 0.99


def test_logit_is_blend_of_encoder_and_subword_ensemble(base_directory):
    texts, labels = create_texts(120, max_word_count=12)
    shards, config = [(texts[:40], labels[:40]), (texts[40:], labels[40:])], EnsembleConfig(shard_count=2)
    specification = TrainingSpecification(
        replace(config, aggregation="count_weighted"), ModelConfig("subword", version=2)
    )
    subword = load_model(specification)
    voters = {index: subword.export_weights(train_texts(subword, *shard)) for index, shard in enumerate(shards)}
    scores = [create_ensemble(specification).replace_voters(voters).compute_scores(pack_texts(texts))]
    for share in (0, 0.25):
        scores.append(
            score_shards(create_transformer(base_directory, ensemble=config, subword_share=share), shards, texts)
        )
    subword_logits, encoder_logits, logits = np.log(np.divide(scores, np.subtract(1, scores)))
    assert np.allclose(logits, 0.25 * subword_logits + 0.75 * encoder_logits, atol=1e-4)


def test_probes_reach_the_encoder(base_directory):
    """A probe on which the model raises gives NaN, which would hide a changed base."""
    logits = np.frombuffer(ModelProbe(TrainingSpecification(), create_transformer(base_directory)).compute_logits())
    assert np.isfinite(logits).all() and len(set(logits)) == len(logits)


def test_features_beside_text_are_learned_at_any_scale(base_directory):
    ensemble = EnsembleConfig(label_names=("spam",), extra_feature_count=1)
    model = create_transformer(base_directory, ensemble=ensemble, step_token_count=64, subword_share=0)
    labels = (np.arange(400) % 2).astype(np.int8)[:, np.newaxis]
    features = np.where(labels, 3e38, 2).astype(np.float32)
    inputs, state = TextsWithFeatures(pack_texts(["hello"] * 400), features, np.ones(400, bool)), model.create_state()
    model.train_slice(state, inputs, Targets(labels, np.ones(400, np.float32)))
    logits = model.compute_logits(model.export_weights(state), inputs)
    assert logits.shape == (400, 1)
    assert 0.5 < logits[1, 0] - logits[0, 0] < 50


def test_special_token_in_text_is_text_and_long_text_is_cut(base_directory):
    model = create_transformer(base_directory, max_token_count=16, subword_share=0)
    texts = ["[SEP]", "[ sep ]", "hello " * 14, "hello " * 14 + "free " * 100_000]
    logits = model.compute_logits(model.export_weights(model.create_state()), pack_texts(texts))
    assert logits[0] == logits[1] != logits[2] == logits[3]


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"model_type": "gpt2"}, "model_type is 'gpt2', not one of bert, distilbert"),
        ({"hidden_act": "relu"}, "hidden_act is 'relu'"),
        ({"position_embedding_type": "relative_key"}, "position_embedding_type is 'relative_key'"),
        ({"hidden_size": 312}, "hidden_size is 312"),
        ({"num_attention_heads": 8}, "an attention head has 8 dimensions"),
        ({"num_hidden_layers": "two"}, "num_hidden_layers"),
        ({"num_hidden_layers": 3}, "no tensor 'encoder.layer.2"),
        ({"vocab_size": 5}, "no tensor 'embeddings.word_embeddings.weight'"),
    ],
)
def test_unsupported_base_is_refused(base_directory, tmp_path, changes, message):
    directory = shutil.copytree(base_directory, tmp_path / "base")
    (directory / "config.json").write_text(json.dumps(json.loads((directory / "config.json").read_text()) | changes))
    with pytest.raises(InvalidInputError, match=message):
        create_transformer(directory)


def create_pinned_transformer(directory, digest):
    model = ModelConfig("transformer", base_digest=digest)
    return TransformerModel(TrainingSpecification(model=model), ModelContext(directory))


def zero_second_half(path):
    with open(path, "r+b") as file:
        file.seek(size := path.stat().st_size // 2)
        file.write(bytes(size))


def test_damage_to_a_loaded_base_changes_no_weight_or_logit(base_directory, tmp_path):
    def compute_results(model):
        state = train_texts(model, texts, labels)
        return compute_weights_digest(state), model.compute_logits(model.export_weights(state), pack_texts(texts))

    directory, (texts, labels) = shutil.copytree(base_directory, tmp_path / "base"), create_texts(20)
    model, path = create_transformer(directory), directory / "model.safetensors"
    with open(path, "r+b") as file:
        file.write(bytes(path.stat().st_size))
    np.testing.assert_equal(compute_results(model), compute_results(create_transformer(base_directory)))


@pytest.mark.parametrize("name", ["model.safetensors", "tokenizer.json"])
def test_base_that_is_damaged_after_its_verification_is_downloaded_again(base_directory, tmp_path, name, monkeypatch):
    digest = compute_path_digest(base_directory).hex()
    directory = shutil.copytree(base_directory, tmp_path / digest)
    monkeypatch.setenv("EXPUNGE_BASE_STORE", str(tmp_path))
    assert bases.find_base_directory(ModelConfig("transformer", options={"base": "a"}, base_digest=digest)) == directory
    zero_second_half(directory / name)
    with monkeypatch.context() as patches, pytest.raises(InvalidInputError, match="does not have the SHA-256"):
        patches.delenv("EXPUNGE_BASE_STORE")
        create_pinned_transformer(directory, digest)
    # The store downloads a missing base while the process waits.
    clock = SimpleNamespace(time=time.time, sleep=lambda seconds: shutil.copytree(base_directory, directory))
    monkeypatch.setattr(bases, "time", clock)
    create_pinned_transformer(directory, digest)
    assert compute_path_digest(directory).hex() == digest and len(list(tmp_path.glob("damaged-*"))) == 1


@pytest.mark.parametrize("name", ["config.json", "model.safetensors", "tokenizer.json"])
@pytest.mark.parametrize("size", [None, 0, 100, 20_000])
def test_missing_or_truncated_file_is_refused(base_directory, tmp_path, name, size):
    path = shutil.copytree(base_directory, tmp_path / "base") / name
    path.unlink() if size is None else os.truncate(path, size)
    with pytest.raises(InvalidInputError, match=name):
        create_transformer(path.parent)


@pytest.mark.parametrize(
    ("options", "message"),
    [({"rank": 128}, "must divide"), ({"rank": 8}, "rank"), ({"max_token_count": 400}, "has 302 positions")],
)
def test_options_that_do_not_fit_base_are_refused(base_directory, options, message):
    with pytest.raises(InvalidInputError, match=message):
        create_transformer(base_directory, **options)
