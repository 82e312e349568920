"""Measure prediction latency, CPU and memory for a model at 1,024 shards, with each predictor pinned to one CPU.

The other processes of the cluster and the load generator get the remaining CPUs. The exit status is 1 if a prediction
fails, or if one version and message give two scores.
"""

import dataclasses
import os
import sys
from contextlib import suppress
from pathlib import Path

import psutil
import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.checks import check_predictions, select_answered
from benchmarks.harness.clusters import open_loaded_cluster
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.load import summarize_requests
from benchmarks.harness.output import print_result
from benchmarks.harness.profiles import create_parser, create_profile
from benchmarks.harness.wave import create_prediction_load
from benchmarks.prediction_load import list_predictor_urls

WARM_UP_SECONDS = 3
SATURATING_RATE_PER_CORE = 80_000
SATURATED_SECONDS = 2


def pin_process(process: psutil.Process, cpus: list[int]) -> None:
    for thread in process.threads():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cpus)


def count_shared_bytes(process: psutil.Process, field_name: str) -> int:
    return sum(getattr(item, field_name) for item in process.memory_maps() if "memfd:expunge-weights" in item.path)


def read_cpu_seconds(processes: list[psutil.Process]) -> float:
    return sum(times.user + times.system for times in map(psutil.Process.cpu_times, processes))


def run_benchmark() -> int:
    parser = create_parser(__doc__)
    parser.set_defaults(profile="many-shards", nodes=1, slots_per_node=16, connections=256)
    parser.add_argument("--seconds", type=float, default=10, help="duration of each run")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    profile = dataclasses.replace(create_profile(arguments), shapes=())
    dataset, cpus = Dataset(profile), sorted(os.sched_getaffinity(0))
    runs, violations = {}, []
    with open_loaded_cluster(profile, dataset.iterate_initial_records()) as (endpoints, _):
        processes = endpoints.temporary_cluster.read_description().processes
        predictors = [psutil.Process(process.pid) for process in processes if process.role == "predictor"]
        for pid in (os.getpid(), *(process.pid for process in processes)):
            pin_process(psutil.Process(pid), cpus[len(predictors) :] or cpus)
        for index, process in enumerate(predictors):
            for member in (process, *process.children()):  # A plug-in scores in a child.
                pin_process(member, [cpus[index % len(cpus)]])
        members = [member for process in predictors for member in (process, *process.children())]
        urls = uvloop.run(list_predictor_urls(endpoints))
        for index, seconds in enumerate([WARM_UP_SECONDS] + [arguments.seconds] * arguments.repeats):
            with create_prediction_load(profile, urls, endpoints.token, dataset.messages, seconds) as load:
                records = load.wait()
            if index:
                runs[f"run_{index}"] = summarize_requests(records)
                violations += check_predictions(records)
        saturating = dataclasses.replace(profile, rate=SATURATING_RATE_PER_CORE * len(predictors))
        initial_cpu_seconds = read_cpu_seconds(members)
        with create_prediction_load(saturating, urls, endpoints.token, dataset.messages, SATURATED_SECONDS) as load:
            answered_count = len(select_answered(load.wait()))
        cpu_seconds = read_cpu_seconds(members) - initial_cpu_seconds
        runs["saturated"] = {"cpu_microseconds_per_request": round(1e6 * cpu_seconds / answered_count, 1)}
        memory = {
            "shared_weight_bytes": sum(count_shared_bytes(process, "pss") for process in members),
            "mapped_weight_bytes_per_process": max(count_shared_bytes(process, "rss") for process in predictors),
            "private_bytes_per_process": sum(process.memory_full_info().uss for process in members) // len(predictors),
        }
    print_result({"core_count": len(predictors), **runs, "memory": memory, "violations": violations}, arguments.json)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(run_benchmark())
