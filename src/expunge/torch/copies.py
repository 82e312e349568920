"""Keeps a module's calls from affecting each other (P3, P5).

A forward pass may change its module, as a cache of position embeddings does. So only copies are called, and a copy that
has changed is restored or discarded. The copies share the frozen parameters, which therefore must never change.
"""

import copy
import operator
from collections import OrderedDict
from collections.abc import Callable
from itertools import chain
from typing import Any

import torch
from blake3 import blake3

from expunge.errors import InvalidInputError
from expunge.models.base import Weights
from expunge.torch.states import list_trained_tensors, load_weights

# A larger container, such as a vocabulary, is compared only by its length.
_MAX_COMPARED_ITEM_COUNT = 256


def copy_module(module: torch.nn.Module, memo: dict[int, Any] | None = None) -> torch.nn.Module:
    """`memo` is that of `copy.deepcopy`: it names the objects to share, and receives those that were copied."""
    try:
        return copy.deepcopy(module, memo)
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
        return copy_module(self.module, self._create_memo())

    def compute_digests(self) -> dict[str, bytes]:
        """Hash each tensor by name. Unlike a version counter, this shows a write through `.data` or NumPy."""
        tensors = chain(self.module.named_parameters(), self.module.named_buffers())
        return {name: _compute_digest(tensor) for name, tensor in tensors}

    def check_gradients(self) -> None:
        """A deep copy keeps each closure, so a layer that a closure names is that of the template."""
        for name, parameter in self.module.named_parameters():
            if parameter.grad is not None:
                raise InvalidInputError(
                    f"the parameter {name} would never train, because the module reaches it through a lambda or another"
                    " closure, which `copy.deepcopy` does not copy. Call the layer from a method of the module"
                )

    def _create_memo(self) -> dict[int, Any]:
        return {id(tensor): tensor for tensor, _ in self._frozen.values()}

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
                    watched = _WatchedCopy(self.module, self._create_memo())
                watched.load_weights(weights)
            call(watched.module, index)
            self.check_frozen_parameters()
            if not watched.undo_changes():
                watched = None
        if watched is not None:
            self._idle_copies.append(watched)


def _compute_digest(tensor: torch.Tensor) -> bytes:
    """Hash the stored elements. The dense form of a sparse or broadcast `tensor` may exceed the memory."""
    tensor = tensor.detach()
    if tensor.is_meta or tensor.numel() == 0:
        return b""
    if tensor.is_nested:
        return b"".join(map(_compute_digest, tensor.unbind()))
    if tensor.is_quantized or tensor.is_mkldnn:
        return _compute_digest(tensor.int_repr() if tensor.is_quantized else tensor.to_dense())
    if tensor.layout != torch.strided:
        tensor = tensor.to_sparse_coo()
        return _compute_digest(tensor._indices()) + _compute_digest(tensor._values())
    values = tensor[tuple(slice(None if stride else 1) for stride in tensor.stride())]
    values = values.cpu().resolve_conj().resolve_neg().contiguous()
    # `view(-1)` would keep the stride of a single element, and a view as bytes needs a stride of 1.
    return blake3(values.as_strided((values.numel(),), (1,)).view(torch.uint8).numpy()).digest()


def _is_restorable(container: Any) -> bool:
    """Another subclass may override `clear` or `update`."""
    return type(container) in (dict, OrderedDict, list, set) and len(container) <= _MAX_COMPARED_ITEM_COUNT


class _WatchedCopy:
    """A copy of `template` that notices a change of its tensors, attributes and containers."""

    def __init__(self, template: torch.nn.Module, memo: dict[int, Any]) -> None:
        self.module = copy_module(template, memo)
        self._trained_tensors = list_trained_tensors(self.module)
        del memo[id(memo)]  # The originals.
        self._tensors = [item for item in memo.values() if isinstance(item, torch.Tensor)]
        self._containers = [
            item if isinstance(item, dict | list | set) else vars(item)
            for item in memo.values()
            if isinstance(item, dict | list | set) or hasattr(item, "__dict__")
        ]
        self._lengths = list(map(len, self._containers))
        # Live views. `named_parameters` alone would take a tenth of the time of a small encoder's forward pass.
        self._views = [
            item.values() if isinstance(item, dict) else item
            for item in self._containers
            if 0 < len(item) <= _MAX_COMPARED_ITEM_COUNT
        ]
        self._items = list(chain.from_iterable(self._views))
        self._snapshots = [(item, item.copy()) for item in self._containers if _is_restorable(item)]
        self._versions = self._list_versions()

    def load_weights(self, weights: Weights) -> None:
        if weights:
            load_weights(self._trained_tensors, weights)
            self._versions = self._list_versions()

    def undo_changes(self) -> bool:
        """Restore the attributes and small containers. Return False if another change remains."""
        if not self._has_changed():
            return True
        for container, snapshot in self._snapshots:
            if container or snapshot:
                container.clear()
                (container.extend if isinstance(container, list) else container.update)(snapshot)
        return not self._has_changed()

    def _has_changed(self) -> bool:
        return (
            self._list_versions() != self._versions
            or list(map(len, self._containers)) != self._lengths
            or not all(map(operator.is_, chain.from_iterable(self._views), self._items))
        )

    def _list_versions(self) -> list[int]:
        return [tensor._version for tensor in self._tensors]
