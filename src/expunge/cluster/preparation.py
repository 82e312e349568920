"""Validates the model and fills Numba's cache once, so that the cluster's processes do not all compile at once.

This runs in a short-lived process, which keeps Numba and plug-in code out of the supervisor.
"""

import asyncio
import os
import sys
from contextlib import ExitStack

import msgspec

from expunge.cluster.fork_server import Launch, Preload
from expunge.cluster.launcher import Launcher
from expunge.config import TrainingSpecification
from expunge.errors import ExpungeError, InvalidInputError
from expunge.services.process_group import ProcessGroup


class PreparedModel(msgspec.Struct, frozen=True):
    version: str
    # The first conformance check that a plug-in failed, or empty.
    error: str


def prepare_model(specification: TrainingSpecification, launcher: Launcher | None = None) -> PreparedModel:
    """Raise InvalidInputError if the model cannot be loaded."""
    with ExitStack() as resources:
        return asyncio.run(_run_process(specification, launcher or resources.enter_context(Launcher(Preload()))))


async def _run_process(specification: TrainingSpecification, launcher: Launcher) -> PreparedModel:
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb", buffering=0) as output_file, ProcessGroup() as group:
        with open(write_descriptor, "wb"):
            launch = Launch(f"{__name__}:{_run_preparation.__name__}", "model-preparation", group.id)
            process = await launcher.start_process(launch, msgspec.json.encode(specification), write_descriptor)
        output = asyncio.create_task(asyncio.to_thread(output_file.read))
        result = await process.channel.readline()
        await process.wait()
        group.kill_members()  # A plug-in's own children would keep the pipe open.
        output_text = (await output).decode(errors="replace").strip()
    if not result:
        raise InvalidInputError(f"cannot load the model: {output_text[-2000:]}")
    return msgspec.json.decode(result, type=PreparedModel)


def prepare_model_in_process(specification: TrainingSpecification) -> PreparedModel:
    from expunge.models.conformance import find_plug_in_error
    from expunge.models.registry import load_model
    from expunge.training.compilation import compile_kernels

    version = load_model(specification).version
    compile_kernels(specification)
    return PreparedModel(version, find_plug_in_error(specification))


def _run_preparation() -> None:
    """Standard input is a socket, which has the specification and receives the result."""
    try:
        model = prepare_model_in_process(msgspec.json.decode(sys.stdin.buffer.readline(), type=TrainingSpecification))
    except ExpungeError as error:
        sys.exit(str(error))
    os.write(sys.stdin.fileno(), msgspec.json.encode(model) + b"\n")
    os._exit(0)
