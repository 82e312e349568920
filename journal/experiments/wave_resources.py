"""Run the waves of `benchmarks/wave_recovery.py`, and print who used the CPUs and the disk in each phase.

It takes the same flags, checks no promise, and needs Linux. journal/decisions/disk-contention.md has the results.
"""

import asyncio
import os
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness.clusters import Endpoints, open_loaded_cluster
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.gateway import GatewayClient
from benchmarks.harness.profiles import Profile, create_parser, create_profile
from benchmarks.harness.report import summarize_wave
from benchmarks.harness.wave import WaveHistory, WaveRun

ROLES = ("trainer", "store", "controller", "gateway", "predictor", "etcd")
SAMPLE_SECONDS = 0.1


def list_descendants(pid: int) -> list[int]:
    children = [int(word) for path in Path(f"/proc/{pid}/task").glob("*/children") for word in path.read_text().split()]
    return [*children, *(descendant for child in children for descendant in list_descendants(child))]


def find_roles() -> dict[int, str]:
    commands = {pid: Path(f"/proc/{pid}/cmdline").read_text().split("\0") for pid in list_descendants(os.getpid())}
    names = {pid: words[0] if "etcd" in words[0] else words[-2] for pid, words in commands.items()}
    return {pid: role for pid, name in names.items() for role in ROLES if role in name.rpartition("/")[2]}


def read_counters(roles: dict[int, str]) -> Counter[str]:
    counters = Counter[str]()
    for pid, role in roles.items():
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        counters[role] += int(fields[11]) + int(fields[12])
        counters[f"{role}_mb"] += int(Path(f"/proc/{pid}/io").read_text().split()[11]) // 10**4
    return counters


async def run_wave(profile: Profile, dataset: Dataset, endpoints: Endpoints, shape: str) -> WaveHistory:
    async with GatewayClient(endpoints) as gateway:
        await asyncio.sleep(float(os.environ.get("PAUSE_SECONDS", "0")))
        return await WaveRun(profile, dataset, gateway, dataset.waves[shape]).run(await gateway.list_predictor_urls())


def main() -> None:
    profile = create_profile(create_parser(__doc__).parse_args())
    dataset = Dataset(profile)
    with open_loaded_cluster(profile, dataset.iterate_initial_records()) as (endpoints, imported):
        print(imported, flush=True)
        roles, samples, stop = find_roles(), list[tuple[int, Counter[str]]](), threading.Event()

        def sample_counters() -> None:
            while not stop.wait(SAMPLE_SECONDS):
                samples.append((time.monotonic_ns(), read_counters(roles)))

        def print_phase(name: str, start: int, end: int) -> None:
            (start, first), (end, last) = (min(samples, key=lambda item: abs(item[0] - at)) for at in (start, end))
            rates = {key: (last[key] - first[key]) / 100 / max(end - start, 1) * 1e9 for key in last}
            cores = " ".join(f"{role} {rates[role]:.2f}" for role in ROLES)
            written = f"store {rates['store_mb']:.0f} trainer {rates['trainer_mb']:.0f}"
            print(f"  {name:5} {(end - start) / 1e9:4.1f} s, cores: {cores}; MB/s: {written}", flush=True)

        sampler = threading.Thread(target=sample_counters)
        sampler.start()
        for shape in profile.shapes:
            history = uvloop.run(run_wave(profile, dataset, endpoints, shape))
            summary, start = summarize_wave(history), min(trace.sent_at for trace in history.wave)
            recovered_at, purged_at = (
                max(trace.reached_at[state] for trace in history.wave) for state in ("retrained", "purged")
            )
            print(f"{shape}: recovery {summary['recovery_seconds']} s, purge {summary['purge_seconds']} s")
            for name, traces in (
                ("before", [trace for trace in history.individual if trace.sent_at < start]),
                ("later", [trace for trace in history.individual if trace.sent_at >= start]),
            ):
                for state in ("acknowledged", "retrained", "purged") if traces else ():
                    times = sorted(round(trace.get_seconds(state) * 1000) for trace in traces)
                    print(f"  individual {name} {state}: p50 {times[len(times) // 2]} max {times[-1]} ms", end=";")
                print()
            print("  ingest to vote", summary["ingest_to_vote"])
            print_phase("quiet", start - int(profile.quiet_seconds * 1e9), start)
            print_phase("wave", start, recovered_at)
            print_phase("purge", recovered_at, purged_at)
        time.sleep(3)
        print_phase("idle", samples[-1][0] - 2 * 10**9, samples[-1][0])
        stop.set()
        sampler.join()


if __name__ == "__main__":
    main()
