"""A declared file that changes while a predictor serves its plug-in."""

import contextlib
import mmap
import sys
import time
from unittest.mock import Mock

import numpy as np
import pytest

from expunge.config import ModelConfig, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import pack_texts, unpack_texts
from expunge.models.ensemble import create_ensemble
from expunge.services.plug_ins.change_monitor import ChangeMonitor, ModelChangedError
from tests.support.pretrained_plug_ins import DeclaredBaseModel, write_base


class RereadingModel(DeclaredBaseModel):
    def read_base(self):
        return float(self.base_path.read_text())


class MappingModel(DeclaredBaseModel):
    """Uses the mapped file only for a text that is no probe input."""

    def __init__(self, specification):
        super().__init__(specification)
        self.mapping = np.memmap(self.base_path, np.uint8, "r")

    def compute_logits(self, weights, inputs):
        is_rare = np.array(unpack_texts(inputs)) == "rare"
        return super().compute_logits(weights, inputs) + is_rare * self.mapping[0] / 100


class RarelyReadingModel(DeclaredBaseModel):
    """Reads the file only for a text that is no probe input, as a lookup in a database does."""

    def compute_logits(self, weights, inputs):
        offset = float(self.base_path.read_text()) if "rare" in unpack_texts(inputs) else 0
        return super().compute_logits(weights, inputs) + offset


class RarelyMappingModel(DeclaredBaseModel):
    """Maps and unmaps the file in a call, without a `read`, as `safetensors.safe_open` does."""

    def compute_logits(self, weights, inputs):
        if "rare" not in unpack_texts(inputs):
            return super().compute_logits(weights, inputs)
        with open(self.base_path, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapping:
            return super().compute_logits(weights, inputs) + float(mapping[:])


def load_monitored_model(model_class, directory):
    """Return the model, its monitor, and a function that scores a text that is no probe input."""
    options = {"base_path": str(write_base(directory / "base", 2))}
    specification = TrainingSpecification(model=ModelConfig("a:B", options=options))
    model = model_class(specification)
    voters = create_ensemble(specification, model).replace_voters({0: {"head": np.ones(1)}})
    return model, ChangeMonitor(specification, model), lambda: voters.compute_scores(pack_texts(["rare"]))[0]


def overwrite_base(path, value):
    """The size changes too, since two writes within one tick of the clock have one time."""
    path.write_text(f"{value}{' ' * path.stat().st_size}")


LINUX_ONLY = pytest.mark.skipif(sys.platform != "linux", reason="the mappings are in /proc")


@pytest.mark.parametrize(
    ("model_class", "change_base", "is_refused"),
    [
        (DeclaredBaseModel, overwrite_base, False),
        (DeclaredBaseModel, lambda path, value: path.unlink(), False),
        (RereadingModel, overwrite_base, True),
        (RereadingModel, write_base, True),
        (RereadingModel, lambda path, value: write_base(path, 2), False),
        pytest.param(MappingModel, overwrite_base, True, marks=LINUX_ONLY),
        (MappingModel, write_base, False),
        pytest.param(RarelyReadingModel, overwrite_base, True, marks=LINUX_ONLY),
        pytest.param(RarelyReadingModel, write_base, True, marks=LINUX_ONLY),
        pytest.param(RarelyMappingModel, overwrite_base, True, marks=LINUX_ONLY),
        pytest.param(RarelyMappingModel, write_base, True, marks=LINUX_ONLY),
        (RarelyMappingModel, lambda path, value: write_base(path, 2), False),
    ],
)
def test_next_batch_has_the_same_score_or_is_refused(tmp_path, model_class, change_base, is_refused):
    model, monitor, compute_score = load_monitored_model(model_class, tmp_path)
    score = monitor.run_call(compute_score)
    change_base(model.base_path, 3)
    assert (compute_score() != score) == is_refused
    for _ in range(2):
        with pytest.raises(ModelChangedError) if is_refused else contextlib.nullcontext():
            assert monitor.run_call(compute_score) == score


@LINUX_ONLY
@pytest.mark.parametrize("model_class", [RarelyReadingModel, RarelyMappingModel])
def test_call_that_read_a_file_before_its_restoration_is_repeated(tmp_path, model_class):
    def compute_beside_a_change():
        if scores:
            return compute_score()
        write_base(model.base_path, 3)
        scores.append(compute_score())
        time.sleep(0.02)
        write_base(model.base_path, 2)
        return scores[0]

    (model, monitor, compute_score), scores = load_monitored_model(model_class, tmp_path), []
    assert monitor.run_call(compute_beside_a_change) == compute_score() != scores[0]


@LINUX_ONLY
def test_open_that_does_not_recur_in_each_run_stops_no_plug_in(tmp_path):
    """Another process that loads the plug-in opens the changed file too."""

    def compute_beside_an_open():
        if len(scores) < 2:
            model.base_path.open().close()
        scores.append(compute_score())
        return scores[-1]

    (model, monitor, compute_score), scores = load_monitored_model(DeclaredBaseModel, tmp_path), []
    expected_score = compute_score()
    write_base(model.base_path, 3)
    assert (monitor.run_call(compute_beside_an_open), len(scores)) == (expected_score, 3)


def test_changed_constant_is_found_by_the_periodic_verification(tmp_path):
    model, monitor, _ = load_monitored_model(DeclaredBaseModel, tmp_path)
    monitor.verify_model()
    model.check_constants = Mock(side_effect=InvalidInputError("a constant has changed"))
    with pytest.raises(ModelChangedError, match="a constant"):
        monitor.verify_model()
