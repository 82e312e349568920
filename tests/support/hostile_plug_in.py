"""A plug-in that misbehaves in one step, for as long as the file `fault` of its directory names that step.

The directory is in the environment, because the import has no options. The file holds "STEP ACTION".
"""

import contextlib
import ctypes
import os
import signal
from pathlib import Path

from expunge.models.base import unpack_texts
from tests.support.model_plugins import ByteModel

DIRECTORY_VARIABLE = "HOSTILE_PLUG_IN_DIRECTORY"


def run_step(step):
    """Log the step as a line "STEP PID" of the file `steps`. A hang runs in a shell, which logs its own pid."""
    directory = Path(os.environ[DIRECTORY_VARIABLE])
    with (directory / "steps").open("a") as file:
        file.write(f"{step} {os.getpid()}\n")
    with contextlib.suppress(FileNotFoundError):
        command = f'cd {directory}; echo "hang $$" >> steps; while [ -e fault ]; do sleep 0.05; done'.encode()
        fault_step, _, action = (directory / "fault").read_text().partition(" ")
        if fault_step != step:
            return
        if action == "crash":
            signal.raise_signal(signal.SIGSEGV)
        if action == "exit":
            raise SystemExit
        {"hang": ctypes.CDLL, "hold_gil": ctypes.PyDLL}[action](None).system(command)


class HostileModel(ByteModel):
    def __init__(self, specification):
        run_step("constructor")

    def train_slice(self, state, inputs, labels):
        run_step("warm_up" if "text" in unpack_texts(inputs) else "slice")
        super().train_slice(state, inputs, labels)

    def export_weights(self, state):
        if state["step_count"] > 0:
            run_step("export")
        return super().export_weights(state)

    def compute_logits(self, weights, inputs):
        if "fatal" in unpack_texts(inputs):
            run_step("request")
        return super().compute_logits(weights, inputs)


run_step("import")
