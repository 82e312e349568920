"""Measures prediction latency during waves under several CPU priorities, alternately on one cluster.

Run it as root on Linux 6.12 or later: PYTHONPATH=src:. python journal/experiments/wave_priorities.py VARIANT...
"""

import asyncio
import ctypes
import itertools
import os
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil

from benchmarks.harness.checks import check_predictions
from benchmarks.harness.clusters import open_loaded_cluster, wait_until_settled
from benchmarks.harness.load import summarize_requests
from benchmarks.harness.profiles import Profile
from benchmarks.harness.wave import create_prediction_load
from benchmarks.prediction_load import list_predictor_urls
from expunge.files.synthetic import SyntheticData

SCHED_SETATTR_X86_64 = 314
# The policy, the niceness and the time slice in nanoseconds of each role.
NORMAL, NICE, IDLE, SHORT = (0, 0, 0), (0, 19, 0), (os.SCHED_IDLE, 19, 0), (0, 0, 300_000)
VARIANTS = {
    "nice": {"trainer": NICE},
    "trainer_batch": {"trainer": (os.SCHED_BATCH, 19, 0)},
    "idle": {"trainer": IDLE},
    "slice": {"trainer": NICE, "predictor": SHORT},
    "stores": {"trainer": IDLE, "store": (0, 10, 0), "gateway": (0, 10, 0)},
    "batch": {"trainer": IDLE, "store": (os.SCHED_BATCH, 0, 0)},
    "all": {"trainer": IDLE, "predictor": SHORT},
}


def list_processes():
    """Return each child with its role, from a title such as "expunge node-0/trainer-1"."""
    children = psutil.Process().children(recursive=True)
    titles = ("".join(process.as_dict(["cmdline"])["cmdline"] or ()) for process in children)
    return list(zip(children, (title.partition("/")[2].partition("-")[0] for title in titles), strict=True))


def set_priorities(variant):
    for process, name in list_processes():
        for role in ("trainer", "store", "gateway", "predictor"):
            policy, niceness, slice_ns = VARIANTS[variant].get(role, NORMAL)
            attributes = struct.pack("IIQiIQQQ", 48, policy, 0, niceness, 0, slice_ns, 0, 0)
            for thread in process.threads() if role == name else ():
                ctypes.CDLL(None).syscall(SCHED_SETATTR_X86_64, thread.id, attributes, 0)


def read_controller_seconds():
    """Return the time for which the controllers' main threads have run, and have waited for a core."""
    processes = [process for process, role in list_processes() if role == "controller"]
    return sum(np.loadtxt(f"/proc/{process.pid}/schedstat")[:2] for process in processes) / 1e9


def main():
    profile = Profile(
        scale=float(os.environ.get("SCALE", "0.01")),
        shards=128,
        rate=float(os.environ.get("RATE", "40000")),
        nodes=4,
        slots_per_node=int(os.environ.get("SLOTS", "1")),
    )
    data = SyntheticData(profile.scale, profile.seed)
    messages = data.generate_held_out(20_000)["text"].to_pylist()
    with open_loaded_cluster(profile, data.iterate_chunks()) as (endpoints, _), endpoints.create_client() as client:
        urls = asyncio.run(list_predictor_urls(endpoints))
        for seed, (_, variant) in enumerate(itertools.product(range(5), sys.argv[1:] or ["default"])):
            if variant != "default":
                set_priorities(variant)
            user_ids = data.select_wave("uniform", 5000, seed + 1)
            with create_prediction_load(profile, urls, endpoints.token, messages, 5) as load:
                time.sleep(1.5)
                controller_seconds = -read_controller_seconds()
                started_at, _ = time.monotonic(), psutil.cpu_percent(percpu=True)
                with ThreadPoolExecutor(10) as pool:
                    list(pool.map(lambda part: client.erase(part, wait="retrained"), np.array_split(user_ids, 10)))
                ended_at, usage = time.monotonic(), psutil.cpu_percent(percpu=True)
                controller_seconds += read_controller_seconds()
                records = load.wait()
            times = records["scheduled_at"] / 1e9
            quiet = summarize_requests(records[(times > started_at - 1) & (times < started_at)])
            wave = summarize_requests(records[(times > started_at) & (times < ended_at)])
            print(
                f"{variant:8} recovery={ended_at - started_at:.2f} quiet_p99={quiet['p99_ms']}",
                *(f"{key}={wave[key]}" for key in ("p50_ms", "p99_ms", "send_delay_p99_ms")),
                f"busy_cpus={sum(usage[cpu] for cpu in os.sched_getaffinity(0)) / 100:.1f}",
                "controllers_running={:.2f} runnable={:.2f}".format(*controller_seconds),
                check_predictions(records),
                flush=True,
            )
            wait_until_settled(endpoints, 60)
            while client.get_status().unpurged_erasures:
                time.sleep(0.2)


if __name__ == "__main__":
    main()
