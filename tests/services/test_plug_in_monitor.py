"""A declared file that changes while a predictor serves its plug-in."""

import sys

import numpy as np
import pytest

from expunge.config import ModelConfig, TrainingSpecification
from expunge.models.base import pack_texts, unpack_texts
from expunge.models.ensemble import create_ensemble
from expunge.services.predictor.plug_in_monitor import ModelChangedError, MonitoredEnsemble, PlugInMonitor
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
        pytest.param(MappingModel, overwrite_base, True, marks=LINUX_ONLY),
        (MappingModel, write_base, False),
    ],
)
def test_next_batch_has_the_same_score_or_is_refused_until_the_file_is_restored(
    tmp_path, model_class, change_base, is_refused
):
    base_path = write_base(tmp_path / "base", 2)
    specification = TrainingSpecification(model=ModelConfig("a:B", options={"base_path": str(base_path)}))
    model, inputs = model_class(specification), pack_texts(["rare"])
    voters = create_ensemble(specification, model).replace_voters({0: {"head": np.ones(1)}})
    ensemble = MonitoredEnsemble(voters, PlugInMonitor(specification, model, leader=None))
    (score,) = ensemble.compute_scores(inputs)
    change_base(base_path, 3)
    assert (voters.compute_scores(inputs)[0] != score) == is_refused
    for _ in range(2) if is_refused else ():
        with pytest.raises(ModelChangedError):
            ensemble.compute_scores(inputs)
    if is_refused:
        base_path.write_text("2")
    assert ensemble.compute_scores(inputs).tolist() == [score]
