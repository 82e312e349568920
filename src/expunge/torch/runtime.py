"""The global settings and generators that decide PyTorch's bits."""

import contextlib
import os
import random
import threading
from collections.abc import Iterator

import numpy as np
import torch
from blake3 import blake3

from expunge.config import DeviceType
from expunge.errors import InvalidInputError

_generator_lock = threading.RLock()


def open_device(device_type: DeviceType) -> torch.device:
    """Return the device. On a GPU, an operation without a deterministic kernel raises from now on."""
    if device_type == "cuda":
        os.environ.setdefault("CUBLAS_WORKSPACE_CONFIG", ":4096:8")  # cuBLAS is not deterministic without it.
        if not torch.cuda.is_available():
            raise InvalidInputError(f'model.device is "cuda", but PyTorch {torch.__version__} finds no GPU')
        torch.backends.cudnn.benchmark = False
        torch.use_deterministic_algorithms(True)
    return torch.device(device_type)


def describe_device(device: torch.device) -> list[str]:
    return [torch.cuda.get_device_name(device), f"CUDA {torch.version.cuda}"] if device.type == "cuda" else []


@contextlib.contextmanager
def seed_generators(seed: int, purpose: str, thread_count: int) -> Iterator[None]:
    """Run the block with seeded global generators and `thread_count` threads, and no other such block beside it."""
    derived_seed = int.from_bytes(blake3(f"{seed}/{purpose}".encode()).digest(4), "little")
    with _generator_lock, contextlib.ExitStack() as restorations:
        # A predictor's own code draws from these two.
        restorations.callback(random.setstate, random.getstate())
        restorations.callback(np.random.set_state, np.random.get_state())
        random.seed(derived_seed)
        np.random.seed(derived_seed)
        torch.manual_seed(derived_seed)
        torch.set_num_threads(thread_count)
        # Parallel kernels, such as the gradient of `table[indexes]`, otherwise add in the order of their threads.
        if thread_count > 1 and not torch.are_deterministic_algorithms_enabled():
            restorations.callback(torch.use_deterministic_algorithms, False)
            torch.use_deterministic_algorithms(True, warn_only=True)
        yield
