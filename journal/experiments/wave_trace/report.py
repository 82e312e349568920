"""Usage: report.py START_UNIX_TIME SECONDS. Prints this node's trace of that period."""

import json
import os
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

start_time, seconds = map(float, sys.argv[1:3])


def read_events(pattern):
    lines = (line for path in Path(os.environ["WAVE_TRACE"]).glob(pattern) for line in path.read_text().splitlines())
    events = (json.loads(line) for line in lines if line.endswith("}"))
    return sorted((item for item in events if 0 <= item["time"] - start_time <= seconds), key=lambda item: item["time"])


events = read_events("trainer*")
jobs = [item for item in events if item.get("kind") == "train"]
long_jobs = [item for item in jobs if item["phases"].get("kernel", [0, 0])[1] > 0.02]
for label, selected in (("long", long_jobs), ("short", [item for item in jobs if item not in long_jobs])):
    if selected:
        ends = [round(item["end"] - start_time, 2) for item in selected]
        print(
            f"{len(selected)} {label} jobs: first {selected[0]['time'] - start_time:.2f}, last ends {sorted(ends)[-3:]}"
        )
        names = dict.fromkeys(name for item in selected for name in item["phases"])
        means = {
            name: [1000 * statistics.mean(item["phases"].get(name, [0, 0])[i] for item in selected) for i in (0, 1)]
            for name in names
        }
        print(" wall/cpu ms:", " ".join(f"{name} {wall:.0f}/{cpu:.1f}" for name, (wall, cpu) in means.items()))
if len(samples := read_events("cpu*")) > 1:
    first, last = samples[0], samples[-1]
    elapsed_seconds = last["time"] - first["time"]
    cores = {name: (value - first["cpu"].get(name, value)) / elapsed_seconds for name, value in last["cpu"].items()}
    print(" cores:", " ".join(f"{name} {value:.2f}" for name, value in cores.items() if value >= 0.015))
if leader_events := read_events("controller*"):
    times, busy_seconds = defaultdict(list), Counter()
    for item in leader_events:
        busy_seconds[item["event"]] += item["end"] - item["time"]
        for name in (item["event"], *(f">{command}" for command in item["commands"])):
            times[name].append(item["time"] - start_time)
    for name, values in times.items():
        listed = (
            " ".join(f"{value:.2f}" for value in values) if len(values) < 14 else f"{values[0]:.2f}..{values[-1]:.2f}"
        )
        print(f"  {name} x{len(values)} busy {busy_seconds[name]:.2f}: {listed}")
