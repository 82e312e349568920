"""Fingerprints of plug-ins, and their comparison with an ensemble's pins."""

import hashlib

import numpy as np
import pytest
from blake3 import blake3
from msgspec.structs import replace

from expunge.catalog import EnsembleDefinition, ModelFingerprint
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import Texts, count_inputs
from expunge.models.fingerprints import compute_file_digests, compute_fingerprint
from expunge.models.pins import add_pin, find_pin_error
from tests.support.model_plugins import ByteModel, UnseededModel
from tests.support.pretrained_plug_ins import UndeclaredBaseModel, write_base

SPECIFICATION = TrainingSpecification()
UNPINNED = EnsembleDefinition(1, "next", SPECIFICATION)
FINGERPRINT = ModelFingerprint("avx2", (("base", b"\x01"),), np.array([0.5, np.nan]).tobytes(), b"state")
OTHER_LOGITS = replace(FINGERPRINT, probe_logits=np.array([0.75, np.nan]).tobytes())


class RecordingModel(ByteModel):
    """Hashes every argument that the probes give it."""

    def __init__(self):
        self.hasher = blake3()

    def create_state(self):
        arrays = {"matrix": np.ones((3, 5), np.float32), "scalar": np.zeros((), np.float16)}
        return arrays | {"indexes": np.arange(9) % 3, "mask": np.zeros(4, bool)}

    def export_weights(self, state):
        return state

    def train_slice(self, state, inputs, labels):
        self.compute_logits({"labels": labels}, inputs)

    def compute_logits(self, weights, inputs):
        for array in (
            *(weights[name] for name in sorted(weights)),
            *(inputs if isinstance(inputs, Texts) else [inputs]),
        ):
            self.hasher.update(f"{array.dtype}{array.shape}".encode() + array.tobytes())
        return np.zeros(count_inputs(inputs))


@pytest.mark.parametrize(("feature_count", "expected_digest"), [(0, "54889e1f649fd2a7"), (7, "775d69a0e7337a0b")])
def test_probes_are_those_of_the_stored_pins(feature_count, expected_digest):
    model = RecordingModel()
    for role in ("training", "serving"):
        compute_fingerprint(TrainingSpecification(EnsembleConfig(feature_count=feature_count)), model, role)
    assert model.hasher.hexdigest(8) == expected_digest


class InitializedModel(UndeclaredBaseModel):
    """Only its initial state has the base, as in a full fine-tune."""

    def read_base(self):
        return 1

    def create_state(self):
        return {"head": np.full(1, self.base)}


def create_fingerprint(model_class, base_path, base, role):
    specification = TrainingSpecification(
        model=ModelConfig("a:B", options={"base_path": str(write_base(base_path, base))})
    )
    return compute_fingerprint(specification, model_class(specification), role)


@pytest.mark.parametrize("model_class", [UndeclaredBaseModel, InitializedModel])
@pytest.mark.parametrize("role", ["training", "serving"])
def test_other_base_is_refused(tmp_path, model_class, role):
    first, same, other = (create_fingerprint(model_class, tmp_path / "base", base, role) for base in (2, 2, 2 + 1e-12))
    ensemble = add_pin(UNPINNED, role, first)
    assert find_pin_error(ensemble, role, same) is None
    assert find_pin_error(ensemble, role, other)
    is_refused = bool(find_pin_error(replace(ensemble, check_error="(repeated_run)"), role, other))
    assert is_refused == (model_class is UndeclaredBaseModel)
    assert add_pin(ensemble, role, other) == ensemble


def test_result_that_a_process_cannot_repeat_pins_nothing():
    first, second = (compute_fingerprint(SPECIFICATION, UnseededModel(SPECIFICATION), "training") for _ in range(2))
    assert (first.state_digest, len(first.probe_logits)) == (b"", 64)
    assert find_pin_error(add_pin(UNPINNED, "training", first), "training", second) is None
    unrepeatable = replace(FINGERPRINT, probe_logits=b"")
    assert "two runs" in find_pin_error(add_pin(UNPINNED, "serving", FINGERPRINT), "serving", unrepeatable)


