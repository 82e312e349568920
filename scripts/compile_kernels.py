"""Fills Numba's cache with every kernel: in the container image, and before parallel tests would each compile them."""

import importlib
import re
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import expunge
from expunge.cluster.preparation import prepare_model
from expunge.config import ModelConfig, TrainingSpecification
from expunge.models.registry import BUILT_IN_MODELS


def list_kernel_modules() -> list[str]:
    package_directory = Path(expunge.__file__).parent
    paths = [
        path for path in package_directory.rglob("*.py") if re.search(rb"numba|@compile_\w*kernel", path.read_bytes())
    ]
    return [".".join(path.relative_to(package_directory.parent).with_suffix("").parts) for path in paths]


def compile_module(module_name: str) -> None:
    """Compile the kernels of `module_name` that declare their signatures, which happens at import."""
    importlib.import_module(module_name)


def compile_generator() -> None:
    """The kernels of the synthetic records are compiled at their first call."""
    from expunge.files.synthetic import SyntheticData

    next(SyntheticData(scale=0.0001, seed=0).iterate_chunks())


if __name__ == "__main__":
    with ProcessPoolExecutor() as pool:
        generator_compilation = pool.submit(compile_generator)
        list(pool.map(compile_module, list_kernel_modules()))
        list(pool.map(prepare_model, [TrainingSpecification(model=ModelConfig(name)) for name in BUILT_IN_MODELS]))
        generator_compilation.result()
