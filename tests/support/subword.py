"""Small inputs for the tests of both versions of `subword`."""

import functools
import random

import numpy as np

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.models.base import pack_texts
from expunge.models.registry import load_model

UNUSUAL_WORDS = ["ПРИВЕТ,", "я", "ж", "免费", "😀!", "x" * 40, "a.b-c", "L", "$5", "?", "455", "4", "$", "été", "한국"]
WORDS = [f"Word{index}" for index in range(100)] + UNUSUAL_WORDS


def create_specification(version, shard_count=16, aggregation="count_weighted"):
    ensemble = EnsembleConfig(shard_count, aggregation=aggregation)
    return TrainingSpecification(ensemble, ModelConfig("subword", version=version))


def create_texts(seed, count=400):
    generator = random.Random(seed)
    texts = [" ".join(generator.choices(WORDS, k=generator.randrange(20))) for _ in range(count)]
    texts += ["", "a", "b", "", "ab", "!", "abc", "c d"]
    return texts, np.array(["Word1 " in text for text in texts], np.int8)


def train_state(model, texts, labels):
    state = model.create_state()
    model.train_slice(state, pack_texts(texts), np.array(labels, np.int8))
    return state


@functools.cache
def train_voters(version):
    model = load_model(create_specification(version))
    return {seed: model.export_weights(train_state(model, *create_texts(seed))) for seed in range(4)}
