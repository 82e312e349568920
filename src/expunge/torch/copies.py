"""Keeps a module's calls from affecting each other (P3, P5).

A forward pass may change its module, as a cache of position embeddings does. So only copies are called, and a copy that
has changed is restored or discarded. The copies share the frozen parameters, which therefore must never change.

A write through `.data` or NumPy raises no version counter. So a prediction's tensors are copy-on-write: PyTorch gives
one its own memory before any write, which shows in constant time, and leaves the other copies unchanged. Large
NumPy arrays are in a private mapping, whose page table shows a write.
"""

import copy
import mmap
import operator
import threading
import types
from collections import OrderedDict, deque
from collections.abc import Callable, Collection
from itertools import chain
from pathlib import PurePath
from typing import Any

import numpy as np
import torch
from blake3 import blake3

from expunge.errors import InvalidInputError
from expunge.models.base import Array, Weights
from expunge.torch.private_mappings import ArrayFile, discard_writes, has_writes, is_mappable
from expunge.torch.states import list_trained_tensors, load_weights

# A larger container, such as a vocabulary, is compared only by its length.
_MAX_COMPARED_ITEM_COUNT = 256
_CONTAINER_TYPES = (dict, list, set, deque)
_IMMUTABLE_TYPES = (tuple, frozenset, slice, types.MethodType, torch.device, np.generic, PurePath)
_UNSET_SLOT = object()
# The first lazy clone of a tensor modifies its storage.
_CLONE_LOCK = threading.Lock()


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
        self._array_lock = threading.Lock()
        # The module's mappable arrays, from the first prediction on.
        self._arrays: list[Array] | None = None
        self._array_file: ArrayFile | None = None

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

    def _create_watched_copy(self) -> "_WatchedCopy":
        frozen = {name: tensor for name, (tensor, _) in self._frozen.items()}
        with self._array_lock:
            if self._arrays is None:
                tensors = chain(self.module.parameters(), self.module.buffers())
                memo: dict[int, Any] = {id(tensor): tensor for tensor in tensors}
                copy_module(self.module, memo)
                arrays = list(filter(is_mappable, memo[id(memo)]))  # That entry lists the originals.
                self._array_file, self._arrays = ArrayFile(arrays) if arrays else None, arrays
        mapping, mapped = self._array_file.map_arrays() if self._array_file else (None, [])
        return _WatchedCopy(self.module, frozen, mapping, dict(zip(map(id, self._arrays), mapped, strict=True)))

    def check_frozen_parameters(self) -> None:
        _check_frozen_parameters(self._frozen)

    def run_calls(self, weights: Weights, call_count: int, call: Callable[[torch.nn.Module, int], None]) -> None:
        """Run `call(module, index)` for each index, always with an unchanged module that has `weights`."""
        watched = None
        for index in range(call_count):
            if watched is None:
                try:
                    watched = self._idle_copies.pop()
                except IndexError:
                    watched = self._create_watched_copy()
                watched.load_weights(weights)
            call(watched.module, index)
            _check_frozen_parameters(watched.frozen)
            if not watched.undo_changes():
                watched = None
        if watched is not None:
            self._idle_copies.append(watched)


def _check_frozen_parameters(frozen: dict[str, tuple[torch.Tensor, int]]) -> None:
    """`frozen` has each parameter with its initial version counter."""
    for name, (tensor, version) in frozen.items():
        if tensor._version != version:
            raise InvalidInputError(
                f"the module has changed its frozen parameter {name}, so its results would depend on earlier calls."
                " An embedding does that with `max_norm`"
            )


def _is_plain_tensor(tensor: torch.Tensor) -> bool:
    if type(tensor) not in (torch.Tensor, torch.nn.Parameter) or tensor.layout != torch.strided:
        return False
    return tensor.is_cpu and not (tensor.is_quantized or tensor.is_nested) and tensor.numel() > 0


def _clone_lazily(tensor: torch.Tensor) -> torch.Tensor | None:
    """Return a tensor that shares the memory of `tensor` until either is written, if its storage supports that."""
    if not _is_plain_tensor(tensor):
        return None
    try:
        with _CLONE_LOCK:
            return torch._lazy_clone(tensor.detach())
    except RuntimeError:  # Another library owns the memory.
        return None


