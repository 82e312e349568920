"""Plug-ins whose pretrained base is the number in the file `base_path`."""

import os
import time
from pathlib import Path

import numpy as np

from expunge.models.base import count_inputs


class UndeclaredBaseModel:
    version = "1"

    def __init__(self, specification):
        self.base_path = Path(specification.model.options["base_path"])
        self.base = float(self.base_path.read_text())

    def read_base(self):
        return self.base

    def create_state(self):
        return {"head": np.zeros(1)}

    def train_slice(self, state, inputs, labels):
        state["head"] += 0.01 * self.read_base() * (1 + labels.mean())

    def export_weights(self, state):
        return {"head": state["head"].copy()}

    def compute_logits(self, weights, inputs):
        """The initial head is zero, and hides the base."""
        return np.full(count_inputs(inputs), weights["head"][0] * (1 + self.read_base()))


class DeclaredBaseModel(UndeclaredBaseModel):
    def __init__(self, specification):
        super().__init__(specification)
        self.model_files = {"base": self.base_path}


class MappedBaseModel(UndeclaredBaseModel):
    """Sees a change of the file at once, as a model does that maps it."""

    def read_base(self):
        return float(self.base_path.read_text())


class SlowUnseededModel(UndeclaredBaseModel):
    """Its first check outlasts the time that a start has for the checks of training, which would find the fault."""

    def train_slice(self, state, inputs, labels):
        if len(labels) == 150 and not (marker_path := self.base_path.with_name("was-slow")).exists():
            marker_path.touch()
            time.sleep(5.1)
        state["head"] += int.from_bytes(os.urandom(4)) / 2**32


def write_base(path, value):
    """Replace the file atomically, so that no reader finds it empty."""
    path.with_suffix(".new").write_text(str(value))
    path.with_suffix(".new").replace(path)
    return path
