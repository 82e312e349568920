"""Run the wave benchmark's load on one cluster, restarted from another source tree for each trial.

A trial is TREE:STEP,STEP. TREE is a directory in --trees that holds the package `expunge`; the suffix +idle sets
training.idle_priority. The first trial's tree imports the records. A STEP is a wave shape, `quiet` (no wave), or
`aligned` (no wave, and individual erasures without a random phase). The other flags are those of wave_recovery.py.

To create a tree without one commit: cp -a src TREES/NAME; git show COMMIT -- src | patch -R -p2 -d TREES/NAME
"""

import dataclasses
import os
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness import verification
from benchmarks.harness.clusters import import_tables, start_cluster, wait_until_settled
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.gateway import GatewayClient
from benchmarks.harness.profiles import create_parser, create_profile
from benchmarks.harness.report import summarize_wave
from benchmarks.harness.wave import WaveRun
from benchmarks.wave_recovery import check_history
from expunge.cluster.temporary import TemporaryCluster

QUIET_STEP_SECONDS = 15
RESTART_PAUSE_SECONDS = 2
EARLY_ERASURE_COUNT = 8


async def run_step(profile, dataset, endpoints, step, seed):
    if step in ("quiet", "aligned"):
        profile = dataclasses.replace(profile, quiet_seconds=QUIET_STEP_SECONDS, single_rate=0)
        user_ids = [next(dataset.individual_user_ids)]
    else:
        # Each wave of new accounts takes the newest that remain.
        user_count = dataset.synthetic.new_user_count if step == "new" else profile.wave_size
        user_ids = dataset.synthetic.select_wave(step, user_count, seed)
        user_ids = [user_id for user_id in user_ids if user_id not in dataset.erased_user_ids][-profile.wave_size :]
    async with GatewayClient(endpoints) as gateway:
        run = WaveRun(profile, dataset, gateway, user_ids)
        if step == "aligned":
            run._random = SimpleNamespace(uniform=lambda *_: 0)
        return await run.run(await gateway.list_predictor_urls())


def format_percentiles(traces, state, percentiles=(50, 90, 100), unit_seconds=0.001, digit_count=0):
    values = np.percentile([trace.get_seconds(state) for trace in traces], percentiles, method="higher") / unit_seconds
    return "/".join(f"{value:.{digit_count}f}" for value in values)


def format_history(history):
    """Erasures: p50/p90/max, `early` of the first 8. Predictions: p50/p99 in ms. Ingest to vote: p50/p99 in s."""
    summary = summarize_wave(history)
    started_at, is_wave = min(trace.sent_at for trace in history.wave), len(history.wave) > 1
    individual = sorted(history.individual, key=lambda trace: trace.sent_at)
    before = [trace for trace in individual if trace.sent_at < started_at]
    predictions, ingest = summary["predictions"]["during_wave" if is_wave else "quiet"], summary["ingest_to_vote"]
    fields = [f"pred={predictions['p50_ms']:.1f}/{predictions['p99_ms']:.1f}"]
    fields.append(f"vote={ingest['p50_ms'] / 1000:.1f}/{ingest['p99_ms'] / 1000:.1f}")
    if is_wave:
        fields.append(f"recovery={summary['recovery_seconds']:.2f} purge={summary['purge_seconds']:.1f}")
        later = [trace for trace in individual if trace.sent_at >= started_at]
        fields.append(f"individual_purge={format_percentiles(later, 'purged', (50, 100), 1, 1)}")
    else:
        fields.append(f"ack={format_percentiles(before, 'acknowledged')}")
        fields.append(f"retrained={format_percentiles(before, 'retrained')}")
        early = before[:EARLY_ERASURE_COUNT]
        fields.append(
            "early=" + ",".join(format_percentiles(early, s, (50, 100)) for s in ("acknowledged", "retrained"))
        )
    if requests := summary.get("single_requests"):
        fields.append(f"answered={requests['answered_per_second']}")
    return " ".join(fields)


def read_controller_seconds(cluster):
    pids = [process.pid for process in cluster.read_description().processes if process.role == "controller"]
    return sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--trees", type=Path, required=True)
    parser.add_argument("trials", nargs="+")
    arguments = parser.parse_args()
    profile = create_profile(arguments)
    dataset, cpus, imported = Dataset(profile), sorted(os.sched_getaffinity(0)), None
    with (
        tempfile.TemporaryDirectory(prefix="expunge-benchmark-") as directory,
        closing(TemporaryCluster(Path(directory), "", profile.nodes, profile.metadata)) as cluster,
    ):
        for trial_index, trial in enumerate(arguments.trials):
            name, steps = trial.split(":")
            tree = (arguments.trees / name.removesuffix("+idle")).resolve()
            if not (tree / "expunge").is_dir():
                raise FileNotFoundError(f"{tree=} has no package expunge")
            os.environ["PYTHONPATH"] = str(tree)
            option = "idle_priority = true, " if name.endswith("+idle") else ""
            cluster.config_text = profile.format_config().replace("training = { ", "training = { " + option)
            endpoints = start_cluster(cluster, cpus, profile.cluster_cpus)
            if imported is None:
                imported = import_tables(endpoints, dataset.iterate_initial_records(), profile.timeout_seconds)
                print(f"{name} import={imported.durable_seconds:.1f}/{imported.trained_seconds:.1f}", flush=True)
            else:
                wait_until_settled(endpoints, profile.timeout_seconds, profile.nodes * profile.slots_per_node)
                time.sleep(RESTART_PAUSE_SECONDS)
            for step in steps.split(","):
                initial_seconds, initial_steal = read_controller_seconds(cluster), psutil.cpu_times().steal
                history = uvloop.run(run_step(profile, dataset, endpoints, step, trial_index))
                usage = f"leader={read_controller_seconds(cluster) - initial_seconds:.0f}"
                usage += f" steal={psutil.cpu_times().steal - initial_steal:.0f}"
                expected_count = dataset.count_remaining_records(imported.record_count)
                violations = check_history(history)
                violations += verification.check_record_count(history.settled_status.record_count, expected_count)
                print(name, step[0], format_history(history), usage, *(text[:80] for text in violations), flush=True)


if __name__ == "__main__":
    main()
