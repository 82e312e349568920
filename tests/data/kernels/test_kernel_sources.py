"""Numba's cache follows a change to code that a kernel takes from another file."""

import ast
import importlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

from numba.core.dispatcher import Dispatcher

import expunge

PACKAGE_DIRECTORY = Path(expunge.__file__).parent
UNPACK_CODE = """
import numpy as np
from expunge.data.kernels.packed_rows import read_field
print(read_field(np.arange(16, dtype=np.uint8), np.array([0]), np.array([[0, 8, 0]]), 0)[0])
"""


def test_kernel_is_compiled_again_after_its_callee_has_changed(tmp_path):
    shutil.copytree(PACKAGE_DIRECTORY, tmp_path / "expunge")
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    assert int(subprocess.check_output([sys.executable, "-c", UNPACK_CODE], env=environment)) == 0
    with (tmp_path / "expunge/data/kernels/siphash.py").open("a") as file:
        file.write("\n@numba.njit(inline='always')\ndef load_word(data, offset):\n    return uint64(7)\n")
    assert int(subprocess.check_output([sys.executable, "-c", UNPACK_CODE], env=environment)) == 7


def list_used_names(kernel):
    """Return the global names that `kernel` and its callees in the same file use."""
    names = set(kernel.py_func.__code__.co_names)
    for callee in map(kernel.py_func.__globals__.get, list(names)):
        if isinstance(callee, Dispatcher) and callee is not kernel and callee.__module__ == kernel.__module__:
            names |= list_used_names(callee)
    return names


def test_every_cached_kernel_that_uses_another_file_tracks_its_sources():
    checked_count = 0
    for path in PACKAGE_DIRECTORY.rglob("*.py"):
        if "cache=True" not in (source := path.read_text()):
            continue
        imports = [node for node in ast.walk(ast.parse(source)) if isinstance(node, ast.ImportFrom)]
        imported_names = {
            name.asname or name.name for node in imports if "expunge" in node.module for name in node.names
        }
        module = importlib.import_module(".".join(path.relative_to(PACKAGE_DIRECTORY.parent).with_suffix("").parts))
        for name, kernel in vars(module).items():
            is_own_kernel = isinstance(kernel, Dispatcher) and name not in imported_names
            if is_own_kernel and list_used_names(kernel) & imported_names:
                assert kernel.py_func.__qualname__ != name, (
                    f"{module.__name__}.{name} needs kernel_sources.track_sources"
                )
                checked_count += 1
    assert checked_count
