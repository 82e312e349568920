"""Fused linear plug-ins, stacked weights and `voters_per_prediction`."""

from pathlib import Path

import numpy as np
import pytest

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import pack_texts, select_inputs
from expunge.models.building_blocks import create_stacked_bags, hash_words, round_to_fixed_point
from expunge.models.conformance import CHECKS, check_model, create_slices, train_slices
from expunge.models.ensemble import create_ensemble
from expunge.models.registry import load_model
from expunge.models.validation import find_weights_error
from expunge.models.weight_memory import WeightStack, create_memory_file
from tests.support.model_plugins import ByteModel

LINEAR_MODEL = "linear_model:LinearModel"
BYTE_MODEL = "tests.support.model_plugins:ByteModel"
SHARD_COUNT = 12


@pytest.fixture(autouse=True)
def add_example_path(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples" / "linear_model")


def create_specification(name, **options):
    return TrainingSpecification(EnsembleConfig(SHARD_COUNT, **options), ModelConfig(name))


def train_voters(specification):
    """Return the voters, some inputs, and the logit of each voter for each input."""
    model, inputs = load_model(specification), create_slices(specification)[-1][0]
    states = [train_slices(model, create_slices(specification, seed)[:1]) for seed in range(SHARD_COUNT)]
    voters = dict(enumerate(map(model.export_weights, states)))
    return voters, inputs, np.stack([model.compute_logits(weights, inputs) for weights in voters.values()])


def test_linear_plug_in_is_called_once_and_a_dropped_voter_leaves_no_bit(monkeypatch):
    specification = create_specification(LINEAR_MODEL)
    assert [result for result in check_model(specification) if result.error] == []
    voters, inputs, logits = train_voters(specification)
    empty = create_ensemble(specification)
    ensemble = empty.replace_voters(voters)
    without_voter = empty.replace_voters({index: voters[index] for index in reversed(range(1, SHARD_COUNT))})
    assert np.array_equal(
        ensemble.replace_voters({0: None}).compute_scores(inputs), without_voter.compute_scores(inputs)
    )
    model_class, calls = type(load_model(specification)), []
    compute_logits = model_class.compute_logits
    monkeypatch.setattr(model_class, "compute_logits", lambda *values: calls.append(1) or compute_logits(*values))
    assert ensemble.compute_scores(inputs) == pytest.approx(1 / (1 + np.exp(-logits.mean(0))), abs=1e-6)
    assert len(calls) == 1


def test_false_declaration_of_linearity_is_detected(monkeypatch):
    compute_logits = ByteModel.compute_logits
    monkeypatch.setattr(ByteModel, "is_linear", True, raising=False)
    CHECKS["ensemble"](create_specification(BYTE_MODEL))
    monkeypatch.setattr(ByteModel, "compute_logits", lambda *values: np.tanh(compute_logits(*values)))
    with pytest.raises(InvalidInputError, match=r"is_linear is set.* by up to 0\.\d+"):
        CHECKS["ensemble"](create_specification(BYTE_MODEL))


def test_linear_weights_that_a_sum_cannot_hold_are_refused():
    model = load_model(create_specification(LINEAR_MODEL))
    weights = model.create_state()
    assert "initial layout" in find_weights_error(model, weights | {"bias": np.zeros(2, np.float32)}, EnsembleConfig())
    weights["weights"][5] = 2e6
    assert "'weights'" in find_weights_error(model, weights, EnsembleConfig())


def test_initial_layout_is_computed_once_for_each_model():
    class UnhashableLinearModel(ByteModel):
        is_linear, __hash__, state_count = True, None, 0

        def create_state(self):
            self.state_count += 1
            return super().create_state()

    model = UnhashableLinearModel(TrainingSpecification())
    weights = model.export_weights(ByteModel.create_state(model))
    assert [find_weights_error(model, weights, EnsembleConfig()) for _ in range(3)] == [None] * 3
    assert model.state_count == 1


@pytest.mark.parametrize(("name", "feature_count"), [("network", 0), ("network", 5), (BYTE_MODEL, 0)])
def test_each_input_is_scored_by_its_own_voters(name, feature_count):
    specification = create_specification(name, voters_per_prediction=3, feature_count=feature_count)
    voters, inputs, logits = train_voters(specification)
    ensemble = create_ensemble(specification).replace_voters(voters)
    scores = ensemble.compute_scores(inputs)
    # A voter was selected exactly where dropping it changes the score. That needs distinct, unsaturated logits.
    is_selected = np.stack(
        [ensemble.replace_voters({index: None}).compute_scores(inputs) != scores for index in voters]
    )
    rows = np.flatnonzero((np.ptp(logits, axis=0) > 0) & (np.abs(logits).max(0) < 30))
    assert set(is_selected.sum(0)[rows]) == {3}
    assert scores[rows] == pytest.approx(1 / (1 + np.exp(-(logits * is_selected).sum(0)[rows] / 3)), abs=1e-7)
    assert is_selected.sum(1).max() < 2 * is_selected.sum(1).min()
    assert [ensemble.compute_scores(select_inputs(inputs, row, row + 1))[0] for row in rows] == scores[rows].tolist()
    two_voters = ensemble.replace_voters(dict.fromkeys(range(2, SHARD_COUNT)))
    assert two_voters.compute_scores(inputs) == pytest.approx(1 / (1 + np.exp(-logits[:2].mean(0))), abs=1e-7)


def map_weights(stack, weights):
    with create_memory_file(weights) as file:
        return stack.map_memory_file(file)


def test_slot_is_cleared_and_reused_only_after_its_last_reference():
    stack = WeightStack({"table": np.zeros((5, 3), np.float32)}, 4)
    voters = [map_weights(stack, {"table": np.full((5, 3), value, np.float32)}) for value in (1, 2)]
    table = stack.get_arrays(4)["table"]
    assert table[:, 4, 2].tolist() == [1, 2, 0, 0]
    del voters[0]
    assert table[:, 4, 2].tolist() == [0, 2, 0, 0]
    voters.append(map_weights(stack, {"table": np.arange(15, dtype=np.float32).reshape(5, 3)}))
    indexes, rows, offsets = create_stacked_bags(table, np.array([[1, 0]]), np.array([4, 1]), np.array([0, 2]))
    assert (rows[indexes, 0].tolist(), offsets.tolist()) == ([2, 2, 12, 3], [0, 2])


def test_hash_words_returns_only_the_features_of_its_texts():
    indexes, bounds = hash_words(pack_texts(["Free money", "", "free"]), 10)
    assert (bounds.tolist(), len(indexes)) == ([0, 4, 4, 6], 6)
    assert indexes[:2].tolist() == indexes[4:].tolist()


def test_fixed_point_product_is_the_same_in_any_order():
    generator = np.random.default_rng(0)
    inputs, matrix = generator.normal(size=(50, 300)), generator.normal(size=(300, 20))
    assert not np.array_equal(inputs @ matrix, inputs[:, ::-1].copy() @ matrix[::-1].copy())
    inputs, matrix = round_to_fixed_point(inputs, 4, 16), round_to_fixed_point(matrix, 4, 16)
    assert np.array_equal(inputs @ matrix, inputs[:, ::-1].copy() @ matrix[::-1].copy())
