"""Import, run the waves at once, and print the recovery time and the cores of each role. It checks no promise.

It takes the flags of `benchmarks/wave_recovery.py`, and uses the harness of the current directory, so that it also
times an older checkout. With JOB_TRACE_FILE set to a new path,
it also prints when the jobs ran, and the mean duration of their phases.
"""

import json
import os
import subprocess
import sys
import threading
import time
from collections import Counter

import numpy as np
import psutil
import uvloop

sys.path.insert(0, os.getcwd())

from benchmarks.harness.clusters import open_loaded_cluster
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.gateway import GatewayClient
from benchmarks.harness.profiles import create_parser, create_profile
from benchmarks.harness.report import summarize_requests, summarize_wave
from benchmarks.harness.wave import WaveRun

ROLES = ("trainer", "store", "controller", "gateway", "predictor", "reducer", "ledger", "agent")
PHASES = ("received", "start", "update", "train", "model", "write", "report")


def find_roles() -> dict[psutil.Process, str]:
    processes = psutil.Process().children(recursive=True)
    return {
        process: role
        for process in processes
        for role in ROLES
        if f"/{role}" in " ".join(process.cmdline()[:4]).rpartition("node-")[2]
    }


def sample_cpu_times() -> None:
    while not stop.wait(0.05):
        times = psutil.cpu_times()
        sample = Counter(idle=times.idle + times.iowait, system=times.system)
        for process, role in roles.items():
            sample[role] += sum(process.cpu_times()[:2])
        samples[time.monotonic_ns()] = sample


def print_jobs(start: float, end: float) -> None:
    with open(os.environ["JOB_TRACE_FILE"]) as file:
        started = [trace for trace in map(json.loads, file) if start <= trace["received"] <= end]
    traces = [trace for trace in started if trace.keys() >= {*PHASES, "slices"} and trace["write"] <= end]
    traces = [trace for trace in traces if 2 * trace["slices"] > max(item["slices"] for item in traces[:64])]
    times = 1000 * (np.array([[trace[phase] for phase in PHASES] for trace in traces]) - start)
    means = {name: np.mean([trace[name] for trace in traces]) for name in ("job_cpu", "train_cpu", "faults")}
    print(f" {len(traces)} long of {len(started)} jobs, CPU {1000 * means['job_cpu']:.0f}", end=" ")
    print(f"(slices {1000 * means['train_cpu']:.0f}), {means['faults']:.0f} faults", end="; ")
    print(*(f"{phase} {mean:.0f}" for phase, mean in zip(PHASES[1:], np.diff(times).mean(0), strict=True)), end="; ")
    quartiles = np.percentile(times[:, [0, 1, -2]], [0, 20, 50, 80, 95, 100], 0).T.astype(int).tolist()
    print("received {}, started {}, written {}".format(*quartiles).replace(", ", ","))


async def run_wave(shape: str) -> None:
    final_state = "purged"
    async with GatewayClient(endpoints) as gateway:
        run = WaveRun(profile, dataset, gateway, dataset.waves[shape], final_state)
        history = await run.run(await gateway.list_predictor_urls())
    start = min(trace.sent_at for trace in history.wave)
    end, final = (max(trace.reached_at[state] for trace in history.wave) for state in ("retrained", final_state))
    first, last = (min(list(samples), key=lambda sampled_at: abs(sampled_at - bound)) for bound in (start, end))
    cpu_seconds = " ".join(f"{role} {value:.1f}" for role, value in (samples[last] - samples[first]).items())
    scheduled_at = history.predictions["scheduled_at"]
    p99_ms = summarize_requests(history.predictions[(scheduled_at >= start) & (scheduled_at <= end)]).get("p99_ms")
    print(f"{shape}: recovery {(end - start) / 1e9:.2f} s, {final_state} {(final - start) / 1e9:.1f} s", end=", ")
    print(f"p99 {p99_ms} ms; CPU s: {cpu_seconds}", flush=True)
    if "JOB_TRACE_FILE" in os.environ:
        print_jobs(start / 1e9, end / 1e9)
        acknowledged = [round((trace.reached_at["acknowledged"] - start) / 1e6) for trace in history.wave]
        stages = summarize_wave(history)["stages"]["wave_until_purged"].get("wave_mean_ms", {})
        print(f" acknowledged {max(acknowledged)};", *(f"{name} {value:.0f}" for name, value in stages.items()))


profile = create_profile(create_parser(__doc__).parse_args())
dataset = Dataset(profile)
if "JOB_TRACE_FILE" in os.environ:
    os.environ["PYTHONPATH"] = os.path.join(os.path.dirname(os.path.abspath(__file__)), "job_trace")
with open_loaded_cluster(profile, dataset.iterate_initial_records()) as (endpoints, imported):
    megabytes = subprocess.getoutput("du -smc ${TMPDIR:-/tmp}/expunge-benchmark-*/node-*/objects 2>/dev/null").split()[
        -2
    ]
    print(f"{profile.slots_per_node} slots a node, {imported}, {megabytes} MiB of objects", flush=True)
    roles, samples, stop = find_roles(), {}, threading.Event()
    sampler = threading.Thread(target=sample_cpu_times, daemon=True)
    sampler.start()
    for wave_shape in profile.shapes:
        uvloop.run(run_wave(wave_shape))
    stop.set()
    sampler.join()
