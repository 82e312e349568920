"""A plug-in with a stored base and `mean_weights`, which needs no PyTorch."""

import json
import os

import numpy as np

from expunge.models.base import unpack_texts

MODEL_NAME = f"{__name__}:ScaledLengthModel"


def write_base(directory, scale):
    (directory / "nested").mkdir(parents=True, exist_ok=True)
    (directory / "config.json").write_text(json.dumps({"scale": scale}))
    (directory / "nested/empty.txt").touch()
    return directory


class ScaledLengthModel:
    """Its logit is not linear in its weights, so the mean of the weights differs from the mean of the logits."""

    version = "1"
    takes_context = True

    def __init__(self, specification, context):
        self.scale = json.loads((context.base_directory / "config.json").read_text())["scale"]
        self.context = context
        self.log_path = specification.model.options.get("log_path")
        self.fold_count = 0

    def create_state(self):
        return {"slope": np.zeros(1, np.float32)}

    def train_slice(self, state, inputs, labels):
        if self.log_path:
            with open(self.log_path, "a") as file:
                print(self.context.device, self.context.thread_count, os.getenv("CUDA_VISIBLE_DEVICES"), file=file)
        state["slope"] += 0.01 * self.scale * (len(labels) + labels.sum())

    def export_weights(self, state):
        return {"slope": state["slope"].copy()}

    def compute_logits(self, weights, inputs):
        return np.tanh(float(weights["slope"][0])) * self.scale * np.array([len(text) for text in unpack_texts(inputs)])

    def fold_weights(self, weights):
        self.fold_count += 1
        factor = np.tanh(float(weights["slope"][0])) * self.scale
        return lambda inputs: factor * np.array([len(text) for text in unpack_texts(inputs)])