def _clone_frozen_parameter(parameter: torch.Tensor) -> torch.Tensor:
    if (data := _clone_lazily(parameter)) is None:
        return parameter
    clone = torch.nn.Parameter(data, requires_grad=False)
    vars(clone).update(vars(parameter))
    return clone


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
    if torch._C._is_cow_tensor(values):
        values = values.clone()  # `numpy` would end the sharing, while other threads read.
    # `view(-1)` would keep the stride of a single element, and a view as bytes needs a stride of 1.
    return blake3(values.as_strided((values.numel(),), (1,)).view(torch.uint8).numpy()).digest()


def _is_restorable(container: Any) -> bool:
    """Another subclass may override `clear` or `update`."""
    return type(container) in (dict, OrderedDict, list, set, deque) and len(container) <= _MAX_COMPARED_ITEM_COUNT


def _is_watched(item: Any) -> bool:
    """Return whether `_WatchedCopy` notices each change of the object `item`, apart from those inside its members."""
    if isinstance(item, _CONTAINER_TYPES):
        return len(item) <= _MAX_COMPARED_ITEM_COUNT
    if isinstance(item, (torch.Tensor, torch.UntypedStorage, np.ndarray, bytearray, *_IMMUTABLE_TYPES)):
        return True
    # A class with its own `__reduce__` may have state outside its attributes, like a random generator.
    has_default_reduction = all(
        getattr(type(item), name) is getattr(object, name) for name in ("__reduce__", "__reduce_ex__")
    )
    return has_default_reduction and (hasattr(item, "__dict__") or hasattr(item, "__slots__"))


def _list_slots(item: Any) -> list[types.MemberDescriptorType]:
    """Include those of base classes. An immutable object has only caches in its slots."""
    bases = () if isinstance(item, _IMMUTABLE_TYPES) else type(item).__mro__
    members = (member for base in bases if "__slots__" in vars(base) for member in vars(base).values())
    return [member for member in members if isinstance(member, types.MemberDescriptorType)]


def _read_slot(item: Any, slot: types.MemberDescriptorType) -> Any:
    try:
        return slot.__get__(item)
    except AttributeError:
        return _UNSET_SLOT


class _WatchedTensors:
    """Notices a write to `tensors` by any means. Only those that no longer share their memory are hashed.

    A read through NumPy also ends the sharing. If `tensors` are constant, `module_tensors` are all of the module's.
    Such a tensor then moves to one of `mappings`, which the caller watches, so that it is hashed only once.
    """

    def __init__(self, tensors: list[torch.Tensor], module_tensors: Collection[torch.Tensor] = ()) -> None:
        self._module_tensors = module_tensors
        self.mappings: dict[int, mmap.mmap] = {}
        self._tensors, self._clones = tensors, list(map(_clone_lazily, tensors))
        self._digests = {
            index: _compute_digest(tensors[index]) for index, clone in enumerate(self._clones) if clone is None
        }

    def has_changed(self) -> bool:
        for index, (tensor, clone) in enumerate(zip(self._tensors, self._clones, strict=True)):
            if clone is not None:
                # An assignment to `.data` replaces the memory, possibly with that of another shared tensor.
                if _get_layout(tensor) == _get_layout(clone):
                    continue
                self._digests[index], self._clones[index] = _compute_digest(clone), None
                if tensor.shape != clone.shape:
                    return True
            if _compute_digest(tensor) != self._digests[index]:
                return True
            if clone is not None and self._module_tensors and _get_layout(tensor)[1:] == _get_layout(clone)[1:]:
                self._map_tensor(index)
        return False

    def _map_tensor(self, index: int) -> None:
        tensor = self._tensors[index]
        address, storage = torch._C._data_address(tensor), tensor.untyped_storage()
        plain_tensors = filter(_is_plain_tensor, self._module_tensors)
        if sum(torch._C._data_address(item) == address for item in plain_tensors) > 1:
            return  # A view must keep its base's memory.
        if is_mappable(values := torch.empty(0, dtype=torch.uint8).set_(storage).numpy()):
            self.mappings[index], (mapped,) = ArrayFile([values]).map_arrays()
            storage = torch.from_numpy(mapped).untyped_storage()
            clone = tensor.data.set_(storage, tensor.storage_offset(), tensor.shape, tensor.stride())
            tensor.data = self._clones[index] = clone


