"""The integer encoder computes what Hugging Face's does, to within its quantization."""

import numpy as np
import pytest

from expunge.config import EnsembleConfig
from expunge.models.base import Targets, pack_texts
from tests.support.tiny_encoders import create_texts, create_transformer, write_tiny_encoder

torch = pytest.importorskip("torch")
torch.set_num_threads(1)


def list_dense_modules(encoder):
    """Return the modules of each matrix, in the order of the adapters."""
    modules = [m for name, m in encoder.named_modules() if isinstance(m, torch.nn.Linear) and ".layer." in name]
    layers = [modules[start : start + 6] for start in range(0, len(modules), 6)]
    return [group for layer in layers for group in (layer[:3], *([module] for module in layer[3:]))]


def compute_reference_logits(encoder, model, parameters, texts):
    """Return logits that are differentiable in the tensor `parameters`."""
    layout, batch = model._layout, model._create_batch(pack_texts(texts))
    *adapters, head = layout.split_parameters(parameters)
    for modules, signs, adapter in zip(list_dense_modules(encoder), layout.signs, adapters, strict=True):
        matrix = torch.tensor(signs)[:, None] * adapter[:-1].repeat(len(signs) // layout.rank, 1)
        for module, part, bias in zip(modules, matrix.chunk(len(modules), 1), adapter[-1].chunk(len(modules))):  # noqa: B905
            module.register_forward_hook(lambda _, inputs, output, w=part, b=bias: output + inputs[0] @ w + b)
    token_lists = np.split(batch.token_ids, batch.offsets[1:-1])
    pooled = torch.cat([encoder(torch.tensor(ids)[None].long()).last_hidden_state.mean(1) for ids in token_lists])
    return torch.hstack([pooled, torch.tensor(batch.features)]) @ (torch.tensor(layout.initial_head) + head).T


def compute_relative_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize(
    ("model_type", "dtype"),
    [("bert", "float32"), ("roberta", "bfloat16"), ("xlm-roberta", "float32"), ("distilbert", "float16")],
)
def test_logits_and_gradients_match_hugging_face(tmp_path, model_type, dtype):
    encoder = write_tiny_encoder(tmp_path, model_type, dtype).base_model
    ensemble = EnsembleConfig(label_names=("spam", "scam"))
    model = create_transformer(tmp_path, ensemble=ensemble, step_token_count=4096, max_token_count=300)
    texts = [*create_texts(20)[0], "see you at lunch " * 70]
    generator = np.random.default_rng(0)
    targets = Targets(generator.integers(-1, 2, (len(texts), 2), np.int8), generator.random(len(texts), np.float32))
    state = model.create_state()
    state["parameters"][:] = generator.normal(0, 0.05, len(state["parameters"]))
    parameters = torch.tensor(state["parameters"], requires_grad=True)

    expected_logits = compute_reference_logits(encoder, model, parameters, texts)
    labels, weights = torch.tensor(targets.labels).float(), torch.tensor(targets.record_weights)[:, None]
    torch.nn.functional.binary_cross_entropy_with_logits(
        expected_logits, labels, weights * (labels >= 0), reduction="sum"
    ).backward()
    logits = model.compute_logits(model.export_weights(state), pack_texts(texts))
    model.train_slice(state, pack_texts(texts), targets)

    assert compute_relative_error(logits, expected_logits.detach().numpy()) < 0.03
    # After one step, Adam's mean is a tenth of the gradient.
    gradients, expected = map(model._layout.split_parameters, (10 * state["means"], parameters.grad.numpy()))
    assert max(map(compute_relative_error, gradients, expected)) < 0.06
