"""The GPU's step computes what the CPU's does. Without a GPU, install Triton and set TRITON_INTERPRET=1."""

import os

import numpy as np
import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.models.base import Targets, pack_texts
from tests.support.tiny_encoders import create_texts, create_transformer

torch = pytest.importorskip("torch")


@pytest.mark.skipif(not (torch.cuda.is_available() or os.environ.get("TRITON_INTERPRET")), reason="needs a GPU")
def test_step_matches_cpu(base_directory):
    device = torch.device("cuda" if torch.cuda.is_available() else "cpu")
    from expunge.models.transformer.cuda_step import CudaStep

    model = create_transformer(base_directory, ensemble=EnsembleConfig(label_names=("spam", "scam")), rank=32)
    generator = np.random.default_rng(0)
    targets = Targets(generator.integers(-1, 2, (7, 2), np.int8), generator.random(7, np.float32))
    batch, expected = model._create_batch(pack_texts(create_texts(7)[0]), targets), model.create_state()
    step = CudaStep(model._encoder, model._layout, len(batch.token_ids), device)
    inputs = torch.from_numpy(step.encode_step(batch, 0.01))
    step.step_inputs[: len(inputs)] = inputs
    for _ in range(2):
        step.run_step()
        model._trainer.train_steps(expected, [(batch, 0.01)])
    # Muon amplifies the directions in which the gradient is mostly the error of int8.
    for name, max_error in {"means": 0.1, "head_squares": 0.1, "parameters": 0.35}.items():
        error = np.linalg.norm(step.state[name].cpu().numpy() - expected[name]) / np.linalg.norm(expected[name])
        assert error < max_error, name


@pytest.mark.skipif(torch.cuda.is_available(), reason="this machine has a GPU")
def test_missing_gpu_is_refused(base_directory):
    with pytest.raises(InvalidInputError, match="finds no GPU"):
        create_transformer(base_directory, device="cuda").describe_environment()
