"""P5: the same records give the same bits, on any CPU."""

import os
import platform
import random
import subprocess
import sys

import numpy as np
import pytest

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.models.base import pack_texts
from expunge.models.registry import load_model
from tests.support.reference_trainer import ReferenceTrainer

DIGEST_SCRIPT = """
import numba
import numpy as np
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.models.base import pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.kernels.intrinsics import copy_changed_words
from expunge.models.registry import load_model
from expunge.models.weights import compute_weights_digest

rows = range(999)
texts = pack_texts([" ".join(f"W{row * word % 97}{'é世'[: row % 3]}" for word in range(row % 40)) for row in rows])
vectors = (np.arange(999 * 37).reshape(999, 37) ** 2 % 101 / 50 - 1).astype(np.float32)
labels = (np.arange(999) % 7 % 2).astype(np.int8)
results = {}
subword_results = {1: {}, 2: {}}
cases = [("logistic", "mean_logit"), ("logistic", "confidence_weighted"), ("network", "mean_probability")]
cases = [(*case, 1) for case in cases] + [("subword", "count_weighted", version) for version in (1, 2)]
for name, aggregation, version in cases:
    arrays = subword_results[version] if name == "subword" else results
    for feature_count, inputs in [(0, texts)] if name == "subword" else [(0, texts), (37, vectors)]:
        ensemble = EnsembleConfig(aggregation=aggregation, feature_count=feature_count)
        specification = TrainingSpecification(ensemble, ModelConfig(name, version=version))
        model = load_model(specification)
        state = model.create_state()
        voters = {}
        for shard_index in range(3):
            if version == 2:
                state["record_counts"][0] += 9000 * shard_index  # From here on, updates are sampled.
            model.train_slice(state, inputs, labels)
            voters[shard_index] = model.export_weights(state)
        scores = create_ensemble(specification).replace_voters(voters).compute_scores(inputs)
        for key, array in {**state, "served": voters[2][next(iter(voters[2]))], "scores": scores}.items():
            arrays[f"{name} {model.version} {aggregation} {feature_count} {key}"] = array
# The step of a checkpoint's delta also has a variant for each CPU.
copy_words = numba.njit(lambda words, base, target: copy_changed_words(words, base, target))
for words in np.random.default_rng(0).integers(0, 3, (500, 16), np.uint32) * np.arange(1, 17, dtype=np.uint32):
    base, target = np.zeros((2, 16), np.uint32)
    mask = copy_words(words.ctypes.data, base.ctypes.data, target.ctypes.data)
    assert mask == (words > 0) @ 2 ** np.arange(16) and (target[: mask.bit_count()] == words[words > 0]).all()
print(*(compute_weights_digest(arrays).hex() for arrays in (results, *subword_results.values())))
"""
# If a change to a built-in model alters these, raise that model's `version`: stored checkpoints no longer apply.
EXPECTED_DIGEST = "aeb531626a764a19c6da12594278de623e572d63ccbf8ab186f49115a4be16fc"
EXPECTED_SUBWORD_DIGEST = "237d7f9d39f9d83b12fe125ed5174254aa6ce434c6f0186e19cafde60e74cfbf"
EXPECTED_SUBWORD_V1_DIGEST = "d3528d53eb427f8538c85b4b792638d03762189dab59badc8cd4cf54607a87af"


@pytest.mark.parametrize("cpu_name", ["host", "generic", "haswell"])
def test_weights_and_scores_do_not_depend_on_cpu(cpu_name, tmp_path):
    environment = dict(os.environ)
    if cpu_name == "haswell" and platform.machine() != "x86_64":
        pytest.skip("Haswell code runs only on x86-64")
    if cpu_name != "host":
        # Without a feature list, Numba adds the host's features to the named CPU.
        features = "+avx2" if cpu_name == "haswell" else ""
        environment |= {"NUMBA_CPU_NAME": cpu_name, "NUMBA_CPU_FEATURES": features, "NUMBA_CACHE_DIR": str(tmp_path)}
    output = subprocess.check_output([sys.executable, "-c", DIGEST_SCRIPT], env=environment, text=True)
    assert output.split() == [EXPECTED_DIGEST, EXPECTED_SUBWORD_V1_DIGEST, EXPECTED_SUBWORD_DIGEST]


def assert_same_state(state, reference):
    expected_parameters = np.zeros_like(state["parameters"])
    for index, weight in reference.weights.items():
        expected_parameters[index] = weight, reference.accumulators[index]
    assert state["parameters"].tobytes() == expected_parameters.tobytes()
    assert state["bias"].tolist() == [reference.bias, reference.bias_accumulator]


def test_text_training_equals_reference_trainer():
    generator = random.Random(0)
    words = [f"Word{index}" for index in range(300)] + ["ПРИВЕТ,", "免费", "😀!", "x" * 40, "a.b-c", "ｆｒｅｅ"]
    texts = [" ".join(generator.choices(words, k=generator.randrange(30))) for _ in range(2000)]
    labels = [int("Word1" in text) for text in texts]
    reference = ReferenceTrainer(learning_rate=8)
    for text, label in zip(texts, labels, strict=True):
        reference.train_text(text, label)
    model = load_model(TrainingSpecification())
    state = model.create_state()
    model.train_slice(state, pack_texts(texts), np.array(labels, np.int8))
    assert_same_state(state, reference)


def test_vector_training_equals_reference_trainer():
    vectors = np.random.default_rng(0).normal(size=(500, 19)).astype(np.float32)
    labels = (vectors[:, 0] > 0).astype(np.int8)
    reference = ReferenceTrainer(learning_rate=2)
    for vector, label in zip(vectors.tolist(), labels.tolist(), strict=True):
        reference.train_vector(vector, label)
    model = load_model(
        TrainingSpecification(EnsembleConfig(feature_count=19), ModelConfig(options={"learning_rate": 2}))
    )
    state = model.create_state()
    model.train_slice(state, vectors, labels)
    assert_same_state(state, reference)
