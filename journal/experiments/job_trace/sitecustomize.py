"""Makes each trainer append the times of its jobs' phases to $JOB_TRACE_FILE. `first_wave.py` summarizes them.

$JOB_TRACE_CODE is run in each forked process, to time a variant.
"""

import json
import os
import resource
import sys
import time


def trace_trainer():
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
            trace[phase], trace[f"{phase}_cpu"] = time.monotonic(), time.thread_time() - cpu_seconds
            return result

        setattr(module, name, call_function)

    async def run_traced_attempt(trainer, job):
        trace = traces[job.attempt_id] = {"received": time.monotonic(), "kind": job.kind, "pid": os.getpid()}
        try:
            report = await run_attempt(trainer, job)
            trace["slices"] = getattr(report, "trained_slice_count", 0)
            return report
        finally:
            with open(os.environ["JOB_TRACE_FILE"], "a") as file:
                file.write(json.dumps(trace | {"report": time.monotonic()}) + "\n")

    trace_function(server, "run_job", "start", "job")
    trace_function(jobs, "_train_slices", "update", "train")
    trace_function(jobs, "_write_manifest", "model", "write")
    server.Trainer._run_attempt = run_traced_attempt


def patch_process():
    if "expunge.services.trainer.server" in sys.modules:
        trace_trainer()
    exec(os.environ.get("JOB_TRACE_CODE", ""), {})


if "expunge.cluster.fork_server" in sys.orig_argv:
    os.register_at_fork(after_in_child=patch_process)