def _get_layout(tensor: torch.Tensor) -> tuple[Any, ...]:
    return torch._C._data_address(tensor), tensor.storage_offset(), tensor.shape, tensor.stride()


class _WatchedCopy:
    """A copy of `template` that notices a change of its tensors, arrays, attributes and containers."""

    def __init__(
        self,
        template: torch.nn.Module,
        frozen: dict[str, torch.Tensor],
        mapping: mmap.mmap | None,
        mapped_arrays: dict[int, Array],
    ) -> None:
        """`mapped_arrays` are in `mapping`, by the id of the template's array."""
        self._mapping, self._mapped_ids = mapping, set(map(id, mapped_arrays.values()))
        clones = {name: _clone_frozen_parameter(tensor) for name, tensor in frozen.items()}
        self.frozen = {name: (clone, clone._version) for name, clone in clones.items()}
        memo: dict[Any, Any] = {id(frozen[name]): clone for name, clone in clones.items()}
        memo |= mapped_arrays
        self.module = copy_module(template, memo)
        self._trained_tensors = list_trained_tensors(self.module)
        del memo[id(memo)]  # The originals.
        memo.pop("torch", None)  # The storages of the tensors.
        self._tensors = [item for item in memo.values() if isinstance(item, torch.Tensor)]
        self._arrays = [item for item in memo.values() if isinstance(item, np.ndarray | bytearray)]
        self._array_digests = self._list_array_digests()
        # Otherwise, a change that is noticed may come with one that is not.
        self._is_fully_watched = all(map(_is_watched, memo.values()))
        self._containers = [
            item if isinstance(item, _CONTAINER_TYPES) else vars(item)
            for item in memo.values()
            if isinstance(item, _CONTAINER_TYPES) or hasattr(item, "__dict__")
        ]
        self._slots = [(item, slot, _read_slot(item, slot)) for item in memo.values() for slot in _list_slots(item)]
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
        # `load_weights` never writes to the constants, so their digests are computed at most once.
        trained_ids = set(map(id, self._trained_tensors.values()))
        constants = [tensor for tensor in self._tensors if id(tensor) not in trained_ids]
        self._constants = _WatchedTensors(constants, self._tensors)
        self._weights = _WatchedTensors(list(self._trained_tensors.values()))

    def load_weights(self, weights: Weights) -> None:
        if weights:
            del self._weights  # Its clones would force a copy of the previous weights.
            load_weights(self._trained_tensors, weights)
            self._versions, self._weights = self._list_versions(), _WatchedTensors(list(self._trained_tensors.values()))

    def undo_changes(self) -> bool:
        """Restore the attributes and small containers. Return False if another change may remain."""
        for mapping in filter(has_writes, filter(None, (self._mapping, *self._constants.mappings.values()))):
            if not self._is_fully_watched:
                return False
            discard_writes(mapping)
        if self._constants.has_changed() or self._weights.has_changed():
            return False
        if self._list_array_digests() != self._array_digests:
            return False
        if not self._has_changed():
            return True
        if not self._is_fully_watched:
            return False
        for container, snapshot in self._snapshots:
            if container or snapshot:
                container.clear()
                (container.extend if isinstance(container, list | deque) else container.update)(snapshot)
        for item, slot, value in self._slots:
            slot.__set__(item, value)
            if value is _UNSET_SLOT:
                slot.__delete__(item)
        return not self._has_changed()

    def _has_changed(self) -> bool:
        return (
            self._list_versions() != self._versions
            or list(map(len, self._containers)) != self._lengths
            or not all(map(operator.is_, chain.from_iterable(self._views), self._items))
            or any(_read_slot(item, slot) is not value for item, slot, value in self._slots)
        )

    def _list_array_digests(self) -> list[tuple[tuple[int, ...], bytes]]:
        return [
            (np.shape(item), b"" if id(item) in self._mapped_ids else blake3(np.asarray(item).tobytes()).digest())
            for item in self._arrays
        ]

    def _list_versions(self) -> list[int]:
        return [tensor._version for tensor in self._tensors]
