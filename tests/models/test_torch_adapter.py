"""`expunge.torch`."""

import contextlib
import sys
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from expunge.catalog import EnsembleDefinition
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import UNKNOWN_LABEL, Targets
from expunge.models.conformance import CHECKS, create_slices, train_slices
from expunge.models.fingerprints import compute_fingerprint
from expunge.models.pins import add_pin, find_pin_error
from expunge.models.registry import load_model
from expunge.models.weights import compute_weights_digest, decode_weights
from expunge.training.training_state import LocalTrainingState

pytestmark = pytest.mark.xdist_group("torch_adapter")


@pytest.fixture(autouse=True)
def torch():
    """An import during the collection would cost each worker 2 CPU-seconds."""
    return pytest.importorskip("torch")


def create_specification(class_name="DropoutModel", label_names=(), seed=0, device="cpu", **options):
    ensemble = EnsembleConfig(feature_count=8, label_names=label_names, aggregation="mean_weights", seed=seed)
    return TrainingSpecification(
        ensemble, ModelConfig(f"tests.support.torch_plug_ins:{class_name}", options, device=device)
    )


@pytest.mark.filterwarnings("error::UserWarning")
@pytest.mark.parametrize(
    "specification",
    [
        create_specification(),
        create_specification("InPlaceFoldModel", ("spam", "scam")),
        create_specification(optimizer="NAdam"),
    ],
)
def test_module_with_dropout_and_buffers_conforms(specification):
    for name in CHECKS.keys() - {"separate_process"}:
        CHECKS[name](specification)


def test_module_has_the_same_weights_in_another_process():
    CHECKS["separate_process"](create_specification())


def test_model_learns_and_its_seed_matters():
    digests = set()
    for seed in range(2):
        specification = create_specification(seed=seed)
        model, slices = load_model(specification), create_slices(specification)
        weights = model.export_weights(train_slices(model, slices))
        inputs, labels = create_slices(specification, seed=1)[-1]
        assert np.mean((model.compute_logits(weights, inputs) > 0) == labels) > 0.8
        digests.add(compute_weights_digest(weights))
    assert len(digests) == 2


def test_only_what_trains_is_checkpointed():
    specification = create_specification()
    model = load_model(specification)
    state = train_slices(model, create_slices(specification))
    assert sorted(model.export_weights(state)) == ["3.mean", "4.bias", "4.weight"]
    assert state["module/3.num_batches_tracked"] == state["step_count"] == 4 + 1 + 2 + 8
    assert not any(name.startswith("module/0.") for name in state)


def test_job_resumes_from_checkpoints_although_the_first_slice_adds_the_optimizer_state():
    specification = create_specification()
    model, slices, checkpoints = load_model(specification), create_slices(specification), []
    straight, resumed = (LocalTrainingState(specification, model) for _ in range(2))
    straight.start_checkpoints()
    for records in slices:
        straight.train_records(*records)
        checkpoint = straight.encode_checkpoint(100, 0)
        checkpoints.append((b"".join(checkpoint.parts), checkpoint.is_full))
    for checkpoint in checkpoints[:-1]:
        resumed.apply_checkpoint(*checkpoint)
    resumed.train_records(*slices[-1])
    assert resumed.compute_weights_digest() == straight.compute_weights_digest()
    assert "optimizer/0/exp_avg" in decode_weights(checkpoints[0][0])


def test_unknown_label_teaches_nothing():
    specification = create_specification(label_names=("spam", "scam"), optimizer="SGD")
    model = load_model(specification)
    inputs, targets = create_slices(specification)[0]
    labels = np.stack([targets.labels[:, 0], np.full(len(targets), UNKNOWN_LABEL, np.int8)], axis=1)
    initial = model.export_weights(model.create_state())
    trained = model.export_weights(train_slices(model, [(inputs, Targets(labels, targets.record_weights))]))
    assert (trained["4.weight"] != initial["4.weight"]).any(axis=1).tolist() == [True, False]


def test_wrong_shape_and_missing_gpu_have_clear_errors(torch):
    specification = create_specification("WrongShapeModel")
    with pytest.raises(InvalidInputError, match=r"logits of shape \(40, 1\), not \(40, 2\)"):
        train_slices(load_model(specification), create_slices(specification))
    if not torch.cuda.is_available():
        with pytest.raises(InvalidInputError, match="finds no GPU"):
            load_model(create_specification(device="cuda"))
    assert load_model(create_specification(device="cuda"), "serving").create_state()


