"""Validates the model and fills Numba's cache once, so that the cluster's processes do not all compile at once.

This runs in a short-lived process, which keeps Numba and plug-in code out of the supervisor.
"""

import asyncio
import os
import sys
from contextlib import ExitStack

import msgspec
from msgspec.structs import replace

from expunge.cluster.fork_server import Launch, Preload
from expunge.cluster.launcher import Launcher
from expunge.config import ModelConfig, TrainingSpecification
from expunge.errors import ExpungeError, InvalidInputError
from expunge.models.bases import get_base_store, use_base_store, verify_stored_base
from expunge.services.process_group import ProcessGroup
from expunge.storage.base_files import import_base


class PreparedModel(msgspec.Struct, frozen=True):
    version: str
    # The first conformance check that a plug-in failed, or empty.
    error: str
    # The specification's value, or else that of the base that was fetched.
    base_digest: str
    # The model needs a base, and `base_digest` is empty.
    lacks_base_digest: bool = False


class BaseAccess(msgspec.Struct, frozen=True):
    """Where the base of a model is. Without one in `node_directory`, only the model's class is checked."""

    node_directory: str
    # Copy the base from its source unless the node has it. That is done only for a new ensemble.
    may_fetch: bool = False


def prepare_model(
    specification: TrainingSpecification, launcher: Launcher | None = None, base_access: BaseAccess | None = None
) -> PreparedModel:
    """Raise InvalidInputError if the model cannot be loaded."""
    request = msgspec.json.encode((specification, base_access))
    with ExitStack() as resources:
        return asyncio.run(_run_process(request, launcher or resources.enter_context(Launcher(Preload()))))


async def _run_process(request: bytes, launcher: Launcher) -> PreparedModel:
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb", buffering=0) as output_file, ProcessGroup() as group:
        with open(write_descriptor, "wb"):
            launch = Launch(f"{__name__}:{_run_preparation.__name__}", "model-preparation", group.id)
            process = await launcher.start_process(launch, request, write_descriptor)
        output = asyncio.create_task(asyncio.to_thread(output_file.read))
        result = await process.channel.readline()
        await process.wait()
        group.kill_members()  # A plug-in's own children would keep the pipe open.
        output_text = (await output).decode(errors="replace").strip()
    if not result:
        raise InvalidInputError(f"cannot load the model: {output_text[-2000:]}")
    return msgspec.json.decode(result, type=PreparedModel)


def prepare_model_in_process(specification: TrainingSpecification, base_access: BaseAccess | None) -> PreparedModel:
    from expunge.models.conformance import find_plug_in_error
    from expunge.models.registry import TRANSFORMER_NAME, find_model_version, load_model, needs_base
    from expunge.training.compilation import compile_kernels

    model = specification.model
    if needs_base(specification):
        if base_access is None or (digest := _provide_base(model, base_access)) is None:
            return PreparedModel(find_model_version(specification), "", model.base_digest, not model.base_digest)
        model = replace(model, base_digest=digest)
    # This machine may lack the ensemble's resources. A slot that has them runs all checks later.
    specification = replace(specification, model=replace(model, device="cpu", thread_count=1))
    version = load_model(specification).version
    compile_kernels(specification)
    error = "" if model.name == TRANSFORMER_NAME else find_plug_in_error(specification)
    return PreparedModel(version, error, model.base_digest)


def _provide_base(model: ModelConfig, base_access: BaseAccess) -> str | None:
    """Return the digest of the base, or None if the node lacks it. Its store then downloads it from a peer."""
    store = get_base_store(base_access.node_directory)
    use_base_store(store)
    if model.base_digest and verify_stored_base(store, model.base_digest):
        return model.base_digest
    return import_base(store, model) if base_access.may_fetch else None


def _run_preparation() -> None:
    """Standard input is a socket, which has the arguments and receives the result."""
    arguments = msgspec.json.decode(sys.stdin.buffer.readline(), type=tuple[TrainingSpecification, BaseAccess | None])
    try:
        model = prepare_model_in_process(*arguments)
    except ExpungeError as error:
        sys.exit(str(error))
    os.write(sys.stdin.fileno(), msgspec.json.encode(model) + b"\n")
    os._exit(0)
