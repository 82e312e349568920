"""Makes each trainer append the times of its jobs' phases to $JOB_TRACE_FILE. `first_wave.py` summarizes them."""

import json
import os
import resource
import sys
import time

if any("/trainer" in argument for argument in sys.orig_argv):
    from expunge.services.trainer import server
    from expunge.training import jobs

    traces, run_attempt = {}, server.Trainer._run_attempt

    def trace_function(module, name, phase_before, phase):
        def call_function(context, *arguments, function=getattr(module, name)):  # noqa: B008
            trace, cpu_seconds = traces[context.job.attempt_id], time.thread_time()
            trace[phase_before] = time.monotonic()
            fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
            result = function(context, *arguments)
            trace["faults"] = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - fault_count
            trace[phase], trace["cpu"] = time.monotonic(), time.thread_time() - cpu_seconds
            return result

        setattr(module, name, call_function)

    async def run_traced_attempt(trainer, job):
        trace = traces[job.attempt_id] = {"received": time.monotonic()}
        try:
            await run_attempt(trainer, job)
        finally:
            with open(os.environ["JOB_TRACE_FILE"], "a") as file:
                file.write(json.dumps(trace | {"report": time.monotonic()}) + "\n")

    trace_function(server, "run_job", "start", "check")
    trace_function(jobs, "_train_slices", "update", "train")
    trace_function(jobs, "_write_manifest", "model", "write")
    server.Trainer._run_attempt = run_traced_attempt

if os.environ.get("PYTHON_FILE_CALLS") and any("/store" in argument for argument in sys.orig_argv):
    from expunge.services.store import directory

    directory.MIN_NATIVE_GROUP_COUNT = 2**30
