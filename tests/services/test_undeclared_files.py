"""A file that a served plug-in reads and does not declare."""

from contextlib import suppress

import pytest

from expunge.services.plug_ins.change_monitor import ModelChangedError
from tests.services.test_plug_in_monitor import RarelyReadingModel, load_monitored_model, overwrite_base
from tests.support.pretrained_plug_ins import UndeclaredBaseModel


class UndeclaredReadingModel(RarelyReadingModel):
    def __init__(self, specification):
        UndeclaredBaseModel.__init__(self, specification)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/plug-in-undeclared-file-changes-scores.md")
def test_score_is_equal_or_refused_after_a_change_of_an_undeclared_file(tmp_path):
    model, monitor, compute_score = load_monitored_model(UndeclaredReadingModel, tmp_path)
    expected_score = monitor.run_call(compute_score)
    overwrite_base(model.base_path, 3)
    with suppress(ModelChangedError):
        monitor.verify_model()
        assert monitor.run_call(compute_score) == expected_score