def test_module_that_changes_itself_on_one_input_affects_no_other_input_or_shard():
    specification = create_specification("CachingModel")
    model, slices = load_model(specification), create_slices(specification)
    inputs, labels = slices[0]
    weights = model.export_weights(train_slices(model, slices))
    train_slices(model, [(1000 * inputs, labels)])
    assert compute_weights_digest(model.export_weights(train_slices(model, slices))) == compute_weights_digest(weights)
    for compute_logits in (model.fold_weights(weights), lambda inputs: model.compute_logits(weights, inputs)):
        logits = compute_logits(np.stack([inputs[0], 1000 * abs(inputs[1])] * 2))
        assert logits[2:].tolist() == logits[:2].tolist()
        assert compute_logits(inputs[:1])[0] == logits[0]


def test_change_of_a_frozen_parameter_is_refused():
    specification = create_specification("RenormalizingModel")
    model, slices = load_model(specification), create_slices(specification)
    with pytest.raises(InvalidInputError, match=r"frozen parameter 0\.weight"):
        model.fold_weights(model.export_weights(model.create_state()))(slices[0][0])
    with pytest.raises(InvalidInputError, match=r"frozen parameter 0\.weight"):
        train_slices(load_model(specification), slices)


def test_integer_buffer_reaches_the_predictions_or_is_refused():
    specification = create_specification("CountingModel")
    model, slices = load_model(specification), create_slices(specification)
    with pytest.raises(InvalidInputError, match=r"0\.counts changes in training"):
        model.export_weights(train_slices(model, slices))
    model = load_model(replace(specification, ensemble=replace(specification.ensemble, aggregation="mean_logit")))
    weights, inputs = model.export_weights(train_slices(model, slices)), slices[0][0]
    expected = inputs / (1 + weights["0.counts"]) @ weights["1.weight"][0] + weights["1.bias"]
    assert weights["0.counts"].all() and model.compute_logits(weights, inputs) == pytest.approx(expected, abs=1e-5)


def test_write_through_data_is_found_after_the_job():
    specification = create_specification("DataWritingModel")
    model, (inputs, labels) = load_model(specification), create_slices(specification)[0]
    train_slices(model, [(inputs, labels)])
    model.check_constants()
    train_slices(model, [(1000 * inputs, labels)])
    with pytest.raises(InvalidInputError, match=r"has written to 0\.table"):
        model.check_constants()


def test_layer_behind_a_closure_fails_the_first_check():
    with pytest.raises(InvalidInputError, match=r"0\.layer\.weight would never train"):
        CHECKS["state_update"](create_specification("ClosureModel"))


@pytest.mark.parametrize("cache_kind", ["attribute", "dictionary"])
def test_cache_of_one_shards_weights_is_not_used_for_another(cache_kind):
    logits = []
    for kind in (cache_kind, "none"):
        specification = create_specification("WeightCachingModel", cache_kind=kind)
        model, slices = load_model(specification), create_slices(specification)
        voters = [model.export_weights(train_slices(model, [records])) for records in slices]
        logits.append([model.compute_logits(weights, slices[0][0][:2]).tolist() for weights in voters])
    assert logits[0] == logits[1]


@pytest.mark.parametrize("class_name", ["DropoutModel", "OutputKeepingModel"])
def test_module_that_changes_no_tensor_is_copied_once(monkeypatch, class_name):
    from expunge.torch import copies

    specification = create_specification(class_name)
    model, inputs = load_model(specification), create_slices(specification)[0][0]
    logits = model.compute_logits(weights := model.export_weights(model.create_state()), inputs)
    monkeypatch.setattr(copies, "copy_module", Mock(side_effect=AssertionError))
    assert model.compute_logits(weights, inputs[::-1].copy()).tolist() == logits[::-1].tolist()


def test_two_threads_train_the_same_weights_in_each_run(torch):
    specification = create_specification("IndexingModel", optimizer="SGD")
    specification = replace(specification, model=replace(specification.model, thread_count=2))
    model, slices = load_model(specification), create_slices(specification)
    assert len({compute_weights_digest(train_slices(model, slices)) for _ in range(5)}) == 1
    assert not torch.are_deterministic_algorithms_enabled()


@pytest.mark.parametrize("buffer_kind", ["sparse", "broadcast", "column", "conjugate", "scalar", "empty", "meta"])
def test_constant_buffer_of_any_layout_loads_and_is_verified(buffer_kind):
    model = load_model(create_specification("ConstantBufferModel", buffer_kind=buffer_kind))
    model.check_constants()
    constant = model._template.module.constant
    if buffer_kind not in ("empty", "meta"):
        (constant._values() if constant.is_sparse else constant).data.as_strided((1,), (1,)).add_(1)
        with pytest.raises(InvalidInputError, match="has written to constant"):
            model.check_constants()


