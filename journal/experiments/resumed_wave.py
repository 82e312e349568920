"""Run one more uniform wave on the cluster in --data-directory, which the first run imports.

Two checkouts can so be timed alternately without an import each. The other flags are those of wave_recovery.py. Beside
its main figures, this prints the steps of an individual erasure's acknowledgment, and the leader's time by event.
"""

import itertools
import os
import sys
import time
from collections import Counter, defaultdict
from contextlib import closing
from pathlib import Path

import numpy as np
import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness.clusters import import_tables, start_cluster, wait_until_settled
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.gateway import GatewayClient
from benchmarks.harness.output import format_result
from benchmarks.harness.profiles import create_parser, create_profile
from benchmarks.harness.report import select_main_figures, summarize_wave
from benchmarks.harness.wave import WaveRun
from benchmarks.wave_recovery import check_history
from expunge.cluster.temporary import TemporaryCluster

STEPS = ("SubmitErasures", "AppendEntry", "EntryAppended", "Commit", "Committed")
PARALLEL_STEPS = ("WatermarkWritten", "ArchiveUpdated", "Confirmed")
MAX_REQUESTS_PER_RUN = 500


async def run_wave(profile, dataset, endpoints, user_ids):
    async with GatewayClient(endpoints) as gateway:
        return await WaveRun(profile, dataset, gateway, user_ids).run(await gateway.list_predictor_urls())


def summarize_steps(events, traces):
    """Return the median milliseconds from the send to each step."""
    offsets = defaultdict(list)
    for trace in traces:
        start, end = trace.sent_at / 1e9, trace.reached_at["acknowledged"] / 1e9
        window, previous_time = [event for event in events if start <= event[0] <= end], start
        for step in STEPS + PARALLEL_STEPS:
            if times := [at for at, _, names in window if step in names and at >= previous_time]:
                offsets[step].append(times[0] - start)
                previous_time = times[0] if step in STEPS else previous_time
        for step in ("Commit", "Statuses"):
            offsets[f"Last{step}"] += [at - start for at, _, names in window if step in names][-1:]
    return {step: round(float(np.median(values)) * 1000, 1) for step, values in offsets.items()}


def summarize_leader_time(events, start, end):
    """Return the count and the milliseconds of the most expensive kinds of event, each for one second."""
    counts, seconds = Counter(), Counter()
    for at, duration, names in events:
        if start <= at <= end:
            counts[names[0]] += 1 / (end - start)
            seconds[names[0]] += duration / (end - start)
    return {name: f"{counts[name]:.0f}x/{total * 1000:.0f}ms" for name, total in seconds.most_common(3)}


def summarize_version_spreads(events, start, end):
    """Return, for each version, the milliseconds from its first predictor to its last, and an F for a likely fence."""
    times, fences = defaultdict(list), [at for at, _, names in events if names[0] == "EntryAppended"]
    for at, _, names in events:
        if start <= at <= end and names[0] == "Applied":
            times[names[1]].append(at)
    return " ".join(
        f"{np.ptp(values) * 1000:.0f}" + "F" * any(0 < min(values) - at < 0.04 for at in fences)
        for values in list(times.values())[-30:]
    )


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--data-directory", type=Path, required=True)
    arguments = parser.parse_args()
    profile, directory = create_profile(arguments), arguments.data_directory.resolve()
    directory.mkdir(exist_ok=True)
    run_index = len(list(directory.glob("trace-*")))
    trace_path = directory / f"trace-{run_index}"
    os.environ.update(LEADER_TRACE=str(trace_path), PYTHONPATH=str(Path(__file__).resolve().with_name("leader_trace")))
    dataset = Dataset(profile)
    dataset.individual_user_ids = itertools.islice(dataset.individual_user_ids, run_index * MAX_REQUESTS_PER_RUN, None)
    dataset._live_batch_sizes = [0] * (run_index * MAX_REQUESTS_PER_RUN)
    user_ids = dataset.synthetic.select_wave("uniform", profile.wave_size, run_index)
    cluster = TemporaryCluster(directory / "cluster", profile.format_config(), profile.nodes, profile.metadata)
    if run_index == 0:
        (directory / "port").write_text(str(cluster.base_port))
    cluster.base_port = int((directory / "port").read_text())
    with closing(cluster):
        endpoints = start_cluster(cluster, sorted(os.sched_getaffinity(0)), profile.cluster_cpus)
        if run_index == 0:
            print(import_tables(endpoints, dataset.iterate_initial_records(), profile.timeout_seconds).trained_seconds)
        wait_until_settled(endpoints, profile.timeout_seconds, profile.nodes * profile.slots_per_node)
        time.sleep(2)
        history = uvloop.run(run_wave(profile, dataset, endpoints, user_ids))
    summary = summarize_wave(history)
    lines = map(str.split, trace_path.read_text().splitlines())
    events = [(float(at), float(duration), names) for at, duration, *names in lines]
    start = min(trace.sent_at for trace in history.wave) / 1e9
    end = start + summary["recovery_seconds"]
    result = {
        "cores": summary["cores"],
        "leader_quiet": summarize_leader_time(events, start - profile.quiet_seconds, start),
        "leader_wave": summarize_leader_time(events, start, end),
        "steps_quiet": summarize_steps(events, [trace for trace in history.individual if trace.sent_at / 1e9 < start]),
        "steps_wave": summarize_steps(
            events, [trace for trace in history.individual if start < trace.sent_at / 1e9 < end]
        ),
        "quartile_times": {
            name: np.percentile(times, [0, 25, 50, 75, 100]).round(2).tolist()
            for name in ("EntryAppended", "FinishShardJob")
            if (times := [at - start for at, _, names in events if start <= at <= end and names[0] == name])
        },
        "version_spreads": summarize_version_spreads(events, start, end),
        "quiet_sweeps": Counter(name for at, _, names in events for name in names if "lag=" in name and at < start),
        "quiet_purges": [
            round(trace.get_seconds("purged"), 1) for trace in history.individual if trace.sent_at / 1e9 < start
        ],
        "predictions": summary["predictions"]["during_wave"],
        "main": select_main_figures(summary),
        "violations": check_history(history),
    }
    print(format_result(result))


if __name__ == "__main__":
    main()
