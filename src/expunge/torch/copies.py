"""Keeps a module's calls from affecting each other (P3, P5).

A forward pass may change its module, as a cache of position embeddings does. So only copies are called, and a copy that
has changed is not used again. The copies share the frozen parameters, which therefore must never change.
"""

import copy
from collections.abc import Callable, Iterable

import torch

from expunge.errors import InvalidInputError
from expunge.models.base import Weights
from expunge.torch.states import list_trained_tensors, load_weights


def copy_module(module: torch.nn.Module, shared: Iterable[torch.Tensor] = ()) -> torch.nn.Module:
    try:
        return copy.deepcopy(module, {id(tensor): tensor for tensor in shared})
    except (RuntimeError, TypeError) as error:
        raise InvalidInputError(
            "the module must support `copy.deepcopy`. For a weight norm, use `torch.nn.utils.parametrizations`."
            f" The copy raised: {error}"
        ) from error


class ModuleTemplate:
    """Several threads may use it at once. The caller must not use `module` afterwards."""

    def __init__(self, module: torch.nn.Module) -> None:
        self.module = module
        parameters = module.named_parameters()
        self._frozen = {name: (tensor, tensor._version) for name, tensor in parameters if not tensor.requires_grad}
        self._idle_copies: list[_WatchedCopy] = []

    def create_copy(self) -> torch.nn.Module:
        return copy_module(self.module, (tensor for tensor, _ in self._frozen.values()))

    def check_frozen_parameters(self) -> None:
        for name, (tensor, version) in self._frozen.items():
            if tensor._version != version:
                raise InvalidInputError(
                    f"the module has changed its frozen parameter {name}, so its results would depend on earlier calls."
                    " An embedding does that with `max_norm`"
                )

    def run_calls(self, weights: Weights, call_count: int, call: Callable[[torch.nn.Module, int], None]) -> None:
        """Run `call(module, index)` for each index, always with an unchanged module that has `weights`."""
        watched = None
        for index in range(call_count):
            if watched is None:
                try:
                    watched = self._idle_copies.pop()
                except IndexError:
                    watched = _WatchedCopy(self.create_copy())
                watched.load_weights(weights)
            call(watched.module, index)
            self.check_frozen_parameters()
            if watched.has_changed():
                watched = None
        if watched is not None:
            self._idle_copies.append(watched)


class _WatchedCopy:
    def __init__(self, module: torch.nn.Module) -> None:
        self.module = module
        self._trained_tensors = list_trained_tensors(module)
        # `named_parameters` would take a tenth of the time of a small encoder's forward pass.
        self._tables = [table for item in module.modules() for table in (item._parameters, item._buffers)]
        self._record_tensors()

    def load_weights(self, weights: Weights) -> None:
        if weights:
            load_weights(self._trained_tensors, weights)
            self._record_tensors()

    def has_changed(self) -> bool:
        return [(id(tensor), tensor._version) for tensor in self._list_tensors()] != self._versions

    def _record_tensors(self) -> None:
        self._tensors = self._list_tensors()  # The references keep each id from being reused.
        self._versions = [(id(tensor), tensor._version) for tensor in self._tensors]

    def _list_tensors(self) -> list[torch.Tensor]:
        return [tensor for table in self._tables for tensor in table.values() if tensor is not None]
