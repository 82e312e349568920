"""Moves what trains between a module with its optimizer, and the arrays that Expunge checkpoints."""

import numpy as np
import torch

from expunge.errors import InvalidInputError
from expunge.models.base import Array, State, Weights

MODULE_PREFIX = "module/"
# An optimizer's value for one parameter is a tensor or a Python number.
_TENSOR_PREFIX = "optimizer/"
_NUMBER_PREFIX = "optimizer-number/"


def list_trained_tensors(module: torch.nn.Module) -> dict[str, torch.Tensor]:
    """Return the parameters with gradients, and the persistent buffers, such as the statistics of a batch norm."""
    persistent_names = module.state_dict().keys()
    parameters = {name: tensor for name, tensor in module.named_parameters() if tensor.requires_grad}
    return parameters | {name: tensor for name, tensor in module.named_buffers() if name in persistent_names}


def load_weights(tensors: dict[str, torch.Tensor], weights: Weights) -> None:
    with torch.no_grad():
        for name, array in weights.items():
            tensors[name].copy_(torch.tensor(array))


def save_tensors(tensors: dict[str, torch.Tensor], state: State) -> None:
    for name, tensor in tensors.items():
        state[MODULE_PREFIX + name] = _copy_tensor(name, tensor)


def select_arrays(state: State, prefix: str) -> Weights:
    return {name.removeprefix(prefix): array for name, array in state.items() if name.startswith(prefix)}


def load_optimizer(optimizer: torch.optim.Optimizer, state: State) -> None:
    values = {name: torch.tensor(array) for name, array in select_arrays(state, _TENSOR_PREFIX).items()}
    values |= {name: array.item() for name, array in select_arrays(state, _NUMBER_PREFIX).items()}
    by_parameter: dict[int, dict[str, object]] = {}
    for name, value in values.items():
        index, _, key = name.partition("/")
        by_parameter.setdefault(int(index), {})[key] = value
    optimizer.load_state_dict(optimizer.state_dict() | {"state": by_parameter})


def save_optimizer(optimizer: torch.optim.Optimizer, state: State) -> None:
    """Most optimizers create their state in the first step, which adds arrays to `state`."""
    for index, values in optimizer.state_dict()["state"].items():
        for key, value in values.items():
            if isinstance(value, torch.Tensor):
                state[f"{_TENSOR_PREFIX}{index}/{key}"] = _copy_tensor(f"the optimizer's {key}", value)
            elif isinstance(value, int | float):
                state[f"{_NUMBER_PREFIX}{index}/{key}"] = np.array(value)
            elif value is not None:
                raise InvalidInputError(
                    f"{type(optimizer).__name__} keeps a {type(value).__name__} as {key!r}, and only tensors and"
                    " numbers can be checkpointed"
                )


def _copy_tensor(name: str, tensor: torch.Tensor) -> Array:
    try:
        return np.array(tensor.detach().cpu().numpy(), order="C")
    except TypeError:
        raise InvalidInputError(
            f"{name} has {tensor.dtype} and {tensor.layout}, which cannot be checkpointed. Keep what trains dense and"
            " in float32; frozen parameters and `torch.autocast` may use any type"
        ) from None
