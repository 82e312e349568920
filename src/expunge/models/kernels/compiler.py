"""The decorators that compile kernels, and the types of their arguments."""

from collections.abc import Callable
from pathlib import Path
from typing import Any, cast

import numba
import numpy as np

from expunge.data.kernels.kernel_sources import Function, track_sources

_DIRECTORY = Path(__file__).parent
track_kernel_sources = track_sources(*_DIRECTORY.glob("*.py"), _DIRECTORY.with_name("character_table.py"))


def declare_input(dtype: type, dimension_count: int = 1) -> Any:
    """Return the type of a contiguous array that a kernel only reads. Writable arrays match it too."""
    return numba.types.Array(numba.from_dtype(np.dtype(dtype)), dimension_count, "C", readonly=True)


def declare_output(dtype: type, dimension_count: int = 1) -> Any:
    return numba.types.Array(numba.from_dtype(np.dtype(dtype)), dimension_count, "C")


def compile_kernel(*signatures: tuple[Any, ...], allocates: bool = False) -> Callable[[Function], Function]:
    """Compile a function for exactly these argument types at import, so that no later call waits for the compiler.

    The machine code is cached on disk. Unless the kernel `allocates` arrays, it does no reference counting.
    """

    def compile_function(function: Function) -> Function:
        options = {"cache": True, "nogil": True, "error_model": "numpy", "no_cfunc_wrapper": True, "_nrt": allocates}
        return cast(Function, numba.njit(list(signatures), **options)(track_kernel_sources(function)))

    return compile_function


def inline_kernel(function: Function) -> Function:
    """Compile `function`, which allocates nothing, into each kernel that calls it. Python cannot call the result."""
    options = {"forceinline": True, "error_model": "numpy", "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
    return cast(Function, numba.njit(_nrt=False, **options)(function))
