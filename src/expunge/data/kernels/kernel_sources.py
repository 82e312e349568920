"""Makes Numba's cache follow the code that a kernel takes from other files.

Numba invalidates a cache entry only when the function's own file changes, although the entry includes the callees and
the constants of other files.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from blake3 import blake3

import expunge.data.kernels.verified_cache  # noqa: F401

Function = TypeVar("Function", bound=Callable[..., Any])


def track_sources(*paths: Path) -> Callable[[Function], Function]:
    """Return a decorator, for use below `numba.njit`, that adds the digest of `paths` to the kernel's cache key."""
    digest = blake3(b"".join(map(Path.read_bytes, sorted(paths)))).hexdigest(6)

    def add_digest(function: Function) -> Function:
        function.__qualname__ += f"_{digest}"  # The cache file is named after it.
        return function

    return add_digest
