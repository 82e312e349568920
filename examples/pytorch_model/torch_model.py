"""A PyTorch text classifier as a plug-in: an embedding bag and a hidden layer. See docs/guides/write-a-plug-in.md.

PYTHONPATH=examples/pytorch_model expunge check-model --config examples/pytorch_model/expunge.toml
PYTHONPATH=examples/pytorch_model expunge up --config examples/pytorch_model/expunge.toml
"""

import warnings

import msgspec
import numpy as np
import torch
from torch.nn import functional

from expunge.config import TrainingSpecification
from expunge.models.base import State, Texts, Weights, count_inputs, parse_options
from expunge.models.building_blocks import create_stacked_bags, hash_words, round_to_fixed_point

# Served weights are read-only views, which `from_numpy` shares without a copy. `from_dlpack` refuses them before 2.9.
warnings.filterwarnings("ignore", "The given NumPy array is not writable")

# Slow biases would leave the class balance to the embeddings of common features, which differ between shards.
HEAD_LEARNING_RATES = {"hidden_bias": 0.2, "output_weights": 0.01, "output_bias": 1.0}
NEGATIVE_SLOPE = 0.5


class Options(msgspec.Struct, forbid_unknown_fields=True):
    index_bits: int = 17
    hidden_size: int = 8
    # A slice is split into this many batches, so that a small one still gets several steps.
    steps_per_slice: int = 32
    max_batch_size: int = 256
    learning_rate: float = 2.0


class TorchModel:
    version = "2"
    # An audit reports it if these versions differ from those that trained the shard.
    libraries = ("torch",)

    def __init__(self, specification: TrainingSpecification) -> None:
        self.options = parse_options(specification, Options)
        self.seed = specification.ensemble.seed
        # The order of a parallel sum depends on the number of threads.
        torch.set_num_threads(1)

    def create_state(self) -> State:
        # A global generator would be shared with the other shards that this process trains.
        generator, size = np.random.default_rng(self.seed), self.options.hidden_size
        parameters = {
            "embeddings": np.zeros((2**self.options.index_bits, size)),
            "hidden_bias": generator.uniform(-0.5, 0.5, size),
            "output_weights": generator.uniform(1, 3, size) * np.resize([1, -1], size) / np.sqrt(size),
            "output_bias": np.zeros(1),
        }
        parameters = {name: array.astype(np.float32) for name, array in parameters.items()}
        # AdaGrad keeps one sum of squared gradients for each row.
        return parameters | {f"{name}.sum": np.full(len(array), 0.01, np.float32) for name, array in parameters.items()}

    def train_slice(self, state: State, inputs: Texts, labels: np.ndarray) -> None:
        # `from_numpy` shares memory, so every step updates `state` in place.
        tensors = {name: torch.from_numpy(array) for name, array in state.items()}
        # Words are hashed, since a fitted vocabulary would remember erased users.
        indexes, bounds = hash_words(inputs, self.options.index_bits, subwords=True)
        targets = torch.tensor(labels, dtype=torch.float32)
        batch_size = min(len(labels) // self.options.steps_per_slice + 1, self.options.max_batch_size)
        for start in range(0, len(labels), batch_size):
            batch_bounds = bounds[start : start + batch_size + 1]
            batch_indexes = torch.from_numpy(indexes[batch_bounds[0] : batch_bounds[-1]])
            self._train_batch(tensors, batch_indexes, batch_bounds, targets[start : start + batch_size])

    def _train_batch(self, tensors: dict, indexes: torch.Tensor, bounds: np.ndarray, targets: torch.Tensor) -> None:
        offsets = torch.from_numpy(bounds[:-1] - bounds[0])
        # Autograd starts at the sums, because a dense gradient of the embeddings would cost 4 MiB for each step.
        sums = functional.embedding_bag(indexes, tensors["embeddings"], offsets, mode="sum").requires_grad_()
        hidden_bias, output_weights, output_bias = head = [
            tensors[name].requires_grad_() for name in HEAD_LEARNING_RATES
        ]
        hidden = functional.leaky_relu(sums * torch.from_numpy(compute_scales(bounds)) + hidden_bias, NEGATIVE_SLOPE)
        # Not `@`: BLAS rounds differently depending on the alignment of the weights in memory.
        logits = (hidden * output_weights).sum(1) + output_bias
        loss = functional.binary_cross_entropy_with_logits(logits, targets, reduction="sum")
        sum_gradients, *head_gradients = torch.autograd.grad(loss, [sums, *head])
        with torch.no_grad():
            for name, gradient in zip(HEAD_LEARNING_RATES, head_gradients, strict=True):
                norms = tensors[f"{name}.sum"].addcmul_(gradient, gradient).sqrt()
                tensors[name].addcdiv_(gradient, norms, value=-HEAD_LEARNING_RATES[name])
            rows = torch.from_numpy(np.repeat(np.arange(len(targets)), np.diff(bounds)))
            squares = tensors["embeddings.sum"].scatter_add_(0, indexes, sum_gradients.square().sum(1).gather(0, rows))
            steps = squares.gather(0, indexes).rsqrt_() * -self.options.learning_rate
            updates = sum_gradients.index_select(0, rows) * steps[:, None]
            tensors["embeddings"].scatter_add_(0, indexes[:, None].expand_as(updates), updates)

    def export_weights(self, state: State) -> Weights:
        return {name: round_to_fixed_point(state[name], 5, 8) for name in ("embeddings", *HEAD_LEARNING_RATES)}

    def compute_logits(self, weights: Weights, inputs: Texts) -> np.ndarray:
        stack = {name: array[np.newaxis] for name, array in weights.items()}
        return self.compute_stacked_logits(stack, np.zeros((count_inputs(inputs), 1), np.int64), inputs).ravel()

    def compute_stacked_logits(self, stack: Weights, voter_indexes: np.ndarray, inputs: Texts) -> np.ndarray:
        indexes, bounds = hash_words(inputs, self.options.index_bits, subwords=True)
        bags = map(torch.from_numpy, create_stacked_bags(stack["embeddings"], voter_indexes, indexes, bounds))
        sums = functional.embedding_bag(*bags, mode="sum").unflatten(0, voter_indexes.shape).numpy()
        hidden = sums * compute_scales(bounds)[:, np.newaxis] + stack["hidden_bias"][voter_indexes]
        # In fixed point the product below is exact, so no batch size or memory alignment can change a logit.
        hidden = round_to_fixed_point(np.maximum(hidden, NEGATIVE_SLOPE * hidden), 12, 12).astype(np.float64)
        logits = np.einsum("ivh,ivh->iv", hidden, stack["output_weights"][voter_indexes])
        return logits + stack["output_bias"][voter_indexes, 0]


def compute_scales(bounds: np.ndarray) -> np.ndarray:
    """Return a column of factors that give the features of each text a norm of 1."""
    return 1 / np.sqrt(np.maximum(bounds[1:] - bounds[:-1], 1).astype(np.float32))[:, np.newaxis]
