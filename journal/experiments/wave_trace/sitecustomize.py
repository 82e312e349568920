"""With this directory on PYTHONPATH, a node appends the phases of its jobs, the leader's events and the CPU time of its
processes to files in $WAVE_TRACE. `report.py` prints them for one wave.
"""

import functools
import json
import os
import sys
import threading
import time

ROLE = sys.orig_argv[-1].partition("/")[2] if "expunge.services.main" in sys.orig_argv else ""
trace_file = open(f"{os.environ['WAVE_TRACE']}/{ROLE}.jsonl", "a", buffering=1) if ROLE else None  # noqa: SIM115
phases = threading.local()


def write_event(**fields):
    print(json.dumps(fields), file=trace_file)


def trace_phase(owner, name, label):
    function = getattr(owner, name)

    @functools.wraps(function)
    def call_function(*arguments, **options):
        wall_time, cpu_time = time.time(), time.thread_time()
        try:
            return function(*arguments, **options)
        finally:
            totals = phases.__dict__.setdefault(label, [0, 0])
            totals[0] += time.time() - wall_time
            totals[1] += time.thread_time() - cpu_time

    setattr(owner, name, call_function)


def sample_cpu_time():
    import psutil

    processes = []
    for index in range(10**9):
        if index % 200 == 0:
            processes = [(item, item.cmdline()) for item in psutil.process_iter() if item.ppid() > 2 or item.pid > 200]
            processes = [(item, line[-1].partition("/")[2].partition("-")[0] if "expunge.services.main" in line
                          else item.name()) for item, line in processes if line]  # fmt: skip
        totals = {}
        for process, name in processes:
            try:
                with open(f"/proc/{process.pid}/stat") as file:
                    fields = file.read().rpartition(")")[2].split()
                totals[name] = totals.get(name, 0) + (int(fields[11]) + int(fields[12])) / 100
            except OSError:
                pass
        times = psutil.cpu_times()
        write_event(time=time.time(), cpu=totals | {"idle": times.idle + times.iowait, "steal": times.steal})
        time.sleep(0.2)


if ROLE.startswith("trainer"):
    from expunge.services.trainer import server
    from expunge.training import checkpoints, jobs, shard_update

    trace_phase(shard_update.ShardUpdate, "__init__", "update")
    trace_phase(checkpoints.CheckpointChain, "load_state", "load")
    trace_phase(checkpoints.CheckpointChain, "append_checkpoint", "checkpoints")
    trace_phase(checkpoints.CheckpointChain, "wait_for_entries", "packs")
    for name, label in (("train_parts", "kernel"), ("_write_model", "model"), ("_write_manifest", "manifest")):
        trace_phase(jobs, name, label)
    run_job, run_attempt = server.run_job, server.Trainer._run_attempt

    def trace_job(context):
        phases.__dict__.clear()
        start_time, cpu_time = time.time(), time.thread_time()
        try:
            return run_job(context)
        finally:
            phases.job = [time.time() - start_time, time.thread_time() - cpu_time]
            write_event(time=start_time, end=time.time(), kind=context.job.kind, phases=phases.__dict__)

    async def trace_attempt(trainer, job):
        write_event(time=time.time(), event="assigned")
        await run_attempt(trainer, job)

    server.run_job, server.Trainer._run_attempt = trace_job, trace_attempt
elif ROLE == "controller":
    from expunge.control.leader.term import Leader

    handle_event = Leader.handle_event

    def trace_event(leader, event, clock):
        start_time, commands = time.time(), handle_event(leader, event, clock)
        names = sorted({type(item).__name__ for item in commands})
        name, machine = type(getattr(event, "request", event)).__name__, leader.machine
        state = name in ("Tick", "Committed") and {
            "wave_shards": sum(shard.is_in_wave for shard in machine.erasures.untrained_shards.values()),
            "prefetch": machine.publisher.prefetch_number % 1000,
            "committed": machine.activation.committed_version % 1000,
            "active": machine.activation.active_version % 1000,
            "served": machine.activation.served_version % 1000,
        }
        write_event(time=start_time, end=time.time(), event=name, commands=names, state=state)
        return commands

    Leader.handle_event = trace_event
elif ROLE == "reducer":
    from expunge.services.model_reads import ModelReader
    from expunge.services.reducer.sum_service import SumService

    def trace_coroutine(owner, name):
        function = getattr(owner, name)

        async def call_function(service, items, *arguments):
            start_time = time.time()
            try:
                return await function(service, items, *arguments)
            finally:
                write_event(time=start_time, end=time.time(), event=name, count=len(items))

        setattr(owner, name, call_function)

    trace_coroutine(ModelReader, "read_missing_models")
    trace_coroutine(SumService, "_compute_partial_sum")
    trace_coroutine(SumService, "_gather_stripes")
elif __name__ == "__main__":
    ROLE, trace_file = "cpu", open(f"{os.environ['WAVE_TRACE']}/cpu.jsonl", "a", buffering=1)  # noqa: SIM115
    sample_cpu_time()
