"""The first steps of a role's process after its fork, on a node or a worker."""

import ctypes
import os
import platform
import sys
from typing import NoReturn

import msgspec

from expunge.config import ProcessSettings
from expunge.models.context import assign_slot_resources
from expunge.services.main import Service, run_service
from expunge.transport.listen_reports import enable_listen_reports

TRAINER_NICENESS = 19
# The parameter numbers of glibc's `mallopt`, by the environment variable that sets each in a new program.
_ALLOCATOR_PARAMETERS = {"MALLOC_TRIM_THRESHOLD_": -1, "MALLOC_MMAP_THRESHOLD_": -3, "MALLOC_ARENA_MAX": -8}
# By default glibc returns each freed object buffer to the kernel, and the next one costs a page fault every 4 KiB.
_OBJECT_ALLOCATOR = {"MALLOC_MMAP_THRESHOLD_": 8 * 1024**2, "MALLOC_TRIM_THRESHOLD_": 32 * 1024**2}
_ROLE_ALLOCATORS = {
    **dict.fromkeys(("store", "ledger", "reducer", "predictor"), _OBJECT_ALLOCATOR),
    # A job frees its whole shard at once. One arena lets the next job reuse those pages, whichever thread runs it.
    "trainer": _OBJECT_ALLOCATOR | {"MALLOC_TRIM_THRESHOLD_": 160 * 1024**2, "MALLOC_ARENA_MAX": 1},
}


def run_supervised_role() -> NoReturn:
    """Run the role whose ProcessSettings are the next line of standard input, and report its ports there."""
    enable_listen_reports(sys.stdin.fileno())
    run_role(msgspec.json.decode(sys.stdin.buffer.readline(), type=ProcessSettings))


def run_role(settings: ProcessSettings, service: Service | None = None) -> NoReturn:
    """The process must have no other thread yet, so that every thread inherits the priority."""
    # Python and Numba reseed their own generators after a fork, and NumPy does not.
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed()
    for name, value in _ROLE_ALLOCATORS.get(settings.role, {}).items():
        if name not in os.environ and platform.libc_ver()[0] == "glibc":
            os.environ[name] = str(value)  # For the programs that this process starts.
            ctypes.CDLL(None).mallopt(_ALLOCATOR_PARAMETERS[name], value)
    if settings.role == "trainer":
        training = settings.config.training
        assign_slot_resources(training.get_slot_device(settings.process_index), training.threads_per_slot)
        os.setpriority(os.PRIO_PROCESS, 0, TRAINER_NICENESS)
        if sys.platform == "linux" and training.idle_priority:
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    run_service(settings, service)
