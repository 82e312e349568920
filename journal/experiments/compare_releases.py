"""Run `wave_recovery.py`'s waves with all their checks, and then time the bulk commands on the same cluster.

It takes the flags of that benchmark, and uses the harness of the current directory, so that it also times an older
checkout. One import serves all measurements, because a medium import takes longer than any of them.
"""

import dataclasses
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import uvloop

sys.path.insert(0, os.getcwd())

from benchmarks.harness.clusters import open_loaded_cluster
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.profiles import create_parser, create_profile
from benchmarks.wave_recovery import measure_wave
from expunge.cluster.temporary import TemporaryCluster


def record_clusters() -> list[TemporaryCluster]:
    """Return a list that collects each started cluster. The harness of release 0.1.0 does not expose its cluster."""
    clusters, start = [], TemporaryCluster.start

    def start_and_record(cluster, *flags):
        clusters.append(cluster)
        start(cluster, *flags)

    TemporaryCluster.start = start_and_record
    return clusters


def format_wave(wave: dict) -> str:
    figures = {
        "recovery": wave["recovery_seconds"],
        "last_send": wave["last_send_seconds"],
        "purge": round(wave["purge_seconds"], 1),
        "voters": wave["lowest_voter_count"],
        "p99_quiet": wave["predictions"]["quiet"].get("p99_ms"),
        "p99_wave": wave["predictions"]["during_wave"].get("p99_ms"),
        "commit": wave["median_commit_ms"],
        "ack_quiet": wave["lone_erasures_quiet"]["acknowledged"].get("p50_ms"),
        "ack_wave": wave["lone_erasures_during_wave"]["acknowledged"].get("p50_ms"),
        "vote_p99": wave.get("ingest_to_vote", {}).get("p99_ms"),
        "audit": wave.get("audit_seconds"),
    }
    return " ".join(f"{name}={value:.4g}" for name, value in figures.items() if value is not None)


def time_command(cluster: TemporaryCluster, name: str, *arguments: object) -> None:
    command = [sys.executable, "-m", "expunge", *name.split(), *map(str, arguments)]
    os.sync()
    start_time = time.monotonic()
    subprocess.run([*command, "--data-directory", cluster.data_directory], check=True, stdout=subprocess.DEVNULL)
    print(f"{name}: {time.monotonic() - start_time:.2f} s", flush=True)


def time_commands(cluster: TemporaryCluster) -> None:
    with tempfile.TemporaryDirectory(prefix="expunge-benchmark-") as directory:
        records_path, backup_directory = Path(directory, "records.parquet"), Path(directory, "backup")
        time_command(cluster, "export", "--output", records_path)
        time_command(cluster, "audit")
        time_command(cluster, "audit --records", records_path)
        time_command(cluster, "backup", "--output", backup_directory)
        cluster.stop()
        time_command(cluster, "restore", "--backup", backup_directory)


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--single-shape", help="send the wave of this shape as 10,000 single requests a second")
    parser.add_argument("--commands", action="store_true", help="time export, audit, backup and restore at the end")
    arguments = parser.parse_args()
    profile = create_profile(arguments)
    dataset, clusters, violations = Dataset(profile), record_clusters(), []
    with open_loaded_cluster(profile, dataset.iterate_initial_records()) as (endpoints, imported):
        print(f"{profile.shards} shards, {profile.nodes * profile.slots_per_node} slots: {imported}", flush=True)
        for shape in profile.shapes:
            single_rate = 10_000 if shape == arguments.single_shape else profile.single_rate
            wave_profile = dataclasses.replace(profile, single_rate=single_rate)
            wave = uvloop.run(measure_wave(wave_profile, dataset, endpoints, shape, imported.record_count))
            print(f"{shape}: {format_wave(wave)}", flush=True)
            violations += wave["violations"]
        print(f"{violations=}", flush=True)
        if arguments.commands:
            time_commands(clusters[-1])
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
