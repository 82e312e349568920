"""What a model that sets `takes_context` gets besides its specification.

A process has one base store, one GPU and one thread count, and so have the processes that it starts. They are therefore
in its environment.
"""

import os
from pathlib import Path
from typing import NamedTuple

from expunge.catalog import PinRole
from expunge.config import DeviceType, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.bases import find_base_directory

_THREAD_COUNT_VARIABLE = "EXPUNGE_SLOT_THREADS"
_VISIBLE_GPUS_VARIABLE = "CUDA_VISIBLE_DEVICES"


class ModelContext(NamedTuple):
    # A local copy of the base that `[model.options] base` names, which matches `[model] base_digest`.
    base_directory: Path | None
    # `cuda` is the GPU of the slot.
    device: DeviceType = "cpu"
    # At least `[model] thread_count` in training.
    thread_count: int = 1


def takes_context(model_class: object) -> bool:
    """Return whether the class is constructed as `ModelClass(specification, context)`."""
    return bool(getattr(model_class, "takes_context", False))


def create_context(specification: TrainingSpecification, role: PinRole) -> ModelContext:
    model = specification.model
    if role == "serving":
        return ModelContext(find_base_directory(model))
    thread_count = max(model.thread_count, int(os.environ.get(_THREAD_COUNT_VARIABLE, 1)))
    return ModelContext(find_base_directory(model), model.device, thread_count)


def assign_slot_resources(device: str, thread_count: int) -> None:
    """Give this process and its children `thread_count` threads, and no other GPU than `device`, if that is one."""
    os.environ[_THREAD_COUNT_VARIABLE] = str(thread_count)
    if device != "cpu":
        os.environ[_VISIBLE_GPUS_VARIABLE] = resolve_gpu_id(device)


def resolve_gpu_id(device: str) -> str:
    """The index in `cuda:INDEX` counts the GPUs that this process may see."""
    index = int(device.removeprefix("cuda:"))
    if (visible_gpus := os.environ.get(_VISIBLE_GPUS_VARIABLE)) is None:
        return str(index)
    gpu_ids = [gpu_id for gpu_id in visible_gpus.split(",") if gpu_id]
    if index >= len(gpu_ids):
        raise InvalidInputError(f"there is no device {device}, because {_VISIBLE_GPUS_VARIABLE} is {visible_gpus!r}")
    return gpu_ids[index]
