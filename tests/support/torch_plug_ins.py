"""Small PyTorch plug-ins with what the adapter must own: dropout, buffers, frozen parts and an optimizer's state."""

import collections
import copy
import random

import numpy as np
import torch
from torch import nn

from expunge.torch import TorchModel


class DropoutModel(TorchModel):
    version = "1"
    batch_size = 40
    max_gradient_norm = 1.0

    def create_module(self):
        frozen = nn.Linear(8, 256).requires_grad_(False)
        return nn.Sequential(frozen, nn.Tanh(), nn.Dropout(0.3), RunningMean(256), nn.Linear(256, self.output_count))

    def prepare_inputs(self, batch):
        noise = 0 if batch.labels is None else 0.01 * random.random()
        return batch.features + noise

    def create_optimizer(self, module):
        return getattr(torch.optim, self.options.get("optimizer", "AdamW"))(module[-1].parameters(), 0.02)

    def get_learning_rate_factor(self, step_index):
        return 1 / (1 + step_index / 10)


class RunningMean(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.register_buffer("mean", torch.zeros(width))
        self.register_buffer("num_batches_tracked", torch.tensor(0))

    def forward(self, values):
        if self.training:
            self.num_batches_tracked += 1
            self.mean = self.mean + (values.detach().mean(0) - self.mean) / self.num_batches_tracked
        return values - self.mean


class InPlaceFoldModel(DropoutModel):
    """Its fold changes a frozen parameter in place, as a merge of adapters does."""

    def fold_module(self, module):
        module[0].weight.data.neg_()
        module[0].bias.data.neg_()
        module[3].mean.neg_()
        module[4].weight.data.neg_()
        return module


class WrongShapeModel(DropoutModel):
    def create_module(self):
        return nn.Sequential(nn.Linear(8, 2))


class LargeInputCache(nn.Module):
    """Changes only on a large input, as a cache of position embeddings does on a long one."""

    def __init__(self):
        super().__init__()
        self.register_buffer("scale", torch.tensor(1.0), persistent=False)

    def forward(self, values):
        if values.max() > 100:
            self.scale = self.scale / 2
        return values * self.scale


class CachingModel(DropoutModel):
    def create_module(self):
        return nn.Sequential(LargeInputCache(), nn.Linear(8, 1))


class RenormalizingModel(DropoutModel):
    def create_module(self):
        return nn.Sequential(nn.EmbeddingBag(2, 8, max_norm=0.1).requires_grad_(False), nn.Linear(8, 1))

    def prepare_inputs(self, batch):
        return (batch.features > 0).long()


class SignCounts(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("counts", torch.zeros(8, dtype=torch.int64))

    def forward(self, values):
        if self.training:
            self.counts += (values > 0).sum(0)
        return values / (1 + self.counts)


class CountingModel(DropoutModel):
    def create_module(self):
        return nn.Sequential(SignCounts(), nn.Linear(8, 1))


class SharedTable(nn.Module):
    """Writes to a frozen parameter on a large input, without raising its version counter."""

    def __init__(self):
        super().__init__()
        self.table = nn.Parameter(torch.zeros(8), requires_grad=False)

    def forward(self, values):
        if values.max() > 100:
            self.table.data += 1e-30  # Too little for the probes.
        return values + self.table


class DataWritingModel(DropoutModel):
    def create_module(self):
        return nn.Sequential(SharedTable(), nn.Linear(8, 1))


class ClosureLayer(nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = nn.Linear(8, 8)
        self.forward = lambda values: self.layer(values)


class ClosureModel(DropoutModel):
    def create_module(self):
        return nn.Sequential(ClosureLayer(), nn.Linear(8, 1))


class CachingLinear(nn.Linear):
    """Keeps a function of its weights from the first call in `eval` mode."""

    def __init__(self, cache_kind):
        super().__init__(8, 1)
        self.cache_kind, self.attribute, self.caches = cache_kind, None, [{}]

    def forward(self, values):
        weight = 2 * self.weight
        if not self.training and self.cache_kind == "attribute":
            weight = self.attribute = weight if self.attribute is None else self.attribute
        if not self.training and self.cache_kind == "dictionary":
            weight = self.caches[0].setdefault("cpu", weight)
        return values @ weight.T


class WeightCachingModel(DropoutModel):
    def create_module(self):
        return nn.Sequential(CachingLinear(self.options["cache_kind"]))


class IndexingModel(DropoutModel):
    """Each batch adds many gradients to few rows of its table."""

    def create_module(self):
        return nn.Sequential(IndexedTable())

    def prepare_inputs(self, batch):
        return batch.features.repeat(1, 64)


class IndexedTable(nn.Module):
    def __init__(self):
        super().__init__()
        self.table = nn.Parameter(torch.randn(2, 64))

    def forward(self, values):
        return (self.table[(values > 0).long()] * values[..., None]).mean((1, 2))


CONSTANT_FACTORIES = {
    "sparse": lambda: torch.sparse_coo_tensor([[0, 5], [0, 7]], torch.ones(2), (2**30, 2**30), check_invariants=True),
    "broadcast": lambda: torch.ones(1).expand(2**60),
    "column": lambda: torch.ones(1, 2)[:, 0],
    "conjugate": lambda: torch.ones(2, dtype=torch.complex64).conj(),
    "scalar": lambda: torch.tensor(2.0),
    "empty": lambda: torch.empty_strided((0,), (0,)),
    "meta": lambda: torch.ones(2, device="meta"),
}


class ConstantBufferModel(DropoutModel):
    def create_module(self):
        module = nn.Linear(8, 1)
        module.register_buffer("constant", CONSTANT_FACTORIES[self.options["buffer_kind"]](), persistent=False)
        return module


class OutputKeepingLinear(nn.Linear):
    """Its result shows what earlier calls have left in its attributes."""

    def __init__(self):
        super().__init__(8, 1)
        self.history = []

    def forward(self, values):
        self.output = super().forward(values) + getattr(self, "output", 0) + len(self.history)
        self.history.append(self.output)
        return self.output


class OutputKeepingModel(DropoutModel):
    def create_module(self):
        return OutputKeepingLinear()


class PredictionWritingLayer(SharedTable):
    def forward(self, values):
        self.table.data += float(values.max() > 100)
        return values + self.table


class PredictionWritingModel(DropoutModel):
    def create_module(self):
        return nn.Sequential(PredictionWritingLayer(), nn.Linear(8, 1))


class HiddenStateLinear(nn.Linear):
    """A large input changes the state of `state_kind` in place, which each later result would show."""

    def __init__(self, state_kind, sets_attribute):
        super().__init__(8, 1)
        self.state_kind, self.sets_attribute = state_kind, sets_attribute
        self.table = nn.Parameter(torch.zeros(1), requires_grad=False)
        self.register_buffer("constant", torch.zeros(1), persistent=False)
        self.state = STATE_FACTORIES.get(state_kind, lambda: [0])()

    def forward(self, values):
        if values.max() > 100:
            if self.sets_attribute:
                self.has_large_input = True
            match self.state_kind:
                case "table" | "constant" | "bias":
                    getattr(self, self.state_kind).data.add_(1)
                case "numpy_view":
                    self.table.numpy()[0] += 1
                case "assignment":
                    self.table.data = self.table + 1
                case "large_array_view":
                    torch.from_numpy(self.state).add_(1)
                case "generator":
                    self.state.random()
                case _:
                    self.state[0] += 1
        offset = copy.copy(self.state).random() if self.state_kind == "generator" else float(self.state[0])
        return super().forward(values) + self.table + self.constant + offset


class UnsetSlotState:
    __slots__ = ("value",)

    def __getitem__(self, index):
        return getattr(self, "value", 0)

    def __setitem__(self, index, value):
        self.value = value


class SlotState(UnsetSlotState):
    __slots__ = ()

    def __init__(self):
        self.value = 0


class InheritedSlotState(SlotState):
    """It also has a `__dict__`."""


STATE_FACTORIES = {
    "array": lambda: np.zeros(1),
    "large_array": lambda: np.zeros(100_000),
    "large_array_view": lambda: np.zeros(100_000),
    "slot": SlotState,
    "inherited_slot": InheritedSlotState,
    "unset_slot": UnsetSlotState,
    "bytearray": lambda: bytearray(1),
    "deque": lambda: collections.deque([0]),
    "large_list": lambda: [0] * 1000,
    "generator": lambda: random.Random(0),
}


class HiddenStateModel(DropoutModel):
    def create_module(self):
        return HiddenStateLinear(**self.options)


class TableLinear(nn.Linear):
    """Reads a table of 1 MB through NumPy. A large input writes to it."""

    def __init__(self, table_kind):
        super().__init__(8, 1)
        self.table = np.arange(2**18, dtype=np.float32).reshape(8, -1).T / 2**18
        if table_kind == "parameter":
            self.table = nn.Parameter(torch.tensor(self.table), requires_grad=False)

    def forward(self, values):
        table = self.table if isinstance(self.table, np.ndarray) else self.table.numpy()
        if values.max() > 100:
            table[7] += 1
        return super().forward(values + torch.from_numpy(table[7]))


class TableModel(DropoutModel):
    def create_module(self):
        return TableLinear(**self.options)


class FlaggedCacheLinear(nn.Linear):
    """Caches a constant in a large array or tensor, and notes that in a list that is too long to be watched."""

    def __init__(self, table_kind):
        super().__init__(8, 1)
        self.table = np.zeros(2**13, np.float32) if table_kind == "array" else torch.zeros(2**13)
        self.is_cached = [False] * 1000

    def forward(self, values):
        table = np.asarray(self.table)
        if values.max() <= 100:
            return super().forward(values) + 0 * float(table[0])
        if not self.is_cached[0]:
            table[0], self.is_cached[0] = 5000, True
        return super().forward(values) + float(table[0])


class FlaggedCacheModel(DropoutModel):
    def create_module(self):
        return FlaggedCacheLinear(**self.options)


class ViewLinear(nn.Linear):
    """Reads a row of its persistent buffer through a view."""

    def __init__(self):
        super().__init__(8, 1)
        self.register_buffer("counts", torch.zeros(2, 2**13))
        self.row = self.counts[0]

    def forward(self, values):
        return super().forward(values) + self.row[0]


class ViewModel(DropoutModel):
    def create_module(self):
        return ViewLinear()
