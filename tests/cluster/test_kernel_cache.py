"""A kernel cache that a power loss has damaged is compiled again."""

import os
import subprocess
import sys

import pytest

UNPACK_CODE = """
from expunge.cluster.kernel_cache import select_kernel_cache
select_kernel_cache()
import numpy as np
from expunge.data.kernels.packed_rows import read_field
print(read_field(np.arange(16, dtype=np.uint8), np.array([1]), np.array([[0, 8, 0]]), 0)[0])
"""


@pytest.mark.parametrize(
    ("pattern", "damage"),
    [("*.nbi", lambda data: b""), ("*.nbi", lambda data: bytes(len(data))), ("*.nbc", lambda data: data[:9])],
)
def test_damaged_cache_file_is_replaced(tmp_path, pattern, damage):
    def run_kernel():
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
        return int(subprocess.check_output([sys.executable, "-c", UNPACK_CODE], env=environment))

    assert run_kernel() == 1
    paths = list(tmp_path.rglob(pattern))
    assert paths
    for path in paths:
        path.write_bytes(damage(path.read_bytes()))
    assert run_kernel() == 1
