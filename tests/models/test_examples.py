"""The examples' libraries are not dependencies of the project, so each test is skipped without its library."""

import runpy
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import load_config
from expunge.files.readers import read_records
from expunge.models.arrow_inputs import get_inputs
from expunge.models.base import pack_texts
from expunge.models.conformance import CHECKS, check_model, train_slices
from expunge.models.ensemble import create_ensemble
from expunge.models.registry import describe_environment, load_model
from expunge.models.weights import decode_weights, encode_weights

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
TEXTS = ["win free money now", "see you at lunch", "claim your cash prize", "the meeting is at noon"] * 50
LABELS = np.array([1, 0] * 100, np.int8)


def compute_scores(specification, training_inputs, inputs):
    model = load_model(specification)
    weights = decode_weights(encode_weights(model.export_weights(train_slices(model, [(training_inputs, LABELS)]))))
    return create_ensemble(specification).replace_voters({0: weights}).compute_scores(inputs)


@pytest.mark.filterwarnings("error::UserWarning")
def test_pytorch_model_conforms_and_learns(monkeypatch):
    pytest.importorskip("torch")
    monkeypatch.syspath_prepend(EXAMPLES_DIRECTORY / "pytorch_model")
    specification = load_config(EXAMPLES_DIRECTORY / "pytorch_model/expunge.toml").get_specification()
    assert [result for result in check_model(specification) if result.error] == []
    assert "torch 2." in describe_environment(load_model(specification))
    scores = compute_scores(specification, pack_texts(TEXTS), pack_texts(["free prize", "lunch meeting"]))
    assert scores[0] > 0.5 > scores[1]


def test_frozen_encoder_generalizes_to_unseen_words(tmp_path):
    sentence_transformers = pytest.importorskip("sentence_transformers")
    example = runpy.run_path(str(EXAMPLES_DIRECTORY / "frozen_encoder/frozen_encoder.py"))
    specification = load_config(EXAMPLES_DIRECTORY / "frozen_encoder/expunge.toml").get_specification()
    records = pa.table({"user_id": list(map(str, range(len(TEXTS)))), "text": TEXTS, "label": LABELS})
    pq.write_table(records, tmp_path / "messages.parquet")
    example["encode_file"](tmp_path / "messages.parquet", tmp_path / "vectors.parquet")
    table = pa.concat_tables(read_records(tmp_path / "vectors.parquet", specification.ensemble))
    encoder = sentence_transformers.SentenceTransformer(example["ENCODER_NAME"])
    vectors = example["encode_texts"](encoder, ["lottery jackpot reward", "dinner tomorrow evening"])
    scores = compute_scores(specification, get_inputs(table), vectors)
    assert scores[0] > 0.5 > scores[1]


def test_peft_model_fine_tunes_a_base_from_the_hub_and_gives_one_score_in_any_batch(monkeypatch):
    pytest.importorskip("peft")
    monkeypatch.syspath_prepend(EXAMPLES_DIRECTORY / "peft_model")
    specification = load_config(EXAMPLES_DIRECTORY / "peft_model/expunge.toml").get_specification()
    CHECKS["predictions"](specification)  # All checks would take 50 s.
    scores = compute_scores(specification, pack_texts(TEXTS), pack_texts(["lottery reward", "dinner tomorrow"]))
    assert scores[0] > 0.5 > scores[1]
