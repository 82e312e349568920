"""Longer time slices for trainers and stores. Not adopted: see individual-erasure-latency.md."""

import ctypes
import os
import platform
import struct
import sys

# glibc has had a wrapper only since 2.41.
_SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}
# struct sched_attr: size, policy, flags, nice, priority, runtime, deadline, period.
_SCHED_ATTR = struct.Struct("IIQiIQQQ")


def request_time_slice(pid: int, slice_seconds: float) -> None:
    """From Linux 6.12 on, a waking task at once preempts one with a longer slice. Elsewhere this has no effect.

    Niceness alone only lowers a task's share: once it runs, a waking task waits for the end of its slice.
    """
    if sys.platform == "linux" and (number := _SCHED_SETATTR_NUMBERS.get(platform.machine())):
        policy, niceness = os.sched_getscheduler(pid), os.getpriority(os.PRIO_PROCESS, pid)
        attributes = _SCHED_ATTR.pack(_SCHED_ATTR.size, policy, 0, niceness, 0, round(slice_seconds * 1e9), 0, 0)
        ctypes.CDLL(None).syscall(ctypes.c_long(number), ctypes.c_long(pid), attributes, ctypes.c_long(0))
