"""The base class of a PyTorch plug-in."""

import functools
import threading
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import torch

from expunge.config import TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import Array, Inputs, Labels, State, Weights, count_inputs, get_logit_shape, select_inputs
from expunge.models.context import ModelContext
from expunge.models.registry import describe_libraries
from expunge.torch import states
from expunge.torch.batches import Batch, create_batch
from expunge.torch.copies import ModuleTemplate, copy_module
from expunge.torch.runtime import describe_device, open_device, seed_generators

_CPU = torch.device("cpu")


class TorchModel(ABC):
    """A subclass sets `version`, and implements `create_module`, `prepare_inputs` and `create_optimizer`.

    Its methods may use the global random generators in training, as dropout does, and must keep nothing between calls.
    """

    # Change this whenever the same records would give other weights.
    version: str
    # The records of one step of the optimizer.
    batch_size = 32
    # The passes over each slice.
    pass_count = 1
    max_gradient_norm: float | None = None
    # The distributions besides PyTorch whose versions can change the weights.
    libraries: tuple[str, ...] = ()

    takes_context = True
    supports_label_names = True
    selects_deterministic_kernels = True

    def __init__(self, specification: TrainingSpecification, context: ModelContext) -> None:
        self.specification = specification
        self.options = specification.model.options
        self.base_directory = context.base_directory
        # The logits that the module returns for each input.
        self.output_count = len(specification.ensemble.label_names) or 1
        self._device = open_device(context.device)
        with seed_generators(specification.ensemble.seed, "module", 1):
            module = self.create_module().eval()
        for parameter in module.parameters():
            parameter.data = parameter.data.clone()  # A mapped file has another alignment, and can change.
        if not any(parameter.requires_grad for parameter in module.parameters()):
            raise InvalidInputError("create_module returned a module in which no parameter has requires_grad")
        self._template = self._training_template = ModuleTemplate(module)
        if self._device != _CPU:
            self._training_template = ModuleTemplate(copy_module(module).to(self._device))
        self._initial_digests = self._training_template.compute_digests()
        self._is_averaged = specification.ensemble.get_aggregation() == "mean_weights"
        # A tokenizer of Hugging Face changes its own settings in each call.
        self._preparation_lock = threading.Lock()

    # What a subclass implements

    @abstractmethod
    def create_module(self) -> torch.nn.Module:
        """Return the module on the CPU. Only its parameters with `requires_grad` are trained and checkpointed."""

    @abstractmethod
    def prepare_inputs(self, batch: Batch) -> Any:
        """Return the module's argument, a tuple of its arguments, or a mapping of its keyword arguments.

        The module returns `output_count` logits for each row, as a tensor or as the attribute `logits` of its result.
        """

    @abstractmethod
    def create_optimizer(self, module: torch.nn.Module) -> torch.optim.Optimizer:
        """This is called for each slice, and the optimizer then gets its state from the last one."""

    def compute_loss(self, logits: torch.Tensor, batch: Batch) -> torch.Tensor:
        """`logits` has the shape of `batch.labels`."""
        return torch.nn.functional.binary_cross_entropy_with_logits(logits, batch.labels, batch.label_weights)

    def get_learning_rate_factor(self, step_index: int) -> float:
        """Return the factor of each learning rate in a step. A shard's steps count from 0, and have no known end."""
        return 1

    def fold_module(self, module: torch.nn.Module) -> torch.nn.Module:
        """With `mean_weights`, return a faster equivalent of `module`, which is a full copy and may be changed."""
        return module

    # The Model protocol

    def create_state(self) -> State:
        state: State = {"step_count": np.zeros(1, np.int64)}
        states.save_tensors(states.list_trained_tensors(self._template.module), state)
        return state

    def train_slice(self, state: State, inputs: Inputs, labels: Labels) -> None:
        seed, thread_count = self.specification.ensemble.seed, self.specification.model.thread_count
        # The step count determines the random numbers, so no generator's state is checkpointed.
        with seed_generators(seed, f"step {state['step_count'][0]}", thread_count):
            # With a new copy for each slice, nothing but `state` reaches the next slice, or another shard.
            module = self._training_template.create_copy().train()
            states.load_weights(states.list_trained_tensors(module), states.select_arrays(state, states.MODULE_PREFIX))
            optimizer = self.create_optimizer(module)
            states.load_optimizer(optimizer, state)
            learning_rates = [group["lr"] for group in optimizer.param_groups]
            for start in [*range(0, len(labels), self.batch_size)] * self.pass_count:
                factor = self.get_learning_rate_factor(int(state["step_count"][0]))
                for group, learning_rate in zip(optimizer.param_groups, learning_rates, strict=True):
                    group["lr"] = factor * learning_rate
                end = start + self.batch_size
                batch = create_batch(select_inputs(inputs, start, end), labels[start:end], self._device)
                self._train_batch(module, optimizer, batch)
                state["step_count"] += 1
            self._training_template.check_frozen_parameters()
            states.save_tensors(states.list_trained_tensors(module), state)
            states.save_optimizer(optimizer, state)

    def export_weights(self, state: State) -> Weights:
        weights = {name: array.copy() for name, array in states.select_arrays(state, states.MODULE_PREFIX).items()}
        for name in [name for name, array in weights.items() if self._is_averaged and array.dtype.kind != "f"]:
            # Predictions use the initial value. A batch norm reads its count only in training.
            is_constant = np.array_equal(weights.pop(name), self._template.module.get_buffer(name).numpy())
            if not is_constant and not name.endswith("num_batches_tracked"):
                raise InvalidInputError(
                    f"the buffer {name} changes in training, so mean_weights needs it to be a float"
                )
        return weights

    def compute_logits(self, weights: Weights, inputs: Inputs) -> Array:
        return self._score_inputs(self._template, weights, inputs)

    def fold_weights(self, weights: Weights) -> Callable[[Inputs], Array]:
        has_own_fold = type(self).fold_module is not TorchModel.fold_module
        torch.set_num_threads(1)
        module = copy_module(self._template.module) if has_own_fold else self._template.create_copy()
        self._template.check_frozen_parameters()
        states.load_weights(states.list_trained_tensors(module), weights)
        return functools.partial(self._score_inputs, ModuleTemplate(self.fold_module(module).eval()), {})

    def check_constants(self) -> None:
        for name, digest in self._training_template.compute_digests().items():
            if digest != self._initial_digests.get(name):
                raise InvalidInputError(
                    f"the module has written to {name}, which all shards and requests share, so no erasure would reach"
                    " that value. Keep it in a persistent buffer, and change it only in training"
                )

    def check_training(self) -> None:
        self._training_template.check_gradients()

    def describe_environment(self) -> str:
        return ", ".join([describe_libraries({"torch", *self.libraries}), *describe_device(self._device)])

    def _train_batch(self, module: torch.nn.Module, optimizer: torch.optim.Optimizer, batch: Batch) -> None:
        self.compute_loss(self._call_module(module, batch, self._device), batch).backward()
        if self.max_gradient_norm is not None:
            torch.nn.utils.clip_grad_norm_(module.parameters(), self.max_gradient_norm)
        optimizer.step()
        module.zero_grad()

    def _score_inputs(self, template: ModuleTemplate, weights: Weights, inputs: Inputs) -> Array:
        """Each input has its own call, because kernels round differently for each shape of a batch (P3)."""
        row_count = count_inputs(inputs)
        logits = np.empty((row_count, self.output_count))

        def score_input(module: torch.nn.Module, row: int) -> None:
            batch = create_batch(select_inputs(inputs, row, row + 1), None, _CPU)
            logits[row] = self._call_module(module, batch, _CPU)[0].double().numpy()

        torch.set_num_threads(1)
        with torch.no_grad():
            template.run_calls(weights, row_count, score_input)
        return logits.reshape(get_logit_shape(self.specification.ensemble, row_count))

    def _call_module(self, module: torch.nn.Module, batch: Batch, device: torch.device) -> torch.Tensor:
        def move_value(value: Any) -> Any:
            return value.to(device) if isinstance(value, torch.Tensor) else value

        with self._preparation_lock:
            arguments = self.prepare_inputs(batch)
        if isinstance(arguments, Mapping):
            result = module(**{name: move_value(value) for name, value in arguments.items()})
        else:
            result = module(*map(move_value, arguments if type(arguments) is tuple else (arguments,)))
        logits = result if isinstance(result, torch.Tensor) else result.logits
        shape = (len(batch.texts) if batch.features is None else len(batch.features), self.output_count)
        if logits.shape != shape and not (self.output_count == 1 and logits.shape == shape[:1]):
            raise InvalidInputError(f"the module must return logits of shape {shape}, not {tuple(logits.shape)}")
        return logits.reshape(shape)
