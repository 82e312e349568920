"""A process loads only its model's kernels, unless it has to compile."""

import subprocess
import sys

COMPILATION_CODE = """
import sys
import numba
from expunge.config import ModelConfig, TrainingSpecification
from expunge.training import compilation

def print_loaded_kernels():
    print([name for name in ("linear", "subword", "subword_v1") if f"expunge.models.kernels.{name}" in sys.modules])

specification = TrainingSpecification(model=ModelConfig("logistic"))
compilation._run_kernels(specification)  # The cache may be empty.
compilation.compile_kernels(specification)
print_loaded_kernels()
compilation._run_kernels = lambda _: numba.njit(lambda: 0)()
compilation.compile_kernels(specification)
print_loaded_kernels()
"""


def test_kernels_of_other_models_are_loaded_only_after_a_compilation():
    output = subprocess.check_output([sys.executable, "-c", COMPILATION_CODE], text=True)
    assert output.splitlines() == ["['linear']", "['linear', 'subword', 'subword_v1']"]
