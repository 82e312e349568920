"""The integer encoder computes what Hugging Face's does, to within its quantization."""

import numpy as np
import pytest

from expunge.config import EnsembleConfig
from expunge.models.base import Targets, pack_texts
from expunge.models.transformer.kernels.optimizer import ADAPTER_STEP_FACTOR, SCRATCH_MATRIX_COUNT, update_adapter
from tests.support.tiny_encoders import create_texts, create_transformer, write_tiny_encoder

pytestmark = pytest.mark.xdist_group("transformer")


@pytest.fixture
def torch():
    """An import during the collection would cost each worker 2 CPU-seconds."""
    module = pytest.importorskip("torch")
    module.set_num_threads(1)
    return module


def list_dense_modules(torch, encoder):
    """Return the modules of each matrix, in the order of the adapters."""
    modules = [m for name, m in encoder.named_modules() if isinstance(m, torch.nn.Linear) and ".layer." in name]
    layers = [modules[start : start + 6] for start in range(0, len(modules), 6)]
    return [group for layer in layers for group in (layer[:3], *([module] for module in layer[3:]))]


def compute_reference_logits(torch, encoder, model, parameters, texts):
    """Return logits that are differentiable in the tensor `parameters`."""
    layout, batch = model._layout, model._create_batch(pack_texts(texts))
    *adapters, head = layout.split_parameters(parameters)
    for modules, signs, adapter in zip(list_dense_modules(torch, encoder), layout.signs, adapters, strict=True):
        matrix = torch.tensor(signs)[:, None] * adapter.repeat(len(signs) // layout.rank, 1)
        for module, part in zip(modules, matrix.chunk(len(modules), 1), strict=True):
            module.register_forward_hook(lambda _, inputs, output, part=part: output + inputs[0] @ part)
    token_lists = np.split(batch.token_ids, batch.offsets[1:-1])
    pooled = torch.cat([encoder(torch.tensor(ids)[None].long()).last_hidden_state.mean(1) for ids in token_lists])
    return torch.hstack([pooled, torch.tensor(batch.features)]) @ (torch.tensor(layout.initial_head) + head).T


def compute_relative_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize(
    ("model_type", "dtype"),
    [("bert", "float32"), ("roberta", "bfloat16"), ("xlm-roberta", "float32"), ("distilbert", "float16")],
)
def test_logits_and_gradients_match_hugging_face(torch, tmp_path, model_type, dtype):
    encoder = write_tiny_encoder(tmp_path, model_type, dtype).base_model
    ensemble = EnsembleConfig(label_names=("spam", "scam"))
    model = create_transformer(tmp_path, ensemble=ensemble, step_token_count=4096, max_token_count=300, subword_share=0)
    texts = [*create_texts(20)[0], "see you at lunch " * 70]
    generator = np.random.default_rng(0)
    targets = Targets(generator.integers(-1, 2, (len(texts), 2), np.int8), generator.random(len(texts), np.float32))
    state = model.create_state()
    state["parameters"][:] = generator.normal(0, 0.05, len(state["parameters"]))
    parameters = torch.tensor(state["parameters"], requires_grad=True)

    expected_logits = compute_reference_logits(torch, encoder, model, parameters, texts)
    labels, weights = torch.tensor(targets.labels).float(), torch.tensor(targets.record_weights)[:, None]
    torch.nn.functional.binary_cross_entropy_with_logits(
        expected_logits, labels, weights * (labels >= 0), reduction="sum"
    ).backward()
    logits = model.compute_logits(model.export_weights(state), pack_texts(texts))
    model._trainer.train_steps(state, [(model._create_batch(pack_texts(texts), targets), 0.01)])

    assert compute_relative_error(logits, expected_logits.detach().numpy()) < 0.03
    # After one step, the moving average is a tenth of the gradient.
    gradients, expected = map(model._layout.split_parameters, (10 * state["means"], parameters.grad.numpy()))
    assert max(map(compute_relative_error, gradients, expected)) < 0.06


@pytest.mark.parametrize("scale", [1e-4, 1, 1e8])
def test_adapter_update_has_equal_singular_values(scale):
    generator, rank, width = np.random.default_rng(0), 32, 192
    left, _, right = np.linalg.svd(generator.normal(size=(rank, width)), full_matrices=False)
    gradient = np.float32(scale * left * np.geomspace(1, 0.02, rank) @ right)
    adapter, means = np.zeros((2, rank, width), np.float32)
    scratch = np.zeros((width, rank), np.float32), np.zeros((SCRATCH_MATRIX_COUNT, rank, rank), np.float32)
    update_adapter(adapter, means, gradient, *scratch, 1 / (ADAPTER_STEP_FACTOR * width**0.5))
    singular_values = left.T @ -adapter @ right.T
    assert np.allclose(singular_values, np.diag(np.diag(singular_values)), atol=0.01)
    assert np.allclose(np.diag(singular_values), 0.95, atol=0.3)
