"""Times export, the audits, backup and restore: python backup_timing.py SCALE SHARD_COUNT."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness.clusters import Endpoints, import_tables
from expunge.cluster.temporary import EXPUNGE_COMMAND, TemporaryCluster
from expunge.files.synthetic import SyntheticData


def time_command(*arguments: object) -> None:
    start_time = time.monotonic()
    output = subprocess.run(
        [*EXPUNGE_COMMAND, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True
    ).stdout
    last_line = output.splitlines()[-1]
    print(f"{arguments[0]}: {time.monotonic() - start_time:.1f} s, load {os.getloadavg()[0]:.0f}: {last_line}")


def time_copies(source: Path, destination: Path) -> None:
    start_time = time.monotonic()
    shutil.copytree(source, destination)
    for path in destination.iterdir():
        with path.open() as file:
            os.fsync(file.fileno())
    print(f"one copy with fsync: {time.monotonic() - start_time:.1f} s")
    shutil.rmtree(destination)


def main() -> None:
    data = SyntheticData(float(sys.argv[1]), 0)
    with (
        tempfile.TemporaryDirectory(prefix="expunge-backup-") as name,
        TemporaryCluster(Path(name, "cluster"), f"[ensemble]\nshard_count = {sys.argv[2]}") as cluster,
    ):
        description, backup = cluster.read_description(), Path(name, "backup")
        print(import_tables(Endpoints(description.gateway_urls, description.token), data.iterate_chunks(), 600))
        for _ in range(3):
            time_command("export", "--data-directory", cluster.data_directory, "--output", Path(name, "all.parquet"))
            time_command("audit", "--data-directory", cluster.data_directory)
            time_command("audit", "--data-directory", cluster.data_directory, "--records", Path(name, "all.parquet"))
            shutil.rmtree(backup, ignore_errors=True)
            time_command("backup", "--data-directory", cluster.data_directory, "--output", backup)
            time_copies(backup, Path(name, "copy"))
        for erased_count in (0, 0, 5000):
            with cluster.create_client() as client:
                if erased_count:
                    client.erase(data.select_wave("uniform", erased_count), wait="purged")
            cluster.stop()
            time_command("restore", "--data-directory", cluster.data_directory, "--backup", backup)
            cluster.start()
            start_time = time.monotonic()
            with cluster.create_client() as client:
                client.wait_until_settled(600)
            print(f"settled {time.monotonic() - start_time:.1f} s after the start")


if __name__ == "__main__":
    main()