@pytest.mark.parametrize("thread_count", [1, 2])
def test_state_digest_that_the_previous_release_pinned_on_two_threads_is_replaced_once(thread_count):
    specification = create_specification("IndexingModel", optimizer="SGD")
    specification = replace(specification, model=replace(specification.model, thread_count=thread_count))
    fingerprint = compute_fingerprint(specification, load_model(specification), "training")
    old_pin = replace(fingerprint, state_digest=b"old", has_deterministic_kernels=False)
    ensemble = EnsembleDefinition(1, "next", specification, training_pin=old_pin)
    assert (find_pin_error(ensemble, "training", fingerprint) is None) == (thread_count == 2)
    assert find_pin_error(ensemble, "training", replace(fingerprint, probe_logits=bytes(64)))
    ensemble = add_pin(ensemble, "training", fingerprint)
    assert ensemble.training_pin == (fingerprint if thread_count == 2 else old_pin)
    assert find_pin_error(ensemble, "training", replace(fingerprint, state_digest=b"other"))


def test_write_through_data_in_a_prediction_changes_no_later_score():
    specification = create_specification("PredictionWritingModel")
    model, inputs = load_model(specification), create_slices(specification)[0][0]
    weights = model.export_weights(model.create_state())
    expected_logits = model.compute_logits(weights, inputs).tolist()
    with contextlib.suppress(InvalidInputError):
        model.compute_logits(weights, 1000 * inputs)
        assert model.compute_logits(weights, inputs).tolist() == expected_logits


WATCHED_STATE_KINDS = ["array", "bytearray", "deque", "table", "constant", "bias", "numpy_view", "assignment"]
WATCHED_STATE_KINDS += ["large_array", "large_array_view", "slot", "inherited_slot", "unset_slot"]


@pytest.mark.parametrize(
    ("state_kind", "sets_attribute"),
    [(kind, False) for kind in WATCHED_STATE_KINDS] + [(kind, True) for kind in ("array", "large_list", "generator")],
)
def test_change_in_place_reaches_no_later_input(state_kind, sets_attribute):
    specification = create_specification("HiddenStateModel", state_kind=state_kind, sets_attribute=sets_attribute)
    model, small_input = load_model(specification), np.ones(8, np.float32)
    weights, inputs = model.export_weights(model.create_state()), np.stack([small_input, 1000 * small_input] * 2)
    for logits in (model.compute_logits(weights, inputs), model.fold_weights(weights)(inputs)):
        assert logits[2:].tolist() == logits[:2].tolist()
    model.check_constants()


def test_predictions_and_checks_copy_no_frozen_parameter(torch):
    specification = create_specification()
    model, inputs = load_model(specification), create_slices(specification)[0][0]
    model.compute_logits(model.export_weights(model.create_state()), inputs)
    model.check_constants()
    (watched,), get_address = model._template._idle_copies, torch._C._data_address
    assert watched.frozen
    for name, (tensor, _) in watched.frozen.items():
        assert get_address(tensor) == get_address(model._template.module.get_parameter(name))


@pytest.mark.skipif(sys.platform != "linux", reason="other systems hash the table")
@pytest.mark.parametrize("table_kind", ["array", "parameter"])
def test_table_that_is_read_through_numpy_is_not_hashed_for_each_input(monkeypatch, torch, table_kind):
    from expunge.torch import copies

    model = load_model(create_specification("TableModel", table_kind=table_kind))
    weights, small_input = model.export_weights(model.create_state()), np.ones((1, 8), np.float32)
    with torch.no_grad():
        (expected_logit,) = model._template.create_copy()(torch.from_numpy(small_input)).flatten().tolist()
    model.compute_logits(weights, small_input)
    monkeypatch.setattr(copies, "blake3", hasher := Mock(wraps=copies.blake3))
    logits = model.compute_logits(weights, np.concatenate([small_input, 1000 * small_input] * 10))
    assert logits[::2].tolist() == [expected_logit] * 10
    assert sum(memoryview(call.args[0]).nbytes for call in hasher.call_args_list) < 2**20
    model.check_constants()


@pytest.mark.parametrize("table_kind", ["array", "tensor"])
def test_cache_in_a_large_table_is_not_reset_without_its_unwatched_flags(torch, table_kind):
    model = load_model(create_specification("FlaggedCacheModel", table_kind=table_kind))
    weights, small_input = model.export_weights(model.create_state()), np.ones((1, 8), np.float32)
    with torch.no_grad():
        (expected_logit,) = model._template.create_copy()(torch.from_numpy(1000 * small_input)).flatten().tolist()
    logits = model.compute_logits(weights, np.concatenate([small_input, *[1000 * small_input] * 3]))
    assert logits[1:].tolist() == [expected_logit] * 3


def test_view_of_a_buffer_follows_the_weights_of_each_voter(torch):
    model = load_model(create_specification("ViewModel"))
    weights, values = model.export_weights(model.create_state()), np.ones((2, 8), np.float32)
    first_logits = model.compute_logits(weights, values)
    other_weights = {**weights, "counts": weights["counts"] + 100}
    assert model.compute_logits(other_weights, values) == pytest.approx(first_logits + 100)