@pytest.mark.parametrize("field", ["probe_logits", "state_digest"])
def test_result_that_the_first_process_could_not_repeat_is_pinned_by_the_next(field):
    unrepeatable = replace(FINGERPRINT, **{field: b""})
    ensemble = add_pin(UNPINNED, "serving", unrepeatable)
    nonconforming = replace(ensemble, check_error="(repeated_run)")
    assert add_pin(nonconforming, "serving", FINGERPRINT) == nonconforming
    ensemble = add_pin(ensemble, "serving", FINGERPRINT)
    assert ensemble.serving_pin == FINGERPRINT
    assert find_pin_error(ensemble, "serving", OTHER_LOGITS) and find_pin_error(ensemble, "serving", unrepeatable)


def test_model_that_refuses_the_probes_has_a_fingerprint():
    class RefusingModel(ByteModel):
        def compute_indexes(self, text):
            raise ValueError

    fingerprint = compute_fingerprint(SPECIFICATION, RefusingModel(SPECIFICATION), "training")
    assert np.isnan(np.frombuffer(fingerprint.probe_logits)).all() and fingerprint.state_digest


@pytest.mark.parametrize(("first_role", "second_role"), [("training", "serving"), ("serving", "training")])
def test_roles_share_the_files_and_may_have_other_logits(first_role, second_role):
    ensemble = add_pin(UNPINNED, first_role, FINGERPRINT)
    assert "differ by up to 0.25. Restore" in find_pin_error(ensemble, first_role, OTHER_LOGITS)
    other_cpu = replace(OTHER_LOGITS, environment="avx512f")
    other_file = replace(other_cpu, file_digests=(("base", b"\x02"),))
    assert "has SHA-256 02" in find_pin_error(ensemble, second_role, other_file)
    assert add_pin(ensemble, second_role, other_file) == ensemble
    ensemble = add_pin(ensemble, second_role, other_cpu)
    assert {ensemble.training_pin, ensemble.serving_pin} == {FINGERPRINT, other_cpu}
    assert "The pin is from [avx2], and this process runs on [avx512f]" in find_pin_error(
        ensemble, first_role, other_cpu
    )
    assert find_pin_error(ensemble, first_role, replace(FINGERPRINT, environment="avx512f")) is None


def test_file_that_is_declared_later_is_pinned_and_stops_no_earlier_process():
    undeclared = replace(FINGERPRINT, file_digests=())
    ensemble = add_pin(add_pin(UNPINNED, "serving", undeclared), "serving", FINGERPRINT)
    assert ensemble.serving_pin == FINGERPRINT
    assert find_pin_error(ensemble, "serving", undeclared) is None


def test_digest_of_a_directory_covers_its_names_and_contents_but_no_location_or_cache(tmp_path):
    def compute_digest(directory_name, contents):
        model = ByteModel(SPECIFICATION)
        model.model_files = {"base": str(tmp_path / directory_name)}
        for name, text in contents.items():
            (path := tmp_path / directory_name / name).parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
        return dict(compute_file_digests(model))["base"]

    contents = {"weights": "1", "tokenizer/vocabulary": "2"}
    digest = compute_digest("first", contents)
    assert compute_digest("moved", contents | {".cache/lock": "", "__pycache__/a.pyc": ""}) == digest
    (tmp_path / "linked").mkdir()
    for name in ("weights", "tokenizer"):
        (tmp_path / "linked" / name).symlink_to(tmp_path / "first" / name)
    assert compute_digest("linked", {}) == digest
    assert compute_digest("changed", contents | {"tokenizer/vocabulary": "3"}) != digest
    assert compute_digest("renamed", {"weights": "1", "tokenizer/words": "2"}) != digest
    assert compute_digest("first/weights", {}) == hashlib.sha256(b"1").digest()


@pytest.mark.parametrize(("files", "pattern"), [(["a"], "must map names"), ({"base": "absent"}, "there is no file")])
def test_invalid_declaration_is_refused(files, pattern):
    model = ByteModel(SPECIFICATION)
    model.model_files = files
    with pytest.raises(InvalidInputError, match=pattern):
        compute_file_digests(model)
