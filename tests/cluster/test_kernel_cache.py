"""A cached kernel is verified before it is loaded, and a damaged one is compiled again."""

import importlib.util
import os
import struct
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import expunge
from expunge.data.kernels import siphash
from expunge.errors import InvariantError

CONSTANT = 0x736F6D6570736575
SOURCE = f"""
import numba

@numba.njit("int64(int64)", cache=True)
def add_constant(value):
    return value + {CONSTANT}
"""
UNPACK_CODE = """
from expunge.cluster.kernel_cache import select_kernel_cache
select_kernel_cache()
import numpy as np
from expunge.data.kernels.packed_rows import read_field
print(read_field(np.arange(16, dtype=np.uint8), np.array([1]), np.array([[0, 8, 0]]), 0)[0])
"""


def load_kernel(path):
    specification = importlib.util.spec_from_file_location("cached_kernel", path)
    sys.modules["cached_kernel"] = module = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(module)
    return module.add_constant


@pytest.mark.parametrize(
    "damage",
    [
        lambda data: b"",
        lambda data: data[:99],
        lambda data: data[:512] + bytes(512) + data[1024:],
        lambda data: data.replace(struct.pack("<q", CONSTANT), struct.pack("<q", CONSTANT ^ 1)),
    ],
    ids=["empty", "truncated", "zeroed", "flipped"],
)
def test_damaged_cache_file_is_replaced(tmp_path, damage, monkeypatch):
    def run_kernel():
        kernel = load_kernel(tmp_path / "cached_kernel.py")
        return kernel(1), sum(kernel.stats.cache_hits.values())

    monkeypatch.setitem(sys.modules, "cached_kernel", None)
    monkeypatch.setattr("numba.config.CACHE_DIR", str(tmp_path))
    (tmp_path / "cached_kernel.py").write_text(SOURCE)
    assert [run_kernel(), run_kernel()] == [(CONSTANT + 1, 0), (CONSTANT + 1, 1)]
    (path,) = tmp_path.rglob("*.nbc")
    data = path.read_bytes()
    path.write_bytes(damage(data))
    assert path.read_bytes() != data
    assert [run_kernel(), run_kernel()] == [(CONSTANT + 1, 0), (CONSTANT + 1, 1)]


@pytest.mark.parametrize("damage", [lambda data: b"", lambda data: bytes(len(data)), lambda data: data[:9]])
def test_damaged_product_kernel_is_recompiled_in_a_new_process(tmp_path, damage):
    def run_kernel():
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
        return int(subprocess.check_output([sys.executable, "-c", UNPACK_CODE], env=environment))

    assert run_kernel() == 1
    paths = list(tmp_path.rglob("*.nbc"))
    assert paths
    for path in paths:
        path.write_bytes(damage(path.read_bytes()))
    assert run_kernel() == 1


def list_cached_modules():
    directory = Path(expunge.__file__).parent
    paths = (path for path in sorted(directory.rglob("*.py")) if "cache=True" in path.read_text())
    return [".".join(path.relative_to(directory.parent).with_suffix("").parts) for path in paths]


@pytest.mark.parametrize("module_name", list_cached_modules())
def test_module_with_cached_kernels_imports_the_verification(module_name):
    code = f"import sys, {module_name}; assert 'expunge.data.kernels.verified_cache' in sys.modules"
    subprocess.run([sys.executable, "-c", code], env={"NUMBA_DISABLE_JIT": "1"}, check=True)


def test_hash_that_misses_its_known_answer_is_refused(monkeypatch):
    siphash.check_known_answer()
    hash_rows = siphash._hash_rows
    monkeypatch.setattr(siphash, "_hash_rows", lambda key0, *arguments: hash_rows(key0 ^ np.uint64(1), *arguments))
    with pytest.raises(InvariantError, match="SipHash"):
        siphash.check_known_answer()
