"""Appends the leader's events and commands, and the predictors' versions, to $LEADER_TRACE, for `resumed_wave.py`."""

import os
import sys
import time

if sys.orig_argv[-1].endswith("/controller"):
    from expunge.control.leader.term import Leader

    handle_event, trace_file = Leader.handle_event, open(os.environ["LEADER_TRACE"], "a", buffering=1)  # noqa: SIM115

    def trace_event(leader, event, clock):
        commands = handle_event(leader, event, clock)
        names = {type(item).__name__ for item in commands}
        if any(getattr(getattr(item, "result", None), "statuses", None) for item in commands):
            names.add("Statuses")
        request, erasures = getattr(event, "request", event), leader.machine.erasures
        if 0 < erasures.get_awaited_version() <= getattr(request, "confirmed_version", 0):
            names.add("Confirmed")
        if getattr(request, "swept_round", 0):
            names.add(f"lag={leader.machine.purge.round - request.swept_round}")
        seconds = time.monotonic() - clock.monotonic_time
        print(clock.monotonic_time, seconds, type(request).__name__, *names, file=trace_file)
        return commands

    Leader.handle_event = trace_event
elif "/predictor" in sys.orig_argv[-1]:
    from expunge.control.quorum.lease import Lease

    apply_version, trace_file = Lease.apply_version, open(os.environ["LEADER_TRACE"], "a", buffering=1)  # noqa: SIM115

    def trace_version(lease, version, now):
        print(time.monotonic(), 0, "Applied", version, file=trace_file)
        apply_version(lease, version, now)

    Lease.apply_version = trace_version
