"""Runs the `expunge` commands of an operator."""

import asyncio
import contextlib
import json
import os
import sys
from asyncio.subprocess import DEVNULL, PIPE
from collections.abc import Mapping, Sequence

from faults.workload import RecoveryError


class CommandError(RecoveryError):
    """A command that the documentation prescribes has failed."""


def create_command(arguments: Sequence[object]) -> list[str]:
    return [sys.executable, "-m", "expunge", *map(str, arguments), "--json"]


def create_environment(variables: Mapping[str, str]) -> dict[str, str]:
    """The caller's own EXPUNGE_* variables are left out, because they may select a real cluster."""
    return {name: value for name, value in os.environ.items() if not name.startswith("EXPUNGE_")} | dict(variables)


async def run_command(arguments: Sequence[object], variables: Mapping[str, str]) -> dict:
    """Return the JSON output of `expunge`, or raise CommandError. Cancellation sends SIGKILL to it."""
    process = await asyncio.create_subprocess_exec(
        *create_command(arguments), env=create_environment(variables), stdin=DEVNULL, stdout=PIPE, stderr=PIPE
    )
    try:
        output, errors = await process.communicate()
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    if process.returncode:
        raise CommandError(f"`expunge {' '.join(map(str, arguments))}` failed: {(output + errors).decode().strip()}")
    return json.loads(output)


async def interrupt_command(arguments: Sequence[object], variables: Mapping[str, str], delay_seconds: float) -> None:
    """Run the command, and kill it unless it has ended after `delay_seconds`."""
    with contextlib.suppress(TimeoutError, CommandError):
        await asyncio.wait_for(run_command(arguments, variables), delay_seconds)
