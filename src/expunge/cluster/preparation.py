"""Validates the model and fills Numba's cache once, so that the cluster's processes do not all compile at once.

This runs in a short-lived subprocess, which keeps Numba and plug-in code out of the supervisor.
"""

import os
import subprocess
import sys

import msgspec

from expunge.cluster.process_group import ProcessGroup
from expunge.config import TrainingSpecification
from expunge.errors import ExpungeError, InvalidInputError


class PreparedModel(msgspec.Struct, frozen=True):
    version: str
    # The first conformance check that a plug-in failed, or empty.
    error: str


def prepare_model(specification: TrainingSpecification) -> PreparedModel:
    """Raise InvalidInputError if the model cannot be loaded."""
    command = [sys.executable, "-m", "expunge.cluster.preparation"]
    with ProcessGroup() as group:
        data = msgspec.json.encode(specification)
        result = subprocess.run(command, input=data, capture_output=True, process_group=group.id)
    if result.returncode != 0:
        raise InvalidInputError(f"cannot load the model: {result.stderr.decode(errors='replace').strip()[-2000:]}")
    return msgspec.json.decode(result.stdout.splitlines()[-1], type=PreparedModel)


def prepare_model_in_process(specification: TrainingSpecification) -> PreparedModel:
    from expunge.models.conformance import find_plug_in_error
    from expunge.models.registry import load_model
    from expunge.training.compilation import compile_kernels

    version = load_model(specification).version
    compile_kernels(specification)
    return PreparedModel(version, find_plug_in_error(specification))


def _run_preparation() -> None:
    try:
        model = prepare_model_in_process(msgspec.json.decode(sys.stdin.buffer.read(), type=TrainingSpecification))
    except ExpungeError as error:
        sys.exit(str(error))
    print(f"\n{msgspec.json.encode(model).decode()}", flush=True)
    os._exit(0)


if __name__ == "__main__":
    _run_preparation()
